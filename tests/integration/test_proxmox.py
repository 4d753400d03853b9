"""The Proxmox VE plugin on a real cluster, whose two agents stand for two nodes.

FIRN_PROXMOX_LIBRARY may list directories with the real modules, which then precede the stand-ins.
"""

import contextlib
import json
import os
import socket
import struct
import subprocess
from pathlib import Path

import nbd
import pytest

from support.block_io import open_export, verify_pattern, write_pattern
from support.command_line import REPOSITORY_DIRECTORY, get_binary_path
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import KIB, MIB

STAND_IN_DIRECTORY = Path(__file__).with_name("proxmox")
PLUGIN_PATH = REPOSITORY_DIRECTORY / "packaging/proxmox/FirnPlugin.pm"
STORAGE_ID = "store"
DISK_BYTES = 4 * MIB
# The other methods take the storage's id first.
METHODS_WITH_LEADING_CONFIG = ("volume_", "clone_image", "rename_volume", "qemu_blockdev_options")


class PluginError(Exception):
    pass


class Node:
    def __init__(self, cluster, agent_name):
        config_path = cluster.directory / f"{agent_name}-node.toml"
        config_path.write_text(cluster.config_path.read_text().replace("agent0", agent_name))
        self.config = {"type": "firn", "firn-config": str(config_path), "firn-takeover-after": 2}
        self.link_directory = cluster.directory / f"{agent_name}-links"
        self.qmp_path = cluster.directory / f"{agent_name}.qmp"
        self.vm_config_directory = cluster.directory / "vm-configs"
        self.vm_config_directory.mkdir(exist_ok=True)
        self.migration_source = ""
        self.name = agent_name

    def register_guest(self, guest_id, guest_type):
        """Moves the guest to this node."""
        entry = {"type": guest_type, "node": self.name}
        (self.vm_config_directory / f"{guest_id}.entry").write_text(json.dumps(entry))

    def write_vm_config(self, guest_id, **options):
        self.register_guest(guest_id, "qemu")
        (self.vm_config_directory / f"{guest_id}.json").write_text(json.dumps(options))

    def activate_for_migration(self, name, source, guest_id=100):
        """Replays the lock of QemuMigrate::phase1, and `qm start --migratedfrom` on this node.

        The VM stays on `source`. After a successful migration, call register_guest().
        """
        source.write_vm_config(guest_id, lock="migrate")
        self.migration_source = "source"
        try:
            self.call("activate_volume", name)
        finally:
            self.migration_source = ""
            source.write_vm_config(guest_id)

    def run_perl(self, *arguments):
        libraries = f"{os.environ.get('FIRN_PROXMOX_LIBRARY', '')}:{STAND_IN_DIRECTORY}"
        result = subprocess.run(
            ["perl", *arguments], capture_output=True, text=True, timeout=TIMEOUT_SECONDS,
            env={"PATH": f"{get_binary_path().parent}:/usr/bin:/bin", "PERL5LIB": libraries,
                 "QMP_PATH": self.qmp_path, "VM_CONFIG_DIRECTORY": self.vm_config_directory,
                 "PVE_MIGRATED_FROM": self.migration_source, "NODE_NAME": self.name})
        if result.returncode != 0:
            raise PluginError(result.stderr)
        return result.stdout

    def call_method(self, method, *arguments):
        return json.loads(self.run_perl(STAND_IN_DIRECTORY / "call_plugin.pl", PLUGIN_PATH,
                                        self.link_directory, method, json.dumps(arguments)))

    def call(self, method, *arguments):
        """Supplies the storage's id and configuration, and returns the first result."""
        storage = [STORAGE_ID, self.config]
        order = -1 if method.startswith(METHODS_WITH_LEADING_CONFIG) else 1
        return self.call_method(method, *storage[::order], *arguments)[0]

    def get_path(self, name, snapshot=None):
        return self.call_method("path", self.config, name, STORAGE_ID, snapshot)[0]

    def open_disk(self, name, snapshot=None):
        self.call("activate_volume", name, snapshot)
        return open_export(self.get_path(name, snapshot))

    def create_disk(self, guest_id, seed):
        name = self.call("alloc_image", guest_id, "raw", None, DISK_BYTES // KIB)
        with self.open_disk(name) as handle:
            write_pattern(handle, seed, DISK_BYTES)
        return name

    def verify_disk(self, name, seed, snapshot=None):
        with self.open_disk(name, snapshot) as handle:
            verify_pattern(handle, seed, DISK_BYTES)

    def list_names(self, guest_id=None):
        return [image["volid"].removeprefix(f"{STORAGE_ID}:")
                for image in self.call("list_images", guest_id)]

    def run_monitor_command(self, command, arguments):
        return json.loads(self.run_perl(
            "-MJSON::PP", "-MPVE::QemuServer::Monitor", "-e",
            "print encode_json([PVE::QemuServer::Monitor::mon_cmd("
            "0, $ARGV[0], decode_json($ARGV[1])->%*)])", command, json.dumps(arguments)))[0]

    @contextlib.contextmanager
    def run_qemu(self, name, uses_blockdev=True, trace_path=None):
        """Proxmox uses -blockdev from machine version 10.0 on."""
        self.call("activate_volume", name)
        options = self.call("qemu_blockdev_options", name, "10.0", {})
        arguments = (
            ["-blockdev", json.dumps({"driver": "raw", "node-name": "disk", "file": options})]
            if uses_blockdev else
            ["-drive", f"file={self.get_path(name)},if=none,id=disk,format=raw"])
        if trace_path:
            arguments += ["-D", trace_path, "-d", "trace:runstate_set,trace:nbd_reconnect_attempt"]
        command = ["qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none",
                   *arguments, "-qmp", f"unix:{self.qmp_path},server,nowait"]
        with subprocess.Popen(command) as process:
            try:
                wait_until(self.qmp_path.exists, "QEMU listens")
                yield
            finally:
                process.kill()


@pytest.fixture
def nodes(cluster):
    return [Node(cluster, agent_name) for agent_name in cluster.agent_names]


def test_disks_are_allocated_listed_and_freed(cluster, nodes):
    node, other_node = nodes
    cluster.run_command("volume", "create", "other.vm-100-disk-0", "--size", "1M")
    assert node.call_method("check_config", STORAGE_ID, {"type": "firn"}, 1, 1)[0]["shared"] == 1
    disk = node.create_disk(100, seed=1)
    assert node.call("alloc_image", 100, "raw", None, 528) == "vm-100-disk-1"  # UEFI variables.
    assert node.call("volume_size_info", "vm-100-disk-1") == 528 * KIB
    for arguments, message in (((100, "raw", disk, 4096), "already exists"),
                               ((100, "qcow2", None, 4096), "only the format raw"),
                               ((100, "raw", "vm-101-disk-0", 4096), "must start with")):
        with pytest.raises(PluginError, match=message):
            node.call("alloc_image", *arguments)
    assert node.call("rename_volume", disk, 101) == f"{STORAGE_ID}:vm-101-disk-0"
    assert node.list_names() == ["vm-100-disk-1", "vm-101-disk-0"]
    assert node.list_names(101) == ["vm-101-disk-0"]
    node.verify_disk("vm-101-disk-0", seed=1)
    total, free, used, is_active = node.call_method("status", STORAGE_ID, node.config)
    assert (total, is_active) == (free + used, 1) and free > 0 and used == DISK_BYTES
    for name in 2 * node.list_names():
        other_node.call("free_image", name)
    assert node.list_names() == []


def test_cloud_init_path_is_known_before_the_activation(nodes):
    name = nodes[0].call("alloc_image", 100, "raw", "vm-100-cloudinit", 4096)
    for seed, node in enumerate(nodes):
        uri = node.get_path(name)
        node.call("activate_volume", name)
        with open_export(uri) as handle:
            write_pattern(handle, seed, MIB)
        with node.open_disk(name) as handle:
            verify_pattern(handle, seed, MIB)


def test_template_is_read_on_all_nodes_and_cloned(nodes):
    node, other_node = nodes
    template = node.call("create_base", node.create_disk(100, seed=1))
    assert template == "base-100-disk-0"
    with node.open_disk(template) as first, other_node.open_disk(template) as second:
        for handle in (first, second):
            assert handle.is_read_only()
            verify_pattern(handle, 1, DISK_BYTES)
    clone = other_node.call("clone_image", template, 101)
    node.call("free_image", template)
    other_node.verify_disk(clone, seed=1)
    assert node.list_names() == ["vm-101-disk-0"]


def test_snapshot_is_read_rolled_back_and_deleted(cluster, nodes):
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    with node.open_disk(disk) as handle:
        node.call("volume_snapshot", disk, "before")
        write_pattern(handle, 2, DISK_BYTES)
    nodes[1].verify_disk(disk, seed=1, snapshot="before")
    node.call("volume_snapshot_rollback", disk, "before")
    node.call("volume_snapshot_delete", disk, "before")
    node.verify_disk(disk, seed=1)
    assert cluster.run_command("snapshot", "list", f"{STORAGE_ID}.{disk}") == []


@pytest.mark.backports
def test_running_guest_sees_the_new_size(nodes):
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    with node.run_qemu(disk):
        node.run_monitor_command("query-status", {})
        node.call("volume_resize", disk, 2 * DISK_BYTES, 1)
        node.run_monitor_command("block_resize", {"node-name": "disk", "size": 2 * DISK_BYTES})
        node.run_monitor_command("human-monitor-command", {
            "command-line": f'qemu-io disk "write -P 7 {DISK_BYTES} 512"'})
    with node.open_disk(disk) as handle:
        assert handle.pread(512, DISK_BYTES) == bytes([7]) * 512


def test_activation_migrates_from_a_running_guest(cluster, nodes):
    source, destination = nodes
    disk = source.create_disk(100, seed=1)
    volume_name = f"{STORAGE_ID}.{disk}"
    with source.open_disk(disk) as source_handle:
        destination.activate_for_migration(disk, source)
        destination.call("deactivate_volume", disk)  # A failed migration.
        write_pattern(source_handle, 2, DISK_BYTES)
        assert cluster.get_volume_status(volume_name)["incoming_agent"] is None
        destination.activate_for_migration(disk, source)
        destination.activate_for_migration(disk, source)
        with open_export(destination.get_path(disk)) as handle:
            write_pattern(source_handle, 3, DISK_BYTES)
            verify_pattern(handle, 3, DISK_BYTES)
            write_pattern(handle, 4, DISK_BYTES)
    destination.register_guest(100, "qemu")
    source.call("deactivate_volume", disk)
    status = cluster.get_volume_status(volume_name)
    assert (status["agent"], status["guest"]) == ("agent1", "pve-100")
    # A stopped guest that was never deactivated starts elsewhere.
    source.verify_disk(disk, seed=4)
    assert cluster.get_volume_status(volume_name)["agent"] == "agent0"


def test_volume_of_another_guest_is_not_taken(cluster, nodes):
    disk = nodes[0].call("alloc_image", 100, "raw", None, 4096)
    cluster.run_command("volume", "attach", f"{STORAGE_ID}.{disk}", "--guest", "repair")
    for node in nodes:
        with pytest.raises(PluginError, match="for guest 'repair'"):
            node.call("activate_volume", disk)


def fill_listen_queue(address):
    """The kernel then ignores further connection requests, like a dead host."""
    host, port = address.rsplit(":", 1)
    with contextlib.suppress(TimeoutError):
        while True:
            socket.create_connection((host, int(port)), timeout=1).close()


def test_guest_restarts_after_its_node_has_fallen_silent(start_cluster):
    cluster = start_cluster(settings={"agent.threads": "1"})
    node, silent_node = (Node(cluster, agent_name) for agent_name in cluster.agent_names)
    disk = silent_node.create_disk(100, seed=1)
    old_uri = silent_node.get_path(disk)
    cluster.run_command("volume", "sync", f"{STORAGE_ID}.{disk}")
    address = next(agent["address"] for agent in cluster.run_command("agent", "list")
                   if agent["name"] == "agent1")
    cluster.pause_processes(["agent1"])
    with pytest.raises(PluginError, match="does not find its host silent"):
        node.call("activate_volume", disk)
    fill_listen_queue(address)

    def try_activation():
        with contextlib.suppress(PluginError):
            return node.call("activate_volume", disk)

    wait_until(try_activation, "the volume is taken over")
    node.verify_disk(disk, seed=1)
    cluster.inject_faults("power-loss", ["agent1"])
    cluster.inject_fault("restart", "agent1")
    silent_node.verify_disk(disk, seed=1)
    with pytest.raises(nbd.Error), open_export(old_uri):
        pass


def test_disk_is_moved_through_a_stream(nodes, tmp_path):
    node = nodes[0]
    disk = node.create_disk(100, seed=1)
    stream_path = tmp_path / "stream"

    def transfer(method, mode, name, *options):
        return node.call(method, {"open": [mode, str(stream_path)]}, name, "raw+size", None, None,
                         0, *options)

    transfer("volume_export", ">", disk)
    stream = stream_path.read_bytes()
    assert (stream[:8], len(stream)) == (struct.pack("<Q", DISK_BYTES), 8 + DISK_BYTES)
    with pytest.raises(PluginError, match="already exists"):
        transfer("volume_import", "<", disk, 0)
    assert transfer("volume_import", "<", disk, 1) == f"{STORAGE_ID}:vm-100-disk-1"
    assert transfer("volume_import", "<", "base-101-disk-0", 0) == f"{STORAGE_ID}:base-101-disk-0"
    for name in ("vm-100-disk-1", "base-101-disk-0"):
        node.verify_disk(name, seed=1)
    stream_path.write_bytes(stream[:8 + MIB])
    with pytest.raises(PluginError, match=f"has {MIB} bytes instead of {DISK_BYTES}"):
        transfer("volume_import", "<", "vm-102-disk-0", 0)
    assert node.list_names(102) == []
