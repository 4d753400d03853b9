"""`firn-libvirt-resume` must not run a guest whose memory a migration has copied."""

import json
import runpy

import pytest

from support.command_line import REPOSITORY_DIRECTORY
from support.known_bugs import check_promise, mark_known_bug


@pytest.mark.parametrize("qemu_status", ["io-error", "postmigrate"])
def test_service_does_not_resume_the_source_of_a_completed_migration(qemu_status):
    """libvirt keeps the reason of the pause, and has no job once its client has disconnected."""
    module = runpy.run_path(str(REPOSITORY_DIRECTORY / "packaging/libvirt/firn_libvirt.py"))
    module["has_io_error"].__globals__.update(
        run_virsh=lambda *arguments: "paused (I/O error)",
        run_monitor_command=lambda domain, name: json.dumps({"status": qemu_status}),
    )
    assert module["has_io_error"](module["Domain"](), set()) == (qemu_status == "io-error")


@pytest.mark.parametrize("first_command_of_migration", [
    None, "domstate", pytest.param("resume", marks=mark_known_bug("N257", is_deterministic=True)),
])
def test_service_queues_no_resume_behind_a_migration(first_command_of_migration):
    """libvirt executes `virsh resume` only when a running migration has ended."""
    module = runpy.run_path(str(REPOSITORY_DIRECTORY / "packaging/libvirt/firn_libvirt.py"))
    job = {}
    jobs_at_resume = []

    def run_virsh(command, *arguments):
        if command == first_command_of_migration:
            job["async"] = module["OUTGOING_MIGRATION_JOB"]
        if command == "resume":
            jobs_at_resume.append(dict(job))
        return {"list": "guest", "domstate": "paused (I/O error)"}.get(command, "")

    module["resume_guests"].__globals__.update(
        run_virsh=run_virsh,
        run_monitor_command=lambda domain, name: json.dumps({"status": "io-error"}),
        run_domain_steps=lambda step, domains: list(map(step, domains)),
        list_started_domains=lambda: [module["Domain"](uuid="guest", nbd_paths=["socket"])],
        read_status=lambda domain: ("paused", job),
        is_listening=lambda path: True,
    )
    module["resume_guests"](set())
    expected = [] if first_command_of_migration else [{}]
    check_promise(jobs_at_resume == expected, f"{jobs_at_resume=}")
