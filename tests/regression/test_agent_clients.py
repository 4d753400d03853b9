"""One client beside a neighbour, a stop of the agent or a key rotation."""

import contextlib
import os
import struct
import subprocess
import time

from regression.test_nbd_closed_connections import DISCONNECT, WRITE, connect_socket, encode_request
from support.block_io import open_export
from support.command_line import get_binary_path
from support.nbd_requests import BLOCK_BYTES, make_block
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import KIB, MIB
from support.vhost_user import BlockRequest, VhostUserDriver
from support.volume_content import fill_volume


def start_one_agent(start_cluster, **options):
    return start_cluster(server_count=3, disks_per_server=1, agent_count=1, **options)


def test_largest_write_of_a_guest_with_two_disks_delays_no_neighbour(start_cluster):
    request_bytes = 126 * 256 * KIB  # The advertised maximum.
    cluster = start_one_agent(start_cluster, settings={"agent.threads": "1"})
    with contextlib.ExitStack() as stack:
        neighbour = stack.enter_context(
            open_export(cluster.attach_new_volume("neighbour", "16M")["uri"]))
        for name in ("idle", "busy"):
            cluster.run_command("volume", "create", name, "--size", "1G")
            attachment = cluster.run_command(
                "volume", "attach", name, "--protocol", "vhost-user-blk")
            driver = stack.enter_context(contextlib.closing(VhostUserDriver()))
            driver.connect_device(attachment["socket_path"])
        zeros, results, delay_fractions = bytearray(request_bytes), [], []
        for _ in range(15):
            driver.submit_request(BlockRequest("write", 0, request_bytes, zeros, results.append))
            time.sleep(0.001)  # The agent takes the write first.
            start_time = time.monotonic()
            neighbour.pread(BLOCK_BYTES, 0)
            read_seconds = time.monotonic() - start_time
            while driver.list_open_requests():
                driver.poll_queue(TIMEOUT_SECONDS)
            delay_fractions.append(read_seconds / (time.monotonic() - start_time))
    assert not any(results)
    # A busy host delays some reads, but without slices each one waits for most of the write.
    assert sorted(delay_fractions)[4] < 0.2, delay_fractions


def test_stop_of_the_agent_finishes_the_requests_before_a_disconnect(start_cluster):
    write_count, reply_bytes = 30, 16
    cluster = start_one_agent(start_cluster)
    uri = cluster.attach_new_volume("data", "16M", "--iops-limit", 10)["uri"]
    block = make_block("data")
    with connect_socket(uri) as connection, connection.makefile("rb") as replies:
        connection.sendall(b"".join(
            encode_request(WRITE, index * BLOCK_BYTES, payload=block)
            for index in range(write_count)) + encode_request(DISCONNECT))
        assert struct.unpack(">4xI8x", replies.read(reply_bytes)) == (0,)
        cluster.terminate_process("agent0")
        cluster.inject_fault("restart", "agent0")
        with contextlib.suppress(ConnectionError):
            replies.read()
    wait_until(lambda: cluster.get_volume_status("data")["acknowledged_epoch"] is not None,
               "the volume serves")
    with open_export(uri) as handle:
        stored_count = handle.pread(write_count * BLOCK_BYTES, 0).count(block)
    assert stored_count == write_count, f"stored_count={stored_count} of {write_count}"


def test_export_outlives_a_key_rotation(start_cluster):
    cluster = start_one_agent(start_cluster)
    cluster.run_command("volume", "create", "data", "--size", "16M")
    fill_volume(cluster, "data", 1)

    def wait_for_key_count(key_count):
        wait_until(lambda: all(len(daemon["key_ids"]) == key_count
                               for daemon in cluster.run_command("cluster", "key", "list")),
                   f"every daemon has {key_count} keys")

    command = [get_binary_path(), "volume", "export", "data", "-"]
    with subprocess.Popen(command, env={**os.environ, "FIRN_CONFIG": str(cluster.config_path)},
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as export:
        try:
            assert len(export.stdout.read(MIB)) == MIB  # The full pipe then holds the export.
            cluster.run_command("cluster", "key", "add")
            wait_for_key_count(2)
            cluster.run_command("cluster", "key", "retire", "--yes")
            wait_for_key_count(1)
            stderr = export.communicate(timeout=TIMEOUT_SECONDS)[1].decode()
        finally:
            export.kill()
    assert export.returncode == 0, stderr
