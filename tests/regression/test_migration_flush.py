"""A flush on the destination of a migration covers the writes that the source has acknowledged."""

import subprocess

import nbd
import pytest

from support.block_io import open_export
from support.nbd_requests import BLOCK_BYTES, make_block, wait_for_reply
from support.polling import TIMEOUT_SECONDS, wait_until

WAIT_SECONDS = 1.5


def open_destination(cluster, name, source):
    return cluster.run_command(
        "volume", "attach", name, "--agent", "agent1", "--migrate-from", source["attachment_id"]
    )


@pytest.fixture
def cluster(small_cluster):
    return small_cluster


@pytest.mark.parametrize(
    ("mode", "is_mode_changed"), [("durable", False), ("fast", True), ("fast", False)])
def test_flush_waits_until_the_source_has_saved(cluster, mode, is_mode_changed):
    attachment = cluster.attach_new_volume("data", "4M", "--flush-mode", mode)
    incoming = open_destination(cluster, "data", attachment)
    with open_export(attachment["uri"]) as source, open_export(incoming["uri"]) as destination:
        if is_mode_changed:
            cluster.run_command("volume", "set", "data", "--flush-mode", "durable")
        cluster.pause_processes(cluster.server_names)
        source.pwrite(make_block("new"), 0)
        cookie = destination.aio_flush()
        assert not wait_for_reply(destination, cookie, WAIT_SECONDS)
        cluster.inject_faults("resume", cluster.server_names)
        assert wait_for_reply(destination, cookie)
        status = cluster.get_volume_status("data")
        assert (status["agent"], status["undurable_bytes"]) == ("agent0", 0)
        cluster.inject_fault("power-loss", "agent0")
    recovered = cluster.run_command("volume", "attach", "data", "--agent", "agent1", "--force")
    with open_export(recovered["uri"]) as handle:
        assert handle.pread(BLOCK_BYTES, 0) == make_block("new")


def test_source_flushes_wait_if_the_destination_process_writes_to_another_volume(cluster):
    attachment = cluster.attach_new_volume("log", "4M")
    cluster.run_command("volume", "create", "other", "--size", "4M")
    other_uri = cluster.run_command("volume", "attach", "other", "--agent", "agent1")["uri"]
    incoming = open_destination(cluster, "log", attachment)
    source_command = ["qemu-io", "-f", "raw", "-c", "write -f 0 4k", attachment["uri"]]
    with open_export(incoming["uri"]), open_export(other_uri) as other:
        other.pwrite(make_block("other"), 0)
        cluster.pause_processes(cluster.server_names)
        with subprocess.Popen(source_command) as source:
            with pytest.raises(subprocess.TimeoutExpired):
                source.wait(WAIT_SECONDS)
            cluster.inject_faults("resume", cluster.server_names)
            assert source.wait(TIMEOUT_SECONDS) == 0


def test_fast_flush_waits_beyond_the_age_limit(cluster):
    attachment = cluster.attach_new_volume("data", "4M")
    incoming = open_destination(cluster, "data", attachment)
    with open_export(attachment["uri"]) as source, open_export(incoming["uri"]) as destination:
        cluster.pause_processes(cluster.server_names)
        source.pwrite(make_block("new"), 0)
        wait_until(
            lambda: cluster.get_volume_status("data")["durability_lag_seconds"] > 2,
            "the write exceeds the age limit",
        )
        cookie = destination.aio_flush()
        assert not wait_for_reply(destination, cookie, WAIT_SECONDS)
        cluster.inject_faults("resume", cluster.server_names)
        assert wait_for_reply(destination, cookie)


def test_first_write_does_not_pass_a_forwarded_read(cluster):
    """The read is forwarded in eight parts, and the source pauses before the last one."""
    attachment = cluster.attach_new_volume("data", "32M")
    incoming = open_destination(cluster, "data", attachment)
    with open_export(incoming["uri"]) as destination:
        size = destination.get_size()
        content = nbd.Buffer(size)
        cluster.pause_processes(["agent0"])
        read_cookie = destination.aio_pread(content, 0)
        write_cookie = destination.aio_pwrite(make_block("later"), size - BLOCK_BYTES)
        cluster.inject_fault("resume", "agent0")
        assert wait_for_reply(destination, read_cookie)
        assert wait_for_reply(destination, write_cookie)
        assert content.to_bytearray().count(0) == size


def test_source_answers_flushes_after_a_handover_during_a_forwarded_read(cluster):
    attachment = cluster.attach_new_volume("data", "64M")
    incoming = open_destination(cluster, "data", attachment)
    with open_export(attachment["uri"]) as source, open_export(incoming["uri"]) as destination:
        size = source.get_size() // 2
        source.pwrite(b"x" * size, 0)
        cluster.run_command("volume", "sync", "data")
        read_cookie = destination.aio_pread(nbd.Buffer(size), 0)
        write_cookie = destination.aio_pwrite(make_block("later"), size)
        assert wait_for_reply(destination, read_cookie)
        assert wait_for_reply(destination, write_cookie)
        source.flush()
