"""Attaches the Firn volumes of a libvirt domain when it starts, and detaches them when it stops.

libvirt runs this program as /etc/libvirt/hooks/qemu.d/firn, with the domain XML on stdin. A hook
cannot change the XML at a start, so each disk names the constant path LINK_DIRECTORY/VOLUME.sock,
a symbolic link to the socket of one attachment. The link never changes while its QEMU process
lives: after a lost attachment it dangles, and the guest cannot reach the rolled-back volume.

The metadata of a running domain names its attachments, so that the destination of a migration can
continue exactly those, and a restore can check that the volumes are as the guest left them. See
docs/migration.md.

`firn-libvirt resume-guests` runs as a service. `firn-libvirt record-attachments DOMAIN_UUID` writes
the metadata of a running domain again. See docs/guests.md.
"""

import functools
import sys
import threading

from firn_guests.attachments import repeat_failed_detaches
from firn_guests.forgotten_domains import release_forgotten_domains
from firn_guests.handover_guard import HandoverGuards, cancel_failed_migrations
from firn_guests.hook import run_hook
from firn_guests.images import publish_save_records, record_image_paths
from firn_guests.live_metadata import record_attachments
from firn_guests.migration import cancel_unprepared_later, complete_queued_handovers
from firn_guests.migration_blocks import remove_abandoned_blocks
from firn_guests.programs import HookError
from firn_guests.reconnection import (
    abort_disconnected_migrations, destroy_outdated_guests, reconnect_devices, reconnect_nbd_disks,
)
from firn_guests.resume import resume_guests
from firn_guests.steps import repeat_step

RESUME_INTERVAL_SECONDS = 1
DETACH_RETRY_INTERVAL_SECONDS = 5
GUARD_INTERVAL_SECONDS = 0.5


def main(arguments: list[str]) -> int:
    if arguments == ["resume-guests"]:
        guards = HandoverGuards()
        # A step can wait for an agent or for a blocked QEMU, which must not delay the others.
        for step_and_interval in (
            (guards.update_sockets, GUARD_INTERVAL_SECONDS),
            (guards.answer_queries, 0),
            (functools.partial(cancel_failed_migrations, {}), GUARD_INTERVAL_SECONDS),
            (repeat_failed_detaches, DETACH_RETRY_INTERVAL_SECONDS),
            (complete_queued_handovers, DETACH_RETRY_INTERVAL_SECONDS),
            (publish_save_records, DETACH_RETRY_INTERVAL_SECONDS),
            (record_image_paths, RESUME_INTERVAL_SECONDS),
            (remove_abandoned_blocks, RESUME_INTERVAL_SECONDS),
            (destroy_outdated_guests, RESUME_INTERVAL_SECONDS),
            (release_forgotten_domains, RESUME_INTERVAL_SECONDS),
            (abort_disconnected_migrations, RESUME_INTERVAL_SECONDS),
            (reconnect_devices, 0),
            (reconnect_nbd_disks, RESUME_INTERVAL_SECONDS),
        ):
            threading.Thread(target=repeat_step, args=step_and_interval, daemon=True).start()
        repeat_step(functools.partial(resume_guests, set()), RESUME_INTERVAL_SECONDS)
    try:
        if len(arguments) == 2 and arguments[0] == "record-attachments":
            record_attachments(arguments[1])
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
