"""Attaches and detaches single volumes, behind a link or hot-plugged."""

import contextlib
import sys
import time
from typing import Any, Optional

from firn_guests.domain_status import find_other_user, list_active_domains
from firn_guests.domain_xml import Disk, Domain
from firn_guests.links import (
    Owner, get_link_path, get_owner_path, get_plugged_path, list_owners, lock_volume,
    make_in_use_error, read_owner, write_owner,
)
from firn_guests.programs import HookError, get_volume_status, run_volume_command

FLUSH_POLL_INTERVAL_SECONDS = 0.2
FLUSH_TIMEOUT_SECONDS = 5
SYNC_TIMEOUT_SECONDS = 30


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
        options = ["--migrate-from", source_id, "--provisional"]
    elif disk.is_vhost_user:
        options = ["--protocol", "vhost-user-blk"]
    else:
        options = ["--export-alias", volume_name]
    with lock_volume(volume_name):
        owner = read_owner(volume_name)
        if owner and owner.domain_uuid != domain.uuid:
            raise make_in_use_error(volume_name, owner)
        # A repeated attach returns the existing attachment, which may have another guest. An
        # incoming attachment has the guest of its source.
        status = None if source_id else run_volume_command("status", volume_name)
        existing_id = status["attachment_id"] if status and status["state"] == "attached" else None
        if status and not existing_id:
            options += ["--guest", domain.uuid]
        attachment = run_volume_command("attach", volume_name, *options)
        if existing_id and attachment["attachment_id"] != existing_id:  # The agent took it over.
            attachment = run_volume_command("attach", volume_name, *options, "--guest", domain.uuid)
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
        status = run_volume_command("status", volume_name)
        if status.get("incoming_attachment_id") == owner.attachment_id and not owner.is_incoming:
            raise HookError(
                f"domain {owner.domain_name} was saved before volume {volume_name} left agent "
                f"{status['agent']}; end the domain there, or give up the saved memory with `firn "
                f"volume cancel-migration {volume_name} --attachment {owner.attachment_id}`"
            )
        # A lost attachment stays visible to the operator. In any other state, only the detach
        # notices that etcd is outdated.
        if (status["state"], status["attachment_id"]) != ("lost", owner.attachment_id):
            if not owner.has_ended_unsaved:
                check_flushes_saved(status, owner.attachment_id)
            options = ["--no-restore"] if owner.has_ended_unsaved else []
            run_volume_command("detach", volume_name, "--attachment", owner.attachment_id, *options)
        get_owner_path(volume_name).unlink()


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


def repeat_failed_detaches() -> None:
    for volume_name in list_owners():
        try:
            repeat_failed_detach(volume_name)
        except HookError as error:
            print(f"volume {volume_name} may still be attached: {error}", file=sys.stderr)
