#!/usr/bin/python3
"""Measures the control plane of a large development cluster, whose volumes are empty.

Prints the CPU time of the idle controller, the watches on etcd, and the duration of `firn status`,
also while a server and an agent are paused. With --dir, it measures an existing cluster and keeps
it, so that another --firn can repeat the measurement.
"""

import argparse
import re
import resource
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from targets.firn_cluster import FirnCluster, format_setting_options
from targets.processes import ProcessGroupMeter, run_command, wait_until

CREATION_THREAD_COUNT = 64
TIMEOUT_SECONDS = 1200
IDLE_SECONDS = 20
SILENCE_SECONDS = 7  # The controller asks each agent every 5 s, and waits 1 s.
REPEAT_COUNT = 3


def create_cluster(cluster: FirnCluster, directory: Path, arguments: argparse.Namespace) -> None:
    run_command([arguments.firn, "dev", "up", "--dir", directory, "--no-faults",
                 f"--servers={arguments.servers}", "--disk-size=64G",
                 *format_setting_options(["server.threads=2"]),
                 f"--disks-per-server={arguments.disks_per_server}"], TIMEOUT_SECONDS)

    def create_volume(index: int) -> None:
        cluster.run_firn("volume", "create", f"idle{index}", "--size=500GB")
        if index < arguments.attached:
            cluster.run_firn("volume", "attach", f"idle{index}", f"--agent=agent{index % 2}")

    start_time = time.monotonic()
    with ThreadPoolExecutor(CREATION_THREAD_COUNT) as pool:
        list(pool.map(create_volume, range(arguments.volumes)))
    print(f"creation: {time.monotonic() - start_time:.0f} s", flush=True)


def time_status(cluster: FirnCluster, description: str) -> None:
    def get_cpu_seconds() -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    for _ in range(REPEAT_COUNT):
        start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds()
        status = cluster.run_firn("status")
        print(f"status, {description}: {time.monotonic() - start_time:.2f} s, "
              f"{get_cpu_seconds() - start_cpu_seconds:.2f} CPU s, {status['health']}", flush=True)


def measure_cluster(cluster: FirnCluster) -> None:
    wait_until(lambda: cluster.run_firn("status")["outdated_label_count"] == 0,
               "the labels of all volumes", TIMEOUT_SECONDS)
    meter = ProcessGroupMeter(cluster.list_pids("controller"))
    time.sleep(IDLE_SECONDS)
    print(f"idle controller: {meter.measure_cpu_seconds() / IDLE_SECONDS:.3f} cores, "
          f"{meter.resident_bytes / 1e6:.0f} MB")
    etcd = next(process for process in cluster.run_firn("dev", "ps") if process["role"] == "etcd")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{etcd['address']}/metrics") as response:
        metrics = response.read().decode()
    print("watches:", *re.findall(r"^etcd_debugging_mvcc_watcher_total (.*)", metrics, re.M))
    time_status(cluster, "healthy")
    silent_names = ("server0", "agent1")
    try:
        for name in silent_names:
            cluster.run_firn("dev", "fault", "pause", name)
        time.sleep(SILENCE_SECONDS)
        time_status(cluster, "silent hosts")
    finally:
        for name in silent_names:
            cluster.run_firn("dev", "fault", "resume", name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--firn", type=Path, default=Path("build/release/firn"))
    parser.add_argument("--dir", type=Path, help="created if it is missing, and kept")
    parser.add_argument("--servers", type=int, default=60)
    parser.add_argument("--disks-per-server", type=int, default=100)
    parser.add_argument("--volumes", type=int, default=10_000)
    parser.add_argument("--attached", type=int, default=100)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="firn-", dir="/dev/shm") as name:
        directory = arguments.dir or Path(name)
        cluster = FirnCluster(arguments.firn, directory, 0)
        try:
            if not (directory / "firn.toml").exists():
                create_cluster(cluster, directory, arguments)
            measure_cluster(cluster)
        finally:
            if not arguments.dir:
                cluster.run_firn("dev", "down")


if __name__ == "__main__":
    main()
