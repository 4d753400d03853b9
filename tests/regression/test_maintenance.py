"""Maintenance beside drains, added disks and a lost etcd."""

import pytest

from support.block_io import open_export, write_pattern
from support.etcd_recovery import list_problem_codes, list_volume_servers, replace_etcd
from support.polling import wait_until
from support.units import MIB


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=5, disks_per_server=1, agent_count=1)
    with open_export(cluster.attach_new_volume("data", MIB, "--stripe-width", 3)["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    cluster.detach_volume("data")
    return cluster


def test_drain_reports_that_it_waits_for_maintenance_while_it_has_columns(cluster):
    source_name, maintained_name, _ = list_volume_servers(cluster, "data")
    cluster.run_command("server", "maintenance", "enter", maintained_name)
    cluster.run_command("disk", "drain", f"{source_name}/disk0")
    wait_until(lambda: "drain_blocked" in list_problem_codes(cluster), "the drain is blocked")
    cluster.run_command("volume", "delete", "data", "--yes")
    wait_until(lambda: "drain_blocked" not in list_problem_codes(cluster), "the disk is empty")


def test_added_disk_joins_the_maintenance_of_its_server(cluster):
    cluster.run_command("server", "maintenance", "enter", "server0")
    cluster.run_command("disk", "add", "server0", cluster.get_disk_path("server0/new"),
                        "--size", "1G")
    assert "maintenance" in cluster.wait_for_disk("server0/new", "up").values()


def test_no_stop_is_approved_on_an_empty_etcd(cluster):
    server_names = list_volume_servers(cluster, "data")
    replace_etcd(cluster)
    cluster.inject_faults("restart", cluster.server_names)
    for name in cluster.disk_names:
        cluster.wait_for_disk(name, "up")
    assert "metadata rebuild" in cluster.run_refused_command("server", "ok-to-stop", *server_names)


def test_at_most_one_of_two_concurrent_additions_gets_a_name(cluster):
    for index in range(6):
        commands = [
            cluster.start_command("disk", "add", "server0", cluster.directory / f"{index}-{suffix}",
                                  "--name", f"new{index}", "--size", "256M") for suffix in "ab"]
        exit_statuses = [command.wait_for_output()[0] for command in commands]
        assert sorted(exit_statuses) == [0, 1]
