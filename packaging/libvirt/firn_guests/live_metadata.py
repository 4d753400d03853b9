"""Writes the attachments of a running domain into its metadata."""

import contextlib
import os
import select
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import libvirt

from firn_guests.domain_xml import METADATA_NAMESPACE, Domain
from firn_guests.libvirt_client import open_connection
from firn_guests.links import list_domain_owners
from firn_guests.programs import start_in_background

CONNECTION_TIMEOUT_SECONDS = 20
INITIALIZATION_THREAD_NAME = b"daemon-init"  # In libvirtd.


def record_attachments(uuid: str) -> None:
    root = ElementTree.Element("attachments")
    for volume_name, owner in list_domain_owners(uuid).items():
        ElementTree.SubElement(root, "attachment", volume=volume_name, id=owner.attachment_id)
    with open_connection() as connection:
        # record_attachments_later() waits for this line, or has closed the pipe.
        with contextlib.suppress(BrokenPipeError):
            print(f"Recording the attachments of domain {uuid}.", flush=True)
        connection.lookupByUUIDString(uuid).setMetadata(
            libvirt.VIR_DOMAIN_METADATA_ELEMENT, ElementTree.tostring(root, encoding="unicode"),
            "firn", METADATA_NAMESPACE, libvirt.VIR_DOMAIN_AFFECT_LIVE,
        )


def is_libvirtd_initializing() -> bool:
    """libvirtd accepts no client until its initialization ends, which includes each autostart."""
    with contextlib.suppress(OSError):  # A security policy may deny the access.
        for path in Path(f"/proc/{os.getppid()}/task").iterdir():
            with contextlib.suppress(OSError):  # The thread has ended.
                if (path / "comm").read_bytes().strip() == INITIALIZATION_THREAD_NAME:
                    return True
    return False


def record_attachments_later(domain: Domain) -> None:
    """libvirt would deadlock if the hook waited for the call, so it waits for the connection."""
    if any(not owner.is_incoming for owner in list_domain_owners(domain.uuid).values()):
        process = start_in_background("record-attachments", domain.uuid, output=subprocess.PIPE)
        if not is_libvirtd_initializing():
            select.select([process.stdout], [], [], CONNECTION_TIMEOUT_SECONDS)
