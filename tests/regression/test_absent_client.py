"""A client whose connection the agent has ended keeps the volume while its process runs."""

import subprocess

import nbd
import pytest

from support.block_io import open_export
from support.nbd_requests import BLOCK_BYTES, read_block, wait_for_reply
from support.polling import wait_until


@pytest.mark.parametrize("event", ["restart", "resize"])
def test_idle_client_keeps_its_connection_slot(small_cluster, event):
    cluster = small_cluster
    attachment = cluster.attach_new_volume("data", "1M")
    uri = attachment["uri"]
    with subprocess.Popen(["qemu-io", "-f", "raw", uri], stdin=subprocess.PIPE) as client:
        try:
            client.stdin.write(b"write -P 68 0 4k\n")
            client.stdin.flush()
            wait_until(lambda: cluster.get_volume_status("data")["written_bytes"], "qemu-io writes")
            if event == "resize":
                cluster.run_command("volume", "resize", "data", "--size", "2M", "--reconnect")
            else:
                cluster.inject_fault("restart", "agent0")
            cluster.run_command("volume", "sync", "data")
            wait_until(
                lambda: cluster.get_volume_status("data")["connection_count"] == 0,
                "the connection has ended",
            )
            with pytest.raises(nbd.Error):
                read_block(uri)
            assert "--force" in cluster.run_refused_command("volume", "detach", "data")
        finally:
            client.kill()
    assert read_block(uri) == "D" * BLOCK_BYTES
    cluster.detach_volume("data")


def test_flush_passes_throttled_reads(small_cluster):
    uri = small_cluster.attach_new_volume("data", "1M", "--iops-limit", 1)["uri"]
    with open_export(uri) as handle:
        for _ in range(60):
            handle.aio_pread(nbd.Buffer(BLOCK_BYTES), 0)
        assert wait_for_reply(handle, handle.aio_flush())
        assert handle.aio_in_flight() > 0


def test_idle_client_keeps_its_snapshot_attached(small_cluster):
    cluster = small_cluster
    cluster.run_command("volume", "create", "data", "--size", "1M")
    cluster.run_command("snapshot", "create", "data@first")
    uri = cluster.run_command("volume", "attach", "data@first")["uri"]
    with subprocess.Popen(["qemu-io", "-r", "-f", "raw", uri], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as client:
        try:
            print("read 0 512", file=client.stdin, flush=True)
            assert "read 512/512" in client.stdout.readline()
            cluster.inject_fault("restart", "agent0")
            assert "--force" in cluster.run_refused_command("volume", "detach", "data@first")
            log_path = cluster.directory / "logs/agent0.log"
            wait_until(lambda: log_path.read_text().count("serving snapshot") == 2, "it is served")
            with pytest.raises(nbd.Error):
                read_block(uri)
            assert "--force" in cluster.run_refused_command("volume", "detach", "data@first")
        finally:
            client.kill()
    with open_export(uri) as handle:
        assert handle.pread(BLOCK_BYTES, 0) == bytes(BLOCK_BYTES)
    cluster.run_command("volume", "detach", "data@first")
