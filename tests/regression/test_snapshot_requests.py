"""Snapshot commands beside resizes, attaches, repetitions and failed agents."""

import pytest

from support.api_server import verify_volume, write_volume
from support.block_io import open_export, verify_pattern
from support.etcd_gate import READ_PATH, WRITE_PATH
from support.polling import wait_until
from support.units import MIB


def create_changed_volume(cluster):
    """Its snapshot `old` has the pattern of seed 1, and the volume that of seed 2."""
    cluster.run_command("volume", "create", "data", "--size", "1M")
    write_volume(cluster, "data", 1)
    cluster.run_command("snapshot", "create", "data@old")
    write_volume(cluster, "data", 2)


def test_repeated_rollback_does_not_undo_a_later_one(api):
    token = api.create_tenant("acme")
    path = api.create_volume(token, "data")
    snapshot_paths = []
    for seed in (1, 2):
        write_volume(api.cluster, "data", seed)
        snapshot_paths.append(api.create_snapshot(token, path, f"seed{seed}"))

    def roll_back(snapshot_path):
        last_id = api.call_operation(token, "GET", path)["last_attachment_id"]
        request = (token, "POST", f"{snapshot_path}/rollback", {"last_attachment_id": last_id})
        api.call_operation(*request)
        api.call_operation(*request)
        return request

    first_request = roll_back(snapshot_paths[0])
    roll_back(snapshot_paths[1])
    assert api.send_request(*first_request)[0] == 409
    verify_volume(api.cluster, "data", 2)
    for snapshot_path in (*snapshot_paths, snapshot_paths[0]):
        roll_back(snapshot_path)
    verify_volume(api.cluster, "data", 1)


def test_snapshot_of_a_detached_volume_has_its_new_size(small_cluster):
    small_cluster.run_command("volume", "create", "data", "--size", "1M")
    for size_mib in range(2, 6):
        small_cluster.run_command("volume", "resize", "data", "--size", f"{size_mib}M")
        snapshot = small_cluster.run_command("snapshot", "create", f"data@size{size_mib}")
        assert snapshot["size_bytes"] == size_mib * MIB


def test_rollback_that_took_effect_is_not_reported_as_refused(small_cluster, etcd_gate):
    cluster = small_cluster
    create_changed_volume(cluster)
    etcd_gate.restart_behind_gate("controller0")
    # The controller requests a reclaim, claims a generation, and then records the new content.
    with etcd_gate.hold_next(WRITE_PATH, key="volumes/data", skip_count=2) as hold:
        pending = cluster.start_command("snapshot", "rollback", "data@old", "--yes")
        hold.wait_until_reached()
        uri = cluster.run_command("volume", "attach", "data")["uri"]
        cluster.inject_fault("kill", "controller0")
    cluster.inject_fault("restart", "controller0")
    exit_status, stdout, _ = pending.wait_for_output()
    if '"unavailable"' not in stdout:
        with open_export(uri) as handle:
            verify_pattern(handle, 1 if exit_status == 0 else 2, MIB)


@pytest.mark.parametrize("held_process", ["agent0", "controller0"])
def test_snapshot_is_not_both_deleted_and_attached(small_cluster, etcd_gate, held_process):
    cluster = small_cluster
    create_changed_volume(cluster)
    commands = [("volume", "attach", "data@old"), ("snapshot", "delete", "data@old", "--yes")]
    if held_process == "agent0":
        etcd_gate.restart_behind_gate("agent0")
        holding = etcd_gate.hold_next(WRITE_PATH, key="volumes/data")
    else:
        # The controller reads the agent's address after its last check of the record.
        commands.reverse()
        cluster.run_command("volume", "attach", "data", "--agent", "agent1")
        etcd_gate.restart_behind_gate("controller0")
        holding = etcd_gate.hold_next(READ_PATH, key="agents/agent1")
    with holding as hold:
        first = cluster.start_command(*commands[0])
        hold.wait_until_reached()
        second_status = cluster.start_command(*commands[1]).wait_for_output()[0]
    assert sorted([first.wait_for_output()[0], second_status]) == [0, 1]
    assert cluster.run_command("snapshot", "list", "data") == []
    cluster.run_command("volume", "detach", "data")
    cluster.run_command("volume", "delete", "data", "--yes")


def test_interrupted_deletion_of_a_snapshot_is_completed(small_cluster, etcd_gate):
    cluster = small_cluster
    create_changed_volume(cluster)
    cluster.run_command("volume", "attach", "data", "--agent", "agent1")
    etcd_gate.restart_behind_gate("controller0")
    with etcd_gate.hold_next(READ_PATH, key="agents/agent1") as hold:
        pending = cluster.start_command("snapshot", "delete", "data@old", "--yes")
        hold.wait_until_reached()
        pending.kill()
        pending.wait_for_output()
        cluster.inject_fault("kill", "controller0")
    cluster.inject_fault("restart", "controller0")
    wait_until(lambda: cluster.run_command("snapshot", "list", "data") == [], "it is deleted")


def test_snapshot_commands_use_any_agent_that_responds(start_cluster, tmp_path):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="8G", agent_count=4,
                            settings={"agent.threads": "1"})
    create_changed_volume(cluster)
    cluster.inject_faults("kill", cluster.agent_names[:3])
    assert len(cluster.run_command("snapshot", "list", "data")) == 1
    cluster.run_command("volume", "export", "data@old", tmp_path / "image", "--agent", "agent3")
    cluster.run_command("volume", "clone", "data@old", "copy")
    cluster.run_command("snapshot", "rollback", "data@old", "--yes")
