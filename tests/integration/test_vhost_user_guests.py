"""Real guests on the vhost-user-blk front end, under QEMU and under libvirt."""

import contextlib
import re
import time

import pytest

from integration.guest import SHARED_MEMORY_ARGUMENTS, build_boot_files
from integration.guest_database import (
    DatabaseConsole, build_database_guest, check_file_system, import_file_system,
)
from integration.libvirt_host import run_libvirt
from integration.test_migration import Qemu, configure_second_host, wait_for_lines
from support.polling import wait_until
from support.units import GIB, KIB

PROTOCOL = ("--protocol", "vhost-user-blk")


class VhostUserQemu(Qemu):
    def make_disk_arguments(self):
        return ["-smp", "2", *SHARED_MEMORY_ARGUMENTS, *self.attachment["qemu_arguments"]]

    def wait_for_verification(self):
        for processor_index in range(2):
            wait_for_lines(self.console_path, f"VERIFIED_{processor_index}", 3)


@pytest.mark.backports
def test_guest_survives_restart_resize_and_migration_with_pending_requests(cluster, tmp_path):
    boot_files = build_boot_files(tmp_path, "guest_queues.sh", ["fallocate"])
    cluster.run_command("volume", "create", "volume", "--size", "64M", "--flush-mode", "durable")
    attachment = cluster.run_command("volume", "attach", "volume", *PROTOCOL)
    with contextlib.ExitStack() as stack:
        guests = [VhostUserQemu(stack, cluster, boot_files, attachment, is_incoming=False)]

        def start_destination(agent):
            incoming = cluster.run_command(
                "volume", "attach", "volume", "--agent", agent,
                "--migrate-from", guests[-1].attachment["attachment_id"],
            )
            guests.append(VhostUserQemu(stack, cluster, boot_files, incoming, is_incoming=True))
            return guests[-2:]

        def hold_requests():
            cluster.pause_processes(cluster.server_names)
            time.sleep(0.5)  # Each job of the guest reaches a read or a flush, which waits.

        guests[0].run_command("cont")
        guests[0].wait_for_verification()
        output = guests[0].console_path.read_text()
        assert re.search(r"DISK queues=2 cache=write back serial=[0-9a-f]{16}\nZEROED", output)
        assert cluster.get_volume_status("volume")["live_bytes"] == 2 * 260 * KIB

        hold_requests()
        cluster.inject_fault("kill", "agent0")
        cluster.inject_faults("resume", cluster.server_names)
        cluster.inject_fault("restart", "agent0")
        guests[0].wait_for_verification()
        cluster.run_command("volume", "resize", "volume", "--size", "1G")
        wait_for_lines(guests[0].console_path, f"sectors={GIB // 512}", 1)

        source, destination = start_destination("agent1")
        source.migrate(destination)
        destination.run_command("cont")
        destination.wait_for_verification()
        source.quit()

        # The guest moves with its pending requests, and QEMU does not wait for them.
        source, destination = start_destination("agent0")
        hold_requests()
        source.migrate(destination)
        cluster.inject_faults("resume", cluster.server_names)
        destination.run_command("cont")
        destination.wait_for_verification()
        source.quit()

        # QEMU tries to reconnect every second.
        cluster.inject_fault("power-loss", "agent0")
        cluster.inject_fault("restart", "agent0")
        cluster.run_command("volume", "attach", "volume", *PROTOCOL)
        time.sleep(2.5)
        status = cluster.get_volume_status("volume")
        assert (status["connection_count"], status["written_bytes"]) == (0, 0)
        for guest in guests:
            assert not re.search("MISMATCH|IO_ERROR", guest.console_path.read_text())


@pytest.mark.root
@pytest.mark.backports
def test_libvirt_runs_migrates_and_recovers_a_database_guest(cluster):
    with run_libvirt(cluster) as first, run_libvirt(configure_second_host(cluster)) as second:
        import_file_system(cluster, "volume", first.directory)
        disk_xml = cluster.run_command("volume", "libvirt-xml", "volume", *PROTOCOL)["libvirt_xml"]
        boot_files = build_database_guest(first.directory)
        console = DatabaseConsole(first.define_domain("guest", boot_files, disk_xml, True))
        first.run_virsh("start", "guest")
        assert console.wait_for_recovery(0) == 0

        cluster.run_command("volume", "create", "extra", "--size", "1M")
        extra = cluster.run_command("volume", "attach", "extra", "--target", "vdb", *PROTOCOL)
        (first.directory / "disk.xml").write_text(extra["libvirt_xml"])
        first.run_virsh("attach-device", "guest", first.directory / "disk.xml", "--live")
        cluster.terminate_process("agent0")
        cluster.inject_fault("restart", "agent0")
        console.wait_for_commits()

        result = first.try_migration("guest", second, "--bandwidth", 10_000)
        assert result.returncode == 0, result.stderr
        saved_count = console.wait_for_commits()
        for name in ("volume", "extra"):
            wait_until(lambda: cluster.get_volume_status(name)["agent"] == "agent1", "it has moved")
        cluster.run_command("volume", "sync", "volume")

        # The last commits are then only in the write buffer.
        cluster.inject_fault("partition", "agent1")
        time.sleep(1)
        cluster.inject_fault("power-loss", "agent1")
        cluster.inject_fault("restart", "agent1")
        wait_until(lambda: cluster.get_volume_status("volume")["state"] == "lost", "it is lost")
        second.run_virsh("destroy", "guest")
        committed_count = console.get_committed_count()
        first.run_virsh("start", "guest")
        # The guest may have committed one transaction more than it printed.
        assert saved_count <= console.wait_for_recovery(1) <= committed_count + 1
        console.wait_for_commits()
        first.run_virsh("destroy", "guest")
        check_file_system(cluster, "volume", first.directory)
