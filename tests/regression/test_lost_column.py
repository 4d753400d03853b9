"""Commands on a volume whose disks were declared lost."""

import pytest

from support.api_server import write_volume
from support.etcd_recovery import begin_recovery, wait_for_labels
from support.known_bugs import check_promise, mark_known_bug
from support.units import MIB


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


@mark_known_bug("N416", is_deterministic=False)
def test_rebuild_restores_a_volume_whose_labels_are_lost(start_cluster):
    cluster = start_cluster(server_count=8, disks_per_server=1, agent_count=1)
    columns = create_volume(cluster)
    wait_for_labels(cluster)
    disks = columns[0] + columns[1]
    begin_recovery(cluster, stopped_server_names=list_server_names(disks))
    cluster.start_command("metadata", "rebuild", "--yes").wait_for_output()
    declare_disks_lost(cluster, disks)
    exit_status, stdout, _ = cluster.start_command("metadata", "rebuild", "--yes").wait_for_output()
    check_promise("the volume's label" not in stdout, stdout)
    assert exit_status == 0, stdout
