"""Rate limits on a running cluster. Only lower bounds on durations are asserted."""

import time

from support.block_io import open_export, verify_pattern, write_pattern
from support.units import KIB, MIB

LIMIT_KEYS = ("iops_limit", "iops_burst", "bandwidth_limit", "bandwidth_burst", "burst_seconds")


def get_limits(cluster):
    status = cluster.get_volume_status("volume")
    return [status[key] for key in LIMIT_KEYS]


def test_limits_apply_change_while_attached_and_survive_restart(cluster):
    attachment = cluster.attach_new_volume("volume", "64M", "--bandwidth-limit", "10M")
    with open_export(attachment["uri"]) as handle:
        start_time = time.monotonic()
        write_pattern(handle, 1, 6 * MIB)
        verify_pattern(handle, 1, 6 * MIB)
        assert time.monotonic() - start_time >= 1

        # At this limit the second read would wait for longer than half a minute.
        cluster.run_command("volume", "set", "volume", "--bandwidth-limit", "1MB")
        handle.pread(32 * MIB, 0)
        cookie = handle.aio_pread(bytearray(4 * KIB), 0)
        handle.poll(300)
        assert not handle.aio_command_completed(cookie)
        cluster.run_command("volume", "set", "volume", "--bandwidth-limit", 0, "--iops-limit", 100)
        handle.poll(20_000)
        assert handle.aio_command_completed(cookie)
    assert cluster.get_volume_status("volume")["throttled_seconds"] >= 0.3

    cluster.inject_fault("kill", "agent0")
    cluster.inject_fault("restart", "agent0")
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        start_time = time.monotonic()
        for _ in range(111):
            handle.pwrite(b"W" * 4 * KIB, 0)
        assert time.monotonic() - start_time >= 1


def test_flushes_without_a_write_count_as_requests(cluster):
    attachment = cluster.attach_new_volume("volume", "64M", "--iops-limit", 100)
    with open_export(attachment["uri"]) as handle:
        start_time = time.monotonic()
        for _ in range(111):
            handle.flush()
        assert time.monotonic() - start_time >= 1


def test_options_change_only_what_they_name(cluster):
    cluster.run_command("volume", "create", "volume", "--size", "1G", "--flush-mode", "durable",
                        "--iops-limit", 500, "--iops-burst", 3000, "--burst-seconds", 60)
    settings = cluster.run_command("volume", "set", "volume", "--bandwidth-limit", "200MB")
    assert settings["flush_mode"] == "durable"
    for options, message in [
        ([], "no setting"), (["--iops-limit", 4000], "iops_burst=3000"),
        (["--bandwidth-limit", 200], "add a unit"), (["--burst-seconds", 0], "burst_seconds=0"),
        (["--iops-limit", "many"], "many"),
    ]:
        assert message in cluster.run_refused_command("volume", "set", "volume", *options)
    assert get_limits(cluster) == [500, 3000, 200_000_000, 0, 60]
    cluster.run_command("volume", "set", "volume", "--iops-limit", 0)
    assert get_limits(cluster) == [0, 0, 200_000_000, 0, 60]
