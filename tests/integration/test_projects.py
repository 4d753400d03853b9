"""Projects, quotas, defaults, labels and renames on the command line."""

from integration.test_metadata_recovery import replace_etcd
from support.block_io import make_pattern, open_export, verify_pattern, write_pattern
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
    uri = cluster.attach_new_volume("runaway", "1G", "--project", "tenant")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 32 * MIB)
        cluster.run_command("snapshot", "create", "runaway@kept")
        for command in (
            ["clone", "runaway@kept", "clone"], ["resize", "runaway", "--size", "2G"],
            ["create", "second", "--size", "1M", "--project", "tenant"],
        ):
            assert "quota" in cluster.run_refused_command("volume", *command)
        with open_export(cluster.attach_new_volume("neighbour", "64M")["uri"]) as neighbour:
            write_pattern(neighbour, 2, 64 * MIB)
        wait_until(lambda: cluster.get_cluster_status()["health"] == "ok", "the cluster is healthy")
        write_pattern(handle, 3, 48 * MIB)
        cluster.run_command("snapshot", "create", "runaway@second")
        status = cluster.run_command("project", "status", "tenant")
        assert (status["charged_bytes"], status["live_bytes"]) == (1024 * MIB, 48 * MIB)
        assert status["used_bytes"] >= 96 * MIB
        verify_pattern(handle, 3, 48 * MIB)
    for name, project in (("runaway", ""), ("neighbour", "tenant")):
        cluster.detach_volume(name)
        cluster.run_command("volume", "set", name, "--project", project)
    assert cluster.run_command("project", "status", "tenant")["charged_bytes"] == 64 * MIB
    with open_export(cluster.run_command("volume", "attach", "runaway")["uri"]) as handle:
        verify_pattern(handle, 3, 48 * MIB)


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
