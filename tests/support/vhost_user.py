"""A vhost-user-blk front end and driver with one queue, in place of QEMU and a guest."""

import array
import collections
import contextlib
import errno
import mmap
import os
import select
import socket
import struct
import threading
from dataclasses import dataclass
from typing import Callable, Iterator, Optional, Sequence

from support.polling import TIMEOUT_SECONDS
from support.units import KIB, MIB

URI_SCHEME = "vhost-user-blk"

_GET_FEATURES, _SET_FEATURES, _SET_MEMORY_TABLE = 1, 2, 5
_SET_QUEUE_SIZE, _SET_QUEUE_ADDRESSES, _SET_QUEUE_KICK, _SET_QUEUE_CALL = 8, 9, 12, 13
_SET_LOG_BASE, _GET_QUEUE_BASE, _SET_QUEUE_ENABLED, _GET_CONFIG = 6, 11, 18, 24
_LOG_ALL, _PROTOCOL_FEATURES = 1 << 26, 1 << 30
# VIRTIO_BLK_F_FLUSH, DISCARD, WRITE_ZEROES, indirect descriptors and VIRTIO_F_VERSION_1.
_FEATURES = sum(1 << bit_index for bit_index in (9, 13, 14, 28, 32))
_REQUEST_TYPES = {"read": 0, "write": 1, "flush": 4, "trim": 11, "zero": 13}
_NEXT, _WRITE, _INDIRECT = 1, 2, 4
_NO_NOTIFY = 1

_QUEUE_SIZE = 1024
_AVAILABLE_OFFSET, _USED_OFFSET, _SLOTS_OFFSET = 16 * KIB, 32 * KIB, 64 * KIB
# Within the slot of a request, which starts with its header.
_RANGE_OFFSET, _STATUS_OFFSET, _TABLE_OFFSET, _DATA_OFFSET = 16, 32, 64, 20 * KIB
_SLOT_BYTES = _DATA_OFFSET + 32 * MIB
# The last slot, which a lone request gets, holds 96 MiB.
_MEMORY_BYTES = _SLOTS_OFFSET + _QUEUE_SIZE * _SLOT_BYTES + 64 * MIB
LOG_BYTES = _MEMORY_BYTES // (4 * KIB) // 8
_EVENT_INCREMENT = struct.pack("Q", 1)


def _create_event() -> int:
    return os.eventfd(0, os.O_NONBLOCK | os.O_CLOEXEC)  # type: ignore[attr-defined]


@dataclass
class BlockRequest:
    kind: str  # A key of _REQUEST_TYPES.
    offset: int
    size: int
    data: Optional[bytearray]  # The source of a write, or the destination of a read.
    callback: Callable[[int], None]  # Takes 0 or an errno value.


class VhostUserDriver:
    """The memory and the requests in flight outlive a connection, as those of a guest do."""

    def __init__(self, first_device: Optional["VhostUserDriver"] = None) -> None:
        """With `first_device`, it is the second device of that guest."""
        self.size = 0
        self.segment_count_max = 126
        self.reads_config = True  # QEMU does not when it reconnects.
        self.frontend_address = 0  # Of the memory, as the back end learns it.
        self._file_offset = _MEMORY_BYTES if first_device else 0
        self._memory_file: int = (
            os.dup(first_device._memory_file) if first_device else os.memfd_create("guest")
        )
        os.ftruncate(self._memory_file, self._file_offset + _MEMORY_BYTES)
        self._memory = mmap.mmap(self._memory_file, _MEMORY_BYTES, offset=self._file_offset)
        self._words = memoryview(self._memory).cast("H")
        self._kick_event = _create_event()
        self._call_event = _create_event()
        self._socket: Optional[socket.socket] = None
        self._free_heads = list(range(_QUEUE_SIZE))
        self._requests: dict[int, BlockRequest] = {}
        self._waiting_requests: collections.deque[BlockRequest] = collections.deque()
        self._available_index = self._used_index = 0

    def is_connected(self) -> bool:
        return self._socket is not None

    def start_device(self, connection: socket.socket, log_file: Optional[int] = None) -> None:
        """Takes ownership of `connection`. Raises ConnectionError if the back end closes it.

        With a `log_file` of LOG_BYTES, the device starts as during a migration.
        """
        connection.settimeout(TIMEOUT_SECONDS)
        self._socket = connection
        try:
            if self.reads_config:
                config = self._call_backend(_GET_CONFIG, struct.pack("<III8x", 0, 8, 0))
                self.size = struct.unpack("<12xQ", config)[0] * 512
            features = _FEATURES | (0 if log_file is None else _LOG_ALL)
            self._send_message(_SET_FEATURES, struct.pack("<Q", features))
            base = self.frontend_address
            table = struct.pack("<I4xQQQQ", 1, 0, _MEMORY_BYTES, base, self._file_offset)
            self._send_message(_SET_MEMORY_TABLE, table, [self._memory_file])
            self._send_message(_SET_QUEUE_SIZE, struct.pack("<II", 0, _QUEUE_SIZE))
            addresses = struct.pack("<8xQQQ8x", base, base + _USED_OFFSET, base + _AVAILABLE_OFFSET)
            self._send_message(_SET_QUEUE_ADDRESSES, addresses)
            self._send_message(_SET_QUEUE_CALL, bytes(8), [self._call_event])
            self._send_message(_SET_QUEUE_KICK, bytes(8), [self._kick_event])
            if log_file is not None:
                self._call_backend(_SET_LOG_BASE, struct.pack("<QQ", LOG_BYTES, 0), [log_file])
            self._call_backend(_GET_FEATURES, b"")
        except ConnectionError:
            self._disconnect()
            raise

    def connect_device(self, socket_path: str, log_file: Optional[int] = None) -> None:
        """Replaces the current connection, if there is one."""
        self._disconnect()
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(socket_path)
        self.start_device(connection, log_file)

    def add_disabled_queue(self) -> None:
        """Starts a second, empty queue, and enables only the first."""
        self._send_message(_SET_FEATURES, struct.pack("<Q", _FEATURES | _PROTOCOL_FEATURES))
        self._send_message(_SET_QUEUE_SIZE, struct.pack("<II", 1, 8))
        base = self.frontend_address + _SLOTS_OFFSET - 4 * KIB
        addresses = struct.pack("<I4xQQQ8x", 1, base, base + KIB, base + 2 * KIB)
        self._send_message(_SET_QUEUE_ADDRESSES, addresses)
        kick_event = _create_event()
        self._send_message(_SET_QUEUE_KICK, struct.pack("<Q", 1), [kick_event])
        os.close(kick_event)
        self._send_message(_SET_QUEUE_ENABLED, struct.pack("<II", 0, 1))
        self._call_backend(_GET_FEATURES, b"")

    def stop_device(self) -> None:
        self._call_backend(_GET_QUEUE_BASE, bytes(8))

    def migrate_rings(self) -> "VhostUserDriver":
        """Disconnects, and returns a driver with a copy of the rings. No request may be open."""
        self._disconnect()
        copy = VhostUserDriver()
        copy._memory[:_SLOTS_OFFSET] = self._memory[:_SLOTS_OFFSET]
        copy._available_index = copy._used_index = self._used_index
        return copy

    def submit_request(self, request: BlockRequest) -> None:
        self._waiting_requests.append(request)
        self._publish_requests()

    def list_open_requests(self) -> list[BlockRequest]:
        return [*self._requests.values(), *self._waiting_requests]

    def poll_queue(self, timeout_seconds: float) -> None:
        """Waits for an interrupt or the end of the connection, and reports completions."""
        assert self._socket
        socket_descriptor = self._socket.fileno()
        readable = select.select([self._call_event, socket_descriptor], [], [], timeout_seconds)[0]
        if self._call_event in readable:
            os.read(self._call_event, 8)
        if socket_descriptor in readable:
            self._disconnect()
        while readable and self._words[_USED_OFFSET // 2 + 1] != self._used_index:
            element_offset = _USED_OFFSET + 4 + self._used_index % _QUEUE_SIZE * 8
            self._used_index = (self._used_index + 1) & 0xFFFF
            self._complete_request(struct.unpack_from("<I", self._memory, element_offset)[0])
        self._publish_requests()

    def make_events_block(self) -> None:
        """A write to the call event and a read of the kick event would then wait."""
        while select.select([], [self._call_event], [], 0)[1]:
            try:
                os.write(self._call_event, struct.pack("Q", 2**64 - 2))
            except BlockingIOError:  # An interrupt has arrived.
                os.read(self._call_event, 8)
        for descriptor in (self._call_event, self._kick_event):
            os.set_blocking(descriptor, True)

    def get_used_flags(self) -> int:
        return self._words[_USED_OFFSET // 2]

    def get_word_behind_used_ring(self) -> int:
        """The driver has no event index, so its used ring has no `avail_event`."""
        return self._words[(_USED_OFFSET + 4 + _QUEUE_SIZE * 8) // 2]

    def shrink_memory(self) -> None:
        """Truncates the memory file and kicks the queue. Only close() may follow."""
        os.ftruncate(self._memory_file, 0)
        os.write(self._kick_event, _EVENT_INCREMENT)

    def shrink_last_request(self, remaining_bytes: int) -> None:
        """Truncates the memory file within the data of the open request at the highest address."""
        start = _SLOTS_OFFSET + max(self._requests) * _SLOT_BYTES + _DATA_OFFSET
        os.ftruncate(self._memory_file, start + remaining_bytes)

    def change_last_request(self, data: bytes) -> None:
        """Overwrites the data of the open request at the highest address."""
        start = _SLOTS_OFFSET + max(self._requests) * _SLOT_BYTES + _DATA_OFFSET
        self._memory[start:start + len(data)] = data

    def close(self) -> None:
        self._disconnect()
        self._words.release()
        self._memory.close()
        for descriptor in (self._memory_file, self._kick_event, self._call_event):
            os.close(descriptor)

    def _disconnect(self) -> None:
        if self._socket:
            self._socket.close()
            self._socket = None

    def _send_message(self, request: int, payload: bytes, descriptors: Sequence[int] = ()) -> None:
        assert self._socket
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", descriptors))]
        header = struct.pack("<III", request, 1, len(payload))
        self._socket.sendmsg([header, payload], rights if descriptors else [])

    def _call_backend(self, request: int, payload: bytes, descriptors: Sequence[int] = ()) -> bytes:
        assert self._socket
        self._send_message(request, payload, descriptors)
        if not (reply := self._socket.recv(4096)):
            raise ConnectionResetError("the back end closed the connection")
        return reply[12:]

    def _publish_requests(self) -> None:
        while self._waiting_requests and self._free_heads:
            head = self._free_heads.pop()
            self._requests[head] = self._waiting_requests.popleft()
            self._build_chain(head)
            self._words[_AVAILABLE_OFFSET // 2 + 2 + self._available_index % _QUEUE_SIZE] = head
            self._available_index = (self._available_index + 1) & 0xFFFF
            self._words[_AVAILABLE_OFFSET // 2 + 1] = self._available_index
            with threading.Lock():  # A memory barrier.
                if not self._words[_USED_OFFSET // 2] & _NO_NOTIFY:
                    os.write(self._kick_event, _EVENT_INCREMENT)

    def _build_chain(self, head: int) -> None:
        request = self._requests[head]
        slot = _SLOTS_OFFSET + head * _SLOT_BYTES
        sector = request.offset // 512
        struct.pack_into(
            "<I4xQQIIB", self._memory, slot,
            _REQUEST_TYPES[request.kind], sector, sector, request.size // 512, 0, 0xFF,
        )
        buffers = [(slot, 16, _NEXT)]
        if request.data is not None:
            start = slot + _DATA_OFFSET
            if request.kind == "write":
                self._memory[start:start + request.size] = request.data
            # Segments need not end at a sector.
            step = max(4000, -(-request.size // self.segment_count_max))
            flags = _NEXT | (_WRITE if request.kind == "read" else 0)
            buffers += [
                (start + offset, min(step, request.size - offset), flags)
                for offset in range(0, request.size, step)
            ]
        elif request.kind == "write":  # Without data, all segments alias the slot's memory.
            buffers += [(slot + _DATA_OFFSET, min(32 * MIB, request.size - offset), _NEXT)
                        for offset in range(0, request.size, 32 * MIB)]
        elif request.kind != "flush":
            buffers.append((slot + _RANGE_OFFSET, 16, _NEXT))
        buffers.append((slot + _STATUS_OFFSET, 1, _WRITE))
        table = slot + _TABLE_OFFSET
        for index, buffer in enumerate(buffers):
            struct.pack_into("<QIHH", self._memory, table + 16 * index, *buffer, index + 1)
        struct.pack_into("<QIHH", self._memory, 16 * head, table, 16 * len(buffers), _INDIRECT, 0)

    def _complete_request(self, head: int) -> None:
        assert head in self._requests, f"completion of descriptor {head}, which is not in flight"
        request = self._requests.pop(head)
        slot = _SLOTS_OFFSET + head * _SLOT_BYTES
        start = slot + _DATA_OFFSET
        if request.kind == "read" and request.data is not None:
            request.data[:] = self._memory[start:start + request.size]
        if request.size > MIB:
            self._memory.madvise(mmap.MADV_REMOVE, start, _SLOT_BYTES - _DATA_OFFSET)
        self._free_heads.append(head)
        request.callback(errno.EIO if self._memory[slot + _STATUS_OFFSET] else 0)

    def run_request(self, kind: str, offset: int, data: Optional[bytearray] = None) -> int:
        """Returns 0 or an errno value. Raises ConnectionError if the connection ends first."""
        results: list[int] = []
        self.submit_request(BlockRequest(kind, offset, len(data or b""), data, results.append))
        while not results and self.is_connected():
            self.poll_queue(TIMEOUT_SECONDS)
        if not results:
            raise ConnectionResetError(f"the connection closed during a {kind}")
        return results[0]


@contextlib.contextmanager
def open_device(socket_path: str) -> Iterator[VhostUserDriver]:
    with contextlib.closing(VhostUserDriver()) as driver:
        driver.connect_device(socket_path)
        yield driver
