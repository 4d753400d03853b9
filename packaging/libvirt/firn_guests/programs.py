"""Calls of `firn` and `virsh`."""

import json
import subprocess
import time
from typing import Any, Sequence

COMMAND_TIMEOUT_SECONDS = 120
STATUS_TIMEOUT_SECONDS = 30
STATUS_POLL_INTERVAL_SECONDS = 1
VIRSH_COMMAND = ("env", "LC_ALL=C", "virsh", "--connect", "qemu:///system")


class HookError(Exception):
    pass


def run_program(*command: str, descriptors: Sequence[int] = ()) -> str:
    try:
        result = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, text=True,
            timeout=COMMAND_TIMEOUT_SECONDS, pass_fds=descriptors,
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


def start_in_background(*command: str, output: int = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        command, start_new_session=True, restore_signals=False,  # The pipe may close first.
        stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.DEVNULL,
    )


def run_virsh(*arguments: str, descriptors: Sequence[int] = ()) -> str:
    return run_program(*VIRSH_COMMAND, *arguments, descriptors=descriptors)
