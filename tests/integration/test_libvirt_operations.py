"""libvirt operations that carry a guest's memory to another QEMU process."""

import re
import shutil

import pytest

from integration.libvirt_host import run_libvirt
from integration.test_migration import configure_second_host
from support.block_io import open_export
from support.polling import wait_until

pytestmark = pytest.mark.root
REFUSED_RESTORE = "may have lost writes or changed"


@pytest.fixture
def second_command_line(cluster):
    return configure_second_host(cluster)


@pytest.fixture
def host(cluster, second_command_line):
    """Has the stopped domain `guest`, whose disk is `volume`."""
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    with run_libvirt(cluster) as libvirt_host:
        disk_xml = cluster.run_command("volume", "libvirt-xml", "volume")["libvirt_xml"]
        libvirt_host.define_empty_domain("guest", disk_xml)
        yield libvirt_host


def read_first_byte(cluster, volume_name):
    with open_export(cluster.run_command("volume", "attach", volume_name)["uri"]) as handle:
        value = handle.pread(512, 0)[0]
    cluster.detach_volume(volume_name)
    return value


def test_restore_requires_the_content_that_the_guest_last_saw(cluster, host):
    image_path = host.directory / "guest.save"

    def save_new_guest():
        host.run_virsh("start", "guest")
        host.run_disk_command("guest", 0, "write -P 1 0 512")
        host.run_virsh("save", "guest", image_path)

    def assert_restore_refused():
        assert REFUSED_RESTORE in host.try_virsh("restore", image_path).stderr

    # Reading changes nothing, and neither does a restored guest until it writes.
    save_new_guest()
    assert read_first_byte(cluster, "volume") == 1
    cluster.run_command("snapshot", "create", "volume@saved")
    host.run_virsh("restore", image_path)
    host.run_virsh("destroy", "guest")
    host.run_virsh("restore", image_path)
    host.run_disk_command("guest", 0, "write -P 2 0 512")
    host.run_virsh("destroy", "guest")
    assert_restore_refused()

    save_new_guest()
    cluster.run_command("snapshot", "rollback", "volume@saved", "--yes")
    assert_restore_refused()

    # The evacuation leaves the volume detached, and not lost.
    save_new_guest()
    cluster.run_command("volume", "attach", "volume")
    cluster.inject_fault("power-loss", "agent0")
    cluster.run_command("agent", "evacuate", "agent0", "--yes")
    cluster.inject_fault("restart", "agent0")
    assert cluster.get_volume_status("volume")["state"] == "detached"
    assert_restore_refused()

    attachment_id = re.findall(r'id="(\w+)"', host.run_virsh("save-image-dumpxml", image_path))[0]
    xml_path = host.directory / "saved.xml"
    xml_path.write_text(
        host.run_virsh("save-image-dumpxml", image_path).replace(attachment_id, "any")
    )
    host.run_virsh("restore", image_path, "--xml", xml_path)


@pytest.mark.backports
def test_memory_file_of_a_snapshot_is_refused_after_a_later_write(second_command_line, host):
    memory_path, image_path = host.directory / "guest.memory", host.directory / "guest.save"
    host.run_virsh("start", "guest")
    host.run_virsh(
        "snapshot-create-as", "guest", "--no-metadata", "--memspec", memory_path,
        "--diskspec", "vda,snapshot=no",
    )
    host.run_disk_command("guest", 0, "write -P 1 0 512")
    host.run_virsh("save", "guest", image_path)
    assert "after this image" in host.try_virsh("restore", memory_path).stderr
    with run_libvirt(second_command_line) as second:
        memory_copy, image_copy = (
            shutil.copy2(path, second.directory) for path in (memory_path, image_path)
        )
        assert "after this image" in second.try_virsh("restore", memory_copy).stderr
        second.run_virsh("restore", image_copy)
        second.run_virsh("destroy", "guest")
    host.run_virsh("restore", image_path)


@pytest.mark.backports
def test_migrations_leave_the_volumes_with_the_running_guest(cluster, second_command_line, host):
    def get_agents(volume_name):
        status = cluster.get_volume_status(volume_name)
        return status["agent"], status["incoming_agent"]

    with run_libvirt(second_command_line) as second:
        host.run_virsh("migrate", "--offline", "--persistent", "guest", second.uri)
        assert get_agents("volume") == (None, None)
        host.run_virsh("start", "guest")
        result = host.try_migration("guest", second, "--copy-storage-all")
        assert "migrate without --copy-storage-all" in result.stderr
        assert get_agents("volume") == ("agent0", None)

        # libvirt calls only the `migrate` hook, with the XML of the running guest.
        host.run_virsh("migrate", "--offline", "--persistent", "guest", second.uri)
        assert second.try_virsh("start", "guest").returncode != 0
        assert get_agents("volume") == ("agent0", None)

        cluster.run_command("volume", "create", "plugged", "--size", "16M")
        attachment = cluster.run_command("volume", "attach", "plugged", "--target", "vdb")
        (host.directory / "disk.xml").write_text(attachment["libvirt_xml"])
        host.run_virsh("attach-device", "guest", host.directory / "disk.xml", "--live")
        host.run_disk_command("guest", 0, "write -P 1 0 512")
        result = host.try_migration("guest", second)
        assert result.returncode == 0, result.stderr
        for volume_name in ("volume", "plugged"):
            wait_until(lambda: get_agents(volume_name) == ("agent1", None), "the source detaches")

        second.run_virsh("managedsave", "guest")
        second.run_virsh("start", "guest")
        second.run_disk_command("guest", 1, "write -P 2 0 512")
        assert cluster.get_volume_status("volume")["multi_volume_client"]

        # Without its attachment, the guest must not continue on a new one.
        cluster.run_command("volume", "detach", "volume", "--force")
        assert "no live attachment" in second.try_migration("guest", host).stderr
        second.run_virsh("destroy", "guest")
        assert [read_first_byte(cluster, name) for name in ("volume", "plugged")] == [1, 2]
