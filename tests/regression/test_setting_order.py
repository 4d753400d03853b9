"""The flush mode that an attachment uses is the one that commands report."""

import time

from support.block_io import open_export
from support.command_line import CommandLine
from support.etcd_gate import READ_PATH, WRITE_PATH
from support.polling import wait_until

# How long an event that must not happen is awaited. A slow host only makes the test less sensitive.
OBSERVATION_SECONDS = 1


def is_flush_early(cluster, uri):
    """Returns whether a flush completes while no storage server runs."""
    with open_export(uri) as handle:
        handle.pwrite(b"1" * 4096, 0)
        cluster.run_command("volume", "sync", "data")
        cluster.pause_processes(cluster.server_names)
        handle.aio_pwrite(b"2" * 4096, 0)
        cookie = handle.aio_flush()
        deadline = time.monotonic() + OBSERVATION_SECONDS
        is_complete = False
        while not is_complete and time.monotonic() < deadline:
            handle.poll(50)
            is_complete = handle.aio_command_completed(cookie)
        cluster.inject_faults("resume", cluster.server_names)
        return is_complete


def test_late_reply_of_etcd_does_not_revert_the_flush_mode(small_cluster, etcd_gate):
    cluster = small_cluster
    etcd_gate.restart_behind_gate("agent0")
    uri = cluster.attach_new_volume("data", "1M", "--flush-mode", "fast")["uri"]
    with etcd_gate.hold_next(READ_PATH, holds_response=True, key="volumes/data") as hold:
        first = cluster.start_command("volume", "set", "data", "--label", "plan=gold")
        hold.wait_until_reached()
        second = cluster.start_command("volume", "set", "data", "--flush-mode", "durable")
        deadline = time.monotonic() + OBSERVATION_SECONDS
        wait_until(lambda: not second.is_running() or time.monotonic() > deadline, "it is sent")
    first.wait_for_result()
    second.wait_for_result()
    assert cluster.get_volume_status("data")["flush_mode"] == "durable"
    assert not is_flush_early(cluster, uri)


def test_status_shows_the_flush_mode_in_effect_after_an_interrupted_change(
    small_cluster, etcd_gate
):
    cluster = small_cluster
    cluster.attach_new_volume("data", "1M", "--flush-mode", "fast")
    change = ["volume", "set", "data", "--flush-mode", "durable"]
    with etcd_gate.hold_next(WRITE_PATH, holds_response=True, key="volumes/data") as hold:
        command = CommandLine(etcd_gate.config_path).start_command(*change)
        hold.wait_until_reached()
        command.kill()
        command.wait_for_output()
    assert cluster.get_volume_status("data")["flush_mode"] == "fast"
    cluster.run_command(*change)
    assert cluster.get_volume_status("data")["flush_mode"] == "durable"
