"""Events while libvirt writes the memory of a guest to a file."""

import gzip
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from integration.libvirt_host import run_libvirt
from integration.test_migration import configure_second_host
from regression.test_libvirt_hook import UNPROVEN_IMAGE, get_disk_xml, save_memory_and_write
from support.polling import wait_until

pytestmark = [pytest.mark.root, pytest.mark.backports]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    configure_second_host(cluster)
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    return cluster


@pytest.fixture
def host(cluster):
    config = 'save_image_format = "gzip"\nsnapshot_image_format = "gzip"\n'
    with run_libvirt(cluster, qemu_config=config) as libvirt_host:
        yield libvirt_host


def block_compression(host):
    """The next compressor creates the file `blocked`, and waits for the returned path."""
    path = host.directory / "unblocked"
    # libvirt writes the file in units of 1 MiB, and empty members do not change the content.
    (host.directory / "padding.gz").write_bytes(gzip.compress(b"") * 100_000)
    # libvirtd corrupts its memory if a compressor's stderr is still open after an abort (N1475).
    # Closing it first ends libvirtd's reader thread, which the default format, raw, does not have.
    host.wrap_program("gzip", f"""if [ "$1" = -c ]; then
        exec 2>/dev/null
        cat {host.directory}/padding.gz
        touch {host.directory}/blocked
        until [ -e {path} ]; do sleep 0.1; done; fi""")
    return path


def wait_until_blocked(host):
    wait_until((host.directory / "blocked").exists, "libvirt writes the image")


def test_memory_file_that_is_copied_during_a_long_save_is_refused(cluster, host):
    """K6"""
    host.define_empty_domain("guest", get_disk_xml(cluster, "volume"))
    memory_path = save_memory_and_write(host)
    unblocked_path = block_compression(host)
    with ThreadPoolExecutor() as executor:
        save = executor.submit(host.run_virsh, "save", "guest", path := host.directory / "image")
        try:
            wait_until_blocked(host)
            wait_until(lambda: list(host.directory.glob("run/firn-libvirt/*.image")),
                       "the service has found the image")
            copy_path = shutil.copyfile(memory_path, host.directory / "guest.copy")
            time.sleep(0.1)  # Exceeds the granularity of the recorded time.
        finally:
            unblocked_path.touch()
        save.result()
    assert UNPROVEN_IMAGE in host.try_virsh("restore", copy_path).stderr
    host.run_virsh("restore", shutil.copy2(path, copy_path))


def test_live_snapshot_with_a_disconnected_disk_does_not_end_its_guest(cluster, host):
    """N3"""
    cluster.kill_holders()
    disk_xml = get_disk_xml(cluster, "volume", "--protocol", "vhost-user-blk")
    host.define_empty_domain("guest", disk_xml, shares_memory=True)
    host.run_virsh("start", "guest")
    unblocked_path = block_compression(host)
    host.intercept_libvirt_calls(f'[ "$1 $2" = "after abortJob" ] && touch {unblocked_path}')
    with ThreadPoolExecutor() as executor:
        snapshot = executor.submit(
            host.try_virsh, "snapshot-create-as", "guest", "--live", "--halt", "--memspec",
            host.directory / "guest.memory", "--diskspec", "vda,snapshot=no")
        try:
            wait_until_blocked(host)
            cluster.inject_fault("kill", "agent0")
            wait([snapshot], timeout=30)  # The service aborts it. Otherwise it completes now.
        finally:
            unblocked_path.touch()
        assert "canceled" in snapshot.result().stderr
    assert host.run_virsh("domstate", "guest") == "running"
