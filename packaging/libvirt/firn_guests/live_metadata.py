"""Writes the attachments of a running domain into its metadata."""

import contextlib
import os
import select
import shlex
import subprocess
from pathlib import Path
from xml.etree import ElementTree

from firn_guests.domain_xml import METADATA_NAMESPACE, Domain
from firn_guests.links import list_domain_owners
from firn_guests.programs import VIRSH_COMMAND, start_in_background

VIRSH_START_TIMEOUT_SECONDS = 20
INITIALIZATION_THREAD_NAME = b"daemon-init"  # In libvirtd.


def make_record_arguments(uuid: str) -> list[str]:
    root = ElementTree.Element("attachments")
    for volume_name, owner in list_domain_owners(uuid).items():
        ElementTree.SubElement(root, "attachment", volume=volume_name, id=owner.attachment_id)
    return ["metadata", uuid, METADATA_NAMESPACE, "--live", "--key", "firn",
            "--set", ElementTree.tostring(root, encoding="unicode")]


def is_libvirtd_initializing() -> bool:
    """libvirtd accepts no client until its initialization ends, which includes each autostart."""
    with contextlib.suppress(OSError):  # A security policy may deny the access.
        for path in Path(f"/proc/{os.getppid()}/task").iterdir():
            with contextlib.suppress(OSError):  # The thread has ended.
                if (path / "comm").read_bytes().strip() == INITIALIZATION_THREAD_NAME:
                    return True
    return False


def record_attachments_later(domain: Domain) -> None:
    """libvirt would deadlock if the hook waited for the call, so it waits until virsh connects."""
    if any(not owner.is_incoming for owner in list_domain_owners(domain.uuid).values()):
        script = f"uri; {shlex.join(make_record_arguments(domain.uuid))}"
        process = start_in_background(*VIRSH_COMMAND, script, output=subprocess.PIPE)
        if not is_libvirtd_initializing():
            select.select([process.stdout], [], [], VIRSH_START_TIMEOUT_SECONDS)
