"""libvirt's status files, which a hook can read while libvirtd answers no call."""

import contextlib
import os
from pathlib import Path
from typing import Optional
from xml.etree import ElementTree

from firn_guests.domain_xml import Domain, list_socket_paths, parse_domain
from firn_guests.programs import HookError

# libvirt passes a hook neither the kind of a start nor the flags of a migration. It records both
# in its status file, from the launch of QEMU on.
STATUS_DIRECTORY = Path("/run/libvirt/qemu")
INCOMING_MIGRATION_JOB = "migration in"
OUTGOING_MIGRATION_JOB = "migration out"
START_JOBS = ("start", INCOMING_MIGRATION_JOB)  # Monitor commands wait until these end.
SAVE_JOBS = ("save", "snapshot")  # A snapshot stops the domain with --halt.


def has_process_ended(process_id: int) -> bool:
    with contextlib.suppress(PermissionError):  # A security policy may deny the signal.
        try:
            os.kill(process_id, 0)
        except ProcessLookupError:
            return True
    return False


def read_domains(has_ended: bool) -> list[Domain]:
    domains = []
    for path in STATUS_DIRECTORY.glob("*.xml"):
        with contextlib.suppress(FileNotFoundError):
            root = ElementTree.parse(path).getroot()
            element = root.find("domain")
            if element is not None and has_process_ended(int(root.attrib["pid"])) == has_ended:
                domains.append(parse_domain(ElementTree.tostring(element)))
    return domains


def list_active_domains() -> list[Domain]:
    """Their disks include those that were hot-plugged, for which libvirt calls no hook."""
    return read_domains(has_ended=False)


def list_ended_domains() -> list[Domain]:
    """Their status files have outlasted their QEMU processes."""
    return read_domains(has_ended=True)


def find_other_user(domain: Domain, socket_path: str) -> Optional[Domain]:
    for other in list_active_domains():
        paths = [path.resolve() for path in list_socket_paths(other)]
        if other.uuid != domain.uuid and Path(socket_path).resolve() in paths:
            return other
    return None


def get_status_path(domain: Domain) -> Path:
    return STATUS_DIRECTORY / f"{domain.name}.xml"


def parse_status(domain: Domain) -> ElementTree.Element:
    try:
        return ElementTree.parse(get_status_path(domain)).getroot()
    except (OSError, ElementTree.ParseError) as error:
        raise HookError(f"cannot read the status of domain {domain.name}: {error}") from error


def read_status(domain: Domain) -> tuple[str, dict[str, str]]:
    """Returns the state of the domain and the attributes of its job."""
    root = parse_status(domain)
    job = root.find("job")
    return root.get("state", ""), {} if job is None else job.attrib


def is_active(domain: Domain) -> bool:
    return get_status_path(domain).exists()


def list_started_domains() -> list[Domain]:
    domains = []
    for domain in list_active_domains():
        with contextlib.suppress(HookError):  # The domain has stopped.
            if read_status(domain)[1].get("async") not in START_JOBS:
                domains.append(domain)
    return domains
