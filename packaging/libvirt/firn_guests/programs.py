"""Calls of `firn`, and of this program in the background."""

import json
import subprocess
import sys
import time
from typing import Any

COMMAND_TIMEOUT_SECONDS = 120
STATUS_TIMEOUT_SECONDS = 30
STATUS_POLL_INTERVAL_SECONDS = 1


class HookError(Exception):
    pass


def run_program(*command: str) -> str:
    try:
        result = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise HookError(str(error)) from error
    if result.returncode != 0:
        raise HookError(result.stderr.strip())
    return result.stdout


def run_volume_command(command: str, volume_name: str, *options: str) -> dict[str, Any]:
    return json.loads(run_program("firn", "volume", command, volume_name, "--json", *options))


def get_volume_status(volume_name: str) -> dict[str, Any]:
    """`volume status` omits the volume's record if etcd answers later than the local agent."""
    deadline = time.monotonic() + STATUS_TIMEOUT_SECONDS
    while "restorable_attachments" not in (status := run_volume_command("status", volume_name)):
        if time.monotonic() > deadline:
            raise HookError(f"etcd has not returned the record of volume {volume_name}")
        time.sleep(STATUS_POLL_INTERVAL_SECONDS)
    return status


def start_in_background(
    *arguments: str, output: int = subprocess.DEVNULL
) -> subprocess.Popen[bytes]:
    """Runs this program with `arguments`."""
    return subprocess.Popen(
        [sys.executable, sys.argv[0], *arguments], start_new_session=True,
        stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.DEVNULL,
    )
