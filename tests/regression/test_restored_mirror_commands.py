"""N1314: a recovery of etcd does not repeat a mirror's command that was pending in its source."""

import json

import pytest

from regression.test_mirror_on_old_etcd import read_mirror_record
from support.etcd_recovery import (
    begin_recovery, finish_recovery, run_etcdctl, save_etcd_snapshot, wait_for_labels,
)
from support.mirrors import enable_mirror, get_mirror, start_sites, wait_for_copy, write_volume
from support.polling import wait_until
from support.units import MIB

PENDING_ROLES = {"force_promote": "promoting", "disable": "disabling", "demote": "demoting"}


@pytest.mark.parametrize("command, source", [
    ("force_promote", "backup"), ("disable", "backup"), ("demote", "backup"),
    ("force_promote", "snapshot"), ("disable", "snapshot"),
])
def test_pending_command_is_cancelled(start_cluster, tmp_path, command, source):
    primary, standby = start_sites(start_cluster, agent_count=1)
    primary.run_command("volume", "create", "disk", "--size", MIB)
    write_volume(primary, "disk", b"a" * MIB)
    enable_mirror(primary, "disk")
    wait_for_copy(standby, "disk")
    site = primary if command == "demote" else standby
    wait_for_labels(site)
    # The source has the record of a pending command. The disks show that it was reversed since.
    site.terminate_process("controller0")
    key, value = read_mirror_record(site)
    pending = {"role": PENDING_ROLES[command], "command": command}
    run_etcdctl(site, "put", key, json.dumps(json.loads(value) | pending))
    assert get_mirror(site, "disk")["state"] == PENDING_ROLES[command]
    site.run_command("metadata", "backup", tmp_path / "backup")
    snapshot_directory = save_etcd_snapshot(site) if source == "snapshot" else None

    begin_recovery(site, snapshot_directory)
    recovery = ["restore", tmp_path / "backup"] if source == "backup" else ["rebuild"]
    site.run_command("metadata", *recovery, "--yes")
    states = [row["state"] for row in site.run_command("mirror", "list")]
    assert PENDING_ROLES[command] not in states
    finish_recovery(site)
    write_volume(primary, "disk", b"c" * MIB)
    wait_until(lambda: standby.run_command("mirror", "list"), "the standby has its mirror")
    wait_for_copy(standby, "disk")
    assert [get_mirror(each, "disk")["role"] for each in (primary, standby)] == [
        "primary", "standby"]
