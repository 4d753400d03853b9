"""Operator scenarios of docs/operations.md that concern disks and servers."""

import time

from support.block_io import open_export, verify_pattern, write_pattern
from support.disk_images import find_copies, flip_bit, get_marker, read_disk
from support.polling import wait_until
from support.qemu_load import QemuLoad
from support.units import MIB

SMALL_EXTENTS = {"server.extent_blocks": "128"}


def fill_volume(cluster, name, size, *options):
    uri = cluster.attach_new_volume(name, size, *options)["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, size)
    cluster.detach_volume(name)


def verify_volume(cluster, name, size):
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        verify_pattern(handle, 1, size)


def wait_for_health(cluster):
    def is_settled():
        status = cluster.get_cluster_status()
        return (status["health"], status["moving_column_count"]) == ("ok", 0)

    wait_until(is_settled, "the cluster is healthy and moves nothing", interval_seconds=0.2)


def test_disk_replacement_under_load(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, settings=SMALL_EXTENTS)
    fill_volume(cluster, "cold", 32 * MIB)
    old_id = cluster.get_disk("server0/disk0", "up")["id"]
    new_path = cluster.get_disk_path("server0/new")
    assert "--yes" in cluster.run_refused_command("disk", "replace", old_id)
    assert "failure domains" in cluster.run_refused_command("disk", "replace", old_id, "--yes")

    with QemuLoad(cluster.attach_new_volume("hot", "16M")["uri"], 16 * MIB) as load:
        load.wait_for_progress()
        replacement = cluster.start_command(
            "disk", "replace", "server0/disk0", "--with", new_path, "--size", "1G", "--yes"
        )
        while replacement.is_running():
            load.wait_for_progress()
        new_id = replacement.wait_for_result()["new_id"]
    assert cluster.get_disk("server0/disk0", "lost")["id"] == old_id

    # The server remembers the added disk, which alone has the data once the others are down.
    cluster.inject_fault("kill", "server0")
    cluster.inject_fault("restart", "server0")
    assert cluster.wait_for_disk("server0/new", "up")["id"] == new_id
    wait_for_health(cluster)
    uri = cluster.run_command("volume", "attach", "cold")["uri"]
    cluster.inject_fault("kill", "server1")
    with open_export(uri) as handle:
        verify_pattern(handle, 1, 32 * MIB)
    assert cluster.run_command("scrub", "cold", "--disk", new_id)["repaired_block_count"] == 0


def test_replacement_of_a_dead_disk(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, settings=SMALL_EXTENTS)
    fill_volume(cluster, "volume", 16 * MIB)
    cluster.inject_fault("kill", "server2")
    cluster.inject_fault("wipe", "server2")
    cluster.inject_fault("restart", "server2")
    old_id = cluster.wait_for_disk("server2/disk0", "missing")["id"]
    assert cluster.run_command("disk", "replace", "server2/disk0", "--yes")["id"] == old_id
    assert cluster.get_cluster_status()["degraded_column_count"] == 0
    assert cluster.get_disk("server2/disk0", "up")["used_bytes"] >= 16 * MIB
    verify_volume(cluster, "volume", 16 * MIB)


def test_disk_add_refuses_bad_input(cluster):
    foreign_path = cluster.directory / "foreign.img"
    content = b"data of something else".ljust(128 * MIB, b"\0")
    foreign_path.write_bytes(content)
    for arguments, message in [
        (["server0", foreign_path], "holds other data"),
        (["server0", cluster.directory / "missing.img"], "missing.img"),
        (["server0", "relative.img"], "absolute path"),
        (["server9", foreign_path], "no disk is registered"),
        (["server0", foreign_path, "--name", "disk0"], "exists and works"),
        (["server0", foreign_path, "--name", "../name"], "invalid disk name"),
        (["server0", cluster.get_disk_path("server1/disk0"), "--name", "other"], "in use"),
    ]:
        assert message in cluster.run_refused_command("disk", "add", *arguments)
    assert foreign_path.read_bytes() == content
    assert len(cluster.list_disks()) == len(cluster.disk_names)


def test_drain_can_be_cancelled_and_completed(start_cluster):
    cluster = start_cluster(settings=SMALL_EXTENTS)
    fill_volume(cluster, "volume", 32 * MIB)
    cluster.inject_fault("kill", "controller0")
    assert cluster.run_command("disk", "drain", "--server", "server0")["column_count"] > 0
    assert cluster.get_cluster_status()["draining_disk_count"] == 2
    assert "failure domains" in cluster.run_refused_command("disk", "drain", "--server", "server1")
    cluster.run_command("disk", "drain", "server0/disk1", "--cancel")
    cluster.inject_fault("restart", "controller0")

    cluster.run_command("disk", "drain", "server0/disk0", "--wait")
    wait_until(lambda: cluster.get_disk("server0/disk0", "up")["used_bytes"] == 0, "it is empty")
    assert cluster.get_disk("server0/disk0", "up")["mode"] == "draining"
    assert cluster.get_disk("server0/disk1", "up")["column_count"] >= 3
    verify_volume(cluster, "volume", 32 * MIB)


def test_interrupted_rebalance(start_cluster):
    settings = {"controller.rebalance_interval": "500ms", "server.repair_bytes_per_second": "16M"}
    cluster = start_cluster(
        server_count=3, disks_per_server=1, disk_size="256M", settings=SMALL_EXTENTS | settings
    )
    names = [f"volume{index}" for index in range(9)]
    for name in names:
        fill_volume(cluster, name, 4 * MIB)
    for server in cluster.server_names:
        cluster.run_command(
            "disk", "add", server, cluster.get_disk_path(f"{server}/large"), "--size", "512M"
        )

    for process_name in ["controller0", "server1"]:
        wait_until(lambda: cluster.get_cluster_status()["moving_column_count"], "columns move")
        cluster.inject_fault("kill", process_name)
        cluster.inject_fault("restart", process_name)

    def is_balanced():
        space = cluster.run_command("df", "--by", "disk")
        deviations = [disk["fill_percent"] / space["fill_percent"] - 1 for disk in space["groups"]]
        return len(deviations) == 6 and max(map(abs, deviations)) <= 0.1

    wait_until(is_balanced, "every disk is within 10% of the mean fill", interval_seconds=0.2)
    wait_for_health(cluster)
    columns = [cluster.get_volume_status(name)["columns"] for name in names]
    time.sleep(3)
    assert [cluster.get_volume_status(name)["columns"] for name in names] == columns
    for name in names:
        verify_volume(cluster, name, 4 * MIB)


def test_scrub_repairs_one_copy_and_reports_three(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="256M")
    fill_volume(cluster, "volume", 4 * MIB)
    fill_marker = get_marker(1, MIB)
    copies = find_copies(cluster, fill_marker)
    assert len(copies) == 3
    assert cluster.run_command("scrub")["repaired_block_count"] == 0

    flip_bit(cluster, "server1/disk0", copies["server1/disk0"][0])
    report = cluster.run_command("scrub", "volume")
    assert (report["scrubbed_replica_count"], report["repaired_block_count"]) == (3, 1)
    assert read_disk(cluster, "server1/disk0", copies["server1/disk0"][0]) == fill_marker

    for disk_name, offsets in copies.items():
        flip_bit(cluster, disk_name, offsets[0])
    exit_status, stdout, _ = cluster.start_command("scrub").wait_for_output()
    assert exit_status == 1 and '"volume"' in stdout
    assert "damaged_range" in [item["code"] for item in cluster.get_cluster_status()["problems"]]
    assert "does not exist" in cluster.run_refused_command("scrub", "other")


def test_maintenance_keeps_a_stopped_server(start_cluster):
    settings = {"controller.lost_grace_period": "1s", "controller.missing_timeout": "1s"}
    cluster = start_cluster(disks_per_server=1, settings=settings)
    fill_volume(cluster, "volume", 4 * MIB)
    columns = cluster.get_volume_status("volume")["columns"]
    assert cluster.run_command("server", "ok-to-stop", "server0")["ok_to_stop"]
    assert cluster.start_command("server", "ok-to-stop", "server0", "server1").wait_for_output()[0]

    cluster.run_command("server", "maintenance", "enter", "server0")
    assert "server0/disk0" in cluster.run_refused_command(
        "server", "maintenance", "enter", "server1"
    )
    cluster.terminate_process("server0")
    time.sleep(4)
    assert cluster.get_volume_status("volume")["columns"] == columns

    cluster.inject_fault("restart", "server0")
    assert cluster.wait_for_disk("server0/disk0", "up")["mode"] == "maintenance"
    cluster.run_command("server", "maintenance", "exit", "server0")
    assert cluster.run_command("server", "ok-to-stop", "server1", "--wait", "1min")["ok_to_stop"]
    wait_for_health(cluster)
