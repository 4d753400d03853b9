"""Commands and the controller on an etcd that is older than the disks.

Most tests use a copy of etcd's data directory that only the disks can expose.
"""

import json
import threading
import time

import nbd
import pytest

from support.block_io import open_export, run_tool, verify_pattern, write_pattern
from support.command_line import CommandError, CommandLine
from support.etcd_gate import WRITE_PATH
from support.etcd_recovery import (
    begin_recovery, finish_recovery, list_problem_codes, replace_etcd,
    run_etcdctl, save_etcd_copy, save_etcd_snapshot, save_undetectable_etcd_copy, wait_for_labels,
)
from support.images import start_piped_command
from support.known_bugs import check_promise, mark_known_bug
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import MIB
from support.volume_content import fill_volume, verify_volume

FIRST_SERVERS = ["server0", "server1", "server2"]
LAST_SERVERS = ["server3", "server4", "server5"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1)


@pytest.fixture
def wide_cluster(start_cluster):
    return start_cluster(server_count=6, disks_per_server=1, agent_count=1)


def list_volumes(cluster):
    return {volume["name"]: volume for volume in cluster.run_command("volume", "list")}


def create_volume(cluster, name, *options):
    return cluster.run_command("volume", "create", name, "--size", "4M", *options)


def set_maintenance(cluster, server_names, is_enabled):
    for name in server_names:
        arguments = ["enter", name, "--force"] if is_enabled else ["exit", name]
        cluster.run_command("server", "maintenance", *arguments)


def run_without_servers(cluster, server_names, function):
    """Keeps `function` from placing a column on `server_names`."""
    set_maintenance(cluster, server_names, True)
    result = function()
    set_maintenance(cluster, server_names, False)
    return result


def save_copy_during_creation(cluster, name, *arguments):
    """The volume must have a member on server0, and no disk that could replace it."""
    create_volume(cluster, f"before-{name}", "--stripe-width", 3)
    cluster.inject_fault("stall", "server0/disk0", "--seconds", 60)
    creation = cluster.start_command("volume", *arguments, "--stripe-width", 3)
    wait_until(lambda: f"volumes/{name}\n" in run_etcdctl(cluster, "get", "--prefix", "/firn"),
               "the record exists")
    copy_directory = save_undetectable_etcd_copy(cluster)
    cluster.inject_fault("heal")
    creation.wait_for_result()
    return copy_directory


def advance_revision(cluster, revision_count):
    for index in range(revision_count):
        run_etcdctl(cluster, "put", "/unrelated", index)


def run_rebuild(cluster, *options):
    return cluster.start_command("metadata", "rebuild", "--yes", *options).wait_for_output()[0]


def wait_for_rebuild(cluster):
    """The command can fail while the controller runs a rebuild too."""
    wait_until(lambda: run_rebuild(cluster) == 0, "the rebuild is complete", interval_seconds=0.5)


def wait_for_missing_disks(cluster, server_names):
    for name in server_names:
        cluster.wait_for_disk(f"{name}/disk0", "missing")


def roll_back_without_controller(cluster, copy_directory):
    """Nothing marks a record as outdated before the next command."""
    wait_for_labels(cluster)
    cluster.terminate_process("controller0")
    replace_etcd(cluster, copy_directory)


def verify_after_resume(uri, seed):
    """A writer that a rebuild has fenced may accept a connection, and then close it."""
    def verify_export():
        try:
            with open_export(uri) as handle:
                verify_pattern(handle, seed, handle.get_size())
            return True
        except nbd.Error:
            return False
    wait_until(verify_export, "the attachment serves", interval_seconds=0.2)


def test_creating_record_is_not_placed_on_empty_disks(wide_cluster):
    cluster = wide_cluster
    copy_directory = run_without_servers(cluster, LAST_SERVERS, lambda: save_copy_during_creation(
        cluster, "data", "create", "data", "--size", "4M"))
    fill_volume(cluster, "data", 1)
    wait_for_labels(cluster)
    begin_recovery(cluster, copy_directory, FIRST_SERVERS)
    set_maintenance(cluster, LAST_SERVERS, False)
    finish_recovery(cluster)
    wait_for_missing_disks(cluster, FIRST_SERVERS)
    time.sleep(8)  # After missing_timeout, the controller could replace the members.
    assert list_volumes(cluster)["data"]["lifecycle"] == "creating"
    cluster.start()
    wait_for_rebuild(cluster)
    verify_volume(cluster, "data", 1)


def test_creating_clone_survives_the_deletion_of_its_source(cluster):
    uri = cluster.attach_new_volume("source", "4M")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 4 * MIB)
    cluster.run_command("snapshot", "create", "source@base")
    copy_directory = save_copy_during_creation(cluster, "copy", "clone", "source@base", "copy")
    fill_volume(cluster, "copy", 2)
    cluster.run_command("volume", "flatten", "copy")
    wait_until(lambda: cluster.run_command("snapshot", "list", "source")[0]["clone_count"] == 0,
               "the source releases the clone")
    cluster.run_command("snapshot", "delete", "source@base", "--yes")
    wait_for_labels(cluster)
    replace_etcd(cluster, copy_directory)
    wait_until(lambda: list_volumes(cluster).get("copy", {}).get("lifecycle") != "creating",
               "the controller has handled the record")
    wait_for_rebuild(cluster)
    verify_volume(cluster, "copy", 2)


def test_deletion_of_a_creating_record_waits_for_its_disks(wide_cluster):
    cluster = wide_cluster
    copy_directory = run_without_servers(cluster, LAST_SERVERS, lambda: save_copy_during_creation(
        cluster, "parent", "create", "parent", "--size", "4M"))
    fill_volume(cluster, "parent", 1)
    cluster.run_command("snapshot", "create", "parent@base")
    run_without_servers(cluster, FIRST_SERVERS, lambda: cluster.run_command(
        "volume", "clone", "parent@base", "child", "--stripe-width", 3))
    wait_for_labels(cluster)
    begin_recovery(cluster, copy_directory, FIRST_SERVERS)
    finish_recovery(cluster)
    assert "confirmed" in cluster.run_refused_command("volume", "delete", "parent", "--yes")
    cluster.start()
    wait_for_rebuild(cluster)
    verify_volume(cluster, "child", 1)


@pytest.fixture
def backup_paths(cluster, tmp_path):
    """A full and an incremental backup. The volume `standby` is restored to the first."""
    full_path, incremental_path = tmp_path / "monday", tmp_path / "tuesday"
    create_volume(cluster, "source")
    for seed, name in enumerate(["monday", "tuesday"]):
        fill_volume(cluster, "source", seed)
        cluster.run_command("snapshot", "create", f"source@{name}")
    cluster.run_command("volume", "export", "source@monday", full_path, "--format", "stream")
    cluster.run_command("volume", "export", "source@tuesday", incremental_path, "--since", "monday")
    cluster.run_command("volume", "import", full_path, "standby", "--apply")
    return full_path, incremental_path


def test_incremental_import_is_refused_on_a_changed_volume(cluster, backup_paths):
    copy_directory = save_undetectable_etcd_copy(cluster)
    fill_volume(cluster, "standby", 7)
    roll_back_without_controller(cluster, copy_directory)
    importing = cluster.start_command("volume", "import", backup_paths[1], "standby", "--apply")
    wait_until(lambda: "metadata_outdated" in list_problem_codes(cluster), "the record is marked")
    cluster.inject_fault("restart", "controller0")
    with pytest.raises(CommandError, match="may have been written"):
        importing.wait_for_result()
    verify_volume(cluster, "standby", 7)


def create_unrecorded_volume(cluster, save_etcd):
    """Returns an etcd that lacks `db`, which is on FIRST_SERVERS."""
    run_without_servers(
        cluster, FIRST_SERVERS, lambda: create_volume(cluster, "other", "--stripe-width", 3))
    wait_for_labels(cluster)
    copy_directory = save_etcd(cluster)
    run_without_servers(
        cluster, LAST_SERVERS, lambda: create_volume(cluster, "db", "--stripe-width", 3))
    fill_volume(cluster, "db", 1)
    wait_for_labels(cluster)
    return copy_directory


def test_rebuild_is_incomplete_while_registered_servers_are_silent(wide_cluster):
    cluster = wide_cluster
    copy_directory = create_unrecorded_volume(cluster, save_undetectable_etcd_copy)
    begin_recovery(cluster, copy_directory, FIRST_SERVERS)
    assert run_rebuild(cluster) == 1
    cluster.start()
    wait_for_rebuild(cluster)
    verify_volume(cluster, "db", 1)


def test_controller_declares_no_disk_lost_that_it_has_never_audited(wide_cluster):
    cluster = wide_cluster
    copy_directory = create_unrecorded_volume(cluster, save_undetectable_etcd_copy)
    begin_recovery(cluster, copy_directory, FIRST_SERVERS)
    cluster.settings["controller.lost_grace_period"] = "5s"
    cluster.start()
    cluster.inject_faults("kill", ["controller0", *FIRST_SERVERS])
    replace_etcd(cluster, copy_directory)
    cluster.inject_fault("restart", "controller0")
    wait_for_missing_disks(cluster, FIRST_SERVERS)
    time.sleep(8)  # The grace period ends.
    cluster.start()
    wait_for_rebuild(cluster)
    verify_volume(cluster, "db", 1)


def test_disks_of_an_unrecorded_volume_are_not_given_up(wide_cluster):
    cluster = wide_cluster
    replace_etcd(cluster, create_unrecorded_volume(cluster, save_undetectable_etcd_copy))
    disk_names = [f"{name}/disk0" for name in FIRST_SERVERS]
    message = cluster.run_refused_command("disk", "replace", *disk_names, "--yes")
    assert "firn metadata rebuild" in message
    message = cluster.run_refused_command("disk", "drain", disk_names[2], "--wait")
    assert "firn metadata rebuild" in message
    cluster.run_command("disk", "drain", disk_names[2], "--cancel")
    disk_ids = [cluster.wait_for_disk(name, "up")["id"] for name in disk_names]
    for disk_id in disk_ids[:2]:
        cluster.run_command("disk", "declare-lost", disk_id, "--yes")
    message = cluster.run_refused_command("disk", "declare-lost", disk_ids[2], "--yes")
    assert "no working copy" in message
    wait_for_rebuild(cluster)
    verify_volume(cluster, "db", 1)


def test_disk_of_an_unrecorded_volume_is_not_reported_as_drained(wide_cluster):
    replace_etcd(wide_cluster, create_unrecorded_volume(wide_cluster, save_undetectable_etcd_copy))
    message = wide_cluster.run_refused_command("disk", "drain", f"{FIRST_SERVERS[0]}/disk0")
    assert "firn metadata rebuild" in message


def create_namesake(cluster, save_etcd):
    """Returns the exit status of a creation of `db` while only silent disks know that volume."""
    begin_recovery(cluster, create_unrecorded_volume(cluster, save_etcd), FIRST_SERVERS)
    finish_recovery(cluster)
    wait_for_missing_disks(cluster, FIRST_SERVERS)
    return cluster.start_command("volume", "create", "db", "--size", "4M").wait_for_output()[0]


def test_restored_snapshot_keeps_the_name_of_an_unreachable_volume(wide_cluster):
    assert create_namesake(wide_cluster, save_etcd_snapshot) == 1
    wide_cluster.start()
    wait_until(lambda: "db" in list_volumes(wide_cluster), "the controller restores the volume")
    verify_volume(wide_cluster, "db", 1)


def test_rename_keeps_the_name_of_a_volume_on_a_running_server(wide_cluster):
    copy_directory = create_unrecorded_volume(wide_cluster, save_undetectable_etcd_copy)
    begin_recovery(wide_cluster, copy_directory, FIRST_SERVERS[:1])
    finish_recovery(wide_cluster)
    exit_status = wide_cluster.start_command("volume", "rename", "other", "db").wait_for_output()[0]
    check_promise(exit_status != 0, "a renamed volume took the name")


def test_copied_etcd_keeps_the_name_of_an_unreachable_volume(wide_cluster):
    check_promise(create_namesake(wide_cluster, save_etcd_copy) != 0, "a new volume took the name")


def test_undetectable_copy_keeps_the_name_of_an_unreachable_volume(wide_cluster):
    exit_status = create_namesake(wide_cluster, save_undetectable_etcd_copy)
    check_promise(exit_status != 0, "a new volume took the name")
    wide_cluster.start()
    assert run_rebuild(wide_cluster) == 0
    verify_volume(wide_cluster, "db", 1)


def test_rename_does_not_take_the_name_of_an_unreachable_volume(wide_cluster):
    """K15."""
    cluster = wide_cluster
    copy_directory = create_unrecorded_volume(cluster, save_undetectable_etcd_copy)
    begin_recovery(cluster, copy_directory, FIRST_SERVERS)
    assert "may hold a volume" in cluster.run_refused_command("volume", "rename", "other", "db")


def test_rename_does_not_take_a_name_that_only_the_disks_know(wide_cluster):
    """N1635."""
    cluster = wide_cluster
    copy_directory = create_unrecorded_volume(cluster, save_undetectable_etcd_copy)
    begin_recovery(cluster, copy_directory, FIRST_SERVERS[:1])
    assert "hold a volume 'db'" in cluster.run_refused_command("volume", "rename", "other", "db")
    cluster.run_command("volume", "rename", "other", "unused")


def test_creation_waits_only_for_servers_that_the_controller_has_never_seen(start_cluster):
    """A cluster of four failure domains can have created a volume on the two silent ones."""
    cluster = start_cluster(server_count=4, disks_per_server=1, agent_count=1)
    create_volume(cluster, "first")
    wait_for_labels(cluster)
    disk_ids = [cluster.wait_for_disk(f"{name}/disk0", "up")["id"] for name in FIRST_SERVERS[:2]]
    cluster.inject_faults("kill", FIRST_SERVERS[:2])
    wait_for_missing_disks(cluster, FIRST_SERVERS[:2])
    cluster.run_command("volume", "create", "second", "--size", "4M")
    cluster.inject_fault("kill", "controller0")
    cluster.inject_fault("restart", "controller0")
    message = cluster.run_refused_command("volume", "create", "third", "--size", "4M")
    assert "may hold a volume" in message
    cluster.run_command("disk", "declare-lost", disk_ids[0], "--yes")
    cluster.run_command("volume", "create", "third", "--size", "4M")


def test_deleted_volume_does_not_take_the_name_of_its_successor(start_cluster):
    cluster = start_cluster(server_count=4, disks_per_server=1, agent_count=1)
    old_id = create_volume(cluster, "db")["id"]
    wait_for_labels(cluster)
    copy_directory = save_undetectable_etcd_copy(cluster)
    cluster.inject_fault("kill", "server3")
    wait_for_missing_disks(cluster, ["server3"])
    cluster.run_command("volume", "delete", "db", "--yes")
    uri = cluster.attach_new_volume("db", "4M")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 4 * MIB)
    wait_for_labels(cluster)
    begin_recovery(cluster, copy_directory)
    assert run_rebuild(cluster) == 1
    assert run_rebuild(cluster, "--discard", old_id) == 0
    assert list(list_volumes(cluster)) == ["db"]
    finish_recovery(cluster)
    verify_after_resume(uri, 1)


def test_successor_keeps_its_name_if_a_server_is_down_at_a_restoration(start_cluster):
    cluster = start_cluster(server_count=4, disks_per_server=1, agent_count=1)
    create_volume(cluster, "db")
    fill_volume(cluster, "db", 1)
    wait_for_labels(cluster)
    snapshot_directory = save_etcd_snapshot(cluster)
    cluster.inject_fault("kill", "server3")
    wait_for_missing_disks(cluster, ["server3"])
    cluster.run_command("volume", "delete", "db", "--yes")
    new_id = create_volume(cluster, "db")["id"]
    fill_volume(cluster, "db", 2)
    wait_for_labels(cluster)
    replace_etcd(cluster, snapshot_directory)

    def find_successor_name():
        return next((name for name, volume in list_volumes(cluster).items()
                     if volume["id"] == new_id), None)

    assert wait_until(find_successor_name, "the controller restores the volume") == "db"


def test_resize_without_a_controller_survives_the_loss_of_etcd(cluster):
    create_volume(cluster, "data")
    cluster.terminate_process("controller0")
    cluster.run_command("volume", "resize", "data", "--size", "8M")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert list_volumes(cluster)["data"]["size_bytes"] == 8 * MIB


def test_settings_do_not_change_before_the_record_is_restored(cluster):
    create_volume(cluster, "data")
    cluster.run_command("volume", "set", "data", "--shared", "true")
    copy_directory = save_undetectable_etcd_copy(cluster)
    cluster.run_command("volume", "set", "data", "--label", "owner=a")
    roll_back_without_controller(cluster, copy_directory)
    assert "unchanged" in cluster.run_refused_command("volume", "set", "data", "--shared", "false")
    assert run_rebuild(cluster) == 0
    volume = cluster.run_command("volume", "set", "data", "--shared", "false")
    assert (volume["shared"], volume["labels"]) == (False, {"owner": "a"})


def test_disks_confirm_no_settings_that_they_do_not_store(cluster):
    create_volume(cluster, "data")
    copy_directory = save_undetectable_etcd_copy(cluster)
    # The next leader stores the same record with a revision that the old etcd does not reach.
    advance_revision(cluster, 100)
    cluster.inject_fault("restart", "controller0")
    create_volume(cluster, "other")
    roll_back_without_controller(cluster, copy_directory)
    change = ["volume", "set", "data", "--flush-mode", "durable"]
    if cluster.start_command(*change).wait_for_output()[0] != 0:
        assert run_rebuild(cluster) == 0
        cluster.run_command(*change)
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert list_volumes(cluster)["data"]["flush_mode"] == "durable"


def test_detach_finds_an_unrecorded_attachment(cluster):
    create_volume(cluster, "data")
    copy_directory = save_undetectable_etcd_copy(cluster)
    cluster.run_command("volume", "attach", "data")
    roll_back_without_controller(cluster, copy_directory)
    for _ in ("unmarked", "marked"):
        assert "rolled back" in cluster.run_refused_command("volume", "detach", "data")


def test_changed_content_is_not_restorable(cluster):
    create_volume(cluster, "data")
    fill_volume(cluster, "data", 1)
    assert cluster.get_volume_status("data")["restorable_attachments"]
    copy_directory = save_undetectable_etcd_copy(cluster)
    fill_volume(cluster, "data", 2)
    roll_back_without_controller(cluster, copy_directory)
    assert cluster.get_volume_status("data")["restorable_attachments"] == []
    assert list_volumes(cluster)["data"]["restorable_attachments"] == []


def start_attach_on_later_revision(cluster, copy_directory, name):
    """The claim orders the old record after the label of the same generation."""
    roll_back_without_controller(cluster, copy_directory)
    advance_revision(cluster, 100)
    attaching = cluster.start_command("volume", "attach", name, "--agent", "agent1")
    wait_until(lambda: "metadata_outdated" in list_problem_codes(cluster), "the record is marked")
    cluster.inject_fault("restart", "controller0")
    return attaching


def test_attach_without_force_leaves_an_unrecorded_attachment(cluster):
    create_volume(cluster, "data")
    copy_directory = save_undetectable_etcd_copy(cluster)
    uri = cluster.run_command("volume", "attach", "data", "--agent", "agent0")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 4 * MIB)
    with pytest.raises(CommandError):
        start_attach_on_later_revision(cluster, copy_directory, "data").wait_for_result()
    wait_for_rebuild(cluster)
    verify_after_resume(uri, 1)


def test_clone_waits_for_the_record_of_a_parent_that_has_moved(wide_cluster):
    cluster = wide_cluster
    run_without_servers(
        cluster, LAST_SERVERS, lambda: create_volume(cluster, "parent", "--stripe-width", 3))
    fill_volume(cluster, "parent", 1)
    cluster.run_command("snapshot", "create", "parent@base")
    run_without_servers(cluster, FIRST_SERVERS, lambda: cluster.run_command(
        "volume", "clone", "parent@base", "child", "--stripe-width", 3))
    copy_directory = save_undetectable_etcd_copy(cluster)
    cluster.run_command("disk", "drain", *(f"{name}/disk0" for name in FIRST_SERVERS), "--wait")
    wait_until(lambda: not any(disk["column_count"] for disk in cluster.list_disks()
                               if disk["server"] in FIRST_SERVERS), "the drained disks are empty")
    roll_back_without_controller(cluster, copy_directory)
    restart = threading.Timer(3, cluster.inject_fault, ["restart", "controller0"])
    restart.start()
    try:
        verify_volume(cluster, "child", 1)
    finally:
        restart.join(TIMEOUT_SECONDS)


def test_added_disk_registers_again(cluster):
    create_volume(cluster, "data")
    copy_directory = save_undetectable_etcd_copy(cluster)
    cluster.run_command(
        "disk", "add", "server0", cluster.directory / "server0/added.img", "--size", "1G")
    cluster.run_command("disk", "drain", "server0/disk0", "--wait")
    fill_volume(cluster, "data", 1)
    wait_for_labels(cluster)
    replace_etcd(cluster, copy_directory)
    wait_until(lambda: list_volumes(cluster)["data"]["generation"] > 65536, "it is restored")
    verify_volume(cluster, "data", 1)


def test_running_agent_registers_in_an_empty_etcd(cluster):
    cluster.attach_new_volume("data", "4M")
    roll_back_without_controller(cluster, None)
    wait_until(lambda: len(cluster.run_command("agent", "list")) == 2, "the agents are registered")


def test_running_controller_reports_the_volumes_that_an_empty_etcd_lacks(cluster):
    create_volume(cluster, "data")
    time.sleep(3)  # The controller finishes its first audits.
    replace_etcd(cluster)
    wait_until(lambda: "volume_unrecorded" in list_problem_codes(cluster), "it is reported")


def test_rebuild_without_volumes_does_not_stop_backups(cluster, tmp_path):
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    assert run_rebuild(cluster) == 0
    assert cluster.run_command("metadata", "backup", tmp_path / "backup")["volume_count"] == 0


def test_empty_etcd_does_not_fence_a_writer(cluster):
    create_volume(cluster, "data")
    fill_volume(cluster, "data", 1)
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        roll_back_without_controller(cluster, None)
        cluster.inject_fault("corrupt", "server0/disk0")
        for _ in range(10):
            verify_pattern(handle, 1, 4 * MIB)
            time.sleep(0.3)


def test_restore_after_a_rebuild_adds_the_keys_of_the_backup(cluster, tmp_path):
    cluster.run_command("cluster", "defaults", "--flush-mode", "durable")
    cluster.run_command("project", "create", "tenant", "--quota", "100M")
    create_volume(cluster, "data", "--project", "tenant")
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    cluster.run_command("metadata", "restore", tmp_path / "backup", "--yes")
    finish_recovery(cluster)
    assert [row["quota_bytes"] for row in cluster.run_command("project", "list")] == [100 * MIB]
    assert create_volume(cluster, "new")["flush_mode"] == "durable"


def declare_servers_lost(cluster, server_names):
    for name in server_names:
        disk_id = cluster.wait_for_disk(f"{name}/disk0", "up")["id"]
        cluster.run_command("disk", "declare-lost", disk_id, "--yes")


def begin_recovery_without_saved_disks(cluster):
    """As under an earlier release, the servers report no disk records to the new etcd."""
    cluster.inject_faults("kill", cluster.server_names)
    for path in cluster.directory.glob("server*/etcd-*@disks"):
        path.unlink()
    begin_recovery(cluster)


def save_snapshot_of_earlier_release(cluster):
    """Commit 5078e2d writes neither key. Stops the daemons that would write them again."""
    cluster.inject_faults("kill", ["controller0", *cluster.server_names])
    keys = run_etcdctl(cluster, "get", "--prefix", "/firn", "--keys-only").split()
    new_keys = [key for key in keys if key.endswith(("rebuild/store_id", "rebuild/log_offset"))]
    assert len(new_keys) == 2
    for key in new_keys:
        run_etcdctl(cluster, "del", key)
    return save_etcd_snapshot(cluster)


def create_volume_on_lost_disks(cluster, backup_path, save_etcd=save_etcd_snapshot):
    """The volume `new` is on FIRST_SERVERS, whose disks the backup calls lost.

    Returns a snapshot of etcd that is as old as the backup.
    """
    declare_servers_lost(cluster, FIRST_SERVERS)
    create_volume(cluster, "old")
    cluster.run_command("metadata", "backup", backup_path)
    snapshot_directory = save_etcd(cluster)
    begin_recovery_without_saved_disks(cluster)
    assert run_rebuild(cluster) == 0
    finish_recovery(cluster)
    run_without_servers(
        cluster, LAST_SERVERS, lambda: create_volume(cluster, "new", "--stripe-width", 3))
    fill_volume(cluster, "new", 1)
    return snapshot_directory


@pytest.mark.parametrize("save_etcd", [save_etcd_snapshot, save_snapshot_of_earlier_release])
def test_older_etcd_keeps_a_lost_disk_that_is_in_use_again(wide_cluster, tmp_path, save_etcd):
    cluster = wide_cluster
    snapshot_directory = create_volume_on_lost_disks(cluster, tmp_path / "backup", save_etcd)
    begin_recovery(cluster, snapshot_directory, FIRST_SERVERS)
    cluster.inject_faults("restart", FIRST_SERVERS)
    assert run_rebuild(cluster) == 0
    assert list_disk_marks(cluster) == dict.fromkeys(FIRST_SERVERS, "draining")
    finish_recovery(cluster)
    verify_volume(cluster, "new", 1)


def test_late_server_does_not_undo_the_loss_of_a_disk(wide_cluster):
    cluster = wide_cluster
    run_without_servers(
        cluster, LAST_SERVERS, lambda: create_volume(cluster, "data", "--stripe-width", 3))
    disk_id = cluster.wait_for_disk("server4/disk0", "up")["id"]
    advance_revision(cluster, 1)
    cluster.inject_fault("restart", "server5")
    time.sleep(2)  # It saves the disk records with a later revision.
    begin_recovery(cluster, None, ["server4", "server5"])
    run_rebuild(cluster)
    wait_until(lambda: disk_id in [disk["id"] for disk in cluster.list_disks()], "it is restored")
    cluster.run_command("disk", "declare-lost", disk_id, "--yes")
    cluster.inject_fault("restart", "server5")
    time.sleep(2)  # It reports them.
    run_rebuild(cluster)
    [state] = [disk["state"] for disk in cluster.list_disks() if disk["id"] == disk_id]
    check_promise(state == "lost", f"the disk is {state}")


def test_late_server_undoes_a_loss_that_an_obsolete_copy_confirmed(wide_cluster, tmp_path):
    cluster = wide_cluster
    declare_servers_lost(cluster, ["server0"])
    create_volume(cluster, "data")
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    cluster.inject_fault("restart", "server1")
    [copy_path] = cluster.directory.glob("server1/etcd-*@disks")
    wait_until(lambda: "lost" in copy_path.read_text(), "server1 has saved the loss")
    obsolete_copy = copy_path.read_text()
    begin_recovery_without_saved_disks(cluster)
    assert run_rebuild(cluster) == 0
    cluster.inject_fault("kill", "server1")
    copy_path.write_text(obsolete_copy)
    late_server_names = set(cluster.server_names) - {"server1"}
    begin_recovery(cluster, None, late_server_names)
    restore = cluster.start_command("metadata", "restore", tmp_path / "backup", "--yes")
    assert restore.wait_for_output()[0] == 1
    assert list_disk_marks(cluster) == {"server0": "lost"}
    cluster.inject_faults("restart", late_server_names)
    wait_for_rebuild(cluster)
    assert list_disk_marks(cluster) == {"server0": "draining"}


def test_restore_waits_for_a_silent_lost_disk_that_is_in_use_again(wide_cluster, tmp_path):
    cluster = wide_cluster
    create_volume_on_lost_disks(cluster, tmp_path / "backup")
    begin_recovery(cluster, None, FIRST_SERVERS)
    restore = ["metadata", "restore", tmp_path / "backup", "--yes"]
    assert cluster.start_command(*restore).wait_for_output()[0] == 1
    cluster.inject_faults("restart", FIRST_SERVERS)
    cluster.run_command(*restore)
    finish_recovery(cluster)
    verify_volume(cluster, "new", 1)


@pytest.mark.parametrize("is_etcd_lost_again", [False, True])
def test_restore_keeps_a_lost_disk_that_is_in_use_again(wide_cluster, tmp_path, is_etcd_lost_again):
    cluster = wide_cluster
    create_volume_on_lost_disks(cluster, tmp_path / "backup")
    if is_etcd_lost_again:
        wait_for_labels(cluster)
        begin_recovery_without_saved_disks(cluster)
    set_maintenance(cluster, ["server5"], True)
    cluster.run_command("metadata", "restore", tmp_path / "backup", "--yes")
    modes = {disk["server"]: disk["mode"] for disk in cluster.list_disks() if disk["mode"]}
    assert modes == {**dict.fromkeys(FIRST_SERVERS, "draining"), "server5": "maintenance"}
    cluster.start()
    verify_volume(cluster, "new", 1)


def test_backup_replaces_the_file_from_which_etcd_was_restored(cluster, tmp_path):
    create_volume(cluster, "data")
    advance_revision(cluster, 100)
    backup = ["metadata", "backup", tmp_path / "backup"]
    revision = cluster.run_command(*backup)["revision"]
    begin_recovery(cluster)
    cluster.run_command("metadata", "restore", tmp_path / "backup", "--yes")
    assert cluster.run_command(*backup)["revision"] < revision


def test_rebuild_keeps_attach_detach_and_deletion_of_the_last_second(cluster):
    for name in ("attached", "detached", "parent"):
        create_volume(cluster, name)
    cluster.run_command("volume", "attach", "detached")
    cluster.run_command("snapshot", "create", "parent@base")
    cluster.run_command("volume", "clone", "parent@base", "child")
    wait_for_labels(cluster)
    cluster.run_command("volume", "delete", "parent", "--yes")
    cluster.inject_fault("kill", "controller0")
    cluster.detach_volume("detached")
    uri = cluster.run_command("volume", "attach", "attached")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 4 * MIB)
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    is_attached = {name: bool(volume["agent"]) for name, volume in list_volumes(cluster).items()}
    assert is_attached == {"attached": True, "detached": False, "child": False}
    finish_recovery(cluster)
    verify_after_resume(uri, 1)


def get_version_key(cluster):
    keys = run_etcdctl(cluster, "get", "--prefix", "--keys-only", "/firn").split()
    return next(key for key in keys if key.endswith("/rpc/version_min"))


def get_key_value(cluster, key):
    full_key = get_version_key(cluster).replace("rpc/version_min", key)
    return run_etcdctl(cluster, "get", "--print-value-only", full_key)


def test_etcd_from_before_the_upgrade_does_not_enable_rpc_version_1(cluster):
    key = get_version_key(cluster)
    cluster.inject_faults("kill", ["controller0", *cluster.agent_names, *cluster.server_names])
    # agent1 stays down, so nothing shows that it has left release 0.1.0.
    run_etcdctl(cluster, "del", key)
    cluster.inject_faults("restart", [*cluster.server_names, "controller0", "agent0"])
    wait_until(lambda: run_etcdctl(cluster, "get", key), "the key is written again")


def read_after_rollback_of_etcd_and_one_disk(cluster, save_etcd, prepare_start=lambda: None):
    """Returns the first byte, or None if the attach is refused while server2 is down."""
    def save_block(content):
        with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
            handle.pwrite(content * 4096, 0)
        cluster.detach_volume("data")

    create_volume(cluster, "data")
    save_block(b"O")
    wait_for_labels(cluster)
    copy_directory = save_etcd(cluster)
    cluster.inject_faults("kill", ["server0", "server1"])
    image_path, old_path = cluster.get_disk_path("server0/disk0"), cluster.directory / "old.img"
    run_tool("cp", "--sparse=always", image_path, old_path)
    cluster.inject_fault("restart", "server0")
    save_block(b"N")
    cluster.inject_faults("kill", ["controller0", *cluster.agent_names, "server0", "server2"])
    old_path.rename(image_path)
    replace_etcd(cluster, copy_directory)
    prepare_start()
    cluster.inject_faults("restart", ["server0", "server1", "agent0"])
    try:
        uri = cluster.run_command("volume", "attach", "data", "--agent", "agent0")["uri"]
    except CommandError:
        return None
    with open_export(uri) as handle:
        return handle.pread(512, 0)[:1]


def test_restored_snapshot_and_old_image_export_no_old_snapshot(cluster, tmp_path):
    def save_with_snapshot(cluster):
        cluster.run_command("snapshot", "create", "data@base")
        return save_etcd_snapshot(cluster)

    assert read_after_rollback_of_etcd_and_one_disk(cluster, save_with_snapshot) is None
    for command in (["snapshot", "list", "data"],
                    ["volume", "export", "data@base", tmp_path / "image", "--agent", "agent0"]):
        cluster.run_refused_command(*command)


def test_each_use_of_a_copy_is_reported_once(cluster):
    create_volume(cluster, "data")
    copy_directory = save_etcd_copy(cluster)
    advance_revision(cluster, 200)
    cluster.inject_faults("restart", cluster.server_names)
    for _ in range(2):
        begin_recovery(cluster, copy_directory, ["server2"])
        assert "metadata_incomplete" in list_problem_codes(cluster)
    assert run_rebuild(cluster) == 1
    log_offset = get_key_value(cluster, "rebuild/log_offset")
    cluster.inject_fault("restart", "server2")
    assert get_key_value(cluster, "rebuild/log_offset") == log_offset
    assert run_rebuild(cluster) == 0
    cluster.inject_faults("restart", ["etcd0", *cluster.server_names])
    assert "metadata_incomplete" not in list_problem_codes(cluster)


def test_copied_etcd_and_old_image_serve_no_old_content(cluster):
    content = read_after_rollback_of_etcd_and_one_disk(cluster, save_etcd_copy)
    check_promise(content != b"O", "the attach served the content from before the saved write")


def test_restored_snapshot_and_old_image_serve_no_old_content(cluster):
    assert read_after_rollback_of_etcd_and_one_disk(cluster, save_etcd_snapshot) is None
    cluster.inject_fault("restart", "controller0")
    wait_until(lambda: "metadata_outdated" in list_problem_codes(cluster), "the record is marked")
    cluster.start()
    wait_for_rebuild(cluster)
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        assert handle.pread(512, 0)[:1] == b"N"


def test_agent_keeps_and_resumes_the_buffer_of_an_unrecorded_attachment(cluster):
    create_volume(cluster, "data")
    copy_directory = save_undetectable_etcd_copy(cluster)
    uri = cluster.run_command("volume", "attach", "data", "--agent", "agent0")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 4 * MIB)
    wait_for_labels(cluster)
    begin_recovery(cluster, copy_directory)
    cluster.inject_faults("restart", [*cluster.agent_names, "controller0"])
    verify_after_resume(uri, 1)


def test_rebuild_without_a_backup_keeps_a_quota(cluster):
    cluster.run_command("project", "create", "tenant", "--quota", "100M")
    create_volume(cluster, "data", "--project", "tenant")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    quotas = [row["quota_bytes"] for row in cluster.run_command("project", "list")]
    check_promise(quotas == [100 * MIB], f"the quotas are {quotas}")


def test_rebuild_takes_the_latest_quota_and_defaults_of_any_server(cluster):
    cluster.run_command("project", "create", "tenant", "--quota", "100M")
    create_volume(cluster, "data", "--project", "tenant")
    cluster.inject_fault("restart", "server0")
    cluster.inject_fault("kill", "server0")
    cluster.run_command("project", "set", "tenant", "--quota", "50M")
    cluster.run_command("cluster", "defaults", "--flush-mode", "durable")
    cluster.inject_fault("restart", "server1")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert [row["quota_bytes"] for row in cluster.run_command("project", "list")] == [50 * MIB]
    assert cluster.run_command("cluster", "defaults")["flush_mode"] == "durable"


def test_rebuild_without_a_backup_keeps_a_maintenance_mark(cluster):
    create_volume(cluster, "data")
    set_maintenance(cluster, ["server0"], True)
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    is_marked = any("maintenance" in disk.values() for disk in cluster.list_disks())
    check_promise(is_marked, "no disk is in maintenance")


def list_disk_marks(cluster):
    marks = {disk["server"]: "lost" if disk["state"] == "lost" else disk["mode"]
             for disk in cluster.list_disks()}
    return {server_name: mark for server_name, mark in marks.items() if mark}


def test_rebuild_without_a_backup_keeps_lost_and_draining_marks(wide_cluster):
    cluster = wide_cluster
    cluster.run_command("disk", "drain", "server3/disk0")
    declare_servers_lost(cluster, ["server4", "server5"])
    create_volume(cluster, "data")
    begin_recovery(cluster, None, ["server5"])
    assert run_rebuild(cluster) == 0
    cluster.inject_fault("restart", "server5")
    assert list_disk_marks(cluster) == {"server3": "draining", "server4": "lost", "server5": "lost"}


def test_running_server_does_not_register_marks_that_have_ended(cluster):
    create_volume(cluster, "data")
    set_maintenance(cluster, ["server0"], True)
    cluster.inject_fault("restart", "server0")
    set_maintenance(cluster, ["server0"], False)
    roll_back_without_controller(cluster, None)
    wait_until(lambda: len(cluster.list_disks()) == 3, "the disks are registered again")
    assert list_disk_marks(cluster) == {}


def test_rebuild_drains_a_lost_disk_that_a_column_names(cluster):
    create_volume(cluster, "data")
    fill_volume(cluster, "data", 1)
    cluster.terminate_process("controller0")
    declare_servers_lost(cluster, ["server0"])
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert list_disk_marks(cluster) == {"server0": "draining"}
    finish_recovery(cluster)
    verify_volume(cluster, "data", 1)


@pytest.fixture
def spare_server_cluster(start_cluster):
    """The volume `data` has no column on server3, which is in maintenance."""
    cluster = start_cluster(server_count=4, disks_per_server=1, agent_count=1)
    set_maintenance(cluster, ["server3"], True)
    create_volume(cluster, "data", "--stripe-width", 3)
    return cluster


@pytest.mark.parametrize("stopped_server_names", [[], ["server3"]], ids=["early", "late"])
def test_server_that_missed_the_end_of_a_mark_does_not_restore_it(
    spare_server_cluster, stopped_server_names
):
    cluster = spare_server_cluster
    cluster.inject_fault("kill", "server3")
    set_maintenance(cluster, ["server3"], False)
    cluster.inject_fault("restart", "server0")
    begin_recovery(cluster, None, stopped_server_names)
    assert run_rebuild(cluster) == 0
    cluster.inject_fault("restart", "server3")
    assert run_rebuild(cluster) == 0
    assert list_disk_marks(cluster) == {}


def test_server_that_missed_a_whole_recovery_restores_no_mark(spare_server_cluster):
    cluster = spare_server_cluster
    cluster.inject_fault("restart", "server3")
    begin_recovery(cluster, None, ["server3"])
    assert run_rebuild(cluster) == 0
    finish_recovery(cluster)
    set_maintenance(cluster, ["server3"], False)
    # No server has seen a later revision than that of the snapshot, so none reports its copy.
    cluster.inject_faults("kill", cluster.server_names)
    begin_recovery(cluster, save_etcd_snapshot(cluster))
    assert run_rebuild(cluster) == 0
    assert list_disk_marks(cluster) == {}


def test_rebuild_without_a_backup_waits_for_servers_that_no_column_names(wide_cluster):
    cluster = wide_cluster
    create_unrecorded_volume(cluster, lambda cluster: None)
    begin_recovery(cluster, None, FIRST_SERVERS)
    assert run_rebuild(cluster) == 1
    cluster.start()
    wait_for_rebuild(cluster)
    verify_volume(cluster, "db", 1)


@mark_known_bug("K9", is_deterministic=True)
def test_rebuild_waits_for_servers_that_no_saved_record_names(wide_cluster):
    cluster = wide_cluster
    create_unrecorded_volume(cluster, lambda cluster: None)
    cluster.inject_faults("kill", cluster.server_names)
    # The running servers then know FIRST_SERVERS as little as ones that were added in their outage.
    for name in LAST_SERVERS:
        [path] = cluster.directory.glob(f"{name}/etcd-*@disks")
        path.unlink()
    begin_recovery(cluster, None, FIRST_SERVERS)
    is_complete = run_rebuild(cluster) == 0
    cluster.start()
    wait_for_rebuild(cluster)
    verify_volume(cluster, "db", 1)
    check_promise(not is_complete, "the rebuild was complete without the volume db")


def test_server_that_missed_a_whole_etcd_restores_no_quota(spare_server_cluster):
    cluster = spare_server_cluster
    advance_revision(cluster, 150)
    cluster.run_command("project", "create", "tenant", "--quota", "100M")
    cluster.run_command("volume", "set", "data", "--project", "tenant")
    cluster.inject_fault("restart", "server3")
    begin_recovery(cluster, None, ["server3"])
    assert run_rebuild(cluster) == 0
    cluster.run_command("project", "set", "tenant", "--quota", "500M")
    cluster.inject_fault("restart", "server1")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert [row["quota_bytes"] for row in cluster.run_command("project", "list")] == [500 * MIB]


def test_server_that_missed_a_deletion_leaves_no_copy_of_the_project(cluster):
    cluster.run_command("project", "create", "tenant")
    cluster.inject_fault("restart", "server0")
    cluster.inject_fault("kill", "server0")
    cluster.run_command("project", "delete", "tenant")
    cluster.inject_fault("restart", "server0")
    assert "rebuild/lost" not in run_etcdctl(cluster, "get", "--prefix", "--keys-only", "/firn")


def test_rebuild_repeats_itself_after_a_conflicting_write(small_cluster, etcd_gate):
    create_volume(small_cluster, "data")
    with etcd_gate.hold_next(WRITE_PATH, key="rebuild/state") as hold:
        rebuild = CommandLine(etcd_gate.config_path).start_command("metadata", "rebuild", "--yes")
        hold.wait_until_reached()
        etcd_gate.put_value("rebuild/state", "incomplete")
    rebuild.wait_for_result()
    assert get_key_value(small_cluster, "rebuild/state").strip() == "complete"


def test_maintenance_ends_despite_an_unrecorded_volume(cluster):
    set_maintenance(cluster, ["server0"], True)
    copy_directory = save_undetectable_etcd_copy(cluster)
    set_maintenance(cluster, ["server0"], False)
    create_volume(cluster, "data")
    roll_back_without_controller(cluster, copy_directory)
    set_maintenance(cluster, ["server0"], False)
    assert list_disk_marks(cluster) == {}


@pytest.mark.parametrize("arguments, exit_status", [
    pytest.param(["export", "data", "-"], 0, id="export"),
    pytest.param(["import", "-", "data", "--size", "4M", "--replace", "--yes"], 1, id="import"),
])
def test_rebuild_keeps_the_end_of_a_transfer(cluster, arguments, exit_status):
    create_volume(cluster, "data")
    with start_piped_command(cluster, "volume", *arguments) as process:
        if exit_status != 0:
            process.stdin.write(b"x" * MIB)  # The input ends too early.
            process.stdin.flush()
        wait_until(lambda: list_volumes(cluster)["data"]["agent"], "the transfer has attached")
        wait_for_labels(cluster)
        cluster.inject_fault("kill", "controller0")
        message = process.communicate()[1]
    assert process.returncode == exit_status, message
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert not list_volumes(cluster)["data"]["agent"]
    assert cluster.get_volume_status("data")["state"] != "lost"


def test_rebuild_keeps_the_rollback_of_an_interrupted_import(cluster):
    create_volume(cluster, "data")
    fill_volume(cluster, "data", 1)
    arguments = ["import", "-", "data", "--size", "4M", "--replace", "--yes"]
    with start_piped_command(cluster, "volume", *arguments) as process:
        process.communicate(b"x" * MIB)
    assert list_volumes(cluster)["data"]["importing"]
    [snapshot] = cluster.run_command("snapshot", "list", "data")
    wait_for_labels(cluster)
    cluster.run_command("snapshot", "rollback", f"data@{snapshot['name']}", "--yes")
    cluster.inject_fault("kill", "controller0")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert not list_volumes(cluster)["data"]["importing"]
    finish_recovery(cluster)
    verify_volume(cluster, "data", 1)


def test_rebuild_keeps_a_flatten_of_the_last_second(cluster):
    create_volume(cluster, "parent")
    fill_volume(cluster, "parent", 1)
    cluster.run_command("snapshot", "create", "parent@base")
    cluster.run_command("volume", "clone", "parent@base", "child")
    wait_for_labels(cluster)
    cluster.run_command("volume", "flatten", "child")
    cluster.inject_fault("kill", "controller0")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert list_volumes(cluster)["child"]["parent"] is None


def test_deleted_parent_of_a_clone_is_not_discarded(cluster):
    parent_id = create_volume(cluster, "parent")["id"]
    fill_volume(cluster, "parent", 1)
    cluster.run_command("snapshot", "create", "parent@base")
    cluster.run_command("volume", "clone", "parent@base", "child")
    cluster.run_command("volume", "delete", "parent", "--yes")
    wait_for_labels(cluster)
    begin_recovery(cluster, None, ["server2"])
    assert run_rebuild(cluster, "--discard", parent_id) == 1
    cluster.start()
    wait_for_rebuild(cluster)
    verify_volume(cluster, "child", 1)


def test_backup_is_not_replaced_before_it_is_restored(cluster, tmp_path):
    create_volume(cluster, "data")
    backup = ["metadata", "backup", tmp_path / "backup"]
    revision = cluster.run_command(*backup)["revision"]
    begin_recovery(cluster)
    advance_revision(cluster, revision)
    assert run_rebuild(cluster) == 0
    assert "lost its content" in cluster.run_refused_command(*backup)
    cluster.run_command("metadata", "restore", tmp_path / "backup", "--yes")
    cluster.run_command(*backup)


def test_rebuild_keeps_defaults_that_were_reset_without_a_server(cluster):
    create_volume(cluster, "data")
    cluster.run_command("cluster", "defaults", "--flush-mode", "durable")
    time.sleep(1)
    cluster.inject_fault("kill", "server0")
    cluster.run_command("cluster", "defaults", "--flush-mode", "fast")
    cluster.inject_fault("restart", "server0")
    time.sleep(2)
    assert run_rebuild(cluster) == 0
    assert cluster.run_command("cluster", "defaults")["flush_mode"] == "fast"


def test_second_rebuild_takes_the_latest_quota(cluster):
    for size_mib in range(1, 101):  # Raises the revision above those of the second etcd.
        cluster.run_command("project", "set" if size_mib > 1 else "create", "tenant",
                            "--quota", size_mib * MIB)
    create_volume(cluster, "data", "--project", "tenant")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    finish_recovery(cluster)
    cluster.inject_faults("restart", cluster.server_names)
    cluster.inject_fault("kill", "server0")
    cluster.run_command("project", "set", "tenant", "--quota", "500M")
    cluster.inject_fault("restart", "server1")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert [row["quota_bytes"] for row in cluster.run_command("project", "list")] == [500 * MIB]


def verify_no_volume_record(cluster):
    """During an incomplete rebuild, an empty list would deny the volumes on the disks."""
    assert "/volumes/" not in run_etcdctl(cluster, "get", "--prefix", "--keys-only", "/firn")
    assert "may lack its record" in cluster.run_refused_command("volume", "list")


@pytest.mark.parametrize("has_saved_disks", [True, False])
def test_rebuild_does_not_restore_a_volume_from_its_lost_disks(wide_cluster, has_saved_disks):
    cluster = wide_cluster
    run_without_servers(
        cluster, LAST_SERVERS, lambda: create_volume(cluster, "data", "--stripe-width", 3))
    fill_volume(cluster, "data", 1)
    cluster.wait_for_redundancy()
    wait_for_labels(cluster)
    cluster.inject_faults("kill", ["server0", "server1"])
    cluster.run_command("disk", "replace", "--server", "server0", "--server", "server1", "--yes")
    cluster.run_command("disk", "drain", "--server", "server2", "--wait")
    fill_volume(cluster, "data", 2)
    wait_for_labels(cluster)
    if has_saved_disks:
        begin_recovery(cluster, None, LAST_SERVERS)
    else:
        wait_until(lambda: cluster.wait_for_disk("server2/disk0", "up")["used_bytes"] == 0,
                   "server2 has dropped the column")
        begin_recovery_without_saved_disks(cluster)
        cluster.inject_faults("kill", LAST_SERVERS)
    assert run_rebuild(cluster) == 1
    verify_no_volume_record(cluster)
    cluster.inject_fault("kill", "server2")
    cluster.run_command("disk", "declare-lost", "server2/disk0", "--yes")
    assert run_rebuild(cluster) == 1
    verify_no_volume_record(cluster)
    cluster.inject_faults("restart", LAST_SERVERS)
    assert run_rebuild(cluster) == 0
    finish_recovery(cluster)
    verify_volume(cluster, "data", 2)


@pytest.mark.parametrize("rebuilds_first", [False, True])
def test_restore_revives_no_mark_that_ended_after_the_backup(cluster, tmp_path, rebuilds_first):
    create_volume(cluster, "data")
    set_maintenance(cluster, ["server0", "server1"], True)
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    set_maintenance(cluster, ["server0"], False)
    wait_until(lambda: any(path.read_text().count('"in_maintenance":true') == 1
                           for path in cluster.directory.glob("server2/etcd-*@disks")),
               "server2 has saved the disk records")
    begin_recovery(cluster)
    if rebuilds_first:
        assert run_rebuild(cluster) == 0
    cluster.run_command("metadata", "restore", tmp_path / "backup", "--yes")
    assert list_disk_marks(cluster) == {"server1": "maintenance"}


def test_rebuild_reports_the_migration_that_it_ends(cluster):
    create_volume(cluster, "other")
    source = cluster.attach_new_volume("data", "4M")
    cluster.run_command(
        "volume", "attach", "data", "--agent", "agent1", "--migrate-from", source["attachment_id"])
    wait_for_labels(cluster)
    begin_recovery(cluster)
    assert cluster.run_command("metadata", "rebuild", "--yes")["ended_migrations"] == ["data"]


def test_rebuild_keeps_the_quota_of_a_volume_without_a_project_id(cluster):
    cluster.run_command("project", "create", "acme", "--quota", 64 * MIB)
    create_volume(cluster, "data", "--project", "acme")
    wait_for_labels(cluster)
    keys = run_etcdctl(cluster, "get", "--prefix", "/firn", "--keys-only").split()
    [key] = [key for key in keys if key.endswith("volumes/data")]
    record = json.loads(run_etcdctl(cluster, "get", key, "--print-value-only"))
    del record["assigned_project"]  # Commit 5078e2d did not write it.
    run_etcdctl(cluster, "put", key, json.dumps(record))
    cluster.run_command("volume", "set", "data", "--iops-limit", 1000)  # It stores the label.
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert cluster.run_command("project", "status", "acme")["quota_bytes"] == 64 * MIB
