"""The libvirt hook with hot-plugged disks, concurrent commands and slow programs."""

import gzip
import os
import shutil
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from integration.guest import build_boot_files
from integration.libvirt_host import get_libvirt_major_version, run_libvirt
from integration.test_migration import configure_second_host, wait_for_lines
from support.block_io import open_export
from support.etcd_gate import READ_PATH, EtcdGate
from support.polling import wait_until
from support.vhost_user import open_device

pytestmark = pytest.mark.root
VHOST_USER = ("--protocol", "vhost-user-blk")
REFUSED_RESTORE = "may have lost writes or changed"
UNPROVEN_IMAGE = "may precede the last write"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1)


@pytest.fixture
def second_command_line(cluster):
    return configure_second_host(cluster)


@pytest.fixture
def host(cluster, second_command_line):
    """Has the stopped domain `guest`, whose disk is `volume`."""
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    with run_libvirt(cluster) as libvirt_host:
        libvirt_host.define_empty_domain("guest", get_disk_xml(cluster, "volume"), True)
        yield libvirt_host


def get_disk_xml(cluster, name, *options):
    return cluster.run_command("volume", "libvirt-xml", name, *options)["libvirt_xml"]


def plug_new_volume(cluster, host, name, *options):
    cluster.run_command("volume", "create", name, "--size", "16M")
    attachment = cluster.run_command("volume", "attach", name, "--target", "vdb", *options)
    host.plug_disk("guest", attachment["libvirt_xml"])
    return attachment


def save_memory_and_write(host):
    """Returns the memory file of a snapshot, after which the guest has written."""
    memory_path = host.directory / "guest.memory"
    host.run_virsh("start", "guest")
    host.run_virsh(
        "snapshot-create-as", "guest", "--no-metadata", "--memspec", memory_path,
        "--diskspec", "vda,snapshot=no",
    )
    host.run_disk_command("guest", 0, "write -P 1 0 512")
    return memory_path


def copy_image(source_path, destination_path, is_compressed):
    """Compresses as libvirt does with the image format gzip."""
    image = bytearray(source_path.read_bytes())
    if is_compressed:
        stream_offset = 92 + struct.unpack_from("I", image, 20)[0]
        struct.pack_into("I", image, 28, 1)
        image[stream_offset:] = gzip.compress(image[stream_offset:])
    destination_path.write_bytes(image)
    return destination_path


def test_start_refuses_a_volume_that_another_domain_has_hot_plugged(cluster, host):
    host.run_virsh("start", "guest")
    attachment = plug_new_volume(cluster, host, "plugged", *VHOST_USER)
    for disk_xml in (get_disk_xml(cluster, "plugged", *VHOST_USER), attachment["libvirt_xml"]):
        host.try_virsh("undefine", "second")
        host.define_empty_domain("second", disk_xml, True)
        assert "in use by domain guest" in host.try_virsh("start", "second").stderr
    assert cluster.get_volume_status("plugged")["attachment_id"] == attachment["attachment_id"]


def test_hook_follows_a_hot_plugged_volume_with_a_dot(cluster, second_command_line, host):
    image_path = host.directory / "guest.save"
    host.run_virsh("start", "guest")
    attachment = plug_new_volume(cluster, host, "web1.data", *VHOST_USER)
    host.run_virsh("save", "guest", image_path)
    with open_device(attachment["socket_path"]) as driver:
        assert driver.run_request("write", 0, bytearray(512)) == 0
    assert "after this image" in host.try_virsh("restore", image_path).stderr

    host.run_virsh("start", "guest")
    host.plug_disk("guest", attachment["libvirt_xml"])
    with run_libvirt(second_command_line) as second:
        result = host.try_migration("guest", second)
        assert result.returncode == 0, result.stderr
        wait_until(lambda: cluster.get_volume_status("web1.data")["agent"] == "agent1", "it moves")


def test_restore_is_refused_after_a_rollback_between_its_check_and_its_attach(cluster, host):
    cluster.run_command("snapshot", "create", "volume@empty")
    host.run_virsh("start", "guest")
    host.run_disk_command("guest", 0, "write -P 1 0 512")
    host.run_virsh("managedsave", "guest")
    rollback = "firn snapshot rollback volume@empty --yes > /dev/null"
    host.wrap_program("firn", f'[ "$2" = attach ] && {rollback}')
    assert REFUSED_RESTORE in host.try_virsh("start", "guest").stderr
    assert cluster.get_volume_status("volume")["state"] == "detached"
    host.run_virsh("start", "guest", "--force-boot")


def test_restore_is_refused_while_the_agent_gives_no_status(cluster, host):
    host.run_virsh("undefine", "guest")
    host.define_empty_domain("guest", "")
    host.run_virsh("start", "guest")
    plug_new_volume(cluster, host, "plugged")
    host.run_virsh("managedsave", "guest")
    cluster.inject_fault("pause", "agent0")
    assert "cannot tell whether" in host.try_virsh("start", "guest").stderr
    cluster.inject_fault("resume", "agent0")
    wait_until(lambda: not cluster.get_volume_status("plugged")["status_error"], "it answers")
    host.run_virsh("start", "guest")


def test_copied_memory_file_is_refused_unless_its_guest_ended_with_a_save(host):
    memory_path = save_memory_and_write(host)
    host.run_virsh("destroy", "guest")
    copy_path = shutil.copyfile(memory_path, host.directory / "guest.copy")
    assert REFUSED_RESTORE in host.try_virsh("restore", copy_path).stderr


@pytest.mark.parametrize("is_compressed", [False, True])
def test_copied_memory_file_is_refused_after_a_write_in_a_later_second(host, is_compressed):
    memory_path = save_memory_and_write(host)
    time.sleep(1.1)
    host.run_disk_command("guest", 0, "write -P 2 0 512")
    host.run_virsh("save", "guest", save_path := host.directory / "guest.save")
    copy_path = copy_image(memory_path, host.directory / "guest.copy", is_compressed)
    assert UNPROVEN_IMAGE in host.try_virsh("restore", copy_path).stderr
    shutil.copystat(save_path, copy_image(save_path, copy_path, is_compressed))
    host.run_virsh("restore", copy_path)


@pytest.mark.backports
def test_copied_memory_file_is_refused_after_a_later_save(host):
    """K6. One copy follows the last write and precedes the save, and one follows the save."""
    memory_path = save_memory_and_write(host)
    early_path = shutil.copyfile(memory_path, host.directory / "early.copy")
    host.run_virsh("save", "guest", save_path := host.directory / "guest.save")
    late_path = shutil.copyfile(memory_path, host.directory / "late.copy")
    for path in (early_path, late_path):
        assert host.try_virsh("restore", path).returncode != 0
    host.run_virsh("restore", save_path)


@pytest.mark.backports
def test_memory_file_from_a_pipe_is_refused(host):
    memory_path = save_memory_and_write(host)
    host.run_virsh("save", "guest", host.directory / "guest.save")
    os.mkfifo(pipe_path := host.directory / "guest.pipe")
    with (
        pipe_path.open("r+b", buffering=0),  # Otherwise a second open() can wait for a writer.
        subprocess.Popen(["dd", f"if={memory_path}", f"of={pipe_path}", "status=none"]) as writer,
    ):
        result = host.try_virsh("restore", pipe_path)
        writer.kill()
    # libvirt 11 opens the image twice, and so fails before it calls the hook.
    expected_error = "from a regular file" if get_libvirt_major_version() < 11 else "image magic"
    assert expected_error in result.stderr


def test_save_after_an_offline_migration_detaches_the_volume(cluster, second_command_line, host):
    with run_libvirt(second_command_line) as second:
        host.run_virsh("start", "guest")
        host.run_disk_command("guest", 0, "write -P 1 0 512")
        host.run_virsh("migrate", "--offline", "--persistent", "guest", second.uri)
        host.run_virsh("managedsave", "guest")
        assert cluster.get_volume_status("volume")["state"] == "detached"
        host.run_virsh("start", "guest")


def test_save_right_after_a_start_names_the_attachment_although_the_hook_connects_late(host):
    host.intercept_libvirt_calls('[ "$1 $2" = "before open" ] && sleep 3')
    host.run_virsh("start guest; managedsave guest")
    host.run_virsh("start", "guest")


@pytest.mark.backports
def test_autostart_does_not_wait_for_libvirtd_and_records_the_attachment(cluster, host):
    """N412. The modification times of two files bound the start, without the probing of QEMU."""
    host.run_virsh("autostart", "guest")
    with run_libvirt(cluster, host) as rebooted:
        attach_time = (rebooted.directory / "run/firn-libvirt/volume.owner").stat().st_mtime
        launch_time = (rebooted.directory / "run/libvirt/qemu/guest.pid").stat().st_mtime
        assert launch_time - attach_time < 20  # The hook's timeout for a connection.
        attachment_id = cluster.get_volume_status("volume")["attachment_id"]
        wait_until(
            lambda: attachment_id in rebooted.try_virsh(
                "metadata", "guest", "urn:firn:attachments").stdout,
            "the metadata names the attachment",
        )


def test_service_resumes_a_guest_whose_disks_have_changed_since_its_start(cluster, host):
    def get_read_count():
        return int(host.run_virsh("domblkstat", "guest", "vdb").split()[2])

    host.run_virsh("start", "guest")
    plug_new_volume(cluster, host, "plugged")
    # Without an operating system, only the reset completes the removal.
    host.run_virsh("detach-disk", "guest", "vda", "--live")
    host.run_virsh("reset", "guest")
    wait_until(lambda: "vda" not in host.run_virsh("domblklist", "guest"), "the disk is removed")
    # The boot order of that reset may still have named the removed disk.
    host.run_virsh("reset", "guest")
    wait_until(get_read_count, "the firmware reads the boot sector")
    cluster.detach_volume("volume")
    read_count = get_read_count()
    cluster.kill_holders()
    cluster.terminate_process("agent0")
    host.run_virsh("reset", "guest")
    wait_until(lambda: "I/O error" in host.run_virsh("domstate", "--reason", "guest"), "it pauses")
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: get_read_count() > read_count, "the guest continues", 60)
    wait_until(lambda: host.run_virsh("domstate", "guest") == "running", "it resumes", 60)


@pytest.mark.parametrize("is_first_request_refused", [False, True])
def test_migration_completes_although_etcd_is_slow(
    cluster, second_command_line, host, is_first_request_refused
):
    host.run_virsh("undefine", "guest")
    host.define_empty_domain("guest", "")
    host.run_virsh("start", "guest")
    plug_new_volume(cluster, host, "plugged")
    gate = EtcdGate(cluster)
    with run_libvirt(second_command_line) as second, ThreadPoolExecutor() as executor:
        first_call = f"mkdir {host.directory}/called 2> /dev/null"
        host.wrap_program("firn", f"{first_call} && export FIRN_CONFIG={gate.config_path}")
        if is_first_request_refused:
            gate.close()
            migration = executor.submit(host.try_migration, "guest", second)
        else:
            with gate.hold_next(READ_PATH, holds_response=True, key="volumes/plugged") as hold:
                migration = executor.submit(host.try_migration, "guest", second)
                hold.wait_until_reached()
                time.sleep(0.6)
            migration.add_done_callback(lambda _: gate.close())
        assert migration.result().returncode == 0, migration.result().stderr
        wait_until(lambda: cluster.get_volume_status("plugged")["agent"] == "agent1", "it moves")


def test_detach_is_repeated_when_the_agent_returns(cluster, host):
    host.run_virsh("start", "guest")
    cluster.inject_fault("kill", "agent0")
    host.run_virsh("destroy", "guest")
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: cluster.get_volume_status("volume")["state"] == "detached", "it detaches")


def test_service_repeats_a_detach_after_an_unexpected_exception(cluster, host):
    host.run_virsh("start", "guest")
    cluster.inject_fault("kill", "agent0")
    host.run_virsh("destroy", "guest")
    marker_path = host.directory / "called"
    host.wrap_program("firn", f"mkdir {marker_path} 2> /dev/null && exit")  # It prints no JSON.
    wait_until(marker_path.exists, "the service runs the command")
    cluster.inject_fault("restart", "agent0")
    wait_until(
        lambda: cluster.get_volume_status("volume")["state"] == "detached", "it detaches", 60
    )


def test_save_after_a_failed_migration_detaches_the_volume(cluster, host):
    host.run_virsh("start", "guest")
    source_id = cluster.get_volume_status("volume")["attachment_id"]
    cluster.run_command(
        "volume", "attach", "volume", "--agent", "agent1", "--migrate-from", source_id
    )
    cluster.inject_fault("power-loss", "agent1")
    host.run_disk_command("guest", 0, "write -P 1 0 512")
    host.run_virsh("managedsave", "guest")
    assert cluster.get_volume_status("volume")["state"] == "detached"
    host.run_virsh("start", "guest")


def test_memory_file_of_a_snapshot_that_halts_its_guest_is_restored(host):
    memory_path = host.directory / "guest.memory"
    host.run_virsh("start", "guest")
    host.run_disk_command("guest", 0, "write -P 1 0 512")
    host.run_virsh(
        "snapshot-create-as", "guest", "--no-metadata", "--halt", "--memspec", memory_path,
        "--diskspec", "vda,snapshot=no",
    )
    host.run_virsh("restore", memory_path)


def test_service_pauses_a_guest_once_for_a_device_that_stays_silent(cluster, host):
    host.run_virsh("start", "guest")
    attachment = plug_new_volume(cluster, host, "plugged", *VHOST_USER)
    marker_path = Path(f"{attachment['socket_path']}.silent")
    marker_path.touch()  # The agent keeps it while the device has no driver.
    wait_until(lambda: not marker_path.exists(), "the service has handled the marker", 60)
    assert host.run_virsh("domstate", "guest") == "running"


@pytest.mark.parametrize("volume_name", ["plugged", "web1.data"])
def test_hot_plugged_vhost_user_disk_reconnects_after_an_agent_restart(cluster, host, volume_name):
    cluster.kill_holders()
    host.run_virsh("undefine", "guest")
    boot_files = build_boot_files(host.directory, "guest_blocks.sh")
    console_path = host.define_domain("guest", boot_files, "", True)
    host.run_virsh("start", "guest", "--paused")
    plug_new_volume(cluster, host, volume_name, *VHOST_USER)
    host.run_virsh("resume", "guest")
    wait_for_lines(console_path, "VERIFIED", 1)
    for _ in range(2):
        cluster.inject_fault("restart", "agent0")
        wait_for_lines(console_path, "VERIFIED", 3)
        assert cluster.get_volume_status(volume_name)["connection_count"] == 1
    host.run_virsh("managedsave", "guest")
    host.run_virsh("start", "guest")
    assert cluster.get_volume_status(volume_name)["connection_count"] == 1
    wait_for_lines(console_path, "VERIFIED", 3)
    assert "MISMATCH" not in console_path.read_text()


def test_domain_boots_after_it_has_lost_a_flush_of_one_of_its_volumes(cluster, host):
    cluster.run_command("volume", "create", "data", "--size", "16M")
    host.run_virsh("undefine", "guest")
    host.define_empty_domain(
        "guest", get_disk_xml(cluster, "volume") + get_disk_xml(cluster, "data", "--target", "vdb")
    )
    host.run_virsh("start", "guest")
    guest_ids = {cluster.get_volume_status(name)["guest"] for name in ("volume", "data")}
    assert guest_ids == {host.run_virsh("domuuid", "guest")}
    host.run_disk_command("guest", 1, "write -P 1 0 512")
    cluster.run_command("volume", "sync", "data")
    cluster.inject_faults("pause", cluster.server_names)
    host.run_disk_command("guest", 1, "write -f -P 2 0 512")
    cluster.inject_fault("kill", "agent0")
    cluster.inject_faults("restart", cluster.server_names)
    attachment = cluster.run_command("volume", "attach", "data", "--agent", "agent1", "--force")
    with open_export(attachment["uri"]) as handle:
        assert handle.pread(512, 0)[0] == 1
    cluster.detach_volume("data")
    host.run_virsh("destroy", "guest")
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: host.try_virsh("start", "guest").returncode == 0, "it starts", 60)
    host.run_disk_command("guest", 0, "write -P 3 0 512")
    assert cluster.get_volume_status("volume")["written_bytes"] > 0


def test_refused_start_does_not_complete_the_migration_of_another_domain(cluster, host):
    host.run_virsh("start", "guest")
    attachment = plug_new_volume(cluster, host, "plugged")
    host.define_empty_domain("second", attachment["libvirt_xml"])
    source_id = attachment["attachment_id"]
    cluster.run_command(
        "volume", "attach", "plugged", "--agent", "agent1", "--migrate-from", source_id
    )
    host.wrap_program("firn", f'echo "$@" >> {host.directory}/commands')
    (host.directory / "commands").touch()
    assert "in use by domain guest" in host.try_virsh("start", "second").stderr
    assert "detach" not in (host.directory / "commands").read_text()
