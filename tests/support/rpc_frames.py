"""The frames and the handshake of docs/internals/rpc.md, implemented from that page."""

import hmac
import os
import socket
import struct
from pathlib import Path
from typing import Optional

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from support.checksums import compute_crc32c
from support.dev_cluster import DevCluster
from support.polling import TIMEOUT_SECONDS

HELLO, CHALLENGE, CLIENT_PROOF, SERVER_PROOF, REQUEST, REPLY, ERROR = range(7)
LIST_KEYS_METHOD = 136
_CLIENT_PROOF_PURPOSE, _CLIENT_TAG_PURPOSE, _SERVER_TAG_PURPOSE = 0, 3, 4
_HEADER_BYTES = 32
_TAG_BYTES = 16


def _encode_header(version: int, frame_type: int, body: bytes, method: int) -> bytes:
    return b"FIRN" + struct.pack("<HHQHHII", version, frame_type, 1, method, 0, len(body), 0)


def _prefix_size(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def _read_boot_id() -> int:
    digits = Path("/proc/sys/kernel/random/boot_id").read_text().strip().replace("-", "")
    return int(digits[:16], 16)


def encode_frame(frame_type: int, body: bytes = b"", method: int = 0) -> bytes:
    """Returns a checksummed frame."""
    header = _encode_header(1, frame_type, body, method)
    return header + struct.pack("<I", compute_crc32c(header + body)) + body


def exchange_frame(connection: socket.socket, frame: bytes) -> tuple[int, bytes]:
    """Returns the type and the body of the checksummed answer."""
    connection.sendall(frame)
    with connection.makefile("rb") as stream:
        frame_type, body_size = struct.unpack_from("<6xH12xI", stream.read(_HEADER_BYTES))
        return frame_type, stream.read(body_size)


class Session:
    """A client's handshake with a server on a loopback address, and its tagged frames."""

    def __init__(self, connection: socket.socket, cluster_id: str, key: str,
                 server_address: Optional[str] = None, version: int = 2):
        self._connection, self._key, self._version = connection, key, version
        self._call_count = 0
        hello = struct.pack("<Q", int(cluster_id, 16)) + os.urandom(8)
        if version == 1:
            hello += os.urandom(8) + b"\0"
        else:
            address = server_address or "{}:{}".format(*connection.getpeername())
            hello += b"FIRRPC-2\0" + _prefix_size(
                os.urandom(8) + _prefix_size(address.encode()) + struct.pack("<Q", _read_boot_id()))
        self.sent_frames = [encode_frame(HELLO, hello)]
        # The server's last frame: SERVER_PROOF or ERROR.
        self.answer_type, self.answer_body = exchange_frame(connection, self.sent_frames[0])
        if self.answer_type != CHALLENGE:
            return
        self._transcript = (hello + self.answer_body[:17] if version == 1
                            else _prefix_size(hello) + _prefix_size(self.answer_body))
        self.sent_frames.append(encode_frame(CLIENT_PROOF, self._derive(_CLIENT_PROOF_PURPOSE)))
        self.answer_type, self.answer_body = exchange_frame(connection, self.sent_frames[1])

    def call_method(self, method: int) -> int:
        """Sends a tagged request without fields, verifies the answer's tag and returns its type."""
        header = _encode_header(2, REQUEST, b"", method) + bytes(4)
        self.sent_frames.append(header + self._compute_tag(_CLIENT_TAG_PURPOSE, header))
        self._connection.sendall(self.sent_frames[-1])
        with self._connection.makefile("rb") as stream:
            header, tag = stream.read(_HEADER_BYTES), stream.read(_TAG_BYTES)
            frame_type, body_size = struct.unpack_from("<6xH12xI", header)
            assert tag == self._compute_tag(_SERVER_TAG_PURPOSE, header + stream.read(body_size))
        self._call_count += 1
        return frame_type

    def _derive(self, purpose: int) -> bytes:
        message = b"FIRN" + struct.pack("<HB", self._version, purpose) + self._transcript
        return hmac.digest(self._key.encode(), message, "sha256")

    def _compute_tag(self, purpose: int, data: bytes) -> bytes:
        nonce = struct.pack("<Q4x", self._call_count)
        return AESGCM(self._derive(purpose)).encrypt(nonce, b"", data)


def accepts_rpc_version_1(cluster: DevCluster, process_name: str) -> bool:
    cluster_id = cluster.run_command("cluster", "check-config")["cluster_id"]
    key = (cluster.directory / "cluster.key").read_text().strip()
    host, port = cluster.list_processes()[process_name]["address"].split(":")
    with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection:
        session = Session(connection, cluster_id, key, version=1)
    return session.answer_type == SERVER_PROOF
