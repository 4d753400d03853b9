"""The commands of mirrors, between two development clusters."""

import json
import os
import shutil
import time

import pytest

from support.api_server import ApiServer
from support.block_io import open_export
from support.etcd_recovery import run_etcdctl
from support.mirrors import (
    enable_mirror, get_mirror, list_snapshot_names, read_volume, start_sites, switch_sites,
    wait_for_copy, write_volume,
)
from support.polling import wait_until
from support.units import KIB, MIB

from integration.test_monitoring import find_free_address, run_exporter, wait_for_metrics

VOLUME_BYTES = 16 * MIB


@pytest.fixture
def sites(start_cluster):
    return start_sites(start_cluster)


def create_filled_volume(site, name, *options):
    data = os.urandom(VOLUME_BYTES)
    site.run_command("volume", "create", name, "--size", VOLUME_BYTES, *options)
    write_volume(site, name, data)
    return data


def list_problem_codes(site):
    return [problem["code"] for problem in site.get_cluster_status()["problems"]]


def test_planned_switch_loses_nothing_and_sends_only_differences(sites):
    first, second = sites
    data = create_filled_volume(first, "disk", "--flush-mode", "durable", "--iops-limit", 5000)
    assert enable_mirror(first, "disk")["role"] == "primary"
    assert wait_for_copy(second, "disk")["role"] == "standby"
    assert list_snapshot_names(first, "disk") == []
    assert second.get_cluster_status()["health"] == "ok"
    assert "has the role primary" in second.run_refused_command(
        "mirror", "promote", "disk", "--yes")

    with open_export(first.run_command("volume", "attach", "disk")["uri"]) as handle:
        assert "detach" in first.run_refused_command("mirror", "demote", "disk")
        handle.pwrite(b"last" * KIB, 0)
    first.detach_volume("disk")
    switch_sites(first, second, "disk")
    assert "standby" in first.run_refused_command("volume", "attach", "disk", "--force")
    assert "has the role primary" in first.run_refused_command("mirror", "promote", "disk", "--yes")
    data = b"last" * KIB + data[4 * KIB:]
    assert read_volume(second, "disk") == data
    settings = second.get_volume_status("disk")
    assert (settings["flush_mode"], settings["iops_limit"]) == ("durable", 5000)

    second.run_command("mirror", "enable", "disk", "--site", "remote", "--interval", "1h")
    wait_until(lambda: get_mirror(first, "disk")["interval_seconds"] == 3600, "the round starts")
    revision = get_mirror(second, "disk")["revision"]
    wait_until(lambda: get_mirror(second, "disk")["last_transfer_bytes"] == 0, "the round ends")
    write_volume(second, "disk", b"back" * 16 * KIB, MIB)
    switch_sites(second, first, "disk")
    status = get_mirror(second, "disk")
    assert status["last_transfer_bytes"] <= 64 * KIB and status["revision"] == revision + 1
    assert status["last_transfer_compressed_bytes"] < KIB
    assert read_volume(first, "disk") == data[:MIB] + b"back" * 16 * KIB + data[MIB + 64 * KIB:]


def test_forced_promotion_keeps_divergent_writes_until_failback(sites):
    first, second = sites
    data = create_filled_volume(first, "disk")
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    first.inject_fault("kill", "controller0")
    write_volume(first, "disk", b"lost" * KIB)
    assert "--force" in second.run_refused_command("mirror", "promote", "disk", "--yes")
    assert "--yes" in second.run_refused_command("mirror", "promote", "disk", "--force")
    second.run_command("mirror", "promote", "disk", "--force", "--yes")
    assert read_volume(second, "disk") == data
    write_volume(second, "disk", b"kept" * KIB, MIB)

    first.inject_fault("restart", "controller0")
    for site in sites:
        wait_until(lambda: "mirror_split_brain" in list_problem_codes(site), "the split shows")
    diverged_data = b"lost" * KIB + data[4 * KIB:]
    assert read_volume(first, "disk") == diverged_data

    second.run_command("mirror", "enable", "disk", "--site", "remote", "--interval", "1h")
    snapshot_name = first.run_command("mirror", "demote", "disk")["diverged_snapshot"]
    wait_until(lambda: get_mirror(second, "disk")["lag_seconds"] is not None, "failback has ended")
    assert get_mirror(second, "disk")["last_transfer_bytes"] == 4 * KIB
    switch_sites(second, first, "disk")
    assert read_volume(first, "disk") == data[:MIB] + b"kept" * KIB + data[MIB + 4 * KIB:]
    assert read_volume(first, f"disk@{snapshot_name}") == diverged_data


def test_clone_is_mirrored_through_trim_resize_and_rollback(sites):
    first, second = sites
    data = create_filled_volume(first, "image")
    first.run_command("snapshot", "create", "image@golden")
    first.run_command("volume", "clone", "image@golden", "disk")
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    with open_export(first.run_command("volume", "attach", "disk")["uri"]) as handle:
        handle.trim(2 * MIB, MIB)
    first.detach_volume("disk")
    first.run_command("snapshot", "create", "disk@trimmed")
    first.run_command("volume", "resize", "disk", "--size", 2 * VOLUME_BYTES)
    write_volume(first, "disk", os.urandom(VOLUME_BYTES), VOLUME_BYTES // 2)
    wait_for_copy(second, "disk")
    assert second.get_volume_status("disk")["size_bytes"] == 2 * VOLUME_BYTES
    first.run_command("snapshot", "rollback", "disk@trimmed", "--yes")
    first.run_command("volume", "flatten", "disk")
    wait_for_copy(second, "disk")
    second.run_command("mirror", "promote", "disk", "--force", "--yes")
    expected_data = data[:MIB] + bytes(2 * MIB) + data[3 * MIB:] + bytes(VOLUME_BYTES)
    assert read_volume(second, "disk") == expected_data


def test_standby_refuses_every_change_of_its_content(sites, tmp_path):
    first, second = sites
    data = create_filled_volume(first, "disk")
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    restore_point = wait_until(lambda: list_snapshot_names(second, "disk"), "a restore point")[0]
    first.inject_fault("kill", "controller0")
    second.run_command("volume", "detach", "disk", "--force")
    (tmp_path / "image").write_bytes(bytes(MIB))
    for arguments in (
        ("volume", "attach", "disk"), ("volume", "attach", "disk", "--force"),
        ("volume", "resize", "disk", "--size", "1G"), ("snapshot", "create", "disk@manual"),
        ("snapshot", "rollback", f"disk@{restore_point}", "--yes"),
        ("volume", "import", tmp_path / "image", "disk", "--replace", "--yes"),
        ("volume", "export", "disk", tmp_path / "export"),
    ):
        assert "standby" in second.run_refused_command(*arguments), arguments
    first.inject_fault("restart", "controller0")
    for site in sites:
        for arguments in (("delete", "disk", "--yes"), ("rename", "disk", "other")):
            assert "mirror disable" in site.run_refused_command("volume", *arguments)

    first.run_command("mirror", "disable", "disk")
    assert "not mirrored" in first.run_refused_command("mirror", "status", "disk")
    write_volume(first, "disk", b"more" * KIB)
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    first.run_command("mirror", "disable", "disk")
    first.run_command("volume", "delete", "disk", "--yes")
    create_filled_volume(first, "disk")
    assert "belongs to another volume" in first.run_refused_command(
        "mirror", "enable", "disk", "--site", "remote")
    assert first.run_command("mirror", "list") == []
    assert "--yes" in second.run_refused_command("mirror", "disable", "disk")
    second.run_command("mirror", "disable", "disk", "--yes")
    assert read_volume(second, "disk") == b"more" * KIB + data[4 * KIB:]
    second.run_command("volume", "delete", "disk", "--yes")


def test_restore_points_follow_schedule_and_survive_destruction_of_primary(sites, tmp_path):
    first, second = sites
    second.run_command("site", "set", "remote", "--restore-points", "2s:2,3650d:1")
    data = create_filled_volume(first, "disk")
    enable_mirror(first, "disk")
    oldest_name = wait_until(lambda: list_snapshot_names(second, "disk"), "a restore point")[0]
    write_volume(first, "disk", b"evil" * (VOLUME_BYTES // 4))
    seen_names = set()

    def has_rotated():
        names = list_snapshot_names(second, "disk")
        seen_names.update(names)
        return len(seen_names) >= 5 and len(names) == 3

    wait_until(has_rotated, "two restore points have expired")
    second.run_command("volume", "clone", f"disk@{oldest_name}", "rehearsal")
    assert read_volume(second, "rehearsal") == data
    second.run_command("volume", "export", f"disk@{oldest_name}", tmp_path / "export")
    assert (tmp_path / "export").read_bytes() == data

    first.run_command("mirror", "disable", "disk")
    first.run_command("volume", "delete", "disk", "--yes")
    second.run_command("site", "remove", "remote")
    second.run_command("mirror", "promote", "disk", "--force", "--yes")
    second.run_command("snapshot", "rollback", f"disk@{oldest_name}", "--yes")
    assert read_volume(second, "disk") == data


def test_revoked_site_is_reported_pins_bounded_space_and_catches_up(sites, tmp_path):
    first, second = sites
    create_filled_volume(first, "disk")
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    (tmp_path / "token").write_text(second.run_command("site", "token")["token"])
    second.run_command("site", "set", "remote", "--token-file", tmp_path / "token")
    wait_until(lambda: "token" in (get_mirror(first, "disk")["last_error"] or ""), "a refusal")
    with open_export(first.run_command("volume", "attach", "disk")["uri"]) as handle:
        while "mirror_behind" not in list_problem_codes(first):
            data = os.urandom(VOLUME_BYTES)
            handle.pwrite(data, 0)
            time.sleep(0.5)
    assert first.get_volume_status("disk")["used_bytes"] <= 3 * VOLUME_BYTES + MIB
    first.detach_volume("disk")
    wait_until(lambda: "mirror_behind" in list_problem_codes(second), "the standby reports its lag")
    address = find_free_address()
    with run_exporter(first, address):
        text = wait_for_metrics(
            address, 'firn_problems{code="mirror_behind",severity="degraded"} 1')
    prefix = 'firn_mirror_lag_seconds{volume="disk",site="remote"} '
    assert float(text.split(prefix)[1].split()[0]) > 10

    first.run_command("site", "set", "remote", "--token-file", tmp_path / "token")
    assert not wait_for_copy(first, "disk")["behind"]
    second.run_command("mirror", "promote", "disk", "--force", "--yes")
    assert read_volume(second, "disk") == data


def test_lag_depends_on_one_monotonic_clock(sites):
    first, second = sites
    first.run_command("volume", "create", "disk", "--size", VOLUME_BYTES)
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    wait_until(lambda: "mirror_behind" not in list_problem_codes(second), "the controller's clock")
    first.inject_fault("kill", "controller0")
    second.inject_fault("restart", "controller0")
    keys = run_etcdctl(second, "get", "--prefix", "--keys-only", "/firn").split()
    [key] = [key for key in keys if key.endswith("/mirrors/disk")]
    record = json.loads(run_etcdctl(second, "get", key, "--print-value-only"))
    record["copied_unix_ms"] += 600_000  # As from a controller whose wall clock is ahead.
    run_etcdctl(second, "put", key, json.dumps(record))
    assert get_mirror(second, "disk")["lag_seconds"] > 0

    record["copied_time"]["boot_id"] = "0000000000000001"  # As from a controller on another host.
    run_etcdctl(second, "put", key, json.dumps(record))
    status = get_mirror(second, "disk")
    assert (status["lag_seconds"], status["behind"]) == (None, True)
    assert "mirror_behind" in list_problem_codes(second)


def test_guest_continues_when_pinned_snapshot_fills_disks(start_cluster):
    first = start_cluster(server_count=3, disks_per_server=1, disk_size="512M")
    second = start_cluster(server_count=3, disks_per_server=1, disk_size="4G")
    first.run_command("dev", "link", second.directory)
    first.run_command("volume", "create", "disk", "--size", "256M")
    write_volume(first, "disk", b"old." * 64 * MIB)
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    second.inject_fault("kill", "controller0")
    write_volume(first, "disk", b"new." * 64 * MIB)
    assert "released its snapshots" in get_mirror(first, "disk")["last_error"]
    second.inject_fault("restart", "controller0")
    switch_sites(first, second, "disk")
    assert read_volume(second, "disk") == b"new." * 64 * MIB


def test_limited_first_copy_resumes_after_restart_of_both_controllers(sites):
    first, second = sites
    first.run_command("site", "set", "remote", "--bandwidth-limit", "2MiB")
    data = create_filled_volume(first, "disk")
    start_time = time.monotonic()
    assert enable_mirror(first, "disk")["lag_seconds"] is None
    assert "first complete copy" in second.run_refused_command(
        "mirror", "promote", "disk", "--force", "--yes")
    wait_until(lambda: second.get_volume_status("disk")["live_bytes"] >= 10 * MIB, "a partial copy")
    assert time.monotonic() - start_time >= 4.5
    first.run_command("mirror", "enable", "disk", "--site", "remote", "--interval", "1h")
    second.inject_fault("power-loss", second.get_volume_status("disk")["agent"])
    for site in sites:
        site.inject_fault("restart", "controller0")
    sizes = set()

    def is_copied():
        status = get_mirror(first, "disk")
        sizes.add(status["last_transfer_bytes"])
        return status["lag_seconds"] is not None

    wait_until(is_copied, "the copy is complete")
    assert max(sizes) <= VOLUME_BYTES - 4 * MIB
    second.start()
    switch_sites(first, second, "disk")
    assert read_volume(second, "disk") == data


def test_attach_during_a_transfer_names_the_standby(sites):
    """N1383"""
    first, second = sites
    first.run_command("site", "set", "remote", "--bandwidth-limit", "1MiB")
    create_filled_volume(first, "disk")
    enable_mirror(first, "disk")
    wait_until(lambda: second.get_volume_status("disk")["live_bytes"], "a partial copy")
    for agent_name in second.agent_names:
        assert "standby" in second.run_refused_command(
            "volume", "attach", "disk", "--agent", agent_name)


def test_demotion_without_other_site_can_be_undone(sites):
    first, second = sites
    data = create_filled_volume(first, "disk")
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    second.inject_fault("kill", "controller0")
    write_volume(first, "disk", b"late" * KIB)
    demotion = first.start_command("mirror", "demote", "disk")
    wait_until(lambda: get_mirror(first, "disk")["state"] == "demoting", "the demotion has begun")
    assert "standby" in first.run_refused_command("volume", "attach", "disk")
    assert "--force" in first.run_refused_command("mirror", "promote", "disk", "--yes")
    assert "another command" in demotion.wait_for_output()[2]
    assert get_mirror(first, "disk")["state"] == "demoting"
    first.run_command("mirror", "promote", "disk", "--force", "--yes")
    assert read_volume(first, "disk") == b"late" * KIB + data[4 * KIB:]


def test_standby_survives_loss_of_its_etcd(sites):
    first, second = sites
    data = create_filled_volume(first, "disk")
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    first.inject_fault("kill", "controller0")
    second.stop()
    shutil.rmtree(second.directory / "etcd0")
    second.start()
    second.run_command("metadata", "rebuild", "--yes")
    assert "standby" in second.run_refused_command("volume", "attach", "disk", "--force")
    assert "lost its mirror" in second.run_refused_command("mirror", "status", "disk")
    write_volume(first, "disk", b"more" * KIB)
    first.inject_fault("restart", "controller0")
    wait_for_copy(first, "disk")
    switch_sites(first, second, "disk")
    assert read_volume(second, "disk") == b"more" * KIB + data[4 * KIB:]


def test_mirror_is_enabled_again_after_each_switch(sites):
    primary, standby = sites
    data = create_filled_volume(primary, "disk")
    enable_mirror(primary, "disk")
    for marker in (b"next", b"last"):
        switch_sites(primary, standby, "disk")
        primary, standby = standby, primary
        standby_id = standby.get_volume_status("disk")["id"]
        primary.run_command("mirror", "disable", "disk")
        write_volume(primary, "disk", marker * KIB)
        enable_mirror(primary, "disk")
        wait_for_copy(primary, "disk")
        assert standby.get_volume_status("disk")["id"] == standby_id
    switch_sites(primary, standby, "disk")
    assert read_volume(standby, "disk") == b"last" * KIB + data[4 * KIB:]


def test_failback_follows_a_mirror_that_was_disabled_during_the_outage(sites):
    first, second = sites
    data = create_filled_volume(first, "disk")
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    first.inject_fault("kill", "controller0")
    write_volume(first, "disk", b"lost" * KIB)
    second.run_command("mirror", "promote", "disk", "--force", "--yes")
    second.run_command("mirror", "disable", "disk")
    write_volume(second, "disk", b"kept" * KIB)
    first.inject_fault("restart", "controller0")
    enable_mirror(second, "disk")
    for site in sites:
        wait_until(lambda: get_mirror(site, "disk")["split_brain"], "the split shows")
    snapshot_name = first.run_command("mirror", "demote", "disk")["diverged_snapshot"]
    wait_for_copy(second, "disk")
    switch_sites(second, first, "disk")
    assert read_volume(first, "disk") == b"kept" * KIB + data[4 * KIB:]
    assert read_volume(first, f"disk@{snapshot_name}") == b"lost" * KIB + data[4 * KIB:]


def test_new_primary_is_enabled_again_after_loss_of_both_etcds(sites):
    first, second = sites
    data = create_filled_volume(first, "disk")
    enable_mirror(first, "disk")
    switch_sites(first, second, "disk")
    for site in sites:
        site.stop()
        shutil.rmtree(site.directory / "etcd0")
        site.start()
        site.run_command("metadata", "rebuild", "--yes")
    write_volume(second, "disk", b"more" * KIB)
    enable_mirror(second, "disk")
    switch_sites(second, first, "disk")
    assert read_volume(first, "disk") == b"more" * KIB + data[4 * KIB:]


def test_released_standby_is_not_overwritten(sites):
    first, second = sites
    data = create_filled_volume(first, "disk")
    enable_mirror(first, "disk")
    switch_sites(first, second, "disk")
    for site in sites:
        site.run_command("mirror", "disable", "disk", "--yes")
    write_volume(first, "disk", b"mine" * KIB)
    message = second.run_refused_command("mirror", "enable", "disk", "--site", "remote")
    assert "delete or rename" in message
    assert read_volume(first, "disk") == b"mine" * KIB + data[4 * KIB:]


def test_invalid_arguments_and_quota_are_refused(sites):
    first, second = sites
    for name in ("a", "b"):
        first.run_command("volume", "create", name, "--size", "1G")
    for expected_text, *arguments in (
        ("does not know site", "mirror", "enable", "a", "--site", "moon"),
        ("more than once", "mirror", "enable", "a", "a", "--site", "remote"),
        ("invalid interval", "mirror", "enable", "a", "--site", "remote", "--interval", "1ms"),
        ("does not exist", "mirror", "enable", "c", "--site", "remote"),
        ("not mirrored", "mirror", "demote", "a"),
        ("HOST:PORT", "site", "set", "remote", "--address", "host"),
        ("wildcard", "site", "set", "remote", "--listen", "0.0.0.0:7420"),
        ("invalid schedule", "site", "set", "remote", "--restore-points", "daily"),
        ("does not exist", "site", "remove", "moon"),
        ("is this cluster", "dev", "link", first.directory),
    ):
        assert expected_text in first.run_refused_command(*arguments)
    assert "token" not in str(first.run_command("site", "list"))
    assert (first.directory / "site-remote.json").stat().st_mode & 0o077 == 0

    second.run_command("project", "create", "partner", "--quota", "1500M")
    second.run_command("site", "set", "remote", "--project", "partner")
    second.inject_fault("restart", "controller0")
    enable_mirror(first, "a")
    wait_for_copy(first, "a")
    assert "quota" in first.run_refused_command("mirror", "enable", "b", "--site", "remote")
    assert "other volumes" in first.run_refused_command(
        "mirror", "enable", "a", "b", "--site", "remote")
    assert [row["volumes"] for row in first.run_command("mirror", "list")] == [["a"]]


def test_late_api_request_does_not_repeat_a_switch(start_cluster, tmp_path):
    settings = {"api.token_directory": str(tmp_path / "tokens")}
    first, _ = start_sites(start_cluster, settings=settings)
    api = ApiServer(first)
    api.start()
    try:
        token = api.create_token("panel", "--access", "read-write")
        volume_id = api.create_volume(token, "disk").split("/")[-1]
        mirror = api.call_operation(
            token, "POST", "/mirrors", {"site": "remote", "volume_ids": [volume_id]})
        demotion = (token, "POST", f"/mirrors/{volume_id}/demote", {"revision": mirror["revision"]})
        assert [api.call_operation(*demotion)["role"] for _ in range(2)] == ["standby"] * 2
        first.run_command("mirror", "promote", "disk", "--yes")
        assert api.send_request(*demotion)[0] == 409
        assert api.call_operation(token, "GET", f"/mirrors/{volume_id}")["role"] == "primary"
    finally:
        api.stop()


def get_used_bytes(site, project):
    return site.run_command("project", "status", project)["used_bytes"]


def test_project_is_not_billed_for_hidden_snapshots(sites):
    first, second = sites
    first.run_command("project", "create", "tenant")
    create_filled_volume(first, "disk", "--project", "tenant")

    def wait_for_usage(expected_bytes):
        wait_for_copy(second, "disk")
        wait_until(
            lambda: abs(get_used_bytes(first, "tenant") - expected_bytes) < 2 * MIB,
            f"the project uses {expected_bytes} bytes")

    enable_mirror(first, "disk")
    wait_for_usage(VOLUME_BYTES)
    first.run_command("snapshot", "create", "disk@own")
    write_volume(first, "disk", os.urandom(VOLUME_BYTES))
    wait_for_usage(2 * VOLUME_BYTES)


def test_attached_volume_is_not_billed_for_hidden_snapshots(sites):
    first, second = sites
    first.run_command("project", "create", "tenant")
    create_filled_volume(first, "disk", "--project", "tenant")
    first.run_command("volume", "attach", "disk")
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    used_bytes = get_used_bytes(first, "tenant")
    assert used_bytes < VOLUME_BYTES + 2 * MIB
