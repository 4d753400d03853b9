"""QEMU guests whose connections the holder keeps while the agent restarts."""

import contextlib
import itertools
import re
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from integration.guest import build_boot_files
from integration.test_migration import Qemu, wait_for_lines
from regression.test_vhost_user_paused_guest import PROTOCOL, PausableQemu
from support.polling import wait_until
from support.step_killer import StepKiller


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    cluster.run_command("volume", "create", "volume", "--size", "64M")
    return cluster


@pytest.fixture
def stack(cluster):
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def boot_files(tmp_path):
    return build_boot_files(tmp_path, "guest_blocks.sh")


@pytest.fixture
def guest(stack, cluster, boot_files):
    attachment = cluster.run_command("volume", "attach", "volume", *PROTOCOL)
    qemu = PausableQemu(stack, cluster, boot_files, attachment, is_incoming=False)
    qemu.run_command("cont")
    wait_for_lines(qemu.console_path, "VERIFIED", 1)
    return qemu


def check_progress(guest):
    wait_for_lines(guest.console_path, "VERIFIED", 3)
    assert not re.search("MISMATCH|IO_ERROR", guest.console_path.read_text())


def run_across_outage(cluster, function):
    """Calls `function` while agent0 is down, and starts that even if the call still waits."""
    cluster.inject_fault("kill", "agent0")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(function)
        time.sleep(1)
        cluster.inject_fault("restart", "agent0")
        return future.result()


def test_guest_starts_and_boots_while_the_agent_is_killed_within_messages(
    stack, cluster, boot_files
):
    attachment = cluster.run_command("volume", "attach", "volume", *PROTOCOL)
    killer = StepKiller(cluster, stack)
    killer.step_counts = itertools.cycle([1, 5, 2, 7, 3, 11, 4, 13])
    killer.set_remaining_count(1)
    guest = PausableQemu(stack, cluster, boot_files, attachment, is_incoming=False)
    guest.run_command("cont")
    check_progress(guest)
    guest.run_command("stop")
    guest.run_command("cont")
    check_progress(guest)
    assert killer.kill_count > 40


def test_guest_continues_after_restarts_while_it_is_paused_and_running(cluster, guest):
    guest.run_command("stop")
    cluster.inject_fault("restart", "agent0")
    run_across_outage(cluster, lambda: guest.run_command("cont"))
    check_progress(guest)
    run_across_outage(cluster, lambda: guest.run_command("stop"))
    guest.run_command("cont")
    cluster.inject_fault("restart", "agent0")
    check_progress(guest)
    assert "has not started its device" not in (cluster.directory / "logs/agent0.log").read_text()


def test_guest_survives_the_end_of_an_agent_that_has_answered_nothing(cluster, guest):
    cluster.inject_fault("restart", "agent0")
    cluster.run_command("volume", "sync", "volume")
    cluster.inject_fault("pause", "agent0")
    time.sleep(2)  # A disconnected QEMU would send its first request.
    cluster.inject_fault("restart", "agent0")
    guest.run_command("stop")
    assert guest.resume_guest()
    check_progress(guest)


def test_guest_that_is_saved_across_an_outage_is_restored(stack, cluster, boot_files, guest):
    def restart_agent():
        cluster.inject_fault("restart", "agent0")
        wait_until(lambda: cluster.get_volume_status("volume")["connection_count"], "it serves")
        time.sleep(1)  # A device that is not stopped completes the request.

    cluster.inject_fault("kill", "agent0")
    time.sleep(2)  # The guest has an open request.
    with ThreadPoolExecutor() as executor:
        pausing = executor.submit(guest.run_command, "stop")
        # On a kept connection, the pause needs an agent.
        if not wait([pausing], timeout=2).done:
            restart_agent()
        pausing.result()
    state = guest.save_state(restart_agent)
    cluster.run_command("volume", "sync", "volume")
    restored = PausableQemu(stack, cluster, boot_files, guest.attachment, is_incoming=True)
    assert restored.load_state(state)
    check_progress(restored)


def test_guest_migrates_while_both_agents_restart(stack, cluster, boot_files, guest):
    source_id = guest.attachment["attachment_id"]
    attachment = cluster.run_command(
        "volume", "attach", "volume", "--agent", "agent1", "--migrate-from", source_id
    )
    destination = PausableQemu(stack, cluster, boot_files, attachment, is_incoming=True)
    guest.run_command("migrate-set-parameters", **{"max-bandwidth": 1})
    guest.run_command("migrate", uri=destination.incoming_address)
    wait_until(lambda: guest.run_command("query-migrate")["status"] == "active", "it copies")
    check_progress(guest)
    cluster.inject_fault("restart", "agent1")

    def complete_migration():
        guest.run_command("migrate-set-parameters", **{"max-bandwidth": 2**40})
        for process in (guest, destination):
            wait_until(lambda: process.run_command("query-migrate").get("status") == "completed",
                       "the migration has completed")

    run_across_outage(cluster, complete_migration)
    cluster.inject_fault("restart", "agent1")
    destination.run_command("cont")
    check_progress(destination)
    assert cluster.get_volume_status("volume")["agent"] == "agent1"


class UnreconnectingQemu(Qemu):
    """As under libvirt 9.0, the first request after a disconnection fails."""

    def make_disk_arguments(self):
        return [text.replace("reconnect-delay=600,", "") for text in super().make_disk_arguments()]


def test_nbd_guest_without_a_reconnect_delay_sees_no_orderly_restart(stack, cluster, boot_files):
    attachment = cluster.run_command("volume", "attach", "volume")
    guest = UnreconnectingQemu(stack, cluster, boot_files, attachment, is_incoming=False)
    guest.run_command("cont")
    check_progress(guest)
    for is_paused in (False, True):
        if is_paused:
            guest.run_command("stop")
        cluster.terminate_process("agent0")
        cluster.inject_fault("restart", "agent0")
        cluster.run_command("volume", "sync", "volume")
        wait_until(lambda: cluster.get_volume_status("volume")["connection_count"] == 1,
                   "the guest is connected", 10)
        guest.run_command("cont")
        check_progress(guest)
