"""A reply states only what is known about a request's outcome."""

from support.block_io import open_export, write_pattern
from support.polling import wait_until
from support.units import MIB

RECORDED_ATTACHMENT_COUNT = 16
UNKNOWN_VOLUME_PATH = "/volumes/0123456789abcdef"


def test_lost_attachment_is_reported_as_lost_after_it_has_left_the_record(small_cluster, api):
    cluster = small_cluster
    token = api.administrator
    path = api.create_volume(token, "data") + "/attachments"
    lost = api.call_operation(token, "POST", path, {"agent": "agent0"})
    with open_export(lost["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    cluster.inject_fault("power-loss", "agent0")
    for _ in range(RECORDED_ATTACHMENT_COUNT + 1):
        latest = cluster.run_command("volume", "attach", "data", "--agent", "agent1", "--force")
        cluster.detach_volume("data")
    for attachment, is_lost in ((lost, True), (latest, False)):
        attachment_id = attachment["attachment_id"]
        reports = [
            cluster.run_command("volume", "detach", "data", "--attachment", attachment_id),
            api.call_operation(token, "DELETE", f"{path}/{attachment_id}"),
        ]
        assert [report["was_lost"] for report in reports] == [is_lost] * 2


def test_unknown_id_is_not_found_beside_an_undecodable_record(api, etcd_gate):
    cluster = api.cluster
    token = api.administrator
    path = api.create_volume(token, "data")
    etcd_gate.put_value("volumes/data", "{")
    api.start()
    wait_until(lambda: cluster.run_command("volume", "list")[0]["state"] == "unreadable",
               "the record is unreadable")
    assert api.send_request(token, "GET", UNKNOWN_VOLUME_PATH)[0] == 404
    assert api.send_request(token, "GET", path)[0] == 500
    # Only the disks can tell the two ids apart.
    cluster.inject_faults("kill", cluster.server_names)
    assert api.send_request(token, "GET", path)[0] == 503
