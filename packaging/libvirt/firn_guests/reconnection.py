"""Repairs what a closed connection leaves behind in QEMU.

A crash of the agent closes NBD connections. vhost-user-blk connections close only if the holder is
down too, or the agent was of a release without one.
"""

import collections
import contextlib
import ctypes
import os
import re
import socket
import sys
import time
from pathlib import Path

import libvirt

from firn_guests.domain_status import (
    OUTGOING_MIGRATION_JOB, STATUS_DIRECTORY, list_active_domains, list_started_domains,
    parse_status,
)
from firn_guests.domain_xml import ATTACHMENT_SOCKET_PATTERN, Domain, list_socket_paths
from firn_guests.libvirt_client import open_domain
from firn_guests.monitor import (
    MIGRATION_POLL_INTERVAL_SECONDS, abort_migration, is_monitor_occupied, run_monitor_command,
)
from firn_guests.programs import HookError
from firn_guests.steps import run_domain_steps

RECONNECT_DELAY_SECONDS = 2  # Exceeds the interval of QEMU's own reconnection.
RECONNECT_SAMPLE_COUNT = 40
RECONNECT_REQUEST_COUNT = 2  # QEMU's NBD client notices the disconnection, and then connects.
BLOCKED_MONITOR_MILLISECONDS_MIN = 3000
PIDFD_GETFD_SYSCALL_NUMBER = 438
TEMPORARY_CHARDEV_NAME = "firn-reconnect"


def list_marker_paths(domain: Domain, suffix: str) -> list[Path]:
    return [Path(f"{path.resolve()}.{suffix}") for path in list_socket_paths(domain)]


def destroy_outdated_guests() -> None:
    """The agent blocks a QEMU whose memory lacks pages. Its end fails the migration or restore."""
    def destroy_if_outdated(domain: Domain) -> None:
        def has_marker(paths: list[Path]) -> bool:
            return any(path.exists() for path in paths)

        # Other clients may share the socket of a snapshot, and so its marker.
        if has_marker(list_marker_paths(Domain(disks=domain.disks), "outdated")) or (
            has_marker(list_marker_paths(domain, "outdated"))
            and is_monitor_occupied(domain, BLOCKED_MONITOR_MILLISECONDS_MIN)
        ):
            print(f"destroying domain {domain.uuid}, which has outdated pages", file=sys.stderr)
            with open_domain(domain.uuid) as handle:
                handle.destroy()

    run_domain_steps(destroy_if_outdated, list_active_domains())


def count_socket_entries() -> dict[Path, int]:
    """The kernel lists a path once for its listener, and once for each connection."""
    lines = Path("/proc/net/unix").read_text(errors="replace").splitlines()
    counts = collections.Counter(path for line in lines for path in line.split(maxsplit=7)[7:])
    return {
        Path(path).resolve(): count for path, count in counts.items()
        if re.fullmatch(f"/.*/{ATTACHMENT_SOCKET_PATTERN}", path)
    }


def list_unconnected_sockets() -> set[Path]:
    return {path for path, count in count_socket_entries().items() if count == 1}


def has_unverified_memory_copy(domain: Domain) -> bool:
    """Whether libvirt is copying the memory for a destination that starts no device."""
    with contextlib.suppress(HookError):  # The domain has stopped.
        root = parse_status(domain)
        # A save pauses the guest first. A live snapshot does not, and ends it with --halt.
        if root.find("job[@async='snapshot']") is not None:
            return root.get("state") == "running" or root.get("reason") == "migration"
        if (job := root.find(f"job[@async='{OUTGOING_MIGRATION_JOB}']")) is not None:
            # For a guest that is already paused, libvirt passes the flag only to the destination.
            return bool(int(job.get("flags", "0"), 16) & libvirt.VIR_MIGRATE_PAUSED) or (
                root.get("state") == "paused" and root.get("reason") != "migration"
            )
    return False


def abort_disconnected_migrations() -> None:
    """No agent can fail a migration whose destination stays paused, or a live snapshot."""
    def abort_disconnected_migration(domain: Domain) -> None:
        abort_migration(domain, "which has a disconnected disk")

    while domains := [
        domain for domain in list_active_domains()
        if domain.vhost_user_paths and has_unverified_memory_copy(domain)
    ]:
        counts = count_socket_entries()
        run_domain_steps(abort_disconnected_migration, [
            domain for domain in domains
            if any(counts.get(path.resolve(), 0) < 2 for path in domain.vhost_user_paths.values())
        ])
        time.sleep(MIGRATION_POLL_INTERVAL_SECONDS)


def duplicate_connection(domain: Domain, socket_path: Path) -> socket.socket:
    """Returns a duplicate of QEMU's connection to `socket_path`."""
    process_id = int((STATUS_DIRECTORY / f"{domain.name}.pid").read_text())
    process_descriptor = os.pidfd_open(process_id)
    try:
        for path in filter(Path.is_socket, Path(f"/proc/{process_id}/fd").iterdir()):
            descriptor = ctypes.CDLL(None).syscall(
                PIDFD_GETFD_SYSCALL_NUMBER, process_descriptor, int(path.name), 0
            )
            if descriptor >= 0:
                with socket.socket(fileno=descriptor) as connection, contextlib.suppress(OSError):
                    is_local = connection.family == socket.AF_UNIX
                    if is_local and socket_path.name in os.fsdecode(connection.getpeername()):
                        return socket.socket(fileno=connection.detach())
    finally:
        os.close(process_descriptor)
    raise HookError(f"cannot duplicate the connection of process {process_id} to {socket_path}")


def reconnect_device(domain: Domain, alias_name: str, socket_path: Path) -> None:
    """Passes the character device of a vhost-user-blk disk a new connection.

    The agent identifies a client by the process that connected, so QEMU opens that connection
    itself, for a temporary character device.
    """
    name = TEMPORARY_CHARDEV_NAME
    address = {"type": "unix", "data": {"path": str(socket_path)}}
    backend = {"type": "socket", "data": {"addr": address, "server": False}}
    try:
        run_monitor_command(domain, "chardev-add", id=name, backend=backend)
        with duplicate_connection(domain, socket_path) as connection:
            run_monitor_command(domain, "getfd", connection.fileno(), fdname=name)
        run_monitor_command(domain, "add_client", protocol=f"chr-vu-{alias_name}", fdname=name)
        print(f"reconnected disk {alias_name} of domain {domain.uuid}", file=sys.stderr)
    except (HookError, OSError) as error:
        print(f"cannot reconnect disk {alias_name} of {domain.uuid}: {error}", file=sys.stderr)
        with contextlib.suppress(HookError):
            run_monitor_command(domain, "closefd", fdname=name)
    with contextlib.suppress(HookError):
        run_monitor_command(domain, "chardev-remove", id=name)


def reconnect_nbd_disks() -> None:
    """QEMU reconnects only for a request, and a migration fails if that is its final flush."""
    def reconnect_domain_disks(domain: Domain) -> None:
        for device_name, path in domain.nbd_device_paths.items():
            if path.resolve() in unconnected_paths and not is_monitor_occupied(domain):
                # This read does not block QEMU, and its failure does not pause the guest.
                arguments = {"command-line": f'qemu-io -d {device_name} "aio_read -q 0 512"'}
                with contextlib.suppress(HookError):  # The domain has stopped, or is busy.
                    for _ in range(RECONNECT_REQUEST_COUNT):
                        run_monitor_command(domain, "human-monitor-command", **arguments)

    domains = list_started_domains()
    unconnected_paths = list_unconnected_sockets()
    run_domain_steps(reconnect_domain_disks, domains)


def reconnect_devices() -> None:
    """libvirt 9.0 drops <reconnect> when it hot-plugs a vhost-user-blk disk.

    Only a socket that stays unconnected for the whole delay has such a disk. For any other, the
    agent would refuse QEMU's own connection, after which QEMU 7.2 crashes at the device's start.
    """
    def reconnect_domain_devices(domain: Domain) -> None:
        for alias_name, path in domain.vhost_user_paths.items():
            if path.resolve() in unconnected_paths:
                reconnect_device(domain, alias_name, path.resolve())

    unconnected_paths = list_unconnected_sockets()
    for _ in range(RECONNECT_SAMPLE_COUNT):
        time.sleep(RECONNECT_DELAY_SECONDS / RECONNECT_SAMPLE_COUNT)
        if unconnected_paths:
            unconnected_paths &= list_unconnected_sockets()
    domains = list_started_domains()
    unconnected_paths &= list_unconnected_sockets()
    run_domain_steps(reconnect_domain_devices, domains)
