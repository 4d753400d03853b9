"""Commands on a volume whose disks were declared lost."""

import json
import os

import pytest

from support import mirrors
from support.api_server import write_volume
from support.etcd_recovery import begin_recovery, finish_recovery, wait_for_labels
from support.polling import wait_until
from support.units import MIB

MAP_PAGE_BYTES = 16 * MIB


def create_volume(cluster):
    """Returns the disks of each column."""
    cluster.run_command("volume", "create", "data", "--size", "8M")
    write_volume(cluster, "data", 1, 8 * MIB)
    return [column["disks"] for column in cluster.get_volume_status("data")["columns"]]


def list_server_names(disks):
    return sorted({disk["name"].split("/")[0] for disk in disks})


def declare_disks_lost(cluster, disks):
    for disk_id in {disk["id"] for disk in disks}:
        cluster.run_command("disk", "declare-lost", disk_id, "--yes", "--allow-data-loss")


@pytest.mark.parametrize("command", ["attach", "export"])
def test_error_names_the_lost_column_and_the_salvage(start_cluster, tmp_path, command):
    cluster = start_cluster(server_count=5, disks_per_server=1, agent_count=1,
                            settings={"agent.recovery_timeout": "3s"})
    disks = create_volume(cluster)[0]
    cluster.inject_faults("kill", list_server_names(disks))
    declare_disks_lost(cluster, disks)
    paths = [tmp_path / "image"] if command == "export" else []
    message = cluster.run_refused_command("volume", command, "data", *paths)
    assert "column 0 of volume data" in message and "firn volume salvage" in message


def test_scrub_fails_for_a_column_without_members(start_cluster):
    def run_scrub():
        return cluster.start_command("scrub", "data").wait_for_output()

    cluster = start_cluster(server_count=7, disks_per_server=1, agent_count=1)
    columns = create_volume(cluster)
    wait_for_labels(cluster)
    begin_recovery(cluster, stopped_server_names=list_server_names(columns[-1]))
    cluster.start_command("metadata", "rebuild", "--yes").wait_for_output()
    declare_disks_lost(cluster, columns[-1])
    cluster.run_command("metadata", "rebuild", "--yes")
    finish_recovery(cluster)
    wait_until(lambda: f'"scrubbed_replica_count": {3 * (len(columns) - 1)},' in run_scrub()[1],
               "the other columns are verified")
    exit_status, stdout, _ = run_scrub()
    assert exit_status == 1 and f"column {len(columns) - 1}: it has no active member" in stdout


def test_rebuild_restores_a_volume_whose_labels_are_lost(start_cluster):
    cluster = start_cluster(server_count=8, disks_per_server=1, agent_count=1)
    columns = create_volume(cluster)
    wait_for_labels(cluster)
    disks = columns[0] + columns[1]
    volume_id = cluster.get_volume_status("data")["id"]
    begin_recovery(cluster, stopped_server_names=list_server_names(disks))
    cluster.start_command("metadata", "rebuild", "--yes").wait_for_output()
    declare_disks_lost(cluster, disks)
    report = cluster.run_command("metadata", "rebuild", "--yes")
    assert report["incomplete_volumes"] == [f"unlabeled-{volume_id}"]


def test_volume_whose_labels_are_lost_is_salvaged_and_deleted(start_cluster):
    cluster = start_cluster(server_count=12, disks_per_server=1, agent_count=1,
                            settings={"agent.recovery_timeout": "3s"})
    cluster.run_command("volume", "create", "data", "--size", 12 * MAP_PAGE_BYTES)
    # A map page in a lost column hides its data, so each page gets a checkpoint of its own.
    for index in range(12):
        mirrors.write_volume(cluster, "data", os.urandom(MIB), index * MAP_PAGE_BYTES)
    data = mirrors.read_volume(cluster, "data")
    columns = cluster.get_volume_status("data")["columns"]
    disks = columns[0]["disks"] + columns[1]["disks"]
    wait_for_labels(cluster)
    begin_recovery(cluster, stopped_server_names=list_server_names(disks))
    cluster.start_command("metadata", "rebuild", "--yes").wait_for_output()
    declare_disks_lost(cluster, disks)
    name, = cluster.run_command("metadata", "rebuild", "--yes")["incomplete_volumes"]
    finish_recovery(cluster)
    assert "firn volume salvage" in cluster.run_refused_command("volume", "attach", name)
    # The exit status is 1 if the lost columns had the directory.
    salvage = cluster.start_command("volume", "salvage", name, "copy", "--json")
    report = json.loads(salvage.wait_for_output()[1])
    expected = bytearray(data)
    for missing in report["missing_ranges"]:
        expected[missing["offset"]:missing["offset"] + missing["size"]] = bytes(missing["size"])
    is_copy_exact = mirrors.read_volume(cluster, "copy") == expected
    assert is_copy_exact and any(expected)
    cluster.run_command("volume", "delete", name, "--yes")
    assert cluster.run_command("metadata", "rebuild", "--yes")["complete"]


def test_resuming_volume_with_a_lost_column_can_be_detached(start_cluster):
    cluster = start_cluster(server_count=7, disks_per_server=1, agent_count=2,
                            settings={"agent.recovery_timeout": "3s"})
    disks = create_volume(cluster)[-1]
    cluster.run_command("volume", "attach", "data", "--agent", "agent0")
    cluster.inject_faults("kill", ["agent0", *list_server_names(disks)])
    declare_disks_lost(cluster, disks)
    cluster.inject_fault("restart", "agent0")
    cluster.run_refused_command("volume", "detach", "data", "--force")
    detached = cluster.run_command("volume", "detach", "data", "--force", "--discard-writes")
    assert detached["was_lost"]
    cluster.run_command("volume", "delete", "data", "--yes")
