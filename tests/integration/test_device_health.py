"""Devices that disappear or hang, and copies of disks. See docs/internals/repair.md."""

import contextlib
import os
import socket
import subprocess

import pytest

from support.block_io import open_export, run_tool, verify_pattern, write_pattern
from support.command_line import get_binary_path
from support.polling import wait_until
from support.units import MIB

DATA_BYTES = 8 * MIB


@pytest.fixture
def device_stack():
    """Request it before start_cluster, so that the servers end before the devices do."""
    with contextlib.ExitStack() as stack:
        yield stack


def attach_loop_device(stack, image_path):
    run_tool("truncate", "--size", 256 * MIB, image_path)
    device = run_tool("losetup", "--find", "--show", image_path).strip()
    stack.callback(run_tool, "losetup", "--detach", device)
    return device


def fill_volume(cluster):
    with open_export(cluster.attach_new_volume("data", DATA_BYTES)["uri"]) as handle:
        write_pattern(handle, 1, DATA_BYTES)
    cluster.detach_volume("data")


def verify_volume(cluster):
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        verify_pattern(handle, 1, DATA_BYTES)


def list_problem_codes(cluster):
    return [problem["code"] for problem in cluster.get_cluster_status()["problems"]]


def list_member_names(cluster):
    columns = cluster.run_command("volume", "status", "data")["columns"]
    return {disk["name"] for column in columns for disk in column["disks"]}


@pytest.mark.root
def test_idle_disks_that_were_removed_are_replaced(device_stack, start_cluster, tmp_path):
    device = attach_loop_device(device_stack, tmp_path / "image")
    cluster = start_cluster(server_count=4, disks_per_server=1, agent_count=1,
                            settings={"server.extent_blocks": "128"})
    cluster.run_command("disk", "add", "server0", device, "--name", "raw")
    fill_volume(cluster)
    dead_names = {"server0/raw", "server0/disk0"}
    assert dead_names <= list_member_names(cluster)

    os.truncate(tmp_path / "image", 0)
    run_tool("losetup", "--set-capacity", device)
    cluster.get_disk_path("server0/disk0").unlink()
    for name in dead_names:
        cluster.wait_for_disk(name, "failed")
    wait_until(lambda: not dead_names & list_member_names(cluster), "the dead disks are replaced")
    verify_volume(cluster)


@pytest.mark.root
def test_server_restarts_beside_a_hung_device(device_stack, start_cluster, tmp_path):
    mount_path = tmp_path / "mount"
    mount_path.mkdir()
    file_system = attach_loop_device(device_stack, tmp_path / "file_system")
    run_tool("mkfs.ext4", "-q", file_system)
    run_tool("mount", file_system, mount_path)
    device_stack.callback(run_tool, "umount", "--lazy", mount_path)
    device = attach_loop_device(device_stack, mount_path / "image")
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1,
                            settings={"server.extent_blocks": "128"})
    cluster.run_command("disk", "add", "server0", device, "--name", "raw")
    fill_volume(cluster)

    run_tool("fsfreeze", "--freeze", mount_path)
    try:
        wait_until(lambda: "disk_stalled" in list_problem_codes(cluster), "the stall is reported")
        cluster.terminate_process("server0")
        cluster.inject_fault("restart", "server0")
        cluster.wait_for_disk("server0/disk0", "up")
        assert cluster.get_disk("server0/raw", "missing")
        verify_volume(cluster)
    finally:
        run_tool("fsfreeze", "--unfreeze", mount_path)
    cluster.wait_for_disk("server0/raw", "up")
    cluster.wait_for_redundancy()


def test_server_starts_although_one_thread_has_no_usable_disk(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=2, agent_count=1,
                            settings={"server.threads": "2"})
    cluster.inject_fault("kill", "server0")
    os.truncate(cluster.get_disk_path("server0/disk1"), 4 * MIB)
    cluster.inject_fault("restart", "server0")
    cluster.wait_for_disk("server0/disk0", "up")
    assert cluster.get_disk("server0/disk1", "missing")


def test_copy_of_a_running_disk_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    fill_volume(cluster)
    run_tool("cp", "--sparse=always", cluster.get_disk_path("server0/disk0"), tmp_path / "copy")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = [get_binary_path(), "--config", cluster.config_path, "server", "--name", "clone",
               "--listen", f"127.0.0.1:{port}", "--disk", tmp_path / "copy",
               "--state-directory", tmp_path / "state"]
    log_path = tmp_path / "clone.log"
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as clone:
        try:
            wait_until(lambda: "the same id as server0/disk0" in log_path.read_text(),
                       "the copy is refused")
        finally:
            clone.kill()
    assert cluster.get_disk("server0/disk0", "up")
    assert list_problem_codes(cluster) == []
    verify_volume(cluster)
