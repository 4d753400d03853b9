"""A pipelined connection that logs every request and reply."""

import dataclasses
import errno
import functools
import secrets
import time
from typing import Any, Optional

import numpy as np

from fault.history import sectors
from fault.history.layout import Layout, make_dense_layout
from fault.history.sectors import SECTOR_BYTES, Runs
from fault.history.session import Request, SessionLog
from fault.history.transport import VhostUserTransport, open_transport
from support.polling import TIMEOUT_SECONDS
from support.units import MIB
from support.vhost_user import BlockRequest

_CLOCK_OFFSET_SECONDS = time.time() - time.monotonic()
_IMAGE_READ_BYTES = 4 * MIB


def get_time() -> float:
    """Returns seconds since the Unix epoch, unaffected by clock steps while the process runs."""
    return _CLOCK_OFFSET_SECONDS + time.monotonic()


class RecordingConnection:
    """Requests are sent in the order of issue. Used by one thread at a time."""

    def __init__(self, uri: str, log: SessionLog, layout: Optional[Layout] = None):
        self._log = log
        self._write_id_prefix = (1 + secrets.randbits(30)) << 32
        self.in_flight_count = 0
        self.acknowledged_write_count = 0
        self.error_count = 0
        self.interrupted_request_count = 0
        self.disconnection_count = 0
        self.last_reply_time = get_time()
        self._transport = open_transport(uri)
        self._poll_until(lambda: not self._transport.is_connecting(), "the handshake")
        volume_bytes = self._transport.get_size()
        self._layout = layout or make_dense_layout(volume_bytes)
        self.sector_count = self._layout.count_sectors_within(volume_bytes)

    def is_open(self) -> bool:
        return self._transport.is_open()

    def read_image(self) -> Runs:
        """Reads all windows, with zeros beyond the volume. Raises ConnectionError on failure."""
        write_ids = np.zeros(self._layout.sector_count, dtype=np.uint64)
        sector = 0
        while sector < self.sector_count:
            read = self._layout.clip_request(
                Request("read", sector, _IMAGE_READ_BYTES // SECTOR_BYTES)
            )
            data = bytearray(read.sector_count * SECTOR_BYTES)
            offset = self._layout.get_offset(sector)
            errors: list[int] = []
            self._transport.send_request(
                BlockRequest("read", offset, len(data), data, errors.append)
            )
            self._poll_until(lambda: errors, f"the read at offset {offset}")
            if errors[0]:
                raise ConnectionError(errors[0], f"the read at offset {offset} failed")
            write_ids[read.sectors] = sectors.decode_sectors(data, sector)
            sector += read.sector_count
        return sectors.compress_runs(write_ids)

    def issue_request(self, request: Request) -> None:
        request = self._layout.clip_request(request)
        request = dataclasses.replace(request, fua=request.fua and self._transport.has_fua)
        index = len(self._log.session.requests)
        write_id = self._write_id_prefix + index if request.kind == "write" else sectors.ZERO_ID
        data: Any = None
        if request.kind == "write":
            data = sectors.make_payload(write_id, request.first_sector, request.sector_count)
        elif request.kind == "read":
            data = bytearray(request.sector_count * SECTOR_BYTES)
        self._log.append_event(
            "request", kind=request.kind, first_sector=request.first_sector, fua=request.fua,
            sector_count=request.sector_count, write_id=write_id, issue_time=get_time(),
        )

        self.in_flight_count += 1
        offset = self._layout.get_offset(request.first_sector)
        size = self._layout.get_offset(request.sectors.stop - 1) + SECTOR_BYTES - offset
        callback = functools.partial(self._log_reply, index, request, data)
        self._transport.send_request(
            BlockRequest(request.kind, offset, size, data, callback), request.fua
        )

    def poll_socket(self, timeout_seconds: float) -> None:
        """Sends and receives what the socket permits, after waiting up to `timeout_seconds`."""
        if self.is_open():
            self._transport.poll_socket(timeout_seconds)

    def enable_reconnects(self) -> None:
        """For vhost-user-blk: the requests in flight outlive the agent, as those of a guest do."""

        def log_reconnect(open_requests: list[BlockRequest]) -> None:
            self.disconnection_count += 1
            self._record_interrupted_requests(open_requests)

        assert isinstance(self._transport, VhostUserTransport)
        self._transport.handle_reconnect = log_reconnect

    def record_agent_outage(self) -> None:
        """For a kept vhost-user-blk connection. Call it while the agent is down."""
        assert isinstance(self._transport, VhostUserTransport)
        self._record_interrupted_requests(self._transport.list_open_requests())

    def _record_interrupted_requests(self, open_requests: list[BlockRequest]) -> None:
        self.interrupted_request_count += len(open_requests)
        # A repeated flush may close a second epoch, like a sync whose result is unknown.
        for request in open_requests:
            if request.kind == "flush":
                self._log.append_event("repeated_flush", start_time=get_time())

    def wait_for_replies(self) -> None:
        self._poll_until(lambda: self.in_flight_count == 0, "the replies in flight")

    def close(self) -> None:
        """Closes the socket without waiting for the requests in flight."""
        self._transport.close()

    def _poll_until(self, predicate: Any, description: str) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not predicate() and self.is_open():
            if time.monotonic() > deadline:
                raise TimeoutError(f"timeout after {TIMEOUT_SECONDS} s waiting for {description}")
            self.poll_socket(0.1)
        if not self.is_open():
            raise ConnectionError(f"the connection closed during {description}")

    def _log_reply(self, index: int, request: Request, data: Any, error_number: int) -> None:
        self.last_reply_time = get_time()
        runs: Optional[Runs] = None
        if error_number:
            self.error_count += 1
        elif request.kind == "read":
            runs = sectors.compress_runs(sectors.decode_sectors(data, request.first_sector))
        elif request.kind == "write":
            self.acknowledged_write_count += 1
        self._log.append_event(
            "reply", index=index, reply_time=self.last_reply_time, runs=runs,
            error=errno.errorcode[error_number] if error_number else None,
        )
        self.in_flight_count -= 1
