"""A repeated attach for a migration whose destination has written."""

from support.block_io import open_export, write_pattern
from support.units import MIB


def test_attach_for_a_migration_is_repeatable_after_the_first_write(small_cluster):
    cluster = small_cluster
    source_id = cluster.attach_new_volume("data", "1M")["attachment_id"]
    attach = ["volume", "attach", "data", "--agent", "agent1", "--migrate-from", source_id]
    incoming = cluster.run_command(*attach, "--request-id", "first")
    with open_export(incoming["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    assert cluster.run_command(*attach, "--request-id", "first")["uri"] == incoming["uri"]
    cluster.inject_fault("restart", "agent1")
    assert cluster.run_command(*attach, "--request-id", "first")["uri"] == incoming["uri"]
    # These are further migrations of the source's guest, which is outdated.
    assert "cannot migrate" in cluster.run_refused_command(*attach, "--request-id", "second")
    assert "cannot migrate" in cluster.run_refused_command(*attach)


def test_api_attach_for_a_migration_is_repeatable_after_the_first_write(api):
    token = api.administrator
    path = f"{api.create_volume(token, 'data')}/attachments"
    source_id = api.call_operation(token, "POST", path, {"agent": "agent0"})["attachment_id"]
    body = {"agent": "agent1", "migrate_from": source_id, "request_id": "first"}
    incoming = api.call_operation(token, "POST", path, body)
    with open_export(incoming["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    assert api.call_operation(token, "POST", path, body)["uri"] == incoming["uri"]
    assert api.send_request(token, "POST", path, {**body, "request_id": "second"})[0] == 409
