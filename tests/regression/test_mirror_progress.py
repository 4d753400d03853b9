"""Mirrors on full, damaged and lost disks."""

import time

import pytest

from support.block_io import open_export, verify_pattern, write_pattern
from support.disk_images import find_copies, flip_bit, get_marker
from support.mirrors import enable_mirror, get_mirror, wait_for_copy
from support.nbd_requests import wait_for_reply
from support.polling import wait_until
from support.units import MIB

# Each bug waits indefinitely, so this timeout only bounds the duration of its test.
PROMISE_TIMEOUT_SECONDS = 15
SMALL_DISK_MIB = 96
SMALL_DISK_SETTINGS = {
    "server.extent_blocks": "128",
    "agent.undurable_bytes_max": "32M",
    "agent.space_slack_bytes": "4M",
}


@pytest.fixture
def start_sized_sites(start_cluster):
    """Takes the disk size of each site in MiB."""

    def start(primary_mib, standby_mib):
        primary, standby = (
            start_cluster(server_count=3, disks_per_server=1, disk_size=f"{size_mib}M",
                          agent_count=1, settings=SMALL_DISK_SETTINGS)
            for size_mib in (primary_mib, standby_mib))
        primary.run_command("dev", "link", standby.directory)
        return primary, standby

    return start


def check_copy_completes(primary):
    start_time = time.monotonic()
    while True:
        elapsed_seconds = time.monotonic() - start_time
        status = get_mirror(primary, "data")
        if status["lag_seconds"] is not None and status["lag_seconds"] < elapsed_seconds:
            return
        assert elapsed_seconds < PROMISE_TIMEOUT_SECONDS, f"no copy completes: {status}"
        time.sleep(0.5)


def corrupt_first_block(site, seed):
    corrupt_marker(site, get_marker(seed, 0))


def corrupt_marker(site, marker):
    copies = find_copies(site, marker)
    assert len(copies) == 3
    for disk_name, offsets in copies.items():
        for offset in offsets:
            flip_bit(site, disk_name, offset)


def lose_all_disks(site):
    disks = site.list_disks()
    for fault in ("kill", "wipe", "restart"):
        site.inject_faults(fault, site.server_names)
    for disk in disks:
        site.wait_for_disk(disk["name"], "missing")
        site.run_command("disk", "declare-lost", disk["id"], "--yes", "--allow-data-loss")


def test_hidden_snapshot_yields_its_space_to_an_unmirrored_volume(start_sized_sites):
    primary, standby = start_sized_sites(SMALL_DISK_MIB, 256)
    volume_bytes, neighbour_bytes = 28 * MIB, 36 * MIB
    with open_export(primary.attach_new_volume("data", volume_bytes)["uri"]) as handle:
        write_pattern(handle, 1, volume_bytes)
        enable_mirror(primary, "data")
        wait_for_copy(primary, "data")
        standby.inject_fault("kill", "controller0")
        write_pattern(handle, 2, volume_bytes)
    with open_export(primary.attach_new_volume("neighbour", neighbour_bytes)["uri"]) as handle:
        for offset in range(0, neighbour_bytes, MIB):
            cookie = handle.aio_pwrite(b"\1" * MIB, offset)
            while not wait_for_reply(handle, cookie, PROMISE_TIMEOUT_SECONDS):
                reason = primary.get_volume_status("neighbour")["backpressure_reason"]
                assert reason != "cluster_full", f"the write at offset={offset} waits"


def test_mirror_supersedes_a_snapshot_with_an_unreadable_block(start_sized_sites):
    primary, _ = start_sized_sites(SMALL_DISK_MIB, SMALL_DISK_MIB)
    with open_export(primary.attach_new_volume("data", "16M")["uri"]) as handle:
        write_pattern(handle, 1, 4 * MIB)
        primary.run_command("volume", "sync", "data")
        corrupt_first_block(primary, 1)
        enable_mirror(primary, "data")
        wait_until(lambda: "valid copy" in (get_mirror(primary, "data")["last_error"] or ""),
                   "the mirror reports the damage")
        write_pattern(handle, 2, MIB)
        check_copy_completes(primary)


def test_full_copy_replaces_an_abandoned_transfer(start_sized_sites):
    primary, standby = start_sized_sites(256, 64)
    live_bytes, temporary_bytes = 12 * MIB, 64 * MIB
    with open_export(primary.attach_new_volume("data", "128M")["uri"]) as handle:
        write_pattern(handle, 1, live_bytes)
        enable_mirror(primary, "data")
        wait_for_copy(primary, "data")
        primary.run_command("site", "set", "remote", "--bandwidth-limit", "4MB")
        primary.inject_fault("kill", "controller0")  # One round gets all temporary data.
        write_pattern(handle, 2, temporary_bytes, start=live_bytes)
        primary.inject_fault("restart", "controller0")
        wait_until(
            lambda: standby.get_volume_status("data")["backpressure_reason"] == "cluster_full",
            "the transfer has filled the standby", interval_seconds=0.5)
        handle.trim(temporary_bytes, live_bytes)
    primary.run_command("site", "set", "remote", "--bandwidth-limit", "100MB")
    primary.run_command("mirror", "disable", "data", "--yes")
    # The command waits for the standby's site.
    command = primary.start_command("mirror", "enable", "data", "--site", "remote",
                                    "--interval", "1s")
    try:
        wait_until(lambda: primary.run_command("mirror", "list"), "the mirror is recorded")
        check_copy_completes(primary)
    finally:
        command.wait_for_output(0)


def test_disabling_beside_a_paused_agent_leaves_no_hidden_snapshot(start_sized_sites):
    """N1634."""
    primary, _ = start_sized_sites(SMALL_DISK_MIB, SMALL_DISK_MIB)
    volume_bytes = 16 * MIB
    with open_export(primary.attach_new_volume("data", volume_bytes)["uri"]) as handle:
        write_pattern(handle, 1, volume_bytes)
        enable_mirror(primary, "data")
        wait_for_copy(primary, "data")
        primary.inject_fault("pause", "agent0")
        time.sleep(8)  # A round sends a creation to the agent.
        primary.run_command("mirror", "disable", "data", "--yes")
        primary.inject_fault("resume", "agent0")
        time.sleep(3)  # That creation precedes the trim.
        handle.trim(volume_bytes, 0)
        handle.flush()
        wait_until(lambda: primary.get_volume_status("data")["used_bytes"] < MIB,
                   "the trim frees the space", 40, interval_seconds=0.5)


def test_mirror_of_a_volume_with_a_lost_column_is_disabled(start_sized_sites):
    primary, _ = start_sized_sites(SMALL_DISK_MIB, SMALL_DISK_MIB)
    with open_export(primary.attach_new_volume("data", "16M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    primary.detach_volume("data")
    enable_mirror(primary, "data")
    wait_for_copy(primary, "data")
    lose_all_disks(primary)
    command = primary.start_command("mirror", "disable", "data", "--yes")
    exit_status, _, stderr = command.wait_for_output(PROMISE_TIMEOUT_SECONDS)
    assert exit_status == 0, f"`mirror disable` has exit_status={exit_status}: {stderr}"
    primary.run_command("volume", "delete", "data", "--yes")


def test_standby_with_a_lost_column_is_reported_and_replaced(start_sized_sites):
    primary, standby = start_sized_sites(SMALL_DISK_MIB, SMALL_DISK_MIB)
    with open_export(primary.attach_new_volume("data", "16M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    enable_mirror(primary, "data")
    wait_for_copy(primary, "data")
    lose_all_disks(standby)
    wait_until(lambda: all(get_mirror(site, "data")["lag_seconds"] is None
                           for site in (primary, standby)), "no site reports a lag")
    standby.run_command("mirror", "disable", "data", "--yes")
    standby.run_command("volume", "delete", "data", "--yes")
    wait_for_copy(primary, "data")
    standby.run_command("mirror", "promote", "data", "--force", "--yes")
    with open_export(standby.run_command("volume", "attach", "data")["uri"]) as handle:
        verify_pattern(handle, 1, MIB)


def test_standby_with_a_lost_column_is_reported_without_its_primary(start_sized_sites):
    """N1632."""
    primary, standby = start_sized_sites(SMALL_DISK_MIB, SMALL_DISK_MIB)
    with open_export(primary.attach_new_volume("data", "16M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    enable_mirror(primary, "data")
    wait_for_copy(primary, "data")
    primary.cut_all_power()
    lose_all_disks(standby)
    wait_until(lambda: get_mirror(standby, "data")["lag_seconds"] is None, "the lag is unknown",
               PROMISE_TIMEOUT_SECONDS)
    assert "has lost a column" in get_mirror(standby, "data")["last_error"]
    for options in (["--yes"], ["--force", "--yes"]):
        message = standby.run_refused_command("mirror", "promote", "data", *options)
        assert "`firn mirror disable data`" in message
        status = get_mirror(standby, "data")
        assert (status["state"], status["lag_seconds"]) == ("standby", None)
    standby.run_command("mirror", "disable", "data", "--yes")
    standby.run_command("volume", "delete", "data", "--yes")


def test_mirror_of_a_volume_with_a_damaged_log_is_disabled(start_sized_sites):
    primary, standby = start_sized_sites(SMALL_DISK_MIB, SMALL_DISK_MIB)
    with open_export(primary.attach_new_volume("data", "16M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
        enable_mirror(primary, "data")
        wait_for_copy(primary, "data")
        standby.inject_fault("kill", "controller0")  # No checkpoint follows the next writes.
        for seed in (2, 3, 4):
            write_pattern(handle, seed, 4096)
            primary.run_command("volume", "sync", "data")
        primary.inject_fault("power-loss", "agent0")
    corrupt_first_block(primary, 2)
    primary.inject_fault("restart", "agent0")
    assert "salvage" in primary.run_refused_command("volume", "attach", "data")
    primary.run_command("volume", "detach", "data")
    primary.run_command("mirror", "disable", "data", "--yes")
    primary.run_command("volume", "delete", "data", "--yes")


def test_standby_with_a_damaged_log_is_promoted(start_sized_sites):
    primary, standby = start_sized_sites(SMALL_DISK_MIB, SMALL_DISK_MIB)
    with open_export(primary.attach_new_volume("data", "64M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
        enable_mirror(primary, "data")
        wait_for_copy(primary, "data")
        primary.run_command("site", "set", "remote", "--bandwidth-limit", "64K")
        primary.inject_fault("kill", "controller0")
        write_pattern(handle, 2, 8 * MIB)
    # Only the first chunk is sent without a delay.
    primary.inject_fault("restart", "controller0")
    wait_until(lambda: standby.get_volume_status("data")["written_bytes"] >= 2 * MIB, "a chunk")
    standby.run_command("volume", "sync", "data")
    primary.cut_all_power()
    standby.inject_fault("power-loss", "agent0")
    corrupt_first_block(standby, 2)
    standby.inject_fault("restart", "agent0")
    standby.run_command("mirror", "promote", "data", "--force", "--yes")
    with open_export(standby.run_command("volume", "attach", "data")["uri"]) as handle:
        verify_pattern(handle, 1, MIB)


def test_standby_with_a_damaged_directory_is_disabled(start_sized_sites):
    primary, standby = start_sized_sites(SMALL_DISK_MIB, SMALL_DISK_MIB)
    with open_export(primary.attach_new_volume("data", "16M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    enable_mirror(primary, "data")
    wait_for_copy(primary, "data")
    primary.cut_all_power()
    standby.inject_fault("power-loss", "agent0")
    corrupt_marker(standby, b"FDIR")
    standby.inject_fault("restart", "agent0")
    standby.run_command("mirror", "disable", "data", "--yes")
    assert standby.get_volume_status("data")["importing"]
    standby.run_command("volume", "delete", "data", "--yes")


def list_directory_copies(site):
    return {(disk_name, offset) for disk_name, offsets in find_copies(site, b"FDIR").items()
            for offset in offsets}


@pytest.mark.parametrize("is_promoting", [False, True], ids=["standby", "promoting"])
def test_standby_with_a_damaged_snapshot_directory_is_disabled(start_sized_sites, is_promoting):
    """N1633."""
    primary, standby = start_sized_sites(SMALL_DISK_MIB, SMALL_DISK_MIB)
    with open_export(primary.attach_new_volume("data", "64M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
        enable_mirror(primary, "data")
        wait_for_copy(primary, "data")
        restore_point = wait_until(lambda: standby.run_command("snapshot", "list", "data"),
                                   "a restore point")[0]["name"]
        restore_point_copies = list_directory_copies(standby)
        write_pattern(handle, 2, MIB)
        wait_for_copy(primary, "data")
        primary.run_command("site", "set", "remote", "--bandwidth-limit", "1MB")
        primary.inject_fault("kill", "controller0")
        write_pattern(handle, 3, 40 * MIB)
    complete_copies = list_directory_copies(standby)
    primary.inject_fault("restart", "controller0")
    wait_until(lambda: len(list_directory_copies(standby) - complete_copies) >= 3,
               "the transfer saves its position", 60, interval_seconds=0.5)
    primary.cut_all_power()
    standby.run_command("volume", "sync", "data")
    for disk_name, offset in complete_copies - restore_point_copies:
        flip_bit(standby, disk_name, offset)
    if is_promoting:
        command = standby.start_command("mirror", "promote", "data", "--force", "--yes")
        wait_until(lambda: "valid copy" in (get_mirror(standby, "data")["last_error"] or ""),
                   "the promotion reports the damage")
        command.wait_for_output(0)
    standby.run_command("mirror", "disable", "data", "--yes")
    assert standby.get_volume_status("data")["importing"]
    standby.run_command("snapshot", "rollback", f"data@{restore_point}", "--yes")
    with open_export(standby.run_command("volume", "attach", "data")["uri"]) as handle:
        verify_pattern(handle, 1, MIB)
    standby.detach_volume("data")
    standby.run_command("snapshot", "delete", f"data@{restore_point}", "--yes")
    standby.run_command("volume", "delete", "data", "--yes")


def test_mirror_beyond_the_volume_count_leaves_no_volume(start_sized_sites):
    """N1630."""
    primary, standby = start_sized_sites(SMALL_DISK_MIB, 512)
    standby.run_command("project", "create", "partner", "--quota", "200M")  # Allows 32 volumes.
    standby.run_command("site", "set", "remote", "--project", "partner")
    standby.inject_fault("restart", "controller0")  # It then has the new setting.
    existing_names = {f"existing{index}" for index in range(31)}
    for name in existing_names:
        standby.run_command("volume", "create", name, "--size", "1M", "--project", "partner")
    for name in ("a", "b"):
        primary.run_command("volume", "create", name, "--size", "1M")
    primary.start_command("mirror", "enable", "a", "b", "--site", "remote").wait_for_output(60)
    wait_until(lambda: all("quota" in (row["last_error"] or "")
                           for row in primary.run_command("mirror", "list")), "the site refuses")
    assert {row["name"] for row in standby.run_command("volume", "list")} == existing_names


def test_mirror_beyond_the_quota_leaves_no_volume(start_sized_sites):
    primary, standby = start_sized_sites(SMALL_DISK_MIB, SMALL_DISK_MIB)
    standby.run_command("project", "create", "partner", "--quota", "1500M")
    standby.run_command("site", "set", "remote", "--project", "partner")
    standby.inject_fault("restart", "controller0")  # It then has the new setting.
    for name in ("a", "b"):
        primary.run_command("volume", "create", name, "--size", "1G")
    primary.start_command("mirror", "enable", "a", "b", "--site", "remote").wait_for_output(60)
    # The command does not wait for a controller that is still starting.
    wait_until(lambda: all("quota" in (row["last_error"] or "")
                           for row in primary.run_command("mirror", "list")), "the site refuses")
    assert standby.run_command("volume", "list") == []
