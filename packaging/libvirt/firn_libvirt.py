#!/usr/bin/python3
"""Attaches the Firn volumes of a libvirt domain when it starts, and detaches them when it stops.

libvirt runs this file as /etc/libvirt/hooks/qemu.d/firn, with the domain XML on stdin. A hook
cannot change the XML at a start, so each disk names the constant path LINK_DIRECTORY/VOLUME.sock,
a symbolic link to the socket of one attachment. The link never changes while its QEMU process
lives: after a lost attachment it dangles, and the guest cannot reach the rolled-back volume.

The metadata of a running domain names its attachments, so that the destination of a migration can
continue exactly those, and a restore can check that the volumes are as the guest left them. See
docs/migration.md.

`firn-libvirt resume-guests` runs as a service. `firn-libvirt record-attachments DOMAIN_UUID` writes
the metadata of a running domain again. See docs/guests.md.
"""

import collections
import concurrent.futures
import contextlib
import ctypes
import dataclasses
import datetime
import fcntl
import functools
import json
import os
import re
import select
import shlex
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path
from typing import Any, BinaryIO, Callable, Iterator, Optional, Sequence
from xml.dom import minidom
from xml.etree import ElementTree
from xml.sax.saxutils import escape

LINK_DIRECTORY = Path("/run/firn-libvirt")
IMAGE_MAGIC = b"LibvirtQemudSave"
IMAGE_HEADER_BYTES = 65536  # Covers the start of the domain XML.
IMAGE_DEVICE_STATE_BYTES = 16 << 20  # Covers the state of the devices, which ends an image.
# The magic, the version, the size of the XML that follows, the run state and the format.
IMAGE_HEADER_FORMAT = struct.Struct("=20xI4xI60x")
DECOMPRESSION_PROGRAMS = {1: "gzip", 2: "bzip2", 3: "xz", 4: "lzop", 5: "zstd"}  # By format.
# The header of instance 0, version 3 of the x86 real-time clock in QEMU's migration stream.
RTC_SECTION_HEADER = b"\x0bmc146818rtc" + struct.pack(">II", 0, 3)
RTC_SECTION_FORMAT = struct.Struct(">128s77xQQq")
HOST_CLOCK_NANOSECONDS_MIN = 10**18  # QEMU's other clocks count from a boot.
COMMAND_TIMEOUT_SECONDS = 120
RECONNECT_DELAY_SECONDS = 2  # Exceeds the interval of QEMU's own reconnection.
RECONNECT_SAMPLE_COUNT = 40
RECONNECT_REQUEST_COUNT = 2  # QEMU's NBD client notices the disconnection, and then connects.
RESUME_INTERVAL_SECONDS = 1
DETACH_RETRY_INTERVAL_SECONDS = 5
MIGRATION_POLL_INTERVAL_SECONDS = 0.05
DEFINITION_POLL_INTERVAL_SECONDS = 0.1
FLUSH_POLL_INTERVAL_SECONDS = 0.2
FLUSH_TIMEOUT_SECONDS = 5
STATUS_TIMEOUT_SECONDS = 30
SYNC_TIMEOUT_SECONDS = 30
DOMAIN_STEP_WAIT_SECONDS = 2
DOMAIN_THREAD_COUNT_MAX = 1024
PIDFD_GETFD_SYSCALL_NUMBER = 438
TEMPORARY_CHARDEV_NAME = "firn-reconnect"
VIRSH_START_TIMEOUT_SECONDS = 20
INITIALIZATION_THREAD_NAME = b"daemon-init"  # In libvirtd.
RESTORE_ATTEMPT_COUNT_MAX = 3
ATTACHMENT_SOCKET_PATTERN = r"[0-9a-f]{16}\.sock"
METADATA_NAMESPACE = "urn:firn:attachments"
# In place of an attachment id in a saved image, this disables the check of that volume.
ANY_ATTACHMENT_ID = "any"
# libvirt calls no further hook after an offline migration, or one that fails before `prepare`.
# It may probe QEMU between the two hooks, which takes 10 s on a loaded host.
PREPARE_TIMEOUT_SECONDS = 60
# libvirt passes a hook neither the kind of a start nor the flags of a migration. It records both
# in its status file, from the launch of QEMU on.
STATUS_DIRECTORY = Path("/run/libvirt/qemu")
DEFINITION_DIRECTORY = Path("/etc/libvirt/qemu")
INCOMING_MIGRATION_JOB = "migration in"
OUTGOING_MIGRATION_JOB = "migration out"
START_JOBS = ("start", INCOMING_MIGRATION_JOB)  # Monitor commands wait until these end.
SAVE_JOBS = ("save", "snapshot")  # A snapshot stops the domain with --halt.
COPY_STORAGE_FLAGS = 0x40 | 0x80  # VIR_MIGRATE_NON_SHARED_DISK and VIR_MIGRATE_NON_SHARED_INC.
PAUSED_MIGRATION_FLAG = 0x20  # VIR_MIGRATE_PAUSED.
VIRSH_COMMAND = ("env", "LC_ALL=C", "virsh", "--connect", "qemu:///system")

domain_executor = concurrent.futures.ThreadPoolExecutor(DOMAIN_THREAD_COUNT_MAX)
running_domain_steps: set[tuple[str, str]] = set()  # The function's name and the domain's UUID.


class HookError(Exception):
    pass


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
    # Of read-only NBD disks without a link, which may be volumes or snapshots. Only a restore
    # checks them: other domains may share their attachments, which must not move or end.
    readonly_socket_paths: list[str] = dataclasses.field(default_factory=list)


@dataclasses.dataclass
class Owner:
    """The domain that uses a volume's link, and the attachment behind that link."""

    domain_name: str
    domain_uuid: str
    attachment_id: str
    is_incoming: bool = False  # The attachment was opened for a migration.
    is_prepared: bool = True  # If true, libvirt will call the `release` hook.
    open_time: float = 0  # Distinguishes a repeated migration, which gets the same attachment.
    has_ended_unsaved: bool = False  # The guest ran on after any image of its memory.
    is_released: bool = False  # The QEMU process has ended, so anyone may repeat the detach.


def run_program(*command: str, descriptors: Sequence[int] = ()) -> str:
    try:
        result = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, text=True,
            timeout=COMMAND_TIMEOUT_SECONDS, pass_fds=descriptors,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise HookError(str(error)) from error
    if result.returncode != 0:
        raise HookError(result.stderr.strip())
    return result.stdout


def run_volume_command(command: str, volume_name: str, *options: str) -> dict[str, Any]:
    return json.loads(run_program("firn", "volume", command, volume_name, "--json", *options))


def get_volume_status(volume_name: str) -> dict[str, Any]:
    """`volume status` omits the volume's record if etcd answers later than the local agent."""
    deadline = time.monotonic() + STATUS_TIMEOUT_SECONDS
    while "restorable_attachments" not in (status := run_volume_command("status", volume_name)):
        if time.monotonic() > deadline:
            raise HookError(f"etcd has not returned the record of volume {volume_name}")
        time.sleep(RESUME_INTERVAL_SECONDS)
    return status


def get_link_path(volume_name: str) -> Path:
    return LINK_DIRECTORY / f"{volume_name}.sock"


def get_owner_path(volume_name: str) -> Path:
    return LINK_DIRECTORY / f"{volume_name}.owner"


def get_plugged_path(volume_name: str) -> Path:
    return LINK_DIRECTORY / f"{volume_name}.plugged"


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
            elif is_writable:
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


def list_active_domains() -> list[Domain]:
    """Their disks include those that were hot-plugged, for which libvirt calls no hook."""
    domains = []
    for path in STATUS_DIRECTORY.glob("*.xml"):
        with contextlib.suppress(FileNotFoundError):
            if (element := ElementTree.parse(path).find("domain")) is not None:
                domains.append(parse_domain(ElementTree.tostring(element)))
    return domains


def list_socket_paths(domain: Domain) -> list[Path]:
    paths = [disk.socket_path or get_link_path(disk.volume_name) for disk in domain.disks]
    return [Path(path) for path in (*paths, *domain.unnamed_socket_paths)]


def create_link_directory() -> None:
    LINK_DIRECTORY.mkdir(exist_ok=True)
    LINK_DIRECTORY.chmod(0o711)


@contextlib.contextmanager
def lock_volume(volume_name: str) -> Iterator[None]:
    """libvirt runs the hooks of different domains concurrently."""
    create_link_directory()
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


def find_other_user(domain: Domain, socket_path: str) -> Optional[Domain]:
    for other in list_active_domains():
        paths = [path.resolve() for path in list_socket_paths(other)]
        if other.uuid != domain.uuid and Path(socket_path).resolve() in paths:
            return other
    return None


def check_socket_unused(domain: Domain, volume_name: str, socket_path: str) -> None:
    if other := find_other_user(domain, socket_path):
        raise HookError(
            f"volume {volume_name} is in use by domain {other.name}; unplug it there, or stop "
            "that domain"
        )


def attach_volume(domain: Domain, disk: Disk, source_id: Optional[str]) -> dict[str, Any]:
    """With `source_id`, opens the volume for a migration from that attachment."""
    volume_name = disk.volume_name
    if source_id:
        options = ["--migrate-from", source_id]
    elif disk.is_vhost_user:
        options = ["--protocol", "vhost-user-blk"]
    else:
        options = ["--export-alias", volume_name]
    with lock_volume(volume_name):
        owner = read_owner(volume_name)
        if owner and owner.domain_uuid != domain.uuid:
            raise make_in_use_error(volume_name, owner)
        # A repeated attach returns the existing attachment, which may have a guest.
        attachment = run_volume_command("attach", volume_name, *options)
        check_socket_unused(domain, volume_name, attachment["socket_path"])
        if not source_id and run_volume_command("status", volume_name)["connection_count"]:
            raise HookError(f"volume {volume_name} is in use by another client on this host")
        write_owner(volume_name, Owner(
            domain.name, domain.uuid, attachment["attachment_id"], is_incoming=bool(source_id),
            is_prepared=not source_id, open_time=time.monotonic(),
        ))
        get_link_path(volume_name).unlink(missing_ok=True)
        get_link_path(volume_name).symlink_to(attachment["socket_path"])
        return attachment


def has_unsaved_flushes(status: dict[str, Any], attachment_id: Optional[str]) -> bool:
    """Whether the guest of `attachment_id` has unsaved flushes of another, closed volume."""
    return bool(
        status["attachment_id"] == attachment_id
        and status.get("closed_volume_flushes") == "unsaved"
    )


def check_flushes_saved(status: dict[str, Any], attachment_id: Optional[str]) -> None:
    """A restored guest has a new process, whose writes would not wait for those flushes."""
    if has_unsaved_flushes(status, attachment_id):
        raise HookError(
            f"the guest of volume {status['name']} has flushed another volume, which may have "
            "unsaved writes; repeat the command when `firn volume sync` of that volume succeeds, "
            f"or give up the saved memory with `firn volume detach {status['name']}`"
        )


def wait_for_saved_flushes(attachment_ids: dict[str, Optional[str]]) -> None:
    """`attachment_ids` is indexed by volume name. Waits for FLUSH_TIMEOUT_SECONDS at most."""
    deadline = time.monotonic() + FLUSH_TIMEOUT_SECONDS
    with contextlib.suppress(HookError):  # The caller's next command reports it.
        for volume_name, attachment_id in attachment_ids.items():
            while time.monotonic() < deadline and has_unsaved_flushes(
                run_volume_command("status", volume_name), attachment_id
            ):
                time.sleep(FLUSH_POLL_INTERVAL_SECONDS)


def detach_volume(volume_name: str, owner: Owner) -> None:
    """Does nothing unless `owner` is current. After a failure it stays the owner."""
    with lock_volume(volume_name):
        if read_owner(volume_name) != owner:
            return
        get_link_path(volume_name).unlink(missing_ok=True)
        # A lost attachment stays visible to the operator.
        if (status := run_volume_command("status", volume_name))["state"] == "attached":
            if not owner.has_ended_unsaved:
                check_flushes_saved(status, owner.attachment_id)
            options = ["--no-restore"] if owner.has_ended_unsaved else []
            run_volume_command("detach", volume_name, "--attachment", owner.attachment_id, *options)
        get_owner_path(volume_name).unlink()


def update_owner(volume_name: str, owner: Owner, **changes: Any) -> Owner:
    """Stores nothing unless `owner` is current."""
    updated = dataclasses.replace(owner, **changes)
    with lock_volume(volume_name):
        if read_owner(volume_name) == owner:
            write_owner(volume_name, updated)
    return updated


def repeat_failed_detach(volume_name: str) -> None:
    if (owner := read_owner(volume_name)) and owner.is_released:
        detach_volume(volume_name, owner)


def release_unplugged_link(volume_name: str) -> None:
    """Removes an owner whose domain no longer has the disk, and whose attachment has ended."""
    owner = read_owner(volume_name)
    if not owner or not owner.is_prepared:
        return
    domains = list_active_domains()
    # A domain that is starting has no status file yet.
    if all(domain.uuid != owner.domain_uuid for domain in domains):
        return
    if get_link_path(volume_name).resolve() in (
        path.resolve() for domain in domains
        for path in (*domain.nbd_paths, *domain.vhost_user_paths.values())
    ):
        return
    status = get_volume_status(volume_name)
    live_ids = (status["attachment_id"], status["incoming_attachment_id"])
    if status["state"] != "attached" or owner.attachment_id not in live_ids:
        detach_volume(volume_name, owner)


def is_attachment_live(volume_name: str, attachment_id: Optional[str]) -> bool:
    status = run_volume_command("status", volume_name)
    return bool(status["state"] == "attached" and status["attachment_id"] == attachment_id)


def sync_plugged_volume(disk: Disk) -> None:
    """The agent orders the writes of a QEMU process only after that process's own flushes."""
    if disk.attachment_id and is_attachment_live(disk.volume_name, disk.attachment_id):
        options = ["--attachment", disk.attachment_id, "--timeout", f"{SYNC_TIMEOUT_SECONDS}s"]
        try:
            run_volume_command("sync", disk.volume_name, *options)
        except HookError as error:
            raise HookError(
                f"volume {disk.volume_name} may have unsaved writes: {error}"
            ) from error


def release_plugged_volume(disk: Disk) -> None:
    """The volume stays attached, because a saved image or a definition may name its socket."""
    with lock_volume(disk.volume_name):
        get_plugged_path(disk.volume_name).unlink(missing_ok=True)
        get_plugged_path(disk.volume_name).symlink_to(str(disk.socket_path))


def detach_plugged_volume(domain: Domain, volume_name: str) -> None:
    """Ends the attachment that release_plugged_volume() has left, unless it has a client."""
    with lock_volume(volume_name):
        if (path := get_plugged_path(volume_name)).is_symlink():
            socket_path = path.readlink()
            if is_attachment_live(volume_name, socket_path.stem):
                check_socket_unused(domain, volume_name, str(socket_path))
                run_volume_command("detach", volume_name, "--attachment", socket_path.stem)
            path.unlink()


def list_domain_owners(uuid: str) -> dict[str, Owner]:
    return {name: owner for name, owner in list_owners().items() if owner.domain_uuid == uuid}


def complete_migration(domain: Domain) -> None:
    """Passes the volumes that the operator has attached on to the destination of a migration."""
    resolve_unnamed_disks(domain)
    for disk in domain.disks:
        # The start may have been refused because another domain has the volume.
        if disk.socket_path and not find_other_user(domain, disk.socket_path):
            status = get_volume_status(disk.volume_name)
            source_id = status["attachment_id"]
            if source_id == disk.attachment_id and status["incoming_attachment_id"]:
                run_volume_command("detach", disk.volume_name, "--attachment", source_id)


def repeat_failed_handovers() -> None:
    """Each ATTACHMENT_ID.released links to a socket for which complete_migration() has failed."""
    for path in LINK_DIRECTORY.glob("*.released"):
        try:
            with contextlib.suppress(FileNotFoundError):  # The hook and the service both repeat it.
                complete_migration(Domain(unnamed_socket_paths=[os.readlink(path)]))
                path.unlink()
        except HookError as error:
            print(f"attachment {path.stem} may still own its volume: {error}", file=sys.stderr)


def cancel_migration(volume_name: str, source_id: Optional[str]) -> None:
    status = get_volume_status(volume_name)
    if status["attachment_id"] == source_id and (incoming_id := status["incoming_attachment_id"]):
        run_volume_command("detach", volume_name, "--attachment", incoming_id, "--force")


def record_stop(domain: Domain) -> None:
    """Only this hook can still read why the domain has stopped."""
    state, job = read_status(domain)
    owners = list_domain_owners(domain.uuid)
    for volume_name, owner in owners.items():
        if job.get("async") not in SAVE_JOBS:
            update_owner(volume_name, owner, has_ended_unsaved=True)
    # An offline migration leaves incoming attachments, to which a detach would pass the volumes. A
    # guest that is paused without a job may have moved, if libvirtd restarted during a migration.
    if job.get("async") in SAVE_JOBS or (
        state in ("running", "shutdown", "crashed") and job.get("async") != OUTGOING_MIGRATION_JOB
    ):
        resolve_unnamed_disks(domain)
        source_ids = {disk.volume_name: disk.attachment_id for disk in domain.disks}
        source_ids.update({name: owner.attachment_id for name, owner in owners.items()})
        for volume_name, source_id in source_ids.items():
            cancel_migration(volume_name, source_id)


def detach_volumes(domain: Domain) -> None:
    """Also runs after a failed start, and covers disks that were unplugged since the start."""
    owners = {
        volume_name: update_owner(volume_name, owner, is_released=True)
        for volume_name, owner in list_domain_owners(domain.uuid).items()
    }
    wait_for_saved_flushes({
        name: owner.attachment_id for name, owner in owners.items() if not owner.has_ended_unsaved
    })
    errors = []
    for volume_name, owner in owners.items():
        try:
            detach_volume(volume_name, owner)
        except HookError as error:
            errors.append(f"volume {volume_name} may still be attached: {error}")
    is_handover_complete = True
    try:
        complete_migration(domain)
    except HookError as error:
        is_handover_complete = False
        errors.append(f"a hot-plugged volume may still be attached: {error}")
        create_link_directory()
        for path in list_socket_paths(domain):
            if path.parent != LINK_DIRECTORY:
                with contextlib.suppress(FileExistsError):
                    (LINK_DIRECTORY / f"{path.stem}.released").symlink_to(path)
    for disk in domain.disks:
        if disk.socket_path and not find_other_user(domain, disk.socket_path):
            release_plugged_volume(disk)
            try:
                if is_handover_complete:  # Otherwise etcd or the agent has just timed out.
                    sync_plugged_volume(disk)
            except HookError as error:
                errors.append(str(error))
    if errors:
        raise HookError("; ".join(errors))


def get_migration_token(owner: Owner) -> str:
    """Identifies the call of the `migrate` hook that wrote `owner`."""
    return f"{owner.attachment_id}-{owner.open_time:.9f}"


def is_migration_offline(owner: Owner) -> bool:
    """Only an offline migration stores the `migrate` hook's XML while `owner` is unprepared."""
    token = get_migration_token(owner).encode()
    try:
        with contextlib.suppress(FileNotFoundError):  # The host has no definitions.
            for path in DEFINITION_DIRECTORY.iterdir():  # The domain may have been renamed.
                with contextlib.suppress(FileNotFoundError):
                    if path.suffix == ".xml" and path.is_file() and token in path.read_bytes():
                        return True
    except OSError as error:
        raise HookError(
            f"cannot tell whether domain {owner.domain_name} arrives by migration: {error}"
        ) from error
    return False


def is_arriving_by_migration(domain: Domain, owner: Owner) -> bool:
    """Any other guest would take the volume from the migration's source with its first write."""
    return (
        not owner.is_prepared and owner.domain_uuid == domain.uuid
        and get_migration_token(owner) in domain.migration_tokens
        and not is_migration_offline(owner)
    )


def check_socket_not_incoming(domain: Domain, disk: Disk, owner: Optional[Owner]) -> None:
    if owner and owner.is_incoming and owner.attachment_id == disk.attachment_id and (
        not owner.is_prepared  # The attachment is about to end, also after a handover.
        or get_volume_status(disk.volume_name)["incoming_attachment_id"] == disk.attachment_id
    ):
        raise HookError(
            f"domain {domain.name} names socket {disk.socket_path}, which was opened for a "
            f"migration of volume {disk.volume_name}; stop the domain on the other host, and "
            "replace the disk with the output of `firn volume libvirt-xml`"
        )


def prepare_volume(domain: Domain, disk: Disk) -> None:
    repeat_failed_detach(disk.volume_name)
    release_unplugged_link(disk.volume_name)
    with lock_volume(disk.volume_name):
        owner = read_owner(disk.volume_name)
        if owner and is_arriving_by_migration(domain, owner):
            write_owner(disk.volume_name, dataclasses.replace(owner, is_prepared=True))
            return
    if disk.socket_path:
        check_socket_unused(domain, disk.volume_name, disk.socket_path)
        check_socket_not_incoming(domain, disk, owner)
        sync_plugged_volume(disk)
        return
    detach_plugged_volume(domain, disk.volume_name)
    # An attachment serves one QEMU process, so that its id stands for one state of the memory.
    if owner and owner.domain_uuid == domain.uuid:
        detach_volume(disk.volume_name, owner)
    if disk.is_restored and disk.attachment_id != ANY_ATTACHMENT_ID:
        attach_restored_volume(domain, disk)
    else:
        attach_volume(domain, disk, None)


def attach_restored_volume(domain: Domain, disk: Disk) -> None:
    """Whatever may change a volume takes a generation, so none may lie between check and attach."""
    for _ in range(RESTORE_ATTEMPT_COUNT_MAX):
        status = get_volume_status(disk.volume_name)
        check_content_unchanged(domain, disk, status)
        if attach_volume(domain, disk, None)["generation"] == status["generation"] + 1:
            return
        if owner := read_owner(disk.volume_name):
            detach_volume(disk.volume_name, owner)
    raise HookError(f"other commands keep opening volume {disk.volume_name}; repeat the restore")


def decode_rtc_time(registers: bytes) -> float:
    """Raises ValueError unless the MC146818 `registers` hold the current time of the guest."""
    is_frozen, is_binary, has_24_hours = (registers[11] & mask for mask in (0x80, 0x04, 0x02))
    century, year, month, day, hour, minute, second = (
        value if is_binary else int(f"{value:x}")
        for value in (registers[50], *registers[9:6:-1], registers[4] & 0x7F, *registers[2::-2])
    )
    if is_frozen:
        raise ValueError("the guest is setting its real-time clock")
    if not has_24_hours:
        hour = hour % 12 + (12 if registers[4] & 0x80 else 0)
    return datetime.datetime(
        century * 100 + year, month, day, hour, minute, second, tzinfo=datetime.timezone.utc
    ).timestamp()


def read_device_state(file: BinaryIO) -> bytes:
    """Returns the end of the image's migration stream, decompressed."""
    descriptor = file.fileno()
    xml_bytes, image_format = IMAGE_HEADER_FORMAT.unpack(
        os.pread(descriptor, IMAGE_HEADER_FORMAT.size, 0)
    )
    if image_format not in DECOMPRESSION_PROGRAMS:
        file.seek(max(0, os.fstat(descriptor).st_size - IMAGE_DEVICE_STATE_BYTES))
        return file.read()
    os.lseek(descriptor, IMAGE_HEADER_FORMAT.size + xml_bytes, os.SEEK_SET)
    command = [DECOMPRESSION_PROGRAMS[image_format], "-dc"]
    with subprocess.Popen(command, stdin=descriptor, stdout=subprocess.PIPE) as process:
        assert process.stdout
        read_part = functools.partial(process.stdout.read, IMAGE_DEVICE_STATE_BYTES)
        return b"".join(collections.deque(iter(read_part, b""), maxlen=2))


def read_image_time(file: BinaryIO) -> float:
    """Returns an upper bound for the time at which QEMU wrote the image.

    A copy has a new modification time, but keeps the state of the real-time clock: the guest's time
    in whole seconds, and its distance from the host's clock.
    """
    status = os.fstat(file.fileno())
    _, header, section = read_device_state(file).rpartition(RTC_SECTION_HEADER)
    with contextlib.suppress(ValueError, struct.error):
        registers, guest_seconds, host_ns, offset_ns = RTC_SECTION_FORMAT.unpack_from(section)
        if header and host_ns >= HOST_CLOCK_NANOSECONDS_MIN:
            elapsed_seconds_max = decode_rtc_time(registers) + 1 - guest_seconds - offset_ns / 1e9
            return min(status.st_mtime, host_ns / 1e9 + elapsed_seconds_max)
    return status.st_mtime


@functools.cache
def find_image_time(uuid: str) -> Optional[float]:
    """Returns when the image that libvirt is restoring was written.

    A hook gets no path, but libvirtd has the image open, or its child with --bypass-cache.
    """
    process_ids = [str(os.getppid())]
    for path in Path(f"/proc/{os.getppid()}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            process_ids += path.read_text().split()
    for process_id in process_ids:
        paths = []
        with contextlib.suppress(OSError):
            paths = list(Path(f"/proc/{process_id}/fd").iterdir())
        for path in paths:
            with contextlib.suppress(OSError):
                if path.is_file() and path.stat().st_size > IMAGE_HEADER_BYTES:
                    with path.open("rb") as file:
                        header = file.read(IMAGE_HEADER_BYTES)
                        if header.startswith(IMAGE_MAGIC) and uuid.encode() in header:
                            return read_image_time(file)
    return None


def check_image_follows_writes(domain: Domain, disk: Disk, write_time: Optional[float]) -> None:
    """The memory file of a snapshot has the XML of a save, but its guest continued to run."""
    image_time = find_image_time(domain.uuid) if write_time else None
    if write_time and not image_time:
        raise HookError(
            f"cannot compare the time of this image of domain {domain.name} with the last write to "
            f"volume {disk.volume_name}; restore it from a regular file with its original time"
        )
    if write_time and image_time and write_time > image_time:
        raise HookError(
            f"volume {disk.volume_name} was written {write_time - image_time:.3f} s after this "
            f"image of domain {domain.name}, as happens after a snapshot that excludes the volume; "
            "boot the domain instead"
        )


def check_content_unchanged(domain: Domain, disk: Disk, status: dict[str, Any]) -> None:
    restorable_ids = [ended["attachment_id"] for ended in status["restorable_attachments"]]
    if disk.attachment_id not in (ANY_ATTACHMENT_ID, *restorable_ids):
        raise HookError(
            f"volume {disk.volume_name} may have lost writes or changed since domain "
            f"{domain.name} was saved (saved attachment_id={disk.attachment_id}, "
            f"state={status['state']}); boot it instead, with `virsh start --force-boot`"
        )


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


def mark_restored(xml: bytes, disks: list[Disk]) -> bytes:
    """Tells the `prepare` hook which attachments to check again, until the metadata is replaced."""
    return replace_metadata(xml, [
        {"volume": disk.volume_name, "id": disk.attachment_id or "", "restored": "true"}
        for disk in disks
    ])


def mark_incoming(xml: bytes, owners: dict[str, Owner]) -> bytes:
    """Tells the `prepare` hook which call of the `migrate` hook has returned the XML."""
    return replace_metadata(xml, [
        {"volume": volume_name, "id": owner.attachment_id, "token": get_migration_token(owner)}
        for volume_name, owner in owners.items()
    ])


def check_restorable(domain: Domain, xml: bytes) -> bytes:
    """Saved memory is valid only with exactly the content that its guest last saw.

    Returns `xml` with links in place of the sockets of attachments that have ended.
    """
    domain.unnamed_socket_paths += domain.readonly_socket_paths
    resolve_unnamed_disks(domain)
    for socket_path in domain.unnamed_socket_paths:
        if not Path(socket_path).exists():
            raise HookError(
                f"the volume of {socket_path} may have lost writes or changed since domain "
                f"{domain.name} was saved; boot it instead, with `virsh start --force-boot`"
            )
    wait_for_saved_flushes(
        {disk.volume_name: disk.attachment_id for disk in domain.disks if disk.socket_path}
    )
    for disk in domain.disks:
        status = get_volume_status(disk.volume_name)
        if status["state"] == "attached" and status["attachment_id"] == disk.attachment_id:
            if disk.socket_path:
                if status["status_error"]:
                    raise HookError(
                        f"cannot tell whether volume {disk.volume_name} has changed since domain "
                        f"{domain.name} was saved: {status['status_error']}; repeat the restore"
                    )
                check_flushes_saved(status, disk.attachment_id)
                if status.get("closed_volume_flushes") == "lost":
                    raise HookError(
                        f"domain {domain.name} may have lost writes to another volume than "
                        f"{disk.volume_name}; boot it instead, with `virsh start --force-boot`"
                    )
                check_image_follows_writes(domain, disk, status["last_write_unix_seconds"])
                continue
            # The detach after the save may have failed.
            owner = read_owner(disk.volume_name)
            if owner and owner.domain_uuid == domain.uuid and not is_active(domain):
                detach_volume(disk.volume_name, owner)
                status = get_volume_status(disk.volume_name)
        write_times = {
            attachment["attachment_id"]: attachment["last_write_unix_seconds"]
            for attachment in status["restorable_attachments"]
        }
        check_image_follows_writes(domain, disk, write_times.get(disk.attachment_id))
        check_content_unchanged(domain, disk, status)
        if disk.socket_path:
            xml = replace_text(xml, disk.socket_path, str(get_link_path(disk.volume_name)))
            xml = replace_text(xml, f"{disk.volume_name}-{disk.attachment_id}", disk.volume_name)
    return mark_restored(xml, domain.disks) if domain.disks else xml


def replace_text(xml: bytes, old_text: str, new_text: str) -> bytes:
    old_bytes, new_bytes = (escape(text, {"'": "&apos;"}).encode() for text in (old_text, new_text))
    return xml.replace(old_bytes, new_bytes)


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


def check_link_unused(volume_name: str) -> None:
    """libvirt runs the `migrate` hook before it notices that the domain is active on this host."""
    owner = read_owner(volume_name)
    if owner and owner.is_prepared:
        raise make_in_use_error(volume_name, owner)


def make_missing_metadata_error(domain: Domain, volume_name: str) -> HookError:
    return HookError(
        f"the metadata of domain {domain.name} names no live attachment of volume {volume_name}; "
        "restart the guest if its attachment has ended; otherwise run `firn-libvirt "
        f"record-attachments {domain.uuid}` on the source, and keep the metadata in any XML that "
        "replaces the domain's"
    )


def needs_incoming_attachment(disk: Disk) -> bool:
    status = get_volume_status(disk.volume_name)
    # Without a source only an offline migration is valid, and check_start() refuses any other.
    return status["state"] == "attached" and not (
        disk.socket_path and disk.attachment_id == status["incoming_attachment_id"]
    )


def open_incoming_volumes(domain: Domain, xml: bytes) -> bytes:
    """Returns `xml` with the new attachments."""
    resolve_unnamed_disks(domain)
    if any(disk.socket_path for disk in domain.disks):
        repeat_failed_handovers()
    for disk in domain.disks:
        repeat_failed_detach(disk.volume_name)
        release_unplugged_link(disk.volume_name)
    disks = list(filter(needs_incoming_attachment, domain.disks))
    try:
        for disk in disks:
            if not disk.attachment_id:
                raise make_missing_metadata_error(domain, disk.volume_name)
            check_link_unused(disk.volume_name)
            attachment = attach_volume(domain, disk, disk.attachment_id)
            if disk.socket_path:
                xml = replace_text(xml, disk.socket_path, attachment["socket_path"])
            xml = replace_text(xml, disk.attachment_id, attachment["attachment_id"])
    except HookError:
        cancel_unprepared(list_domain_owners(domain.uuid))
        raise
    if disks:
        xml = mark_incoming(xml, list_domain_owners(domain.uuid))
        start_in_background(sys.executable, __file__, "cancel-unprepared", domain.uuid)
    return xml


def cancel_unprepared(owners: dict[str, Owner]) -> None:
    for volume_name, owner in owners.items():
        if not owner.is_prepared:
            detach_volume(volume_name, owner)


def query_migration_tokens(uuid: str) -> list[str]:
    with contextlib.suppress(HookError):  # libvirt does not know the domain yet.
        return parse_domain(run_virsh("dumpxml", uuid).encode()).migration_tokens
    return []


def cancel_unprepared_later(uuid: str) -> None:
    """Cancels as soon as a migration proves offline, because its definition may not stay stored.

    libvirt locks the domain of a live migration until the `prepare` hook has replaced its owners.
    """
    owners = {name: owner for name, owner in list_domain_owners(uuid).items()
              if not owner.is_prepared}
    tokens = set(map(get_migration_token, owners.values()))
    deadline = time.monotonic() + PREPARE_TIMEOUT_SECONDS
    try:
        while (
            time.monotonic() < deadline
            and any(read_owner(name) == owner for name, owner in owners.items())
            and tokens.isdisjoint(query_migration_tokens(uuid))
        ):
            time.sleep(DEFINITION_POLL_INTERVAL_SECONDS)
    finally:
        cancel_unprepared(owners)


def check_start(domain: Domain) -> None:
    """Runs before a migration copies anything, but after any other start has resumed its guest."""
    _, attributes = read_status(domain)
    is_migration = attributes.get("async") == INCOMING_MIGRATION_JOB
    owners = list_domain_owners(domain.uuid)
    for disk in domain.disks:
        is_incoming = disk.volume_name in owners and owners[disk.volume_name].is_incoming
        if is_migration and not is_incoming and not disk.socket_path:
            raise make_missing_metadata_error(domain, disk.volume_name)
        if is_incoming and not is_migration:
            raise HookError(
                f"volume {disk.volume_name} was opened for a migration, but domain {domain.name} "
                f"starts with job={attributes.get('async')}; stop it on the other host first"
            )
    if is_migration and int(attributes["flags"], 16) & COPY_STORAGE_FLAGS:
        raise HookError(
            f"a copy of the storage of domain {domain.name} could overwrite volume "
            f"{domain.disks[0].volume_name} with its own older data, because both hosts use the "
            "same volume; migrate without --copy-storage-all and --copy-storage-inc"
        )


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


def start_in_background(*command: str, output: int = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        command, start_new_session=True, restore_signals=False,  # The pipe may close first.
        stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.DEVNULL,
    )


def run_hook(operation: str, xml: bytes) -> None:
    domain = parse_domain(xml)
    if operation == "restore":
        sys.stdout.buffer.write(check_restorable(domain, xml))
    elif operation == "migrate":
        sys.stdout.buffer.write(open_incoming_volumes(domain, xml))
    elif operation == "prepare":
        resolve_unnamed_disks(domain)
        for disk in domain.disks:
            prepare_volume(domain, disk)
        # The call waits in libvirt until the start ends, and so precedes a migration or a save.
        record_attachments_later(domain)
    elif operation == "started" and domain.disks:
        check_start(domain)
        record_attachments_later(domain)  # The first call waits for 30 s at most.
    elif operation == "stopped" and is_active(domain):
        record_stop(domain)
    elif operation == "release":
        detach_volumes(domain)


def run_virsh(*arguments: str) -> str:
    return run_program(*VIRSH_COMMAND, *arguments)


def is_listening(socket_path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(RESUME_INTERVAL_SECONDS)
        return connection.connect_ex(str(socket_path)) == 0


def list_marker_paths(domain: Domain, suffix: str) -> list[Path]:
    return [Path(f"{path.resolve()}.{suffix}") for path in list_socket_paths(domain)]


@contextlib.contextmanager
def log_exceptions() -> Iterator[None]:
    try:
        yield
    except HookError as error:
        print(error, file=sys.stderr)
    except Exception:  # Nothing would restart this thread.
        traceback.print_exc()


def run_domain_steps(step: Callable[[Domain], None], domains: list[Domain]) -> None:
    """Calls `step` concurrently, because the monitor of any QEMU can block without limit.

    A call that exceeds DOMAIN_STEP_WAIT_SECONDS continues, and is not repeated until it returns.
    """
    def run_step(domain: Domain) -> None:
        with log_exceptions():
            step(domain)
        running_domain_steps.remove((step.__name__, domain.uuid))

    futures = []
    for domain in domains:
        if (step.__name__, domain.uuid) not in running_domain_steps:
            running_domain_steps.add((step.__name__, domain.uuid))
            futures.append(domain_executor.submit(run_step, domain))
    concurrent.futures.wait(futures, DOMAIN_STEP_WAIT_SECONDS)


def is_monitor_occupied(domain: Domain) -> bool:
    """Each call that waits for a monitor holds one of libvirtd's 20 worker threads."""
    return run_virsh("domcontrol", domain.uuid).startswith("occupied")


def destroy_outdated_guests() -> None:
    """The agent blocks a QEMU whose memory lacks pages. Its end fails the migration or restore."""
    def destroy_if_outdated(domain: Domain) -> None:
        if any(path.exists() for path in list_marker_paths(domain, "outdated")):
            print(f"destroying domain {domain.uuid}, which has outdated pages", file=sys.stderr)
            run_virsh("destroy", domain.uuid)

    run_domain_steps(destroy_if_outdated, list_active_domains())


def count_socket_entries() -> dict[Path, int]:
    """The kernel lists a path once for its listener, and once for each connection."""
    lines = Path("/proc/net/unix").read_text(errors="replace").splitlines()
    counts = collections.Counter(path for line in lines for path in line.split(maxsplit=7)[7:])
    return {
        Path(path).resolve(): count for path, count in counts.items()
        if re.fullmatch(f"/.*/{ATTACHMENT_SOCKET_PATTERN}", path)
    }


def list_unconnected_sockets() -> set[Path]:
    return {path for path, count in count_socket_entries().items() if count == 1}


def is_migrating_paused(domain: Domain) -> bool:
    with contextlib.suppress(HookError):  # The domain has stopped.
        root = parse_status(domain)
        if (job := root.find(f"job[@async='{OUTGOING_MIGRATION_JOB}']")) is not None:
            # For a guest that is already paused, libvirt passes the flag only to the destination.
            return bool(int(job.get("flags", "0"), 16) & PAUSED_MIGRATION_FLAG) or (
                root.get("state") == "paused" and root.get("reason") != "migration"
            )
    return False


def abort_migration(domain: Domain, reason: str) -> None:
    with contextlib.suppress(HookError):  # The job has ended, or cannot be aborted yet.
        run_virsh("domjobabort", domain.uuid)
        print(f"aborted the migration of domain {domain.uuid}, {reason}", file=sys.stderr)


def abort_disconnected_migrations() -> None:
    """A destination that stays paused starts no device, so its agent cannot fail the migration."""
    def abort_disconnected_migration(domain: Domain) -> None:
        abort_migration(domain, "which has a disconnected disk")

    while domains := [
        domain for domain in list_active_domains()
        if domain.vhost_user_paths and is_migrating_paused(domain)
    ]:
        counts = count_socket_entries()
        run_domain_steps(abort_disconnected_migration, [
            domain for domain in domains
            if any(counts.get(path.resolve(), 0) < 2 for path in domain.vhost_user_paths.values())
        ])
        time.sleep(MIGRATION_POLL_INTERVAL_SECONDS)


def run_monitor_command(domain: Domain, name: str, *descriptors: int, **arguments: Any) -> str:
    return run_program(
        *VIRSH_COMMAND, "qemu-monitor-command", domain.uuid, "--return-value",
        *(f"--pass-fds={descriptor}" for descriptor in descriptors),
        json.dumps({"execute": name, "arguments": arguments}), descriptors=descriptors,
    )


def duplicate_connection(domain: Domain, socket_path: Path) -> socket.socket:
    """Returns a duplicate of QEMU's connection to `socket_path`."""
    process_id = int((STATUS_DIRECTORY / f"{domain.name}.pid").read_text())
    process_descriptor = os.pidfd_open(process_id)
    try:
        for path in filter(Path.is_socket, Path(f"/proc/{process_id}/fd").iterdir()):
            descriptor = ctypes.CDLL(None).syscall(
                PIDFD_GETFD_SYSCALL_NUMBER, process_descriptor, int(path.name), 0
            )
            if descriptor >= 0:
                with socket.socket(fileno=descriptor) as connection, contextlib.suppress(OSError):
                    is_local = connection.family == socket.AF_UNIX
                    if is_local and socket_path.name in os.fsdecode(connection.getpeername()):
                        return socket.socket(fileno=connection.detach())
    finally:
        os.close(process_descriptor)
    raise HookError(f"cannot duplicate the connection of process {process_id} to {socket_path}")


def reconnect_device(domain: Domain, alias_name: str, socket_path: Path) -> None:
    """Passes the character device of a vhost-user-blk disk a new connection.

    The agent identifies a client by the process that connected, so QEMU opens that connection
    itself, for a temporary character device.
    """
    name = TEMPORARY_CHARDEV_NAME
    address = {"type": "unix", "data": {"path": str(socket_path)}}
    backend = {"type": "socket", "data": {"addr": address, "server": False}}
    try:
        run_monitor_command(domain, "chardev-add", id=name, backend=backend)
        with duplicate_connection(domain, socket_path) as connection:
            run_monitor_command(domain, "getfd", connection.fileno(), fdname=name)
        run_monitor_command(domain, "add_client", protocol=f"chr-vu-{alias_name}", fdname=name)
        print(f"reconnected disk {alias_name} of domain {domain.uuid}", file=sys.stderr)
    except (HookError, OSError) as error:
        print(f"cannot reconnect disk {alias_name} of {domain.uuid}: {error}", file=sys.stderr)
        with contextlib.suppress(HookError):
            run_monitor_command(domain, "closefd", fdname=name)
    with contextlib.suppress(HookError):
        run_monitor_command(domain, "chardev-remove", id=name)


def list_started_domains() -> list[Domain]:
    domains = []
    for domain in list_active_domains():
        with contextlib.suppress(HookError):  # The domain has stopped.
            if read_status(domain)[1].get("async") not in START_JOBS:
                domains.append(domain)
    return domains


def reconnect_nbd_disks() -> None:
    """QEMU reconnects only for a request, and a migration fails if that is its final flush."""
    def reconnect_domain_disks(domain: Domain) -> None:
        for device_name, path in domain.nbd_device_paths.items():
            if path.resolve() in unconnected_paths and not is_monitor_occupied(domain):
                # This read does not block QEMU, and its failure does not pause the guest.
                arguments = {"command-line": f'qemu-io -d {device_name} "aio_read -q 0 512"'}
                with contextlib.suppress(HookError):  # The domain has stopped, or is busy.
                    for _ in range(RECONNECT_REQUEST_COUNT):
                        run_monitor_command(domain, "human-monitor-command", **arguments)

    domains = list_started_domains()
    unconnected_paths = list_unconnected_sockets()
    run_domain_steps(reconnect_domain_disks, domains)


def reconnect_devices() -> None:
    """libvirt 9.0 drops <reconnect> when it hot-plugs a vhost-user-blk disk.

    Only a socket that stays unconnected for the whole delay has such a disk. For any other, the
    agent would refuse QEMU's own connection, after which QEMU 7.2 crashes at the device's start.
    """
    def reconnect_domain_devices(domain: Domain) -> None:
        for alias_name, path in domain.vhost_user_paths.items():
            if path.resolve() in unconnected_paths:
                reconnect_device(domain, alias_name, path.resolve())

    unconnected_paths = list_unconnected_sockets()
    for _ in range(RECONNECT_SAMPLE_COUNT):
        time.sleep(RECONNECT_DELAY_SECONDS / RECONNECT_SAMPLE_COUNT)
        if unconnected_paths:
            unconnected_paths &= list_unconnected_sockets()
    domains = list_started_domains()
    unconnected_paths &= list_unconnected_sockets()
    run_domain_steps(reconnect_domain_devices, domains)


def run_resume_command(domain: Domain, *arguments: str) -> None:
    """Runs virsh with `arguments`, and aborts each migration of `domain` that begins meanwhile.

    libvirt queues a resume behind a migration, and executes it even after an unconfirmed one. A
    `cont` through the monitor is not queued, but QEMU accepts it after a migration or save too.
    """
    command = domain_executor.submit(run_virsh, *arguments)
    while concurrent.futures.wait([command], MIGRATION_POLL_INTERVAL_SECONDS).not_done:
        if read_status(domain)[1].get("async") == OUTGOING_MIGRATION_JOB:
            abort_migration(domain, "which is being resumed; repeat the migration")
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


def repeat_failed_detaches() -> None:
    for volume_name in list_owners():
        try:
            repeat_failed_detach(volume_name)
        except HookError as error:
            print(f"volume {volume_name} may still be attached: {error}", file=sys.stderr)


def repeat_step(step: Callable[[], None], interval_seconds: float) -> None:
    while True:
        time.sleep(interval_seconds)
        with log_exceptions():
            step()


def main(arguments: list[str]) -> int:
    if arguments == ["resume-guests"]:
        # A step can wait for an agent or for a blocked QEMU, which must not delay the others.
        for step_and_interval in (
            (repeat_failed_detaches, DETACH_RETRY_INTERVAL_SECONDS),
            (repeat_failed_handovers, DETACH_RETRY_INTERVAL_SECONDS),
            (destroy_outdated_guests, RESUME_INTERVAL_SECONDS),
            (abort_disconnected_migrations, RESUME_INTERVAL_SECONDS),
            (reconnect_devices, 0),
            (reconnect_nbd_disks, RESUME_INTERVAL_SECONDS),
        ):
            threading.Thread(target=repeat_step, args=step_and_interval, daemon=True).start()
        repeat_step(functools.partial(resume_guests, set()), RESUME_INTERVAL_SECONDS)
    try:
        if len(arguments) == 2 and arguments[0] == "record-attachments":
            run_virsh(*make_record_arguments(arguments[1]))
        elif len(arguments) == 2 and arguments[0] == "cancel-unprepared":
            cancel_unprepared_later(arguments[1])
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
