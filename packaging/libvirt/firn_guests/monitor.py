"""Commands of the service to a running domain."""

import contextlib
import json
import sys
from typing import Any

import libvirt
import libvirt_qemu

from firn_guests.domain_xml import Domain
from firn_guests.libvirt_client import open_domain, open_domain_for_monitor
from firn_guests.programs import HookError

MIGRATION_POLL_INTERVAL_SECONDS = 0.05


def is_monitor_occupied(domain: Domain, milliseconds_min: int = 0) -> bool:
    """Each call that waits for a monitor holds one of libvirtd's 20 worker threads."""
    with open_domain(domain.uuid) as handle:
        state, _, milliseconds = handle.controlInfo()
    return bool(state == libvirt.VIR_DOMAIN_CONTROL_OCCUPIED and milliseconds >= milliseconds_min)


def abort_migration(domain: Domain, reason: str) -> None:
    # It fails if the job has ended, or cannot be aborted yet.
    with contextlib.suppress(HookError), open_domain(domain.uuid) as handle:
        handle.abortJob()
        print(f"aborted the migration of domain {domain.uuid}, {reason}", file=sys.stderr)


def run_monitor_command(domain: Domain, name: str, *descriptors: int, **arguments: Any) -> Any:
    """Returns the command's return value."""
    request = json.dumps({"execute": name, "arguments": arguments})
    with open_domain_for_monitor(domain.uuid) as handle:
        reply_text, _ = libvirt_qemu.qemuMonitorCommandWithFiles(handle, request, list(descriptors))
    if "return" not in (reply := json.loads(reply_text)):
        raise HookError(f"monitor command {name} of domain {domain.uuid} failed: {reply_text}")
    return reply["return"]
