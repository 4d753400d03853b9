"""A restore needs evidence that its image follows the last write, and a refusal loses nothing."""

import os
import shutil
import time

import pytest

from integration.libvirt_host import run_libvirt
from integration.test_migration import configure_second_host
from regression.test_libvirt_hook import (
    UNPROVEN_IMAGE, get_disk_xml, plug_new_volume, save_memory_and_write,
)
from support.known_bugs import check_promise, mark_known_bug
from support.polling import wait_until

pytestmark = pytest.mark.root


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    configure_second_host(cluster)
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    return cluster


@pytest.fixture
def host(cluster):
    with run_libvirt(cluster) as libvirt_host:
        libvirt_host.define_empty_domain("guest", get_disk_xml(cluster, "volume"))
        yield libvirt_host


def start_and_write(host):
    host.run_virsh("start", "guest")
    host.run_disk_command("guest", 0, "write -P 1 0 512")


@pytest.mark.parametrize("script,message", [
    (r"printf 'etcd <is>\033 down' >&2; exit 1", "etcd <is>  down"),
    ("exit 0", "cannot check the image"),  # It prints no JSON.
])
@pytest.mark.backports
def test_refused_restore_keeps_the_managed_image(host, script, message):
    """N501. libvirt 11.3 deletes the image if the `restore` hook fails, instead of `prepare`."""
    start_and_write(host)
    host.run_virsh("managedsave", "guest")
    host.wrap_program("firn", script)
    error_text = host.try_virsh("start", "guest").stderr
    assert "prepare begin" in error_text and message in error_text
    host.wrap_program("firn", "")
    host.run_virsh("start", "guest")
    assert host.run_virsh("domstate", "--reason", "guest") == "running (restored)"


def test_domain_boots_after_a_refused_restore(host):
    memory_path = save_memory_and_write(host)
    host.run_virsh("destroy", "guest")
    assert "prepare begin" in host.try_virsh("restore", memory_path).stderr
    host.run_virsh("start", "guest")


def test_copied_memory_file_is_refused_for_a_hot_plugged_volume(cluster, host):
    """K6. That attachment outlives its guest."""
    host.run_virsh("undefine", "guest")
    host.define_empty_domain("guest", "")
    host.run_virsh("start", "guest")
    plug_new_volume(cluster, host, "plugged")
    memory_path = host.directory / "guest.memory"
    host.run_virsh(
        "snapshot-create-as", "guest", "--no-metadata", "--memspec", memory_path,
        "--diskspec", "vdb,snapshot=no",
    )
    host.run_disk_command("guest", 1, "write -P 1 0 512")
    host.run_virsh("destroy", "guest")
    copy_path = shutil.copyfile(memory_path, host.directory / "guest.copy")
    assert UNPROVEN_IMAGE in host.try_virsh("restore", copy_path).stderr


def test_image_is_restored_with_a_time_in_whole_seconds(cluster, host):
    start_and_write(host)
    write_time = cluster.get_volume_status("volume")["last_write_unix_seconds"]
    wait_until(lambda: time.time() > write_time + 1.1, "the second of the write has ended")
    host.run_virsh("save", "guest", path := host.directory / "guest.save")
    os.utime(path, (0, int(path.stat().st_mtime)))
    host.run_virsh("restore", path)


def test_service_records_a_save_for_which_the_hook_has_failed(cluster, host):
    start_and_write(host)
    host.wrap_program("firn", '[ "$2" = record-save ] && exit 1')
    host.run_virsh("save", "guest", path := host.directory / "guest.save")
    assert not cluster.get_volume_status("volume")["memory_saves"]
    host.wrap_program("firn", "")
    wait_until(lambda: cluster.get_volume_status("volume")["memory_saves"], "it is recorded")
    host.run_virsh("restore", path)


def test_managed_image_of_an_earlier_release_is_restored(host):
    """Its hook has recorded no save."""
    start_and_write(host)
    host.wrap_program("firn", '[ "$2" = record-save ] && echo {} && exit')
    host.run_virsh("managedsave", "guest")
    host.run_virsh("start", "guest")
    assert host.run_virsh("domstate", "--reason", "guest") == "running (restored)"


def check_refusal_is_temporary(host):
    error_text = host.try_virsh("start", "guest").stderr
    assert "repeat the restore" in error_text and "--force-boot" not in error_text, error_text


def check_restored(host):
    host.run_virsh("start", "guest")
    assert host.run_virsh("domstate", "--reason", "guest") == "running (restored)"


def test_restore_follows_an_attach_that_took_effect_but_failed(cluster, host):
    """N1322"""
    start_and_write(host)
    host.run_virsh("managedsave", "guest")
    host.wrap_program("firn", '[ "$2" = attach ] && firn "$@" && exit 1')
    assert host.try_virsh("start", "guest").returncode != 0
    assert cluster.get_volume_status("volume")["state"] == "attached"
    host.wrap_program("firn", "")
    check_restored(host)


def test_restore_follows_a_start_without_a_release_hook(cluster, host):
    """N1523. libvirt calls none if libvirtd ends between `prepare` and the launch of QEMU."""
    start_and_write(host)
    host.run_virsh("managedsave", "guest")
    (marker_path := host.directory / "fault").touch()
    host.wrap_hook(f'[ -e {marker_path} ] && case "$2" in start | release) exit 1;; esac')
    assert host.try_virsh("start", "guest").returncode != 0
    assert cluster.get_volume_status("volume")["state"] == "attached"
    marker_path.unlink()
    check_restored(host)


def test_unknown_content_is_not_reported_as_changed(cluster, host):
    """N1322"""
    start_and_write(host)
    host.run_virsh("managedsave", "guest")
    cluster.run_command("volume", "attach", "volume")
    check_refusal_is_temporary(host)
    cluster.run_command("volume", "detach", "volume")
    cluster.inject_faults("kill", cluster.server_names[1:])
    check_refusal_is_temporary(host)
    cluster.inject_faults("restart", cluster.server_names[1:])
    wait_until(lambda: not cluster.get_volume_status("volume")["status_error"], "the disks answer")
    check_restored(host)


@mark_known_bug("K6", is_deterministic=True)
def test_memory_file_that_is_copied_during_a_save_is_refused(host):
    memory_path = save_memory_and_write(host)
    copy_path = shutil.copyfile(memory_path, host.directory / "guest.copy")
    host.run_virsh("save", "guest", save_path := host.directory / "guest.save")
    shutil.copystat(save_path, copy_path)  # The copy has ended together with the save.
    check_promise(host.try_virsh("restore", copy_path).returncode != 0, "it is restored")
