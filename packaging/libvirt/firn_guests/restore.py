"""Lets a guest continue from saved memory only with the content that it last saw."""

from pathlib import Path
from typing import Any

from firn_guests.attachments import (
    attach_volume, check_flushes_saved, detach_volume, repeat_failed_detach,
    wait_for_saved_flushes,
)
from firn_guests.domain_status import is_active
from firn_guests.domain_xml import (
    ANY_ATTACHMENT_ID, Disk, Domain, replace_metadata, replace_text, resolve_unnamed_disks,
)
from firn_guests.images import check_image_follows_writes, publish_save_records
from firn_guests.links import get_link_path, read_owner
from firn_guests.programs import HookError, get_volume_status, run_volume_command

RESTORE_ATTEMPT_COUNT_MAX = 3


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


def make_unknown_content_error(domain: Domain, disk: Disk, reason: str) -> HookError:
    return HookError(
        f"cannot tell whether volume {disk.volume_name} has changed since domain "
        f"{domain.name} was saved: {reason}; repeat the restore"
    )


def is_left_by_failed_start(domain: Domain, status: dict[str, Any]) -> bool:
    """An attach can take effect although its command fails, and then gets no owner.

    If libvirtd ends before the launch of QEMU, the owner stays without a `release` hook.
    """
    owner = read_owner(status["name"])
    return bool(
        status["state"] == "attached" and status["guest"] == domain.uuid
        and status["connection_count"] == 0 and status["written_bytes"] == 0
        and not status["incoming_attachment_id"]
        and (not owner or owner.domain_uuid == domain.uuid)
    )


def check_content_unchanged(domain: Domain, disk: Disk, status: dict[str, Any]) -> None:
    restorable_ids = [ended["attachment_id"] for ended in status["restorable_attachments"]]
    if disk.attachment_id not in (ANY_ATTACHMENT_ID, *restorable_ids):
        # In both cases the list is empty, whatever the content is.
        if status["status_error"]:
            raise make_unknown_content_error(domain, disk, status["status_error"])
        if status["state"] == "attached":
            raise make_unknown_content_error(
                domain, disk, f"its attachment {status['attachment_id']} on agent "
                f"{status['agent']} must end first"
            )
        raise HookError(
            f"volume {disk.volume_name} may have lost writes or changed since domain "
            f"{domain.name} was saved (saved attachment_id={disk.attachment_id}, "
            f"state={status['state']}); boot it instead, with `virsh start --force-boot`"
        )


def mark_restored(xml: bytes, disks: list[Disk]) -> bytes:
    """Tells the `prepare` hook which attachments to check again, until the metadata is replaced."""
    return replace_metadata(xml, [
        {"volume": disk.volume_name, "id": disk.attachment_id or "", "restored": "true"}
        for disk in disks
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
                f"{domain.name} was saved, or may only be attached for another purpose; repeat "
                "the restore when `firn volume list` shows it as detached, and all agents run"
            )
    wait_for_saved_flushes(
        {disk.volume_name: disk.attachment_id for disk in domain.disks if disk.socket_path}
    )
    publish_save_records(domain.uuid)
    for disk in domain.disks:
        repeat_failed_detach(disk.volume_name)
    statuses = [get_volume_status(disk.volume_name) for disk in domain.disks]
    saves = [save for status in statuses for save in status["memory_saves"]]
    for disk, status in zip(domain.disks, statuses):
        if status["state"] == "attached" and status["attachment_id"] == disk.attachment_id:
            if disk.socket_path:
                if status["status_error"]:
                    raise make_unknown_content_error(domain, disk, status["status_error"])
                check_flushes_saved(status, disk.attachment_id)
                if status.get("closed_volume_flushes") == "lost":
                    raise HookError(
                        f"domain {domain.name} may have lost writes to another volume than "
                        f"{disk.volume_name}; boot it instead, with `virsh start --force-boot`"
                    )
                check_image_follows_writes(domain, disk, status["last_write_unix_seconds"], saves)
                continue
            # The detach after the save may have failed.
            owner = read_owner(disk.volume_name)
            if owner and owner.domain_uuid == domain.uuid and not is_active(domain):
                detach_volume(disk.volume_name, owner)
                status = get_volume_status(disk.volume_name)
        elif is_left_by_failed_start(domain, status) and not is_active(domain):
            run_volume_command("detach", disk.volume_name, "--attachment", status["attachment_id"])
            status = get_volume_status(disk.volume_name)
        write_times = {
            attachment["attachment_id"]: attachment["last_write_unix_seconds"]
            for attachment in status["restorable_attachments"]
        }
        check_image_follows_writes(domain, disk, write_times.get(disk.attachment_id), saves)
        check_content_unchanged(domain, disk, status)
        if disk.socket_path:
            xml = replace_text(xml, disk.socket_path, str(get_link_path(disk.volume_name)))
            xml = replace_text(xml, f"{disk.volume_name}-{disk.attachment_id}", disk.volume_name)
    return mark_restored(xml, domain.disks) if domain.disks else xml


def annotate_restore(domain: Domain, xml: bytes) -> bytes:
    """Leaves any failure to the `prepare` hook.

    If the `restore` hook fails, libvirt 11.3 deletes the managed image and reports a success.
    """
    try:
        return check_restorable(domain, xml)
    except Exception as error:
        message = str(error) if isinstance(error, HookError) else ""
        message = message or f"cannot check the image of domain {domain.name}: {error!r}"
        # XML cannot hold control characters.
        text = "".join(character if character.isprintable() else " " for character in message)
        return replace_metadata(xml, [{"error": text}])
