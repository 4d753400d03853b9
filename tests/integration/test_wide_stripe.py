"""A thin volume of 500 GB on 16 servers of 8 disks."""

import json
import random
import statistics
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.block_io import make_pattern, run_tool
from support.known_bugs import check_promise, mark_known_bug
from support.units import GIB, MIB

VOLUME_BYTES = 500_000_000_000
CLUSTER_OPTIONS = {"server_count": 16, "disks_per_server": 8, "disk_size": "256M"}


def run_fio(uri, *options):
    output = run_tool(
        "fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", "--iodepth=16",
        "--bsrange=16k-64k", "--verify_state_save=0", "--output-format=json", *options,
    )
    job = json.loads(output[output.index("{"):])["jobs"][0]
    assert job["error"] == 0
    return job


def write_with_fio(uri, pattern, *options):
    run_fio(uri, f"--rw={pattern}", f"--size={VOLUME_BYTES}", "--fsync=8", *options)


def assert_even_spread(cluster):
    cluster.run_command("volume", "sync", "volume")
    shares = sorted(disk["appended_bytes"] for disk in cluster.list_disks())
    assert len(shares) == 128 and sum(shares) >= 3 * GIB
    # 43 columns have 129 members, so one disk serves two columns.
    shares[-1] /= 2
    mean_share = statistics.mean(shares)
    # This looser bound also holds in the expected failures.
    assert 0.5 * mean_share <= min(shares) and max(shares) <= 1.7 * mean_share, shares
    check_promise(0.8 * mean_share <= min(shares) and max(shares) <= 1.2 * mean_share, str(shares))


def test_standard_tools_read_back_their_data(start_cluster, tmp_path):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    created = cluster.run_command("volume", "create", "volume", "--size", "500GB")
    assert (created["size_bytes"], created["stripe_width"]) == (VOLUME_BYTES, 128)
    uri = cluster.run_command("volume", "attach", "volume")["uri"]
    assert int(run_tool("nbdinfo", "--size", uri)) == VOLUME_BYTES

    image_path, copy_path = tmp_path / "image.raw", tmp_path / "copy.raw"
    try:
        with image_path.open("wb") as image:
            for start in (0, 4 * GIB - 8 * MIB, 300 * GIB + 512, VOLUME_BYTES - 32 * MIB):
                image.seek(start)
                image.write(make_pattern(1, start, 32 * MIB))
        run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image_path, uri)
        run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", image_path, uri)
        cluster.detach_volume("volume")
        uri = cluster.run_command("volume", "attach", "volume")["uri"]
        run_tool("nbdcopy", uri, copy_path)
        run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", image_path, copy_path)

        job = run_fio(
            uri, "--rw=randwrite", f"--size={VOLUME_BYTES}", "--io_size=256M", "--fsync=8",
            "--verify=crc32c",
        )
        assert job["read"]["io_bytes"] == job["write"]["io_bytes"] >= 128 * MIB
        run_tool("nbdcopy", "--flush", image_path, uri)
        run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", image_path, uri)
    finally:
        image_path.unlink(missing_ok=True)
        copy_path.unlink(missing_ok=True)


@pytest.mark.parametrize("pattern", ["write", "randwrite"])
@pytest.mark.parametrize(
    ("settings", "delay_ms"),
    [
        ({}, 0),
        pytest.param({}, 30, marks=mark_known_bug("N1385", is_deterministic=False)),
        ({"agent.redirect_deadline_min": "60s"}, 0),
    ],
    ids=["defaults", "equally_slow_disks", "no_redirects"],
)
def test_writes_spread_over_all_disks(start_cluster, pattern, settings, delay_ms):
    """If only the defaults fail, redirects and not the placement have skewed the shares."""
    # In memory: on one shared device, its stalls would make the writer skip columns.
    cluster = start_cluster(**CLUSTER_OPTIONS, settings=settings, parent_directory="/dev/shm")
    uri = cluster.attach_new_volume("volume", "500GB")["uri"]
    if delay_ms:
        cluster.inject_faults("slow", cluster.disk_names, "--delay-ms", delay_ms)
    write_with_fio(uri, pattern, "--io_size=1G")
    assert_even_spread(cluster)


@pytest.mark.parametrize("pattern", ["write", "randwrite"])
def test_writes_spread_over_intermittently_stalled_disks(start_cluster, pytestconfig, pattern):
    """Unlike an equal delay, stalls make the writer redirect entries and skip columns."""
    cluster = start_cluster(**CLUSTER_OPTIONS, parent_directory="/dev/shm")
    uri = cluster.attach_new_volume("volume", "500GB")["uri"]
    random_source = random.Random(pytestconfig.getoption("--fault-seed"))
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(write_with_fio, uri, pattern, "--io_size=1G", "--rate=128m")
        while not wait([load], timeout=random_source.uniform(0, 0.2)).done:
            disk_name = random_source.choice(cluster.disk_names)
            seconds = f"{random_source.uniform(0.1, 0.5):.3f}"
            cluster.inject_fault("stall", disk_name, "--seconds", seconds)
        load.result()
    assert cluster.get_volume_status("volume")["redirect_count"] > 0
    assert_even_spread(cluster)
