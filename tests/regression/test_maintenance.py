"""Maintenance beside drains, added disks and a lost etcd."""

import os
import signal
import time
from pathlib import Path

import pytest

from support.block_io import open_export, write_pattern
from support.command_line import CommandLine
from support.etcd_gate import LIST_PATH, WRITE_PATH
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


def test_replace_names_the_missing_member_that_it_waits_for(cluster):
    source_name, missing_name, _ = list_volume_servers(cluster, "data")
    cluster.inject_fault("kill", missing_name)
    cluster.wait_for_disk(f"{missing_name}/disk0", "missing")
    # `disk list` can notice the failure before the controller, which would then start the move.
    log_path = cluster.directory / "logs/controller0.log"
    wait_until(lambda: "is missing" in log_path.read_text(), "the controller misses the disk")
    replace = cluster.start_command("disk", "replace", f"{source_name}/disk0", "--yes")
    wait_until(lambda: "draining" in str(cluster.list_disks()), "the drain starts")
    time.sleep(5)  # Progress is printed every 2 s.
    assert replace.is_running()
    cluster.inject_fault("restart", missing_name)
    exit_status, _, stderr = replace.wait_for_output()
    assert exit_status == 0 and f"or be replaced: {missing_name}/disk0" in stderr, stderr


def test_added_disk_joins_the_maintenance_of_its_server(cluster):
    cluster.run_command("server", "maintenance", "enter", "server0")
    cluster.run_command("disk", "add", "server0", cluster.get_disk_path("server0/new"),
                        "--size", "1G")
    assert "maintenance" in cluster.wait_for_disk("server0/new", "up").values()


def test_enter_keeps_waiting_after_its_second_check_fails(small_cluster, etcd_gate):
    def is_in_maintenance():
        return "maintenance" in small_cluster.wait_for_disk("server0/disk0", "up").values()

    small_cluster.run_command("volume", "create", "data", "--size", MIB)
    with etcd_gate.hold_next(WRITE_PATH, holds_response=True, key="disks/") as hold:
        enter = CommandLine(etcd_gate.config_path).start_command(
            "server", "maintenance", "enter", "server0", "--wait", "60s")
        hold.wait_until_reached()
        small_cluster.run_command("server", "maintenance", "enter", "server1", "--force")
    wait_until(lambda: not is_in_maintenance(), "the second check has failed")
    small_cluster.run_command("server", "maintenance", "exit", "server1")
    assert enter.wait_for_result()["in_maintenance"] and is_in_maintenance()


@pytest.mark.parametrize("options", [[], ["--force"]], ids=["checked", "forced"])
def test_refused_enter_keeps_the_flag_of_an_approved_one(small_cluster, etcd_gate, options):
    enter_arguments = ["server", "maintenance", "enter"]
    small_cluster.run_command("volume", "create", "data", "--size", MIB)
    with etcd_gate.hold_next(WRITE_PATH, holds_response=True, key="disks/") as hold:
        enter = CommandLine(etcd_gate.config_path).start_command(*enter_arguments, "server0")
        hold.wait_until_reached()
        small_cluster.run_command(*enter_arguments, "server0", *options)
        small_cluster.run_command(*enter_arguments, "server1", "--force")
    exit_status, stdout, stderr = enter.wait_for_output()
    assert "maintenance" in small_cluster.wait_for_disk("server0/disk0", "up").values()
    assert exit_status == 1 and "may remain in maintenance" in stdout + stderr


def test_enter_clears_its_flag_after_an_error_in_its_second_check(small_cluster, etcd_gate):
    with etcd_gate.hold_next(WRITE_PATH, holds_response=True, key="disks/") as hold:
        enter = CommandLine(etcd_gate.config_path).start_command(
            "server", "maintenance", "enter", "server0")
        hold.wait_until_reached()
        etcd_gate.put_value("volumes/invalid", "invalid")
    exit_status, stdout, stderr = enter.wait_for_output()
    assert exit_status == 1 and "volume 'invalid'" in stdout + stderr
    assert "maintenance" not in small_cluster.wait_for_disk("server0/disk0", "up").values()


def test_no_stop_is_approved_while_the_agent_of_a_volume_does_not_answer(small_cluster):
    small_cluster.attach_new_volume("data", MIB)
    small_cluster.inject_fault("pause", "agent0")
    message = small_cluster.run_refused_command("server", "maintenance", "enter", "server0")
    assert "unknown whether agent0 would reach" in message
    small_cluster.inject_fault("resume", "agent0")
    small_cluster.run_command("server", "maintenance", "enter", "server0", "--wait", "60s")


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


def test_new_disk_takes_the_name_of_a_retired_one(small_cluster):
    def add_disk(file_name):
        small_cluster.run_command("disk", "add", "server0", small_cluster.directory / file_name,
                                  "--size", "1G", "--name", "slot1")

    add_disk("old.img")
    small_cluster.run_command("disk", "replace", "server0/slot1", "--yes")
    add_disk("new.img")
    small_cluster.wait_for_disk("server0/slot1", "up")


def test_daemons_ignore_sighup(small_cluster):
    processes = small_cluster.list_processes()
    for name in [*small_cluster.server_names, "controller0", "agent0"]:
        os.kill(processes[name]["pid"], signal.SIGHUP)
    time.sleep(0.5)
    assert small_cluster.list_processes() == processes
    small_cluster.attach_new_volume("data", "1M")


def test_replacement_of_a_lost_disk_waits_for_its_running_repair(start_cluster):
    cluster = start_cluster(server_count=4, disks_per_server=1, agent_count=1,
                            settings={"server.repair_bytes_per_second": "2M"})
    uri = cluster.attach_new_volume("data", 12 * MIB, "--stripe-width", 3)["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 12 * MIB)
    cluster.detach_volume("data")
    disk = cluster.get_volume_status("data")["columns"][0]["disks"][0]
    cluster.inject_fault("kill", disk["name"].split("/")[0])
    cluster.run_command("disk", "declare-lost", disk["id"], "--yes")
    wait_until(lambda: disk["id"] not in str(cluster.get_volume_status("data")["columns"]),
               "the disk has left its column")
    cluster.run_command("disk", "replace", disk["id"], "--yes")
    assert cluster.get_cluster_status()["degraded_column_count"] == 0


def test_upgrade_procedure_names_every_packaged_service():
    source_directory = Path(__file__).parents[2]
    manual = (source_directory / "docs/operations.md").read_text()
    procedure = manual.split("\n## Upgrading\n")[1].split("```console")[0]
    names = [path.stem for path in source_directory.glob("packaging/*/*.service")]
    assert names and [name for name in names if name not in procedure] == []


def test_status_is_ok_beside_a_deletion(small_cluster, etcd_gate):
    small_cluster.run_command("volume", "create", "data", "--size", MIB)
    with etcd_gate.hold_next(LIST_PATH, holds_response=True, key="disks/") as hold:
        status = CommandLine(etcd_gate.config_path).start_command("status")
        hold.wait_until_reached()
        small_cluster.run_command("volume", "delete", "data", "--yes")
    assert status.wait_for_result()["problems"] == []


def test_scrub_covers_only_the_volumes_of_its_start(small_cluster, etcd_gate):
    small_cluster.run_command("volume", "create", "old", "--size", MIB)
    with etcd_gate.hold_next(LIST_PATH, holds_response=True, key="volumes/") as hold:
        scrub = CommandLine(etcd_gate.config_path).start_command("scrub")
        hold.wait_until_reached()
        small_cluster.run_command("volume", "create", "new", "--size", MIB)
        small_cluster.run_command("volume", "delete", "old", "--yes")
    assert scrub.wait_for_result()["replica_count"] == 0


def test_replacement_that_needs_a_disk_in_maintenance_is_refused(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "volume", "--size", "4M")
    cluster.run_command("server", "maintenance", "enter", "server0")
    replacement = ("disk", "replace", "server0/disk0", "--yes")
    new_disk = ("--with", cluster.directory / "new.img", "--size", "1G")
    assert "maintenance exit server0" in cluster.run_refused_command(*replacement, *new_disk)
    assert len(cluster.list_disks()) == 3

    cluster.run_command("disk", "add", "server0", *new_disk[1:])
    assert "maintenance exit" in cluster.run_refused_command(*replacement)
    cluster.run_command("server", "maintenance", "exit", "server0")
    cluster.run_command(*replacement)


def test_replacement_of_a_lost_disk_in_maintenance_is_refused(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "volume", "--size", "4M")
    cluster.run_command("server", "maintenance", "enter", "server0")
    disk_id = cluster.wait_for_disk("server0/disk0", "up")["id"]
    cluster.run_command("disk", "declare-lost", disk_id, "--yes")
    wait_until(
        lambda: all(len(column["disks"]) == 2
                    for column in cluster.get_volume_status("volume")["columns"]),
        "the disk has left its columns",
    )
    assert "maintenance exit server0" in cluster.run_refused_command(
        "disk", "replace", disk_id, "--yes", "--with", cluster.directory / "new.img", "--size", "1G"
    )
    assert "add a disk first" in cluster.run_refused_command("disk", "drain", "server1/disk0")
