"""Runs the `firn` executable against one cluster."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from support.polling import TIMEOUT_SECONDS

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


def get_binary_path() -> Path:
    default_path = REPOSITORY_DIRECTORY / "build/release/firn"
    return Path(os.environ.get("FIRN_BINARY", default_path)).resolve()


class CommandError(Exception):
    """A command ended with a nonzero exit status, or was killed at its timeout."""

    def __init__(self, command: "Command", exit_status: int, output: str):
        super().__init__(f"`{command.text}` ended with exit status {exit_status}: {output}")
        self.exit_status = exit_status
        self.output = output


class Command:
    """A running `firn ... --json` process."""

    def __init__(self, arguments: list[str], environment: dict[str, str]):
        self.text = " ".join(["firn", *arguments])
        self._process = subprocess.Popen(
            [str(get_binary_path()), *arguments, "--json"],
            env={**os.environ, **environment},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def is_running(self) -> bool:
        return self._process.poll() is None

    def kill(self) -> None:
        self._process.kill()

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def wait_for_output(self, timeout_seconds: float = TIMEOUT_SECONDS) -> tuple[int, str, str]:
        """Returns exit status, stdout and stderr. Kills the process after `timeout_seconds`."""
        try:
            stdout, stderr = self._process.communicate(timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            self.kill()
            stdout, stderr = self._process.communicate()
            stderr += f"(killed at the timeout of {timeout_seconds} s)"
        return self._process.returncode, stdout, stderr

    def wait_for_result(self, timeout_seconds: float = TIMEOUT_SECONDS) -> Any:
        """Returns the JSON document on stdout, or raises CommandError."""
        exit_status, stdout, stderr = self.wait_for_output(timeout_seconds)
        if exit_status != 0:
            raise CommandError(self, exit_status, stderr + stdout)
        return json.loads(stdout)


class CommandLine:
    def __init__(self, config_path: Path):
        self.config_path = config_path

    def start_command(self, *arguments: object) -> Command:
        environment = {"FIRN_CONFIG": str(self.config_path)}
        return Command([str(argument) for argument in arguments], environment)

    def run_command(self, *arguments: object) -> Any:
        return self.start_command(*arguments).wait_for_result()

    def run_refused_command(self, *arguments: object) -> str:
        """Asserts that the command fails with a message and no signal. Returns the message."""
        command = self.start_command(*arguments)
        exit_status, stdout, stderr = command.wait_for_output()
        assert exit_status > 0, f"`{command.text}`: exit status {exit_status}: {stdout}{stderr}"
        assert stderr.strip(), f"`{command.text}` failed without a message on stderr"
        return stderr

    def get_volume_status(self, volume_name: str) -> dict[str, Any]:
        return self.run_command("volume", "status", volume_name)

    def get_cluster_status(self) -> dict[str, Any]:
        """Returns the document of `firn status`, whose exit status may reflect the health."""
        command = self.start_command("status")
        exit_status, stdout, stderr = command.wait_for_output()
        if not stdout:
            raise CommandError(command, exit_status, stderr)
        return json.loads(stdout)

    def list_disks(self) -> list[dict[str, Any]]:
        return self.run_command("disk", "list")
