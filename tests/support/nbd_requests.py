"""NBD requests that may wait indefinitely."""

import time

import nbd

from support.block_io import open_export
from support.polling import TIMEOUT_SECONDS

BLOCK_BYTES = 4096


def make_block(text: str) -> bytes:
    return text.encode().ljust(BLOCK_BYTES)


def wait_for_reply(handle: nbd.NBD, cookie: int, timeout_seconds: float = TIMEOUT_SECONDS) -> bool:
    """Returns whether the request has succeeded in time. Raises nbd.Error if it has failed."""
    deadline = time.monotonic() + timeout_seconds
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        handle.poll(20)
    return True


def read_block(uri: str) -> str:
    """Returns the text of the first block, as make_block() has stored it."""
    with open_export(uri) as handle:
        return bytes(handle.pread(BLOCK_BYTES, 0)).strip(b"\0 ").decode()
