"""A project's token reaches no volume of another project, whatever changes meanwhile."""

import pytest

from integration.test_metadata_recovery import replace_etcd
from support.api_server import verify_volume, write_volume
from support.etcd_gate import WRITE_PATH
from support.etcd_recovery import begin_recovery, save_etcd_copy, save_etcd_snapshot
from support.known_bugs import check_promise
from support.polling import wait_until
from support.units import MIB


def count_begun_changes(api):
    return (api.cluster.directory / "api.log").read_text().count(" begin token=")


@pytest.mark.parametrize("method, suffix, body", [
    ("PATCH", "", {"project": "alpha"}),
    ("PUT", "/size", {"size_bytes": 2 * MIB}),
    ("PUT", "/name", {"name": "taken"}),
])
def test_pending_change_leaves_a_moved_volume_alone(
    api, etcd_gate, thread_pool, method, suffix, body
):
    api.start(etcd_gate.config_path)
    alpha, beta = api.create_tenant("alpha"), api.create_tenant("beta")
    path = api.create_volume(alpha, "data")
    with etcd_gate.hold_next(WRITE_PATH) as hold:
        labels = {"labels": {"a": "b"}} if method == "PATCH" else {}
        pending = thread_pool.submit(api.send_request, alpha, method, path + suffix, body | labels)
        hold.wait_until_reached()
        expected = api.cluster.run_command("volume", "set", "data", "--project", "beta")
    assert pending.result()[0] == 404
    assert expected.items() <= api.call_operation(beta, "GET", path).items()


@pytest.mark.parametrize("operation", ["attach", "delete", "roll_back", "delete_snapshot"])
def test_request_that_waits_for_a_daemon_leaves_a_moved_volume_alone(api, thread_pool, operation):
    cluster = api.cluster
    alpha, beta = api.create_tenant("alpha"), api.create_tenant("beta")
    path = api.create_volume(alpha, "data")
    snapshot_path = api.create_snapshot(alpha, path, "empty")
    write_volume(cluster, "data", 1)
    last_id = cluster.get_volume_status("data")["last_attachment_id"]
    daemon_name, *request = {
        "attach": ("agent1", "POST", f"{path}/attachments", {"agent": "agent1"}),
        "delete": ("controller0", "DELETE", path),
        "roll_back": (
            "controller0", "POST", f"{snapshot_path}/rollback", {"last_attachment_id": last_id}),
        "delete_snapshot": ("controller0", "DELETE", snapshot_path),
    }[operation]
    cluster.inject_fault("pause", daemon_name)
    change_count = count_begun_changes(api)
    pending = thread_pool.submit(api.send_request, alpha, *request)
    wait_until(lambda: count_begun_changes(api) > change_count, "the request has begun")
    api.call_operation(alpha, "GET", f"{path}/snapshots")
    cluster.run_command("volume", "set", "data", "--project", "beta")
    cluster.inject_fault("resume", daemon_name)
    # On a slow host the API gives up on the paused daemon first.
    assert pending.result()[0] in (404, 503)
    assert api.call_operation(beta, "GET", path)["state"] == "detached"
    assert len(api.call_operation(beta, "GET", f"{path}/snapshots")) == 1
    verify_volume(cluster, "data", 1)


def test_restored_backup_does_not_give_a_successor_to_an_ended_token(api, tmp_path):
    cluster = api.cluster
    ended = api.create_tenant("acme")
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    cluster.run_command("project", "delete", "acme")
    cluster.run_command("project", "create", "acme")
    successor = api.create_token("successor", "--access", "read-write", "--project", "acme")
    path = api.create_volume(successor, "data")
    wait_until(lambda: cluster.get_cluster_status()["outdated_label_count"] == 0, "it is labeled")
    for recovery in (["restore", tmp_path / "backup"], ["rebuild"]):
        cluster.inject_faults("kill", cluster.agent_names)
        replace_etcd(cluster, cluster.server_names)
        cluster.run_command("metadata", *recovery, "--yes")
        cluster.start()
        wait_until(
            lambda: cluster.start_command("project", "create", "acme").wait_for_output()[0] == 0,
            "every daemon has recorded its version",
        )
        assert api.send_request(ended, "GET", path)[0] == 403
        assert api.send_request(successor, "GET", path)[0] == 200


def test_restored_backup_does_not_revive_the_token_of_a_deleted_project(api, tmp_path):
    cluster = api.cluster
    ended, kept = api.create_tenant("deleted"), api.create_tenant("kept")
    path = api.create_volume(kept, "data")
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    cluster.run_command("project", "delete", "deleted")
    cluster.inject_faults("kill", cluster.agent_names)
    replace_etcd(cluster, cluster.server_names)
    cluster.run_command("metadata", "restore", tmp_path / "backup", "--yes")
    assert api.send_request(ended, "GET", "/volumes")[0] == 403
    assert api.send_request(kept, "GET", path)[0] == 200


def test_older_etcd_does_not_revive_the_token_of_a_deleted_project(api):
    cluster = api.cluster
    ended = api.create_tenant("deleted")
    copy_directory = save_etcd_copy(cluster)
    cluster.run_command("project", "delete", "deleted")
    begin_recovery(cluster, copy_directory)
    cluster.run_command("metadata", "rebuild", "--yes")
    check_promise(api.send_request(ended, "GET", "/volumes")[0] != 200, "the token works again")
    assert cluster.run_command("project", "list") == []


def test_older_etcd_refuses_the_token_of_a_deleted_project_before_a_rebuild(api):
    cluster = api.cluster
    ended, kept = api.create_tenant("deleted"), api.create_tenant("kept")
    snapshot_directory = save_etcd_snapshot(cluster)
    cluster.run_command("project", "delete", "deleted")
    begin_recovery(cluster, snapshot_directory)
    assert api.send_request(ended, "GET", "/volumes")[0] == 403
    assert api.send_request(kept, "GET", "/projects/kept")[0] == 200
    assert api.send_request(kept, "GET", "/volumes")[0] == 503  # The list may be incomplete.


def test_older_etcd_refuses_the_token_of_a_deleted_project_before_a_server_starts(api):
    cluster = api.cluster
    ended, kept = api.create_tenant("deleted"), api.create_tenant("kept")
    copy_directory = save_etcd_copy(cluster)
    cluster.run_command("project", "delete", "deleted")
    begin_recovery(cluster, copy_directory, cluster.server_names)
    wait_until(lambda: api.send_request(api.administrator, "GET", "/volumes")[0] == 200,
               "the API reads etcd")
    assert api.send_request(ended, "GET", "/volumes")[0] == 503
    cluster.inject_fault("restart", "server0")
    assert api.send_request(ended, "GET", "/volumes")[0] == 403
    assert api.send_request(kept, "GET", "/projects/kept")[0] == 503
    cluster.inject_faults("restart", cluster.server_names[1:])
    assert api.send_request(ended, "GET", "/volumes")[0] == 403
    assert api.send_request(kept, "GET", "/projects/kept")[0] == 200


def test_server_that_missed_a_deletion_does_not_revive_its_token(api):
    cluster = api.cluster
    ended = api.create_tenant("deleted")
    cluster.inject_fault("kill", "server0")
    copy_directory = save_etcd_copy(cluster)
    cluster.run_command("project", "delete", "deleted")
    begin_recovery(cluster, copy_directory, cluster.server_names[1:])
    wait_until(lambda: api.send_request(api.administrator, "GET", "/volumes")[0] == 200,
               "the API reads etcd")
    assert api.send_request(ended, "GET", "/volumes")[0] == 503
    cluster.inject_fault("restart", "server1")
    assert api.send_request(ended, "GET", "/volumes")[0] == 403


@pytest.mark.parametrize("is_move", [False, True])
def test_deletion_of_a_project_notices_a_new_volume(api, etcd_gate, thread_pool, is_move):
    api.start(etcd_gate.config_path)
    cluster = api.cluster
    cluster.run_command("project", "create", "acme")
    if is_move:
        cluster.run_command("volume", "create", "data", "--size", "1M")
    with etcd_gate.hold_next(WRITE_PATH) as hold:
        pending = thread_pool.submit(
            api.send_request, api.administrator, "DELETE", "/projects/acme")
        hold.wait_until_reached()
        command = ["set", "data"] if is_move else ["create", "data", "--size", "1M"]
        cluster.run_command("volume", *command, "--project", "acme")
    assert pending.result()[0] == 409


def test_volume_does_not_join_a_project_that_is_deleted_meanwhile(api, etcd_gate, thread_pool):
    api.start(etcd_gate.config_path)
    cluster = api.cluster
    path = api.create_volume(api.administrator, "moved")
    cluster.run_command("project", "create", "acme")
    with etcd_gate.hold_next(WRITE_PATH) as hold:
        pending = thread_pool.submit(
            api.send_request, api.administrator, "PATCH", path, {"project": "acme"})
        hold.wait_until_reached()
        cluster.run_command("project", "delete", "acme")
    assert pending.result()[0] == 404

    token = api.create_tenant("acme")
    cluster.inject_fault("pause", "controller0")
    change_count = count_begun_changes(api)
    body = {"name": "created", "size_bytes": MIB}
    pending = thread_pool.submit(api.send_request, token, "POST", "/volumes", body)
    wait_until(lambda: count_begun_changes(api) > change_count, "the request has begun")
    api.call_operation(token, "GET", "/projects/acme")
    cluster.run_command("project", "delete", "acme")
    cluster.inject_fault("resume", "controller0")
    assert pending.result()[0] in (403, 404, 409, 503)
    assert [volume["project"] for volume in cluster.run_command("volume", "list")] == [None]


def test_nul_does_not_end_the_path(api):
    token = api.create_tenant("acme", MIB)
    path = api.create_volume(token, "data")
    snapshot_path = api.create_snapshot(token, path, "empty")
    assert api.send_request(token, "DELETE", snapshot_path.replace(path, path + "%00"))[0] == 400
    assert api.send_request(token, "DELETE", f"{path}%00")[0] == 400
    assert api.send_request(api.administrator, "PUT", "/projects/acme%00x", {})[0] == 400
    connection = api.open_connection()
    target = snapshot_path.replace(path, path + "\0")
    connection.send(f"DELETE /v1{target} HTTP/1.1\r\nHost: localhost\r\n"
                    f"Authorization: Bearer {token}\r\n\r\n".encode())
    assert b" 200 " not in connection.sock.recv(4096)
    assert len(api.call_operation(token, "GET", f"{path}/snapshots")) == 1
