"""Calls of libvirtd. A hook must not wait for one, because libvirtd waits for the hook."""

import contextlib
import re
import threading
from pathlib import Path
from typing import Iterator

import libvirt

from firn_guests.programs import HookError

LIBVIRT_URI = "qemu:///system"
DAEMON_CONFIG_PATH = Path("/etc/libvirt/libvirtd.conf")
DEFAULT_WORKER_COUNT_MAX = 20

libvirt.registerErrorHandler(lambda context, error: None, None)  # The default prints each error.


@contextlib.contextmanager
def open_connection() -> Iterator[libvirt.virConnect]:
    """Each call has its own connection, on which no blocked call of another domain precedes it."""
    try:
        with libvirt.open(LIBVIRT_URI) as connection:
            yield connection
    except libvirt.libvirtError as error:
        raise HookError(str(error)) from error


@contextlib.contextmanager
def open_domain(uuid: str) -> Iterator[libvirt.virDomain]:
    with open_connection() as connection:
        yield connection.lookupByUUIDString(uuid)


def read_worker_count_max() -> int:
    with contextlib.suppress(OSError):  # A security policy may deny the access to a hook.
        text = DAEMON_CONFIG_PATH.read_text(errors="replace")
        if match := re.search(r"^\s*max_workers\s*=\s*(\d+)", text, re.MULTILINE):
            return int(match[1])
    return DEFAULT_WORKER_COUNT_MAX


# A call that waits for a blocked QEMU holds a worker thread of libvirtd. The rest serve virsh.
monitor_call_semaphore = threading.Semaphore(max(1, read_worker_count_max() * 3 // 4))


@contextlib.contextmanager
def open_domain_for_monitor(uuid: str) -> Iterator[libvirt.virDomain]:
    """Like open_domain(), for calls that libvirtd passes on to QEMU's monitor."""
    with monitor_call_semaphore, open_domain(uuid) as handle:
        yield handle
