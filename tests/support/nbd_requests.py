"""NBD requests that may wait indefinitely."""

import time

import nbd

from support.block_io import open_export
from support.dev_cluster import DevCluster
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


def flush_into_partition(cluster: DevCluster, agent_name: str, handle: nbd.NBD, text: str) -> int:
    """Cuts the agent off while it gets FUA writes, and returns how many it has acknowledged.

    Write N stores "TEXT N" in the first block, and the last one is not saved. The writes begin
    first, because the command may return only after the agent's lease has ended.
    """
    command = cluster.start_command("dev", "fault", "partition", agent_name)
    write_count = 0
    is_running = True
    while is_running:
        is_running = command.is_running()
        block = make_block(f"{text} {write_count + 1}")
        if not wait_for_reply(handle, handle.aio_pwrite(block, 0, flags=nbd.CMD_FLAG_FUA), 5):
            break
        write_count += 1
        time.sleep(0.01)
    command.wait_for_result()
    return write_count
