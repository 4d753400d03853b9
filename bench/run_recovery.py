#!/usr/bin/python3
"""Times the recovery of volumes with full-size synthetic block maps.

See docs/internals/bench.md.
"""

import errno
import json
import os
import sys
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import product
from pathlib import Path
from typing import TypeVar

import nbd

from targets.firn_cluster import (AGED_FRAGMENT_SECTORS, FULL_VOLUME_SIZE, FirnCluster,
                                  format_setting_options)
from targets.processes import BenchmarkError, Json, run_command, wait_until
from targets.session import create_data_directory, log_progress
from targets.workloads import GIB, KIB, MIB, NO_CLEANING_SETTINGS

MARKER_BYTES = 4 * KIB
FRAGMENT_BYTES_MAX = 256 * KIB
SPACE_PER_TAIL_BYTE = 4  # Three replicas, with padding and redirected copies.
TIMEOUT_SECONDS = 300
# Checkpoints are deferred, so that the whole load is in the tail.
SETTINGS = (*NO_CLEANING_SETTINGS, "agent.idle_delay=1d",
            "agent.checkpoint_bytes_min=1T", "agent.tail_bytes_max=1T",
            "agent.tail_entries_max=1000000", "server.discard_delay=1s")

Outcome = TypeVar("Outcome")


def read_allocated_ranges(path: Path) -> None:
    buffer = bytearray(MIB)
    with path.open("rb", buffering=0) as file:
        try:
            while True:
                file.seek(file.tell(), os.SEEK_DATA)
                file.readinto(buffer)
        except OSError as error:
            if error.errno != errno.ENXIO:  # No data follows.
                raise


class RecoveryBenchmark:
    def __init__(self, arguments: Namespace, directory: Path) -> None:
        self._arguments = arguments
        self._directory = directory
        self._firn_path = arguments.build_directory / "firn"
        self._cluster = FirnCluster(self._firn_path, directory, 0)
        self._names = [f"volume{index}" for index in range(arguments.volumes)]
        self._uris: dict[str, str] = {}
        self._markers: dict[str, bytes] = {}
        self._agent_name = "agent0"

    def start_cluster(self, stack: ExitStack) -> None:
        settings = (*SETTINGS, f"agent.entry_bytes_max={self._arguments.entry_size}",
                    *self._arguments.settings)
        stack.callback(self._cluster.run_firn, "dev", "down")
        run_command([self._firn_path, "dev", "up", "--dir", self._directory, "--servers=16",
                     "--disks-per-server=8", "--disk-size=256G", "--no-faults",
                     *format_setting_options(settings)])
        self._run_for_volumes(self._create_volume, thread_count=8)
        self._run_for_volumes(self._attach_volume)

    def write_tails(self) -> None:
        self._run_for_volumes(self._write_tail, thread_count=4)
        # The first read of a tmpfs page takes a kernel lock that all servers share. Direct reads of
        # a device neither take it nor gain from this.
        for path in self._cluster.list_disk_files():
            read_allocated_ranges(path)

    def measure_failover(self) -> Json:
        """The agent loses power and one server is down. The other agent attaches every volume."""
        self._cluster.run_firn("dev", "fault", "power-loss", self._agent_name)
        self._cluster.run_firn("dev", "fault", "kill", "server0")
        self._agent_name = "agent1"
        return self._time_recovery(self._attach_volume)

    def measure_restart(self) -> Json:
        """The agent is killed and started again. Clients reconnect to the same exports."""
        self._cluster.run_firn("dev", "fault", "kill", self._agent_name)
        with ThreadPoolExecutor(1) as executor:
            restart = executor.submit(self._cluster.run_firn, "dev", "fault", "restart",
                                      self._agent_name)
            result = self._time_recovery(self._wait_for_export)
            restart.result()
        return result

    def _run_for_volumes(self, action: Callable[[str], Outcome],
                         thread_count: int | None = None) -> list[Outcome]:
        with ThreadPoolExecutor(thread_count or len(self._names)) as executor:
            return list(executor.map(action, self._names))

    def _create_volume(self, name: str) -> None:
        self._cluster.create_synthetic_volume(name, self._arguments.volume_size,
                                              self._arguments.fragment_sectors)

    def _attach_volume(self, name: str) -> None:
        self._uris[name] = self._cluster.run_firn("volume", "attach", name, "--force",
                                                  f"--agent={self._agent_name}")["uri"]

    def _wait_for_export(self, name: str) -> None:
        def is_serving() -> bool:
            try:
                with self._connect(name):
                    return True
            except nbd.Error:
                return False
        wait_until(is_serving, f"the export of {name}", TIMEOUT_SECONDS)

    @contextmanager
    def _connect(self, name: str) -> Iterator[nbd.NBD]:
        handle = nbd.NBD()
        handle.connect_uri(self._uris[name])
        yield handle
        handle.shutdown()

    def _wait_for_map(self, name: str) -> Json:
        self._cluster.wait_for_map(name)
        status: Json = self._cluster.run_firn("volume", "status", name)
        return status

    def _write_tail(self, name: str) -> None:
        self._wait_for_map(name)
        run_command([self._firn_path, "bench", self._uris[name],
                     f"--sizes={self._arguments.write_sizes}",
                     f"--bytes={self._arguments.tail_mib}M"])
        self._markers[name] = os.urandom(MARKER_BYTES)
        with self._connect(name) as connection:
            connection.pwrite(self._markers[name], 0)
        self._cluster.run_firn("volume", "sync", name)

    def _time_recovery(self, open_volume: Callable[[str], None]) -> Json:
        start_time = time.monotonic()

        def recover_volume(name: str) -> float:
            open_volume(name)
            with self._connect(name) as connection:
                if connection.pread(MARKER_BYTES, 0) != self._markers[name]:
                    raise BenchmarkError(f"{name} has lost its last saved write")
                connection.pwrite(self._markers[name], 0)
            return time.monotonic() - start_time
        durations = self._run_for_volumes(recover_volume)
        statuses = self._run_for_volumes(self._wait_for_map, thread_count=1)
        map_seconds = time.monotonic() - start_time
        memory_bytes = sum(status["map_memory_bytes"] for status in statuses)
        for status in statuses:
            # The synthetic fragments cover all but a remainder of the volume.
            if abs(status["size_bytes"] - status["live_bytes"]) > FRAGMENT_BYTES_MAX:
                raise BenchmarkError(f"{status['name']} has live_bytes={status['live_bytes']}")
        return {"first_io_seconds_min": round(min(durations), 2),
                "first_io_seconds_max": round(max(durations), 2),
                "map_read_seconds": round(map_seconds, 2),
                "map_memory_bytes": memory_bytes, "agent_resident_bytes": self._measure_agent()}

    def _measure_agent(self) -> int:
        pid = next(process["pid"] for process in self._cluster.run_firn("dev", "ps")
                   if process["name"] == self._agent_name)
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE")


def parse_arguments() -> Namespace:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path,
                        default=Path(__file__).parent.parent / "build/release")
    parser.add_argument("--data-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--volumes", type=int, default=1)
    parser.add_argument("--volume-size", default=FULL_VOLUME_SIZE)
    parser.add_argument("--fragment-sectors", type=int, default=AGED_FRAGMENT_SECTORS,
                        help="37 gives 26 million fragments in 500 GB; 8 gives 4 KiB fragments")
    parser.add_argument("--tail-mib", type=int, default=8192,
                        help="written to each volume before a crash")
    parser.add_argument("--write-sizes", default="16K,32K,64K")
    parser.add_argument("--entry-size", default="64K",
                        help="with the default tail, 64K reaches both limits of the tail")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--set", dest="settings", action="append", default=[],
                        metavar="SECTION.KEY=VALUE")
    return parser.parse_args()


def run_benchmark(arguments: Namespace) -> None:
    events = {"failover": RecoveryBenchmark.measure_failover,
              "restart": RecoveryBenchmark.measure_restart}
    required_bytes = arguments.volumes * (arguments.tail_mib * MIB * SPACE_PER_TAIL_BYTE + GIB)
    for _, (event, measure) in product(range(arguments.runs), events.items()):
        # Nothing is cleaned, so a cluster that is used again would keep every earlier tail.
        with ExitStack() as stack:
            directory = create_data_directory(stack, arguments.data_directory, required_bytes)
            benchmark = RecoveryBenchmark(arguments, directory / "firn")
            log_progress("writing the synthetic maps")
            benchmark.start_cluster(stack)
            benchmark.write_tails()
            print(json.dumps({"event": event} | measure(benchmark)), flush=True)


if __name__ == "__main__":
    try:
        run_benchmark(parse_arguments())
    except BenchmarkError as error:
        sys.exit(str(error))
