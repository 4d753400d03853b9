"""Makes a resume of a guest and its migration exclude each other, through etcd."""

import contextlib
import copy
import json
import time
from pathlib import Path
from typing import Iterator, TextIO

from firn_guests.domain_status import list_active_domains
from firn_guests.domain_xml import Domain, resolve_unnamed_disks
from firn_guests.links import LINK_DIRECTORY, get_link_path, lock_file, write_json
from firn_guests.monitor import run_monitor_command
from firn_guests.programs import run_volume_command
from firn_guests.steps import run_domain_steps

QUEUED_COMMAND_SECONDS_MAX = 35  # libvirtd fails a command that has waited 30 s for another job.


def get_block_path(uuid: str) -> Path:
    """That file lists the attachments of the domain whose migration may be blocked."""
    return LINK_DIRECTORY / f"{uuid}.blocked"


def lock_resumes(uuid: str) -> contextlib.AbstractContextManager[TextIO]:
    return lock_file(f"{uuid}.resuming")


def remove_blocks(uuid: str) -> None:
    """Requires lock_resumes(), which proves that no process can still send a resume."""
    if not (path := get_block_path(uuid)).exists():
        return
    record = json.loads(path.read_text())
    if record["may_have_queued_resume"]:
        for domain in list_active_domains():
            if domain.uuid == uuid:
                # libvirtd assigns its workers in order, so the resume has one after this call.
                run_monitor_command(domain, "query-status")
                time.sleep(QUEUED_COMMAND_SECONDS_MAX)
        write_json(path, {**record, "may_have_queued_resume": False})
    for volume_name, attachment_id in record["attachment_ids"].items():
        run_volume_command("unblock-migration", volume_name, "--attachment", attachment_id)
    path.unlink()


@contextlib.contextmanager
def block_migration(domain: Domain) -> Iterator[None]:
    """Fails if a migration has opened a volume of `domain`, and otherwise makes each one fail.

    The blocks outlast an exception and this process.
    """
    domain = copy.deepcopy(domain)  # Other threads read it.
    resolve_unnamed_disks(domain)
    attachment_ids = {
        disk.volume_name: Path(disk.socket_path or get_link_path(disk.volume_name)).resolve().stem
        for disk in domain.disks
    }

    def write_record(may_have_queued_resume: bool) -> None:
        write_json(get_block_path(domain.uuid), {
            "attachment_ids": attachment_ids, "may_have_queued_resume": may_have_queued_resume,
        })

    with lock_resumes(domain.uuid):
        # A delayed earlier removal could otherwise end a block that was still in place.
        remove_blocks(domain.uuid)
        write_record(False)
        for volume_name, attachment_id in attachment_ids.items():
            run_volume_command("block-migration", volume_name, "--attachment", attachment_id)
        write_record(True)
        yield
        write_record(False)
        remove_blocks(domain.uuid)


def remove_abandoned_blocks() -> None:
    def remove_domain_blocks(domain: Domain) -> None:
        with lock_resumes(domain.uuid):
            remove_blocks(domain.uuid)

    run_domain_steps(
        remove_domain_blocks, [Domain(uuid=path.stem) for path in LINK_DIRECTORY.glob("*.blocked")]
    )
