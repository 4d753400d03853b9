"""`volume salvage` of a volume whose checkpoint directory has blocks without a valid copy."""

import json

import pytest

from support.block_io import make_pattern, open_export, run_tool, verify_pattern, write_pattern
from support.command_line import get_binary_path
from support.disk_images import find_copies, flip_bit
from support.units import GIB, KIB, MIB

BLOCK_BYTES = 4 * KIB
PAGE_BYTES = 16 * MIB
# Cleaning would move data out of the log.
NO_CLEANING = {"agent.idle_space_ratio": "100", "agent.busy_space_ratio": "100"}
SETTINGS = NO_CLEANING | {"server.extent_blocks": "64"}
CLUSTER_OPTIONS = {"server_count": 3, "disks_per_server": 1, "disk_size": "512M", "agent_count": 1}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**CLUSTER_OPTIONS, settings=SETTINGS)


def damage_directory(cluster, block_indexes):
    """Damages these blocks of the first record of every stored directory, on all disks."""
    copies = find_copies(cluster, b"FDIR")
    assert len(copies) == 3
    for disk_name, offsets in copies.items():
        for offset in filter(lambda offset: offset % BLOCK_BYTES == 0, offsets):
            for index in block_indexes:
                flip_bit(cluster, disk_name, offset + index * BLOCK_BYTES + 20)
    assert "salvage" in cluster.run_refused_command("volume", "attach", "volume")


def verify_intact_or_missing(handle, report, offset, content):
    expected = bytearray(content)
    for missing in report["missing_ranges"]:
        start = max(missing["offset"] - offset, 0)
        end = min(missing["offset"] + missing["size"] - offset, len(expected))
        if start < end:
            expected[start:end] = bytes(end - start)
    matches = handle.pread(len(expected), offset) == expected
    assert matches, f"offset={offset} is neither intact nor reported as missing"


def salvage_without_directory(cluster):
    exit_status, output, _ = cluster.start_command(
        "volume", "salvage", "volume", "copy").wait_for_output()
    report = json.loads(output)
    assert (exit_status, report["directory_lost"]) == (1, True)
    assert "obsolete" in report["error"]
    return report


def salvage_two_generations_without_directory(cluster):
    cluster.run_command("volume", "create", "volume", "--size", "64M", "--iops-limit", 5000)
    for seed, size in [(1, 8 * MIB), (2, 2 * MIB)]:
        with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
            write_pattern(handle, seed, size)
        cluster.detach_volume("volume")
    damage_directory(cluster, [0])
    return salvage_without_directory(cluster)


def test_damaged_rows_cost_only_their_pages_and_extents(cluster):
    # The directory has 3 blocks of extent rows and 6 of page rows.
    offsets = range(0, 1500 * PAGE_BYTES, PAGE_BYTES)
    with open_export(cluster.attach_new_volume("volume", offsets.stop)["uri"]) as handle:
        for offset in offsets:
            handle.pwrite(make_pattern(1, offset, 64 * KIB), offset)
    cluster.detach_volume("volume")
    damage_directory(cluster, [1, 6])

    report = cluster.run_command("volume", "salvage", "volume", "copy")
    assert (report["directory_lost"], report["log_truncated"]) == (False, False)
    assert len(offsets) / 3 < report["copied_bytes"] / (64 * KIB) < len(offsets)
    with open_export(cluster.run_command("volume", "attach", "copy")["uri"]) as handle:
        for offset in offsets:
            verify_intact_or_missing(handle, report, offset, make_pattern(1, offset, 64 * KIB))


def test_log_of_all_generations_replaces_a_lost_directory(start_cluster):
    # Without recent writes, the cleaner limits garbage per live byte to the free fraction of the
    # disks' file system, despite NO_CLEANING. The unused blocks of closed extents are garbage.
    cluster = start_cluster(**CLUSTER_OPTIONS, settings=SETTINGS | {"agent.idle_delay": "600s"},
                            parent_directory="/dev/shm")
    uri = cluster.attach_new_volume(
        "volume", "64M", "--iops-limit", 5000, "--flush-mode", "durable")["uri"]
    content = b"".join(make_pattern(1, offset) for offset in range(0, 8 * MIB, MIB))
    entry_bytes = 32 * KIB  # Seven log entries fill 63 of the 64 blocks of an extent.
    with open_export(uri) as handle:
        for offset in range(0, len(content), entry_bytes):
            handle.pwrite(content[offset:offset + entry_bytes], offset)
            handle.flush()
    cluster.detach_volume("volume")
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        write_pattern(handle, 2, 2 * MIB)
    assert cluster.get_volume_status("volume")["cleaned_bytes"] == 0
    cluster.detach_volume("volume")
    damage_directory(cluster, [0])

    report = salvage_without_directory(cluster)
    assert report["missing_ranges"] == [{"offset": 8 * MIB, "size": 56 * MIB}]
    assert cluster.get_volume_status("copy")["iops_limit"] == 5000
    with open_export(cluster.run_command("volume", "attach", "copy")["uri"]) as handle:
        verify_pattern(handle, 2, 2 * MIB)
        verify_pattern(handle, 1, 6 * MIB, start=2 * MIB)


def test_writes_that_span_extents_are_salvaged_or_reported_without_a_directory(cluster):
    report = salvage_two_generations_without_directory(cluster)
    with open_export(cluster.run_command("volume", "attach", "copy")["uri"]) as handle:
        verify_pattern(handle, 2, 2 * MIB)
        for offset in range(2 * MIB, 8 * MIB, MIB):
            verify_intact_or_missing(handle, report, offset, make_pattern(1, offset))


def test_missing_ranges_span_several_replies(cluster):
    uri = cluster.attach_new_volume("volume", "4G")["uri"]
    run_tool(get_binary_path(), "bench", uri, "--sizes", 512, "--alignment", "1K", "--depth", 256,
             "--bytes", 140_000 * 512, "--yes")
    cluster.detach_volume("volume")
    damage_directory(cluster, [0])

    report = salvage_without_directory(cluster)
    ranges = report["missing_ranges"]
    assert len(ranges) > 2 * 65536
    assert all(first["offset"] + first["size"] < second["offset"]
               for first, second in zip(ranges, ranges[1:]))
    assert sum(missing["size"] for missing in ranges) + report["copied_bytes"] == 4 * GIB
