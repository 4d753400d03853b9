"""Relay replication over plain TCP, without checksums or disks, as the limit for Firn's.

A message is a line with the addresses of its followers, and a chunk. The reply is one byte.
"""

import random
import socket
import threading
import time
from argparse import Namespace
from collections import Counter, defaultdict
from collections.abc import Iterable

from fleet.client import map_in_parallel
from targets.processes import BenchmarkError, Json

_HEADER_BYTES = 256
_CHUNK_BYTES = 1 << 19
_COPY_COUNT = 3
_idle_connections: defaultdict[str, list[socket.socket]] = defaultdict(list)


def _parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def _send_message(addresses: Iterable[str], message: bytearray) -> None:
    """Returns when every address has replied."""
    connections = {}
    for address in addresses:
        try:
            connection = _idle_connections[address].pop()
        except IndexError:
            connection = socket.create_connection(_parse_address(address))
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(message)
        connections[address] = connection
    for address, connection in connections.items():
        if not connection.recv(1):
            raise BenchmarkError(f"the connection to {address} was closed")
        _idle_connections[address].append(connection)


def relay_messages(arguments: Namespace) -> None:
    def serve_connection(connection: socket.socket) -> None:
        message = bytearray(_HEADER_BYTES + _CHUNK_BYTES)
        with connection:
            while connection.recv_into(message, len(message), socket.MSG_WAITALL):
                followers = message[:_HEADER_BYTES].decode().split()
                message[:_HEADER_BYTES] = b" " * _HEADER_BYTES
                _send_message(followers, message)
                connection.sendall(b"\0")

    with socket.create_server(_parse_address(arguments.address)) as listener:
        while True:
            threading.Thread(target=serve_connection, args=[listener.accept()[0]]).start()


def send_messages(arguments: Namespace) -> Json:
    """Each message goes to the three addresses with the fewest messages in flight."""
    time.sleep(max(0, arguments.start_time - time.time()))
    deadline = time.monotonic() + arguments.duration
    in_flight_counts: Counter[str] = Counter()
    lock = threading.Lock()

    def run_sender(_: int) -> int:
        message = bytearray(_HEADER_BYTES + _CHUNK_BYTES)
        byte_count = 0
        while time.monotonic() < deadline:
            with lock:
                addresses = sorted(arguments.addresses, key=lambda address: (
                    in_flight_counts[address], random.random()))[:_COPY_COUNT]
                in_flight_counts.update(addresses)
            message[:_HEADER_BYTES] = " ".join(addresses[1:]).encode().ljust(_HEADER_BYTES)
            _send_message(addresses[:1], message)
            byte_count += _CHUNK_BYTES if time.monotonic() < deadline else 0
            with lock:
                in_flight_counts.subtract(addresses)
        return byte_count

    byte_counts = map_in_parallel(run_sender, range(arguments.depth), arguments.depth)
    return {"megabytes_per_second": round(sum(byte_counts) / arguments.duration / 1e6, 1)}
