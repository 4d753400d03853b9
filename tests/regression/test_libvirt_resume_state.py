"""`firn-libvirt-resume` must not run a guest whose memory a migration has copied."""

import json
import runpy

import pytest

from support.command_line import REPOSITORY_DIRECTORY


@pytest.mark.parametrize("qemu_status", ["io-error", "postmigrate"])
def test_service_does_not_resume_the_source_of_a_completed_migration(qemu_status):
    """libvirt keeps the reason of the pause, and has no job once its client has disconnected."""
    module = runpy.run_path(str(REPOSITORY_DIRECTORY / "packaging/libvirt/firn_libvirt.py"))
    module["has_io_error"].__globals__.update(
        run_virsh=lambda *arguments: "paused (I/O error)",
        run_monitor_command=lambda domain, name: json.dumps({"status": qemu_status}),
    )
    assert module["has_io_error"](module["Domain"](), set()) == (qemu_status == "io-error")
