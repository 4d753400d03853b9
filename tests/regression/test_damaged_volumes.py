"""Salvage, scrub and the reports of damage."""

import contextlib
import json
import os
import signal
import time

import nbd
import pytest

from support.block_io import make_pattern, open_export, run_tool, verify_pattern, write_pattern
from support.command_line import CommandLine
from support.disk_images import find_copies, flip_bit, get_marker
from support.etcd_gate import READ_PATH
from support.images import start_piped_command
from support.known_bugs import check_promise
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import KIB, MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1, disk_size="512M", agent_count=1,
                         settings={"server.extent_blocks": "256"})


def write_volume(cluster, size, seed=1, name="data"):
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        write_pattern(handle, seed, size)
    cluster.detach_volume(name)


def create_volume(cluster, size, *options):
    cluster.run_command("volume", "create", "data", "--size", size, *options)
    write_volume(cluster, size)


def verify_volume(cluster, name, size, start=0):
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        verify_pattern(handle, 1, size, start)


def damage_all_copies(cluster, marker, alignment=1):
    copies = find_copies(cluster, marker)
    assert len(copies) == 3
    for disk_name, offsets in copies.items():
        for offset in filter(lambda offset: offset % alignment == 0, offsets):
            flip_bit(cluster, disk_name, offset)


def list_problem_codes(cluster):
    return [problem["code"] for problem in cluster.get_cluster_status()["problems"]]


def destroy_disks(cluster, server_names):
    for fault in ("kill", "wipe", "restart"):
        cluster.inject_faults(fault, server_names)


def test_salvage_continues_after_unreadable_map_pages(cluster):
    create_volume(cluster, 48 * MIB)
    damage_all_copies(cluster, b"FMAP", alignment=4 * KIB)
    report = cluster.run_command("volume", "salvage", "data", "copy")
    last_range = report["missing_ranges"][-1]
    assert last_range["offset"] + last_range["size"] > 16 * MIB


def test_salvage_copies_from_a_last_member_that_has_restarted(cluster):
    create_volume(cluster, 4 * MIB)
    destroy_disks(cluster, ["server0", "server1"])
    cluster.inject_fault("restart", "server2")
    assert cluster.run_command("volume", "salvage", "data", "copy")["log_truncated"]
    verify_volume(cluster, "copy", 4 * MIB)


def test_salvage_copies_from_a_last_member_that_is_absent(cluster):
    create_volume(cluster, 4 * MIB)
    cluster.inject_fault("kill", "server2")
    write_volume(cluster, MIB, seed=2)
    destroy_disks(cluster, ["server0", "server1"])
    cluster.inject_fault("restart", "server2")
    assert cluster.run_command("volume", "salvage", "data", "copy")["log_truncated"]
    verify_volume(cluster, "copy", 4 * MIB)


def test_salvage_from_an_absent_member_stays_doubtful_when_the_others_return(start_cluster):
    cluster = start_cluster(server_count=6, disks_per_server=1, disk_size="512M", agent_count=1)
    create_volume(cluster, 4 * MIB, "--stripe-width", 3)
    absent_name, *other_names = [disk["name"].split("/")[0] for disk in
                                 cluster.get_volume_status("data")["columns"][0]["disks"]]
    cluster.inject_fault("kill", absent_name)
    write_volume(cluster, 4 * MIB, seed=2)
    cluster.inject_faults("kill", other_names)
    cluster.inject_fault("restart", absent_name)
    for name in other_names:
        cluster.wait_for_disk(f"{name}/disk0", "missing")
    salvage = cluster.start_command("volume", "salvage", "data", "copy")
    time.sleep(13)  # Between the end of the fence round and the end of the listing round.
    cluster.inject_faults("restart", other_names)
    if not salvage.wait_for_result()["log_truncated"]:
        with open_export(cluster.run_command("volume", "attach", "copy")["uri"]) as handle:
            verify_pattern(handle, 2, 4 * MIB)


def test_salvage_waits_for_servers_that_restart(cluster):
    cluster.run_command("volume", "create", "data", "--size", 8 * MIB)
    content = bytes(range(256)) * 16
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        for offset in reversed(range(0, 8 * MIB, len(content))):
            handle.pwrite(content, offset)
    cluster.detach_volume("data")
    cluster.inject_faults("slow", cluster.disk_names, "--delay-ms", 200)
    salvage = cluster.start_command("volume", "salvage", "data", "copy")
    wait_until(lambda: any(volume["name"] == "copy" for volume in cluster.run_command(
        "volume", "list")) and cluster.get_volume_status("copy")["written_bytes"], "it has copied")
    cluster.inject_faults("kill", cluster.server_names)
    time.sleep(1)
    cluster.inject_faults("restart", cluster.server_names)
    assert salvage.wait_for_result()["missing_ranges"] == []


def start_slow_salvage(cluster):
    cluster.run_command("volume", "create", "data", "--size", 8 * MIB)
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        for offset in reversed(range(0, 8 * MIB, 4 * KIB)):
            handle.pwrite(make_pattern(1, 0, 4 * KIB), offset)
    cluster.detach_volume("data")
    cluster.inject_faults("slow", cluster.disk_names, "--delay-ms", 200)
    salvage = cluster.start_command("volume", "salvage", "data", "copy")
    wait_until(lambda: "copy" in list_volume_names(cluster)
               and cluster.get_volume_status("copy")["written_bytes"], "it has copied")
    return salvage


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.run_command("volume", "list")]


def test_interrupted_salvage_leaves_a_marked_destination(cluster):
    salvage = start_slow_salvage(cluster)
    cluster.inject_faults("pause", cluster.server_names)
    salvage.kill()
    assert salvage.wait_for_output()[0] != 0
    cluster.inject_faults("resume", cluster.server_names)
    cluster.inject_fault("heal")
    assert cluster.get_volume_status("copy")["importing"]
    wait_until(lambda: cluster.get_volume_status("copy")["state"] != "attached", "the agent ends")
    assert "incomplete import or salvage" in cluster.run_refused_command("volume", "attach", "copy")
    cluster.run_command("volume", "delete", "copy", "--yes")
    cluster.run_command("volume", "salvage", "data", "copy")
    assert not cluster.get_volume_status("copy")["importing"]


def test_destination_is_marked_before_the_agent_starts_the_salvage(small_cluster, etcd_gate):
    cluster = small_cluster
    create_volume(cluster, 4 * MIB)
    # The second read of the destination follows its creation.
    with etcd_gate.hold_next(READ_PATH, key="volumes/copy", skip_count=1) as hold:
        salvage = CommandLine(etcd_gate.config_path).start_command(
            "volume", "salvage", "data", "copy")
        hold.wait_until_reached()
        salvage.kill()
        salvage.wait_for_output()
    assert cluster.get_volume_status("copy")["importing"]
    cluster.run_command("volume", "salvage", "data", "copy")
    verify_volume(cluster, "copy", 4 * MIB)


def create_volume_with_damaged_blocks(cluster, block_indexes):
    cluster.run_command("volume", "create", "data", "--size", MIB)
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        handle.pwrite(make_pattern(1, 0, 64 * KIB), 0)
    cluster.detach_volume("data")
    damage_blocks(cluster, block_indexes)


def damage_blocks(cluster, block_indexes):
    """Damages block `block_indexes[index]` of a 64 KiB write on disk `index`."""
    copies = find_copies(cluster, get_marker(1, 0))
    for disk_name, block_index in zip(cluster.disk_names, block_indexes):
        for offset in copies[disk_name]:
            flip_bit(cluster, disk_name, offset + block_index * 4 * KIB)


def verify_damaged_write(uri):
    with open_export(uri) as handle:
        matches = handle.pread(64 * KIB, 0) == make_pattern(1, 0, 64 * KIB)
        assert matches


def test_read_combines_the_valid_blocks_of_damaged_replicas(cluster):
    create_volume_with_damaged_blocks(cluster, [1, 2, 3])
    verify_damaged_write(cluster.run_command("volume", "attach", "data")["uri"])


@pytest.mark.parametrize("name", ["data", "copy"])
def test_recovery_combines_the_valid_blocks_of_damaged_replicas(start_cluster, name):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="512M", agent_count=1,
                            settings={"agent.idle_delay": "1h"})
    cluster.run_command("volume", "create", "data", "--size", MIB)
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        handle.pwrite(make_pattern(1, 0, 64 * KIB), 0)
    cluster.run_command("volume", "sync", "data")
    cluster.inject_fault("power-loss", "agent0")
    damage_blocks(cluster, [1, 2, 3])
    cluster.inject_fault("restart", "agent0")
    if name == "copy":
        assert not cluster.run_command("volume", "salvage", "data", name)["log_truncated"]
    exit_status, output, error = cluster.start_command("volume", "attach", name).wait_for_output()
    assert exit_status == 0, f"the attach failed: {output} {error}"
    verify_damaged_write(json.loads(output)["uri"])


def start_cluster_with_slow_repair(start_cluster, stored_bytes):
    """The repair of an extent, and the copy of the column, take a second per MiB."""
    cluster = start_cluster(server_count=4, disks_per_server=1, disk_size="512M", agent_count=1,
                            settings={"agent.idle_delay": "1h",
                                      "server.repair_bytes_per_second": "1M"})
    cluster.run_command("volume", "create", "data", "--size", 64 * MIB, "--stripe-width", 3,
                        "--flush-mode", "durable")
    write_volume(cluster, stored_bytes, seed=2)
    return cluster


def list_member_names(cluster, state):
    disks = cluster.run_command("volume", "status", "data")["columns"][0]["disks"]
    return [disk["name"] for disk in disks if disk["state"] == state]


def start_move(cluster):
    cluster.run_command("disk", "drain", list_member_names(cluster, "active")[0])
    wait_until(lambda: list_member_names(cluster, "joining"), "a member joins")


def damage_last_log_entry(cluster, block_indexes, preceding_mib=0):
    """Saves a write, fails the host, and damages one of the write's blocks per active member."""
    agent_pid = cluster.list_processes()["agent0"]["pid"]
    handle = nbd.NBD()
    handle.connect_uri(cluster.run_command("volume", "attach", "data")["uri"])
    for _ in range(preceding_mib):
        handle.pwrite(make_pattern(3, MIB, MIB), MIB, nbd.CMD_FLAG_FUA)
    handle.pwrite(make_pattern(1, 0, 64 * KIB), 0, nbd.CMD_FLAG_FUA)
    # A later entry would record that this one was saved, which also reveals its loss.
    os.kill(agent_pid, signal.SIGSTOP)
    cluster.inject_fault("power-loss", "agent0")
    cluster.inject_fault("restart", "agent0")
    copies = find_copies(cluster, get_marker(1, 0))
    for disk_name, block_index in zip(list_member_names(cluster, "active"), block_indexes,
                                      strict=True):
        for offset in copies[disk_name]:
            flip_bit(cluster, disk_name, offset + block_index * 4 * KIB)


@pytest.mark.parametrize("block_indexes", [[1, 2, 3], [1, 1, 1]], ids=["distinct", "equal"])
def test_joining_member_hides_no_damage_of_the_last_log_entry(start_cluster, block_indexes):
    cluster = start_cluster_with_slow_repair(start_cluster, 64 * MIB)
    damage_last_log_entry(cluster, block_indexes)
    start_move(cluster)
    exit_status, output, error = cluster.start_command("volume", "attach", "data").wait_for_output()
    if len(set(block_indexes)) == 1:
        assert exit_status == 1 and "data_loss" in output, f"the loss is not reported: {output}"
    else:
        assert exit_status == 0, f"the attach failed: {output} {error}"
        verify_damaged_write(json.loads(output)["uri"])


def test_recovery_uses_a_log_entry_that_only_a_joining_member_has_whole(start_cluster):
    cluster = start_cluster_with_slow_repair(start_cluster, 64 * MIB)
    start_move(cluster)
    damage_last_log_entry(cluster, [1, 1, 1], preceding_mib=7)
    verify_damaged_write(cluster.run_command("volume", "attach", "data")["uri"])


def test_salvage_waits_for_a_slow_combination_of_damaged_replicas(start_cluster):
    cluster = start_cluster_with_slow_repair(start_cluster, MIB)
    damage_last_log_entry(cluster, [1, 2, 3], preceding_mib=7)
    assert not cluster.run_command("volume", "salvage", "data", "copy")["log_truncated"]
    verify_damaged_write(cluster.run_command("volume", "attach", "copy")["uri"])


def test_salvage_waits_for_a_combination_that_a_restart_has_interrupted(start_cluster):
    cluster = start_cluster_with_slow_repair(start_cluster, MIB)
    damage_last_log_entry(cluster, [1, 2, 3], preceding_mib=7)
    server_names = [name.split("/")[0] for name in list_member_names(cluster, "active")]
    salvage = cluster.start_command("volume", "salvage", "data", "copy")
    time.sleep(3)
    cluster.inject_faults("restart", server_names)
    assert not salvage.wait_for_result()["log_truncated"]


def test_old_image_hides_no_damage_of_the_last_log_entry(start_cluster):
    cluster = start_cluster_with_slow_repair(start_cluster, MIB)
    disk_name = list_member_names(cluster, "active")[0]
    path, image_path = cluster.get_disk_path(disk_name), cluster.directory / "image"
    run_tool("cp", "--sparse=always", path, image_path)
    damage_last_log_entry(cluster, [1, 1, 1])
    server_name = disk_name.split("/")[0]
    cluster.inject_fault("kill", server_name)
    image_path.replace(path)
    cluster.inject_fault("restart", server_name)
    wait_until(lambda: not {"disk_catching_up", "disk_missing"} & set(list_problem_codes(cluster)),
               f"{server_name} has caught up")
    exit_status, output, _ = cluster.start_command("volume", "attach", "data").wait_for_output()
    assert exit_status == 1 and "data_loss" in output, f"the loss is not reported: {output}"


def test_old_image_reports_a_block_that_no_other_member_can_read(cluster):
    cluster.run_command("volume", "create", "data", "--size", MIB)
    path, image_path = cluster.get_disk_path("server0/disk0"), cluster.directory / "image"
    run_tool("cp", "--sparse=always", path, image_path)
    write_volume(cluster, MIB)
    damage_all_copies(cluster, get_marker(1, 0))
    cluster.inject_fault("kill", "server0")
    image_path.replace(path)
    cluster.inject_fault("restart", "server0")
    wait_until(lambda: "damaged_range" in list_problem_codes(cluster), "the damage is reported")


@pytest.mark.parametrize("damaged_seeds", [[1, 3], [2, 3], [1], [2]], ids=str)
def test_unreadable_record_before_the_checkpoint_hides_no_loss_after_it(start_cluster,
                                                                        damaged_seeds):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="256M", agent_count=1,
                            settings={"agent.idle_delay": "100ms"})
    cluster.run_command("volume", "create", "data", "--size", MIB, "--flush-mode", "durable")
    agent_pid = cluster.list_processes()["agent0"]["pid"]
    handle = nbd.NBD()
    handle.connect_uri(cluster.run_command("volume", "attach", "data")["uri"])

    def get_checkpoint_count():
        return cluster.run_command("volume", "status", "data")["checkpoint_count"]

    checkpoint_count = get_checkpoint_count()
    for seed in (1, 2):
        handle.pwrite(make_pattern(seed, 0, 64 * KIB), 0, nbd.CMD_FLAG_FUA)
    wait_until(lambda: get_checkpoint_count() > checkpoint_count, "the idle checkpoint")
    handle.pwrite(make_pattern(3, 0, 64 * KIB), 0, nbd.CMD_FLAG_FUA)
    os.kill(agent_pid, signal.SIGSTOP)
    cluster.inject_fault("power-loss", "agent0")
    for seed in damaged_seeds:
        damage_all_copies(cluster, get_marker(seed, 0))
    cluster.inject_fault("restart", "agent0")
    report = cluster.run_command("volume", "salvage", "data", "copy")
    assert report["log_truncated"] == (3 in damaged_seeds)


def test_salvage_copies_a_sector_whose_two_blocks_are_valid_on_different_replicas(cluster):
    create_volume_with_damaged_blocks(cluster, [1, 1, 2])
    assert cluster.run_command("volume", "salvage", "data", "copy")["missing_ranges"] == []
    verify_damaged_write(cluster.run_command("volume", "attach", "copy")["uri"])


def test_scrub_combines_the_valid_blocks_of_damaged_replicas(cluster):
    create_volume_with_damaged_blocks(cluster, [1, 2, 3])
    assert cluster.run_command("scrub")["damaged_volumes"] == []
    assert all(disk["repaired_block_count"] for disk in cluster.list_disks())


def test_scrub_of_a_clone_covers_what_it_inherits(cluster):
    create_volume(cluster, 4 * MIB)
    cluster.run_command("snapshot", "create", "data@base")
    cluster.run_command("volume", "clone", "data@base", "clone")
    damage_all_copies(cluster, get_marker(1, MIB))
    exit_status, output, _ = cluster.start_command("scrub", "clone").wait_for_output()
    assert exit_status == 1 and '"data"' in output


def test_many_damaged_ranges_hide_no_other_volume(start_cluster):
    # Each damaged block costs several small transfers, which take minutes on a busy device.
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1,
                            parent_directory="/dev/shm")
    for name in ("first", "second"):
        cluster.run_command("volume", "create", name, "--size", 40 * MIB)
        write_volume(cluster, 40 * MIB, name=name)
    for disk_name in cluster.disk_names:
        cluster.inject_fault("corrupt", disk_name, "--every", 2)
    output = cluster.start_command("scrub").wait_for_output()[1]
    assert json.loads(output)["damaged_volumes"] == ["first", "second"]


def test_scrub_follows_a_replica_that_moves(start_cluster):
    cluster = start_cluster(server_count=4, disks_per_server=1, agent_count=1,
                            settings={"server.scrub_bytes_per_second": "2M"})
    create_volume(cluster, 32 * MIB)
    scrub = cluster.start_command("scrub")
    time.sleep(1)
    cluster.run_command("disk", "drain", "server0/disk0", "--wait")
    assert scrub.wait_for_result()["failures"] == []


def test_scrub_ends_when_disks_stop_responding(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1,
                            settings={"server.scrub_bytes_per_second": "1M"})
    volume_count = 10
    for index in range(volume_count):
        cluster.run_command("volume", "create", f"data{index}", "--size", MIB)
        write_volume(cluster, MIB, name=f"data{index}")
    with start_piped_command(cluster, "scrub", "--json") as scrub:
        try:
            assert b"scrubbed" in scrub.stderr.readline()
            cluster.inject_fault("stall", "server1/disk0", "--seconds", 600)
            cluster.inject_fault("pause", "server0")
            output = scrub.communicate(timeout=TIMEOUT_SECONDS)[0]
        finally:
            scrub.kill()
            cluster.inject_fault("heal")
    assert scrub.returncode == 1
    report = json.loads(output)
    assert report["scrubbed_replica_count"] >= volume_count
    disk_names = {failure.split(":")[0].split()[-1] for failure in report["failures"]}
    assert disk_names == {"server0/disk0", "server1/disk0"}


def test_status_finds_a_missing_replica_on_a_disk_with_as_many_others(cluster):
    path = cluster.get_disk_path("server0/disk0")
    cluster.run_command("volume", "create", "old", "--size", MIB)
    cluster.inject_fault("kill", "server0")
    backup_path = cluster.directory / "backup"
    run_tool("cp", "--sparse=always", path, backup_path)
    cluster.inject_fault("restart", "server0")
    cluster.wait_for_redundancy()
    cluster.run_command("volume", "delete", "old", "--yes")
    create_volume(cluster, MIB)
    cluster.inject_faults("kill", ["controller0", "server0"])
    backup_path.replace(path)
    cluster.inject_fault("restart", "server0")
    wait_until(lambda: not {"disk_catching_up", "disk_missing"} & set(list_problem_codes(cluster)),
               "server0 has caught up")
    assert cluster.start_command("server", "ok-to-stop", "server1").wait_for_output()[0] == 1


def test_overwrite_ends_the_report_of_an_unreadable_range(cluster):
    create_volume(cluster, 4 * MIB)
    damage_all_copies(cluster, get_marker(1, MIB))
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        with pytest.raises(nbd.Error):
            handle.pread(64 * KIB, MIB)
        assert "unreadable_range" in list_problem_codes(cluster)
        handle.pwrite(b"W" * 32 * KIB, MIB + 32 * KIB)
        assert "unreadable_range" in list_problem_codes(cluster)
        handle.zero(32 * KIB, MIB)
        assert "unreadable_range" not in list_problem_codes(cluster)


def test_overwrites_in_any_order_end_the_report_of_an_unreadable_range(cluster):
    create_volume(cluster, 4 * MIB)
    damage_all_copies(cluster, get_marker(1, MIB))
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        with pytest.raises(nbd.Error):
            handle.pread(64 * KIB, MIB)
        for index in (1, 2, 3, 0):
            assert "unreadable_range" in list_problem_codes(cluster)
            handle.pwrite(b"W" * 16 * KIB, MIB + index * 16 * KIB)
        assert "unreadable_range" not in list_problem_codes(cluster)


def test_damage_is_still_reported_after_a_restart(cluster):
    create_volume(cluster, 4 * MIB)
    damage_all_copies(cluster, get_marker(1, MIB))
    cluster.start_command("scrub").wait_for_output()
    assert "damaged_range" in list_problem_codes(cluster)
    for name in cluster.server_names:
        cluster.inject_fault("restart", name)
        cluster.wait_for_redundancy()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: "damaged_range" in list_problem_codes(cluster), "it is reported", 5)
    check_promise("damaged_range" in list_problem_codes(cluster), "the damage is forgotten")


def test_unreadable_snapshot_does_not_keep_the_space_of_another(cluster):
    create_volume(cluster, 16 * MIB)
    cluster.run_command("snapshot", "create", "data@damaged")
    write_volume(cluster, 16 * MIB, seed=2)
    cluster.run_command("snapshot", "create", "data@deleted")
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        handle.trim(16 * MIB, 0)
        cluster.run_command("volume", "sync", "data")
        time.sleep(2)  # A running sweep would move the pages.
        damage_all_copies(cluster, b"FMAP")
        cluster.run_command("snapshot", "delete", "data@deleted", "--yes")

        def is_freed():
            return cluster.get_volume_status("data")["used_bytes"] < 24 * MIB

        wait_until(is_freed, "the snapshot's space is freed", 10)
