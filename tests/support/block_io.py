"""Synchronous NBD I/O with reproducible, incompressible data."""

import contextlib
import socket
import subprocess
from typing import Iterator

import nbd
import numpy as np

from support.units import MIB

_REQUEST_BYTES = 1 * MIB
_TOOL_TIMEOUT_SECONDS = 600


@contextlib.contextmanager
def open_export(uri: str) -> Iterator[nbd.NBD]:
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(uri)
    try:
        yield handle
    finally:
        with contextlib.suppress(nbd.Error):  # The server may have closed the connection.
            if handle.aio_in_flight() == 0:  # Otherwise shutdown() could wait indefinitely.
                handle.shutdown()


def duplicate_socket(handle: nbd.NBD) -> socket.socket:
    return socket.fromfd(handle.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM)


def shut_down_socket(handle: nbd.NBD) -> None:
    """Ends the connection without NBD_CMD_DISC, as the death of the client does."""
    with duplicate_socket(handle) as connection:
        connection.shutdown(socket.SHUT_RDWR)


def make_pattern(seed: int, offset: int, size: int = _REQUEST_BYTES) -> bytes:
    return np.random.PCG64([seed, offset]).random_raw(size // 8).tobytes()


def write_pattern(handle: nbd.NBD, seed: int, size: int, start: int = 0) -> None:
    for offset in range(start, start + size, _REQUEST_BYTES):
        handle.pwrite(make_pattern(seed, offset), offset)


def verify_pattern(handle: nbd.NBD, seed: int, size: int, start: int = 0) -> None:
    for offset in range(start, start + size, _REQUEST_BYTES):
        matches = handle.pread(_REQUEST_BYTES, offset) == make_pattern(seed, offset)
        assert matches, f"the data at offset {offset} is not the pattern of seed {seed}"


def run_tool(*arguments: object) -> str:
    """Asserts exit status 0 and returns stdout."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=_TOOL_TIMEOUT_SECONDS)
    assert result.returncode == 0, f"{command}: {result.returncode}: {result.stdout}{result.stderr}"
    return result.stdout
