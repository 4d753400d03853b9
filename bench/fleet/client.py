"""Runs `firn` commands against the cluster of one configuration file."""

import json
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from targets.processes import Json, run_command

Item = TypeVar("Item")
Value = TypeVar("Value")

_TIMEOUT_SECONDS = 24 * 3600


@dataclass(frozen=True)
class Client:
    executable: Path
    config: Path

    def make_command(self, *arguments: object) -> list[str]:
        return [str(self.executable), *map(str, arguments), "--config", str(self.config), "--json"]

    def run_command(self, *arguments: object) -> Any:
        return json.loads(run_command(self.make_command(*arguments), _TIMEOUT_SECONDS))

    def time_command(self, *arguments: object) -> float:
        start_time = time.monotonic()
        run_command(self.make_command(*arguments))
        return time.monotonic() - start_time

    def get_status(self, volume_name: str) -> Json:
        return self.run_command("volume", "status", volume_name)

    def attach_volume(self, volume_name: str, *options: object) -> str:
        """Attaches to this host's agent, unless the volume is attached there. Returns the URI."""
        return self.run_command("volume", "attach", volume_name, *options)["uri"]


def map_in_parallel(function: Callable[[Item], Value], items: Iterable[Item],
                    concurrency: int) -> list[Value]:
    with ThreadPoolExecutor(concurrency) as executor:
        return list(executor.map(function, items))


def list_volume_names(prefix: str, count: int) -> list[str]:
    return [f"{prefix}-{index}" for index in range(count)]
