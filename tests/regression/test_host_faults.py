"""Faults of a daemon's host that must not spread to its other work."""

import contextlib
import fcntl
import os
import shutil
import signal
import socket
import subprocess
import threading
import time

import pytest

from support.api_server import ApiServer
from support.block_io import open_export, run_tool, write_pattern
from support.command_line import get_binary_path
from support.known_bugs import check_promise, mark_known_bug
from support.polling import wait_until
from support.signals import stop_processes
from support.units import MIB


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def test_server_runs_while_nobody_reads_its_log(start_cluster, stack):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    address = cluster.list_processes()["server0"]["address"]
    cluster.inject_fault("kill", "server0")
    read_end, write_end = os.pipe()
    stack.callback(os.close, read_end)
    stack.callback(os.close, write_end)
    server = stack.enter_context(subprocess.Popen(
        [get_binary_path(), "--config", cluster.config_path, "server", "--name", "server0",
         "--listen", address, "--state-directory", cluster.directory / "server0",
         "--disk", cluster.get_disk_path("server0/disk0")], stderr=write_end))
    stack.callback(server.kill)
    messages = b""
    while b"] ready" not in messages:
        messages += os.read(read_end, 4096)
    fcntl.fcntl(write_end, fcntl.F_SETFL, os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_end, b"\n")
    fcntl.fcntl(write_end, fcntl.F_SETFL, 0)

    # Formatting logs a message.
    cluster.run_command("disk", "add", "server0", cluster.get_disk_path("server0/new"),
                        "--size", "1G")
    with open_export(cluster.attach_new_volume("data", MIB)["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    cluster.run_command("volume", "sync", "data")


def test_api_makes_no_change_before_its_record_is_written(small_cluster, stack, thread_pool):
    log_path = small_cluster.directory / "api.log"
    os.mkfifo(log_path)
    pipe = os.open(log_path, os.O_RDWR | os.O_NONBLOCK)
    stack.callback(log_path.unlink)
    stack.callback(os.close, pipe)
    api = ApiServer(small_cluster)
    stack.callback(api.stop)
    api.start()
    path = api.create_volume(api.administrator, "data")
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipe, b"\n")

    deletion = thread_pool.submit(api.send_request, api.administrator, "DELETE", path)
    time.sleep(2)
    assert len(small_cluster.run_command("volume", "list")) == 1
    os.read(pipe, MIB)
    assert deletion.result()[0] == 200


def answer_name_queries(server, delay_seconds):
    """Resolves every name to 127.0.0.1, late."""
    with contextlib.suppress(OSError):
        while True:
            query, client = server.recvfrom(512)
            question = query[12:query.index(0, 12) + 5]
            has_answer = question[-4:-2] == b"\0\1"
            reply = (query[:2] + b"\x85\x80\0\1\0" + bytes([has_answer]) + bytes(4) + question
                     + b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" * has_answer)
            threading.Timer(delay_seconds, send_quietly, (server, reply, client)).start()


def send_quietly(server, reply, client):
    with contextlib.suppress(OSError):
        server.sendto(reply, client)


@pytest.mark.root
def test_command_reaches_etcd_although_name_lookups_are_slow(small_cluster, stack, tmp_path):
    address = f"127.53.{os.getpid() % 256}.53"
    server = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    server.bind((address, 53))
    threading.Thread(target=answer_name_queries, args=(server, 3), daemon=True).start()
    (tmp_path / "resolv.conf").write_text(f"nameserver {address}\n")
    config_path = small_cluster.directory / "named.toml"
    config_path.write_text(
        small_cluster.config_path.read_text().replace("http://127.0.0.1", "http://etcd.firn.test"))
    assert "etcd.firn.test" in config_path.read_text()
    run_tool("unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/resolv.conf && exec "$@"',
             tmp_path / "resolv.conf", get_binary_path(), "--config", config_path, "volume", "list")


@pytest.fixture
def plain_cluster(start_cluster):
    """Fault injection would map an undo log from the file system of each disk."""
    return start_cluster(server_count=3, disks_per_server=1, agent_count=1, injects_faults=False)


@pytest.fixture
def mount_path(stack, tmp_path):
    path = tmp_path / "mount"
    path.mkdir()
    run_tool("truncate", "--size", "512M", tmp_path / "image")
    run_tool("mkfs.ext4", "-q", tmp_path / "image")
    run_tool("mount", "-o", "loop", tmp_path / "image", path)
    stack.callback(run_tool, "umount", "--lazy", path)
    return path


@contextlib.contextmanager
def freeze_file_system(path):
    run_tool("fsfreeze", "--freeze", path)
    try:
        yield
    finally:
        run_tool("fsfreeze", "--unfreeze", path)


def check_only_one_disk_is_missing(cluster, disk_name):
    cluster.wait_for_disk(disk_name, "missing")
    time.sleep(2)
    check_promise(cluster.get_disk("server0/disk0", "up"), "the other disk is missing too")


@pytest.mark.root
def test_frozen_file_system_stops_only_its_own_disk(mount_path, plain_cluster):
    plain_cluster.run_command("disk", "add", "server0", mount_path / "frozen.img", "--size", "256M")
    with freeze_file_system(mount_path):
        check_only_one_disk_is_missing(plain_cluster, "server0/frozen")


def mount_fuse_image(stack, tmp_path):
    """Returns the path of an empty image, and the process of its file system."""
    disk_path = tmp_path / "fuse" / "hung.img"
    disk_path.parent.mkdir()
    pid_path = tmp_path / "nbdfuse.pid"
    process = stack.enter_context(subprocess.Popen(
        ["nbdfuse", "-P", pid_path, disk_path, "--command", "nbdkit", "-s", "memory", "128M"]))
    stack.callback(process.kill)
    wait_until(pid_path.exists, "nbdfuse serves the file")
    stack.callback(run_tool, "umount", "--lazy", disk_path.parent)
    return disk_path, process


def add_fuse_disk(stack, cluster, tmp_path):
    """Adds server0/hung, and returns the process of its file system."""
    disk_path, process = mount_fuse_image(stack, tmp_path)
    cluster.run_command("disk", "add", "server0", disk_path)
    return process


@pytest.mark.root
def test_hung_device_under_ext4_stops_only_its_own_disk(stack, plain_cluster, tmp_path):
    image_path, process = mount_fuse_image(stack, tmp_path)
    ext4_path = tmp_path / "ext4"
    ext4_path.mkdir()
    run_tool("mkfs.ext4", "-q", "-b", "4096", image_path)
    run_tool("mount", "-o", "loop", image_path, ext4_path)
    stack.callback(run_tool, "umount", "--lazy", ext4_path)
    plain_cluster.run_command("disk", "add", "server0", ext4_path / "hung.img", "--size", "80M")
    stop_processes(process.pid)
    try:
        check_only_one_disk_is_missing(plain_cluster, "server0/hung")
    finally:
        process.send_signal(signal.SIGCONT)


@pytest.mark.root
def test_hung_fuse_file_system_stops_only_its_own_disk(stack, plain_cluster, tmp_path):
    process = add_fuse_disk(stack, plain_cluster, tmp_path)
    stop_processes(process.pid)
    try:
        check_only_one_disk_is_missing(plain_cluster, "server0/hung")
    finally:
        process.send_signal(signal.SIGCONT)


@pytest.mark.root
def test_server_starts_beside_a_file_system_that_hangs_in_lookups(stack, plain_cluster, tmp_path):
    process = add_fuse_disk(stack, plain_cluster, tmp_path)
    address = plain_cluster.list_processes()["server0"]["address"]
    plain_cluster.inject_fault("kill", "server0")
    plain_cluster.wait_for_disk("server0/disk0", "missing")
    stop_processes(process.pid)
    try:
        server = stack.enter_context(subprocess.Popen(
            [get_binary_path(), "--config", plain_cluster.config_path, "server",
             "--name", "server0", "--listen", address,
             "--state-directory", plain_cluster.directory / "server0",
             "--disk", plain_cluster.get_disk_path("server0/disk0")]))
        stack.callback(server.kill)
        plain_cluster.wait_for_disk("server0/disk0", "up")
    finally:
        process.send_signal(signal.SIGCONT)
    plain_cluster.wait_for_disk("server0/hung", "up")


@pytest.mark.root
def test_adding_a_disk_on_a_frozen_file_system_stops_no_other(mount_path, plain_cluster):
    with freeze_file_system(mount_path):
        addition = plain_cluster.start_command(
            "disk", "add", "server0", mount_path / "frozen.img", "--size", "256M")
        time.sleep(8)
        is_other_disk_up = plain_cluster.get_disk("server0/disk0", "up")
    addition.wait_for_output()
    check_promise(is_other_disk_up, "the other disk is missing")


@pytest.mark.root
def test_server_starts_beside_a_disk_on_a_frozen_file_system(mount_path, plain_cluster, stack):
    address = plain_cluster.list_processes()["server0"]["address"]
    plain_cluster.inject_fault("kill", "server0")
    plain_cluster.wait_for_disk("server0/disk0", "missing")
    with freeze_file_system(mount_path):
        server = stack.enter_context(subprocess.Popen(
            [get_binary_path(), "--config", plain_cluster.config_path, "server",
             "--name", "server0", "--listen", address,
             "--state-directory", plain_cluster.directory / "server0",
             "--disk", plain_cluster.get_disk_path("server0/disk0"),
             "--disk", mount_path / "frozen.img", "--disk-size", "256M"]))
        stack.callback(server.kill)
        plain_cluster.wait_for_disk("server0/disk0", "up")
    plain_cluster.wait_for_disk("server0/frozen", "up")


def test_sparse_disk_files_share_the_space_of_their_file_system(start_cluster, tmp_path):
    capacity_bytes = shutil.disk_usage(tmp_path).total
    cluster = start_cluster(server_count=4, disks_per_server=2, agent_count=1,
                            disk_size=str(capacity_bytes // MIB * MIB))
    writable_bytes = wait_until(lambda: cluster.get_cluster_status()["writable_bytes"],
                                "the disks have reported")
    free_bytes = shutil.disk_usage(cluster.directory).free
    check_promise(3 * writable_bytes < 2 * free_bytes,
                  f"writable_bytes={writable_bytes} with free_bytes={free_bytes}")


@pytest.mark.root
def test_disk_files_share_the_space_of_a_file_system_across_mounts(mount_path, start_cluster, stack,
                                                                   tmp_path):
    """K21. Like Btrfs subvolumes, the overlays give their files different device numbers."""
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1, disk_size="256M")
    initial_bytes = cluster.run_command("df")["usable_bytes"]
    for index in range(3):
        paths = {name: mount_path / f"{name}{index}"
                 for name in ("lowerdir", "upperdir", "workdir")}
        overlay_path = tmp_path / f"overlay{index}"
        for path in (*paths.values(), overlay_path):
            path.mkdir()
        run_tool("mount", "-t", "overlay", "overlay", overlay_path, "-o",
                 ",".join(f"{name}={path}" for name, path in paths.items()))
        stack.callback(run_tool, "umount", "--lazy", overlay_path)
        cluster.run_command("disk", "add", f"server{index}", overlay_path / "added.img",
                            "--size", "1G")

    def get_added_bytes():
        return cluster.run_command("df")["usable_bytes"] - initial_bytes

    wait_until(lambda: 256 * MIB < get_added_bytes() < 512 * MIB,
               "the file system of 512 MiB counts once")


@pytest.mark.root
@mark_known_bug("K21", is_deterministic=True)
def test_file_system_that_is_mounted_at_two_addresses_counts_once(mount_path, start_cluster, stack,
                                                                  tmp_path):
    """The mounts are of one local device, with sources in the form ADDRESS:EXPORT of NFS."""
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1, disk_size="256M")
    initial_bytes = cluster.run_command("df")["usable_bytes"]
    device = run_tool("findmnt", "--noheadings", "--output", "SOURCE", mount_path).strip()
    for index in range(2):
        source = f"127.0.0.{index + 1}:export"
        (tmp_path / source).symlink_to(device)
        path = tmp_path / f"export{index}"
        path.mkdir()
        subprocess.run(["mount", "--no-canonicalize", "-t", "ext4", source, path], cwd=tmp_path,
                       check=True)
        stack.callback(run_tool, "umount", "--lazy", path)
        cluster.run_command("disk", "add", f"server{index}", path / f"added{index}.img",
                            "--size", "1G")
        cluster.wait_for_disk(f"server{index}/added{index}", "up")
    added_bytes = cluster.run_command("df")["usable_bytes"] - initial_bytes
    assert added_bytes > 256 * MIB
    check_promise(added_bytes < 512 * MIB, f"added_bytes={added_bytes} on 512 MiB")
