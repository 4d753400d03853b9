"""Writes at a quota use the room that trims free, and not the room that a flatten has reserved."""

import os
import subprocess
import time

import pytest

from integration.test_projects import create_project
from regression.test_tenant_limits import IMAGE_BYTES, create_image, get_charged_bytes
from support.api_server import write_volume
from support.block_io import open_export
from support.command_line import CommandLine, get_binary_path
from support.etcd_gate import WRITE_PATH
from support.etcd_recovery import run_etcdctl
from support.known_bugs import check_promise, mark_known_bug
from support.polling import wait_until
from support.units import KIB, MIB
from support.vhost_user import BlockRequest, open_device


def attach_volume_at_quota(cluster, data_bytes, protocol):
    create_project(cluster, "acme", data_bytes)
    cluster.run_command("volume", "create", "data", "--size", "1G")
    write_volume(cluster, "data", 1, data_bytes)
    cluster.run_command("volume", "set", "data", "--project", "acme")
    return cluster.run_command("volume", "attach", "data", "--protocol", protocol)


def wait_for_completions(handle):
    wait_until(lambda: handle.poll(50) >= 0 and handle.aio_in_flight() == 0,
               "all requests complete", 60)


def run_requests(attachment, requests, timeout_seconds):
    """Queues each (kind, offset, size), and returns the results that arrive before the timeout."""
    results: list[int] = []
    with open_device(attachment["socket_path"]) as driver:
        for kind, offset, size in requests:
            data = bytearray(b"x" * size) if kind == "write" else None
            driver.submit_request(BlockRequest(kind, offset, size, data, results.append))
        deadline = time.monotonic() + timeout_seconds
        while driver.list_open_requests() and time.monotonic() < deadline:
            driver.poll_queue(0.1)
    return results


@pytest.mark.parametrize("is_attached", [False, True])
def test_write_does_not_use_the_room_of_a_running_flatten(api, is_attached):
    cluster = api.cluster
    create_image(cluster)
    api.create_tenant("acme", 2 * IMAGE_BYTES + MIB)
    cluster.run_command("volume", "create", "data", "--size", "1G", "--project", "acme")
    cluster.run_command("volume", "clone", "image@base", "copy", "--project", "acme")
    cluster.run_command("snapshot", "create", "copy@full")
    if is_attached:
        cluster.run_command("volume", "attach", "copy")
    path = f"/volumes/{cluster.get_volume_status('copy')['id']}/flatten"
    cluster.inject_faults("throttle", cluster.disk_names, "--megabytes-per-second", 4)
    api.call_operation(api.administrator, "POST", path)
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        handle.aio_pwrite(b"x" * 4 * MIB, 0)
        while handle.aio_in_flight() and handle.poll(500):
            pass
        wait_until(lambda: get_charged_bytes(cluster) >= 2 * IMAGE_BYTES, "the copy is charged", 60)
        while handle.aio_in_flight() and handle.poll(1000):
            pass
        check_promise(handle.aio_in_flight() == 1, "a write has used the room of the flatten")
        # What the flatten has copied is no longer reserved.
        cluster.run_command("project", "set", "acme", "--quota", 2 * IMAGE_BYTES + 6 * MIB)
        wait_for_completions(handle)


@pytest.mark.parametrize("keeps_snapshot", [False, True])
def test_flatten_reserves_room_only_while_its_volume_has_a_snapshot(api, keeps_snapshot):
    cluster = api.cluster
    create_image(cluster)
    api.create_tenant("acme", 2 * IMAGE_BYTES + MIB)
    cluster.run_command("volume", "create", "data", "--size", "1G", "--project", "acme")
    cluster.run_command("volume", "clone", "image@base", "copy", "--project", "acme")
    cluster.run_command("snapshot", "create", "copy@deleted")
    if keeps_snapshot:
        cluster.run_command("snapshot", "create", "copy@kept")
    path = f"/volumes/{cluster.get_volume_status('copy')['id']}/flatten"
    cluster.inject_faults("throttle", cluster.disk_names, "--megabytes-per-second", 4)
    api.call_operation(api.administrator, "POST", path)
    cluster.run_command("snapshot", "delete", "copy@deleted", "--yes")
    keys = run_etcdctl(cluster, "get", "", "--prefix", "--keys-only")
    assert ("quota_reservations/" in keys) == keeps_snapshot


@mark_known_bug("N400", is_deterministic=False)
def test_flatten_reserves_no_room_if_the_remaining_snapshot_inherits_nothing(api):
    cluster = api.cluster
    create_image(cluster)
    api.create_tenant("acme", 2 * IMAGE_BYTES + MIB)
    cluster.run_command("volume", "clone", "image@base", "copy", "--project", "acme")
    cluster.run_command("snapshot", "create", "copy@deleted")
    with open_export(cluster.run_command("volume", "attach", "copy")["uri"]) as handle:
        handle.trim(IMAGE_BYTES, 0)
    cluster.detach_volume("copy")
    cluster.run_command("snapshot", "create", "copy@empty")
    path = f"/volumes/{cluster.get_volume_status('copy')['id']}/flatten"
    cluster.inject_faults("throttle", cluster.disk_names, "--megabytes-per-second", 4)
    api.call_operation(api.administrator, "POST", path)
    cluster.run_command("snapshot", "delete", "copy@deleted", "--yes")
    keys = run_etcdctl(cluster, "get", "", "--prefix", "--keys-only")
    check_promise("quota_reservations/" not in keys, "the deleted snapshot's room is reserved")


def test_salvage_reports_that_it_waits_for_the_quota(small_cluster, tmp_path):
    cluster = small_cluster
    attach_volume_at_quota(cluster, 32 * MIB, "nbd")
    cluster.detach_volume("data")
    log_path = tmp_path / "stderr"
    arguments = [get_binary_path(), "volume", "salvage", "data", "copy"]
    environment = {**os.environ, "FIRN_CONFIG": str(cluster.config_path)}
    with (log_path.open("w") as log,
          subprocess.Popen(arguments, env=environment, stderr=log) as salvage):
        try:
            wait_until(lambda: "'acme' is at its quota" in log_path.read_text(), "a notice", 30)
            cluster.run_command("project", "set", "acme", "--quota", "1G")
            assert salvage.wait(60) == 0
        finally:
            salvage.kill()


def test_clone_that_exceeds_the_quota_stores_no_reservation(small_cluster, etcd_gate):
    create_image(small_cluster)
    create_project(small_cluster, "acme", IMAGE_BYTES // 2)
    with etcd_gate.hold_next(WRITE_PATH, key="quota_reservations/") as hold:
        hold.release()
        assert "this requires" in CommandLine(etcd_gate.config_path).run_refused_command(
            "volume", "clone", "image@base", "copy", "--project", "acme")
        assert not hold.reached.is_set()


def test_trim_does_not_release_more_than_64_mib_of_writes(small_cluster):
    data_bytes = 68 * MIB
    attachment = attach_volume_at_quota(small_cluster, data_bytes, "vhost-user-blk")
    writes = [("write", data_bytes + offset, MIB) for offset in range(0, data_bytes, MIB)]
    assert run_requests(attachment, [*writes, ("trim", 0, data_bytes)], 3) == []
    assert get_charged_bytes(small_cluster) == data_bytes


def test_overwrite_does_not_count_against_a_waiting_trim(small_cluster):
    with open_export(attach_volume_at_quota(small_cluster, 4 * MIB, "nbd")["uri"]) as handle:
        # Each write exceeds the trim, but together they add 4 KiB.
        handle.aio_pwrite(b"x" * (MIB + 4 * KIB), 3 * MIB)
        handle.aio_pwrite(b"y" * 2 * MIB, MIB)
        handle.aio_trim(MIB, 0)
        wait_for_completions(handle)
        assert handle.pread(4 * MIB, 0) == bytes(MIB) + b"y" * 2 * MIB + b"x" * MIB


def test_overlapping_trims_release_a_waiting_write(small_cluster):
    with open_export(attach_volume_at_quota(small_cluster, 4 * MIB, "nbd")["uri"]) as handle:
        handle.aio_pwrite(b"x" * 4 * MIB, 4 * MIB)
        handle.aio_trim(512, MIB)
        handle.aio_trim(4 * MIB, 0)
        wait_for_completions(handle)
        assert handle.pread(8 * MIB, 0) == bytes(4 * MIB) + b"x" * 4 * MIB


def test_write_to_the_range_of_a_waiting_trim_counts_as_growth(small_cluster):
    with open_export(attach_volume_at_quota(small_cluster, 4 * MIB, "nbd")["uri"]) as handle:
        handle.aio_pwrite(b"x" * 2 * MIB, 4 * MIB)
        handle.aio_trim(MIB, 0)
        handle.aio_pwrite(b"y" * MIB, 0)
        handle.aio_trim(MIB, MIB)
        while handle.aio_in_flight() and handle.poll(2000):
            pass
        assert handle.aio_in_flight() == 4
        handle.aio_trim(MIB, 2 * MIB)
        wait_for_completions(handle)


@mark_known_bug("N353", is_deterministic=True)
def test_discard_releases_a_waiting_write_that_it_overlaps(small_cluster):
    attachment = attach_volume_at_quota(small_cluster, 4 * MIB, "vhost-user-blk")
    results = run_requests(attachment, [("write", 4 * MIB, 4 * KIB), ("trim", 0, 5 * MIB)], 4)
    check_promise(results == [0, 0], "the write and the discard wait")


@mark_known_bug("N339", is_deterministic=False)
def test_cancelled_discard_leaves_at_most_the_writes_of_a_second(small_cluster):
    data_bytes = 60 * MIB
    attachment = attach_volume_at_quota(small_cluster, data_bytes, "vhost-user-blk")
    small_cluster.inject_faults("throttle", small_cluster.disk_names, "--megabytes-per-second", 3)
    writes = [("write", data_bytes + offset, MIB) for offset in range(0, data_bytes, MIB)]
    run_requests(attachment, [*writes, ("trim", 0, data_bytes)], 12)
    wait_until(lambda: small_cluster.get_volume_status("data")["connection_count"] == 0,
               "the client has left", 60)
    # In a second, the agent accepts its initial allowance of 8 MB and what the disks store.
    excess_bytes = get_charged_bytes(small_cluster) - data_bytes
    check_promise(excess_bytes <= 14 * MIB, f"excess_bytes={excess_bytes}")
