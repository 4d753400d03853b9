"""Listings, defaults and kept connections between a loss or rollback of etcd and its rebuild."""

import time

import pytest

from support.block_io import open_export
from support.etcd_recovery import (
    begin_recovery, finish_recovery, replace_etcd, save_etcd_copy, save_etcd_snapshot,
    wait_for_labels,
)
from support.polling import wait_until
from support.units import MIB


def start_servers(cluster, names):
    cluster.inject_faults("restart", names)
    for name in names:
        cluster.wait_for_disk(f"{name}/disk0", "up")


def wait_for_saved_state(cluster, file_kind, content):
    for name in cluster.server_names:
        wait_until(lambda: any(
            content in path.read_bytes()
            for path in cluster.directory.glob(f"{name}/etcd-*@{file_kind}")
        ), f"{name} has saved the {file_kind}")


def test_commands_take_no_empty_etcd_for_a_cluster_without_volumes(api):
    """N1351."""
    cluster = api.cluster
    token = api.administrator
    cluster.attach_new_volume("data", "4M")
    cluster.inject_fault("kill", "controller0")
    replace_etcd(cluster)
    cluster.inject_fault("restart", "agent0")
    start_servers(cluster, cluster.server_names)
    cluster.inject_fault("kill", "agent0")
    for command in (["scrub"], ["scrub", "data"], ["agent", "evacuate", "agent0", "--yes"],
                    ["agent", "forget", "agent0"]):
        assert "etcd is empty" in cluster.run_refused_command(*command), command
    assert {row["volume_count"] for row in cluster.run_command("agent", "list")} == {None}
    assert api.send_request(token, "GET", "/images")[0] == 503


def test_rebuild_of_a_cluster_without_volumes_permits_listings(small_cluster):
    """N1354."""
    cluster = small_cluster
    for name in cluster.server_names:
        wait_for_saved_state(cluster, "disks", name.encode())
    begin_recovery(cluster)
    assert cluster.run_command("metadata", "rebuild", "--yes")["complete"]
    assert cluster.run_command("volume", "list") == cluster.run_command("project", "list") == []


def test_agent_on_a_restored_etcd_keeps_the_connection_of_a_later_attachment(small_cluster):
    """N1350."""
    cluster = small_cluster
    cluster.run_command("volume", "create", "data", "--size", MIB)
    copy_directory = save_etcd_snapshot(cluster)
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        handle.pwrite(b"a" * 4096, 0)
        cluster.run_command("volume", "sync", "data")
        wait_for_labels(cluster)
        begin_recovery(cluster, copy_directory, cluster.server_names)
        cluster.inject_fault("restart", "agent0")
        time.sleep(2)  # The agent compares its kept connections with etcd every 250 ms.
        start_servers(cluster, cluster.server_names)
        cluster.run_command("metadata", "rebuild", "--yes")
        cluster.inject_fault("restart", "controller0")
        assert handle.pread(4096, 0) == b"a" * 4096


def test_creation_does_not_take_the_defaults_of_a_restored_etcd(small_cluster):
    """N1353."""
    cluster = small_cluster
    cluster.run_command("volume", "create", "earlier", "--size", MIB)
    copy_directory = save_etcd_snapshot(cluster)
    cluster.run_command("cluster", "defaults", "--flush-mode", "durable")
    wait_for_saved_state(cluster, "defaults", b"durable")
    begin_recovery(cluster, copy_directory, cluster.server_names)
    arguments = ["volume", "create", "data", "--size", MIB]
    creation = cluster.start_command(*arguments)
    time.sleep(1)  # It reads etcd meanwhile.
    start_servers(cluster, cluster.server_names)
    cluster.run_command("metadata", "rebuild", "--yes")
    finish_recovery(cluster)
    creation.wait_for_output()  # It may time out on a slow machine.
    assert cluster.run_command(*arguments)["flush_mode"] == "durable"


@pytest.mark.parametrize("source", ["snapshot", "copy", "backup"])
def test_recovery_keeps_defaults_that_follow_the_saved_record(small_cluster, tmp_path, source):
    """N1355."""
    cluster = small_cluster
    cluster.run_command("volume", "create", "earlier", "--size", MIB)
    cluster.run_command("cluster", "defaults", "--iops-limit", 3000)
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    save_etcd = {"snapshot": save_etcd_snapshot, "copy": save_etcd_copy}.get(source)
    copy_directory = save_etcd(cluster) if save_etcd else None
    cluster.run_command("cluster", "defaults", "--flush-mode", "durable")
    wait_for_saved_state(cluster, "defaults", b"durable")
    begin_recovery(cluster, copy_directory)
    cluster.run_command(
        "metadata", *(["rebuild"] if save_etcd else ["restore", tmp_path / "backup"]), "--yes")
    finish_recovery(cluster)
    status = cluster.run_command("volume", "create", "data", "--size", MIB)
    assert (status["flush_mode"], status["iops_limit"]) == ("durable", 3000)

    # The copy of a server that has missed a later change does not replace it.
    cluster.inject_fault("kill", "server0")
    cluster.run_command("cluster", "defaults", "--flush-mode", "fast", "--iops-limit", 0)
    start_servers(cluster, ["server0"])
    cluster.run_command("metadata", "rebuild", "--yes")
    defaults = cluster.run_command("cluster", "defaults")
    assert (defaults["flush_mode"], defaults["iops_limit"]) == ("fast", 0)
