"""The barrier markers of a client that writes to `log`, and has `data` open without writing it."""

import os
import signal
import subprocess
import time
from pathlib import Path

import nbd
import pytest

from regression.test_lost_flush_order import WAIT_SECONDS
from support.block_io import open_export, shut_down_socket
from support.known_bugs import check_promise, mark_known_bug
from support.nbd_requests import make_block, wait_for_reply
from support.polling import wait_until


def attach_volumes(cluster):
    """Returns the attachments of `log` on agent0 and `data` on agent1."""
    log_attachment = cluster.attach_new_volume("log", "1M")
    cluster.run_command("volume", "create", "data", "--size", "1M")
    return log_attachment, cluster.run_command("volume", "attach", "data", "--agent", "agent1")


def flush_with_paused_servers(cluster, log):
    """Returns whether the flush is acknowledged. The servers stay paused."""
    log.pwrite(make_block("first"), 0)
    cluster.run_command("volume", "sync", "log")
    cluster.pause_processes(cluster.server_names)
    cookie = log.aio_pwrite(make_block("record"), 0, flags=nbd.CMD_FLAG_FUA)
    is_acknowledged = wait_for_reply(log, cookie, WAIT_SECONDS)
    shut_down_socket(log)
    return is_acknowledged


def flush_while_running(log, is_running, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while is_running() and time.monotonic() < deadline:
        log.pwrite(make_block("record"), 0, nbd.CMD_FLAG_FUA)
        time.sleep(0.005)


def test_handover_completes_with_a_slow_etcd_and_continuous_flushes(small_cluster, etcd_gate):
    cluster = small_cluster
    for name in cluster.agent_names:
        etcd_gate.restart_behind_gate(name)
    log_attachment, source = attach_volumes(cluster)
    with open_export(source["uri"]), open_export(log_attachment["uri"]) as log:
        incoming = cluster.run_command(
            "volume", "attach", "data", "--migrate-from", source["attachment_id"])
        log.pwrite(make_block("record"), 0, nbd.CMD_FLAG_FUA)
        etcd_gate.response_delay_seconds = 0.15
        command = ["qemu-io", "-f", "raw", "-c", "write 0 4k", incoming["uri"]]
        with subprocess.Popen(command) as writer:
            flush_while_running(log, lambda: writer.poll() is None, 30)
            exit_status = writer.poll()
            writer.kill()
    assert exit_status == 0


def test_forced_detach_with_an_unsaved_flush_is_not_restorable(small_cluster):
    cluster = small_cluster
    log_attachment, data_attachment = attach_volumes(cluster)
    with open_export(data_attachment["uri"]), open_export(log_attachment["uri"]) as log:
        process_id = cluster.list_processes()["agent0"]["pid"]
        log.pwrite(make_block("record"), 0, nbd.CMD_FLAG_FUA)
        os.kill(process_id, signal.SIGSTOP)
        clients = Path(log_attachment["socket_path"]).parents[1] / "clients"
        if not list(clients.glob("*/*.early_flush")):
            pytest.skip("agent0 has released its marker before the pause")
        cluster.run_command("volume", "detach", "data", "--force")
        os.kill(process_id, signal.SIGCONT)
    assert not cluster.get_volume_status("data")["restorable_attachments"]


def test_agent_that_stops_during_a_resume_leaves_a_barrier(small_cluster):
    cluster = small_cluster
    log_attachment, data_attachment = attach_volumes(cluster)
    with open_export(data_attachment["uri"]), open_export(log_attachment["uri"]) as log:
        cluster.pause_processes(cluster.server_names)
        cluster.inject_fault("restart", "agent1")
        time.sleep(1)
        os.kill(cluster.list_processes()["agent1"]["pid"], signal.SIGTERM)
        time.sleep(0.3)
        cluster.inject_faults("resume", cluster.server_names)
        wait_until(lambda: not cluster.list_processes()["agent1"]["running"], "agent1 has stopped")
        cluster.inject_fault("kill", "agent1")
        assert not flush_with_paused_servers(cluster, log)


@mark_known_bug("N434", is_deterministic=True)
def test_flush_is_early_after_the_volume_of_a_stopped_agent_is_closed(small_cluster):
    cluster = small_cluster
    log_attachment, data_attachment = attach_volumes(cluster)
    with open_export(log_attachment["uri"]) as log:
        with open_export(data_attachment["uri"]):
            cluster.terminate_process("agent1")
        check_promise(flush_with_paused_servers(cluster, log), "the flush waits for durability")


def test_forced_detach_with_continuous_saved_flushes_is_restorable(small_cluster):
    cluster = small_cluster
    log_attachment, _ = attach_volumes(cluster)

    def is_detach_restorable():
        attachment = cluster.run_command("volume", "attach", "data", "--agent", "agent1")
        with open_export(attachment["uri"]), open_export(log_attachment["uri"]) as log:
            log.pwrite(make_block("record"), 0, nbd.CMD_FLAG_FUA)
            detach = cluster.start_command("volume", "detach", "data", "--force")
            flush_while_running(log, detach.is_running, 30)
            detach.wait_for_result()
        return cluster.get_volume_status("data")["restorable_attachments"]

    # A loaded host can need more than the 500 ms that the detach waits for the flushes.
    assert any(is_detach_restorable() for _ in range(5))


def test_barrier_that_an_earlier_release_has_left_delays_no_flush(small_cluster):
    cluster = small_cluster
    log_attachment, data_attachment = attach_volumes(cluster)
    clients = Path(log_attachment["socket_path"]).parents[1] / "clients"
    with open_export(log_attachment["uri"]) as log:
        with open_export(data_attachment["uri"]):
            [marker] = clients.glob(f"*/*.{data_attachment['attachment_id']}.connection")
        cluster.detach_volume("data")
        # An earlier release removes all files of the attachment except this one.
        marker.with_suffix(".barrier").touch()
        check_promise(flush_with_paused_servers(cluster, log), "the flush waits for durability")
