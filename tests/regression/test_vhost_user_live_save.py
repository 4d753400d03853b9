"""Pages that the agent changes after QEMU has copied them."""

import contextlib
import json
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from integration.guest import SHARED_MEMORY_ARGUMENTS, build_boot_files
from integration.libvirt_host import run_libvirt
from integration.test_migration import Qemu, configure_second_host, wait_for_lines
from support.known_bugs import check_promise, mark_known_bug
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import MIB

BUFFER_BYTES = 8 * MIB


class SteppedQemu(Qemu):
    """Runs guest_buffer.sh."""

    def make_disk_arguments(self):
        return [
            *SHARED_MEMORY_ARGUMENTS, *self.attachment["qemu_arguments"],
            "-serial", f"unix:{self.console_path}.input,server=on,wait=off",
        ]

    def wait_for_text(self, text):
        wait_until(lambda: text in self.console_path.read_text(), f"the guest prints {text}")

    def run_step(self, final_text):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(f"{self.console_path}.input")
            connection.sendall(b"\n")
            self.wait_for_text(final_text)

    def send_command(self, name):
        print(json.dumps({"execute": name}), file=self._monitor, flush=True)

    def has_reply(self, timeout_seconds):
        time.sleep(timeout_seconds)
        with contextlib.suppress(BlockingIOError):
            return b'"return"' in os.read(self._connection.fileno(), MIB)
        return False

    def wait_for_migration(self):
        wait_until(lambda: self.run_command("query-migrate").get("status") == "completed",
                   "the migration has completed")


@pytest.mark.parametrize("agent_fault,has_holder,must_run", [
    (None, True, True), ("restart", True, True), ("kill", True, True), ("restart", False, True),
    ("kill", False, False),
    pytest.param("kill", False, True, marks=mark_known_bug("N3", is_deterministic=True)),
])
def test_restored_guest_has_the_data_of_a_read_during_its_save(
    start_cluster, tmp_path, agent_fault, has_holder, must_run
):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    if not has_holder:
        cluster.kill_holders()
    boot_files = build_boot_files(tmp_path, "guest_buffer.sh")
    (tmp_path / "image").write_bytes(b"A" * BUFFER_BYTES + b"B" * BUFFER_BYTES)
    cluster.run_command("volume", "import", tmp_path / "image", "volume")
    attachment = cluster.run_command("volume", "attach", "volume", "--protocol", "vhost-user-blk")
    state_path = str(cluster.directory / "state")
    with contextlib.ExitStack() as stack:
        source = SteppedQemu(stack, cluster, boot_files, attachment, is_incoming=False)
        source.run_command("cont")
        source.wait_for_text("READ_FIRST")
        listener = stack.enter_context(socket.create_server(state_path, family=socket.AF_UNIX))
        source.run_command("migrate", uri=f"unix:{state_path}")
        connection = stack.enter_context(listener.accept()[0])
        connection.settimeout(TIMEOUT_SECONDS)
        stream = stack.enter_context(connection.makefile("rb"))

        # The save waits for this reader, with half of the buffer copied.
        state, page_count = bytearray(), 0
        while page_count < BUFFER_BYTES // 4096 // 2:
            assert (part := stream.read(MIB))
            state += part
            page_count += part.count(b"A" * 4096)
        source.run_step("READ_SECOND")
        if agent_fault:
            cluster.inject_fault(agent_fault, "agent0")
        if agent_fault == "restart":
            # QEMU has started the device again once it reports that.
            path = "/machine/peripheral-anon/device[0]/virtio-backend"
            wait_until(
                lambda: cluster.get_volume_status("volume")["connection_count"] == 1
                and source.run_command("x-query-virtio-status", path=path)["vhost-started"],
                "QEMU has reconnected",
            )
        with ThreadPoolExecutor() as executor:
            reading = executor.submit(stream.read)
            # On a kept connection, the end of the save waits for the agent.
            if agent_fault == "kill" and not wait([reading], timeout=5).done and has_holder:
                cluster.inject_fault("restart", "agent0")
            state += reading.result()
        source.wait_for_migration()
        source.quit()
    cluster.start()
    wait_until(lambda: cluster.get_volume_status("volume")["connection_count"] == 0, "it resumes")

    with contextlib.ExitStack() as stack:
        restored = SteppedQemu(stack, cluster, boot_files, attachment, is_incoming=True)
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(restored.incoming_address.removeprefix("unix:"))
            connection.sendall(state)
            restored.wait_for_migration()
        marker_path = Path(f"{attachment['socket_path']}.outdated")
        if not must_run:
            # The image lacks pages, so the guest must not run.
            restored.send_command("cont")
            wait_until(marker_path.exists, "QEMU is blocked", 60)
            assert not restored.has_reply(timeout_seconds=2)
            return
        if agent_fault == "kill":
            restored.send_command("cont")
            wait_until(lambda: marker_path.exists() or restored.has_reply(0.1), "the device starts")
            check_promise(not marker_path.exists(), "the saved guest cannot run")
        else:
            restored.run_command("cont")
        restored.run_step("CHECKED")
        check_promise("wrong_byte_count=0 " in restored.console_path.read_text(),
                      "the guest has outdated pages")


@pytest.mark.root
@pytest.mark.backports
def test_libvirt_guest_stays_on_its_source_if_the_migration_lost_pages(start_cluster):
    """N541. libvirt 11 calls no hook for the destination that the service destroys."""
    cluster = start_cluster(server_count=3, disks_per_server=1)
    cluster.kill_holders()
    second_command_line = configure_second_host(cluster)
    cluster.run_command("volume", "create", "volume", "--size", "64M")
    disk = cluster.run_command("volume", "libvirt-xml", "volume", "--protocol", "vhost-user-blk")
    with (
        ThreadPoolExecutor() as executor,
        run_libvirt(cluster) as host, run_libvirt(second_command_line) as second,
    ):
        boot_files = build_boot_files(host.directory, "guest_blocks.sh")
        console_path = host.define_domain("guest", boot_files, disk["libvirt_xml"], True)
        host.run_virsh("start", "guest")
        wait_for_lines(console_path, "VERIFIED", 1)
        host.run_virsh("migrate-setspeed", "guest", 1)
        # The second migration then precedes the service's release of the first one's volume.
        second.intercept_libvirt_calls(
            '[ "$1 $2" = "before open" ] && grep -q resume-guests /proc/$PPID/cmdline && sleep 3'
        )
        migration = executor.submit(host.try_migration, "guest", second)
        wait_until(lambda: "Memory processed" in host.run_virsh("domjobinfo", "guest"), "it copies")
        wait_for_lines(console_path, "VERIFIED", 2)
        cluster.inject_fault("kill", "agent0")
        host.run_virsh("migrate-setspeed", "guest", 1000)
        assert migration.result().returncode != 0
        cluster.inject_fault("restart", "agent0")
        wait_for_lines(console_path, "VERIFIED", 3)
        assert "MISMATCH" not in console_path.read_text()
        result = host.try_migration("guest", second, "--bandwidth", 1000)
        assert result.returncode == 0, result.stderr
        wait_for_lines(console_path, "VERIFIED", 3)


@pytest.mark.root
def test_libvirt_guest_stays_on_its_source_if_a_migration_with_suspend_lost_pages(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    cluster.kill_holders()
    second_command_line = configure_second_host(cluster)
    cluster.run_command("volume", "create", "volume", "--size", "64M")
    disk = cluster.run_command("volume", "libvirt-xml", "volume", "--protocol", "vhost-user-blk")
    with (
        ThreadPoolExecutor() as executor,
        run_libvirt(cluster) as host, run_libvirt(second_command_line) as second,
    ):
        boot_files = build_boot_files(host.directory, "guest_blocks.sh")
        console_path = host.define_domain("guest", boot_files, disk["libvirt_xml"], True)
        host.run_virsh("start", "guest")
        wait_for_lines(console_path, "VERIFIED", 1)
        host.run_virsh("migrate-setspeed", "guest", 1)
        migration = executor.submit(host.try_migration, "guest", second, "--suspend")
        wait_until(lambda: "Memory processed" in host.run_virsh("domjobinfo", "guest"), "it copies")
        wait_for_lines(console_path, "VERIFIED", 2)
        cluster.inject_fault("kill", "agent0")
        wait([migration], timeout=20)  # The service aborts it. Otherwise it completes now.
        host.run_virsh("migrate-setspeed", "guest", 1000)
        assert migration.result().returncode != 0
        cluster.inject_fault("restart", "agent0")
        wait_for_lines(console_path, "VERIFIED", 3)
        result = host.try_migration("guest", second, "--suspend", "--bandwidth", 1000)
        assert result.returncode == 0, result.stderr
        second.run_virsh("resume", "guest")
        wait_for_lines(console_path, "VERIFIED", 3)
        assert "MISMATCH" not in console_path.read_text()
