"""Pages that the agent changes after QEMU has copied them."""

import contextlib
import socket

import pytest

from integration.guest import SHARED_MEMORY_ARGUMENTS, build_boot_files
from integration.test_migration import Qemu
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

    def wait_for_migration(self):
        wait_until(lambda: self.run_command("query-migrate").get("status") == "completed",
                   "the migration has completed")


@pytest.mark.parametrize("agent_fault", [
    None, "restart", pytest.param("kill", marks=mark_known_bug("N3", is_deterministic=False))])
def test_restored_guest_has_the_data_of_a_read_during_its_save(
    start_cluster, tmp_path, agent_fault
):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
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
        state += stream.read()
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
        restored.run_command("cont")
        restored.run_step("CHECKED")
        check_promise("wrong_byte_count=0 " in restored.console_path.read_text(),
                      "the guest has outdated pages")
