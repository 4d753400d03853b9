"""Calls of libvirtd. A hook must not wait for one, because libvirtd waits for the hook."""

import contextlib
from typing import Iterator

import libvirt

from firn_guests.programs import HookError

LIBVIRT_URI = "qemu:///system"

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
