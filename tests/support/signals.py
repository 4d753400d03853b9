"""Signals whose effect a test depends on."""

import os
import signal
from pathlib import Path

from support.polling import wait_until


def is_stopped(process_id: int) -> bool:
    return Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")[2].startswith("T")


def stop_processes(*process_ids: int) -> None:
    """Sends SIGSTOP and waits for its effect: all threads run on until one has taken the signal."""
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    wait_until(
        lambda: all(map(is_stopped, process_ids)),
        f"processes {process_ids} stop",
        interval_seconds=0.0005,
    )
