"""The frames and the handshake of docs/rpc.md, implemented from that page."""

import hmac
import os
import socket
import struct

from support.checksums import compute_crc32c

HELLO, CHALLENGE, CLIENT_PROOF, SERVER_PROOF, REQUEST, REPLY, ERROR = range(7)
LIST_KEYS_METHOD = 136
_PREFIX = b"FIRN" + struct.pack("<H", 1)
_HEADER_BYTES = 32


def encode_frame(frame_type: int, body: bytes = b"", method: int = 0) -> bytes:
    header = _PREFIX + struct.pack("<HQHHII", frame_type, 1, method, 0, len(body), 0)
    return header + struct.pack("<I", compute_crc32c(header + body)) + body


def exchange_frame(connection: socket.socket, frame: bytes) -> tuple[int, bytes]:
    """Returns the type and the body of the answer."""
    connection.sendall(frame)
    with connection.makefile("rb") as stream:
        frame_type, body_size = struct.unpack_from("<6xH12xI", stream.read(_HEADER_BYTES))
        return frame_type, stream.read(body_size)


def run_handshake(connection: socket.socket, cluster_id: str, key: str) -> tuple[int, list[bytes]]:
    """Returns the type of the server's last frame, and the frames that were sent."""
    hello = struct.pack("<Q", int(cluster_id, 16)) + os.urandom(16) + b"\0"
    frame_type, challenge = exchange_frame(connection, encode_frame(HELLO, hello))
    assert frame_type == CHALLENGE, challenge
    proof = hmac.digest(key.encode(), _PREFIX + b"\0" + hello + challenge, "sha256")
    frames = [encode_frame(HELLO, hello), encode_frame(CLIENT_PROOF, proof)]
    return exchange_frame(connection, frames[1])[0], frames
