"""A guest that writes and verifies while QEMU, or libvirt with the hook, migrates it."""

import contextlib
import json
import socket
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from integration.guest import build_boot_files, run_qemu
from integration.libvirt_host import admit_qemu_group, run_libvirt
from support.block_io import open_export
from support.command_line import CommandLine
from support.polling import TIMEOUT_SECONDS, wait_until


def wait_for_lines(console_path, word, line_count=10):
    target_count = console_path.read_text().count(word) + line_count
    wait_until(
        lambda: console_path.read_text().count(word) >= target_count, f"the guest prints {word}"
    )


def verify_blocks(cluster, console_paths):
    """Checks that the guest saw no error, and that the volume has every block that it verified."""
    output = "".join(path.read_text() for path in console_paths)
    assert "MISMATCH" not in output and "IO_ERROR" not in output
    expected_data = "".join(f"{index:4095}\n" for index in range(output.count("VERIFIED"))).encode()
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        assert handle.pread(len(expected_data), 0) == expected_data


class Qemu:
    """One QEMU process on one attachment. It stays paused until `cont`."""

    def __init__(self, stack, cluster, boot_files, attachment, is_incoming):
        self.attachment = attachment
        prefix = cluster.directory / attachment["attachment_id"]
        self.console_path = prefix.with_suffix(".console")
        self.incoming_address = f"unix:{prefix}.incoming"
        arguments = [
            "-S", "-qmp", f"unix:{prefix}.qmp,server=on,wait=off",
            *self.make_disk_arguments(),
            *(["-incoming", self.incoming_address] if is_incoming else []),
        ]
        stack.enter_context(run_qemu(boot_files, self.console_path, arguments))
        connection = stack.enter_context(socket.socket(socket.AF_UNIX))
        wait_until(lambda: connection.connect_ex(f"{prefix}.qmp") == 0, "QEMU has a monitor")
        connection.settimeout(TIMEOUT_SECONDS)
        self._connection = connection
        self._monitor = stack.enter_context(connection.makefile("rw"))
        self.run_command("qmp_capabilities")

    def make_disk_arguments(self):
        return [
            "-blockdev", "driver=nbd,node-name=disk,server.type=unix,reconnect-delay=600,"
            f"server.path={self.attachment['socket_path']},"
            f"export={self.attachment['export_name']}",
            "-device", "virtio-blk-pci,drive=disk,werror=report,rerror=report",
        ]

    def run_command(self, name, **arguments):
        print(json.dumps({"execute": name, "arguments": arguments}), file=self._monitor, flush=True)
        while "return" not in (message := json.loads(self._monitor.readline())):
            assert "error" not in message, message
        return message["return"]

    def migrate(self, destination):
        self.run_command("migrate", uri=destination.incoming_address)
        for process in (self, destination):
            wait_until(
                lambda: process.run_command("query-migrate").get("status") == "completed",
                "the migration has completed",
            )

    def quit(self):
        """Returns when QEMU has flushed the disk and exited."""
        self.run_command("quit")
        with contextlib.suppress(ConnectionResetError):
            self._monitor.read()


def test_qemu_migrates_there_and_back(cluster, tmp_path):
    boot_files = build_boot_files(tmp_path, "guest_blocks.sh")
    with contextlib.ExitStack() as stack:

        def start_destination(source, agent):
            attachment = cluster.run_command(
                "volume", "attach", "volume", "--agent", agent,
                "--migrate-from", source.attachment["attachment_id"],
            )
            destination = Qemu(stack, cluster, boot_files, attachment, is_incoming=True)
            wait_for_lines(source.console_path, "VERIFIED")
            status = cluster.get_volume_status("volume")
            assert status["agent"] == source.attachment["agent"]
            assert status["incoming_agent"] == agent
            source.migrate(destination)
            return destination

        first = Qemu(stack, cluster, boot_files, cluster.attach_new_volume("volume", "64M"), False)
        first.run_command("cont")
        wait_for_lines(first.console_path, "VERIFIED")

        # The destination fails after the switchover, before its guest has run.
        failed = start_destination(first, "agent1")
        assert "is migrating" in cluster.run_refused_command("volume", "detach", "volume")
        failed.quit()
        first.run_command("cont")
        cluster.run_command(
            "volume", "detach", "volume", "--attachment", failed.attachment["attachment_id"]
        )

        second = start_destination(first, "agent1")
        second.run_command("cont")
        wait_for_lines(second.console_path, "VERIFIED")
        assert cluster.get_volume_status("volume")["agent"] == "agent1"
        first.quit()

        third = start_destination(second, "agent0")
        third.run_command("cont")
        wait_for_lines(third.console_path, "VERIFIED")

        # A source that continues after a completed migration reaches the volume no more.
        console_copy = tmp_path / "second.console"
        console_copy.write_text(second.console_path.read_text())
        second.run_command("cont")
        wait_for_lines(second.console_path, "IO_ERROR", 2)
        wait_for_lines(third.console_path, "VERIFIED")
        third.quit()
        verify_blocks(cluster, [first.console_path, console_copy, third.console_path])


def configure_second_host(cluster):
    """Returns a command line whose local agent is agent1."""
    cluster.run_command("volume", "create", "probe", "--size", "1M")
    directories = []
    for agent in cluster.agent_names:
        attachment = cluster.run_command("volume", "attach", "probe", "--agent", agent, "--force")
        directories.append(Path(attachment["socket_path"]).parent)
        admit_qemu_group(directories[-1])
    config_text = cluster.config_path.read_text()
    assert tomllib.loads(config_text)["agent"]["socket_directory"] == str(directories[0])
    config_path = cluster.directory / "second-host.toml"
    config_path.write_text(config_text.replace(*map(str, directories)))
    return CommandLine(config_path)


@pytest.mark.root
def test_virsh_migrates_there_and_back(cluster):
    with run_libvirt(cluster) as first, run_libvirt(configure_second_host(cluster)) as second:
        cluster.run_command("volume", "create", "volume", "--size", "64M")
        disk_xml = cluster.run_command("volume", "libvirt-xml", "volume")["libvirt_xml"]
        boot_files = build_boot_files(first.directory, "guest_blocks.sh")
        console_path = first.define_domain("guest", boot_files, disk_xml)

        def try_migration(source, destination, *options):
            return source.try_migration("guest", destination, *options)

        first.run_virsh("start", "guest")
        wait_for_lines(console_path, "VERIFIED")
        with ThreadPoolExecutor(1) as executor:
            slow_migration = executor.submit(try_migration, first, second, "--bandwidth", 1)
            wait_until(lambda: "Memory processed" in first.run_virsh("domjobinfo", "guest"),
                       "memory is being copied")
            assert cluster.get_volume_status("volume")["incoming_agent"] == "agent1"
            first.run_virsh("domjobabort", "guest")
            assert slow_migration.result().returncode != 0
        assert cluster.get_volume_status("volume")["incoming_agent"] is None
        for source, destination, agent in [(first, second, "agent1"), (second, first, "agent0")]:
            result = try_migration(source, destination, "--bandwidth", 10_000)
            assert result.returncode == 0, result.stderr
            wait_for_lines(console_path, "VERIFIED")
            status = cluster.get_volume_status("volume")
            assert (status["agent"], status["incoming_agent"]) == (agent, None)

        # The guest of an ended attachment cannot join the one that has replaced it.
        cluster.run_command("volume", "detach", "volume", "--force")
        cluster.run_command("volume", "attach", "volume", "--export-alias", "volume")
        assert "has ended" in try_migration(first, second).stderr
        first.run_virsh("destroy", "guest")
        cluster.detach_volume("volume")
        verify_blocks(cluster, [console_path])
