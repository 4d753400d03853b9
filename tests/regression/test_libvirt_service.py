"""`firn-libvirt-resume` with agent restarts around a start, a save or a migration."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from integration.guest import build_boot_files
from integration.libvirt_host import get_libvirt_major_version, run_libvirt
from integration.test_migration import configure_second_host, wait_for_lines
from regression.test_libvirt_hook import VHOST_USER, get_disk_xml, plug_new_volume
from support.known_bugs import check_promise, mark_known_bug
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
        yield libvirt_host


@pytest.fixture
def second_host(second_command_line):
    with run_libvirt(second_command_line) as libvirt_host:
        yield libvirt_host


def get_read_count(host):
    return int(host.run_virsh("domblkstat", "guest", "vda").split()[2])


def start_empty_guest(host, disk_xml):
    host.define_empty_domain("guest", disk_xml)
    host.run_virsh("start", "guest")
    wait_until(lambda: get_read_count(host), "the firmware reads the boot sector")


def cause_io_error(cluster, host):
    cluster.inject_fault("kill", "agent0")
    host.run_virsh("reset", "guest")
    wait_until(lambda: "I/O error" in host.run_virsh("domstate", "--reason", "guest"), "it pauses")


def block_hook(host, condition="true"):
    """Returns two paths. The hook creates the first, and then waits until the second exists."""
    waiting_path, continue_path = host.directory / "waiting", host.directory / "continue"
    host.wrap_program("firn", f"""
        if {condition}; then
          touch {waiting_path}
          until [ -e {continue_path} ]; do sleep 0.1; done
        fi""")
    return waiting_path, continue_path


def wait_for_connection(cluster):
    wait_until(
        lambda: cluster.get_volume_status("volume")["connection_count"], "QEMU reconnects", 60
    )


@pytest.mark.parametrize("volume_name,options", [("plugged", ()), ("web1.data", VHOST_USER)])
def test_hot_plugged_volume_moves_when_the_source_agent_returns(
    cluster, host, second_host, volume_name, options
):
    host.define_empty_domain("guest", "", True)
    host.run_virsh("start", "guest")
    plug_new_volume(cluster, host, volume_name, *options)
    # The release hook follows the removal of the status file.
    waiting_path, continue_path = block_hook(host, "[ ! -e /run/libvirt/qemu/guest.xml ]")
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(host.try_migration, "guest", second_host)
        wait_until(waiting_path.exists, "the release hook runs")
        cluster.inject_fault("kill", "agent0")
        continue_path.touch()
        assert migration.result().returncode == 0, migration.result().stderr
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: cluster.get_volume_status(volume_name)["agent"] == "agent1", "it moves", 60)


def test_guest_with_an_io_error_is_resumed_after_its_migration(cluster, host, second_host):
    start_empty_guest(host, get_disk_xml(cluster, "volume"))
    cause_io_error(cluster, host)
    waiting_path, continue_path = block_hook(second_host)
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(host.try_migration, "guest", second_host)
        try:
            wait_until(waiting_path.exists, "the migration has started")
            cluster.inject_fault("restart", "agent0")
            wait_for_connection(cluster)
        finally:
            continue_path.touch()
        assert migration.result().returncode == 0, migration.result().stderr
    wait_until(lambda: second_host.run_virsh("domstate", "guest") == "running", "it resumes", 60)


@pytest.mark.parametrize("has_io_error", [True, False])
def test_migration_that_overtakes_a_resume_is_aborted(cluster, host, second_host, has_io_error):
    """libvirt would execute that resume after the migration, even if the destination runs."""
    start_empty_guest(host, get_disk_xml(cluster, "volume"))
    waiting_path, continue_path = block_hook(second_host)
    resuming_path = host.directory / "resuming"
    host.intercept_libvirt_calls(f"""
        case "$1 $2" in
          "before suspend" | "before resume")
            touch {resuming_path}; until [ -e {waiting_path} ]; do sleep 0.1; done;;
          "after abortJob") touch {continue_path};;
        esac""")
    if has_io_error:
        cause_io_error(cluster, host)
        cluster.inject_fault("restart", "agent0")
    else:
        socket_path = (host.directory / "run/firn-libvirt/volume.sock").readlink()
        socket_path.with_suffix(".sock.silent").touch()
    wait_until(resuming_path.exists, "the service has decided to resume the guest", 60)
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(host.try_migration, "guest", second_host)
        try:
            wait_until(continue_path.exists, "the service aborts the migration", 60)
        finally:
            continue_path.touch()
        assert "is being resumed" in migration.result().stderr
    wait_until(lambda: host.run_virsh("domstate", "guest") == "running", "it resumes", 60)
    assert second_host.run_virsh("list", "--name") == ""


@pytest.mark.parametrize("is_service_killed", [False, True])
def test_migration_fails_while_a_resume_is_pending(cluster, host, second_host, is_service_killed):
    """N257. No abort reaches libvirt, and a new service must allow for a queued resume."""
    start_empty_guest(host, get_disk_xml(cluster, "volume"))
    resuming_path, continue_path = host.directory / "resuming", host.directory / "continue"
    restart = "kill $PPID" if is_service_killed else ""
    host.intercept_libvirt_calls(f"""
        case "$1 $2" in
          "before resume") if mkdir {resuming_path}; then {restart}
            until [ -e {continue_path} ]; do sleep 0.1; done; fi;;
          "before abortJob") exit 1;;
        esac""")
    cause_io_error(cluster, host)
    cluster.inject_fault("restart", "agent0")
    wait_until(resuming_path.exists, "the service has decided to resume the guest", 60)
    time.sleep(3)  # A new service finds the block.
    result = host.try_migration("guest", second_host)
    continue_path.touch()
    assert "is being resumed" in result.stderr
    wait_until(lambda: host.run_virsh("domstate", "guest") == "running", "it resumes", 60)
    wait_until(lambda: not list(host.directory.glob("run/*/*.blocked")), "it unblocks", 90)
    result = host.try_migration("guest", second_host)
    assert result.returncode == 0, result.stderr


def test_guest_is_not_resumed_while_a_migration_has_opened_its_volume(cluster, host):
    """N257."""
    start_empty_guest(host, get_disk_xml(cluster, "volume"))
    source_id = cluster.get_volume_status("volume")["attachment_id"]
    incoming = cluster.run_command(
        "volume", "attach", "volume", "--agent", "agent1", "--migrate-from", source_id
    )
    cause_io_error(cluster, host)
    cluster.inject_fault("restart", "agent0")
    wait_for_connection(cluster)
    time.sleep(4)
    assert host.run_virsh("domstate", "guest") == "paused"
    cluster.run_command("volume", "detach", "volume", "--attachment", incoming["attachment_id"])
    wait_until(lambda: host.run_virsh("domstate", "guest") == "running", "it resumes", 60)


def test_suspended_guest_stays_paused_after_its_migration(cluster, host, second_host):
    start_empty_guest(host, get_disk_xml(cluster, "volume"))
    result = host.try_migration("guest", second_host, "--suspend")
    assert result.returncode == 0, result.stderr
    time.sleep(4)
    assert second_host.run_virsh("domstate", "guest") == "paused"


@pytest.mark.parametrize("is_paused", [False, True])
def test_idle_guest_migrates_after_an_agent_restart(cluster, host, second_host, is_paused):
    start_empty_guest(host, get_disk_xml(cluster, "volume"))
    if is_paused:
        host.run_virsh("suspend", "guest")
    cluster.inject_fault("restart", "agent0")
    wait_for_connection(cluster)
    result = host.try_migration("guest", second_host)
    assert result.returncode == 0, result.stderr
    assert second_host.run_virsh("domstate", "guest") == ("paused" if is_paused else "running")


@pytest.mark.parametrize("has_crashed", [False, pytest.param(True, marks=[
    mark_known_bug("N253", False, is_present=get_libvirt_major_version() < 11),
    pytest.mark.backports,
])])
def test_idle_guest_migrates_before_the_service_has_reconnected_it(
    cluster, host, second_host, has_crashed
):
    start_empty_guest(host, get_disk_xml(cluster, "volume"))
    # Extends the second until the service's next read over the whole migration.
    host.intercept_libvirt_calls('case "$*" in *qemu-io*) exit 1;; esac')
    if not has_crashed:
        cluster.terminate_process("agent0")
    cluster.inject_fault("restart", "agent0")
    result = host.try_migration("guest", second_host)
    running_host = host if result.returncode else second_host
    wait_until(lambda: running_host.run_virsh("domstate", "guest") == "running", "it runs", 60)
    check_promise(result.returncode == 0, result.stderr)


def test_guest_whose_only_disk_is_a_snapshot_is_resumed(cluster, host):
    cluster.run_command("snapshot", "create", "volume@base")
    start_empty_guest(host, cluster.run_command("volume", "attach", "volume@base")["libvirt_xml"])
    cause_io_error(cluster, host)
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: host.run_virsh("domstate", "guest") == "running", "it resumes", 60)


@pytest.mark.parametrize("options", [(), VHOST_USER])
def test_service_sends_no_monitor_command_to_a_starting_domain(cluster, host, options):
    emulator_path = host.directory / "qemu-system-x86_64"
    emulator_path.write_text(
        '#!/bin/sh\ncase "$*" in *guest=guest*) sleep 7;; esac\nexec qemu-system-x86_64 "$@"\n'
    )
    emulator_path.chmod(0o755)
    devices = f"<emulator>{emulator_path}</emulator>{get_disk_xml(cluster, 'volume', *options)}"
    host.define_empty_domain("guest", devices, True)
    host.intercept_libvirt_calls(f'echo "$@" >> {host.directory}/commands')
    host.run_virsh("start", "guest")
    assert "qemuMonitorCommand" not in (host.directory / "commands").read_text()


def test_paused_guest_survives_a_migration_during_which_its_agent_returns_and_ends(
    cluster, host, second_host
):
    def is_copying():
        return "Memory processed" in host.try_virsh("domjobinfo", "guest").stdout

    cluster.kill_holders()
    boot_files = build_boot_files(host.directory, "guest_blocks.sh")
    disk_xml = get_disk_xml(cluster, "volume", *VHOST_USER)
    console_path = host.define_domain("guest", boot_files, disk_xml, True)
    host.run_virsh("start", "guest")
    wait_for_lines(console_path, "VERIFIED", 1)
    cluster.inject_fault("kill", "agent0")
    time.sleep(3)  # The guest submits its next request.
    host.run_virsh("suspend", "guest")
    host.run_virsh("migrate-setspeed", "guest", 1)
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(host.try_migration, "guest", second_host)
        wait_until(lambda: migration.done() or is_copying(), "it copies or has been aborted")
        cluster.inject_fault("restart", "agent0")
        wait_for_connection(cluster)
        time.sleep(2)  # The agent completes that request.
        cluster.inject_fault("kill", "agent0")
        wait([migration], timeout=10)
        host.run_virsh("migrate-setspeed", "guest", 1000)
        current_host = host if migration.result().returncode else second_host
    cluster.inject_fault("restart", "agent0")
    result = current_host.try_virsh("resume", "guest")
    assert result.returncode == 0, result.stderr
    wait_for_lines(console_path, "VERIFIED", 3)
    assert "MISMATCH" not in console_path.read_text()
