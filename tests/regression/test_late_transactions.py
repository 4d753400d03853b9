"""A transaction that reaches etcd after its repetition does not create a deleted key again."""

import pytest

from support.command_line import CommandLine
from support.mirrors import list_snapshot_names
from support.units import MIB


def list_names(cluster, noun):
    return [row["name"] for row in cluster.run_command(noun, "list")]


def test_completed_snapshot_group_gets_no_record(small_cluster, etcd_gate):
    """N1535: with a writer of release 0.2.0, the record would delete the remaining snapshot."""
    etcd_gate.restart_behind_gate("controller0")
    for name in ("data", "log"):
        small_cluster.run_command("volume", "create", name, "--size", MIB)
    etcd_gate.intercept_next_write("snapshot_groups/")
    small_cluster.run_command("snapshot", "create", "data@nightly", "log@nightly")
    small_cluster.run_command("snapshot", "delete", "log@nightly", "--yes")
    assert not etcd_gate.deliver_intercepted_write()
    assert list_snapshot_names(small_cluster, "data") == ["nightly"]


@pytest.mark.parametrize("command, expected_names", [
    (["delete", "clone", "--yes"], ["data"]),
    (["rename", "clone", "renamed"], ["data", "renamed"]),
], ids=["delete", "rename"])
def test_name_of_clone_stays_unused(small_cluster, etcd_gate, command, expected_names):
    """N1534."""
    etcd_gate.restart_behind_gate("controller0")
    small_cluster.run_command("volume", "create", "data", "--size", MIB)
    small_cluster.run_command("snapshot", "create", "data@nightly")
    etcd_gate.intercept_next_write("volumes/clone")
    small_cluster.run_command("volume", "clone", "data@nightly", "clone")
    small_cluster.run_command("volume", *command)
    etcd_gate.deliver_intercepted_write()
    assert list_names(small_cluster, "volume") == expected_names


def test_project_stays_deleted(small_cluster, etcd_gate):
    """N1534: the process that sent the transaction has ended, and another deletes the key."""
    etcd_gate.intercept_next_write("projects/tenant")
    CommandLine(etcd_gate.config_path).run_command("project", "create", "tenant")
    small_cluster.run_command("project", "delete", "tenant")
    etcd_gate.deliver_intercepted_write()
    assert list_names(small_cluster, "project") == []
