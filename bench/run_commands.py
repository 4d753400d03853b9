#!/usr/bin/python3
"""Times every command that contacts a cluster, on a development cluster of the given size.

Prints a table row per command: the median and the range in seconds. The volumes that only make
the cluster large are empty and detached. The timed ones hold IMAGE_BYTES of data.
"""

import argparse
import os
import shlex
import shutil
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from targets.firn_cluster import FirnCluster, format_setting_options
from targets.processes import run_command, wait_until
from targets.workloads import MIB

IMAGE_BYTES = 256 * MIB
CREATION_THREAD_COUNT = 8
TIMEOUT_SECONDS = 600
# Each repetition runs these in order. `dev` commands prepare the next one and are not timed.
COMMANDS = """
    status
    df
    top --once --interval 100ms
    versions
    disk list
    server list
    agent list
    volume list
    cluster key list
    volume create empty{index} --size 500GB
    volume delete empty{index} --yes
    volume import {directory}/image data{index} --size 500GB
    volume attach data{index} --agent agent1
    volume status data{index}
    volume libvirt-xml data{index}
    volume sync data{index}
    volume set data{index} --iops-limit 1000
    volume resize data{index} --size 1TB
    snapshot create data{index}@first
    snapshot create data{index}@second
    snapshot list data{index}
    snapshot diff data{index}@second --since first
    volume export data{index}@first {directory}/backup --format stream --yes
    volume clone data{index}@first clone{index}
    volume flatten clone{index}
    snapshot delete data{index}@second --yes
    dev fault power-loss agent1
    agent evacuate agent1 --yes
    agent forget agent1
    dev fault restart agent1
    snapshot rollback data{index}@first --yes
    volume salvage data{index} salvaged{index}
    volume attach data{index}
    volume detach data{index}
    scrub data{index}
    server ok-to-stop server0
    server maintenance enter server0
    server maintenance exit server0
    disk add server{index} {directory}/added{index}.img --size {disk_size}
    disk drain server{index}/disk0 --wait
    disk declare-lost {drained_id} --yes
    disk replace server{index}/disk1 --yes
    cluster key add
    cluster key retire --yes
    metadata backup {directory}/metadata
"""


class CommandTimer:
    def __init__(self, cluster: FirnCluster) -> None:
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self._cluster = cluster

    def time_command(self, template: str, **values: object) -> None:
        start_time = time.monotonic()
        self._cluster.run_firn(*(word.format(**values) for word in shlex.split(template)))
        if not template.startswith("dev "):
            self.seconds[template].append(time.monotonic() - start_time)


def erase_metadata(cluster: FirnCluster, directory: Path, disk_count: int) -> None:
    processes = cluster.run_firn("dev", "ps")
    for process in processes:
        if process["running"]:
            cluster.run_firn("dev", "fault", "kill", process["name"])
    shutil.rmtree(directory / "etcd0")
    for process in processes:
        if process["role"] in ("etcd", "server"):
            cluster.run_firn("dev", "fault", "restart", process["name"])
    wait_until(lambda: len(cluster.run_firn("disk", "list")) == disk_count,
               f"the registration of {disk_count} disks", TIMEOUT_SECONDS)


def time_commands(cluster: FirnCluster, directory: Path,
                  arguments: argparse.Namespace) -> dict[str, list[float]]:
    with ThreadPoolExecutor(CREATION_THREAD_COUNT) as pool:
        list(pool.map(
            lambda index: cluster.run_firn("volume", "create", f"idle{index}", "--size=500GB"),
            range(arguments.volumes)))
    wait_until(lambda: cluster.run_firn("status")["outdated_label_count"] == 0,
               "the labels of all volumes", TIMEOUT_SECONDS)
    (directory / "image").write_bytes(os.urandom(IMAGE_BYTES))
    disk_ids = {disk["name"]: disk["id"] for disk in cluster.run_firn("disk", "list")}
    timer = CommandTimer(cluster)
    for index in range(arguments.repeats):
        for template in COMMANDS.strip().splitlines():
            timer.time_command(template.strip(), index=index, directory=directory,
                               disk_size=arguments.disk_size,
                               drained_id=disk_ids[f"server{index}/disk0"])
    for template in ("metadata restore {directory}/metadata --yes", "metadata rebuild --yes"):
        erase_metadata(cluster, directory, len(disk_ids) + arguments.repeats)
        timer.time_command(template, directory=directory)
    return timer.seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--firn", type=Path, default=Path("build/release/firn"))
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--disks-per-server", type=int, default=2)
    parser.add_argument("--disk-size", default="64G")
    parser.add_argument("--volumes", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=3, help="at most the number of servers")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="firn-", dir=arguments.directory) as name:
        directory = Path(name)
        cluster = FirnCluster(arguments.firn, directory, IMAGE_BYTES)
        try:
            run_command([arguments.firn, "dev", "up", "--dir", directory, "--no-faults",
                         f"--servers={arguments.servers}", f"--disk-size={arguments.disk_size}",
                         f"--disks-per-server={arguments.disks_per_server}",
                         *format_setting_options(["server.threads=1"])])
            for template, seconds in time_commands(cluster, directory, arguments).items():
                print(f"| `{template}` | {statistics.median(seconds):.2f} | {min(seconds):.2f} to "
                      f"{max(seconds):.2f} |")
        finally:
            cluster.run_firn("dev", "down")


if __name__ == "__main__":
    main()
