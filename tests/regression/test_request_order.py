"""The order of overlapping requests of one connection."""

import os
import socket
import struct

import nbd
import pytest

from support.block_io import open_export, write_pattern
from support.polling import wait_until
from support.units import KIB, MIB

READ_COMMAND, WRITE_COMMAND, TRIM_COMMAND, BLOCK_STATUS_COMMAND = 0, 1, 4, 7
SIMPLE_REPLY_MAGIC = struct.pack(">I", 0x67446698)
BLOCK_BYTES = 4096


def encode_request(command, cookie, offset, size):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, size)


def test_read_does_not_return_the_write_after_it(start_cluster):
    """The reads before it exhaust the time slice, so the read waits inside the volume."""
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    handle = nbd.NBD()
    handle.set_request_structured_replies(False)
    handle.connect_uri(cluster.attach_new_volume("volume", "64M")["uri"])
    write_pattern(handle, 1, 2 * MIB, start=32 * MIB)
    cluster.run_command("volume", "sync", "volume")
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        connection.settimeout(60)
        replies = connection.makefile("rb")
        for offset in range(0, 50 * BLOCK_BYTES, BLOCK_BYTES):
            reads = [(32 * MIB + index * 64 * KIB, 64 * KIB) for index in range(32)]
            reads.append((offset, BLOCK_BYTES))
            requests = [
                encode_request(READ_COMMAND, cookie, *read) for cookie, read in enumerate(reads)
            ]
            requests.append(encode_request(WRITE_COMMAND, len(reads), offset, BLOCK_BYTES))
            connection.sendall(b"".join(requests) + b"W" * BLOCK_BYTES)
            contents = {}
            for _ in requests:
                _, error, cookie = struct.unpack(">IIQ", replies.read(16))
                assert error == 0
                contents[cookie] = replies.read(reads[cookie][1] if cookie < len(reads) else 0)
            assert contents[len(reads) - 1].count(0) == BLOCK_BYTES, f"offset={offset}"


def receive_reply(replies):
    """Returns the cookie and the payload of a reply that is simple or has one chunk."""
    if replies.read(4) == SIMPLE_REPLY_MAGIC:
        return struct.unpack(">IQ", replies.read(12))[1], b""
    _, _, cookie, size = struct.unpack(">HHQI", replies.read(16))
    return cookie, replies.read(size)


def test_block_status_does_not_show_the_trim_after_it(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(cluster.attach_new_volume("volume", "8M")["uri"])
    write_pattern(handle, 1, 8 * MIB)
    cluster.run_command("volume", "sync", "volume")
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        connection.settimeout(60)
        replies = connection.makefile("rb")
        for offset in range(0, 2 * MIB, 64 * KIB):
            requests = [(READ_COMMAND, 4 * MIB + index * 64 * KIB) for index in range(32)]
            requests += [(BLOCK_STATUS_COMMAND, offset), (TRIM_COMMAND, offset)]
            connection.sendall(b"".join(
                encode_request(command, cookie, start, 64 * KIB)
                for cookie, (command, start) in enumerate(requests)
            ))
            payloads = dict(receive_reply(replies) for _ in requests)
            _, _, flags = struct.unpack(">III", payloads[32][:12])
            assert flags & nbd.STATE_HOLE == 0, f"offset={offset}"


@pytest.mark.parametrize("has_own_write", [False, True])
def test_unread_replies_do_not_hold_back_the_write_of_another_connection(
    start_cluster, has_own_write
):
    cluster = start_cluster(
        server_count=3, disks_per_server=1, agent_count=1, settings={"agent.memory_limit": "8M"}
    )
    cluster.run_command("volume", "create", "volume", "--size", "64M")
    uri = cluster.run_command("volume", "attach", "volume", "--max-connections", 2)["uri"]
    reader = nbd.NBD()
    reader.connect_uri(uri)
    with socket.socket(fileno=os.dup(reader.aio_get_fd())) as connection:
        connection.settimeout(60)
        connection.sendall(b"".join(
            encode_request(READ_COMMAND, index, index * MIB, MIB) for index in range(32)
        ))
        if has_own_write:
            request = encode_request(WRITE_COMMAND, 32, 31 * MIB, BLOCK_BYTES)
            connection.sendall(request + b"W" * BLOCK_BYTES)
        connection.recv(1, socket.MSG_PEEK)
        with open_export(uri) as writer:
            cookie = writer.aio_pwrite(b"W" * BLOCK_BYTES, 31 * MIB)
            is_complete = writer.poll(20_000) and writer.aio_command_completed(cookie)
            connection.shutdown(socket.SHUT_RDWR)
            assert is_complete, "the write waits for the other connection"


def test_read_that_waits_for_memory_keeps_its_content_while_a_trim_completes(start_cluster):
    cluster = start_cluster(
        server_count=3, disks_per_server=1, agent_count=1,
        settings={"agent.memory_limit": "8M", "server.extent_blocks": "128"},
    )
    handle = nbd.NBD()
    handle.set_request_structured_replies(False)
    handle.connect_uri(cluster.attach_new_volume("volume", "64M")["uri"])
    write_pattern(handle, 1, 8 * MIB, start=24 * MIB)
    handle.trim(64 * KIB, 31 * MIB + 64 * KIB)
    expected = [handle.pread(MIB, index * MIB) for index in range(32)]
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        connection.settimeout(60)
        requests = [encode_request(READ_COMMAND, index, index * MIB, MIB) for index in range(32)]
        connection.sendall(b"".join(requests) + encode_request(TRIM_COMMAND, 32, 0, 32 * MIB))
        wait_until(lambda: cluster.get_volume_status("volume")["live_bytes"] == 0,
                   "the trim is durable")
        cluster.run_command("snapshot", "create", "volume@checkpoint")
        replies = connection.makefile("rb")
        for _ in range(33):
            _, error, cookie = struct.unpack(">IIQ", replies.read(16))
            assert error == 0
            assert cookie == 32 or replies.read(MIB) == expected[cookie], f"cookie={cookie}"
