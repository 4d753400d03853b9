"""Volumes that outlive a QEMU process or its disk, a blocked monitor and a failed save."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest

from integration.libvirt_host import run_libvirt
from integration.test_migration import configure_second_host
from regression.test_libvirt_hook import get_disk_xml, plug_new_volume
from regression.test_libvirt_service import cause_io_error
from support.block_io import open_export
from support.polling import wait_until

pytestmark = pytest.mark.root


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    configure_second_host(cluster)
    return cluster


@pytest.fixture
def host(cluster):
    with run_libvirt(cluster) as libvirt_host:
        yield libvirt_host


def start_with_plugged_volume(cluster, host):
    host.define_empty_domain("guest", "")
    host.run_virsh("start", "guest")
    return plug_new_volume(cluster, host, "plugged")


def start_with_own_volume(cluster, host, name):
    cluster.run_command("volume", "create", name, "--size", "16M")
    host.define_empty_domain(name, get_disk_xml(cluster, name))
    host.run_virsh("start", name)
    wait_until(
        lambda: int(host.run_virsh("domblkstat", name, "vda").split()[2]), "the firmware reads"
    )


def test_restore_is_refused_until_a_hot_plugged_volume_has_saved_its_writes(cluster, host):
    start_with_plugged_volume(cluster, host)
    # Replaces the value of --timeout.
    host.wrap_program("firn", '[ "$2" = sync ] && exec firn $1 $2 $3 $4 $5 $6 $7 1s')
    cluster.inject_faults(
        "stall", [f"{name}/disk0" for name in cluster.server_names], "--seconds", 600
    )
    host.run_disk_command("guest", 1, "write -P 1 0 512")
    host.run_virsh("managedsave", "guest")
    assert "volume plugged may have unsaved writes" in host.try_virsh("start", "guest").stderr
    cluster.inject_faults("restart", cluster.server_names)
    host.wrap_program("firn", "")
    host.run_virsh("start", "guest")
    assert "vdb" in host.run_virsh("domblklist", "guest")
    assert cluster.get_volume_status("plugged")["undurable_bytes"] == 0


@pytest.mark.parametrize("is_hot_plugged,state,message", [
    (False, "unsaved", "has flushed another volume"),
    (True, "unsaved", "has flushed another volume"),
    (True, "lost", "may have lost writes"),
])
def test_restore_is_refused_unless_the_flushes_of_closed_volumes_are_saved(
    cluster, host, is_hot_plugged, state, message
):
    """A wrapper reports `state`, because QEMU unplugs a disk only in the first 2 s of a stall."""
    if is_hot_plugged:
        start_with_plugged_volume(cluster, host)
    else:
        start_with_own_volume(cluster, host, "guest")
    host.wrap_program(
        "firn", f"""[ "$2" = status ] && {{ firn "$@" | sed 's/"saved"/"{state}"/'; exit; }}"""
    )
    host.run_virsh("managedsave", "guest")
    assert message in host.try_virsh("start", "guest").stderr
    (host.directory / "bin/firn").unlink()
    host.run_virsh("start", "guest")
    assert "restored" in host.run_virsh("domstate", "--reason", "guest")


def test_guest_with_an_unwritten_hot_plugged_volume_is_restored_after_an_agent_crash(cluster, host):
    start_with_plugged_volume(cluster, host)
    host.run_virsh("managedsave", "guest")
    cluster.inject_fault("restart", "agent0")
    cluster.run_command("volume", "sync", "plugged")
    host.run_virsh("start", "guest")


def test_start_replaces_an_unused_attachment_that_was_hot_plugged(cluster, host):
    attachment = start_with_plugged_volume(cluster, host)
    host.run_virsh("destroy", "guest")
    host.run_virsh("undefine", "guest")
    host.define_empty_domain("guest", get_disk_xml(cluster, "plugged"))
    with open_export(attachment["uri"]) as handle:
        assert host.try_virsh("start", "guest").returncode != 0
        assert handle.pread(512, 0) == bytes(512)
    host.run_virsh("start", "guest")


def test_another_domain_starts_with_a_volume_that_was_unplugged_and_detached(cluster, host):
    def is_disk_removed():
        # The call times out while the disk's final flush waits for <reconnect>.
        result = host.try_virsh("domblklist", "first")
        return result.returncode == 0 and "vda" not in result.stdout

    start_with_own_volume(cluster, host, "first")
    host.define_empty_domain("second", get_disk_xml(cluster, "first"))
    cluster.run_command("volume", "detach", "first", "--force")
    assert "in use by domain first" in host.try_virsh("start", "second").stderr
    # Without an operating system, only the reset completes the removal.
    host.run_virsh("detach-disk", "first", "vda", "--live")
    host.run_virsh("reset", "first")
    wait_until(is_disk_removed, "the disk is removed")
    host.run_virsh("start", "second")
    host.run_virsh("destroy", "first")
    assert cluster.get_volume_status("first")["connection_count"] == 1


def find_qemu_process_id(uuid):
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"-uuid\0{uuid}".encode() in (path / "cmdline").read_bytes():
                return int(path.name)
    raise LookupError(f"no QEMU process has uuid={uuid}")


def test_service_resumes_a_guest_while_the_monitor_of_another_blocks(cluster, host):
    def has_io_error(name):
        return "I/O error" in host.run_virsh("domstate", "--reason", name)

    for name in ("first", "second"):
        start_with_own_volume(cluster, host, name)
    cluster.inject_fault("kill", "agent0")
    host.run_virsh("reset first; reset second")
    wait_until(lambda: has_io_error("first") and has_io_error("second"), "both pause")
    # The service lists the domains in this order.
    blocked_name, other_name = (path.stem for path in host.directory.glob("run/libvirt/qemu/*.xml"))
    os.kill(find_qemu_process_id(host.run_virsh("domuuid", blocked_name)), signal.SIGSTOP)
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: host.run_virsh("domstate", other_name) == "running", "it resumes", 60)


def test_blocked_monitors_leave_a_worker_of_libvirtd(cluster):
    """N301"""
    names = ("first", "second")
    with run_libvirt(cluster, daemon_config="min_workers = 2\nmax_workers = 2\n") as host:
        def count_blocked_monitors():
            return sum("occupied" in host.run_virsh("domcontrol", name) for name in names)

        for name in names:
            start_with_own_volume(cluster, host, name)
        cluster.inject_fault("kill", "agent0")
        host.run_virsh("reset first; reset second")
        wait_until(lambda: all("I/O error" in host.run_virsh("domstate", "--reason", name)
                               for name in names), "both pause")
        process_ids = [find_qemu_process_id(host.run_virsh("domuuid", name)) for name in names]
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        cluster.inject_fault("restart", "agent0")
        wait_until(count_blocked_monitors, "the service calls a monitor")
        time.sleep(5)  # The service makes several further passes.
        assert count_blocked_monitors() == 1
        host.run_virsh("capabilities")  # Unlike the calls above, it needs an ordinary worker.
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
        wait_until(lambda: all(host.run_virsh("domstate", name) == "running" for name in names),
                   "both resume", 60)


@pytest.mark.backports
def test_service_resumes_a_guest_whose_save_failed_while_its_agent_was_down(cluster, host):
    start_with_own_volume(cluster, host, "guest")
    cause_io_error(cluster, host)
    assert host.try_virsh("managedsave", "guest").returncode != 0
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: host.run_virsh("domstate", "guest") == "running", "it resumes", 60)
