"""The throughput of plain TCP between the hosts, as the limit for Firn's."""

import socket
import threading
import time
from argparse import Namespace

from fleet.client import map_in_parallel
from targets.processes import Json

_CHUNK_BYTES = 1 << 18


def _parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def discard_streams(arguments: Namespace) -> None:
    """Answers each chunk with one byte."""
    def discard_stream(connection: socket.socket) -> None:
        buffer = bytearray(_CHUNK_BYTES)
        with connection:
            while connection.recv_into(buffer, _CHUNK_BYTES, socket.MSG_WAITALL):
                connection.sendall(b"\0")

    with socket.create_server(_parse_address(arguments.address)) as listener:
        while True:
            threading.Thread(target=discard_stream, args=[listener.accept()[0]]).start()


def send_streams(arguments: Namespace) -> Json:
    """Keeps one chunk in flight to each address."""
    chunk = bytes(_CHUNK_BYTES)
    deadline = time.monotonic() + arguments.duration

    def send_stream(address: str) -> int:
        byte_count = 0
        with socket.create_connection(_parse_address(address)) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while time.monotonic() < deadline:
                connection.sendall(chunk)
                byte_count += len(chunk) * len(connection.recv(1))
        return byte_count

    byte_counts = map_in_parallel(send_stream, arguments.addresses, len(arguments.addresses))
    return {"megabytes_per_second": round(sum(byte_counts) / arguments.duration / 1e6)}
