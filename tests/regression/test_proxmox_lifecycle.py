"""Replays the plugin calls of qemu-server 9.2 and pve-guest-common 6.0 for a VM's operations."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from integration.test_proxmox import DISK_BYTES, STORAGE_ID, Node, PluginError, fill_listen_queue
from support.block_io import open_export, verify_pattern, write_pattern
from support.known_bugs import check_promise, mark_known_bug
from support.polling import wait_until
from support.units import KIB, MIB

REFUSED_RESUME = "may have lost writes or changed since VM 100 was hibernated"
STATE_NAME = "vm-100-state-suspend-2027-01-10"


@pytest.fixture
def nodes(cluster):
    return [Node(cluster, agent_name) for agent_name in cluster.agent_names]


def get_volume_name(disk):
    return f"{STORAGE_ID}.{disk}"


def hibernate_vm(node, disk):
    """RunState::vm_suspend. `qm cleanup` deactivates the volumes afterwards."""
    node.call("alloc_image", 100, "raw", STATE_NAME, DISK_BYTES // KIB)
    uri = node.get_path(STATE_NAME)
    options = {"scsi0": f"{STORAGE_ID}:{disk},size=4M", "vmstate": f"{STORAGE_ID}:{STATE_NAME}"}
    node.write_vm_config(100, lock="suspending", **options)
    node.call("activate_volume", STATE_NAME)
    with open_export(uri) as handle:
        write_pattern(handle, 9, MIB)
    node.write_vm_config(100, lock="suspended", **options)


def deactivate_disks(node, *disks):
    for disk in disks:
        node.call("deactivate_volume", disk)


def try_resume(node, disk):
    """vm_start_nolock, which deactivates after a failure. Returns the error."""
    try:
        for name in (disk, STATE_NAME):
            node.call("activate_volume", name)
    except PluginError as error:
        deactivate_disks(node, disk, STATE_NAME)
        return str(error)
    return ""


@pytest.mark.parametrize("is_deactivated", [False, True])
def test_hibernated_vm_resumes_on_any_node(nodes, is_deactivated):
    """N1207. Each resume stands for a start that fails afterwards, or for `qm showcmd`."""
    disk = nodes[0].create_disk(100, seed=1)
    with nodes[0].open_disk(disk):
        nodes[1].activate_for_migration(disk, nodes[0])
        nodes[1].call("deactivate_volume", disk)
    hibernate_vm(nodes[0], disk)
    if is_deactivated:
        deactivate_disks(nodes[0], disk, STATE_NAME)
    for node in nodes:
        if node is nodes[1] and not is_deactivated:
            deactivate_disks(nodes[0], disk)
        assert try_resume(node, disk) == ""
    assert try_resume(nodes[0], disk) == ""
    nodes[0].verify_disk(disk, seed=1)
    with open_export(nodes[0].get_path(STATE_NAME)) as handle:
        verify_pattern(handle, 9, MIB)


@pytest.mark.parametrize("change", ["loss", "loss-and-recovery", "write"])
def test_hibernated_vm_does_not_resume_on_another_content(cluster, nodes, change):
    """N1157. The state is on another storage, so the plugin sees no call of the hibernation."""
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    node.write_vm_config(100, lock="suspended", scsi0=f"{STORAGE_ID}:{disk}", vmstate="local:state")
    if change == "write":
        node.call("deactivate_volume", disk)
    else:
        cluster.inject_faults("power-loss", ["agent0"])
        cluster.inject_fault("restart", "agent0")
        wait_until(lambda: cluster.get_volume_status(get_volume_name(disk))["state"] == "lost",
                   "the attachment is lost")
    if change != "loss":
        uri = cluster.run_command("volume", "attach", get_volume_name(disk))["uri"]
        if change == "write":
            with open_export(uri) as handle:
                write_pattern(handle, 2, MIB)
        cluster.run_command("volume", "detach", get_volume_name(disk))
    for resuming_node in (*nodes, node):
        with pytest.raises(PluginError, match=REFUSED_RESUME):
            resuming_node.call("activate_volume", disk)
        resuming_node.call("deactivate_volume", disk)
    node.write_vm_config(100, scsi0=f"{STORAGE_ID}:{disk}")  # qm set 100 --delete vmstate
    node.call("activate_volume", disk)


def write_hibernated_config(node, disk):
    node.write_vm_config(100, lock="suspended", scsi0=f"{STORAGE_ID}:{disk}", vmstate="local:state")


@pytest.mark.parametrize("is_same_attachment", [False, True])
def test_hibernated_vm_does_not_resume_after_a_write_by_another_vm(nodes, is_same_attachment):
    """N1370"""
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    write_hibernated_config(node, disk)
    if is_same_attachment:
        time.sleep(1.5)  # The plugin reads the time of the hibernation in whole seconds.
    else:
        node.call("deactivate_volume", disk)
    with node.open_disk(disk) as handle:
        write_pattern(handle, 2, MIB)
    for _ in range(2):
        node.call("deactivate_volume", disk)
        with pytest.raises(PluginError, match=REFUSED_RESUME):
            node.call("activate_volume", disk)


def change_hibernated_config(node, guest_id=100):
    path = node.vm_config_directory / f"{guest_id}.json"
    os.utime(path, (0, path.stat().st_mtime + 10))


def test_hibernated_vm_does_not_resume_after_a_write_and_a_config_change(nodes):
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    write_hibernated_config(node, disk)
    node.call("deactivate_volume", disk)
    with node.open_disk(disk) as handle:
        write_pattern(handle, 2, MIB)
    node.call("deactivate_volume", disk)
    change_hibernated_config(node)
    with pytest.raises(PluginError, match=REFUSED_RESUME):
        node.call("activate_volume", disk)
    node.write_vm_config(100, scsi0=f"{STORAGE_ID}:{disk}")  # qm set 100 --delete vmstate
    with node.open_disk(disk) as handle:
        write_pattern(handle, 3, MIB)
    write_hibernated_config(node, disk)
    node.call("activate_volume", disk)


@pytest.mark.parametrize("event", ["none", "trim", "agent-crash", "detach"])
def test_hibernated_vm_does_not_resume_after_a_write_without_a_deactivation(cluster, nodes, event):
    """N1370. The hibernation has left the disk active too."""
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    write_hibernated_config(node, disk)
    with node.open_disk(disk) as handle:
        if event == "trim":
            handle.trim(MIB, 0)
        else:
            write_pattern(handle, 2, MIB)
    if event == "agent-crash":
        cluster.run_command("volume", "sync", get_volume_name(disk))
        cluster.inject_fault("kill", "agent0")
        cluster.inject_fault("restart", "agent0")
        wait_until(lambda: not cluster.get_volume_status(get_volume_name(disk))["status_error"],
                   "the agent serves the volume")
    elif event == "detach":
        cluster.run_command("volume", "detach", get_volume_name(disk))
    with pytest.raises(PluginError, match=REFUSED_RESUME):
        node.call("activate_volume", disk)


def test_hibernated_vm_does_not_resume_after_a_write_without_an_activation(nodes):
    """N1370. The client uses the attachment that the hibernation has left active."""
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    write_hibernated_config(node, disk)
    time.sleep(2)  # The plugin reads the time of the hibernation in whole seconds.
    with open_export(node.get_path(disk)) as handle:
        write_pattern(handle, 2, MIB)
    with pytest.raises(PluginError, match=REFUSED_RESUME):
        node.call("activate_volume", disk)


def test_repeated_activation_of_a_hibernated_vm_keeps_the_path(nodes):
    disk = nodes[0].create_disk(100, seed=1)
    hibernate_vm(nodes[0], disk)
    nodes[0].call("activate_volume", disk)
    path = nodes[0].get_path(disk)
    nodes[0].call("activate_volume", disk)
    assert nodes[0].get_path(disk) == path


@pytest.mark.parametrize("has_state_on_firn", [
    True, pytest.param(False, marks=mark_known_bug("N1370", is_deterministic=True)),
])
def test_hibernated_vm_does_not_resume_after_a_config_change_during_a_write(
    nodes, has_state_on_firn
):
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    (hibernate_vm if has_state_on_firn else write_hibernated_config)(node, disk)
    with node.open_disk(disk) as handle:
        write_pattern(handle, 2, MIB)
        change_hibernated_config(node)
    node.call("deactivate_volume", disk)
    with pytest.raises(PluginError, match=REFUSED_RESUME):
        node.call("activate_volume", disk)
        check_promise(False, "activate_volume has accepted the changed disk")


def test_vm_with_its_state_on_firn_is_hibernated_and_resumed_again(nodes):
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    for seed in (2, 3):
        hibernate_vm(node, disk)
        assert try_resume(node, disk) == ""
        with open_export(node.get_path(disk)) as handle:
            write_pattern(handle, seed, MIB)
        node.call("deactivate_volume", STATE_NAME)
        node.call("free_image", STATE_NAME)
        node.write_vm_config(100, scsi0=f"{STORAGE_ID}:{disk}")


def test_resumed_vm_is_hibernated_and_resumed_again(nodes):
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    for seed in (2, 3):
        write_hibernated_config(node, disk)
        node.call("deactivate_volume", disk)
        with node.open_disk(disk) as handle:
            node.write_vm_config(100, scsi0=f"{STORAGE_ID}:{disk}")
            write_pattern(handle, seed, MIB)
        time.sleep(1.5)  # The next hibernation needs another time in whole seconds.


def test_hibernated_vm_resumes_after_a_failed_migration_without_a_deactivation(nodes):
    """N1373"""
    disk = nodes[0].create_disk(100, seed=1)
    with nodes[0].open_disk(disk):
        nodes[1].activate_for_migration(disk, nodes[0])
        nodes[1].call("deactivate_volume", disk)
    write_hibernated_config(nodes[0], disk)
    nodes[1].verify_disk(disk, seed=1)


def test_hibernated_vm_resumes_after_a_migration_to_a_dead_destination(cluster, nodes):
    """N1480"""
    disk = nodes[0].create_disk(100, seed=1)
    with nodes[0].open_disk(disk):
        nodes[1].activate_for_migration(disk, nodes[0])
        cluster.inject_fault("kill", "agent1")
    hibernate_vm(nodes[0], disk)
    assert try_resume(nodes[0], disk) == ""
    nodes[0].verify_disk(disk, seed=1)


def test_hibernated_vm_resumes_after_an_unused_activation_and_an_evacuation(cluster, nodes):
    disk = nodes[0].create_disk(100, seed=1)
    hibernate_vm(nodes[0], disk)
    assert try_resume(nodes[0], disk) == ""  # `qm showcmd` makes the same calls.
    cluster.terminate_process("agent0")
    cluster.run_command("agent", "evacuate", "agent0", "--yes")
    assert try_resume(nodes[1], disk) == ""


def test_hibernated_vm_resumes_after_the_evacuation_of_a_stopped_agent(cluster, nodes):
    """N1374"""
    disk = nodes[0].create_disk(100, seed=1)
    write_hibernated_config(nodes[0], disk)
    cluster.terminate_process("agent0")
    cluster.run_command("agent", "evacuate", "agent0", "--yes")
    nodes[1].verify_disk(disk, seed=1)


def test_hibernated_vm_does_not_resume_after_the_evacuation_of_a_crashed_agent(cluster, nodes):
    disk = nodes[0].create_disk(100, seed=1)
    write_hibernated_config(nodes[0], disk)
    cluster.inject_fault("kill", "agent0")
    cluster.run_command("agent", "evacuate", "agent0", "--yes", "--force")
    with pytest.raises(PluginError, match=REFUSED_RESUME):
        nodes[1].call("activate_volume", disk)


def test_rollback_is_refused_while_a_disk_of_a_stopped_vm_has_a_local_client(nodes):
    """N1376"""
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    node.call("volume_snapshot", disk, "before")
    node.write_vm_config(100, scsi0=f"{STORAGE_ID}:{disk}")
    with node.open_disk(disk):
        with pytest.raises(PluginError, match="connected client"):
            node.call("volume_rollback_is_possible", disk, "before")
        (node.vm_config_directory / "100.pid").touch()
        node.call("volume_rollback_is_possible", disk, "before")


def test_rollback_is_refused_while_a_volume_of_a_stopped_container_has_a_local_client(nodes):
    """N1376"""
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    node.call("volume_snapshot", disk, "before")
    node.register_guest(100, "lxc")
    with node.open_disk(disk):
        with pytest.raises(PluginError, match="connected client"):
            node.call("volume_rollback_is_possible", disk, "before")
        (node.vm_config_directory / "100.container-pid").touch()
        node.call("volume_rollback_is_possible", disk, "before")


def test_vm_restarts_on_the_source_after_the_destination_has_died(cluster, nodes):
    """N1371"""
    disk = nodes[0].create_disk(100, seed=1)
    with nodes[0].open_disk(disk) as handle:
        nodes[1].activate_for_migration(disk, nodes[0])
        cluster.inject_fault("kill", "agent1")
        write_pattern(handle, 2, DISK_BYTES)
    nodes[0].verify_disk(disk, seed=2)


def test_deactivation_gives_no_volume_to_a_dead_destination(cluster, nodes):
    """N1371. The command cannot tell whether the migration has failed, but the plugin can."""
    disk = nodes[0].create_disk(100, seed=1)
    with nodes[0].open_disk(disk) as handle:
        nodes[1].activate_for_migration(disk, nodes[0])
        cluster.inject_fault("kill", "agent1")
        nodes[0].write_vm_config(100)
        write_pattern(handle, 2, DISK_BYTES)
    error_text = cluster.run_refused_command("volume", "deactivate", get_volume_name(disk))
    assert "agent 'agent1', which does not answer" in error_text
    assert cluster.run_command("volume", "list")[0]["agent"] == "agent0"
    nodes[0].call("deactivate_volume", disk)
    assert cluster.get_volume_status(get_volume_name(disk))["state"] == "detached"
    nodes[0].verify_disk(disk, seed=2)


def test_hibernated_vm_keeps_its_memory_while_disks_do_not_answer(cluster, nodes):
    """N1322"""
    disk = nodes[0].create_disk(100, seed=1)
    hibernate_vm(nodes[0], disk)
    deactivate_disks(nodes[0], disk, STATE_NAME)
    servers = cluster.server_names[1:]
    cluster.inject_faults("kill", servers)
    with pytest.raises(PluginError, match="cannot tell whether .* repeat the command"):
        nodes[0].call("activate_volume", disk)
    cluster.inject_faults("restart", servers)
    wait_until(lambda: cluster.get_volume_status(get_volume_name(disk))["restorable_attachments"],
               "the disks confirm the record")
    assert try_resume(nodes[0], disk) == ""


def test_snapshot_with_ram_is_saved_and_loaded(nodes):
    """N1207. QemuConfig and StateFile ask for the path before the activation."""
    name = nodes[0].call("alloc_image", 100, "raw", "vm-100-state-first", DISK_BYTES // KIB)
    for node, operation in zip((*nodes, nodes[0]), (write_pattern, verify_pattern, verify_pattern)):
        uri = node.get_path(name)
        node.call("activate_volume", name)
        with open_export(uri) as handle:
            operation(handle, 1, MIB)


def test_disks_that_are_active_on_another_node_are_rolled_back_and_renamed(cluster, nodes):
    """N1158. AbstractConfig::snapshot_rollback checks all disks, and then changes each."""
    old_node, node = nodes
    disks = [old_node.create_disk(100, seed=1) for _ in range(2)]
    for disk in disks:
        old_node.call("volume_snapshot", disk, "before")
    with pytest.raises(PluginError, match="does not exist"):
        node.call("volume_rollback_is_possible", disks[0], "other")
    with old_node.open_disk(disks[1]) as handle:
        write_pattern(handle, 2, DISK_BYTES)
        old_node.call("volume_rollback_is_possible", disks[1], "before")  # Its VM still runs.
        with pytest.raises(PluginError, match="connected client"):
            node.call("volume_rollback_is_possible", disks[1], "before")
    for method in ("volume_rollback_is_possible", "volume_snapshot_rollback"):
        for disk in disks:
            node.call(method, disk, "before")
    for disk in disks:
        old_node.verify_disk(disk, seed=1)
    assert node.call("create_base", disks[0]) == "base-100-disk-0"
    assert node.call("rename_volume", disks[1], 101) == f"{STORAGE_ID}:vm-101-disk-0"


def test_other_vm_does_not_take_the_disk_of_a_running_vm(cluster, nodes):
    """N1179"""
    node, other_node = nodes
    disk = node.create_disk(100, seed=1)
    with node.open_disk(disk) as handle:
        # A start of VM 200, its migration, and its start during a migration of VM 100.
        for lock, migration_source in (("", ""), ("", "source"), ("migrate", "")):
            node.write_vm_config(100, lock=lock)
            other_node.migration_source = migration_source
            with pytest.raises(PluginError, match="is in use by guest 'pve-100'"):
                other_node.call("activate_volume", disk)
            other_node.call("deactivate_volume", disk)
        other_node.activate_for_migration(disk, node)  # It fails, and its deactivation too.
        with pytest.raises(PluginError, match="is in use by guest 'pve-100'"):
            other_node.call("activate_volume", disk)
        write_pattern(handle, 2, DISK_BYTES)
    assert cluster.get_volume_status(get_volume_name(disk))["agent"] == "agent0"


def test_vm_migrates_back_after_a_failed_deactivation(nodes):
    """N1180"""
    first, second = nodes
    disk = first.create_disk(100, seed=1)
    with first.open_disk(disk):
        second.activate_for_migration(disk, first)
    second.register_guest(100, "qemu")
    with contextlib.ExitStack() as stack:
        with open_export(second.get_path(disk)) as moved_handle:
            first.activate_for_migration(disk, second)
            returned_handle = stack.enter_context(open_export(first.get_path(disk)))
            write_pattern(moved_handle, 2, DISK_BYTES)
        first.register_guest(100, "qemu")
        second.call("deactivate_volume", disk)
        verify_pattern(returned_handle, 2, DISK_BYTES)
        write_pattern(returned_handle, 3, DISK_BYTES)


@pytest.mark.backports
@pytest.mark.parametrize("is_paused", [False, True])
def test_vm_without_blockdev_is_paused_for_a_resize(cluster, nodes, is_paused):
    """N1181. QemuServer::Blockdev::resize calls `block_resize` once, after the plugin."""
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    trace_path = cluster.directory / "trace"
    with node.run_qemu(disk, uses_blockdev=False, trace_path=trace_path):
        node.run_monitor_command("stop" if is_paused else "cont", {})
        offset = len(trace_path.read_text())
        node.call("volume_resize", disk, 2 * DISK_BYTES, 1)
        trace = trace_path.read_text()[offset:]
        if not is_paused:
            assert trace.index("(paused)\n") < trace.index("nbd_reconnect_attempt")
            assert trace.rindex("nbd_reconnect_attempt") < trace.rindex("(running)\n")
        assert node.run_monitor_command("query-status", {})["running"] != is_paused
        node.run_monitor_command("block_resize", {"device": "disk", "size": 2 * DISK_BYTES})
        node.run_monitor_command("human-monitor-command", {
            "command-line": f'qemu-io disk "write -P 7 {DISK_BYTES} 512"'})
    with node.open_disk(disk) as handle:
        assert handle.pread(512, DISK_BYTES) == bytes([7]) * 512


def test_failed_migration_ends_when_its_qemu_has_exited(cluster, nodes):
    """N1204. vm_stop sends SIGTERM to the destination's QEMU, and deactivates at once."""
    source, destination = nodes
    disk = source.create_disk(100, seed=1)
    with source.open_disk(disk), ThreadPoolExecutor() as executor:
        destination.activate_for_migration(disk, source)
        with open_export(destination.get_path(disk)):
            deactivation = executor.submit(destination.call, "deactivate_volume", disk)
            time.sleep(2)
        deactivation.result()
        assert cluster.get_volume_status(get_volume_name(disk))["incoming_agent"] is None


@pytest.mark.parametrize("restart_index", [1, 2], ids=["destination", "third-node"])
def test_vm_restarts_after_the_source_of_its_migration_has_died(start_cluster, restart_index):
    """N1203"""
    cluster = start_cluster(agent_count=3, settings={"agent.threads": "1"})
    nodes = [Node(cluster, agent_name) for agent_name in cluster.agent_names]
    disk = nodes[0].create_disk(100, seed=1)
    cluster.run_command("volume", "sync", get_volume_name(disk))
    with nodes[0].open_disk(disk):
        nodes[1].activate_for_migration(disk, nodes[0])
    address = next(agent["address"] for agent in cluster.run_command("agent", "list")
                   if agent["name"] == "agent0")
    cluster.pause_processes(["agent0"])
    fill_listen_queue(address)
    nodes[restart_index].register_guest(100, "qemu")  # The HA manager recovers the VM.

    def try_activation():
        with contextlib.suppress(PluginError):
            return nodes[restart_index].call("activate_volume", disk)

    wait_until(try_activation, "the volume is taken over")
    status = cluster.run_command("volume", "list")[0]
    assert (status["agent"], status["incoming_agent"]) == (f"agent{restart_index}", None)
    nodes[restart_index].verify_disk(disk, seed=1)


def test_cloud_init_and_tpm_state_are_opened_twice(nodes):
    """N1206. The second client regenerates the image, or backs up the state."""
    node = nodes[0]
    node.write_vm_config(100, tpmstate0=f"{STORAGE_ID}:vm-100-disk-1,size=4M,version=v2.0")
    for name in ("vm-100-cloudinit", "vm-100-disk-1"):
        node.call("alloc_image", 100, "raw", name, DISK_BYTES // KIB)
        with node.open_disk(name) as first_handle, node.open_disk(name) as second_handle:
            write_pattern(second_handle, 1, MIB)
            verify_pattern(first_handle, 1, MIB)


@pytest.mark.parametrize("is_migrated", [False, True])
def test_tpm_state_that_was_activated_before_its_config_is_opened_twice(nodes, is_migrated):
    """N1520. A clone activates its disks before it writes the configuration."""
    disk = nodes[0].create_disk(100, seed=1)
    with contextlib.ExitStack() as stack:
        if is_migrated:
            stack.enter_context(nodes[0].open_disk(disk))
        node = nodes[int(is_migrated)]
        nodes[0].write_vm_config(100, tpmstate0=f"{STORAGE_ID}:{disk},size=4M,version=v2.0",
                                 **({"lock": "migrate"} if is_migrated else {}))
        node.migration_source = "source" if is_migrated else ""
        with node.open_disk(disk), node.open_disk(disk) as second_handle:
            verify_pattern(second_handle, 1, DISK_BYTES)


def test_fractional_size_is_rounded_up(nodes):
    """N1210. ImportDisk::do_import passes bytes / 1024."""
    disk = nodes[0].call("alloc_image", 100, "raw", None, 1024.5)
    assert nodes[0].call("volume_size_info", disk) == 1025 * KIB


def test_default_takeover_precedes_the_first_restart_by_the_ha_manager(nodes):
    """N1209. The watchdog resets a node after 70 s at most, and its lock expires after 120 s."""
    [properties] = nodes[0].call_method("properties")
    leader_failover_seconds = 20
    assert 0 < properties["firn-takeover-after"]["default"] <= 120 - 70 - leader_failover_seconds
