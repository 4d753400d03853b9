#!/usr/bin/python3
"""Measures a quiet volume alone and beside one at full speed, and during rebuilds.

See docs/internals/scaling.md.
"""

import argparse
import json
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from measure_rebuild import count_copied_bytes
from targets.arguments import parse_path
from targets.firn_cluster import FirnCluster, compute_firn_bytes, run_firn_cluster
from targets.processes import BenchmarkError, Json, run_command
from targets.session import create_data_directory
from targets.workloads import GIB, MIB, Setup

QUIET_BYTES = GIB // 4
# Small shared disks grant little or no space, and a write without a grant waits until it is stored.
DISK_BYTES_MIN = 4 * GIB
# The options of `firn bench`, and the metric that they are judged by.
QUIET_LOADS = {
    "write": (["--flush-interval=1"], "write_flush"),
    "read": (["--read-percent=100"], "read"),
    "durable": (["--flush-interval=1"], "write_flush"),
}
BUSY_LOADS = {
    "write": ["--flush-interval=8"],
    "small": ["--sizes=4K"],
    "large": ["--sizes=1M", "--depth=16"],
    "read": ["--read-percent=100"],
}
REBUILD = "rebuild"
# The commands that watch a rebuild, without one. They share the processors with the cluster.
COMMANDS = "commands"
COMMAND_INTERVAL_SECONDS = 0.2
RAMP_SECONDS = 0.5


def measure_quiet_volume(arguments: argparse.Namespace, uri: str, load_name: str) -> float:
    """Returns the p99.9 latency in microseconds."""
    options, metric = QUIET_LOADS[load_name]
    report = json.loads(run_command([
        arguments.firn, "bench", uri, "--json", "--sizes=16K", f"--rate={arguments.rate}",
        f"--duration={arguments.duration}", *options]))
    return float(report["total"][metric]["latency_us"]["p99.9"])


def measure_pair(arguments: argparse.Namespace, quiet_uri: str, quiet_name: str, busy_uri: str,
                 busy_name: str) -> tuple[float, float]:
    """Returns the quiet volume's p99.9 latency and the busy volume's requests per second."""
    command = [arguments.firn, "bench", busy_uri, "--json", *BUSY_LOADS[busy_name],
               f"--duration={arguments.duration + 2 * RAMP_SECONDS}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        time.sleep(RAMP_SECONDS)
        latency_us = measure_quiet_volume(arguments, quiet_uri, quiet_name)
        report: Json = json.loads(process.communicate()[0])
    if "error" in report:
        raise BenchmarkError(f"the busy load failed: {report['error']}")
    return latency_us, report["total"]["read" if busy_name == "read" else "write"]["per_second"]


def measure_during_rebuilds(arguments: argparse.Namespace, quiet_uri: str, quiet_name: str,
                            cluster: FirnCluster, loses_disks: bool) -> tuple[float, float]:
    """With `loses_disks`, declares each next disk lost when the previous one is rebuilt.

    Returns the quiet volume's p99.9 latency and the MiB copied per second.
    """
    copied_bytes = 0
    start_time = time.monotonic()
    with ThreadPoolExecutor(1) as pool:
        latency = pool.submit(measure_quiet_volume, arguments, quiet_uri, quiet_name)
        while not latency.done():
            disks = [disk for disk in cluster.run_firn("disk", "list") if disk["state"] == "up"]
            disk_id = max(disks, key=lambda disk: disk["used_bytes"])["id"]
            copied_bytes -= count_copied_bytes(cluster, disk_id)
            if loses_disks:
                cluster.run_firn("disk", "declare-lost", disk_id, "--yes")
            else:
                time.sleep(COMMAND_INTERVAL_SECONDS)
            cluster.wait_until_redundant()
            copied_bytes += count_copied_bytes(cluster, disk_id)
    return latency.result(), copied_bytes / MIB / (time.monotonic() - start_time)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--firn", type=parse_path, default="build/release/firn")
    add("--data-directory", type=parse_path, default="/dev/shm")
    add("--quiet", nargs="+", choices=QUIET_LOADS, default=list(QUIET_LOADS))
    add("--busy", nargs="+", choices=[*BUSY_LOADS, REBUILD, COMMANDS], default=list(BUSY_LOADS),
        help="busy_rate is in requests per second, or in MiB per second for a rebuild")
    add("--other-thread", action="store_true", help="put the volumes on different agent threads")
    add("--volume-gib", type=int, default=1, help="of the busy volume")
    add("--rate", type=int, default=2000, help="requests per second of the quiet volume")
    add("--duration", type=float, default=10)
    add("--repeats", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    volume_bytes = arguments.volume_gib * GIB
    with ExitStack() as stack:
        directory = create_data_directory(stack, arguments.data_directory,
                                          compute_firn_bytes(volume_bytes))
        setup = Setup("neighbours", settings=("agent.threads=2",), disk_bytes_min=DISK_BYTES_MIN)
        cluster = stack.enter_context(run_firn_cluster(arguments.firn, setup, directory / "firn",
                                                       volume_bytes, directory))
        # With two threads, only the second of these names hashes to the busy volume's thread.
        name = "quiet" if arguments.other_thread else "quiet0"
        cluster.run_firn("volume", "create", name, f"--size={QUIET_BYTES}")
        quiet_uri = cluster.run_firn("volume", "attach", name)["uri"]
        for uri in (cluster.uri, quiet_uri):
            run_command([arguments.firn, "bench", uri, "--fill"])
        run_command([arguments.firn, "bench", cluster.uri, f"--bytes={2 * volume_bytes}"])
        for quiet_name in arguments.quiet:
            mode = "durable" if quiet_name == "durable" else "fast"
            cluster.run_firn("volume", "set", name, f"--flush-mode={mode}")
            alone_us = []
            pairs: dict[str, list[tuple[float, float]]] = {name: [] for name in arguments.busy}
            for _ in range(arguments.repeats):
                alone_us.append(measure_quiet_volume(arguments, quiet_uri, quiet_name))
                for busy_name, results in pairs.items():
                    results.append(
                        measure_during_rebuilds(arguments, quiet_uri, quiet_name, cluster,
                                                busy_name == REBUILD)
                        if busy_name in (REBUILD, COMMANDS) else
                        measure_pair(arguments, quiet_uri, quiet_name, cluster.uri, busy_name))
            print(f"{quiet_name} alone: p99.9_us={[round(value) for value in alone_us]}")
            for busy_name, results in pairs.items():
                latencies_us, rates = zip(*results)
                ratio = statistics.median(latencies_us) / statistics.median(alone_us)
                print(f"  beside {busy_name}: p99.9_us={[round(value) for value in latencies_us]} "
                      f"ratio={ratio:.1f} busy_rate={statistics.median(rates):.0f}", flush=True)


if __name__ == "__main__":
    main()
