"""What happens to the requests of an NBD client that closes its socket, or reads no reply."""

import contextlib
import socket
import struct
import time

import nbd
import pytest

from support.block_io import duplicate_socket, open_export
from support.known_bugs import check_promise, mark_known_bug
from support.nbd_requests import wait_for_reply
from support.polling import wait_until
from support.units import KIB, MIB

READ, WRITE, DISCONNECT, FLUSH, TRIM = 0, 1, 2, 3, 4
REQUEST_COUNT_MAX = 512


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1, agent_count=1)


def attach_volume(cluster, connection_count, *create_options):
    cluster.run_command("volume", "create", "volume", "--size", "256M", *create_options)
    options = ("--max-connections", connection_count)
    return cluster.run_command("volume", "attach", "volume", *options)["uri"]


def connect_socket(uri):
    """Returns a socket in the transmission phase."""
    handle = nbd.NBD()
    handle.connect_uri(uri)
    connection = duplicate_socket(handle)
    connection.settimeout(60)
    return connection


def encode_request(command, offset=0, size=0, payload=b""):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, size or len(payload)) + payload


def wait_for_connection_count(cluster, count):
    wait_until(lambda: cluster.get_volume_status("volume")["connection_count"] == count,
               f"the volume has {count} connections", 30)


@pytest.mark.parametrize("sends_disconnect", [False, True])
@pytest.mark.parametrize("connects_first", [False, True])
def test_write_of_a_closed_connection_never_follows_a_newer_one(
    cluster, sends_disconnect, connects_first
):
    uri = attach_volume(cluster, 2, "--iops-limit", 400)
    trims = encode_request(TRIM, 0, 512) * 700
    requests = trims + encode_request(WRITE, MIB, payload=b"O" * 512) + trims
    with contextlib.ExitStack() as stack:
        handle = stack.enter_context(open_export(uri)) if connects_first else None
        with connect_socket(uri) as old_connection:
            old_connection.sendall(requests + encode_request(DISCONNECT) * sends_disconnect)
        handle = handle or stack.enter_context(open_export(uri))
        handle.pwrite(b"N" * 512, MIB)
        wait_for_connection_count(cluster, 1)
        assert handle.pread(512, MIB) == b"N" * 512


@pytest.mark.parametrize("first_index, stops_receiving", [
    (0, False), (1, False), pytest.param(0, True, marks=mark_known_bug("N375", False)),
])
def test_closes_keep_their_order_while_the_agent_is_paused(cluster, first_index, stops_receiving):
    uri = attach_volume(cluster, 2)
    with connect_socket(uri) as older, connect_socket(uri) as newer:
        first, second = (newer, older) if first_index else (older, newer)
        cluster.pause_processes(["agent0"])
        if stops_receiving:
            second.shutdown(socket.SHUT_RD)
        for connection, content in ((first, b"O"), (second, b"N")):
            connection.sendall(
                encode_request(WRITE, 0, payload=content * 512) + encode_request(DISCONNECT))
            connection.shutdown(socket.SHUT_RDWR if connection is first else socket.SHUT_WR)
        cluster.inject_fault("resume", "agent0")
        assert stops_receiving or second.recv(1)
    wait_for_connection_count(cluster, 0)
    with open_export(uri) as handle:
        check_promise(handle.pread(512, 0) == b"N" * 512, "the earlier write took effect last")


def test_half_closed_client_that_reads_no_replies_does_not_block_other_writes(cluster):
    uri = attach_volume(cluster, 2)
    with open_export(uri) as handle, connect_socket(uri) as connection:
        connection.sendall(
            encode_request(READ, 0, MIB) * 100 + encode_request(WRITE, 0, payload=b"O" * KIB)
            + encode_request(DISCONNECT)
        )
        connection.shutdown(socket.SHUT_WR)
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"N" * 512)), 0)
        assert wait_for_reply(handle, cookie, 30)
        assert handle.pread(KIB, 0) == b"N" * 512 + b"O" * 512


def test_requests_before_disconnect_finish_although_their_replies_fail(cluster):
    uri = attach_volume(cluster, 1, "--iops-limit", 1000)
    count = 4 * REQUEST_COUNT_MAX
    with connect_socket(uri) as connection:
        connection.sendall(b"".join([
            *(encode_request(WRITE, index * KIB, payload=b"W" * KIB) for index in range(count)),
            encode_request(DISCONNECT),
        ]))
    wait_for_connection_count(cluster, 0)
    with open_export(uri) as handle:
        assert handle.pread(count * KIB, 0).count(b"W") == count * KIB


def test_replies_after_disconnect_wait_until_another_client_needs_the_slot(cluster):
    uri = attach_volume(cluster, 2)
    with connect_socket(uri) as replaced, connect_socket(uri) as connection:
        for sender in (connection, replaced):
            sender.sendall(encode_request(READ, 0, 32 * MIB) + encode_request(DISCONNECT))
        with open_export(uri), connection.makefile("rb") as replies:  # The handshake takes 8 s.
            received_bytes = len(replies.read())
    assert received_bytes > 32 * MIB


@pytest.mark.parametrize("is_half_closed", [False, True])
def test_client_that_reads_slowly_after_disconnect_gets_its_replies(
    cluster, thread_pool, is_half_closed
):
    uri = attach_volume(cluster, 1)
    with connect_socket(uri) as connection, connection.makefile("rb") as replies:
        connection.sendall(encode_request(READ, 0, 32 * MIB) * 2 + encode_request(DISCONNECT))
        if is_half_closed:
            connection.shutdown(socket.SHUT_WR)
        successor = thread_pool.submit(lambda: connect_socket(uri).close())
        received_bytes = 0
        while part := replies.read(MIB):
            received_bytes += len(part)
            time.sleep(0 if successor.done() else 0.2)
    assert received_bytes > 64 * MIB


@pytest.mark.parametrize("trim_count", [100, REQUEST_COUNT_MAX + 100])
def test_requests_before_disconnect_finish_after_a_resize_with_reconnect(cluster, trim_count):
    """Above REQUEST_COUNT_MAX, the agent has not received DISCONNECT at the resize."""
    uri = attach_volume(cluster, 1, "--iops-limit", 1)
    with connect_socket(uri) as connection, connection.makefile("rb") as replies:
        connection.sendall(
            encode_request(TRIM, 0, 512) * trim_count
            + encode_request(WRITE, MIB, payload=b"W" * 512) + encode_request(DISCONNECT)
        )
        cluster.run_command("volume", "resize", "volume", "--size", "512M", "--reconnect")
        cluster.run_command("volume", "set", "volume", "--iops-limit", 0)
        assert len(replies.read()) == 16 * (trim_count + 1)
    with open_export(uri) as handle:
        assert handle.pread(512, MIB) == b"W" * 512


def test_waiting_writes_end_with_a_connection_that_is_at_its_limit(cluster):
    uri = attach_volume(cluster, 1)
    with connect_socket(uri) as connection:
        cluster.pause_processes(cluster.server_names)
        with contextlib.suppress(TimeoutError):
            connection.settimeout(3)
            while True:
                connection.sendall(encode_request(WRITE, 0, payload=b"W" * MIB))
        with pytest.raises(nbd.Error):
            connect_socket(uri)
        written_bytes = cluster.get_volume_status("volume")["written_bytes"]
        connection.shutdown(socket.SHUT_RDWR)
    wait_for_connection_count(cluster, 0)
    with open_export(uri) as handle:
        cluster.inject_faults("resume", cluster.server_names)
        handle.flush()
    assert cluster.get_volume_status("volume")["written_bytes"] == written_bytes


def test_unread_replies_take_little_memory(cluster):
    uri = attach_volume(cluster, 1)
    # Invalid requests are answered without any other allocation.
    requests = encode_request(FLUSH, 512) * 5000
    with connect_socket(uri) as connection:
        connection.settimeout(2)
        initial_bytes = cluster.get_resident_bytes("agent0", "RssAnon")
        with pytest.raises(TimeoutError):
            while True:
                connection.sendall(requests)
        assert cluster.get_resident_bytes("agent0", "RssAnon") - initial_bytes < 16 * MIB


def test_clients_that_stall_within_a_write_do_not_block_another_volume(start_cluster):
    cluster = start_cluster(
        server_count=3, disks_per_server=1, agent_count=1, settings={"agent.memory_limit": "32M"}
    )
    uris = [cluster.attach_new_volume(f"volume{index}", "64M")["uri"] for index in range(4)]
    with contextlib.ExitStack() as stack:
        for uri in uris[1:]:
            connection = stack.enter_context(connect_socket(uri))
            connection.settimeout(0.3)
            with contextlib.suppress(TimeoutError):
                connection.sendall(encode_request(WRITE, 0, 32 * MIB, bytes(16 * MIB)))
        handle = stack.enter_context(open_export(uris[0]))
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"W" * 8 * MIB)), 0)
        assert wait_for_reply(handle, cookie, 5), "a write of 8 MiB has waited for 5 s"
