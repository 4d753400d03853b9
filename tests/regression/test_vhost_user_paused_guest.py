"""An agent restart without a holder, while a vhost-user-blk guest is paused."""

import contextlib
import re
import socket
from pathlib import Path

import pytest

from integration.guest import SHARED_MEMORY_ARGUMENTS, build_boot_files, get_qemu_major_version
from integration.libvirt_host import admit_qemu_group, run_libvirt
from integration.test_migration import Qemu, wait_for_lines
from support.known_bugs import check_promise, mark_known_bug
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import GIB, MIB

PROTOCOL = ("--protocol", "vhost-user-blk")
DEVICE_PATH = "/machine/peripheral-anon/device[0]/virtio-backend"
# QEMU 7.2 reconnects only the socket of a stopped device, and QEMU 10 the device as well.
IS_QEMU_7 = get_qemu_major_version() == 7


class PausableQemu(Qemu):
    def make_disk_arguments(self):
        return [*SHARED_MEMORY_ARGUMENTS, *self.attachment["qemu_arguments"]]

    def is_device_started(self):
        return self.run_command("x-query-virtio-status", path=DEVICE_PATH)["vhost-started"]

    def save_state(self, run_during_save):
        """Ends the process."""
        path = f"{self.console_path}.state"
        with socket.create_server(path, family=socket.AF_UNIX) as listener:
            self.run_command("migrate", uri=f"unix:{path}")
            with listener.accept()[0] as connection, connection.makefile("rb") as stream:
                connection.settimeout(TIMEOUT_SECONDS)
                state = stream.read(MIB)
                run_during_save()
                state += stream.read()
        self.quit()
        return state

    def load_state(self, state):
        """Resumes the guest. Returns False if QEMU exits instead."""
        try:
            with socket.socket(socket.AF_UNIX) as connection:
                connection.connect(self.incoming_address.removeprefix("unix:"))
                connection.sendall(state)
                wait_until(lambda: self.run_command("query-status")["status"] != "inmigrate",
                           "QEMU has loaded the state")
        except (ConnectionError, ValueError):
            with contextlib.suppress(ConnectionError):
                self._monitor.close()
            return False
        self.run_command("cont")
        return True

    def resume_guest(self):
        """Returns False if QEMU exits instead."""
        try:
            self.run_command("cont")
            self.run_command("query-status")
        except (ConnectionError, ValueError):
            with contextlib.suppress(ConnectionError):
                self._monitor.close()
            return False
        return True

    def has_open_request(self, queue):
        commands = [f"xp /1hx {queue[ring] + 2}" for ring in ("vring-avail", "vring-used")]
        available_index, used_index = (
            self.run_command("human-monitor-command", **{"command-line": command}).split()[-1]
            for command in commands
        )
        return available_index != used_index


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    cluster.kill_holders()
    cluster.run_command("volume", "create", "volume", "--size", "64M")
    return cluster


@pytest.fixture
def stack():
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


def wait_for_log(cluster, text):
    path = cluster.directory / "logs/agent0.log"
    wait_until(lambda: text in path.read_text(), f"the agent logs '{text}'", 30)


def wait_for_paused_reconnection(cluster):
    if IS_QEMU_7:
        wait_for_log(cluster, "has not started its device")
    else:
        wait_until(lambda: cluster.get_volume_status("volume")["connection_count"], "it reconnects")


def kill_agent_with_open_request(cluster, guest):
    """Returns the status of the queue that has the request."""
    for _ in range(5):
        cluster.inject_fault("kill", "agent0")
        wait_until(lambda: not guest.is_device_started(), "QEMU has noticed the disconnection")
        # This command would stop the queue of a started device.
        queue = guest.run_command("x-query-virtio-queue-status", path=DEVICE_PATH, queue=0)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: guest.has_open_request(queue), "the guest waits", 10)
            return queue
        # After a kill between a completion and its interrupt, the guest needs the next agent.
        cluster.inject_fault("restart", "agent0")
        wait_for_lines(guest.console_path, "VERIFIED", 1)
    raise AssertionError("no kill has left an open request")


@pytest.mark.parametrize("restarts_during_save", [
    False, pytest.param(True, marks=mark_known_bug("N32", is_deterministic=True)),
])
def test_guest_that_is_saved_across_an_agent_restart_is_restored(
    stack, cluster, boot_files, guest, restarts_during_save
):
    def restart_agent():
        cluster.inject_fault("restart", "agent0")
        wait_until(lambda: guest.is_device_started() and not guest.has_open_request(queue),
                   "the agent has completed the request")

    queue = kill_agent_with_open_request(cluster, guest)
    guest.run_command("stop")
    if not restarts_during_save:
        restart_agent()
        wait_for_log(cluster, "while the guest is paused")
        wait_until(lambda: cluster.get_volume_status("volume")["connection_count"], "it reconnects")
    state = guest.save_state(restart_agent if restarts_during_save else lambda: None)
    restored = PausableQemu(stack, cluster, boot_files, guest.attachment, is_incoming=True)
    check_promise(restored.load_state(state), "QEMU has rejected the saved state")
    wait_for_lines(restored.console_path, "VERIFIED", 3)


@pytest.mark.backports
@pytest.mark.parametrize("attach_count", [
    0, 1, pytest.param(2, marks=mark_known_bug("N113", True, is_present=IS_QEMU_7)),
])
def test_restored_guest_sees_a_resize_during_its_save(stack, cluster, tmp_path, attach_count):
    boot_files = build_boot_files(tmp_path, "guest_queues.sh", ["fallocate"])
    attachment = cluster.run_command("volume", "attach", "volume", *PROTOCOL)
    guest = PausableQemu(stack, cluster, boot_files, attachment, is_incoming=False)
    guest.run_command("cont")
    wait_for_lines(guest.console_path, "VERIFIED", 1)
    guest.run_command("stop")
    state = guest.save_state(lambda: None)
    if attach_count:
        cluster.detach_volume("volume")
    cluster.run_command("volume", "resize", "volume", "--size", "1G")
    for _ in range(attach_count):
        cluster.detach_volume("volume")
        attachment = cluster.run_command("volume", "attach", "volume", *PROTOCOL)
    restored = PausableQemu(stack, cluster, boot_files, attachment, is_incoming=True)
    assert restored.load_state(state)
    wait_for_lines(restored.console_path, "VERIFIED", 6)
    check_promise(f"sectors={GIB // 512}" in restored.console_path.read_text(), "the size is old")


@mark_known_bug("N1521", is_deterministic=True, is_present=IS_QEMU_7)
@pytest.mark.backports
def test_migrated_guest_sees_a_resize_during_its_pause(stack, start_cluster, tmp_path):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    cluster.run_command("volume", "create", "volume", "--size", "64M")
    boot_files = build_boot_files(tmp_path, "guest_queues.sh", ["fallocate"])
    attachment = cluster.run_command("volume", "attach", "volume", *PROTOCOL)
    guest = PausableQemu(stack, cluster, boot_files, attachment, is_incoming=False)
    guest.run_command("cont")
    wait_for_lines(guest.console_path, "VERIFIED", 1)
    guest.run_command("stop")
    cluster.run_command("volume", "resize", "volume", "--size", "1G")
    incoming = cluster.run_command(
        "volume", "attach", "volume", "--agent", "agent1",
        "--migrate-from", attachment["attachment_id"],
    )
    migrated = PausableQemu(stack, cluster, boot_files, incoming, is_incoming=True)
    assert migrated.load_state(guest.save_state(lambda: None))
    wait_for_lines(migrated.console_path, "VERIFIED", 6)
    check_promise(f"sectors={GIB // 512}" in migrated.console_path.read_text(), "the size is old")


@mark_known_bug("N62", is_deterministic=True, is_present=IS_QEMU_7)
@pytest.mark.backports
def test_guest_continues_after_a_restart_during_its_pause_and_a_later_one(cluster, guest):
    guest.run_command("stop")
    cluster.inject_fault("restart", "agent0")
    wait_for_paused_reconnection(cluster)
    guest.run_command("cont")
    wait_for_lines(guest.console_path, "VERIFIED", 3)
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: cluster.get_volume_status("volume")["connection_count"], "QEMU reconnects")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: cluster.get_volume_status("volume")["written_bytes"], "it writes", 5)
    check_promise(cluster.get_volume_status("volume")["written_bytes"], "the guest's disk hangs")


@mark_known_bug("N256", is_deterministic=False, is_present=IS_QEMU_7)
@pytest.mark.backports
def test_guest_survives_a_disconnection_during_the_handshake(cluster, guest):
    socket_path = guest.attachment["socket_path"]
    cluster.inject_fault("kill", "agent0")
    Path(socket_path).unlink()
    with socket.create_server(socket_path, family=socket.AF_UNIX) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        with listener.accept()[0] as connection:  # Acts as an agent that ends before its reply.
            assert connection.recv(1)
    cluster.inject_fault("restart", "agent0")
    guest.run_command("stop")
    check_promise(guest.resume_guest(), "QEMU has crashed")
    wait_for_lines(guest.console_path, "VERIFIED", 3)


def reconnect_only_the_socket(cluster, guest):
    """Leaves a running guest whose QEMU takes its device as started, without telling the agent.

    With QEMU 10, checks that the same steps leave a working device.
    """
    marker_path = Path(f"{guest.attachment['socket_path']}.silent")
    guest.run_command("stop")
    cluster.inject_fault("restart", "agent0")
    wait_for_paused_reconnection(cluster)
    wait_until(lambda: marker_path.exists() == IS_QEMU_7, "only QEMU 7 is marked as silent")
    guest.run_command("cont")
    wait_for_lines(guest.console_path, "VERIFIED", 3)
    wait_until(lambda: not marker_path.exists(), "the marker is removed")
    cluster.inject_fault("restart", "agent0")
    if IS_QEMU_7:
        wait_until(marker_path.exists, "the next connection is marked as silent")
    else:
        wait_for_lines(guest.console_path, "VERIFIED", 3)
        assert not marker_path.exists()
    return marker_path


@pytest.mark.backports
def test_guest_that_is_saved_with_a_silent_device_is_restored(stack, cluster, boot_files, guest):
    reconnect_only_the_socket(cluster, guest)
    guest.run_command("stop")
    state = guest.save_state(lambda: None)
    restored = PausableQemu(stack, cluster, boot_files, guest.attachment, is_incoming=True)
    assert restored.load_state(state)
    wait_for_lines(restored.console_path, "VERIFIED", 3)


def test_device_stays_marked_as_silent_through_a_cancelled_migration(cluster, guest):
    marker_path = reconnect_only_the_socket(cluster, guest)
    path = f"{guest.console_path}.state"
    with socket.create_server(path, family=socket.AF_UNIX) as listener:
        guest.run_command("migrate", uri=f"unix:{path}")
        with listener.accept()[0] as connection, connection.makefile("rb") as stream:
            connection.settimeout(TIMEOUT_SECONDS)
            stream.read(MIB)
            guest.run_command("migrate_cancel")
    wait_until(lambda: guest.run_command("query-migrate")["status"] in ("cancelled", "failed"),
               "the migration has ended")
    with pytest.raises(TimeoutError):
        wait_until(lambda: marker_path.exists() != IS_QEMU_7, "the marker changes", 1)
    if not IS_QEMU_7:
        wait_for_lines(guest.console_path, "VERIFIED", 3)


@pytest.mark.root
def test_service_starts_the_device_of_a_libvirt_guest_again(cluster):
    socket_path = cluster.attach_new_volume("probe", "1M")["socket_path"]
    admit_qemu_group(Path(socket_path).parent)
    with run_libvirt(cluster) as host:
        disk_xml = cluster.run_command("volume", "libvirt-xml", "volume", *PROTOCOL)["libvirt_xml"]
        boot_files = build_boot_files(host.directory, "guest_blocks.sh")
        console_path = host.define_domain("guest", boot_files, disk_xml, True)
        host.run_virsh("start", "guest")
        wait_for_lines(console_path, "VERIFIED", 1)
        host.run_virsh("suspend", "guest")
        cluster.inject_fault("restart", "agent0")
        wait_for_paused_reconnection(cluster)
        assert host.run_virsh("domstate", "guest") == "paused"
        host.run_virsh("resume", "guest")
        wait_for_lines(console_path, "VERIFIED", 3)
        cluster.inject_fault("restart", "agent0")
        wait_for_lines(console_path, "VERIFIED", 3)
        assert not re.search("MISMATCH|IO_ERROR", console_path.read_text())
