"""Commands of the service to a running domain."""

import contextlib
import json
import sys
from typing import Any

from firn_guests.domain_xml import Domain
from firn_guests.programs import HookError, run_virsh

MIGRATION_POLL_INTERVAL_SECONDS = 0.05


def is_monitor_occupied(domain: Domain) -> bool:
    """Each call that waits for a monitor holds one of libvirtd's 20 worker threads."""
    return run_virsh("domcontrol", domain.uuid).startswith("occupied")


def abort_migration(domain: Domain, reason: str) -> None:
    with contextlib.suppress(HookError):  # The job has ended, or cannot be aborted yet.
        run_virsh("domjobabort", domain.uuid)
        print(f"aborted the migration of domain {domain.uuid}, {reason}", file=sys.stderr)


def run_monitor_command(domain: Domain, name: str, *descriptors: int, **arguments: Any) -> str:
    return run_virsh(
        "qemu-monitor-command", domain.uuid, "--return-value",
        *(f"--pass-fds={descriptor}" for descriptor in descriptors),
        json.dumps({"execute": name, "arguments": arguments}), descriptors=descriptors,
    )
