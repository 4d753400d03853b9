"""The operations for which libvirt calls the hook."""

import dataclasses
import sys
from pathlib import Path

from firn_guests.attachments import (
    attach_volume, check_socket_unused, detach_plugged_volume, detach_volume,
    release_plugged_volume, release_unplugged_link, repeat_failed_detach, sync_plugged_volume,
    wait_for_saved_flushes,
)
from firn_guests.domain_status import (
    OUTGOING_MIGRATION_JOB, SAVE_JOBS, find_other_user, is_active, read_status,
)
from firn_guests.domain_xml import (
    ANY_ATTACHMENT_ID, Disk, Domain, list_socket_paths, parse_domain, resolve_unnamed_disks,
)
from firn_guests.forgotten_domains import wait_for_release
from firn_guests.images import get_image_record_path, publish_save_records, queue_save_record
from firn_guests.links import (
    LINK_DIRECTORY, list_domain_owners, lock_volume, read_owner, update_owner, write_owner,
)
from firn_guests.live_metadata import record_attachments_later
from firn_guests.migration import (
    cancel_migration, check_socket_not_incoming, check_start, complete_migration,
    complete_queued_handovers, is_arriving_by_migration, open_incoming_volumes, queue_handover,
)
from firn_guests.programs import HookError
from firn_guests.restore import annotate_restore, attach_restored_volume


def record_stop(domain: Domain) -> None:
    """Only this hook can still read why the domain has stopped."""
    state, job = read_status(domain)
    owners = list_domain_owners(domain.uuid)
    if job.get("async") in SAVE_JOBS:
        queue_save_record(domain, job)
        for volume_name, owner in owners.items():
            update_owner(volume_name, owner, is_incoming=False)
    else:
        for volume_name, owner in owners.items():
            update_owner(volume_name, owner, has_ended_unsaved=True)
    get_image_record_path(domain).unlink(missing_ok=True)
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
    else:  # A reader never takes its volume with a write.
        for socket_path in domain.readonly_socket_paths:
            queue_handover(Path(socket_path))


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
        for path in list_socket_paths(domain):
            if path.parent != LINK_DIRECTORY:
                queue_handover(path)
    if domain.readonly_socket_paths:
        complete_queued_handovers()
    for disk in domain.disks:
        if disk.socket_path and not find_other_user(domain, disk.socket_path):
            release_plugged_volume(disk)
            try:
                if is_handover_complete:  # Otherwise etcd or the agent has just timed out.
                    sync_plugged_volume(disk)
            except HookError as error:
                errors.append(str(error))
    try:
        publish_save_records(domain.uuid)
    except HookError as error:
        errors.append(f"the save of domain {domain.name} is not recorded yet: {error}")
    if errors:
        raise HookError("; ".join(errors))


def prepare_volume(domain: Domain, disk: Disk) -> None:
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


def run_hook(operation: str, xml: bytes) -> None:
    domain = parse_domain(xml)
    if operation == "restore":
        sys.stdout.buffer.write(annotate_restore(domain, xml))
    elif operation == "migrate":
        wait_for_release(domain.uuid)
        sys.stdout.buffer.write(open_incoming_volumes(domain, xml))
    elif domain.restore_error:  # That start has no attachment to release.
        if operation == "prepare":
            raise HookError(domain.restore_error)
    elif operation == "prepare":
        resolve_unnamed_disks(domain)
        # After a lost flush, the guest can connect only if all earlier attachments have ended.
        for disk in domain.disks:
            repeat_failed_detach(disk.volume_name)
        for disk in domain.disks:
            prepare_volume(domain, disk)
        # The call waits in libvirt until the start ends, and so precedes a migration or a save.
        record_attachments_later(domain)
    elif operation == "started" and (domain.disks or list_domain_owners(domain.uuid)):
        check_start(domain)
        record_attachments_later(domain)  # The first call waits for 30 s at most.
    elif operation == "stopped" and is_active(domain):
        record_stop(domain)
    elif operation == "release":
        detach_volumes(domain)
