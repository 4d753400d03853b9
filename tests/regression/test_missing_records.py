"""A record that an empty or an older etcd lacks, or still has, proves no deletion."""

import json
import re

import pytest

from formats.etcd_keys import read_keys
from support.api_server import verify_volume, write_volume
from support.etcd_recovery import (
    begin_recovery, finish_recovery, replace_etcd, run_etcdctl, save_etcd_copy, save_etcd_snapshot,
)
from support.mirrors import list_snapshot_names
from support.polling import wait_until
from support.units import MIB


def get_error_code(cluster, *arguments):
    return json.loads(cluster.start_command(*arguments).wait_for_output()[1])["code"]


def has_key(cluster, pattern):
    return any(re.search(pattern, key) for key in read_keys(cluster)[0])


def test_new_cluster_reports_missing_volumes(api):
    token = api.administrator
    assert api.cluster.run_command("volume", "list") == []
    assert api.call_operation(token, "GET", "/volumes") == []
    assert api.send_request(token, "DELETE", "/volumes/0000000000000001")[0] == 404
    for kind in ("volume", "project"):
        assert get_error_code(api.cluster, kind, "status", "missing") == "not_found"


@pytest.mark.parametrize("state", ["no_server", "empty", "older", "no_server_state"])
def test_volume_is_not_reported_as_deleted_before_the_rebuild(api, state):
    """N1160."""
    cluster = api.cluster
    cluster.run_command("volume", "create", "earlier", "--size", MIB)
    copy_directory = save_etcd_snapshot(cluster) if state == "older" else None
    token = api.administrator
    path = api.create_volume(token, "data")
    cluster.run_command("project", "create", "acme")
    write_volume(cluster, "data", 1)
    stopped_names = cluster.server_names if state in ("no_server", "no_server_state") else []
    begin_recovery(cluster, copy_directory, stopped_names)
    if state == "no_server_state":
        for name in stopped_names:
            for file_path in (cluster.directory / name).glob("etcd-*"):
                file_path.unlink()
        start_servers(cluster, stopped_names)

    for method, target in (("GET", path), ("DELETE", path), ("GET", "/volumes")):
        assert api.send_request(token, method, target)[0] == 503, (method, target)
    for command in (["volume", "status", "data"], ["volume", "delete", "data", "--yes"],
                    ["project", "status", "acme"]):
        assert get_error_code(cluster, *command) == "unavailable", command
    assert "etcd is empty" in cluster.start_command("volume", "list").wait_for_output()[2]

    if state == "no_server":
        start_servers(cluster, stopped_names)
    cluster.run_command("metadata", "rebuild", "--yes")
    assert get_error_code(cluster, "volume", "status", "missing") == "not_found"
    finish_recovery(cluster)
    verify_volume(cluster, "data", 1)


def test_attachment_that_an_older_etcd_lacks_is_not_reported_as_ended(api):
    """N1524."""
    cluster, token = api.cluster, api.administrator
    path = api.create_volume(token, "data")
    copy_directory = save_etcd_snapshot(cluster)
    attachment_id = cluster.run_command("volume", "attach", "data")["attachment_id"]
    begin_recovery(cluster, copy_directory)
    target = f"{path}/attachments/{attachment_id}?force=true"
    assert api.send_request(token, "DELETE", target)[0] == 503
    assert get_error_code(cluster, "volume", "deactivate", "data") == "unavailable"

    cluster.run_command("metadata", "rebuild", "--yes")
    finish_recovery(cluster)
    wait_until(lambda: api.send_request(token, "DELETE", target)[0] == 200, "the detach succeeds")
    assert cluster.get_volume_status("data")["state"] == "detached"


def start_servers(cluster, names):
    cluster.inject_faults("restart", names)
    for name in names:
        cluster.wait_for_disk(f"{name}/disk0", "up")


def test_defaults_apply_while_the_rebuild_is_incomplete(start_cluster):
    cluster = start_cluster(server_count=4, disks_per_server=1, disk_size="8G", agent_count=1)
    cluster.run_command("volume", "create", "deferred", "--size", MIB)
    cluster.run_command("cluster", "defaults", "--flush-mode", "durable")
    wait_until(lambda: any(
        b"durable" in path.read_bytes() for path in cluster.directory.glob("server0/etcd-*")
        if path.is_file()), "a server has saved the defaults")
    begin_recovery(cluster, stopped_server_names=["server3"])
    wait_until(lambda: has_key(cluster, "/rebuild/lost/.*/defaults/"), "it has reported them")
    assert cluster.start_command("metadata", "rebuild", "--yes").wait_for_output()[0] != 0
    finish_recovery(cluster)
    status = cluster.run_command("volume", "create", "data", "--size", MIB)
    assert status["flush_mode"] == "durable"


def create_partly_deleted_group(cluster):
    """Kills the controller. Returns the key and the value of the group during its creation."""
    for name in ("data", "log"):
        cluster.run_command("volume", "create", name, "--size", MIB)
    first_revision = read_keys(cluster)[1]
    cluster.run_command("snapshot", "create", "data@nightly", "log@nightly")
    cluster.run_command("snapshot", "delete", "log@nightly", "--yes")
    cluster.inject_fault("kill", "controller0")
    [(key, value)] = {
        entry for revision in range(first_revision, read_keys(cluster)[1])
        for entry in read_keys(cluster, revision)[0].items() if "/snapshot_groups/" in entry[0]
    }
    return key, value


def test_undetected_copy_of_etcd_keeps_the_remaining_snapshots_of_a_group(small_cluster):
    """N1114."""
    cluster = small_cluster
    key, value = create_partly_deleted_group(cluster)
    # No server saves a revision that the copy lacks.
    cluster.inject_faults("kill", cluster.server_names)
    run_etcdctl(cluster, "put", key, value)
    copy_directory = save_etcd_copy(cluster)
    run_etcdctl(cluster, "del", key)
    replace_etcd(cluster, copy_directory)
    assert has_key(cluster, "/snapshot_groups/")
    cluster.inject_faults("restart", [*cluster.server_names, "controller0"])
    wait_until(lambda: not has_key(cluster, "/snapshot_groups/"), "the record is removed")
    assert list_snapshot_names(cluster, "data") == ["nightly"]


@pytest.mark.parametrize("save_etcd", [save_etcd_snapshot, save_etcd_copy])
def test_older_etcd_keeps_the_remaining_snapshots_of_a_group(small_cluster, save_etcd):
    """N1114."""
    cluster = small_cluster
    key, value = create_partly_deleted_group(cluster)
    # The saved state has the record as it was during the creation.
    run_etcdctl(cluster, "put", key, value)
    copy_directory = save_etcd(cluster)
    run_etcdctl(cluster, "del", key)
    last_revision = read_keys(cluster)[1]
    for name in cluster.server_names:
        wait_until(lambda: any(
            int(path.read_text()) >= last_revision
            for path in cluster.directory.glob(f"{name}/etcd-*@revision-{'?' * 16}")
        ), f"{name} has saved the revision")

    cluster.inject_faults("kill", cluster.server_names)
    replace_etcd(cluster, copy_directory)
    assert has_key(cluster, "/snapshot_groups/")
    cluster.inject_faults("restart", [*cluster.server_names, "controller0"])
    wait_until(lambda: not has_key(cluster, "/snapshot_groups/"), "the record is removed")
    wait_until(lambda: cluster.get_cluster_status()["health"] == "ok", "the metadata is rebuilt")
    assert list_snapshot_names(cluster, "data") == ["nightly"]


@pytest.mark.parametrize("uses_backup", [False, True])
def test_recovery_keeps_the_exemption_of_a_disk(small_cluster, tmp_path, uses_backup):
    """N1216."""
    cluster = small_cluster
    cluster.run_command("volume", "create", "data", "--size", MIB)
    cluster.run_command("disk", "exempt", "server1/disk0")
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    wait_until(lambda: any(
        b'exempt":true' in path.read_bytes() for path in cluster.directory.glob("server0/etcd-*")
        if path.is_file()), "a server has saved the mark")
    begin_recovery(cluster)
    wait_until(lambda: has_key(cluster, "/rebuild/lost/disks"), "it has reported it")
    cluster.run_command(
        "metadata", *(["restore", tmp_path / "backup"] if uses_backup else ["rebuild"]), "--yes")
    assert [disk["name"] for disk in cluster.list_disks() if disk["exempt"]] == ["server1/disk0"]
