"""One client process with a log volume and a data volume, both in fast mode."""

import contextlib
import subprocess

import nbd
import pytest

from support.block_io import open_export
from support.polling import wait_until

SECTOR_BYTES = 512


def encode_counter(counter):
    return counter.to_bytes(SECTOR_BYTES, "little")


def recover_counter(cluster, volume_name):
    attachment = cluster.run_command("volume", "attach", volume_name, "--force")
    with open_export(attachment["uri"]) as handle:
        return int.from_bytes(handle.pread(SECTOR_BYTES, 0), "little")


def has_completed(handle, cookie):
    handle.poll(500)
    return handle.aio_command_completed(cookie)


@pytest.mark.parametrize("is_hot_plugged", [False, True])
def test_power_loss_leaves_no_data_without_its_flushed_log(cluster, is_hot_plugged):
    """Two agents of one host serve the volumes, so that only the log volume is partitioned."""
    with contextlib.ExitStack() as stack:

        def connect(volume_name, agent):
            cluster.run_command("volume", "create", volume_name, "--size", "1M")
            attachment = cluster.run_command("volume", "attach", volume_name, "--agent", agent)
            return stack.enter_context(open_export(attachment["uri"]))

        log, data = connect("log", "agent0"), connect("data", "agent1")
        for handle in [] if is_hot_plugged else [log, data]:
            handle.pwrite(encode_counter(0), 0)
        assert cluster.get_volume_status("log")["multi_volume_client"]
        cluster.inject_fault("partition", "agent0")
        if has_completed(log, log.aio_pwrite(encode_counter(1), 0, flags=nbd.CMD_FLAG_FUA)):
            has_completed(data, data.aio_pwrite(encode_counter(1), 0))
        cluster.run_command("volume", "sync", "data")
        cluster.inject_faults("power-loss", cluster.agent_names)
    cluster.inject_fault("heal")
    cluster.inject_faults("restart", cluster.agent_names)
    assert [recover_counter(cluster, name) for name in ("log", "data")] == [0, 0]


def test_volumes_of_different_processes_are_independent(cluster):
    other_uri = cluster.attach_new_volume("other", "1M")["uri"]
    uri = cluster.attach_new_volume("volume", "1M")["uri"]
    command = ["qemu-io", "-f", "raw", other_uri]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process, open_export(uri) as handle:
        process.stdin.write(b"write 0 512\n")
        process.stdin.flush()
        wait_until(lambda: cluster.get_volume_status("other")["written_bytes"], "qemu-io writes")
        handle.pwrite(encode_counter(1), 0)
        for name in ("volume", "other"):
            assert not cluster.get_volume_status(name)["multi_volume_client"]


def test_volumes_of_two_nbdfuse_processes_are_one_guest(cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        for name in ("log", "data"):
            uri = cluster.attach_new_volume(name, "1M")["uri"]
            path = tmp_path / name / "disk"
            path.parent.mkdir()
            stack.enter_context(subprocess.Popen(["nbdfuse", "-C", "1", path, uri]))
            stack.callback(subprocess.run, ["fusermount3", "-uz", path.parent])
            wait_until(path.exists, "nbdfuse serves the export")
        assert cluster.get_volume_status("log")["multi_volume_client"]


def test_guest_option(cluster):
    def run_refused_attach(*arguments):
        return cluster.run_refused_command("volume", "attach", *arguments)

    for name in ("log", "data"):
        cluster.run_command("volume", "create", name, "--size", "1M")
    for guest_id in ("", "a/b", "x" * 64):
        assert "invalid guest name" in run_refused_attach("log", "--guest", guest_id)
    assert "requires a volume" in run_refused_attach("log@first", "--guest", "database")
    sources = {
        name: cluster.run_command("volume", "attach", name, "--guest", "database")
        for name in ("log", "data")
    }
    assert cluster.get_volume_status("log")["multi_volume_client"]
    assert cluster.run_command("volume", "attach", "log")["uri"] == sources["log"]["uri"]
    cluster.attach_new_volume("third", "1M")
    assert not cluster.get_volume_status("third")["multi_volume_client"]
    cluster.run_command("volume", "attach", "third", "--guest", "database")
    assert cluster.get_volume_status("third")["multi_volume_client"]
    assert "guest='database'" in run_refused_attach("log", "--guest", "other")

    incoming = cluster.run_command(
        "volume", "attach", "log", "--agent", "agent1",
        "--migrate-from", sources["log"]["attachment_id"],
    )
    with open_export(incoming["uri"]) as handle:
        handle.pwrite(encode_counter(1), 0)
    assert cluster.get_volume_status("log")["guest"] == "database"
