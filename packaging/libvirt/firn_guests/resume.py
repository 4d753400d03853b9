"""Resumes guests that have waited for their agent."""

import concurrent.futures
import contextlib
import json
import socket
import sys
from pathlib import Path

from firn_guests.domain_status import (
    OUTGOING_MIGRATION_JOB, SAVE_JOBS, list_started_domains, read_status,
)
from firn_guests.domain_xml import Domain, list_socket_paths
from firn_guests.migration_blocks import block_migration, get_block_path
from firn_guests.monitor import (
    MIGRATION_POLL_INTERVAL_SECONDS, abort_migration, is_monitor_occupied, run_monitor_command,
)
from firn_guests.programs import HookError, run_virsh
from firn_guests.reconnection import list_marker_paths
from firn_guests.steps import domain_executor, run_domain_steps

CONNECT_TIMEOUT_SECONDS = 1


def is_listening(socket_path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(CONNECT_TIMEOUT_SECONDS)
        return connection.connect_ex(str(socket_path)) == 0


def run_resume_command(domain: Domain, *arguments: str) -> None:
    """Runs virsh with `arguments`, while `domain` cannot migrate.

    libvirt queues a resume behind a migration, and executes it even after an unconfirmed one. A
    `cont` through the monitor is not queued, but QEMU accepts it after a migration or save too.
    """
    with block_migration(domain) as descriptor:
        command = domain_executor.submit(run_virsh, *arguments, descriptors=[descriptor])
        # No block covers a domain with only snapshots, or a destination of an earlier release.
        while concurrent.futures.wait([command], MIGRATION_POLL_INTERVAL_SECONDS).not_done:
            with contextlib.suppress(HookError):  # The domain has stopped.
                if read_status(domain)[1].get("async") == OUTGOING_MIGRATION_JOB:
                    abort_migration(domain, "which is being resumed; repeat the migration")
        # After any other error, libvirtd may still execute the command.
        if "domain is already running" not in str(command.exception()):
            command.result()


def restart_silent_devices(domain: Domain) -> None:
    """The agent marks a vhost-user-blk connection that QEMU has reopened without its device."""
    marker_paths = list_marker_paths(domain, "silent")
    if any(path.exists() for path in marker_paths):
        state, job = read_status(domain)
        if state == "running" and not job and not is_monitor_occupied(domain):
            run_resume_command(domain, f"suspend {domain.uuid}; resume {domain.uuid}")
            # A device without a driver stays silent, and starts by itself when it gets one.
            for path in marker_paths:
                path.unlink(missing_ok=True)
            print(f"restarted the disks of domain {domain.uuid}", file=sys.stderr)


def has_io_error(domain: Domain, checked_ids: set[tuple[str, str]]) -> bool:
    """After a migration or a restore, only QEMU still knows why the guest was paused.

    libvirt marks a domain as tainted at its first monitor command, so this skips `checked_ids`.
    """
    def query_status(command_name: str) -> str:
        return str(json.loads(run_monitor_command(domain, command_name)).get("status"))

    if "I/O error" in run_virsh("domstate", "--reason", domain.uuid):
        # libvirt keeps this reason on the source of an unconfirmed migration. It starts no
        # destination unless QEMU reports completion, and QEMU refuses to migrate again after that.
        return query_status("query-status") != "postmigrate" or (
            query_status("query-migrate") in ("failed", "cancelled")
        )
    if not domain.nbd_paths or (domain.uuid, domain.runtime_id) in checked_ids:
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
            run_resume_command(domain, "resume", domain.uuid)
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
    paused_uuids = run_virsh("list", "--state-paused", "--uuid").split()
    run_domain_steps(resume_guest, candidates)
