#!/usr/bin/python3
"""Measures on one machine how many disks work in parallel to rebuild a lost one, then rebalances.

The servers' copy rate is throttled far below the machine's, so the time depends on placement and
scheduling alone. Prints one JSON object per cluster size. Needs 130 MiB per disk in --directory.
"""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from targets.firn_cluster import FirnCluster, format_setting_options
from targets.processes import Json, run_command, wait_until
from targets.workloads import MIB

DISKS_PER_SERVER = 4
COLUMNS_PER_DISK = 64
STRIPE_WIDTH = 24
VOLUME_BYTES = 16 * MIB
COPY_BYTES_PER_SECOND = 1 * MIB
TIMEOUT_SECONDS = 900
SETTINGS = (
    "server.threads=1", "server.extent_blocks=64", "controller.rebalance_interval=1s",
    f"server.repair_bytes_per_second={COPY_BYTES_PER_SECOND}",
)


def fill_volume(cluster: FirnCluster, name: str) -> None:
    cluster.run_firn(
        "volume", "create", name, f"--size={VOLUME_BYTES}", f"--stripe-width={STRIPE_WIDTH}"
    )
    uri = cluster.run_firn("volume", "attach", name)["uri"]
    run_command(["qemu-io", "--format=raw", "-c", f"write -P 1 0 {VOLUME_BYTES}", uri])
    cluster.run_firn("volume", "detach", name, "--force")


def count_copied_bytes(cluster: FirnCluster, excluded_id: str = "") -> int:
    disks = cluster.run_firn("disk", "list")
    return sum(disk["copied_bytes"] or 0 for disk in disks if disk["id"] != excluded_id)


def rebuild_disk(cluster: FirnCluster, disk_id: str) -> Json:
    earlier_bytes = count_copied_bytes(cluster, disk_id)
    start_time = time.monotonic()
    cluster.run_firn("disk", "declare-lost", disk_id, "--yes")
    wait_until(lambda: cluster.run_firn("status")["degraded_column_count"] == 0, "redundancy",
               TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    copied_bytes = count_copied_bytes(cluster) - earlier_bytes
    return {"seconds": round(seconds, 1), "copied_mib": copied_bytes // MIB,
            "parallel_disk_count": round(copied_bytes / seconds / COPY_BYTES_PER_SECOND, 1)}


def describe_balance(cluster: FirnCluster) -> Json:
    space = cluster.run_firn("df")
    deviations = [space[f"disk_fill_{bound}_percent"] / space["fill_percent"] - 1
                  for bound in ("min", "max")]
    deviation: float = max(-deviations[0], deviations[1])
    return {"deviation": round(deviation, 3), "copysets": space["copyset_count"]}


def add_larger_disk(cluster: FirnCluster, directory: Path) -> Json:
    earlier_bytes = count_copied_bytes(cluster)
    start_time = time.monotonic()
    cluster.run_firn("disk", "add", "server0", str(directory / "large.img"), "--size=2G")
    wait_until(lambda: describe_balance(cluster)["deviation"] <= 0.1, "balance", TIMEOUT_SECONDS)
    return {"seconds": round(time.monotonic() - start_time), **describe_balance(cluster),
            "copied_mib": (count_copied_bytes(cluster) - earlier_bytes) // MIB}


def measure_cluster(arguments: argparse.Namespace, directory: Path, disk_count: int) -> Json:
    cluster = FirnCluster(arguments.firn, directory, VOLUME_BYTES)
    run_command([arguments.firn, "dev", "up", "--dir", directory, "--agents=1", "--no-faults",
                 f"--servers={disk_count // DISKS_PER_SERVER}", "--disk-size=1G",
                 f"--disks-per-server={DISKS_PER_SERVER}",
                 *format_setting_options(SETTINGS)])
    try:
        names = [f"volume{index}" for index in range(disk_count * COLUMNS_PER_DISK // STRIPE_WIDTH)]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda name: fill_volume(cluster, name), names))
        result: Json = {"disk_count": disk_count, **describe_balance(cluster)}
        disks = cluster.run_firn("disk", "list")[::DISKS_PER_SERVER][-3:]
        result["rebuilds"] = [rebuild_disk(cluster, disk["id"]) for disk in disks]
        if arguments.rebalance:
            result["rebalance"] = add_larger_disk(cluster, directory)
        return result
    finally:
        cluster.run_firn("dev", "down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--firn", type=Path, default=Path("build/release/firn"))
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--disk-counts", type=int, nargs="+", default=[32, 64, 128])
    parser.add_argument("--rebalance", action="store_true", help="then add a disk of double size")
    arguments = parser.parse_args()
    for disk_count in arguments.disk_counts:
        with tempfile.TemporaryDirectory(prefix="firn-", dir=arguments.directory) as directory:
            print(json.dumps(measure_cluster(arguments, Path(directory), disk_count)), flush=True)


if __name__ == "__main__":
    main()
