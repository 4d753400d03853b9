"""etcd is lost for good, and the metadata is recovered as docs/operations.md describes."""

import json
import shutil
import time

import nbd
import pytest

from support.block_io import open_export, verify_pattern, write_pattern
from support.polling import wait_until
from support.qemu_load import QemuLoad
from support.units import MIB


def replace_etcd(cluster, restarted_servers):
    """Leaves an empty etcd, no controller, and only `restarted_servers` running."""
    cluster.inject_faults("kill", ["controller0", "etcd0", *cluster.server_names])
    shutil.rmtree(cluster.directory / "etcd0")
    cluster.inject_faults("restart", ["etcd0", *restarted_servers])
    for name in restarted_servers:
        cluster.wait_for_disk(f"{name}/disk0", "up")


def test_lost_etcd_is_rebuilt_and_the_guest_continues(start_cluster):
    cluster = start_cluster(agent_count=1)
    with open_export(cluster.attach_new_volume("cold", "8M", "--stripe-width", 3)["uri"]) as handle:
        write_pattern(handle, 1, 8 * MIB)
    cluster.detach_volume("cold")
    cluster.run_command("volume", "resize", "cold", "--size", "64M")
    attachment = cluster.attach_new_volume("hot", "16M", "--flush-mode", "durable")

    with QemuLoad(attachment["uri"], 16 * MIB) as load:
        load.wait_for_progress()
        wait_until(
            lambda: cluster.get_cluster_status()["outdated_label_count"] == 0, "labels are current"
        )
        cluster.inject_fault("kill", "agent0")
        replace_etcd(cluster, cluster.server_names)
        assert "etcd is empty" in cluster.run_refused_command("volume", "list")
        assert "--yes" in cluster.run_refused_command("metadata", "rebuild")
        report = cluster.run_command("metadata", "rebuild", "--yes")
        assert (sorted(report["restored_volumes"]), report["lost_attachments"]) == (
            ["cold", "hot"], []
        )
        cluster.start()
        load.wait_for_progress()

    hot = cluster.get_volume_status("hot")
    assert (hot["attachment_id"], hot["flush_mode"]) == (attachment["attachment_id"], "durable")
    with open_export(cluster.run_command("volume", "attach", "cold")["uri"]) as handle:
        assert handle.get_size() == 64 * MIB
        verify_pattern(handle, 1, 8 * MIB)
    wait_until(lambda: cluster.get_cluster_status()["health"] == "ok", "the cluster is healthy")
    assert cluster.run_command("metadata", "rebuild", "--yes")["restored_volumes"] == []


def test_space_of_a_rebuilt_volume_is_unknown_until_it_is_attached(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    with open_export(cluster.attach_new_volume("volume", "8M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    cluster.detach_volume("volume")
    replace_etcd(cluster, cluster.server_names)
    cluster.run_command("metadata", "rebuild", "--yes")
    space = cluster.run_command("df")
    assert (space["raw_live_bytes"], space["unknown_bytes"]) == (0, space["used_bytes"])
    assert space["used_bytes"] > 0
    cluster.start()
    cluster.run_command("volume", "attach", "volume")
    wait_until(lambda: cluster.run_command("df")["unknown_bytes"] == 0, "the sizes are known")
    assert 3 * MIB <= cluster.run_command("df")["raw_live_bytes"] < 4 * MIB


def test_old_backup_revives_no_stale_writer_or_member(start_cluster, tmp_path):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    backup_path = tmp_path / "backup"
    first_uri = cluster.attach_new_volume("volume", "8M")["uri"]
    with open_export(first_uri) as handle:
        write_pattern(handle, 1, 8 * MIB)
    cluster.run_command("volume", "sync", "volume")
    assert cluster.run_command("metadata", "backup", backup_path)["volume_count"] == 1

    # The backup names agent0 as the writer and server0 as active. Both miss the second pattern.
    cluster.inject_faults("kill", ["agent0", "server0", "controller0"])
    second_uri = cluster.run_command(
        "volume", "attach", "volume", "--agent", "agent1", "--force"
    )["uri"]
    with open_export(second_uri) as running_writer:
        write_pattern(running_writer, 2, 8 * MIB)
        first_sector = running_writer.pread(512, 0)
        cluster.run_command("volume", "sync", "volume")
        replace_etcd(cluster, ["server0"])
        assert "lost its content" in cluster.run_refused_command("metadata", "backup", backup_path)
        restore = ["metadata", "restore", backup_path, "--yes"]
        assert cluster.start_command(*restore).wait_for_output()[0] == 1
        # The command refuses only an empty list.
        assert "may lack its record" in cluster.run_refused_command("volume", "list")
        for name in ["server1", "server2"]:
            cluster.inject_fault("restart", name)
            cluster.wait_for_disk(f"{name}/disk0", "up")
        assert cluster.run_command(*restore)["lost_attachments"] == []
        with pytest.raises(nbd.Error):
            while True:
                running_writer.pwrite(first_sector, 0)

    members = cluster.get_volume_status("volume")["columns"][0]["disks"]
    assert [member["name"] for member in members if member["state"] != "active"] == [
        "server0/disk0"
    ]
    cluster.inject_fault("kill", "agent1")
    cluster.start()
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(first_uri)
    assert cluster.run_command("volume", "attach", "volume", "--agent=agent1")["uri"] == second_uri
    with open_export(second_uri) as handle:
        verify_pattern(handle, 2, 8 * MIB)
    cluster.wait_for_redundancy()


def test_restore_reports_a_lost_attachment(start_cluster, tmp_path):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    attachment = cluster.attach_new_volume("volume", "8M")
    with open_export(attachment["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    cluster.run_command("volume", "sync", "volume")
    cluster.inject_fault("power-loss", "agent0")
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: cluster.get_volume_status("volume")["state"] == "lost", "it is lost")
    cluster.run_command("metadata", "backup", tmp_path / "backup")
    cluster.inject_fault("kill", "agent0")
    replace_etcd(cluster, cluster.server_names)
    report = cluster.run_command("metadata", "restore", tmp_path / "backup", "--yes")
    assert report["lost_attachments"] == ["volume"]
    cluster.start()
    successor = cluster.run_command("volume", "attach", "volume")
    assert successor["recovered_attachment_id"] == attachment["attachment_id"]
    with open_export(successor["uri"]) as handle:
        verify_pattern(handle, 1, MIB)


def test_resize_that_no_label_has_is_restored(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "volume", "--size", "8M")
    cluster.inject_fault("kill", "controller0")
    cluster.run_command("volume", "resize", "volume", "--size", "64M")
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        write_pattern(handle, 1, MIB, start=63 * MIB)
    cluster.detach_volume("volume")
    cluster.terminate_process("agent0")
    replace_etcd(cluster, cluster.server_names)
    cluster.run_command("metadata", "rebuild", "--yes")
    cluster.start()
    assert cluster.get_volume_status("volume")["size_bytes"] == 64 * MIB
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        verify_pattern(handle, 1, MIB, start=63 * MIB)


def test_deleted_parent_waits_for_its_deferred_clone(start_cluster):
    cluster = start_cluster(server_count=6, disks_per_server=1, agent_count=1)

    def list_servers(name):
        columns = cluster.get_volume_status(name)["columns"]
        return {disk["name"].split("/")[0] for column in columns for disk in column["disks"]}

    uri = cluster.attach_new_volume("parent", "8M", "--stripe-width", 3)["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 8 * MIB)
    cluster.detach_volume("parent")
    cluster.run_command("snapshot", "create", "parent@base")
    cluster.run_command("volume", "clone", "parent@base", "clone")
    cluster.run_command("snapshot", "create", "clone@first")
    late_server = min(list_servers("clone") - list_servers("parent"))
    cluster.run_command("volume", "delete", "parent", "--yes")
    wait_until(
        lambda: cluster.get_cluster_status()["outdated_label_count"] == 0, "labels are current"
    )
    cluster.terminate_process("agent0")
    replace_etcd(cluster, [name for name in cluster.server_names if name != late_server])
    cluster.inject_fault("restart", "controller0")
    assert cluster.start_command("metadata", "rebuild", "--yes").wait_for_output()[0] == 1
    time.sleep(2)  # The controller sees a deleted volume without a clone.

    cluster.start()
    assert cluster.run_command("metadata", "rebuild", "--yes")["restored_volumes"] == ["clone"]
    assert [volume["name"] for volume in cluster.run_command("volume", "list")] == ["clone"]
    for name in ["clone", "clone@first"]:
        with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
            verify_pattern(handle, 1, 8 * MIB)


def test_rebuild_corrects_an_old_copy_of_etcd(start_cluster):
    """The changes after the copy increment no generation, or move a record to another key."""
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    etcd_directory, copy_directory = cluster.directory / "etcd0", cluster.directory / "etcd-copy"
    with open_export(cluster.attach_new_volume("parent", "8M")["uri"]) as handle:
        write_pattern(handle, 1, 8 * MIB)
    cluster.run_command("snapshot", "create", "parent@base")
    cluster.detach_volume("parent")
    cluster.run_command("volume", "clone", "parent@base", "clone")
    uri = cluster.attach_new_volume("volume", "8M")["uri"]
    cluster.inject_faults("kill", ["controller0", "etcd0"])
    shutil.copytree(etcd_directory, copy_directory)
    cluster.start()

    cluster.run_command("volume", "set", "volume", "--flush-mode", "durable")
    cluster.run_command("volume", "resize", "volume", "--size", "64M")
    with open_export(uri) as handle:
        write_pattern(handle, 2, MIB, start=63 * MIB)
    cluster.run_command("volume", "delete", "parent", "--yes")
    cluster.run_command("volume", "create", "parent", "--size", "16M")
    wait_until(
        lambda: cluster.get_cluster_status()["outdated_label_count"] == 0, "labels are current"
    )
    cluster.inject_faults("kill", ["agent0", "controller0", "etcd0"])
    shutil.rmtree(etcd_directory)
    copy_directory.rename(etcd_directory)
    cluster.inject_fault("restart", "etcd0")
    assert cluster.run_command("metadata", "rebuild", "--yes")["lost_attachments"] == []
    cluster.start()

    volumes = cluster.run_command("volume", "list")
    assert {volume["name"]: (volume["size_bytes"], volume["flush_mode"]) for volume in volumes} == {
        "clone": (8 * MIB, "fast"), "parent": (16 * MIB, "fast"), "volume": (64 * MIB, "durable"),
    }
    assert cluster.run_command("volume", "attach", "volume")["uri"] == uri
    with open_export(uri) as handle:
        verify_pattern(handle, 2, MIB, start=63 * MIB)
    with open_export(cluster.run_command("volume", "attach", "clone")["uri"]) as handle:
        verify_pattern(handle, 1, 8 * MIB)


def test_backup_files_are_checked(cluster, tmp_path):
    path = tmp_path / "backup"
    cluster.run_command("metadata", "backup", path)
    cluster.run_command("metadata", "backup", path)
    assert path.stat().st_mode & 0o777 == 0o600
    path.write_bytes(path.read_bytes()[:-1])
    assert "checksum" in cluster.run_refused_command("metadata", "restore", path, "--yes")
    assert "is no backup" in cluster.run_refused_command("metadata", "backup", path)


def test_discard_destroys_only_deferred_volumes(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    kept_id = cluster.run_command("volume", "create", "kept", "--size", "1M")["id"]
    cluster.inject_fault("kill", "agent0")
    replace_etcd(cluster, cluster.server_names)
    message = cluster.run_refused_command("metadata", "rebuild", "--discard", kept_id, "--yes")
    assert "not deferred" in message
    assert [volume["id"] for volume in cluster.run_command("volume", "list")] == [kept_id]

    replace_etcd(cluster, ["server0"])
    arguments = ["metadata", "rebuild", "--discard", kept_id]
    assert "not deferred" in cluster.run_refused_command(*arguments, "--discard", "f" * 16, "--yes")
    assert json.loads(cluster.start_command("metadata", "rebuild", "--yes").wait_for_output()[1])[
        "deferred_volumes"][0]["id"] == kept_id
    cluster.inject_fault("restart", "server1")
    cluster.wait_for_disk("server1/disk0", "up")
    cluster.start_command(*arguments, "--yes").wait_for_output()
    cluster.inject_fault("restart", "server2")
    cluster.wait_for_disk("server2/disk0", "up")
    assert cluster.run_command(*arguments, "--yes")["restored_volumes"] == []
    assert cluster.run_command("volume", "list") == []


def test_settings_that_change_without_a_controller_survive_the_loss_of_etcd(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "volume", "--size", "1M")
    cluster.inject_faults("kill", ["agent0", "controller0"])
    cluster.run_command("volume", "set", "volume", "--flush-mode", "durable", "--iops-limit", 900)
    replace_etcd(cluster, cluster.server_names)
    cluster.run_command("metadata", "rebuild", "--yes")
    status = cluster.get_volume_status("volume")
    assert (status["flush_mode"], status["iops_limit"]) == ("durable", 900)


def test_old_etcd_without_a_rebuild_admits_no_second_writer(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    etcd_directory, copy_directory = cluster.directory / "etcd0", cluster.directory / "etcd-copy"
    cluster.run_command("volume", "create", "volume", "--size", "8M", "--flush-mode", "durable")
    cluster.inject_fault("kill", "etcd0")
    shutil.copytree(etcd_directory, copy_directory)
    cluster.inject_fault("restart", "etcd0")
    first = cluster.run_command("volume", "attach", "volume", "--agent", "agent0")
    with open_export(first["uri"]) as first_writer:
        write_pattern(first_writer, 1, MIB)
        first_writer.flush()
        cluster.inject_faults("kill", ["controller0", "etcd0"])
        shutil.rmtree(etcd_directory)
        copy_directory.rename(etcd_directory)
        cluster.inject_faults("restart", ["etcd0", "controller0"])

        second = cluster.run_command("volume", "attach", "volume", "--agent", "agent1", "--force")
        assert second["generation"] > first["generation"]
        with pytest.raises(nbd.Error):
            write_pattern(first_writer, 3, MIB)
    with open_export(second["uri"]) as handle:
        write_pattern(handle, 2, MIB, start=MIB)
    cluster.detach_volume("volume")
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        verify_pattern(handle, 1, MIB)
        verify_pattern(handle, 2, MIB, start=MIB)
