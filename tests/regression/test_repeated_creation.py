"""A repeated creation or attach returns the existing object, although other state has changed."""

import time

import pytest

from support.block_io import open_export, write_pattern
from support.command_line import CommandLine
from support.etcd_gate import READ_PATH
from support.etcd_recovery import run_etcdctl
from support.known_bugs import check_promise
from support.polling import wait_until
from support.units import MIB


@pytest.mark.parametrize("is_clone", [False, True])
def test_creation_is_repeatable_after_its_inherited_settings_change(api, is_clone):
    token = api.administrator
    body = {"name": "data", "size_bytes": MIB}
    command = ["volume", "set", "image"] if is_clone else ["cluster", "defaults"]
    if is_clone:
        parts = api.create_snapshot(token, api.create_volume(token, "image"), "base").split("/")
        body["source"] = {"volume_id": parts[2], "snapshot_id": parts[4]}
    api.cluster.run_command(*command, "--iops-limit", 1000, "--flush-mode", "durable")
    first = api.call_operation(token, "POST", "/volumes", body)
    api.cluster.run_command(*command, "--iops-limit", 2000, "--flush-mode", "fast")
    assert api.call_operation(token, "POST", "/volumes", body) == first
    for setting in ({"iops_limit": 2000}, {"flush_mode": "fast"}):
        assert api.send_request(token, "POST", "/volumes", body | setting)[0] == 409


@pytest.mark.parametrize("size", ["1M", "2M"])
def test_new_volume_does_not_get_the_settings_of_a_deleted_one(small_cluster, etcd_gate, size):
    cluster = small_cluster
    creation = ["volume", "create", "data", "--size"]
    cluster.run_command(*creation, "1M", "--flush-mode", "durable", "--iops-limit", 100)
    with etcd_gate.hold_next(READ_PATH, holds_response=True, key="volumes/data") as hold:
        command = CommandLine(etcd_gate.config_path).start_command(*creation, size)
        hold.wait_until_reached()
        cluster.run_command("volume", "delete", "data", "--yes")
    if command.wait_for_output()[0] != 0:
        cluster.run_command(*creation, size)
    status = cluster.get_volume_status("data")
    assert (status["flush_mode"], status["iops_limit"]) == ("fast", 0)


def test_copied_settings_are_not_sent_to_a_controller(small_cluster):
    """A controller of an earlier release would create the volume again if it had been deleted."""
    cluster = small_cluster
    creation = ["volume", "create", "data", "--size", "1M"]
    first = cluster.run_command(*creation, "--flush-mode", "durable", "--iops-limit", 100)
    cluster.inject_fault("kill", "controller0")
    assert cluster.run_command(*creation) == first


@pytest.mark.parametrize("quota_bytes", [0, 16 * MIB])
def test_creation_does_not_depend_on_the_settings_of_another_project(api, quota_bytes):
    """N410. A burst is validated against the limit, which the error names."""
    owner_token, token = api.create_tenant("owner"), api.create_tenant("other", quota_bytes)
    body = {"name": "data", "size_bytes": MIB}

    def send_creations():
        return [
            api.send_request(token, "POST", "/volumes", body | {key: value})
            for key in ("iops_burst", "bandwidth_burst") for value in (1, 10**9)
        ]

    expected_replies = send_creations()
    limits = {"iops_limit": 1234, "bandwidth_limit": 56789000}
    api.call_operation(owner_token, "POST", "/volumes", body | limits)
    assert send_creations() == expected_replies
    status, document = api.send_request(token, "POST", "/volumes", body)
    assert status == 409 and "in use in another project" in str(document)


def test_repeated_creation_waits_as_long_as_the_first(small_cluster):
    cluster = small_cluster
    cluster.run_command("volume", "create", "other", "--size", "1M")
    creation = ["volume", "create", "data", "--size", "1M"]
    cluster.inject_fault("pause", "server0")
    first = cluster.start_command(*creation, "--flush-mode", "durable")
    listing = ["get", "--prefix", "/firn/", "--keys-only"]
    wait_until(lambda: "volumes/data" in run_etcdctl(cluster, *listing), "the creation has begun")
    second = cluster.start_command(*creation)
    time.sleep(8)
    cluster.inject_fault("resume", "server0")
    assert second.wait_for_result() == first.wait_for_result()


def test_attach_for_a_migration_is_repeatable_after_the_handover(api):
    token = api.administrator
    path = f"{api.create_volume(token, 'data')}/attachments"
    source_id = api.call_operation(token, "POST", path, {"agent": "agent0"})["attachment_id"]
    body = {"agent": "agent1", "migrate_from": source_id}
    incoming_id = api.call_operation(token, "POST", path, body)["attachment_id"]
    api.call_operation(token, "DELETE", f"{path}/{source_id}")
    assert api.cluster.get_volume_status("data")["attachment_id"] == incoming_id
    status, document = api.send_request(token, "POST", path, body)
    check_promise(document.get("attachment_id") == incoming_id, f"{status=} {document=}")


@pytest.mark.parametrize("change", ["write", "write_and_restart", "new_attachment"])
def test_outdated_guest_cannot_migrate_after_the_handover(small_cluster, change):
    cluster = small_cluster
    source_id = cluster.attach_new_volume("data", "1M")["attachment_id"]
    attach = ["volume", "attach", "data", "--agent", "agent1"]
    incoming = cluster.run_command(*attach, "--migrate-from", source_id)
    cluster.run_command("volume", "detach", "data", "--attachment", source_id)
    assert cluster.run_command(*attach, "--migrate-from", source_id)["uri"] == incoming["uri"]
    if change == "new_attachment":
        cluster.detach_volume("data")
        cluster.run_command(*attach)
    else:
        with open_export(incoming["uri"]) as handle:
            write_pattern(handle, 1, MIB)
    if change == "write_and_restart":
        cluster.inject_fault("kill", "agent1")
        cluster.start()
    assert "cannot migrate" in cluster.run_refused_command(*attach, "--migrate-from", source_id)
