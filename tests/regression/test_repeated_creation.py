"""A repeated creation or attach returns the existing object, although other state has changed."""

import pytest

from support.command_line import CommandLine
from support.etcd_gate import READ_PATH
from support.known_bugs import check_promise, mark_known_bug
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


@mark_known_bug("N355", is_deterministic=True)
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
