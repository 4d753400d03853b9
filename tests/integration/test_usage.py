"""What `volume list` and `volume attach` tell about space and about lost writes."""

import datetime
import time

from support.block_io import open_export, write_pattern
from support.polling import wait_until
from support.units import MIB


def list_usage(cluster):
    return {volume["name"]: (volume["live_bytes"] // MIB, volume["used_bytes"] // MIB)
            for volume in cluster.run_command("volume", "list")}


def test_usage_is_measured_after_a_lost_attachment(cluster):
    """N1177."""
    with open_export(cluster.attach_new_volume("volume", "64M")["uri"]) as handle:
        write_pattern(handle, 1, 8 * MIB)
    cluster.run_command("volume", "sync", "volume")
    cluster.inject_fault("power-loss", "agent0")
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: cluster.get_volume_status("volume")["state"] == "lost", "it is lost")
    cluster.run_command("volume", "detach", "volume", "--force")
    wait_until(lambda: list_usage(cluster) == {"volume": (8, 8)}, "the volume is measured")
    assert cluster.run_command("df")["live_bytes"] == 8 * MIB


def test_used_bytes_include_snapshots_and_exclude_inherited_data(cluster):
    with open_export(cluster.attach_new_volume("parent", "64M")["uri"]) as handle:
        write_pattern(handle, 1, 12 * MIB)
        cluster.run_command("snapshot", "create", "parent@first")
        # The snapshot and these writes share open extents, and the first of them become garbage.
        for seed in (2, 3):
            write_pattern(handle, seed, 4 * MIB)
        cluster.run_command("snapshot", "create", "parent@second")
        assert list_usage(cluster) == {"parent": (12, 16)}
        handle.trim(64 * MIB, 0)
    cluster.detach_volume("parent")
    assert list_usage(cluster) == {"parent": (0, 16)}

    for name in ("clone", "sibling"):
        cluster.run_command("volume", "clone", "parent@first", name)
        assert list_usage(cluster)[name] == (12, 0)
    with open_export(cluster.run_command("volume", "attach", "clone")["uri"]) as handle:
        write_pattern(handle, 4, 2 * MIB)
    cluster.detach_volume("clone")
    assert list_usage(cluster)["clone"] == (12, 2)

    for name in ("clone", "sibling"):
        cluster.run_command("volume", "delete", name, "--yes")
    for name in ("first", "second"):
        cluster.run_command("snapshot", "delete", f"parent@{name}", "--yes")
    wait_until(lambda: list_usage(cluster) == {"parent": (0, 0)}, "the snapshots are freed")


def test_attach_after_a_crash_reports_the_time_of_the_last_recovered_write(cluster):
    with open_export(cluster.attach_new_volume("volume", "64M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
        cluster.run_command("snapshot", "create", "volume@checkpoint")
        start_time = time.time()
        write_pattern(handle, 2, MIB)
        end_time = time.time()
        cluster.run_command("volume", "sync", "volume")  # A later flush is no write.
    assert cluster.get_volume_status("volume")["recovered_write_time"] is None
    cluster.inject_fault("power-loss", "agent0")
    attachment = cluster.run_command("volume", "attach", "volume", "--agent", "agent1", "--force")
    text = attachment["recovered_write_time"]
    # The text is rounded down to a millisecond.
    assert start_time - 0.001 <= datetime.datetime.fromisoformat(text).timestamp() <= end_time
    assert cluster.get_volume_status("volume")["recovered_write_time"] == text

    # The next recovery finds the time in a checkpoint, because no entry follows that.
    cluster.inject_fault("power-loss", "agent1")
    cluster.inject_fault("restart", "agent0")
    attachment = cluster.run_command("volume", "attach", "volume", "--force")
    assert attachment["recovered_write_time"] == text
