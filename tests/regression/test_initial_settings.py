"""No way of creating or changing a volume silently ends `durable`, or a guest's write order."""

from support.mirrors import (
    enable_mirror, list_snapshot_names, start_sites, wait_for_copy, write_volume,
)
from support.polling import wait_until
from support.units import MIB


def get_settings(cluster, name):
    status = cluster.get_volume_status(name)
    return status["flush_mode"], status["iops_limit"]


def test_attached_volume_keeps_its_project(small_cluster):
    """N1151."""
    cluster = small_cluster
    cluster.run_command("project", "create", "acme")
    cluster.run_command("volume", "create", "log", "--size", MIB)
    cluster.run_command("volume", "attach", "log", "--guest", "vm1")
    assert "detach it" in cluster.run_refused_command("volume", "set", "log", "--project", "acme")
    status = cluster.run_command("volume", "set", "log", "--project", "", "--label", "a=b")
    assert (status["project"], status["labels"]) == (None, {"a": "b"})
    cluster.detach_volume("log")
    assert cluster.run_command("volume", "set", "log", "--project", "acme")["project"] == "acme"


def test_import_and_salvage_use_the_cluster_defaults(small_cluster, tmp_path):
    """N1154."""
    cluster = small_cluster
    image_path, backup_path = tmp_path / "image", tmp_path / "backup"
    image_path.write_bytes(b"i" * MIB)
    cluster.run_command("volume", "import", image_path, "earlier")
    cluster.run_command("volume", "export", "earlier", backup_path, "--format", "stream")
    cluster.run_command("cluster", "defaults", "--flush-mode", "durable", "--iops-limit", 3000)

    cluster.run_command("volume", "import", image_path, "raw")
    cluster.run_command("volume", "import", backup_path, "restored", "--apply")
    cluster.run_command("volume", "salvage", "earlier", "salvaged")
    for name in ("raw", "restored", "salvaged"):
        assert get_settings(cluster, name) == ("durable", 3000), name
    cluster.run_command("volume", "import", image_path, "explicit", "--flush-mode", "fast")
    assert get_settings(cluster, "explicit") == ("fast", 3000)
    cluster.run_command("volume", "import", image_path, "earlier", "--replace", "--yes")
    assert get_settings(cluster, "earlier") == ("fast", 0)


def test_standby_follows_the_settings_of_its_primary(start_cluster):
    """N1155."""
    primary, standby = start_sites(start_cluster)
    primary.run_command("volume", "create", "data", "--size", MIB, "--flush-mode", "durable")
    enable_mirror(primary, "data")
    wait_for_copy(primary, "data")
    for option in (["--flush-mode", "fast"], ["--iops-limit", 5]):
        assert "standby" in standby.run_refused_command("volume", "set", "data", *option)
    standby.run_command("volume", "set", "data", "--label", "a=b")
    assert get_settings(standby, "data") == ("durable", 0)
    primary.run_command("volume", "set", "data", "--iops-limit", 7000)
    wait_until(lambda: get_settings(standby, "data") == ("durable", 7000), "the standby follows")


def test_copy_of_a_restore_point_ignores_later_settings_of_the_primary(start_cluster, tmp_path):
    """N1156."""
    primary, standby = start_sites(start_cluster)
    primary.run_command("volume", "create", "data", "--size", MIB, "--flush-mode", "durable")
    write_volume(primary, "data", b"d" * MIB)
    enable_mirror(primary, "data")
    wait_for_copy(primary, "data")
    name = wait_until(lambda: list_snapshot_names(standby, "data"), "a restore point exists")[0]
    primary.run_command("volume", "set", "data", "--flush-mode", "fast", "--iops-limit", 1)
    wait_until(lambda: get_settings(standby, "data") == ("fast", 1), "the standby follows")

    standby.run_command("volume", "clone", f"data@{name}", "cloned")
    backup_path = tmp_path / "backup"
    standby.run_command("volume", "export", f"data@{name}", backup_path, "--format", "stream")
    standby.run_command("volume", "import", backup_path, "restored", "--apply")
    assert get_settings(standby, "cloned") == get_settings(standby, "restored") == ("durable", 0)

    standby.run_command("mirror", "promote", "data", "--force", "--yes")  # N1352.
    standby.run_command("volume", "clone", f"data@{name}", "recovered")
    assert get_settings(standby, "recovered") == ("durable", 0)
