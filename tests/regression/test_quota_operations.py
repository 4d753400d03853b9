"""Snapshots during a flatten, and repeated rollbacks, keep a project within its quota."""

import time

import pytest

from regression.test_quota_room import wait_for_completions
from regression.test_tenant_limits import IMAGE_BYTES, get_charged_bytes
from support.api_server import write_volume
from support.block_io import open_export
from support.command_line import CommandLine
from support.etcd_gate import READ_PATH
from support.known_bugs import check_promise, mark_known_bug
from support.polling import wait_until
from support.units import MIB


def create_clone(api, quota_bytes, size_bytes=IMAGE_BYTES):
    api.cluster.run_command("volume", "create", "image", "--size", size_bytes)
    write_volume(api.cluster, "image", 1, size_bytes)
    api.cluster.run_command("snapshot", "create", "image@base")
    api.create_tenant("acme", quota_bytes)
    api.cluster.run_command("volume", "clone", "image@base", "copy", "--project", "acme")


def start_slow_flatten(api, megabytes_per_second=2):
    cluster = api.cluster
    path = f"/volumes/{cluster.get_volume_status('copy')['id']}/flatten"
    cluster.inject_faults("throttle", cluster.disk_names, "--megabytes-per-second",
                          megabytes_per_second)
    api.call_operation(api.administrator, "POST", path)


@pytest.mark.parametrize("is_attached", [False, True])
def test_write_does_not_use_the_room_of_a_snapshot_during_a_flatten(api, is_attached):
    cluster = api.cluster
    size_bytes = 80 * MIB  # The flatten needs several passes.
    create_clone(api, 4 * size_bytes, size_bytes)
    cluster.run_command("volume", "create", "data", "--size", "1G", "--project", "acme")
    if is_attached:
        cluster.run_command("volume", "attach", "copy")
    start_slow_flatten(api, 12)
    cluster.run_command("snapshot", "create", "copy@late")
    cluster.run_command("project", "set", "acme", "--quota", 2 * size_bytes + MIB)
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        handle.aio_pwrite(b"x" * 2 * MIB, 0)
        while handle.aio_in_flight() and handle.poll(500):
            pass
        wait_until(lambda: get_charged_bytes(cluster) >= 2 * size_bytes, "the copy is charged", 60)
        while handle.aio_in_flight() and handle.poll(1000):
            pass
        assert handle.aio_in_flight() == 1
        # What the flatten has copied is no longer reserved.
        cluster.run_command("project", "set", "acme", "--quota", 2 * size_bytes + 4 * MIB)
        wait_for_completions(handle)


def test_reservations_of_one_flatten_count_once(api):
    create_clone(api, 4 * IMAGE_BYTES + 4 * MIB)
    start_slow_flatten(api)
    for index in range(4):
        api.cluster.run_command("snapshot", "create", f"copy@late{index}")


def test_repetition_of_an_interrupted_rollback_needs_room(api, etcd_gate):
    cluster = api.cluster
    create_clone(api, 2 * IMAGE_BYTES)
    snapshot = cluster.run_command("snapshot", "create", "copy@full")
    with open_export(cluster.run_command("volume", "attach", "copy")["uri"]) as handle:
        handle.trim(IMAGE_BYTES, 0)
    cluster.detach_volume("copy")
    path = f"/volumes/{cluster.get_volume_status('copy')['id']}"

    def get_last_attachment_id():
        return api.call_operation(api.administrator, "GET", path)["last_attachment_id"]

    body = {"last_attachment_id": get_last_attachment_id()}
    request = (api.administrator, "POST", f"{path}/snapshots/{snapshot['id']}/rollback", body)
    # The controller records the rollback, but cannot replace the map.
    cluster.run_command("project", "set", "acme", "--quota", 0)
    with etcd_gate.hold_next(READ_PATH, holds_response=True, key="controller/leader") as hold:
        rollback = CommandLine(etcd_gate.config_path).start_command(
            "snapshot", "rollback", "copy@full", "--yes")
        hold.wait_until_reached()
        cluster.inject_faults("kill", cluster.server_names)
    wait_until(lambda: get_last_attachment_id() != body["last_attachment_id"],
               "the record changes", 30)
    rollback.kill()
    cluster.inject_fault("kill", "controller0")
    cluster.inject_faults("restart", [*cluster.server_names, "controller0"])

    cluster.run_command("project", "set", "acme", "--quota", IMAGE_BYTES // 2)
    assert api.send_request(*request)[1].get("code") == "quota_exceeded"
    assert get_charged_bytes(cluster) < MIB
    cluster.run_command("project", "set", "acme", "--quota", 2 * IMAGE_BYTES)
    api.call_operation(*request)
    cluster.run_command("project", "set", "acme", "--quota", IMAGE_BYTES // 2)
    api.call_operation(*request)


@mark_known_bug("N442", is_deterministic=False)
def test_flatten_without_snapshots_does_not_raise_the_charge(api):
    create_clone(api, 2 * IMAGE_BYTES)
    api.cluster.run_command("volume", "attach", "copy")
    start_slow_flatten(api)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        charged_bytes = get_charged_bytes(api.cluster)
        check_promise(charged_bytes <= IMAGE_BYTES, f"charged_bytes={charged_bytes}")
