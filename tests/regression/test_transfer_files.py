"""The files, devices and pipes of imports and exports."""

import os
import signal
import subprocess
import tarfile

import pytest

from support.block_io import make_pattern, open_export, run_tool, write_pattern
from support.command_line import REPOSITORY_DIRECTORY, get_binary_path
from support.disk_images import find_copies, flip_bit, get_marker
from support.images import export_and_compare, start_piped_command
from support.known_bugs import check_promise
from support.polling import wait_until
from support.units import MIB

VOLUME_BYTES = 8 * MIB
CONTENT = b"".join(make_pattern(1, offset) for offset in range(0, VOLUME_BYTES, MIB))


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="512M", agent_count=1,
                            settings={"server.extent_blocks": "256"})
    with open_export(cluster.attach_new_volume("source", VOLUME_BYTES)["uri"]) as handle:
        write_pattern(handle, 1, VOLUME_BYTES)
    cluster.detach_volume("source")
    cluster.run_command("snapshot", "create", "source@first")
    return cluster


def export_backup(cluster, path):
    cluster.run_command("volume", "export", "source@first", path, "--format", "stream", "--yes")


def test_export_does_not_reuse_an_old_partial_file(cluster, tmp_path):
    partial_path = tmp_path / "image.partial"
    partial_path.write_bytes(b"old")
    partial_path.chmod(0o644)
    with partial_path.open("rb") as earlier_reader:
        cluster.run_command("volume", "export", "source", tmp_path / "image")
        assert earlier_reader.read(16) == b"old"
    assert (tmp_path / "image").stat().st_mode & 0o777 == 0o600


@pytest.mark.root
def test_backup_on_a_block_device_restores(cluster, tmp_path):
    (tmp_path / "device").write_bytes(b"\xff" * 2 * VOLUME_BYTES)
    device = run_tool("losetup", "--find", "--show", tmp_path / "device").strip()
    try:
        export_backup(cluster, device)
        cluster.run_command("volume", "import", device, "restored", "--apply")
    finally:
        run_tool("losetup", "--detach", device)
    export_and_compare(cluster, "restored", CONTENT)


def test_export_to_dev_stdout_has_only_the_image(cluster):
    with start_piped_command(cluster, "volume", "export", "source", "/dev/stdout") as process:
        matches = process.communicate()[0] == CONTENT
    assert (process.returncode, matches) == (0, True)


def test_replacing_restore_rewrites_a_damaged_volume(cluster, tmp_path):
    export_backup(cluster, tmp_path / "backup")
    cluster.run_command("volume", "import", tmp_path / "backup", "restored", "--apply")
    assert "flush mode" in cluster.run_refused_command(
        "volume", "import", tmp_path / "backup", "restored", "--apply", "--flush-mode", "durable")
    copies = find_copies(cluster, get_marker(1, MIB))
    assert len(copies) == 3
    for disk_name, offsets in copies.items():
        for offset in offsets:
            flip_bit(cluster, disk_name, offset)
    cluster.run_command("volume", "import", tmp_path / "backup", "restored", "--apply",
                        "--replace", "--flush-mode", "durable", "--yes")
    export_and_compare(cluster, "restored", CONTENT)
    assert cluster.get_volume_status("restored")["flush_mode"] == "durable"


def test_import_starts_at_the_position_of_stdin(cluster, tmp_path):
    with (tmp_path / "image").open("w+b", buffering=0) as file:
        file.write(os.urandom(1000))
        file.seek(1000 + MIB)
        file.write(CONTENT)
        file.seek(1000)
        subprocess.run([get_binary_path(), "--config", cluster.config_path, "volume", "import",
                        "-", "copy"], stdin=file, check=True)
    export_and_compare(cluster, "copy", bytes(MIB) + CONTENT)


def test_truncated_incremental_backup_from_a_pipe_keeps_the_base(cluster, tmp_path):
    export_backup(cluster, tmp_path / "full")
    cluster.run_command("volume", "import", tmp_path / "full", "restored", "--apply")
    with open_export(cluster.run_command("volume", "attach", "source")["uri"]) as handle:
        write_pattern(handle, 2, VOLUME_BYTES)
    cluster.run_command("snapshot", "create", "source@second")
    cluster.run_command("volume", "export", "source@second", tmp_path / "next", "--since", "first")
    stream = (tmp_path / "next").read_bytes()
    for size in (200, len(stream) - 1, len(stream)):
        export_and_compare(cluster, "restored", CONTENT)
        with start_piped_command(
            cluster, "volume", "import", "-", "restored", "--apply"
        ) as process:
            process.communicate(stream[:size])
        assert process.returncode == (0 if size == len(stream) else 1)


def test_hangup_ends_the_attachment_of_an_export(cluster):
    previous_handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    try:
        process = start_piped_command(cluster, "volume", "export", "source", "-")
    finally:
        signal.signal(signal.SIGHUP, previous_handler)
    with process:
        assert process.stdout.read(4096)
        process.send_signal(signal.SIGHUP)
        process.communicate()
    assert cluster.get_volume_status("source")["state"] == "detached"


def test_import_continues_when_its_agent_returns_at_another_address(cluster):
    with start_piped_command(cluster, "volume", "import", "-", "copy", "--size", VOLUME_BYTES,
                             "--agent", "agent0") as process:
        process.stdin.write(CONTENT[:5 * MIB])
        process.stdin.flush()
        wait_until(lambda: cluster.get_volume_status("copy")["state"] == "attached", "it runs")
        cluster.inject_fault("kill", "agent0")
        host, port = cluster.list_processes()["etcd0"]["address"].split(":")
        command = [get_binary_path(), "--config", cluster.config_path, "agent", "--name", "agent0",
                   "--listen", f"{host}:{int(port) + 240}", "--threads", "1"]
        with subprocess.Popen(command) as agent:
            try:
                message = process.communicate(CONTENT[5 * MIB:])[1]
                assert process.returncode == 0, message
                export_and_compare(cluster, "copy", CONTENT)
            finally:
                agent.terminate()


def test_damaged_rbd_diff_gives_no_usable_volume(cluster, tmp_path):
    with tarfile.open(REPOSITORY_DIRECTORY / "tests/formats/rbd/diffs.tar.xz") as archive:
        archive.extractall(tmp_path)
    content = bytearray((tmp_path / "full.diff").read_bytes())
    content[-100] ^= 1
    (tmp_path / "damaged.diff").write_bytes(content)
    cluster.run_command("volume", "import", tmp_path / "damaged.diff", "copy", "--apply")
    command = cluster.start_command("volume", "attach", "copy")
    check_promise(command.wait_for_output()[0] != 0, "a diff with a changed byte is in use")
