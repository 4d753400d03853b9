"""Snapshots and clones through the command line and real NBD clients."""

import nbd
import pytest

from support.block_io import open_export, run_tool, verify_pattern, write_pattern
from support.dev_cluster import FREQUENT_MAINTENANCE
from support.polling import wait_until
from support.units import MIB

VOLUME_BYTES = 64 * MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings=FREQUENT_MAINTENANCE)


def write_volume(cluster, name, seed, size=VOLUME_BYTES, start=0):
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        write_pattern(handle, seed, size, start)


def verify_volume(cluster, name, seed, size=VOLUME_BYTES, start=0):
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        verify_pattern(handle, seed, size, start)


def create_filled_volume(cluster, name, seed):
    cluster.run_command("volume", "create", name, "--size", VOLUME_BYTES)
    write_volume(cluster, name, seed)


def can_connect(uri):
    try:
        with open_export(uri):
            return True
    except nbd.Error:
        return False


def get_used_bytes(cluster):
    return sum(disk["used_bytes"] for disk in cluster.list_disks())


def test_snapshot_is_read_only_and_survives_writes_and_agent_restart(cluster):
    create_filled_volume(cluster, "volume", seed=1)
    cluster.run_command("snapshot", "create", "volume@first")
    options = ("--agent", "agent1", "--max-connections", 4)
    uri = cluster.run_command("volume", "attach", "volume@first", *options)["uri"]
    write_volume(cluster, "volume", seed=2, size=16 * MIB)
    cluster.run_command("snapshot", "create", "volume@second")
    assert [
        (row["name"], row["used_bytes"], row["referenced_bytes"], row["agents"])
        for row in cluster.run_command("snapshot", "list", "volume")
    ] == [("first", VOLUME_BYTES, VOLUME_BYTES, ["agent1"]), ("second", 16 * MIB, VOLUME_BYTES, [])]

    cluster.inject_fault("kill", "agent1")
    cluster.inject_fault("restart", "agent1")
    wait_until(lambda: can_connect(uri), "the restarted agent serves the snapshot again")
    run_tool("qemu-io", "--read-only", "--format=raw", "--cmd=read 0 1M", uri)
    with open_export(uri) as handle:
        assert handle.is_read_only()
        handle.set_strict_mode(0)
        with pytest.raises(nbd.Error) as refusal:
            handle.pwrite(bytes(512), 0)
        assert refusal.value.errno == "EPERM"
        verify_pattern(handle, 1, VOLUME_BYTES)
        assert "connected" in cluster.run_refused_command("volume", "detach", "volume@first")
    assert "detach" in cluster.run_refused_command("snapshot", "delete", "volume@first", "--yes")
    cluster.run_command("volume", "detach", "volume@first")
    cluster.run_command("snapshot", "delete", "volume@first", "--yes")
    verify_volume(cluster, "volume@second", seed=2, size=16 * MIB)
    verify_volume(cluster, "volume@second", seed=1, size=48 * MIB, start=16 * MIB)


def test_invalid_requests_are_refused_with_their_cause(cluster):
    create_filled_volume(cluster, "volume", seed=1)
    cluster.run_command("snapshot", "create", "volume@first")
    for cause, *arguments in [
        ("VOLUME@NAME", "snapshot", "create", "volume"),
        ("invalid snapshot name", "snapshot", "create", "volume@a/b"),
        ("already exists", "snapshot", "create", "volume@first"),
        ("does not exist", "snapshot", "create", "missing@first"),
        ("does not exist", "snapshot", "delete", "volume@missing", "--yes"),
        ("does not exist", "volume", "attach", "volume@missing"),
        ("does not exist", "volume", "clone", "volume@missing", "clone"),
        ("already exists", "volume", "clone", "volume@first", "volume"),
        ("--yes", "snapshot", "delete", "volume@first"),
        ("volume detach", "snapshot", "rollback", "volume@first", "--yes"),
    ]:
        assert cause in cluster.run_refused_command(*arguments)
    cluster.detach_volume("volume")
    assert "--yes" in cluster.run_refused_command("snapshot", "rollback", "volume@first")
    assert [row["name"] for row in cluster.run_command("snapshot", "list", "volume")] == ["first"]


def test_rollback_keeps_the_size_and_later_snapshots(cluster):
    create_filled_volume(cluster, "volume", seed=1)
    cluster.detach_volume("volume")
    cluster.run_command("snapshot", "create", "volume@small")
    cluster.run_command("volume", "resize", "volume", "--size", 2 * VOLUME_BYTES)
    write_volume(cluster, "volume", seed=2, size=2 * VOLUME_BYTES)
    cluster.run_command("snapshot", "create", "volume@large")
    cluster.detach_volume("volume")

    cluster.run_command("snapshot", "rollback", "volume@small", "--yes")
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        assert handle.get_size() == 2 * VOLUME_BYTES
        verify_pattern(handle, 1, VOLUME_BYTES)
        assert handle.pread(16 * MIB, VOLUME_BYTES) == bytes(16 * MIB)
    cluster.detach_volume("volume")
    cluster.run_command("snapshot", "rollback", "volume@large", "--yes")
    verify_volume(cluster, "volume", seed=2, size=2 * VOLUME_BYTES)


@pytest.mark.parametrize("is_attached", [True, False])
def test_deleting_snapshots_frees_their_space(start_cluster, is_attached):
    # Every open extent occupies a whole slot, and redirects vary their number. With 8 MiB slots
    # they could outweigh a snapshot.
    cluster = start_cluster(settings=FREQUENT_MAINTENANCE | {"server.extent_blocks": "256"})
    cluster.run_command("volume", "create", "volume", "--size", VOLUME_BYTES)
    for seed in range(4):
        write_volume(cluster, "volume", seed)
        cluster.run_command("snapshot", "create", f"volume@seed{seed}")
    if not is_attached:
        cluster.detach_volume("volume")
    assert get_used_bytes(cluster) >= 3 * 4 * VOLUME_BYTES
    for seed in (0, 2, 3):
        cluster.run_command("snapshot", "delete", f"volume@seed{seed}", "--yes")
    wait_until(
        lambda: cluster.get_volume_status("volume")["stored_bytes"] <= 2.5 * VOLUME_BYTES
        and get_used_bytes(cluster) <= 3 * 2.9 * VOLUME_BYTES,
        "only the volume and one snapshot remain stored",
    )
    verify_volume(cluster, "volume@seed1", seed=1)
    verify_volume(cluster, "volume", seed=3)


def test_clones_outlive_their_parents_and_release_them(cluster):
    create_filled_volume(cluster, "template", seed=1)
    cluster.detach_volume("template")
    cluster.run_command("snapshot", "create", "template@base")
    used_bytes = get_used_bytes(cluster)
    clone = cluster.run_command("volume", "clone", "template@base", "child")
    assert clone["parent"] == "template@base"
    assert get_used_bytes(cluster) <= used_bytes + 3 * 16 * MIB
    write_volume(cluster, "child", seed=2, size=16 * MIB)
    cluster.run_command("snapshot", "create", "child@base")
    cluster.run_command("volume", "clone", "child@base", "grandchild")
    cluster.detach_volume("child")
    cluster.run_command("volume", "delete", "template", "--yes")
    cluster.run_command("volume", "delete", "child", "--yes")
    assert [row["name"] for row in cluster.run_command("volume", "list")] == ["grandchild"]
    cluster.run_command("volume", "create", "template", "--size", MIB)

    with open_export(cluster.run_command("volume", "attach", "grandchild")["uri"]) as handle:
        verify_pattern(handle, 2, 16 * MIB)
        verify_pattern(handle, 1, 48 * MIB, start=16 * MIB)
        flatten = cluster.start_command("volume", "flatten", "grandchild")
        write_pattern(handle, 3, 16 * MIB, start=48 * MIB)
        assert not flatten.wait_for_result()["holds_parent"]
        assert cluster.get_volume_status("grandchild")["parent"] is None
        volumes = cluster.run_command("volume", "list")
        expected_count = 3 * sum(row["column_count"] for row in volumes)
        wait_until(
            lambda: sum(disk["column_count"] for disk in cluster.list_disks()) == expected_count,
            "the disks drop the columns of both deleted ancestors",
        )
        verify_pattern(handle, 2, 16 * MIB)
        verify_pattern(handle, 1, 32 * MIB, start=16 * MIB)
        verify_pattern(handle, 3, 16 * MIB, start=48 * MIB)


def test_readers_follow_a_drain_without_reporting_damage(cluster):
    create_filled_volume(cluster, "volume", seed=1)
    cluster.run_command("snapshot", "create", "volume@base")
    cluster.run_command("volume", "clone", "volume@base", "clone")
    for name in ("volume@base", "clone"):
        verify_volume(cluster, name, seed=1)
    cluster.run_command("disk", "drain", "server0/disk0", "--wait")
    wait_until(
        lambda: cluster.get_disk("server0/disk0", "up")["used_bytes"] == 0, "the disk is empty"
    )
    for name in ("volume@base", "clone"):
        verify_volume(cluster, name, seed=1)
    assert (cluster.directory / "logs/agent0.log").read_text().count("no valid copy") == 0
