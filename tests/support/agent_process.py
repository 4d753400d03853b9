"""Starts an agent of a development cluster with another command line."""

import contextlib
import os
import subprocess
from pathlib import Path
from typing import Iterator

from support.dev_cluster import DevCluster


def read_command_line(cluster: DevCluster, name: str) -> list[str]:
    process_id = cluster.list_processes()[name]["pid"]
    return Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[:-1]


@contextlib.contextmanager
def run_agent(cluster: DevCluster, command: list[str]) -> Iterator[None]:
    """The agent inherits the signals that Python ignores, which include SIGXFSZ."""
    # It closes the ready descriptor, whose original number would name a descriptor of its own.
    with open(os.devnull, "wb") as ready_file:
        command = list(command)
        command[command.index("--dev-ready-descriptor") + 1] = str(ready_file.fileno())
        process = subprocess.Popen(
            command, env={**os.environ, "FIRN_CONFIG": str(cluster.config_path)},
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, restore_signals=False,
            pass_fds=[ready_file.fileno()],
        )
    with process:
        try:
            yield
        finally:
            process.kill()


def get_agent_states(cluster: DevCluster) -> dict[str, str]:
    return {row["name"]: row["state"] for row in cluster.run_command("agent", "list")}
