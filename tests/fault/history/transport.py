"""The two protocols of a RecordingConnection."""

import contextlib
import errno
import select
import socket
import subprocess
import sys
import time
import urllib.parse
from typing import Any, Callable, Optional, Union

import nbd

from support.vhost_user import URI_SCHEME, BlockRequest, VhostUserDriver

_CONNECT_SCRIPT = "import socket, sys; sys.exit(socket.socket(fileno=0).connect_ex(sys.argv[1]))"


def _connect_socket(uri: str) -> socket.socket:
    """A child process connects the socket, so that the agent sees a client with one volume.

    The writes of a process with several volumes would wait for its flushes of the others.
    """
    socket_path = urllib.parse.parse_qs(urllib.parse.urlparse(uri).query)["socket"][0]
    connection = socket.socket(socket.AF_UNIX)
    command = [sys.executable, "-S", "-c", _CONNECT_SCRIPT, socket_path]
    if error_number := subprocess.run(command, stdin=connection.fileno()).returncode:
        connection.close()
        raise ConnectionError(f"cannot connect to {socket_path}: errno={error_number}")
    return connection


class NbdTransport:
    has_fua = True

    def __init__(self, uri: str):
        self._handle = nbd.NBD()
        self._handle.set_export_name(urllib.parse.unquote(urllib.parse.urlparse(uri).path[1:]))
        self._handle.aio_connect_socket(_connect_socket(uri).detach())

    def is_connecting(self) -> bool:
        return self._handle.aio_is_connecting()

    def is_open(self) -> bool:
        return not (self._handle.aio_is_dead() or self._handle.aio_is_closed())

    def get_size(self) -> int:
        return self._handle.get_size()

    def send_request(self, request: BlockRequest, fua: bool = False) -> None:
        def complete_request(error: Any) -> int:
            request.callback(error.value)
            return 1  # Retires the command.

        flags = nbd.CMD_FLAG_FUA if fua else 0
        try:
            if request.kind == "write":
                self._handle.aio_pwrite(request.data, request.offset, complete_request, flags)
            elif request.kind == "read":
                self._handle.aio_pread(request.data, request.offset, complete_request)
            elif request.kind == "trim":
                self._handle.aio_trim(request.size, request.offset, complete_request, flags)
            elif request.kind == "zero":
                self._handle.aio_zero(request.size, request.offset, complete_request, flags)
            else:
                self._handle.aio_flush(complete_request)
        except nbd.Error:
            if self.is_open():
                raise

    def poll_socket(self, timeout_seconds: float) -> None:
        direction = self._handle.aio_get_direction()
        descriptors = [self._handle.aio_get_fd()]
        readable, writable, _ = select.select(
            descriptors if direction & nbd.AIO_DIRECTION_READ else [],
            descriptors if direction & nbd.AIO_DIRECTION_WRITE else [],
            [],
            timeout_seconds,
        )
        try:
            if readable:
                self._handle.aio_notify_read()
            elif writable:
                self._handle.aio_notify_write()
        except nbd.Error:
            if self.is_open():
                raise

    def close(self) -> None:
        del self._handle


class VhostUserTransport:
    has_fua = False

    def __init__(self, uri: str):
        self._uri = uri
        self._driver = VhostUserDriver()
        # If set, the transport reconnects as QEMU does, and first calls it with the open requests.
        self.handle_reconnect: Optional[Callable[[list[BlockRequest]], None]] = None
        try:
            self._driver.start_device(_connect_socket(uri))
        except ConnectionError:
            self._driver.close()
            raise

    def is_connecting(self) -> bool:
        return False

    def is_open(self) -> bool:
        return self._driver.is_connected() or self.handle_reconnect is not None

    def get_size(self) -> int:
        return self._driver.size

    def send_request(self, request: BlockRequest, fua: bool = False) -> None:
        assert not fua
        self._driver.submit_request(request)

    def list_open_requests(self) -> list[BlockRequest]:
        return self._driver.list_open_requests()

    def poll_socket(self, timeout_seconds: float) -> None:
        if not self._driver.is_connected():
            time.sleep(timeout_seconds)
            with contextlib.suppress(ConnectionError):
                self._driver.start_device(_connect_socket(self._uri))
            return
        self._driver.poll_queue(timeout_seconds)
        if self._driver.is_connected():
            return
        if self.handle_reconnect:
            self.handle_reconnect(self._driver.list_open_requests())
        else:
            for request in self._driver.list_open_requests():
                request.callback(errno.ENOTCONN)

    def close(self) -> None:
        self._driver.close()


def open_transport(uri: str) -> Union[NbdTransport, VhostUserTransport]:
    return VhostUserTransport(uri) if uri.startswith(URI_SCHEME) else NbdTransport(uri)
