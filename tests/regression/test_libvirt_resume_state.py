"""`firn-libvirt-resume` must not run a guest whose memory a migration has copied."""

import contextlib
import json

import pytest

from firn_guests import resume
from firn_guests.domain_status import OUTGOING_MIGRATION_JOB
from firn_guests.domain_xml import Domain


def replace_functions(monkeypatch, module, **functions):
    for name, function in functions.items():
        monkeypatch.setattr(module, name, function)


@pytest.mark.parametrize("qemu_status", ["io-error", "postmigrate"])
def test_service_does_not_resume_the_source_of_a_completed_migration(monkeypatch, qemu_status):
    """libvirt keeps the reason of the pause, and has no job once its client has disconnected."""
    replace_functions(
        monkeypatch, resume,
        run_virsh=lambda *arguments: "paused (I/O error)",
        run_monitor_command=lambda domain, name: json.dumps({"status": qemu_status}),
    )
    assert resume.has_io_error(Domain(), set()) == (qemu_status == "io-error")


@pytest.mark.parametrize("first_command_of_migration", [None, "domstate"])
def test_service_queues_no_resume_behind_a_migration(monkeypatch, first_command_of_migration):
    """libvirt executes `virsh resume` only when a running migration has ended."""
    job = {}
    jobs_at_resume = []

    def run_virsh(command, *arguments, descriptors=()):
        if command == first_command_of_migration:
            job["async"] = OUTGOING_MIGRATION_JOB
        if command == "resume":
            jobs_at_resume.append(dict(job))
        return {"list": "guest", "domstate": "paused (I/O error)"}.get(command, "")

    replace_functions(
        monkeypatch, resume,
        run_virsh=run_virsh,
        run_monitor_command=lambda domain, name: json.dumps({"status": "io-error"}),
        run_domain_steps=lambda step, domains: list(map(step, domains)),
        list_started_domains=lambda: [Domain(uuid="guest", nbd_paths=["socket"])],
        read_status=lambda domain: ("paused", job),
        block_migration=contextlib.nullcontext,
        is_listening=lambda path: True,
        is_monitor_occupied=lambda domain: False,
    )
    resume.resume_guests(set())
    assert jobs_at_resume == ([] if first_command_of_migration else [{}])
