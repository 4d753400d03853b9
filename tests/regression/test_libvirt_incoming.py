"""Only a guest that arrives by migration uses an incoming attachment."""

import pytest

from integration.libvirt_host import run_libvirt
from integration.test_migration import configure_second_host
from support.block_io import open_export, run_tool
from support.polling import wait_until

pytestmark = pytest.mark.root
WRITING_BOOT_SECTOR = bytes.fromhex(
    "52 baf803 b078 ee 5a"  # Prints "x" to the serial port.
    "b80103 b90200 b600 bb007c cd13"  # Writes the second sector through the BIOS.
    "f4 ebfd"  # Halts.
).ljust(510, b"\0") + b"\x55\xaa"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1)


@pytest.fixture
def hosts(cluster):
    """Returns the source and the destination. The volume `volume` is detached."""
    second_command_line = configure_second_host(cluster)
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    with run_libvirt(cluster) as source, run_libvirt(second_command_line) as destination:
        yield source, destination


def start_guest(cluster, host, command="libvirt-xml"):
    disk_xml = cluster.run_command("volume", command, "volume")["libvirt_xml"]
    host.define_empty_domain("guest", disk_xml)
    host.run_virsh("start", "guest")


def get_agents(cluster):
    status = cluster.get_volume_status("volume")
    return status["agent"], status["incoming_agent"]


def migrate_offline(source, destination):
    source.run_virsh("migrate", "--offline", "--persistent", "guest", destination.uri)


def migrate_live(cluster, source, destination):
    result = source.try_migration("guest", destination, "--persistent")
    assert result.returncode == 0, result.stderr
    wait_until(lambda: get_agents(cluster) == ("agent1", None), "the source detaches")


def delay_background_cancellation(host):
    """An incoming attachment then outlives its offline migration, as with a slow process."""
    host.intercept_libvirt_calls("grep -q cancel-unprepared /proc/$PPID/cmdline && exit 1")


def check_refused_before_launch(cluster, host, expected_error, *arguments):
    result = host.try_virsh(*arguments)
    assert "prepare begin" in result.stderr and expected_error in result.stderr, result.stderr
    assert get_agents(cluster)[0] == "agent0"


def write_definition(host):
    path = host.directory / "copy.xml"
    path.write_text(host.run_virsh("dumpxml", "guest"))
    return path


@pytest.mark.parametrize(
    "command, expected_error", [("libvirt-xml", "agent0"), ("attach", "opened for a migration")]
)
def test_start_after_an_offline_migration_is_refused_before_qemu_runs(
    cluster, hosts, command, expected_error
):
    """N413. With `attach`, the disk names the socket of its attachment."""
    source, destination = hosts
    delay_background_cancellation(destination)
    start_guest(cluster, source, command)
    migrate_offline(source, destination)
    destination.run_virsh("domrename", "guest", "renamed")
    check_refused_before_launch(cluster, destination, expected_error, "start", "renamed")


def test_only_the_latest_migration_uses_a_repeated_incoming_attachment(cluster, hosts):
    """N413. Consecutive migrations get the same attachment."""
    source, destination = hosts
    delay_background_cancellation(destination)
    start_guest(cluster, source)
    migrate_offline(source, destination)
    path = write_definition(destination)
    migrate_offline(source, destination)
    check_refused_before_launch(cluster, destination, "agent0", "create", path)
    migrate_offline(source, destination)
    migrate_live(cluster, source, destination)


def fail_offline_migration(source, destination):
    """libvirt keeps the XML of the migration in memory, although it cannot store it."""
    destination.run_virsh("define", write_definition(source))
    (destination.directory / "etc/qemu/guest.xml.new").mkdir()
    result = source.try_virsh("migrate", "--offline", "--persistent", "guest", destination.uri)
    assert "guest.xml.new" in result.stderr


@pytest.mark.backports
def test_offline_migration_cancels_its_incoming_attachment_at_once(cluster, hosts):
    """N413."""
    source, destination = hosts
    start_guest(cluster, source)
    fail_offline_migration(source, destination)
    wait_until(lambda: get_agents(cluster) == ("agent0", None), "the hook cancels", 40)
    check_refused_before_launch(cluster, destination, "agent0", "start", "guest")


@pytest.mark.backports
def test_start_without_a_stored_definition_cannot_take_the_volume(cluster, hosts):
    """N413. The `started` hook is late, so the second guest writes before it is refused."""
    source, destination = hosts
    delay_background_cancellation(destination)
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        handle.pwrite(WRITING_BOOT_SECTOR, 0)
    cluster.detach_volume("volume")
    (console_path := source.directory / "console").touch()
    source.define_empty_domain(
        "guest", cluster.run_command("volume", "libvirt-xml", "volume")["libvirt_xml"]
        + f"<serial type='file'><source path='{console_path}' append='on'/></serial>",
    )
    source.run_virsh("start", "guest")
    wait_until(lambda: cluster.get_volume_status("volume")["written_bytes"], "the guest writes")
    attachment_id = cluster.get_volume_status("volume")["attachment_id"]
    fail_offline_migration(source, destination)
    destination.wrap_hook(
        f'[ "$2" = started ] && until grep -q xx {console_path}; do sleep 0.1; done && sleep 2'
    )
    assert "was opened for a migration" in destination.try_virsh("start", "guest").stderr
    assert cluster.get_volume_status("volume")["attachment_id"] == attachment_id
    wait_until(lambda: get_agents(cluster) == ("agent0", None), "the hook cancels")


def test_domain_starts_after_an_offline_migration_and_a_stop_on_its_source(cluster, hosts):
    """N414."""
    source, destination = hosts
    delay_background_cancellation(destination)
    start_guest(cluster, source)
    migrate_offline(source, destination)
    source.run_virsh("destroy", "guest")
    destination.run_virsh("start", "guest")
    assert get_agents(cluster) == ("agent1", None)


def start_guest_with_readonly_disk(cluster, host):
    """Returns the writable attachment behind that disk."""
    host.define_empty_domain("guest", "")
    host.run_virsh("start", "guest")
    attachment = cluster.run_command("volume", "attach", "volume")
    host.plug_disk("guest", attachment["libvirt_xml"].replace("</disk>", "<readonly/></disk>"))
    return attachment


def test_hot_plugged_readonly_volume_migrates(cluster, hosts):
    """N419."""
    source, destination = hosts
    start_guest_with_readonly_disk(cluster, source)
    migrate_live(cluster, source, destination)
    destination.run_virsh("managedsave", "guest")
    destination.run_virsh("start", "guest")
    assert cluster.get_volume_status("volume")["connection_count"] == 1


def test_hot_plugged_readonly_volume_migrates_back_and_is_detached_at_the_stop(cluster, hosts):
    """N419."""
    source, destination = hosts
    start_guest_with_readonly_disk(cluster, source)
    migrate_live(cluster, source, destination)
    result = destination.try_migration("guest", source)
    assert result.returncode == 0, result.stderr
    wait_until(lambda: get_agents(cluster) == ("agent0", None), "the volume has returned")
    source.run_disk_command("guest", 0, "read 0 512")
    assert cluster.get_volume_status("volume")["connection_count"] == 1
    source.run_virsh("destroy", "guest")
    assert get_agents(cluster) == (None, None)


def test_restore_is_refused_after_a_write_to_a_hot_plugged_readonly_volume(cluster, hosts):
    """N419."""
    host, _ = hosts
    attachment = start_guest_with_readonly_disk(cluster, host)
    host.run_virsh("managedsave", "guest")
    host.run_virsh("start", "guest")
    host.run_virsh("managedsave", "guest")
    run_tool("qemu-io", "-f", "raw", "-c", "write -P 1 0 512", attachment["uri"])
    assert "after this image" in host.try_virsh("start", "guest").stderr


def attach_shared_volume(cluster):
    """Returns the XML of a writable disk and of a read-only disk."""
    disk_xml = cluster.run_command(
        "volume", "attach", "volume", "--max-connections", "2"
    )["libvirt_xml"]
    return disk_xml, disk_xml.replace("</disk>", "<readonly/></disk>")


def test_stop_of_a_readonly_user_leaves_the_volume_with_its_migrated_writer(cluster, hosts):
    """N460."""
    source, destination = hosts
    for name, disk_xml in zip(("guest", "reader"), attach_shared_volume(cluster)):
        source.define_empty_domain(name, "")
        source.run_virsh("start", name)
        source.plug_disk(name, disk_xml)
    result = source.try_migration("guest", destination)
    assert result.returncode == 0, result.stderr
    source.run_virsh("destroy", "reader")
    assert "agent1" in get_agents(cluster)
    destination.run_disk_command("guest", 0, "write 0 4096")
    wait_until(lambda: get_agents(cluster) == ("agent1", None), "the source detaches")


def test_migration_of_a_reader_leaves_a_shared_attachment_with_its_writer(cluster, hosts):
    """N419. Both hosts reach the socket here, so the migration's result says nothing."""
    source, destination = hosts
    for name, disk_xml in zip(("guest", "reader"), attach_shared_volume(cluster)):
        source.define_empty_domain(name, disk_xml)
        source.run_virsh("start", name)
    attachment_id = cluster.get_volume_status("volume")["attachment_id"]
    source.try_migration("reader", destination)
    assert get_agents(cluster) == ("agent0", None)
    source.run_disk_command("guest", 0, "write 0 4096")
    status = cluster.get_volume_status("volume")
    assert (status["attachment_id"], status["written_bytes"]) == (attachment_id, 4096)


def test_domains_start_and_are_restored_with_a_shared_readonly_volume(cluster, hosts):
    """N461."""
    host, _ = hosts
    _, readonly_xml = attach_shared_volume(cluster)
    for name in ("first", "second"):
        host.define_empty_domain(name, readonly_xml)
        host.run_virsh("start", name)
    host.run_virsh("managedsave", "second")
    host.run_virsh("start", "second")
    assert host.run_virsh("domstate", "--reason", "second") == "running (restored)"


def test_migration_ignores_a_directory_among_the_definitions(cluster, hosts):
    """N462."""
    source, destination = hosts
    start_guest(cluster, source)
    (destination.directory / "etc/qemu/backup.xml").mkdir(parents=True)
    migrate_live(cluster, source, destination)


def test_domain_with_a_snapshot_starts_while_firn_commands_fail(cluster, hosts):
    """N463. They fail while etcd is down."""
    host, _ = hosts
    cluster.run_command("snapshot", "create", "volume@first")
    attachment = cluster.run_command("volume", "attach", "volume@first")
    host.define_empty_domain("guest", attachment["libvirt_xml"])
    host.wrap_program("firn", "exit 1")
    host.run_virsh("start", "guest")


def test_service_cancels_a_migration_whose_hook_could_not(cluster, hosts):
    """N1205. The destination's agent is down from the second attach of the hook on."""
    source, destination = hosts
    cluster.run_command("volume", "create", "data", "--size", "16M")
    source.define_empty_domain("guest", "".join(
        cluster.run_command("volume", "libvirt-xml", name, "--target", target)["libvirt_xml"]
        for name, target in (("volume", "vda"), ("data", "vdb"))
    ))
    source.run_virsh("start", "guest")
    destination.wrap_program("firn", 'case "$2 $3" in "attach data" | detach*) exit 1;; esac')
    assert source.try_migration("guest", destination).returncode != 0
    assert get_agents(cluster) == ("agent0", "agent1")
    destination.wrap_program("firn", "")
    wait_until(lambda: get_agents(cluster) == ("agent0", None), "the service cancels it")
