"""A recovery of etcd gives each project its own limits, and ends only tokens that it must end."""

import pytest

from support.etcd_recovery import begin_recovery, save_etcd_snapshot, wait_for_labels
from support.polling import wait_until
from support.units import MIB


def get_project(cluster):
    [project] = cluster.run_command("project", "list")
    return project


def wait_for_saved_project(cluster):
    project_id = get_project(cluster)["id"]
    texts = [project_id.encode(), str(int(project_id, 16)).encode()]
    for name in cluster.server_names:
        wait_until(
            lambda: any(text in path.read_bytes() for text in texts
                        for path in cluster.directory.glob(f"{name}/*projects")),
            f"{name} has saved the project")


@pytest.mark.parametrize("has_volume", [False, True])
def test_restore_on_an_intact_etcd_keeps_the_tokens(api, tmp_path, has_volume):
    """N1311."""
    token = api.create_tenant("acme")
    if has_volume:
        api.create_volume(api.administrator, "other")
    api.cluster.run_command("metadata", "backup", tmp_path / "backup")
    api.cluster.run_command("metadata", "restore", tmp_path / "backup", "--yes")
    assert api.send_request(token, "GET", "/volumes")[0] == 200


def test_token_that_a_restore_has_ended_stays_ended(api, tmp_path):
    """N1311."""
    cluster = api.cluster
    token = api.create_tenant("acme")
    api.create_volume(api.administrator, "other")
    snapshot_directory = save_etcd_snapshot(cluster)
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    begin_recovery(cluster)
    cluster.run_command("metadata", "restore", tmp_path / "backup", "--yes")
    assert api.send_request(token, "GET", "/volumes")[0] == 403
    project_id = get_project(cluster)["id"]
    cluster.run_command("metadata", "restore", tmp_path / "backup", "--yes")
    assert get_project(cluster)["id"] == project_id
    cluster.run_command("project", "delete", "acme")
    # A request with a project's token makes the servers save the tombstones.
    assert api.send_request(token, "GET", "/volumes")[0] == 403
    begin_recovery(cluster, snapshot_directory)
    cluster.run_command("metadata", "rebuild", "--yes")
    assert api.send_request(token, "GET", "/volumes")[0] == 403


@pytest.mark.parametrize("source", ["backup", "snapshot"])
def test_successor_of_a_deleted_project_keeps_its_quota(small_cluster, tmp_path, source):
    """N1313."""
    cluster = small_cluster
    cluster.run_command("project", "create", "acme")
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    snapshot_directory = save_etcd_snapshot(cluster) if source == "snapshot" else None
    cluster.run_command("project", "delete", "acme")
    cluster.run_command("project", "create", "acme", "--quota", 8 * MIB)
    cluster.run_command("volume", "create", "data", "--size", MIB, "--project", "acme")
    expected = get_project(cluster)
    wait_for_labels(cluster)
    wait_for_saved_project(cluster)
    begin_recovery(cluster, snapshot_directory)
    recovery = ["restore", tmp_path / "backup"] if source == "backup" else ["rebuild"]
    cluster.run_command("metadata", *recovery, "--yes")
    project = get_project(cluster)
    assert (project["id"], project["quota_bytes"]) == (expected["id"], 8 * MIB)
