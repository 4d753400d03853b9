"""Attached volumes, snapshots and clones keep serving while etcd is down."""

import time

import nbd

from support.block_io import make_pattern, open_export, verify_pattern, write_pattern
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import KIB, MIB
from support.volume_content import fill_volume


def wait_for_completion(handle, cookie):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not handle.aio_command_completed(cookie):
        assert time.monotonic() < deadline, "the request has not completed"
        handle.poll(100)


def read_with_timeout(handle, size, offset):
    buffer = nbd.Buffer(size)
    wait_for_completion(handle, handle.aio_pread(buffer, offset))
    return buffer.to_bytearray()


def test_server_restarts_without_etcd(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    uri = cluster.attach_new_volume("data", "4M", "--flush-mode", "durable")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 4 * MIB)
        time.sleep(3)  # The servers save the addresses of their peers.
        cluster.inject_faults("kill", ["etcd0", "server0"])
        restart = cluster.start_command("dev", "fault", "restart", "server0")
        cookie = handle.aio_pwrite(make_pattern(2, 0), 0, flags=nbd.CMD_FLAG_FUA)
        wait_for_completion(handle, cookie)
        verify_pattern(handle, 2, MIB)
    cluster.inject_fault("restart", "etcd0")
    restart.wait_for_output()


def test_attached_snapshot_follows_a_sweep_without_etcd(start_cluster):
    cluster = start_cluster(
        server_count=3, disks_per_server=1, settings={"server.extent_blocks": "256"})
    size = 32 * MIB
    cluster.run_command("volume", "create", "data", "--size", size)
    fill_volume(cluster, "data", 1)
    cluster.run_command("snapshot", "create", "data@monday")
    expected = bytearray(b"".join(make_pattern(1, offset) for offset in range(0, size, MIB)))
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as writer:
        for offset in range(0, size, 256 * KIB):
            expected[offset:offset + 192 * KIB] = content = make_pattern(2, offset, 192 * KIB)
            writer.pwrite(content, offset)
    cluster.run_command("snapshot", "create", "data@tuesday")
    with open_export(cluster.run_command("volume", "attach", "data@tuesday")["uri"]) as reader:
        cluster.detach_volume("data")
        used_bytes = sum(disk["used_bytes"] for disk in cluster.list_disks())
        cluster.run_command("snapshot", "delete", "data@monday", "--yes")
        wait_until(lambda: sum(disk["used_bytes"] for disk in cluster.list_disks())
                   < used_bytes - size, "the sweep has moved the data")
        cluster.inject_fault("kill", "etcd0")
        for offset in range(0, size, MIB):
            is_intact = read_with_timeout(reader, MIB, offset) == expected[offset:offset + MIB]
            assert is_intact, f"wrong data at offset {offset}"
