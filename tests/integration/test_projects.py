"""Projects, quotas, defaults, labels and renames on the command line."""

import contextlib

import nbd

from integration.test_metadata_recovery import replace_etcd
from support.block_io import (
    make_pattern, open_export, shut_down_socket, verify_pattern, write_pattern,
)
from support.polling import wait_until
from support.units import MIB


def create_project(cluster, name, quota_bytes):
    command = ["project", "create", name, "--quota", quota_bytes]
    wait_until(
        lambda: cluster.start_command(*command).wait_for_output()[0] == 0,
        "every daemon has recorded its version",
    )


def test_project_at_its_quota_stops_only_its_own_growth(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="8G", agent_count=1)
    create_project(cluster, "tenant", 1024 * MIB)
    neighbour_uri = cluster.attach_new_volume("neighbour", "64M")["uri"]
    cluster.run_command("volume", "create", "runaway", "--size", "1G", "--project", "tenant")
    uri = cluster.run_command("volume", "attach", "runaway", "--max-connections", 2)["uri"]

    def get_charged_bytes():
        cluster.run_command("volume", "sync", "runaway")
        return cluster.run_command("project", "status", "tenant")["charged_bytes"]

    with contextlib.ExitStack() as stack:
        growing, other = (stack.enter_context(open_export(uri)) for _ in range(2))
        write_pattern(growing, 1, 32 * MIB)
        cluster.run_command("snapshot", "create", "runaway@kept")
        assert get_charged_bytes() >= 64 * MIB
        cluster.run_command("project", "set", "tenant", "--quota", "1M")
        offset = 32 * MIB

        def complete_write(cookie):
            growing.poll(50)
            return growing.aio_command_completed(cookie)

        def grow_until_waiting():
            """Returns the cookie of the write that waits."""
            nonlocal offset
            while True:
                cookie = growing.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), offset)
                offset += 4096
                while not complete_write(cookie):
                    reason = cluster.get_volume_status("runaway")["backpressure_reason"]
                    if reason == "project_quota":
                        return cookie

        cookie = grow_until_waiting()
        with open_export(neighbour_uri) as handle:
            write_pattern(handle, 2, 64 * MIB)
        wait_until(lambda: cluster.get_cluster_status()["health"] == "ok", "the cluster is healthy")
        for command in (
            ["snapshot", "create", "runaway@second"], ["volume", "clone", "runaway@kept", "clone"],
            ["volume", "create", "second", "--size", "1M", "--project", "tenant"],
        ):
            assert "quota" in cluster.run_refused_command(*command)
        live_bytes = cluster.get_volume_status("runaway")["live_bytes"]
        # Nothing passes the waiting write, until its connection ends.
        flush_cookie = other.aio_flush()
        other.poll(500)
        assert not other.aio_command_completed(flush_cookie)
        shut_down_socket(growing)
        # The snapshot holds what these replace.
        write_pattern(other, 3, 32 * MIB)
        other.trim(16 * MIB, 16 * MIB)
        cluster.run_command("snapshot", "delete", "runaway@kept", "--yes")
        wait_until(lambda: get_charged_bytes() == live_bytes - 16 * MIB, "the snapshot is freed")
        growing = stack.enter_context(open_export(uri))
        cookie = grow_until_waiting()
        assert cluster.get_volume_status("runaway")["live_bytes"] == live_bytes - 16 * MIB

        # A detached volume of the project counts, and growth ends exactly at the quota.
        cluster.run_command("volume", "detach", "neighbour", "--force")
        cluster.run_command("volume", "set", "neighbour", "--project", "tenant")
        quota_bytes = get_charged_bytes() + MIB
        cluster.run_command("project", "set", "tenant", "--quota", quota_bytes)
        wait_until(lambda: complete_write(cookie), "the waiting write completes")
        while get_charged_bytes() < quota_bytes:
            cookie = grow_until_waiting()
            if get_charged_bytes() < quota_bytes:
                wait_until(lambda: complete_write(cookie), "a write below the quota completes")
        assert get_charged_bytes() == quota_bytes
        cookie = grow_until_waiting()
        cluster.run_command("volume", "set", "runaway", "--project", "")
        wait_until(lambda: complete_write(cookie), "the volume has no quota")
        verify_pattern(other, 3, 16 * MIB)


def test_provisioned_settings_and_names_survive_the_loss_of_etcd(start_cluster, tmp_path):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="8G", agent_count=1)
    create_project(cluster, "tenant", 64 * MIB)
    with open_export(cluster.attach_new_volume("golden", "4M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    cluster.run_command("snapshot", "create", "golden@1")
    assert "detach" in cluster.run_refused_command("volume", "rename", "golden", "image")
    cluster.detach_volume("golden")
    cluster.run_command("cluster", "defaults", "--flush-mode", "durable", "--iops-limit", 1000)
    plain = cluster.run_command("volume", "create", "plain", "--size", "1M")
    assert (plain["flush_mode"], plain["iops_limit"]) == ("durable", 1000)
    assert "smaller" in cluster.run_refused_command("volume", "clone", "golden@1", "a", "--size=1M")
    clone = cluster.run_command(
        "volume", "clone", "golden@1", "clone", "--size", "8M", "--flush-mode", "fast",
        "--bandwidth-limit", "100M", "--project", "tenant", "--label", "a=b=c", "--label", "old=",
    )
    assert {
        "size_bytes": 8 * MIB, "flush_mode": "fast", "iops_limit": 1000, "project": "tenant",
        "bandwidth_limit": 100 * MIB, "labels": {"a": "b=c", "old": ""},
    }.items() <= clone.items()
    assert "volumes" in cluster.run_refused_command("project", "delete", "tenant")
    cluster.run_command("metadata", "backup", tmp_path / "backup")

    assert "in use" in cluster.run_refused_command("volume", "rename", "clone", "golden")
    cluster.run_command("volume", "rename", "golden", "image")
    cluster.run_command("volume", "rename", "clone", "golden")
    expected = cluster.run_command("volume", "set", "golden", "--remove-label", "old")
    assert (expected["id"], expected["labels"]) == (clone["id"], {"a": "b=c"})
    for recovery in (["rebuild"], ["restore", tmp_path / "backup"]):
        cluster.inject_fault("kill", "agent0")
        replace_etcd(cluster, cluster.server_names)
        cluster.run_command("metadata", *recovery, "--yes")
        [volume] = cluster.run_command("volume", "list", "--project", "tenant", "--label", "a=b=c")
        assert expected.items() <= volume.items()
        [project] = cluster.run_command("project", "list")
        assert (project["quota_bytes"], project["volume_count"]) == (64 * MIB, 1)
    cluster.start()
    assert cluster.run_command("cluster", "defaults")["flush_mode"] == "durable"
    with open_export(cluster.run_command("volume", "attach", "golden")["uri"]) as handle:
        assert handle.pread(2 * MIB, 0) == make_pattern(1, 0) + bytes(MIB)
