"""An agent that crashes while libvirt migrates or saves a vhost-user-blk guest."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from integration.guest import build_boot_files
from integration.libvirt_host import run_libvirt
from integration.test_migration import configure_second_host, wait_for_lines
from regression.test_libvirt_hook import VHOST_USER, get_disk_xml
from support.polling import wait_until

pytestmark = pytest.mark.root


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    return cluster


def start_verifying_guest(cluster, host):
    boot_files = build_boot_files(host.directory, "guest_blocks.sh")
    disk_xml = get_disk_xml(cluster, "volume", *VHOST_USER)
    console_path = host.define_domain("guest", boot_files, disk_xml, True)
    host.run_virsh("start", "guest")
    wait_for_lines(console_path, "VERIFIED", 1)
    return console_path


def check_guest_continues(console_path):
    wait_for_lines(console_path, "VERIFIED", 3)
    assert "MISMATCH" not in console_path.read_text()


@pytest.mark.backports
def test_migration_succeeds_although_the_agent_is_down_at_its_switchover(cluster):
    second_command_line = configure_second_host(cluster)
    with run_libvirt(cluster) as host, run_libvirt(second_command_line) as second:
        console_path = start_verifying_guest(cluster, host)
        host.run_virsh("migrate-setspeed", "guest", 1)
        with ThreadPoolExecutor() as executor:
            migration = executor.submit(host.try_migration, "guest", second)
            wait_until(
                lambda: "Memory processed" in host.try_virsh("domjobinfo", "guest").stdout,
                "it copies",
            )
            cluster.inject_fault("kill", "agent0")
            host.run_virsh("migrate-setspeed", "guest", 1000)
            is_waiting = not wait([migration], timeout=8).done
            cluster.inject_fault("restart", "agent0")
            assert is_waiting and migration.result().returncode == 0, migration.result().stderr
        check_guest_continues(console_path)
        assert cluster.get_volume_status("volume")["agent"] == "agent1"


def test_save_waits_for_the_agent_and_is_restored(cluster):
    configure_second_host(cluster)
    with run_libvirt(cluster) as host, ThreadPoolExecutor() as executor:
        console_path = start_verifying_guest(cluster, host)
        cluster.inject_fault("kill", "agent0")
        save = executor.submit(host.run_virsh, "managedsave", "guest")
        is_waiting = not wait([save], timeout=5).done
        cluster.inject_fault("restart", "agent0")
        save.result()
        assert is_waiting
        host.run_virsh("start", "guest")
        check_guest_continues(console_path)
