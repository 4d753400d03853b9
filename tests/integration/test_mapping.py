"""`firn volume map` with the kernel's NBD driver, inside an emulated guest."""

from integration.guest import build_boot_files, run_qemu
from support.block_io import run_tool
from support.command_line import get_binary_path
from support.polling import wait_until

GUEST_TIMEOUT_SECONDS = 600


def test_mapped_volume_survives_restarts_and_fails_after_a_loss(tmp_path):
    run_tool("strip", "-o", tmp_path / "firn", get_binary_path())
    programs = [str(tmp_path / "firn"), "etcd", "/usr/sbin/mke2fs", "/usr/sbin/e2fsck"]
    boot_files = build_boot_files(tmp_path, "guest_mapping.sh", programs)
    console_path = tmp_path / "console.log"
    run_tool("truncate", "--size=4G", tmp_path / "scratch.img")
    arguments = ["-m", "1G", "-cpu", "Westmere", "-smp", "2",
                 "-drive", f"file={tmp_path}/scratch.img,format=raw,if=virtio,cache=unsafe"]
    with run_qemu(boot_files, console_path, arguments):
        wait_until(lambda: "RESULT" in console_path.read_text(errors="replace"), "the guest ends",
                   timeout_seconds=GUEST_TIMEOUT_SECONDS)
    console = console_path.read_text(errors="replace")
    assert "RESULT passed" in console, console
