"""Passes that rewrite the directories of many snapshots of a thin volume."""

import nbd
import pytest

from support.block_io import open_export, write_pattern
from support.polling import wait_until
from support.units import GIB, KIB, MIB

VOLUME_BYTES = 128 * GIB


def start_small_cluster(start_cluster, disk_size):
    return start_cluster(server_count=3, disks_per_server=1, disk_size=disk_size, agent_count=1,
                         settings={"server.extent_blocks": "128",
                                   "agent.undurable_bytes_max": "32M",
                                   "agent.space_slack_bytes": "4M"})


def change_map_pages(handle, first_offset):
    sector = nbd.Buffer.from_bytearray(bytearray(b"\1" * 512))
    for offset in range(first_offset, VOLUME_BYTES, 16 * MIB):
        handle.aio_pwrite(sector, offset, completion=lambda error: 1)
        while handle.aio_in_flight() > (64 if offset < VOLUME_BYTES - 16 * MIB else 0):
            handle.poll(-1)


def create_snapshots(cluster, handle, name, are_distinct=False):
    """Their directories take tens of megabytes. With `are_distinct`, they share no section."""
    for index in range(100):
        if index < 3:
            change_map_pages(handle, GIB + index * MIB)
        elif are_distinct:
            for offset in range(GIB + index * 16 * MIB, VOLUME_BYTES, 4 * GIB):
                handle.pwrite(b"\2" * 512, offset)
        cluster.run_command("snapshot", "create", f"{name}@snapshot{index}")


def fill_cluster(cluster, handle, writable_bytes):
    offset = 0
    while cluster.run_command("df")["writable_bytes"] > writable_bytes:
        write_pattern(handle, 1, 2 * MIB, start=offset)
        cluster.run_command("volume", "sync", "neighbour")
        offset += 2 * MIB


def test_flatten_waits_until_the_directories_fit(start_cluster):
    cluster = start_small_cluster(start_cluster, "128M")
    with open_export(cluster.attach_new_volume("template", VOLUME_BYTES)["uri"]) as handle:
        write_pattern(handle, 1, 4 * MIB)
    cluster.detach_volume("template")
    cluster.run_command("snapshot", "create", "template@base")
    cluster.run_command("volume", "clone", "template@base", "clone")
    with open_export(cluster.run_command("volume", "attach", "clone")["uri"]) as handle:
        create_snapshots(cluster, handle, "clone", are_distinct=True)
    with open_export(cluster.attach_new_volume("neighbour", GIB)["uri"]) as handle:
        fill_cluster(cluster, handle, 12 * MIB)
        cluster.start_command("volume", "flatten", "clone").wait_for_output(5)
        assert all(disk["used_bytes"] < 0.97 * disk["capacity_bytes"]
                   for disk in cluster.list_disks())
        write_pattern(handle, 2, MIB)
        cluster.run_command("volume", "sync", "neighbour")


@pytest.mark.parametrize("is_full", [False, True])
def test_deletion_frees_space_beside_many_snapshots(start_cluster, is_full):
    cluster = start_small_cluster(start_cluster, "256M")
    with open_export(cluster.attach_new_volume("data", VOLUME_BYTES)["uri"]) as handle:
        write_pattern(handle, 1, 32 * MIB)
        cluster.run_command("snapshot", "create", "data@old")
        for offset in range(0, 32 * MIB, 128 * KIB):
            handle.trim(112 * KIB, offset)
        create_snapshots(cluster, handle, "data")
    if is_full:
        with open_export(cluster.attach_new_volume("neighbour", GIB)["uri"]) as handle:
            fill_cluster(cluster, handle, 12 * MIB)
    stored_bytes = cluster.get_volume_status("data")["stored_bytes"]
    cluster.run_command("snapshot", "delete", "data@old", "--yes")

    def is_freed():
        return cluster.get_volume_status("data")["stored_bytes"] < stored_bytes - 16 * MIB

    wait_until(is_freed, "the space is freed", 10 if is_full else 60, 0.5)


def test_sweep_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1,
                            settings={"agent.memory_limit": "8M"})
    with open_export(cluster.attach_new_volume("data", VOLUME_BYTES)["uri"]) as handle:
        for index in range(48):
            change_map_pages(handle, 0)
            cluster.run_command("snapshot", "create", f"data@snapshot{index}")

    def get_checkpoint_count():
        return cluster.get_volume_status("data")["checkpoint_count"]

    initial_bytes = cluster.get_resident_bytes("agent0", "VmHWM")
    initial_count = get_checkpoint_count()
    cluster.run_command("snapshot", "delete", "data@snapshot0", "--yes")
    # One checkpoint saves the deletion, and the next follows the sweep's reference scan.
    wait_until(lambda: get_checkpoint_count() >= initial_count + 2, "the scan has ended", 120)
    assert cluster.get_resident_bytes("agent0", "VmHWM") - initial_bytes <= 8 * MIB
