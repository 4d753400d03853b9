"""Reads the Firn disks of a domain's XML, and rewrites its metadata."""

import dataclasses
import json
import re
from pathlib import Path
from typing import Optional
from xml.dom import minidom
from xml.etree import ElementTree
from xml.sax.saxutils import escape

from firn_guests.links import get_link_path
from firn_guests.programs import run_program

ATTACHMENT_SOCKET_PATTERN = r"[0-9a-f]{16}\.sock"
METADATA_NAMESPACE = "urn:firn:attachments"
# In place of an attachment id in a saved image, this disables the check of that volume.
ANY_ATTACHMENT_ID = "any"


@dataclasses.dataclass
class Disk:
    volume_name: str
    attachment_id: Optional[str]  # Of the QEMU process that the XML describes, if it is known.
    # Set if the disk names the attachment's socket instead of the link, as a hot-plugged one does.
    socket_path: Optional[str] = None
    is_vhost_user: bool = False
    is_restored: bool = False  # The `restore` hook has accepted `attachment_id`.


@dataclasses.dataclass
class Domain:
    name: str = ""
    uuid: str = ""
    disks: list[Disk] = dataclasses.field(default_factory=list)
    # Of vhost-user-blk disks without an alias, which libvirt drops if the volume's name has a dot.
    unnamed_socket_paths: list[str] = dataclasses.field(default_factory=list)
    vhost_user_paths: dict[str, Path] = dataclasses.field(default_factory=dict)  # By disk alias.
    nbd_paths: list[Path] = dataclasses.field(default_factory=list)  # Includes snapshots.
    # Of NBD disks without an overlay, by QEMU's name of the device. Only the status file has that.
    nbd_device_paths: dict[str, Path] = dataclasses.field(default_factory=dict)
    runtime_id: str = ""  # Changes with each start.
    migration_tokens: list[str] = dataclasses.field(default_factory=list)  # From the metadata.
    # Of read-only NBD disks that the hook has not attached, which may be volumes or snapshots.
    # Other domains may share their attachments, which then must not move or end.
    readonly_socket_paths: list[str] = dataclasses.field(default_factory=list)
    restore_error: str = ""  # From the `restore` hook, for the `prepare` hook to report.


def parse_domain(xml: bytes) -> Domain:
    root = ElementTree.fromstring(xml)
    entries = root.findall(f"metadata/{{{METADATA_NAMESPACE}}}attachments/*")
    attachments = {element.get("volume"): element.attrib for element in entries}

    def make_linked_disk(volume_name: str, is_vhost_user: bool) -> Disk:
        attributes = attachments.get(volume_name, {})
        is_restored = "restored" in attributes
        return Disk(volume_name, attributes.get("id"), None, is_vhost_user, is_restored)

    disks = {}
    unnamed_socket_paths = []
    readonly_socket_paths = []
    vhost_user_paths = {}
    nbd_paths = []
    nbd_device_paths = {}
    for element in root.iterfind("devices/disk"):
        is_writable = element.find("readonly") is None  # A snapshot's export is not.
        # After an external snapshot, the volume is the <backingStore> of its disk.
        for source in element.iterfind(".//source[@protocol='nbd']/host[@socket]/.."):
            socket_path = source.findall("host")[0].get("socket", "")
            path = Path(socket_path)
            export = re.fullmatch(r"([\w.-]+)-([0-9a-f]{16})", source.get("name", ""))
            if path == get_link_path(path.stem):
                disks[path.stem] = make_linked_disk(path.stem, False)
            elif not export or path.name != f"{export[2]}.sock":
                continue
            elif is_writable or attachments.get(export[1], {}).get("id") == export[2]:
                disks[export[1]] = Disk(export[1], export[2], socket_path)
            else:
                readonly_socket_paths.append(socket_path)
            nbd_paths.append(path)
            if source in element and (device := element.find("privateData/qom")) is not None:
                nbd_device_paths[device.get("name", "")] = path
        for source in element.iterfind(".[@type='vhostuser']/source[@path]"):
            path = Path(source.get("path", ""))
            alias = element.find("alias")
            alias_name = "" if alias is None else alias.get("name", "")
            name = re.fullmatch(r"ua-firn-(.+)", alias_name)
            if path == get_link_path(path.stem):
                disks[path.stem] = make_linked_disk(path.stem, True)
            elif name and re.fullmatch(ATTACHMENT_SOCKET_PATTERN, path.name):
                disks[name[1]] = Disk(name[1], path.stem, source.get("path"), True)
            elif re.fullmatch(ATTACHMENT_SOCKET_PATTERN, path.name):
                unnamed_socket_paths.append(source.get("path", ""))
            else:
                continue
            vhost_user_paths[alias_name] = path
    return Domain(
        root.findtext("name", ""), root.findtext("uuid", ""), list(disks.values()),
        unnamed_socket_paths, vhost_user_paths, nbd_paths, nbd_device_paths, root.get("id", ""),
        [token for element in entries if (token := element.get("token"))], readonly_socket_paths,
        "".join(element.get("error", "") for element in entries),
    )


def resolve_unnamed_disks(domain: Domain) -> None:
    """Leaves the sockets of snapshots and of attachments whose content has been replaced."""
    if not domain.unnamed_socket_paths:
        return
    volume_names = {
        attachment_id: volume["name"]
        for volume in json.loads(run_program("firn", "volume", "list", "--json"))
        for attachment_id in (
            volume["attachment_id"], volume["incoming_attachment_id"],
            *(ended["attachment_id"] for ended in volume["restorable_attachments"] or []),
        )
    }
    for socket_path in list(domain.unnamed_socket_paths):
        if (attachment_id := Path(socket_path).stem) in volume_names:
            is_vhost_user = Path(socket_path) not in domain.nbd_paths
            domain.disks.append(
                Disk(volume_names[attachment_id], attachment_id, socket_path, is_vhost_user)
            )
            domain.unnamed_socket_paths.remove(socket_path)


def list_socket_paths(domain: Domain) -> list[Path]:
    paths = [disk.socket_path or get_link_path(disk.volume_name) for disk in domain.disks]
    return [Path(path) for path in (*paths, *domain.unnamed_socket_paths)]


def replace_metadata(xml: bytes, entries: list[dict[str, str]]) -> bytes:
    """Each item of `entries` has the attributes of one <attachment>."""
    document = minidom.parseString(xml)  # Unlike ElementTree, it keeps namespace prefixes.
    root = document.documentElement
    for element in root.getElementsByTagNameNS(METADATA_NAMESPACE, "attachments"):
        element.parentNode.removeChild(element)
    metadata = next((node for node in root.childNodes if node.nodeName == "metadata"), None)
    metadata = metadata or root.appendChild(document.createElement("metadata"))
    attachments = metadata.appendChild(document.createElement("firn:attachments"))
    attachments.setAttribute("xmlns:firn", METADATA_NAMESPACE)
    for attributes in entries:
        element = attachments.appendChild(document.createElement("firn:attachment"))
        for name, value in attributes.items():
            element.setAttribute(name, value)
    return root.toxml("utf-8")


def replace_text(xml: bytes, old_text: str, new_text: str) -> bytes:
    old_bytes, new_bytes = (escape(text, {"'": "&apos;"}).encode() for text in (old_text, new_text))
    return xml.replace(old_bytes, new_bytes)
