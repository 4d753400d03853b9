"""Which disks a starting server opens, and second paths to one device."""

import contextlib
import os
import re
import signal
import subprocess

import pytest

from support.block_io import open_export, run_tool, verify_pattern, write_pattern
from support.command_line import get_binary_path
from support.polling import wait_until
from support.units import KIB, MIB

DATA_BYTES = 4 * MIB
TWO_THREADS = {"disks_per_server": 2, "settings": {"server.threads": "2"}}


@pytest.fixture
def stack(start_cluster):
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def start_small_cluster(start_cluster, **options):
    return start_cluster(**{"server_count": 3, "disks_per_server": 1, "agent_count": 1, **options})


def add_second_path(stack, image_path):
    device = run_tool("losetup", "--find", "--show", image_path).strip()
    stack.callback(run_tool, "losetup", "--detach", device)
    return device


def write_volume(cluster, seed):
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        write_pattern(handle, seed, DATA_BYTES)
    cluster.detach_volume("data")


def start_server(stack, cluster, name, *options, wrapper=(), slot_name="server0"):
    """Starts a server with the address and the state of `slot_name`, which is not running."""
    log_path = cluster.directory / f"{name}-replacement.log"
    command = [*wrapper, get_binary_path(), "--config", cluster.config_path, "server",
               "--name", name, "--listen", cluster.list_processes()[slot_name]["address"],
               "--state-directory", cluster.directory / slot_name, *options]
    with log_path.open("w") as log_file:
        process = subprocess.Popen([str(word) for word in command], stderr=log_file)
    stack.enter_context(process)
    stack.callback(process.kill)
    return process, log_path


def wait_for_start(process, log_path):
    """Returns whether the server is ready, or else has exited."""
    wait_until(lambda: process.poll() is not None or "] ready" in log_path.read_text(),
               "the server is ready or has exited")
    return process.poll() is None


def get_written_sector_count(device):
    with open(f"/sys/block/{os.path.basename(device)}/stat") as statistics:
        return int(statistics.read().split()[6])


@pytest.mark.root
def test_refused_disk_add_writes_nothing(start_cluster, stack):
    cluster = start_small_cluster(start_cluster)
    device = add_second_path(stack, cluster.get_disk_path("server0/disk0"))
    sector_count = get_written_sector_count(device)
    for server_name in ("server0", "server1"):
        assert "in use" in cluster.run_refused_command("disk", "add", server_name, device)
    assert get_written_sector_count(device) == sector_count


@pytest.mark.root
@pytest.mark.parametrize("has_etcd", [True, False])
def test_second_server_does_not_write_to_a_disk_in_use(start_cluster, stack, has_etcd):
    cluster = start_small_cluster(start_cluster)
    device = add_second_path(stack, cluster.get_disk_path("server1/disk0"))
    sector_count = get_written_sector_count(device)
    cluster.inject_fault("kill", "server0")
    if not has_etcd:
        cluster.inject_fault("kill", "etcd0")
    wait_for_start(*start_server(stack, cluster, "second", "--disk", device))
    assert get_written_sector_count(device) == sector_count


@pytest.mark.root
def test_other_host_without_etcd_does_not_write_to_a_disk_in_use(start_cluster, stack):
    cluster = start_small_cluster(start_cluster)
    device = add_second_path(stack, cluster.get_disk_path("server1/disk0"))
    sector_count = get_written_sector_count(device)
    cluster.inject_fault("kill", "server0")
    # In its own network namespace, a server reaches neither etcd nor the locks of this host.
    other_host = ["unshare", "--net"]
    process, log_path = start_server(stack, cluster, "second", "--disk", device, wrapper=other_host)
    assert wait_for_start(process, log_path)
    assert get_written_sector_count(device) == sector_count
    assert "does not name this host" in log_path.read_text()


@pytest.mark.root
@pytest.mark.parametrize("is_formatted", [True, False])
def test_two_paths_on_different_threads_are_not_both_opened(start_cluster, stack, is_formatted):
    cluster = start_small_cluster(start_cluster, **TWO_THREADS)
    cluster.inject_fault("kill", "server0")
    path = cluster.get_disk_path("server0/disk0" if is_formatted else "server0/empty")
    run_tool("truncate", "--size", "1G", path)
    process, log_path = start_server(stack, cluster, "server0", "--threads", 2, "--disk", path,
                                     "--disk", add_second_path(stack, path))
    wait_for_start(process, log_path)
    assert "another path" in log_path.read_text()
    assert log_path.read_text().count("] formatted") == (0 if is_formatted else 1)


def test_moved_disk_opens_after_a_clean_stop_or_a_release(start_cluster, stack):
    cluster = start_small_cluster(start_cluster)
    cluster.run_command("volume", "create", "data", "--size", DATA_BYTES)
    write_volume(cluster, 1)
    path = cluster.get_disk_path("server0/disk0")
    assert "in use" in cluster.run_refused_command("disk", "release", path, "--yes")
    cluster.inject_fault("kill", "server0")
    process, log_path = start_server(stack, cluster, "second", "--disk", f"disk0={path}")
    assert wait_for_start(process, log_path)
    assert f"firn disk release {path}" in log_path.read_text()
    assert "--yes" in cluster.run_refused_command("disk", "release", path)
    cluster.run_command("disk", "release", path, "--yes")
    wait_until(lambda: "opened disk" in log_path.read_text(), "the released disk is opened")

    process.terminate()
    assert process.wait() == 0
    process, log_path = start_server(stack, cluster, "third", "--disk", f"disk0={path}")
    assert wait_for_start(process, log_path)
    assert "firn disk release" not in log_path.read_text()
    wait_until(lambda: any(disk["name"] == "third/disk0" and disk["state"] == "up"
                           for disk in cluster.run_command("disk", "list")), "the disk is up")
    cluster.wait_for_redundancy()
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        verify_pattern(handle, 1, DATA_BYTES)


def test_server_starts_with_only_an_added_disk(start_cluster, stack):
    cluster = start_small_cluster(start_cluster)
    cluster.run_command("disk", "add", "server0", cluster.get_disk_path("server0/added"),
                        "--size", "1G")
    cluster.inject_fault("kill", "server0")
    cluster.wait_for_disk("server0/added", "missing")
    cluster.config_path.write_text(re.sub(r"disk_size = .*", "", cluster.config_path.read_text()))
    assert wait_for_start(*start_server(stack, cluster, "server0",
                                        "--disk", cluster.directory / "removed"))
    cluster.wait_for_disk("server0/added", "up")


@pytest.mark.root
def test_server_waits_for_an_added_disk_during_boot(start_cluster, stack):
    cluster = start_small_cluster(start_cluster)
    path, hidden_path = cluster.get_disk_path("server0/added"), cluster.directory / "hidden"
    cluster.run_command("disk", "add", "server0", path, "--size", "1G")
    cluster.inject_fault("kill", "server0")
    cluster.wait_for_disk("server0/added", "missing")
    path.rename(hidden_path)
    with open("/proc/uptime") as uptime:
        wrapper = ["unshare", "--time", f"--boottime={1 - int(float(uptime.read().split()[0]))}",
                   "--fork", f"--kill-child={signal.SIGKILL.name}"]
    process, _ = start_server(stack, cluster, "server0", "--disk",
                              cluster.get_disk_path("server0/disk0"), wrapper=wrapper)
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(2)
    hidden_path.rename(path)
    cluster.wait_for_disk("server0/added", "up")


def test_overwritten_disk_does_not_stop_the_other_threads(start_cluster, stack):
    cluster = start_small_cluster(start_cluster, **TWO_THREADS)
    cluster.inject_fault("kill", "server0")
    paths = [cluster.get_disk_path(f"server0/disk{index}") for index in range(2)]
    with paths[1].open("r+b") as image:
        image.write(os.urandom(64 * KIB))
    assert wait_for_start(*start_server(stack, cluster, "server0", "--threads", 2,
                                        "--disk", paths[0], "--disk", paths[1]))


def test_image_from_before_a_growth_opens_on_the_grown_device(start_cluster):
    cluster = start_small_cluster(start_cluster, disk_size="256M",
                                  settings={"server.extent_blocks": "256"})
    path, backup_path = cluster.get_disk_path("server0/disk0"), cluster.directory / "backup"
    cluster.run_command("volume", "create", "data", "--size", DATA_BYTES)
    cluster.inject_fault("kill", "server0")
    run_tool("cp", "--sparse=always", path, backup_path)
    os.truncate(path, 512 * MIB)
    cluster.inject_fault("restart", "server0")
    for seed in range(15):
        write_volume(cluster, seed)
    cluster.inject_fault("kill", "server0")
    run_tool("dd", f"if={backup_path}", f"of={path}", "bs=1M", "conv=notrunc")
    cluster.inject_fault("restart", "server0")
    cluster.wait_for_redundancy()
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        verify_pattern(handle, 14, DATA_BYTES)
