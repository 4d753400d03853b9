"""The vhost-user-blk front end and the driver of `firn bench`, without a guest."""

import errno
import os
import subprocess
import time

import pytest

from support.block_io import open_export, run_tool
from support.command_line import get_binary_path
from support.polling import wait_until
from support.vhost_user import open_device

PROTOCOL = ("--protocol", "vhost-user-blk")
MIXED_LOAD = (
    "--yes", "--verify", "--bytes", "32M", "--sizes", "512,4K,64K,1M", "--read-percent", 30,
    "--discard-percent", 5, "--flush-interval", 8,
)
DRIVER_MODES = [(), ("--busy-poll", "--segment-size", "4K")]


def test_bench_driver_works_with_qemu_storage_daemon(tmp_path):
    image_path, socket_path = tmp_path / "image", tmp_path / "s"
    image_path.write_bytes(bytes(16 << 20))
    command = [
        "qemu-storage-daemon", "--pidfile", "pid",
        "--blockdev", "file,node-name=f,filename=image,discard=unmap",
        "--export", "vhost-user-blk,id=e,node-name=f,addr.type=unix,addr.path=s,writable=on",
    ]
    with subprocess.Popen(command, cwd=tmp_path) as daemon:
        try:
            wait_until((tmp_path / "pid").exists, "the daemon listens")
            for mode in DRIVER_MODES:
                uri = f"vhost-user-blk:///?socket={socket_path.name}"
                run_tool("env", "-C", tmp_path, get_binary_path(), "bench", uri, *MIXED_LOAD, *mode)
        finally:
            daemon.kill()
    assert any(image_path.read_bytes())


def test_attachments_of_volumes_and_snapshots(cluster):
    def attach(name, *options):
        return cluster.run_command("volume", "attach", name, *PROTOCOL, *options)

    for name in ("volume", "other"):
        cluster.run_command("volume", "create", name, "--size", "16M")
    attachment, other = attach("volume"), attach("other")
    socket_path = attachment["socket_path"]
    assert attachment["uri"] == f"vhost-user-blk:///?socket={socket_path}"
    assert attachment["attachment_id"] in socket_path
    assert attach("volume")["uri"] == attachment["uri"]
    assert "protocol=vhost-user-blk" in cluster.run_refused_command("volume", "attach", "volume")
    for mode in DRIVER_MODES:
        cluster.run_command("bench", attachment["uri"], *MIXED_LOAD, *mode)

    data = bytearray(os.urandom(8192))
    with open_device(socket_path) as device:
        assert device.run_request("write", 512, data) == 0
        assert "no other client" in cluster.run_refused_command("bench", attachment["uri"], "--yes")
        assert "connected client" in cluster.run_refused_command("volume", "detach", "volume")
        with open_device(other["socket_path"]) as other_device:
            assert other_device.run_request("write", 0, data) == 0
            assert cluster.get_volume_status("volume")["multi_volume_client"]
            other_device.shrink_memory()
            wait_until(lambda: cluster.get_volume_status("other")["connection_count"] == 0,
                       "the agent closes the connection")
        cluster.run_command("volume", "set", "volume", "--iops-limit", 20)
        start_time = time.monotonic()
        for _ in range(15):
            assert device.run_request("read", 0, bytearray(512)) == 0
        assert time.monotonic() - start_time > 0.5

    cluster.run_command("snapshot", "create", "volume@first")
    snapshot = attach("volume@first")
    cluster.inject_fault("restart", "agent0")
    attach("volume@first")
    with open_device(snapshot["socket_path"]) as device:
        content = bytearray(len(data))
        assert device.run_request("write", 512, content) == errno.EIO
        assert (device.run_request("read", 512, content), content) == (0, data)

    cluster.detach_volume("volume")
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        assert handle.pread(len(data), 512) == data
    with pytest.raises(FileNotFoundError), open_device(socket_path):
        pass


def test_qemu_arguments_follow_the_version(cluster, tmp_path, monkeypatch):
    def get_reconnect_option(*options):
        attachment = cluster.run_command("volume", "attach", "volume", *PROTOCOL, *options)
        return attachment["qemu_arguments"][1].rsplit(",", 1)[1]

    cluster.run_command("volume", "create", "volume", "--size", "16M")
    assert "MAJOR.MINOR" in cluster.run_refused_command(
        "volume", "attach", "volume", "--qemu-version", "10")
    assert get_reconnect_option("--qemu-version", "9.1.3") == "reconnect=1"
    assert get_reconnect_option("--qemu-version", "9.2") == "reconnect-ms=1000"
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(tmp_path))
        assert get_reconnect_option() == "reconnect=1"
        program = tmp_path / f"qemu-system-{os.uname().machine}"
        program.write_text("#!/bin/sh\necho 'QEMU emulator version 10.2.0 (Debian 1:10.2.0+ds-1)'")
        program.chmod(0o755)
        assert get_reconnect_option() == "reconnect-ms=1000"
