"""A full cluster and a full buffer file system hold writes back and lose nothing."""

import contextlib
import json
import time

import nbd
import pytest

from support.block_io import make_pattern, open_export, run_tool, verify_pattern, write_pattern
from support.polling import wait_until
from support.units import GIB, KIB, MIB
from support.vhost_user import open_device

DISK_BYTES = 768 * MIB


def start_write(handle, offset):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(make_pattern(1, offset)), offset)


def poll_command(handle, cookie, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        handle.poll(20)
    return True


def write_until_blocked(cluster, handle, name, reason, start=0):
    """Returns the acknowledged bytes, and the cookie of the write that waits for `reason`."""
    for offset in range(start, 2 * DISK_BYTES, MIB):
        cookie = start_write(handle, offset)
        outcome = wait_until(
            lambda: "acknowledged" if poll_command(handle, cookie, 3)
            else cluster.get_volume_status(name)["backpressure_reason"] == reason,
            f"the write at offset {offset} is acknowledged or waits with {reason}",
        )
        if outcome != "acknowledged":
            return offset, cookie
    raise AssertionError(f"{2 * DISK_BYTES} bytes were acknowledged without {reason}")


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1, disk_size=str(DISK_BYTES))


@pytest.mark.parametrize("remedy", ["discard", "delete"])
def test_waiting_write_continues_when_another_volume_frees_space(small_cluster, remedy):
    cluster = small_cluster
    with open_export(cluster.attach_new_volume("other", GIB)["uri"]) as handle:
        write_pattern(handle, 2, 192 * MIB)
    cluster.detach_volume("other")
    with open_export(cluster.attach_new_volume("volume", 4 * GIB)["uri"]) as handle:
        acknowledged_bytes, cookie = write_until_blocked(cluster, handle, "volume", "cluster_full")
        status = cluster.get_cluster_status()
        assert status["health"] != "ok" and "full" in json.dumps(status)
        space = cluster.run_command("df")
        # The cleaner is still packing the padded extents, but the reserve is not writable.
        assert space["writable_bytes"] < space["free_bytes"] / 3 / 2 and space["live_percent"] > 80
        cluster.run_command("volume", "sync", "volume")
        if remedy == "delete":
            cluster.run_command("volume", "delete", "other", "--yes")
        else:
            with open_export(cluster.run_command("volume", "attach", "other")["uri"]) as other:
                other.trim(GIB, 0)
        wait_until(lambda: poll_command(handle, cookie, 1), "the waiting write is acknowledged")
        write_pattern(handle, 1, 16 * MIB, start=acknowledged_bytes + MIB)
        verify_pattern(handle, 1, acknowledged_bytes + 17 * MIB)


def test_vhost_user_guest_moves_its_zero_block_on_a_full_cluster(start_cluster):
    """N1185. Unlike that of an NBD request, its payload can change, and is copied first."""
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size=str(256 * MIB))
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    attachment = cluster.run_command("volume", "attach", "volume", "--protocol", "vhost-user-blk")
    with open_device(attachment["socket_path"]) as device, \
            open_export(cluster.attach_new_volume("filler", GIB)["uri"]) as handle:
        assert device.run_request("write", 0, bytearray(b"A" * 12 * KIB + bytes(4 * KIB))) == 0
        cluster.run_command("volume", "sync", "volume")
        offset = 0
        while cluster.get_volume_status("filler")["backpressure_reason"] != "cluster_full":
            while poll_command(handle, handle.aio_pwrite(
                    nbd.Buffer.from_bytearray(bytearray(b"F" * 64 * KIB)), offset), 5):
                offset += 64 * KIB
        page = bytearray(bytes(4 * KIB) + b"B" * 12 * KIB)
        for _ in range(100):
            page.reverse()
            assert device.run_request("write", 0, page) == 0
        content = bytearray(len(page))
        assert device.run_request("read", 0, content) == 0
        assert content == page


@pytest.mark.parametrize("disk_delay_ms", [0, 20, 400])
def test_full_volume_recovers_and_is_emptied_by_discard(small_cluster, disk_delay_ms):
    """When the disks fill, acknowledged writes are unsaved at 20 ms, and one waits at 400 ms."""
    cluster = small_cluster
    with open_export(cluster.attach_new_volume("volume", 4 * GIB)["uri"]) as handle:
        # At 400 ms each write waits, so the disks are slow only for the last tenth of their space.
        start = cluster.run_command("df")["writable_bytes"] // MIB * MIB
        write_pattern(handle, 1, start)
        cluster.inject_faults("slow", cluster.disk_names, "--delay-ms", disk_delay_ms)
        acknowledged_bytes, _ = write_until_blocked(
            cluster, handle, "volume", "cluster_full", start)
        assert acknowledged_bytes > start
        cluster.inject_fault("heal")
        cluster.run_command("volume", "sync", "volume")
        cluster.cut_all_power()
    cluster.start()
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        verify_pattern(handle, 1, acknowledged_bytes)
        trim_cookie = handle.aio_trim(2 * GIB, 0)
        wait_until(lambda: poll_command(handle, trim_cookie, 1), "the discard is acknowledged")
        cookie = start_write(handle, 0)
        wait_until(lambda: poll_command(handle, cookie, 1), "a write is acknowledged")
        write_pattern(handle, 3, 128 * MIB)
        verify_pattern(handle, 3, 128 * MIB)


@contextlib.contextmanager
def mount_tmpfs(directory, size):
    run_tool("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory)
    try:
        yield
    finally:
        run_tool("umount", "--lazy", directory)


@pytest.mark.root
def test_full_buffer_file_system_holds_writes_back(cluster):
    buffer_directory = cluster.get_local_buffer_directory()
    cluster.inject_fault("kill", "agent0")
    with mount_tmpfs(buffer_directory, 64 * MIB):
        cluster.inject_fault("restart", "agent0")
        with open_export(cluster.attach_new_volume("volume", 4 * GIB)["uri"]) as handle:
            filler_path = buffer_directory / "filler"
            with pytest.raises(OSError), filler_path.open("wb", buffering=0) as filler:
                while True:
                    filler.write(bytes(4096))
            data = b"".join(make_pattern(1, offset) for offset in range(0, 32 * MIB, MIB))
            cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(data), 0)
            wait_until(
                lambda: poll_command(handle, cookie, 0.5)
                or cluster.get_volume_status("volume")["backpressure_reason"] == "buffer_full",
                "the write waits with buffer_full",
            )
            assert handle.aio_in_flight() == 1
            filler_path.unlink()
            wait_until(lambda: poll_command(handle, cookie, 1), "the write is acknowledged")
            write_pattern(handle, 1, 128 * MIB, start=32 * MIB)
            verify_pattern(handle, 1, 160 * MIB)
