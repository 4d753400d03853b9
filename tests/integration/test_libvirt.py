"""A database guest under libvirt, with the hook of packaging/libvirt."""

import time
from pathlib import Path

import pytest

from integration.guest_database import (
    DatabaseConsole, build_database_guest, check_file_system, import_file_system,
)
from integration.libvirt_host import admit_qemu_group, run_libvirt
from support.polling import wait_until
from support.units import GIB

pytestmark = pytest.mark.root


@pytest.mark.backports
def test_hook_follows_the_life_cycle_of_a_domain(cluster):
    admit_qemu_group(Path(cluster.attach_new_volume("probe", "1M")["socket_path"]).parent)
    with run_libvirt(cluster) as host:
        import_file_system(cluster, "volume", host.directory)
        boot_files = build_database_guest(host.directory)
        disk_xml = cluster.run_command("volume", "libvirt-xml", "volume")["libvirt_xml"]
        console = DatabaseConsole(host.define_domain("guest", boot_files, disk_xml))
        host.define_domain("duplicate", boot_files, disk_xml)

        def get_attachment_id():
            return cluster.get_volume_status("volume")["attachment_id"]

        host.run_virsh("start", "guest")
        assert console.wait_for_recovery(0) == 0
        assert "<label>+65534:+65534</label>" in host.run_virsh("dumpxml", "guest")
        first_id = get_attachment_id()
        assert "in use by domain guest" in host.try_virsh("start", "duplicate").stderr

        cluster.inject_fault("restart", "agent0")
        console.wait_for_commits()
        cluster.run_command("volume", "resize", "volume", "--size", "1G", "--reconnect")
        console.wait_for_commits()
        host.run_virsh("blockresize", "guest", "vda", "1G")
        assert str(GIB) in host.run_virsh("domblkinfo", "guest", "vda")

        attachment = cluster.run_command("volume", "attach", "probe", "--target", "vdb")
        (host.directory / "disk.xml").write_text(attachment["libvirt_xml"])
        host.run_virsh("attach-device", "guest", host.directory / "disk.xml", "--live")
        assert cluster.get_volume_status("probe")["connection_count"] == 1
        host.run_virsh("detach-disk", "guest", "vdb", "--live")
        cluster.detach_volume("probe")

        # A reboot keeps the QEMU process and the attachment.
        committed_count = console.wait_for_commits()
        host.run_virsh("reset", "guest")
        assert console.wait_for_recovery(1) >= committed_count
        assert get_attachment_id() == first_id

        console.wait_for_commits()
        host.run_virsh("destroy", "guest")
        committed_count = console.get_committed_count()
        assert cluster.get_volume_status("volume")["state"] == "detached"
        host.run_virsh("start", "guest")
        assert console.wait_for_recovery(2) >= committed_count
        assert get_attachment_id() not in (None, first_id)

        console.wait_for_commits()
        host.run_virsh("managedsave", "guest")
        host.run_virsh("start", "guest")

        # After a lost attachment the guest stays paused, although the alias is served again.
        saved_count = console.wait_for_commits()
        cluster.run_command("volume", "sync", "volume")
        cluster.inject_fault("power-loss", "agent0")
        cluster.inject_fault("restart", "agent0")
        successor = cluster.run_command("volume", "attach", "volume", "--export-alias", "volume")
        wait_until(lambda: host.run_virsh("domstate", "guest") == "paused", "the guest pauses")
        host.run_virsh("resume", "guest")
        time.sleep(2)
        assert cluster.get_volume_status("volume")["written_bytes"] == 0
        host.run_virsh("destroy", "guest")
        assert get_attachment_id() == successor["attachment_id"]
        host.run_virsh("start", "guest")
        assert console.wait_for_recovery(3) >= saved_count

        host.run_virsh("managedsave", "guest")
        cluster.run_command("volume", "attach", "volume")
        cluster.inject_fault("power-loss", "agent0")
        cluster.inject_fault("restart", "agent0")
        wait_until(lambda: cluster.get_volume_status("volume")["state"] == "lost", "it is lost")
        assert "may have lost writes" in host.try_virsh("start", "guest").stderr
        check_file_system(cluster, "volume", host.directory)
