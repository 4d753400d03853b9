"""Keeps a volume with the source of a migration once the source's guest has run again.

If the reply to its Finish call is lost, libvirt resumes the source although the destination runs.
The agent pauses the volume for a handover, and then reads one byte from the attachment's guard
socket. See docs/internals/migration.md.
"""

import collections
import contextlib
import os
import re
import selectors
import socket
import sys
from pathlib import Path

from firn_guests.domain_status import (
    OUTGOING_MIGRATION_JOB, get_status_path, list_active_domains, parse_status,
)
from firn_guests.domain_xml import (
    ATTACHMENT_SOCKET_PATTERN, Domain, list_socket_paths, resolve_unnamed_disks,
)
from firn_guests.links import get_link_path
from firn_guests.monitor import is_monitor_occupied, run_monitor_command
from firn_guests.programs import get_volume_status, run_volume_command
from firn_guests.steps import domain_executor, log_exceptions

APPROVAL, REFUSAL = b"y", b"n"
GUARD_SUFFIX, MARKER_SUFFIX = ".guard", ".guarded"
GUARD_FILE_PATTERN = "[0-9a-f]" * 16 + GUARD_SUFFIX
MIGRATION_PAUSE_REASONS = ("migration", "post-copy", "post-copy failed")
CANCELLED_PHASE = "confirm3_cancelled"  # libvirt stores it before it resumes the guest.
CANCELLED_REASON = "migration canceled"


def is_stopped_for_migration(domain: Domain) -> bool:
    if not get_status_path(domain).exists():  # The `stopped` hook has cancelled a failed migration.
        return True
    root = parse_status(domain)
    job = root.find("job")
    attributes = {} if job is None else job.attrib
    if root.get("state") != "paused":
        return False
    if attributes.get("async") == OUTGOING_MIGRATION_JOB:
        return attributes.get("phase") != CANCELLED_PHASE
    # The job has ended without a confirmation. A guest that was paused before it keeps that reason.
    return attributes.get("async", "none") == "none" and (
        root.get("reason") in MIGRATION_PAUSE_REASONS
        or not is_monitor_occupied(domain)
        and run_monitor_command(domain, "query-status")["status"] == "postmigrate"
    )


def answer_query(connection: socket.socket, domains: list[Domain]) -> None:
    with log_exceptions(), connection, contextlib.suppress(ConnectionError):  # It has timed out.
        connection.sendall(APPROVAL if all(map(is_stopped_for_migration, domains)) else REFUSAL)


def remove_guard_files(guard_path: Path) -> None:
    guard_path.with_suffix(MARKER_SUFFIX).unlink(missing_ok=True)
    guard_path.unlink(missing_ok=True)


class HandoverGuards:
    """The markers outlast this process, so that a handover waits while the service restarts."""

    def __init__(self) -> None:
        self._selector = selectors.EpollSelector()
        self._listeners: dict[Path, socket.socket] = {}
        self._domains: dict[Path, list[Domain]] = {}  # Both are indexed by the guard's path.

    def update_sockets(self) -> None:
        """Guards exactly the attachments of the active domains."""
        domains = collections.defaultdict(list)
        for domain in list_active_domains():
            for path in (link.resolve() for link in list_socket_paths(domain)):
                if re.fullmatch(ATTACHMENT_SOCKET_PATTERN, path.name):  # Not a removed link.
                    domains[path.with_suffix(GUARD_SUFFIX)].append(domain)
        self._domains = dict(domains)
        for path in domains.keys() - self._listeners.keys():
            with log_exceptions():
                self._open_listener(path)
        for directory in {path.parent for path in self._listeners}:
            for path in set(directory.glob(GUARD_FILE_PATTERN)) - domains.keys():
                remove_guard_files(path)
        for path in self._listeners.keys() - domains.keys():
            with self._listeners.pop(path) as listener:
                self._selector.unregister(listener)

    def _open_listener(self, path: Path) -> None:
        path.unlink(missing_ok=True)
        with contextlib.ExitStack() as stack:
            listener = stack.enter_context(socket.socket(socket.AF_UNIX))
            listener.setblocking(False)
            listener.bind(str(path))
            os.chown(path, path.parent.stat().st_uid, -1, follow_symlinks=False)  # For the agent.
            listener.listen()
            with contextlib.suppress(FileExistsError):
                path.with_suffix(MARKER_SUFFIX).touch(0o600, exist_ok=False)
            self._selector.register(listener, selectors.EVENT_READ, path)
            stack.pop_all()
        self._listeners[path] = listener

    def answer_queries(self) -> None:
        """Waits for a query. The agent repeats one that gets no approval."""
        for key, _ in self._selector.select():
            with contextlib.suppress(OSError, KeyError):  # The query or the domain has ended.
                domains = self._domains[key.data]
                domain_executor.submit(answer_query, self._listeners[key.data].accept()[0], domains)


def get_resume_reason(domain: Domain) -> str:
    """Empty unless the guest runs after a pause, and no migration of it is in progress."""
    root = parse_status(domain)
    reason = root.get("reason", "")
    has_job = root.find(f"job[@async='{OUTGOING_MIGRATION_JOB}']") is not None
    is_resumed = root.get("state") == "running" and reason in (CANCELLED_REASON, "unpaused")
    return reason if is_resumed and not has_job else ""


def cancel_failed_migration(domain: Domain) -> None:
    resolve_unnamed_disks(domain)
    for disk in domain.disks:
        # An operator may open a hot-plugged volume before its migration.
        if disk.socket_path and get_resume_reason(domain) != CANCELLED_REASON:
            continue
        source_id = Path(disk.socket_path or get_link_path(disk.volume_name)).resolve().stem
        status = get_volume_status(disk.volume_name)
        incoming_id = status["incoming_attachment_id"]
        # A migration has its job before it opens a volume, and reuses only a provisional one.
        if (
            status["attachment_id"] == source_id and incoming_id
            and not status["incoming_is_provisional"] and get_resume_reason(domain)
        ):
            print(
                f"cancelling the migration of volume {disk.volume_name} to agent "
                f"{status['incoming_agent']}, because domain {domain.uuid} runs on its source",
                file=sys.stderr,
            )
            # Unlike a detach, this spares a destination that an earlier approval makes the owner.
            run_volume_command("cancel-migration", disk.volume_name, "--attachment", incoming_id)


def cancel_failed_migrations(checked_times: dict[str, int]) -> None:
    """`checked_times` has the st_mtime_ns of each domain's status file at its last check."""
    domains = list_active_domains()
    for uuid in checked_times.keys() - {domain.uuid for domain in domains}:
        del checked_times[uuid]
    for domain in domains:
        with log_exceptions(), contextlib.suppress(FileNotFoundError):  # The domain has stopped.
            modification_time = get_status_path(domain).stat().st_mtime_ns
            if checked_times.get(domain.uuid) != modification_time and get_resume_reason(domain):
                cancel_failed_migration(domain)
                checked_times[domain.uuid] = modification_time
