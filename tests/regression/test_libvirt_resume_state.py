"""`firn-libvirt-resume` must not run a guest whose memory a migration has copied."""

import contextlib
from types import SimpleNamespace

import libvirt
import pytest

from firn_guests import resume
from firn_guests.domain_status import OUTGOING_MIGRATION_JOB
from firn_guests.domain_xml import Domain

IO_ERROR_STATE = [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_IOERROR]


def replace_functions(monkeypatch, module, **functions):
    for name, function in functions.items():
        monkeypatch.setattr(module, name, function)


def make_opener(**methods):
    """Returns a replacement for open_domain() or open_connection()."""
    return lambda *arguments: contextlib.nullcontext(SimpleNamespace(**methods))


@pytest.mark.parametrize("qemu_status", ["io-error", "postmigrate"])
def test_service_does_not_resume_the_source_of_a_completed_migration(monkeypatch, qemu_status):
    """libvirt keeps the reason of the pause, and has no job once its client has disconnected."""
    replace_functions(
        monkeypatch, resume,
        open_domain=make_opener(state=lambda: IO_ERROR_STATE),
        run_monitor_command=lambda domain, name: {"status": qemu_status},
    )
    assert resume.has_io_error(Domain(), set()) == (qemu_status == "io-error")


@pytest.mark.parametrize("reason,is_resumed", [
    (libvirt.VIR_DOMAIN_PAUSED_UNKNOWN, True), (libvirt.VIR_DOMAIN_PAUSED_USER, False),
])
def test_service_asks_qemu_again_after_a_pause_without_a_reason(monkeypatch, reason, is_resumed):
    """N1000. The service has seen this domain run."""
    replace_functions(
        monkeypatch, resume,
        open_domain=make_opener(state=lambda: [libvirt.VIR_DOMAIN_PAUSED, reason]),
        run_monitor_command=lambda domain, name: {"status": "io-error"},
    )
    domain = Domain(uuid="guest", runtime_id="1", nbd_paths=["socket"])
    assert resume.has_io_error(domain, {("guest", "1")}) == is_resumed


@pytest.mark.parametrize("starts_migration", [False, True])
def test_service_queues_no_resume_behind_a_migration(monkeypatch, starts_migration):
    """libvirt executes a resume only when a running migration has ended."""
    job = {}
    jobs_at_resume = []

    def get_state():
        if starts_migration:
            job["async"] = OUTGOING_MIGRATION_JOB
        return IO_ERROR_STATE

    replace_functions(
        monkeypatch, resume,
        open_domain=make_opener(state=get_state),
        open_domain_for_monitor=make_opener(resume=lambda: jobs_at_resume.append(dict(job))),
        open_connection=make_opener(
            listAllDomains=lambda flags: [SimpleNamespace(UUIDString=lambda: "guest")]
        ),
        run_monitor_command=lambda domain, name: {"status": "io-error"},
        run_domain_steps=lambda step, domains: list(map(step, domains)),
        list_started_domains=lambda: [Domain(uuid="guest", nbd_paths=["socket"])],
        read_status=lambda domain: ("paused", job),
        block_migration=contextlib.nullcontext,
        is_listening=lambda path: True,
        is_monitor_occupied=lambda domain: False,
    )
    resume.resume_guests(set())
    assert jobs_at_resume == ([] if starts_migration else [{}])
