"""Opens, confirms, completes and cancels the attachments of a migration. See docs/migration.md."""

import contextlib
import os
import sys
import time
from pathlib import Path
from typing import Optional

import libvirt

from firn_guests.attachments import (
    attach_volume, detach_volume, release_unplugged_link, repeat_failed_detach,
)
from firn_guests.domain_status import INCOMING_MIGRATION_JOB, find_other_user, read_status
from firn_guests.domain_xml import (
    Disk, Domain, parse_domain, replace_metadata, replace_text, resolve_unnamed_disks,
)
from firn_guests.libvirt_client import open_domain
from firn_guests.links import (
    LINK_DIRECTORY, Owner, create_link_directory, list_domain_owners, make_in_use_error, read_owner,
    update_owner,
)
from firn_guests.programs import (
    HookError, get_volume_status, run_volume_command, start_in_background,
)

DEFINITION_POLL_INTERVAL_SECONDS = 0.1
# libvirt calls no further hook after an offline migration, or one that fails before `prepare`.
# It may probe QEMU between the two hooks, which takes 10 s on a loaded host.
PREPARE_TIMEOUT_SECONDS = 60
DEFINITION_DIRECTORY = Path("/etc/libvirt/qemu")
COPY_STORAGE_FLAGS = libvirt.VIR_MIGRATE_NON_SHARED_DISK | libvirt.VIR_MIGRATE_NON_SHARED_INC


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


def queue_handover(socket_path: Path) -> None:
    create_link_directory()
    with contextlib.suppress(FileExistsError):
        (LINK_DIRECTORY / f"{socket_path.stem}.released").symlink_to(socket_path)


def complete_queued_handovers() -> None:
    """Calls complete_migration() for each socket of queue_handover(), until it has succeeded."""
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
    """A start that this mistakes for the migration runs its guest until check_start() ends it."""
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


def mark_incoming(xml: bytes, owners: dict[str, Owner]) -> bytes:
    """Tells the `prepare` hook which call of the `migrate` hook has returned the XML."""
    return replace_metadata(xml, [
        {"volume": volume_name, "id": owner.attachment_id, "token": get_migration_token(owner)}
        for volume_name, owner in owners.items()
    ])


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


def list_exclusive_readonly_disks(domain: Domain) -> list[Disk]:
    """No other domain can be connected to their attachments, so those may move with `domain`."""
    def is_exclusive(disk: Disk) -> bool:
        status = get_volume_status(disk.volume_name)
        return (status["attachment_id"], status["max_connections"]) == (disk.attachment_id, 1)

    readers = Domain(
        unnamed_socket_paths=list(domain.readonly_socket_paths), nbd_paths=domain.nbd_paths
    )
    resolve_unnamed_disks(readers)
    return list(filter(is_exclusive, readers.disks))


def open_incoming_volumes(domain: Domain, xml: bytes) -> bytes:
    """Returns `xml` with the new attachments."""
    resolve_unnamed_disks(domain)
    domain.disks += list_exclusive_readonly_disks(domain)
    if any(disk.socket_path for disk in domain.disks):
        complete_queued_handovers()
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
        start_in_background("cancel-unprepared", domain.uuid)
    return xml


def cancel_unprepared(owners: dict[str, Owner]) -> None:
    """The service repeats a detach that fails here."""
    released_owners = {
        volume_name: update_owner(volume_name, owner, is_released=True)
        for volume_name, owner in owners.items() if not owner.is_prepared
    }
    for volume_name, owner in released_owners.items():
        detach_volume(volume_name, owner)


def query_migration_tokens(uuid: str) -> list[str]:
    with contextlib.suppress(HookError), open_domain(uuid) as handle:  # It may not exist yet.
        return parse_domain(handle.XMLDesc().encode()).migration_tokens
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
    """Runs before a migration copies anything, but after any other start has resumed its guest.

    Until this confirms a migration, no incoming attachment can take its volume from the source.
    """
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
            f"a copy of the storage of domain {domain.name} could overwrite its volumes with their "
            "own older data, because both hosts use the same volumes; migrate without "
            "--copy-storage-all and --copy-storage-inc"
        )
    for volume_name, owner in owners.items():
        if is_migration and owner.is_incoming:
            run_volume_command(
                "confirm-migration", volume_name, "--attachment", owner.attachment_id
            )
