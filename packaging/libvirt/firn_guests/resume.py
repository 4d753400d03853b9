"""Resumes guests that have waited for their agent."""

import concurrent.futures
import contextlib
import socket
import sys
from pathlib import Path

import libvirt

from firn_guests.domain_status import (
    OUTGOING_MIGRATION_JOB, SAVE_JOBS, list_started_domains, read_status,
)
from firn_guests.domain_xml import Domain, list_socket_paths
from firn_guests.libvirt_client import open_connection, open_domain, open_domain_for_monitor
from firn_guests.migration_blocks import block_migration, get_block_path
from firn_guests.monitor import (
    MIGRATION_POLL_INTERVAL_SECONDS, abort_migration, is_monitor_occupied, run_monitor_command,
)
from firn_guests.programs import HookError
from firn_guests.reconnection import list_marker_paths
from firn_guests.steps import domain_executor, run_domain_steps

CONNECT_TIMEOUT_SECONDS = 1


def is_listening(socket_path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(CONNECT_TIMEOUT_SECONDS)
        return connection.connect_ex(str(socket_path)) == 0


def send_resume(domain: Domain, suspends_first: bool) -> None:
    """After an exception, libvirtd may still execute the resume."""
    with open_domain_for_monitor(domain.uuid) as handle:
        if suspends_first:
            with contextlib.suppress(libvirt.libvirtError):  # It may have paused the guest.
                handle.suspend()
        try:
            handle.resume()
        except libvirt.libvirtError as error:
            # libvirtd has refused it, because the domain is already running or has stopped.
            if error.get_error_code() != libvirt.VIR_ERR_OPERATION_INVALID:
                raise


def resume_without_migration(domain: Domain, suspends_first: bool = False) -> None:
    """Calls send_resume() while `domain` cannot migrate.

    libvirt queues a resume behind a migration, and executes it even after an unconfirmed one. A
    `cont` through the monitor is not queued, but QEMU accepts it after a migration or save too.
    """
    with block_migration(domain):
        command = domain_executor.submit(send_resume, domain, suspends_first)
        # No block covers a domain with only snapshots, or a destination of an earlier release.
        while concurrent.futures.wait([command], MIGRATION_POLL_INTERVAL_SECONDS).not_done:
            with contextlib.suppress(HookError):  # The domain has stopped.
                if read_status(domain)[1].get("async") == OUTGOING_MIGRATION_JOB:
                    abort_migration(domain, "which is being resumed; repeat the migration")
        command.result()


def restart_silent_devices(domain: Domain) -> None:
    """The agent marks a vhost-user-blk connection that QEMU has reopened without its device."""
    marker_paths = list_marker_paths(domain, "silent")
    if any(path.exists() for path in marker_paths):
        state, job = read_status(domain)
        if state == "running" and not job and not is_monitor_occupied(domain):
            resume_without_migration(domain, suspends_first=True)
            # A device without a driver stays silent, and starts by itself when it gets one.
            for path in marker_paths:
                path.unlink(missing_ok=True)
            print(f"restarted the disks of domain {domain.uuid}", file=sys.stderr)


def has_io_error(domain: Domain, checked_ids: set[tuple[str, str]]) -> bool:
    """After a migration or a restore, only QEMU still knows why the guest was paused.

    libvirt marks a domain as tainted at its first monitor command, so this skips `checked_ids`.
    """
    def query_status(command_name: str) -> str:
        return str(run_monitor_command(domain, command_name).get("status"))

    with open_domain(domain.uuid) as handle:
        state_and_reason = handle.state()
    if state_and_reason == [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_IOERROR]:
        # libvirt keeps this reason on the source of an unconfirmed migration. It starts no
        # destination unless QEMU reports completion, and QEMU refuses to migrate again after that.
        return query_status("query-status") != "postmigrate" or (
            query_status("query-migrate") in ("failed", "cancelled")
        )
    # If a request fails again during a resume, QEMU 10 can report the pause before its cause.
    is_reason_known = state_and_reason[1] != libvirt.VIR_DOMAIN_PAUSED_UNKNOWN
    if not domain.nbd_paths or is_reason_known and (domain.uuid, domain.runtime_id) in checked_ids:
        return False
    if query_status("query-status") == "io-error":
        return True
    checked_ids.add((domain.uuid, domain.runtime_id))
    return False


def resume_guests(checked_ids: set[tuple[str, str]]) -> None:
    """Resumes each domain that an I/O error paused, if all of its attachments serve again.

    `checked_ids` has the domains that are known to have no I/O error from an earlier QEMU process.
    """
    def resume_guest(domain: Domain) -> None:
        paths = {*list_socket_paths(domain), *domain.nbd_paths}
        if domain.uuid not in paused_uuids:
            checked_ids.add((domain.uuid, domain.runtime_id))
        elif (
            all(map(is_listening, paths)) and not is_monitor_occupied(domain)
            and has_io_error(domain, checked_ids)
            # The resume would wait for the end of a migration that has begun meanwhile.
            and read_status(domain)[1].get("async") != OUTGOING_MIGRATION_JOB
        ):
            resume_without_migration(domain)
            print(f"resumed domain {domain.uuid}", file=sys.stderr)

    domains = list_started_domains()
    checked_ids &= {(domain.uuid, domain.runtime_id) for domain in domains}
    # remove_abandoned_blocks() comes first, after which the guest may need no resume any more.
    domains = [domain for domain in domains if not get_block_path(domain.uuid).exists()]
    run_domain_steps(restart_silent_devices, domains)
    # The source of a migration must stay paused until libvirt has decided where the guest runs.
    # After a save, the agent would take the connection of is_listening() for the next client.
    candidates = [
        domain for domain in domains
        if (list_socket_paths(domain) or domain.nbd_paths)
        and read_status(domain)[1].get("async") not in (OUTGOING_MIGRATION_JOB, *SAVE_JOBS)
    ]
    if not candidates:
        return
    with open_connection() as connection:
        paused_uuids = [
            handle.UUIDString()
            for handle in connection.listAllDomains(libvirt.VIR_CONNECT_LIST_DOMAINS_PAUSED)
        ]
    run_domain_steps(resume_guest, candidates)
