"""Commands on a volume whose disks were declared lost."""

import pytest

from support.api_server import write_volume
from support.etcd_recovery import begin_recovery, finish_recovery, wait_for_labels
from support.known_bugs import check_promise, mark_known_bug
from support.polling import wait_until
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
