#!/usr/bin/python3
"""Attaches the Firn volumes of a libvirt domain when it starts, and detaches them when it stops.

libvirt runs this file as /etc/libvirt/hooks/qemu.d/firn, with the domain XML on stdin. A hook
cannot change the XML at a start, so each disk names the constant path LINK_DIRECTORY/VOLUME.sock,
a symbolic link to the socket of one attachment. The link never changes while its QEMU process
lives: after a lost attachment it dangles, and the guest cannot reach the rolled-back volume.

The metadata of a running domain names its attachments, so that the destination of a migration can
continue exactly those. See docs/migration.md.

`firn-libvirt resume-guests` runs as a service. See docs/guests.md.
"""

import contextlib
import dataclasses
import fcntl
import json
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Iterator, Optional
from xml.etree import ElementTree

LINK_DIRECTORY = Path("/run/firn-libvirt")
COMMAND_TIMEOUT_SECONDS = 120
RESUME_INTERVAL_SECONDS = 1
METADATA_NAMESPACE = "urn:firn:attachments"


class HookError(Exception):
    pass


@dataclasses.dataclass
class Domain:
    name: str
    uuid: str
    volume_names: list[str]
    attachment_ids: dict[str, str]  # By volume name, from the metadata.


@dataclasses.dataclass
class Owner:
    """The domain that uses a volume's link, and the attachment behind that link."""

    domain_name: str
    domain_uuid: str
    attachment_id: str


def run_program(*command: str) -> str:
    try:
        result = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise HookError(str(error)) from error
    if result.returncode != 0:
        raise HookError(result.stderr.strip())
    return result.stdout


def run_volume_command(command: str, volume_name: str, *options: str) -> dict[str, Any]:
    return json.loads(run_program("firn", "volume", command, volume_name, "--json", *options))


def get_link_path(volume_name: str) -> Path:
    return LINK_DIRECTORY / f"{volume_name}.sock"


def get_owner_path(volume_name: str) -> Path:
    return LINK_DIRECTORY / f"{volume_name}.owner"


def parse_domain(xml: bytes) -> Domain:
    root = ElementTree.fromstring(xml)
    domain = Domain(root.findtext("name", ""), root.findtext("uuid", ""), [], {})
    for element in root.iterfind(f"metadata/{{{METADATA_NAMESPACE}}}attachments/*"):
        domain.attachment_ids[element.get("volume", "")] = element.get("id", "")
    for host in root.iterfind("devices/disk/source[@protocol='nbd']/host[@socket]"):
        path = Path(host.attrib["socket"])
        if path == get_link_path(path.stem):
            domain.volume_names.append(path.stem)
    return domain


@contextlib.contextmanager
def lock_volume(volume_name: str) -> Iterator[None]:
    """libvirt runs the hooks of different domains concurrently."""
    LINK_DIRECTORY.mkdir(exist_ok=True)
    LINK_DIRECTORY.chmod(0o711)
    path = LINK_DIRECTORY / f"{volume_name}.lock"
    path.touch(0o600)
    with path.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def read_owner(volume_name: str) -> Optional[Owner]:
    try:
        return Owner(**json.loads(get_owner_path(volume_name).read_text()))
    except FileNotFoundError:
        return None


def write_owner(volume_name: str, owner: Owner) -> None:
    temporary_path = LINK_DIRECTORY / f"{volume_name}.temporary"
    temporary_path.write_text(json.dumps(dataclasses.asdict(owner)))
    temporary_path.rename(get_owner_path(volume_name))


def list_owners() -> dict[str, Owner]:
    owners = {path.stem: read_owner(path.stem) for path in LINK_DIRECTORY.glob("*.owner")}
    return {volume_name: owner for volume_name, owner in owners.items() if owner}


def make_in_use_error(volume_name: str, owner: Owner) -> HookError:
    return HookError(
        f"volume {volume_name} is in use by domain {owner.domain_name}; stop that domain, "
        f"or remove {get_owner_path(volume_name)} if its QEMU process has ended"
    )


def attach_volume(domain: Domain, volume_name: str, *options: str) -> Owner:
    with lock_volume(volume_name):
        owner = read_owner(volume_name)
        if owner and owner.domain_uuid != domain.uuid:
            raise make_in_use_error(volume_name, owner)
        attachment = run_volume_command("attach", volume_name, *options)
        owner = Owner(domain.name, domain.uuid, attachment["attachment_id"])
        write_owner(volume_name, owner)
        get_link_path(volume_name).unlink(missing_ok=True)
        get_link_path(volume_name).symlink_to(attachment["socket_path"])
        return owner


def detach_volume(volume_name: str, owner: Owner) -> None:
    with lock_volume(volume_name):
        get_link_path(volume_name).unlink(missing_ok=True)
        get_owner_path(volume_name).unlink()
        # A lost attachment stays visible to check_restorable().
        if run_volume_command("status", volume_name)["state"] == "attached":
            run_volume_command("detach", volume_name, "--attachment", owner.attachment_id)


def detach_volumes(domain: Domain) -> None:
    """Also runs after a failed start, and covers disks that were unplugged since the start."""
    errors = []
    for volume_name, owner in list_owners().items():
        if owner.domain_uuid == domain.uuid:
            try:
                detach_volume(volume_name, owner)
            except HookError as error:
                errors.append(f"volume {volume_name} may still be attached: {error}")
    if errors:
        raise HookError("; ".join(errors))


def check_restorable(domain: Domain) -> None:
    """Saved guest memory is valid only with every write that the guest saw acknowledged."""
    for volume_name in domain.volume_names:
        if run_volume_command("status", volume_name)["state"] == "lost":
            raise HookError(
                f"volume {volume_name} may have lost writes since domain {domain.name} was saved; "
                "boot it instead, with `virsh start --force-boot`"
            )


def check_link_unused(volume_name: str) -> None:
    """libvirt runs the `migrate` hook before it notices that the domain is active on this host."""
    owner = read_owner(volume_name)
    if owner and (
        owner.attachment_id != run_volume_command("status", volume_name)["incoming_attachment_id"]
    ):
        raise make_in_use_error(volume_name, owner)


def open_incoming_volumes(domain: Domain, xml: bytes) -> bytes:
    """Returns `xml` with the ids of the new attachments."""
    owners = {}
    try:
        for volume_name in domain.volume_names:
            source_id = domain.attachment_ids.get(volume_name)
            if not source_id:
                raise HookError(
                    f"the metadata of domain {domain.name} names no attachment of volume "
                    f"{volume_name}; run `firn-libvirt record-attachments {domain.uuid}` on the "
                    "source, and keep the metadata in any XML that replaces the domain's"
                )
            check_link_unused(volume_name)
            owners[volume_name] = attach_volume(domain, volume_name, "--migrate-from", source_id)
            xml = xml.replace(source_id.encode(), owners[volume_name].attachment_id.encode())
    except HookError:
        for volume_name, owner in owners.items():
            detach_volume(volume_name, owner)
        raise
    return xml


def is_incoming(domain: Domain, volume_name: str) -> bool:
    owner = read_owner(volume_name)
    return owner is not None and owner.attachment_id == domain.attachment_ids.get(volume_name)


def record_attachments(uuid: str) -> None:
    root = ElementTree.Element("attachments")
    for volume_name, owner in list_owners().items():
        if owner.domain_uuid == uuid:
            ElementTree.SubElement(root, "attachment", volume=volume_name, id=owner.attachment_id)
    run_virsh("metadata", uuid, METADATA_NAMESPACE, "--live", "--key", "firn",
              "--set", ElementTree.tostring(root, encoding="unicode"))


def run_hook(operation: str, xml: bytes) -> None:
    domain = parse_domain(xml)
    if operation == "restore":
        check_restorable(domain)
    elif operation == "prepare":
        for volume_name in domain.volume_names:
            if not is_incoming(domain, volume_name):
                attach_volume(domain, volume_name, "--export-alias", volume_name)
    elif operation == "migrate":
        sys.stdout.buffer.write(open_incoming_volumes(domain, xml))
    elif operation == "started" and domain.volume_names:
        # libvirt would deadlock if the hook waited for a call into it.
        subprocess.Popen(
            [sys.executable, __file__, "record-attachments", domain.uuid], start_new_session=True,
            stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
        )
    elif operation == "release":
        detach_volumes(domain)


def run_virsh(*arguments: str) -> str:
    return run_program("env", "LC_ALL=C", "virsh", "--connect", "qemu:///system", *arguments)


def is_listening(socket_path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(RESUME_INTERVAL_SECONDS)
        return connection.connect_ex(str(socket_path)) == 0


def resume_guests() -> None:
    """Resumes each domain that an I/O error paused, if all of its attachments serve again."""
    owners = list_owners()
    for uuid in run_virsh("list", "--state-paused", "--uuid").split() if owners else []:
        paths = [get_link_path(name) for name, owner in owners.items() if owner.domain_uuid == uuid]
        if (
            paths and all(is_listening(path) for path in paths)
            and "I/O error" in run_virsh("domstate", "--reason", uuid)
        ):
            run_virsh("resume", uuid)
            print(f"resumed domain {uuid}", file=sys.stderr)


def main(arguments: list[str]) -> int:
    while arguments == ["resume-guests"]:
        try:
            resume_guests()
        except HookError as error:
            print(error, file=sys.stderr)
        time.sleep(RESUME_INTERVAL_SECONDS)
    try:
        if len(arguments) == 2 and arguments[0] == "record-attachments":
            record_attachments(arguments[1])
        elif len(arguments) == 4:
            run_hook(arguments[1], sys.stdin.buffer.read())
        else:
            print(__doc__, file=sys.stderr)
            return 2
    except HookError as error:
        print(error, file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
