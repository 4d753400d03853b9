#!/usr/bin/python3
"""Measures snapshots and clones. Prints one JSON line per result. See docs/snapshots.md."""

import json
import signal
import statistics
import sys
import time
from argparse import ArgumentParser, Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from targets.firn_cluster import KEEP_ALLOCATION_SETTING, FirnCluster, format_setting_options
from targets.preallocation import preallocate_files
from targets.processes import BenchmarkError, Json, run_command, wait_until
from targets.session import create_data_directory
from targets.workloads import MIB, Storage

TIMEOUT_SECONDS = 600
WRITE_BYTES = 48 * 1024  # More than the mean of the default sizes.
READ_LOAD = ("--read-percent=100", "--sizes=16K")
# The fragments of a synthetic map have no data, so nothing may be copied.
SYNTHETIC_SETTINGS = ("agent.busy_space_ratio=100", "agent.idle_space_ratio=100")


def print_result(name: str, **values: object) -> None:
    print(json.dumps({"name": name} | values), flush=True)


def summarize_seconds(durations: list[float]) -> Json:
    return {"median": round(statistics.median(durations), 3), "max": round(max(durations), 3)}


class SnapshotBenchmark:
    def __init__(self, arguments: Namespace, stack: ExitStack, settings: tuple[str, ...]) -> None:
        self._arguments = arguments
        self._directory = create_data_directory(stack, arguments.data_directory, 0) / "firn"
        self._cluster = FirnCluster(arguments.build_directory / "firn", self._directory, 0)
        stack.callback(self._cluster.run_firn, "dev", "down")
        run_command([arguments.build_directory / "firn", "dev", "up", "--dir", self._directory,
                     "--servers=16", "--disks-per-server=8", "--disk-size=256G", "--no-faults",
                     *format_setting_options(settings)])

    def measure_large(self) -> None:
        """Commands on a full, aged 500 GB volume, detached and under the load of T1."""
        self._cluster.run_firn("volume", "create", "large", f"--size={self._arguments.map_size}")
        run_command([self._arguments.build_directory / "firn_synthetic_map", "large",
                     f"--config={self._directory / 'firn.toml'}", "--fragment-sectors=37"])
        self._preallocate(3 * 2 * self._arguments.seconds * self._arguments.rate * WRITE_BYTES)
        for command in ("snapshot create large@first", "snapshot list large",
                        "volume clone large@first clone", "volume attach clone",
                        "volume attach large@first", "snapshot rollback large@first --yes"):
            time.sleep(2)  # The controller closes the volume.
            print_result(command, seconds=self._time_command(*command.split()))
        uri = self._attach("large")
        wait_until(lambda: not self._get_status("large")["map_counting"], "the map",
                   TIMEOUT_SECONDS)
        for has_snapshots in (False, True):
            durations: list[float] = []
            with ThreadPoolExecutor(1) as executor:
                load = executor.submit(self._measure_writes, uri, "uniform")
                while has_snapshots and not load.done():
                    time.sleep(1)
                    name = f"large@busy{len(durations)}"
                    durations.append(self._time_command("snapshot", "create", name))
                print_result("writes", snapshot_count=len(durations), **load.result())
        print_result("snapshot create under load", **summarize_seconds(durations))
        for command in ("snapshot list large", "snapshot list large --brief",
                        "snapshot delete large@busy0 --yes"):
            print_result(command, seconds=self._time_command(*command.split()))

    def measure_many(self) -> None:
        """T1 and T6, alternately without and with 100 snapshots, and the space that those use."""
        volume_bytes = self._arguments.volume_mib * MIB
        self._preallocate(3 * 5 * volume_bytes)
        uri = self._create_filled_volume("aged", volume_bytes)
        self._run_bench(uri, f"--bytes={2 * volume_bytes}")
        for _ in range(self._arguments.runs):
            self._measure_targets(uri, 0)
            for index in range(100):
                self._run_bench(uri, "--pattern=zipf", f"--bytes={volume_bytes // 100}")
                self._cluster.run_firn("snapshot", "create", f"aged@{index}")
            stored_bytes = self._wait_for_stable_space("aged")
            snapshots = self._cluster.run_firn("snapshot", "list", "aged")
            used_bytes = sum(snapshot["used_bytes"] for snapshot in snapshots)
            print_result("space", stored_per_used=round(stored_bytes / used_bytes, 3),
                         used_per_live=round(used_bytes / volume_bytes, 2))
            self._measure_targets(uri, 100)
            for index in range(100):
                self._cluster.run_firn("snapshot", "delete", f"aged@{index}", "--yes")
            self._run_bench(uri, f"--bytes={volume_bytes}")

    def measure_depth(self) -> None:
        """Reads of a template's data through a chain of clones, and flattening its last one."""
        uris = {0: self._create_filled_volume("depth0", self._arguments.volume_mib * MIB)}
        for depth in range(1, 33):
            self._cluster.run_firn("snapshot", "create", f"depth{depth - 1}@base")
            self._cluster.run_firn("volume", "clone", f"depth{depth - 1}@base", f"depth{depth}")
            uris[depth] = self._attach(f"depth{depth}")
            self._run_bench(uris[depth], "--bytes=4M")
        for _ in range(self._arguments.runs):
            print_result("reads by clone depth",
                         **{str(depth): self._measure_reads(uris[depth]) for depth in (0, 1, 32)})
        print_result("volume flatten", seconds=self._time_command("volume", "flatten", "depth32"))

    def measure_boot(self) -> None:
        """Many clones read the same eighth of a template. Counts bytes, and so needs no quiet."""
        volume_bytes = self._arguments.volume_mib * MIB
        self._create_filled_volume("template", volume_bytes)
        self._cluster.run_firn("volume", "detach", "template")
        self._cluster.run_firn("snapshot", "create", "template@base")

        def create_clone(index: int) -> float:
            return self._time_command("volume", "clone", "template@base", f"clone{index}")

        def boot_clone(index: int) -> None:
            self._run_bench(self._attach(f"clone{index}"), "--read-percent=100", "--seed=1",
                            "--depth=4", f"--bytes={volume_bytes // 8}")
        with ThreadPoolExecutor(8) as executor:
            durations = list(executor.map(create_clone, range(self._arguments.clones)))
            list(executor.map(boot_clone, range(self._arguments.clones)))
        read_bytes = [disk["read_bytes"] for disk in self._cluster.run_firn("disk", "list")]
        print_result("boot", clone_seconds=summarize_seconds(durations),
                     busiest_disk_per_mean=round(max(read_bytes) / statistics.mean(read_bytes), 2),
                     busiest_disk_percent=round(100 * max(read_bytes) / sum(read_bytes), 2))

    def _preallocate(self, total_bytes: int) -> None:
        paths = self._cluster.list_disk_files()
        preallocate_files(paths, total_bytes // len(paths), Storage.MEMORY)

    def _attach(self, name: str) -> str:
        return str(self._cluster.run_firn("volume", "attach", name, "--max-connections=4")["uri"])

    def _get_status(self, name: str) -> Json:
        status: Json = self._cluster.run_firn("volume", "status", name)
        return status

    def _create_filled_volume(self, name: str, size_bytes: int) -> str:
        self._cluster.run_firn("volume", "create", name, f"--size={size_bytes}")
        uri = self._attach(name)
        self._run_bench(uri, "--fill")
        return uri

    def _time_command(self, *arguments: str) -> float:
        start_time = time.monotonic()
        self._cluster.run_firn(*arguments)
        return round(time.monotonic() - start_time, 3)

    def _run_bench(self, uri: str, *options: str) -> Json:
        total: Json = self._cluster.run_firn("bench", uri, *options)["total"]
        return total

    def _measure_writes(self, uri: str, pattern: str) -> Json:
        writes = self._run_bench(uri, f"--rate={self._arguments.rate}", "--flush-interval=8",
                                 f"--pattern={pattern}",
                                 f"--duration={self._arguments.seconds}")["write"]
        return {"per_second": round(writes["per_second"]),
                "p99.9_us": round(writes["latency_us"]["p99.9"]),
                "max_us": round(writes["latency_us"]["max"])}

    def _measure_reads(self, uri: str) -> list[int]:
        """Returns the requests per second at queue depths 1 and 32."""
        duration = f"--duration={self._arguments.seconds / 4}"
        runs = [self._run_bench(uri, *READ_LOAD, f"--depth={depth}", duration) for depth in (1, 32)]
        return [round(run["read"]["per_second"]) for run in runs]

    def _measure_targets(self, uri: str, snapshot_count: int) -> None:
        print_result(f"{snapshot_count} snapshots", reads=self._measure_reads(uri),
                     **{pattern: list(self._measure_writes(uri, pattern).values())
                        for pattern in ("zipf", "uniform")})

    def _wait_for_stable_space(self, name: str) -> int:
        time.sleep(6)  # The volume becomes idle.
        stored_bytes = [-1, self._get_status(name)["stored_bytes"]]
        while stored_bytes[-1] != stored_bytes[-2]:
            time.sleep(1)
            stored_bytes.append(self._get_status(name)["stored_bytes"])
        return stored_bytes[-1]


def parse_arguments() -> Namespace:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=("large", "many", "depth", "boot"))
    parser.add_argument("--build-directory", type=Path,
                        default=Path(__file__).parent.parent / "build/release")
    parser.add_argument("--data-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--map-size", default="500GB", help="of the synthetic volume")
    parser.add_argument("--volume-mib", type=int, default=4096, help="of a volume with real data")
    parser.add_argument("--seconds", type=int, default=8, help="of each run of writes")
    parser.add_argument("--rate", type=int, default=30_000, help="writes per second")
    parser.add_argument("--clones", type=int, default=500)
    parser.add_argument("--runs", type=int, default=3)
    return parser.parse_args()


def run_benchmark(arguments: Namespace) -> None:
    settings = SYNTHETIC_SETTINGS if arguments.scenario == "large" else ()
    # Unwinding the stack stops the cluster and deletes its data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        benchmark = SnapshotBenchmark(arguments, stack, (KEEP_ALLOCATION_SETTING, *settings))
        getattr(benchmark, f"measure_{arguments.scenario}")()


if __name__ == "__main__":
    try:
        run_benchmark(parse_arguments())
    except BenchmarkError as error:
        sys.exit(str(error))
