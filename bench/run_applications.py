#!/usr/bin/python3
"""Times applications on ext4 on Firn and its peers. Needs root. See docs/internals/bench.md."""

import os
import sqlite3
import sys
import time
from argparse import Namespace
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from statistics import median

from targets import ceph_cluster, mounts
from targets.applications import APPLICATIONS, POSTGRES_DIRECTORY
from targets.arguments import create_common_parser, validate_common_arguments, validate_programs
from targets.ceph_cluster import compute_ceph_bytes, run_ceph_cluster
from targets.firn_cluster import FirnCluster, compute_firn_bytes, run_firn_cluster
from targets.mounts import Mounter, get_flush_count
from targets.nbd_load import fill_export
from targets.peers import run_nbd_server
from targets.processes import BenchmarkError, Json, run_command
from targets.sampling import compute_percentile
from targets.session import (create_data_directory, create_log_directory, log_progress, record_run,
                             record_setup_failure, run_session)
from targets.tables import Column, format_document, group_summaries
from targets.workloads import SIX_DISKS, Storage

SYSTEM_NAMES = ("firn-fast", "firn-durable", "ceph", "nbdkit")
COLUMNS: list[Column] = [
    ("commits/s", "requests_per_second", median), ("lowest", "requests_per_second", min),
    ("highest", "requests_per_second", max), ("firn-fast / this", "firn_ratio", median),
    ("p50 ms", "p50_ms", median), ("p99 ms", "p99_ms", median), ("p99.9 ms", "p99.9_ms", median),
    ("worst max ms", "max_ms", max), ("flushes per commit", "flushes_per_commit", median),
    ("Firn epochs per commit", "epochs_per_commit", median)]
NOTES = """\
Flushes of firn-fast do not wait for the disks; those of firn-durable and Ceph do. nbdkit keeps one
copy in its own memory, and shows the limit of ext4, the loop device and nbdfuse."""


@dataclass(frozen=True)
class System:
    name: str
    uri: str
    firn: FirnCluster | None = None

    def get_epoch(self) -> int:
        return int(self.firn.get_volume_status()["acknowledged_epoch"]) if self.firn else 0


def start_systems(stack: ExitStack, arguments: Namespace, directory: Path,
                  log_directory: Path) -> list[System]:
    """Both flush modes of Firn use the same volume."""
    volume_bytes = arguments.volume_bytes
    storage = Storage(arguments.storage)
    systems: list[System] = []
    if firn_names := [name for name in arguments.systems if name.startswith("firn")]:
        log_progress("starting Firn")
        setup = replace(SIX_DISKS, storage=storage).add_settings(arguments.settings)
        firn = stack.enter_context(run_firn_cluster(
            arguments.firn, setup, directory / "firn", volume_bytes, log_directory))
        systems += [System(name, firn.uri, firn) for name in firn_names]
    if "ceph" in arguments.systems:
        log_progress("starting Ceph")
        ceph = stack.enter_context(
            run_ceph_cluster(directory / "ceph", volume_bytes, storage, log_directory))
        systems.append(System("ceph", ceph.start_nbd_export()))
    if "nbdkit" in arguments.systems:
        uri, _ = stack.enter_context(run_nbd_server(
            directory / "nbdkit.sock", ["memory", str(volume_bytes), "allocator=malloc"],
            log_directory))
        systems.append(System("nbdkit", uri))
    return systems


def prepare_export(arguments: Namespace, mounter: Mounter, uri: str) -> None:
    fill_export(arguments.firn, uri)
    mounter.create_file_system(uri)
    mounter.check_fsync_path(uri)
    with mounter.attach_device(uri) as device, mounter.mount_device(device) as directory:
        for name in arguments.applications:
            (directory / name).mkdir()
            APPLICATIONS[name].prepare_directory(directory / name)


def measure_application(name: str, system: System, mounter: Mounter,
                        duration_seconds: float) -> Json:
    """Raises unless a new mount holds exactly what the application committed."""
    application = APPLICATIONS[name]
    if system.firn:
        system.firn.set_flush_mode(system.name.removeprefix("firn-"))
    try:
        with mounter.attach_device(system.uri) as device, mounter.mount_device(device) as directory:
            start_flush_count, start_epoch = get_flush_count(device), system.get_epoch()
            commits = application.run_commits(directory / name, duration_seconds)
            flush_count = get_flush_count(device) - start_flush_count
            epoch_count = system.get_epoch() - start_epoch
            sync_seconds = system.firn.sync_volume() if system.firn else 0
        start_time = time.monotonic()
        with mounter.attach_device(system.uri) as device:
            run_command(["e2fsck", "-f", "-n", device])
            with mounter.mount_device(device) as directory:
                content = application.read_content(directory / name)
    except (OSError, sqlite3.Error) as error:
        raise BenchmarkError(f"{type(error).__name__}: {error}") from error
    if content != commits.expected_content:
        raise BenchmarkError(f"stored content={content}, expected={commits.expected_content}")

    latencies_ms = [1000 * latency for latency in commits.latencies_seconds]
    summary = {
        "commit_count": len(latencies_ms),
        "requests_per_second": len(latencies_ms) / (commits.elapsed_seconds + sync_seconds),
        **{f"p{percent}_ms": compute_percentile(latencies_ms, percent)
           for percent in (50, 99, 99.9)},
        "max_ms": max(latencies_ms),
        "flushes_per_commit": flush_count / len(latencies_ms),
        "verification_seconds": time.monotonic() - start_time,
    }
    if system.firn:
        summary["epochs_per_commit"] = epoch_count / len(latencies_ms)
    return {"summary": summary}


def measure_applications(arguments: Namespace, runs: list[Json]) -> None:
    log_directory = create_log_directory(arguments, "applications")
    try:
        with ExitStack() as stack:
            directory = create_data_directory(
                stack,
                arguments.disk_directory if arguments.storage == "disk"
                else arguments.data_directory,
                compute_firn_bytes(arguments.volume_bytes)
                + compute_ceph_bytes(arguments.volume_bytes))
            directory.chmod(0o711)  # PostgreSQL runs as another user.
            systems = start_systems(stack, arguments, directory, log_directory)
            mounter = Mounter(directory, log_directory)
            for uri, system in {system.uri: system for system in systems}.items():
                log_progress(f"preparing the file system of {system.name}")
                prepare_export(arguments, mounter, uri)
            for name in arguments.applications:
                for repeat in range(1, arguments.repeats + 1):
                    for system in systems:
                        runs.append(record_run(name, system.name, repeat, partial(
                            measure_application, name, system, mounter, arguments.duration)))
    except BenchmarkError as error:
        runs.append(record_setup_failure("applications", error))


def format_results(runs: list[Json]) -> str:
    return format_document(runs, group_summaries(runs, "firn-fast"),
                           {"Applications on ext4 (medians unless marked)": COLUMNS}, NOTES)


def parse_arguments() -> Namespace:
    parser = create_common_parser(__doc__, "bench-applications", duration_seconds=10, volume_gib=2)
    add = parser.add_argument
    add("--applications", nargs="+", choices=APPLICATIONS, default=list(APPLICATIONS),
        help="applications to run")
    add("--systems", nargs="+", choices=SYSTEM_NAMES, default=SYSTEM_NAMES,
        help="systems to compare")
    add("--storage", choices=[storage.value for storage in Storage], default="memory",
        help="selects --data-directory or --disk-directory for Firn and Ceph")
    arguments = parser.parse_args()
    arguments.applications = list(dict.fromkeys(arguments.applications))
    try:
        validate_common_arguments(arguments)
        validate_programs(mounts.PROGRAMS, "every system needs it")
        if "ceph" in arguments.systems:
            validate_programs((*ceph_cluster.PROGRAMS, "qemu-nbd"), "or omit ceph from --systems")
        if "pgbench" in arguments.applications:
            validate_programs([str(POSTGRES_DIRECTORY / "pgbench")],
                              "or omit pgbench from --applications")
        if os.geteuid() != 0:
            raise ValueError("mounting a file system needs root")
    except ValueError as error:
        parser.error(str(error))
    return arguments


if __name__ == "__main__":
    sys.exit(run_session(parse_arguments(), measure_applications, format_results))
