"""The flags of all benchmark commands, and the command line of run_targets.py."""

import argparse
import math
import os
import shutil
from collections.abc import Iterable
from pathlib import Path

from targets import ceph_cluster
from targets.faults import FAULT_SECONDS
from targets.processes import read_stat_fields
from targets.workloads import (DEFAULT_VOLUME_GIB, GIB, MIB, WORKLOADS, Frontend, Storage,
                               select_workloads)

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
PEER_PROGRAMS = {"null": ("nbdkit", "qemu-storage-daemon"),
                 "ceph": (*ceph_cluster.PROGRAMS, "fio")}
# A fault starts after a third of the run, and must end before the run does.
FAULT_DURATION_SECONDS_MIN = 2 * FAULT_SECONDS


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text}: expected a positive number")
    return float(text)


def parse_gibibytes(text: str) -> int:
    return math.ceil(parse_positive_number(text) * GIB / MIB) * MIB


def parse_names(text: str) -> list[str]:
    return [name for name in text.split(",") if name and name != "none"]


def parse_pids(text: str) -> list[int]:
    return [int(name) for name in parse_names(text)]


def parse_frontends(text: str) -> list[Frontend]:
    return list(dict.fromkeys(map(Frontend, text.split(","))))


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def create_common_parser(description: str, output_name: str, duration_seconds: float,
                         volume_gib: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--duration", type=parse_positive_number, default=duration_seconds, help="seconds per run")
    add("--repeats", type=int, default=3, help="runs per workload and system")
    add("--firn", type=parse_path, default=BUILD_DIRECTORY / "release/firn", help="executable")
    add("--data-directory", type=parse_path, default="/dev/shm", help="for clusters in memory")
    add("--disk-directory", type=parse_path, default="/var/tmp", help="for clusters on disk")
    add("--volume-gib", dest="volume_bytes", metavar="GIB", type=parse_gibibytes,
        default=str(volume_gib), help="volume size")
    add("--output-directory", type=parse_path, default=BUILD_DIRECTORY / output_name,
        help="receives results.json, results.md and logs/")
    add("--set", dest="settings", metavar="KEY=VALUE", action="append", default=[],
        help="configuration for every Firn cluster")
    return parser


def validate_executable(flag: str, path: Path) -> None:
    if not shutil.which(path):
        raise ValueError(f"{flag}={path} is not executable; build the release preset")


def validate_programs(programs: Iterable[str], remedy: str) -> None:
    for program in programs:
        if not shutil.which(program):
            raise ValueError(f"{program} is not installed; run scripts/install-dependencies.sh "
                             f"--benchmarks ({remedy})")


def validate_fault_duration(duration_seconds: float) -> None:
    if duration_seconds < FAULT_DURATION_SECONDS_MIN:
        raise ValueError(f"faults need a --duration of at least {FAULT_DURATION_SECONDS_MIN}")


def validate_common_arguments(arguments: argparse.Namespace) -> None:
    if arguments.repeats < 1:
        raise ValueError(f"--repeats={arguments.repeats} would select no run")
    validate_executable("--firn", arguments.firn)
    for directory in (arguments.data_directory, arguments.disk_directory):
        if not directory.is_dir():
            raise ValueError(f"{directory} is not a directory")


def create_parser() -> argparse.ArgumentParser:
    parser = create_common_parser(
        "Runs the workloads of the performance targets on Firn and its peers.", "bench",
        duration_seconds=60, volume_gib=DEFAULT_VOLUME_GIB)
    add = parser.add_argument
    add("--list", action="store_true", help="print the workloads and their clusters, and exit")
    add("--targets", type=parse_names, default="all",
        help="targets, workloads or clusters, such as T1,t2-server-kill,untuned,full")
    add("--cluster", choices=dict.fromkeys(workload.setup.name for workload in WORKLOADS),
        help="restricts --targets, which then also takes short names, such as zipf,rebuild")
    add("--frontends", type=parse_frontends, default="vhost,nbd", help="each runs every workload")
    add("--peers", type=parse_names, default="null,ceph", help="or none")
    add("--peer-duration", type=parse_positive_number, help="replaces --duration for the peers")
    add("--rebuild-duration", type=parse_positive_number, default=30,
        help="seconds that are added to --duration in a run with a rebuild")
    add("--rate", type=parse_positive_number, default=30_000, help="writes/s in the open loop")
    add("--peer-volume-gib", dest="peer_volume_bytes", metavar="GIB", type=parse_gibibytes,
        default="4", help="replaces --volume-gib for each system on six disks")
    add("--sample-interval", type=parse_positive_number, default=0.1,
        help="seconds between calls of `firn volume status`")
    add("--busy-poll", action="store_true", help="let `firn bench` poll for replies; fio does not")

    add = parser.add_argument_group("a running external peer, whose volume is overwritten"
                                    ).add_argument
    add("--external-name", default="external", help="in the tables")
    add("--external-fio-arguments", help="engine and volume, as one shell-quoted string; "
        "{index} stands for the volume's index, from 0")
    add("--external-pids", type=parse_pids, default="", help="servers whose CPU time counts")
    add("--external-storage", choices=[storage.value for storage in Storage], default="memory",
        help="selects the workloads that it joins")
    return parser


def validate_arguments(arguments: argparse.Namespace) -> None:
    """Raises ValueError before any cluster starts."""
    if not arguments.workloads:
        raise ValueError("--targets would select no run")
    if any(workload.fault for workload in arguments.workloads):
        validate_fault_duration(arguments.duration)
    if unknown_peers := set(arguments.peers) - set(PEER_PROGRAMS):
        raise ValueError(f"unknown --peers {sorted(unknown_peers)}: expected null, ceph or none")
    if arguments.external_name.startswith(("firn", *PEER_PROGRAMS)):
        raise ValueError(f"--external-name={arguments.external_name} is that of another system")
    validate_common_arguments(arguments)
    if not any(workload.compares_fio_peers for workload in arguments.workloads):
        arguments.peers = [peer for peer in arguments.peers if peer != "ceph"]
    for peer in arguments.peers:
        validate_programs(PEER_PROGRAMS[peer], f"or omit {peer} from --peers")
    for pid in arguments.external_pids:
        if read_stat_fields(pid) is None:
            raise ValueError(f"--external-pids: process {pid} does not exist")
        if os.sched_getaffinity(pid) != os.sched_getaffinity(0):
            raise ValueError(f"--external-pids: process {pid} has another CPU affinity than the "
                             "runner; start both with the same taskset")


def parse_arguments() -> argparse.Namespace:
    parser = create_parser()
    arguments = parser.parse_args()
    if arguments.list:
        print("\n".join(f"{workload.name:28}{workload.setup.name}" for workload in WORKLOADS))
        parser.exit()
    try:
        arguments.workloads = select_workloads(arguments.targets, arguments.cluster)
        validate_arguments(arguments)
    except ValueError as error:
        parser.error(str(error))
    return arguments
