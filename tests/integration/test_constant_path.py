"""`volume activate --constant-path`, with which a guest's definition outlasts its attachments."""

import nbd
import pytest

from integration.test_migration import configure_second_host
from support.block_io import open_export, verify_pattern, write_pattern
from support.polling import wait_until
from support.units import MIB

ACTIVATE = ("volume", "activate", "volume", "--guest", "guest", "--constant-path")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    return cluster


def assert_unreachable(uri):
    with pytest.raises(nbd.Error), open_export(uri):
        pass


def test_uri_is_the_same_for_each_attachment(cluster):
    first = cluster.run_command(*ACTIVATE)
    with open_export(first["uri"]) as handle:
        write_pattern(handle, 1, MIB)
        assert "connect" in cluster.run_refused_command("volume", "deactivate", "volume")
    cluster.inject_fault("restart", "agent0")
    assert cluster.run_command(*ACTIVATE)["attachment_id"] == first["attachment_id"]
    cluster.run_command("volume", "deactivate", "volume")
    assert_unreachable(first["uri"])
    second = cluster.run_command(*ACTIVATE)
    assert second["uri"] == first["uri"] and second["attachment_id"] != first["attachment_id"]
    with open_export(first["uri"]) as handle:
        verify_pattern(handle, 1, MIB)


def test_repetition_with_more_connections_keeps_the_attachment(cluster):
    """N1622."""
    first = cluster.run_command(*ACTIVATE)
    second = cluster.run_command(*ACTIVATE, "--max-connections", 2)
    assert second["attachment_id"] == first["attachment_id"]


def test_path_reaches_no_later_attachment_before_a_deactivation(cluster):
    uri = cluster.run_command(*ACTIVATE)["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, MIB)
    cluster.inject_fault("power-loss", "agent0")
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: cluster.get_volume_status("volume")["state"] == "lost", "it is lost")
    assert "may remember writes" in cluster.run_refused_command(*ACTIVATE)
    assert cluster.get_volume_status("volume")["state"] == "lost"

    cluster.run_command("volume", "attach", "volume", "--export-alias=volume", "--guest=guest")
    assert "may remember writes" in cluster.run_refused_command(*ACTIVATE)
    assert_unreachable(uri)
    cluster.run_command("volume", "deactivate", "volume")
    with open_export(cluster.run_command(*ACTIVATE)["uri"]) as handle:
        write_pattern(handle, 2, MIB)


@pytest.mark.parametrize("is_owner_lost", [False, True])
def test_deactivation_after_a_takeover_reports_whether_writes_may_be_lost(cluster, is_owner_lost):
    with open_export(cluster.run_command(*ACTIVATE)["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    if is_owner_lost:
        cluster.inject_fault("power-loss", "agent0")
    else:
        cluster.run_command("volume", "detach", "volume", "--force")
    cluster.run_command("volume", "attach", "volume", "--agent", "agent1", "--force")
    assert cluster.run_command("volume", "deactivate", "volume")["was_lost"] == is_owner_lost
    assert cluster.get_volume_status("volume")["agent"] == "agent1"


def test_guest_migrates_and_returns_only_after_a_deactivation(cluster):
    destination = configure_second_host(cluster)
    source_uri = cluster.run_command(*ACTIVATE)["uri"]
    with open_export(source_uri) as source_handle:
        write_pattern(source_handle, 1, MIB)
        with open_export(destination.run_command(*ACTIVATE)["uri"]) as handle:
            verify_pattern(handle, 1, MIB)
            write_pattern(handle, 2, MIB)
    assert "may remember writes" in cluster.run_refused_command(*ACTIVATE)
    assert cluster.get_volume_status("volume")["agent"] == "agent1"
    cluster.run_command("volume", "deactivate", "volume")
    cluster.run_command(*ACTIVATE)
    with open_export(source_uri) as handle:
        verify_pattern(handle, 2, MIB)


def test_attachment_without_the_export_alias_is_refused(cluster):
    cluster.run_command("volume", "activate", "volume", "--guest", "guest")
    assert "without a constant path" in cluster.run_refused_command(*ACTIVATE)


def test_path_does_not_reach_a_new_volume_of_the_same_name(cluster):
    uri = cluster.run_command(*ACTIVATE)["uri"]
    cluster.detach_volume("volume")
    cluster.run_command("volume", "delete", "volume", "--yes")
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    assert "may remember writes" in cluster.run_refused_command(*ACTIVATE)
    assert_unreachable(uri)
    cluster.run_command("volume", "deactivate", "volume")
    with open_export(cluster.run_command(*ACTIVATE)["uri"]) as handle:
        assert handle.pread(512, 0) == bytes(512)
