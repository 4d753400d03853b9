"""Attached volumes, snapshots and clones keep serving while etcd is down."""

import time

import nbd
import pytest

from support.block_io import make_pattern, open_export, verify_pattern, write_pattern
from support.etcd_recovery import list_problem_codes, list_volume_servers
from support.known_bugs import check_promise
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import KIB, MIB
from support.volume_content import fill_volume


def wait_for_completion(handle, cookie, timeout_seconds=TIMEOUT_SECONDS):
    deadline = time.monotonic() + timeout_seconds
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the request has not completed after {timeout_seconds} s")
        handle.poll(100)


def read_with_timeout(handle, size, offset, timeout_seconds=TIMEOUT_SECONDS):
    buffer = nbd.Buffer(size)
    wait_for_completion(handle, handle.aio_pread(buffer, offset), timeout_seconds)
    return buffer.to_bytearray()


def drain_volume_servers(cluster, volume_name):
    server_names = list_volume_servers(cluster, volume_name)
    cluster.run_command("disk", "drain", *(f"{name}/disk0" for name in server_names), "--wait")
    return server_names


def test_health_reports_a_server_that_cannot_reach_etcd(small_cluster, etcd_gate):
    """N1482"""
    etcd_gate.restart_behind_gate("server0")
    small_cluster.wait_for_disk("server0/disk0", "up")
    etcd_gate.is_unreachable = lambda: True
    wait_until(lambda: "etcd_unreachable" in list_problem_codes(small_cluster),
               "status reports the outage", timeout_seconds=60)
    etcd_gate.is_unreachable = lambda: False
    wait_until(lambda: "etcd_unreachable" not in list_problem_codes(small_cluster),
               "status reports the end of the outage")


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


@pytest.mark.parametrize("is_clone, is_moved", [(False, False), (True, False), (False, True)])
def test_attached_snapshot_follows_a_sweep_without_etcd(start_cluster, is_clone, is_moved):
    cluster = start_cluster(server_count=6 if is_moved else 3, disks_per_server=1,
                            settings={"server.extent_blocks": "256"})
    size = 32 * MIB
    cluster.run_command("volume", "create", "parent" if is_clone else "data", "--size", size,
                        *(["--stripe-width", 3] if is_moved else []))
    if is_clone:
        fill_volume(cluster, "parent", 1)
        cluster.run_command("snapshot", "create", "parent@base")
        cluster.run_command("volume", "clone", "parent@base", "data")
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as writer:
        write_pattern(writer, 1, size - MIB * is_clone)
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
        if is_moved:
            cluster.inject_faults("kill", drain_volume_servers(cluster, "data"))
        cluster.inject_fault("kill", "etcd0")
        for offset in range(0, size, MIB):
            is_intact = read_with_timeout(reader, MIB, offset) == expected[offset:offset + MIB]
            assert is_intact, f"wrong data at offset {offset}"


def read_clone_after_move(start_cluster, delay_seconds, timeout_seconds):
    """Returns whether a read completes if etcd stops `delay_seconds` after the parent has moved."""
    cluster = start_cluster(server_count=6, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "parent", "--size", "4M", "--stripe-width", 3)
    fill_volume(cluster, "parent", 1)
    cluster.run_command("snapshot", "create", "parent@base")
    cluster.run_command("volume", "clone", "parent@base", "child")
    with open_export(cluster.run_command("volume", "attach", "child")["uri"]) as handle:
        drain_volume_servers(cluster, "parent")
        time.sleep(delay_seconds)
        cluster.inject_fault("kill", "etcd0")
        try:
            content = read_with_timeout(handle, MIB, 0, timeout_seconds)
        except TimeoutError:
            return False
    is_intact = content == make_pattern(1, 0)
    assert is_intact
    return True


def test_idle_clone_knows_where_its_parent_has_moved(start_cluster):
    """A clone reads the record of its parent every 30 s."""
    assert read_clone_after_move(start_cluster, 40, TIMEOUT_SECONDS)


def test_idle_clone_knows_a_move_just_before_the_outage(start_cluster):
    check_promise(read_clone_after_move(start_cluster, 3, 10), "the read waits for etcd")
