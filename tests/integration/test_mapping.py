"""`firn volume map` with the kernel's NBD driver, inside an emulated guest."""

import shutil
from pathlib import Path

import pytest

from integration.guest import KERNEL_ARGUMENTS, build_boot_files, run_qemu
from support.block_io import run_tool
from support.command_line import get_binary_path
from support.polling import wait_until

GUEST_TIMEOUT_SECONDS = 600
MODULE_NAMES = ["loop", "9p", "9pnet_virtio", "overlay"]


def create_drive(path):
    run_tool("truncate", "--size=4G", path)
    return ["-drive", f"file={path},format=raw,if=virtio,cache=unsafe"]


def run_job(directory, job_name, library_name, programs, arguments, uses_backports=False):
    """The guest has `directory`/extra, with the script `library_name`, in /extra."""
    (directory / "extra").mkdir(exist_ok=True)
    for name in (library_name, "guest_repeat_unconfirmed.sh"):
        shutil.copy(Path(__file__).with_name(name), directory / "extra")
    boot_files = build_boot_files(
        directory, job_name, ["/usr/sbin/mke2fs", *programs], extra_module_names=MODULE_NAMES,
        extra_directory=directory / "extra", uses_backports=uses_backports)
    console_path = directory / "console.log"
    arguments = ["-m", "1G", "-cpu", "Westmere", "-smp", "2",
                 *create_drive(directory / "scratch.img"), *arguments]
    with run_qemu(boot_files, console_path, arguments):
        wait_until(lambda: "RESULT" in console_path.read_text(errors="replace"), "the guest ends",
                   timeout_seconds=GUEST_TIMEOUT_SECONDS)
    console = console_path.read_text(errors="replace")
    assert "RESULT passed" in console, console
    for path in (*boot_files, directory / "scratch.img"):
        path.unlink()


def run_cluster_job(directory, job_name, arguments=(), uses_backports=False):
    run_tool("strip", "-o", directory / "firn", get_binary_path())
    holder_path = directory / "hold_memory_mapping"
    run_tool("cc", "-o", holder_path, Path(__file__).with_name("hold_memory_mapping.c"))
    programs = [str(directory / "firn"), str(holder_path), "etcd", "nbdcopy", "/usr/sbin/e2fsck",
                "/usr/sbin/sgdisk"]
    run_job(directory, job_name, "guest_cluster.sh", programs, arguments, uses_backports)


def test_mapped_volume_survives_restarts_and_fails_after_a_loss(tmp_path):
    run_cluster_job(tmp_path, "guest_mapping.sh")


@pytest.mark.parametrize("kernel_version, scenarios", [
    ("6.1", "lose_attachment_during_first_open,unmap_device_with_indirect_users,"
            "unmap_device_without_descriptor,map_on_destination_of_failed_migration,empty_etcd"),
    ("6.12", "crash_agent_before_growth,resize_busy_device,lose_attachment_of_closed_device,"
             "format_partition_of_mapped_volume,revive_device_while_export_is_in_use"),
], ids=["6.1", "6.12"])
def test_mapped_device_scenarios(tmp_path, kernel_version, scenarios):
    arguments = ["-append", f"{KERNEL_ARGUMENTS} scenarios={scenarios}"]
    run_cluster_job(tmp_path, "guest_mapping_faults.sh", arguments, kernel_version == "6.12")


def test_mapped_volume_under_systemd_survives_a_freeze_and_a_shutdown(tmp_path):
    run_tool("cmake", "--install", get_binary_path().parent, "--strip", "--prefix",
             tmp_path / "extra/usr")
    arguments = [*create_drive(tmp_path / "disk.img"),
                 "-virtfs", "local,path=/usr,mount_tag=usr,security_model=none,readonly=on"]
    run_job(tmp_path, "guest_systemd.sh", "guest_systemd_steps.sh", [], arguments)
