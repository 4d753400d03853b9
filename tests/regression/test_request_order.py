"""The order of overlapping requests of one connection."""

import os
import socket
import struct

import nbd

from support.block_io import write_pattern
from support.units import KIB, MIB

READ_COMMAND, WRITE_COMMAND = 0, 1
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
