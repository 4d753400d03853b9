"""N1522. The guard's reply in states that libvirt passes quickly, or that need post-copy."""

import pytest

from firn_guests import domain_status, handover_guard
from firn_guests.domain_xml import Domain


@pytest.mark.parametrize("state, reason, job_name, phase, is_approved", [
    ("paused", "migration", "migration out", "perform3_done", True),
    ("paused", "migration", "migration out", "confirm3", True),
    ("paused", "user", "migration out", "perform3_done", True),
    ("paused", "post-copy", "migration out", "perform3", True),
    ("paused", "post-copy failed", "migration out", "postcopy_failed", True),
    ("paused", "migration", "migration out", "confirm3_cancelled", False),
    ("paused", "migration", "snapshot", "", False),
    ("running", "migration canceled", "migration out", "begin3", False),
    ("running", "unpaused", "migration out", "perform3", False),
])
def test_guard_follows_the_job(monkeypatch, tmp_path, state, reason, job_name, phase, is_approved):
    monkeypatch.setattr(domain_status, "STATUS_DIRECTORY", tmp_path)
    (tmp_path / "guest.xml").write_text(
        f"<domstatus state='{state}' reason='{reason}'>"
        f"<job type='none' async='{job_name}' phase='{phase}'/></domstatus>"
    )
    assert handover_guard.is_stopped_for_migration(Domain("guest")) == is_approved
    assert not handover_guard.get_resume_reason(Domain("guest"))
