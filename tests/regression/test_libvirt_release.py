"""The hook and the service end only the attachments and domains that they must."""

import os
import signal
import time
from pathlib import Path

import pytest

from integration.libvirt_host import run_libvirt
from integration.test_migration import configure_second_host
from regression.test_libvirt_hook import VHOST_USER, get_disk_xml
from support.etcd_recovery import begin_recovery, finish_recovery, save_etcd_snapshot
from support.polling import wait_until

pytestmark = pytest.mark.root


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    return cluster


@pytest.fixture
def second_command_line(cluster):
    return configure_second_host(cluster)


@pytest.fixture
def host(cluster, second_command_line):
    with run_libvirt(cluster) as libvirt_host:
        libvirt_host.define_empty_domain("guest", get_disk_xml(cluster, "volume"))
        yield libvirt_host


def wait_until_detached(cluster):
    wait_until(lambda: cluster.get_volume_status("volume")["state"] == "detached", "it ends", 40)


def test_guest_that_is_saved_before_the_handover_is_restored(cluster, host, second_command_line):
    """N1591."""
    with run_libvirt(second_command_line) as destination:
        host.run_virsh("start", "guest")
        host.run_disk_command("guest", 0, "write -P 1 0 512")
        host.wrap_program("firn", '[ "$2" = detach ] && exit 1')
        result = host.try_migration("guest", destination, "--persistent")
        assert result.returncode == 0, result.stderr
        assert cluster.get_volume_status("volume")["incoming_agent"] == "agent1"
        destination.run_virsh("managedsave", "guest")
        host.wrap_program("firn", "")
        wait_until_detached(cluster)
        destination.run_virsh("start", "guest")
        assert destination.run_virsh("domstate", "--reason", "guest") == "running (restored)"


def test_volume_is_detached_if_its_domain_stops_on_an_older_etcd(cluster, host):
    """N1592."""
    copy_directory = save_etcd_snapshot(cluster)
    host.run_virsh("start", "guest")
    host.run_disk_command("guest", 0, "write -P 1 0 512")
    begin_recovery(cluster, copy_directory)
    host.run_virsh("destroy", "guest")
    cluster.run_command("metadata", "rebuild", "--yes")
    assert cluster.get_volume_status("volume")["state"] == "attached"
    finish_recovery(cluster)
    wait_until_detached(cluster)


def find_qemu_process(host, name):
    uuid = host.run_virsh("domuuid", name).encode()
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if b"\0-uuid\0" + uuid in path.read_bytes():
                return int(path.parent.name)
        except OSError:  # Another process has ended.
            continue
    raise AssertionError(f"domain {name} has no QEMU process")


def test_outdated_marker_of_a_shared_snapshot_ends_only_the_blocked_domain(cluster, host):
    """N1593. SIGSTOP substitutes for the reply that the agent withholds with the marker."""
    cluster.run_command("snapshot", "create", "volume@first")
    attachment = cluster.run_command(
        "volume", "attach", "volume@first", "--max-connections", "2", *VHOST_USER
    )
    for name in ("blocked", "healthy"):
        host.define_empty_domain(name, attachment["libvirt_xml"], shares_memory=True)
        host.run_virsh("start", name)
    host.run_virsh("suspend", "blocked")
    os.kill(find_qemu_process(host, "blocked"), signal.SIGSTOP)
    Path(f"{attachment['socket_path']}.outdated").touch()
    assert host.try_virsh("resume", "blocked").returncode != 0
    time.sleep(2)
    assert host.run_virsh("list", "--name") == "healthy"
