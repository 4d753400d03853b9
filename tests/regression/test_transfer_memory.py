"""N1531: imports and exports count towards `agent.memory_limit`, and block nobody if stalled."""

import contextlib
import filecmp
import os
import subprocess
import time

import pytest

from support.block_io import open_export
from support.command_line import get_binary_path
from support.polling import wait_until
from support.units import KIB, MIB

TRANSFER_COUNT = 12
LIMIT_BYTES = 32 * MIB
IMAGE_BYTES = 48 * MIB
# One chunk per transfer and the overdrafts are beyond the limit. Eight chunks each are 384 MiB.
HEAP_GROWTH_BYTES_MAX = LIMIT_BYTES + TRANSFER_COUNT * 4 * MIB + 96 * MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1, disk_size="4G", agent_count=1,
                         settings={"agent.memory_limit": str(LIMIT_BYTES), "agent.threads": "1"})


@pytest.fixture
def image_path(tmp_path):
    """The holes give each chunk several ranges."""
    path = tmp_path / "image"
    path.write_bytes(b"".join(os.urandom(MIB - 4 * KIB) + bytes(4 * KIB)
                              for _ in range(IMAGE_BYTES // MIB)))
    return path


@contextlib.contextmanager
def start_transfers(cluster, argument_lists):
    processes = [
        subprocess.Popen([get_binary_path(), "--config", cluster.config_path, "volume", *arguments],
                         stdout=subprocess.PIPE)
        for arguments in argument_lists]
    try:
        yield processes
    finally:
        for process in processes:
            process.kill()
            process.communicate()


def measure_peak_heap_bytes(cluster):
    samples = []
    for _ in range(15):
        time.sleep(0.1)
        samples.append(cluster.get_resident_bytes("agent0", "RssAnon"))
    return max(samples)


def test_imports_to_slow_disks_wait_in_their_sockets(cluster, image_path, tmp_path):
    names = [f"volume{index}" for index in range(TRANSFER_COUNT)]
    initial_bytes = cluster.get_resident_bytes("agent0", "RssAnon")
    cluster.inject_faults("throttle", cluster.disk_names, "--megabytes-per-second", 10)

    def count_attached_volumes():
        return sum(bool(volume["agent"]) for volume in cluster.run_command("volume", "list"))

    with start_transfers(cluster, [["import", image_path, name] for name in names]) as processes:
        wait_until(lambda: count_attached_volumes() == TRANSFER_COUNT, "all imports have begun")
        assert measure_peak_heap_bytes(cluster) - initial_bytes <= HEAP_GROWTH_BYTES_MAX
        for process in processes[1:]:
            process.kill()
        cluster.inject_faults("throttle", cluster.disk_names, "--megabytes-per-second", 10000)
        assert processes[0].wait() == 0
    cluster.run_command("volume", "export", names[0], tmp_path / "copy")
    assert filecmp.cmp(image_path, tmp_path / "copy", shallow=False)


def test_stalled_exports_hold_one_chunk_and_block_nobody(cluster, image_path, tmp_path):
    image = image_path.read_bytes()
    cluster.run_command("volume", "import", image_path, "source")
    cluster.run_command("snapshot", "create", "source@first")
    initial_bytes = cluster.get_resident_bytes("agent0", "RssAnon")
    with start_transfers(cluster, [["export", "source@first", "-"]] * TRANSFER_COUNT) as processes:
        for process in processes:
            assert process.stdout.read(1) == image[:1]
        assert measure_peak_heap_bytes(cluster) - initial_bytes <= HEAP_GROWTH_BYTES_MAX

        cluster.run_command("volume", "export", "source@first", tmp_path / "copy")
        assert filecmp.cmp(image_path, tmp_path / "copy", shallow=False)
        with open_export(cluster.run_command("volume", "attach", "source")["uri"]) as handle:
            is_equal = handle.pread(32 * MIB, 0) == image[:32 * MIB]
        assert is_equal
        is_equal = processes[0].stdout.read() == image[1:]
        assert is_equal and processes[0].wait() == 0


def test_freed_memory_above_the_limit_is_released_at_once(cluster, image_path):
    """N1124. The allocator alone keeps free ranges between used ones for up to 10 s."""
    cluster.run_command("volume", "import", image_path, "source")
    cluster.run_command("snapshot", "create", "source@first")
    with contextlib.ExitStack() as stack:
        processes = []
        for _ in range(60):
            processes += stack.enter_context(
                start_transfers(cluster, [["export", "source@first", "-"]]))
            assert processes[-1].stdout.read(1)
        initial_bytes = measure_peak_heap_bytes(cluster)
        for process in processes[::2]:
            process.kill()
        wait_until(
            lambda: cluster.get_resident_bytes("agent0", "RssAnon") < initial_bytes - 90 * MIB,
            "the agent releases most of the 30 chunks", 3)
