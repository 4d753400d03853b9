"""A client that writes to `log`, and has `data` open without writing it."""

import os
import signal
import subprocess
import time

import nbd

from regression.test_lost_flush_order import WAIT_SECONDS
from support.block_io import open_export, shut_down_socket
from support.known_bugs import check_promise
from support.nbd_requests import make_block, wait_for_reply
from support.polling import wait_until
from support.signals import stop_processes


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


def check_reboot_forbids_restore(cluster):
    """agent1, which has `data`, has stopped."""
    cluster.inject_fault("power-loss", "agent1")
    cluster.inject_faults("resume", cluster.server_names)
    cluster.inject_fault("restart", "agent1")
    wait_until(lambda: cluster.get_volume_status("data")["state"] != "attached", "it has ended")
    assert not cluster.get_volume_status("data")["restorable_attachments"]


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
        stop_processes(process_id)
        cluster.run_command("volume", "detach", "data", "--force")
        os.kill(process_id, signal.SIGCONT)
    assert not cluster.get_volume_status("data")["restorable_attachments"]


def test_agent_that_stops_during_a_resume_leaves_a_running_guest_unrestorable(small_cluster):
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
        flush_with_paused_servers(cluster, log)
        check_reboot_forbids_restore(cluster)


def test_flush_is_early_after_the_volume_of_a_stopped_agent_is_closed(small_cluster):
    cluster = small_cluster
    log_attachment, data_attachment = attach_volumes(cluster)
    with open_export(log_attachment["uri"]) as log:
        with open_export(data_attachment["uri"]) as data:
            cluster.terminate_process("agent1")
            shut_down_socket(data)
        check_promise(flush_with_paused_servers(cluster, log), "the flush waits for durability")


def test_detach_with_continuous_saved_flushes_is_restorable(small_cluster):
    cluster = small_cluster
    log_attachment, data_attachment = attach_volumes(cluster)
    with open_export(log_attachment["uri"]) as log:
        with open_export(data_attachment["uri"]):
            log.pwrite(make_block("record"), 0, nbd.CMD_FLAG_FUA)
        detach = cluster.start_command("volume", "detach", "data")
        flush_while_running(log, detach.is_running, 30)
        detach.wait_for_result()
    assert cluster.get_volume_status("data")["restorable_attachments"]


def test_reboot_after_a_stop_beside_a_running_volume_allows_no_restore(small_cluster):
    cluster = small_cluster
    log_attachment, data_attachment = attach_volumes(cluster)
    with open_export(data_attachment["uri"]), open_export(log_attachment["uri"]) as log:
        cluster.terminate_process("agent1")
        flush_with_paused_servers(cluster, log)
        check_reboot_forbids_restore(cluster)


def test_flush_of_a_volume_that_is_opened_after_the_stop_is_not_early(small_cluster):
    """A reboot would lose the flush, and make `data` restorable."""
    cluster = small_cluster
    log_attachment, data_attachment = attach_volumes(cluster)
    with open_export(data_attachment["uri"]) as data:
        cluster.terminate_process("agent1")
        shut_down_socket(data)
        with open_export(log_attachment["uri"]) as log:
            assert not flush_with_paused_servers(cluster, log)
