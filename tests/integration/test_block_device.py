"""Raw block devices as disks, with loop devices."""

import contextlib
import hashlib
import socket
import subprocess
from pathlib import Path

import pytest

from support.block_io import open_export, run_tool, verify_pattern, write_pattern
from support.command_line import get_binary_path
from support.polling import wait_until
from support.units import MIB

pytestmark = pytest.mark.root

DEVICE_BYTES = 512 * MIB
DATA_BYTES = 64 * MIB


@pytest.fixture
def create_device(tmp_path):
    """Request it before start_cluster, so that the servers end before the devices do."""
    with contextlib.ExitStack() as stack:

        def create(name, size=DEVICE_BYTES, sector_bytes=512):
            with (tmp_path / name).open("wb") as file:
                file.truncate(size)
            device = run_tool("losetup", "--find", "--show", "--sector-size", sector_bytes,
                              tmp_path / name).strip()
            stack.callback(run_tool, "losetup", "--detach", device)
            return Path(device)

        yield create


def run_server(cluster, device):
    """Returns the error message of a server that must refuse `device`."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = [get_binary_path(), "--config", cluster.config_path, "server", "--name", "extra",
               "--listen", f"127.0.0.1:{port}", "--disk", f"raw={device}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    return result.stderr


def test_data_survives_power_loss_and_deletion_discards_it(create_device, start_cluster, tmp_path):
    # The last size is not a multiple of the block size.
    devices = [create_device("image0"), create_device("image1", sector_bytes=4096),
               create_device("image2", size=DEVICE_BYTES + 512)]
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1,
                            settings={"server.discard_delay": "0s"})
    cluster.stop()
    for disk_name, device in zip(cluster.disk_names, devices):
        cluster.get_disk_path(disk_name).unlink()
        cluster.get_disk_path(disk_name).symlink_to(device)
        Path(f"{cluster.get_disk_path(disk_name)}.undo").unlink()
    cluster.start()
    for disk_name in cluster.disk_names:
        cluster.replace_disk(disk_name)

    with open_export(cluster.attach_new_volume("data", DATA_BYTES)["uri"]) as handle:
        write_pattern(handle, 1, DATA_BYTES)
    cluster.run_command("volume", "sync", "data")
    cluster.cut_all_power()
    cluster.start()
    with open_export(cluster.run_command("volume", "attach", "data", "--force")["uri"]) as handle:
        verify_pattern(handle, 1, DATA_BYTES)
    assert "is in use" in run_server(cluster, devices[0])

    def list_allocated_bytes():
        return [512 * (tmp_path / f"image{index}").stat().st_blocks for index in range(3)]

    def list_discarded_bytes():
        """Write-zeroes, which also frees the space of a loop device, counts as a write."""
        paths = [Path("/sys/block", device.name, "stat") for device in devices]
        return [512 * int(path.read_text().split()[13]) for path in paths]

    assert min(list_allocated_bytes()) >= DATA_BYTES
    earlier_sizes = list_discarded_bytes()
    cluster.detach_volume("data")
    cluster.run_command("volume", "delete", "data", "--yes")
    wait_until(lambda: max(list_allocated_bytes()) < DATA_BYTES / 8, "the devices are discarded")
    for earlier_size, size in zip(earlier_sizes, list_discarded_bytes()):
        assert size - earlier_size >= DATA_BYTES * 7 / 8


def test_device_with_file_system_is_refused_and_unchanged(create_device, start_cluster, tmp_path):
    device = create_device("image", size=128 * MIB)
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    run_tool("mkfs.ext4", "-q", device)
    digest = hashlib.sha256(device.read_bytes()).digest()
    assert "write zeros" in run_server(cluster, device)
    assert hashlib.sha256(device.read_bytes()).digest() == digest

    (tmp_path / "mount").mkdir()
    run_tool("mount", device, tmp_path / "mount")
    try:
        assert "is in use" in run_server(cluster, device)
    finally:
        run_tool("umount", tmp_path / "mount")


def test_device_with_large_sectors_is_refused_with_their_size(create_device, start_cluster):
    try:
        device = create_device("image", sector_bytes=16384)
    except AssertionError:
        pytest.skip("a loop device with sectors above the page size needs Linux 6.15")
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    assert "has sectors of 16384 bytes" in run_server(cluster, device)
