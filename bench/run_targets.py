#!/usr/bin/python3
"""Runs the workloads of the performance targets on Firn and its peers.

See docs/internals/bench.md.
"""

import shlex
import sys
from argparse import Namespace
from collections import deque
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from pathlib import Path

from targets.arguments import parse_arguments
from targets.ceph_cluster import compute_ceph_bytes, run_ceph_cluster
from targets.compact_summary import format_compact_summary
from targets.firn_cluster import compute_sizes, run_firn_cluster
from targets.firn_run import FirnSystem
from targets.many_volumes import ManyVolumeSystem
from targets.nbd_load import LoadGenerator
from targets.peers import FioSystem, NullSystem, RawDiskSystem, run_null_server
from targets.processes import BenchmarkError, Json
from targets.session import (create_data_directory, create_log_directory, log_progress, record_run,
                             record_setup_failure, run_session)
from targets.tables import format_tables
from targets.workloads import Fault, Frontend, Setup, Storage, Workload


@dataclass
class Systems:
    firn: FirnSystem | ManyVolumeSystem
    null_systems: dict[Frontend, NullSystem]
    peers: list[FioSystem | RawDiskSystem]


def get_volume_bytes(arguments: Namespace, setup: Setup) -> int:
    """Returns the argument of compute_sizes()."""
    return int(arguments.peer_volume_bytes if setup.is_shared_with_peers
               else arguments.volume_bytes)


def start_peers(stack: ExitStack, arguments: Namespace, workloads: list[Workload], directory: Path,
                volume_bytes: int) -> list[FioSystem | RawDiskSystem]:
    setup = workloads[0].setup
    seconds = arguments.peer_duration or arguments.duration
    peers: list[FioSystem | RawDiskSystem] = []
    if any(workload.compares_fio_peers for workload in workloads):
        if "ceph" in arguments.peers:
            log_progress(f"{setup.name}: starting Ceph")
            ceph_directory = create_data_directory(
                stack, directory, compute_ceph_bytes(setup.volume_count * volume_bytes))
            ceph = stack.enter_context(run_ceph_cluster(
                ceph_directory, volume_bytes, setup.storage,
                create_log_directory(arguments, setup.name), setup.volume_count))
            peers.append(FioSystem("ceph", ceph.build_fio_command(), ceph.list_fio_jobs(),
                                   ceph.osd_pids, volume_bytes, seconds))
        if arguments.external_fio_arguments and arguments.external_storage == setup.storage.value:
            jobs = [shlex.split(arguments.external_fio_arguments.replace("{index}", str(index)))
                    for index in range(setup.volume_count)]
            peers.append(FioSystem(arguments.external_name, ["fio"], jobs, arguments.external_pids,
                                   volume_bytes, seconds))
    if any(workload.compares_raw_disk for workload in workloads):
        peers.append(RawDiskSystem(directory / "raw-disk.img", volume_bytes, seconds))
    for peer in peers:
        log_progress(f"{setup.name}: filling {peer.name}")
        peer.fill_volume()
    return peers


def start_systems(stack: ExitStack, arguments: Namespace, workloads: list[Workload],
                  first_frontend: Frontend) -> Systems:
    """Starts Firn and the peers that `workloads` need. They have the same setup."""
    setup = workloads[0].setup
    sizes = compute_sizes(setup, get_volume_bytes(arguments, setup))
    directory = create_data_directory(
        stack,
        arguments.disk_directory if setup.storage is Storage.DISK else arguments.data_directory,
        setup.disk_count * sizes.preallocated_bytes)
    log_directory = create_log_directory(arguments, setup.name)
    generator = LoadGenerator(arguments.firn, arguments.duration, arguments.rate,
                              arguments.busy_poll)

    log_progress(f"{setup.name}: starting Firn")
    cluster = stack.enter_context(run_firn_cluster(
        arguments.firn, setup.add_settings(arguments.settings), directory / "firn",
        get_volume_bytes(arguments, setup), log_directory, first_frontend))
    firn: FirnSystem | ManyVolumeSystem = (
        ManyVolumeSystem(cluster, generator, arguments.rebuild_duration) if setup.volume_count > 1
        else FirnSystem(cluster, generator, arguments.sample_interval, arguments.rebuild_duration))
    if not workloads[0].uses_empty_volume:
        # A failure here ends the setup, instead of recurring on a new cluster for every run.
        firn.age_volume(workloads[0])

    null_systems = {}
    for frontend in arguments.frontends if "null" in arguments.peers else ():
        uris, pid = stack.enter_context(run_null_server(
            frontend, directory, max(len(workload.volume_indexes) for workload in workloads),
            sizes.volume_bytes, log_directory))
        null_systems[frontend] = NullSystem(uris, pid, replace(
            generator, duration_seconds=arguments.peer_duration or arguments.duration))
    return Systems(firn, null_systems,
                   start_peers(stack, arguments, workloads, directory, sizes.volume_bytes))


def measure_repeat(systems: Systems, workload: Workload, repeat: int, frontend: Frontend,
                   includes_peers: bool) -> list[Json]:
    """Returns Firn's run first."""
    firn_name = f"firn-{frontend.value}"
    adapted = workload.adapt_to_frontend(frontend)
    measurements = {firn_name: partial(systems.firn.measure_workload, adapted, frontend)}
    if null_system := systems.null_systems.get(frontend):
        measurements[f"null-{frontend.value}"] = partial(null_system.measure_workload, adapted)
    measurements |= {peer.name: partial(peer.measure_workload, workload) for peer in systems.peers
                     if includes_peers and peer.supports_workload(workload)}
    return [record_run(workload.name, name, repeat, measure)
            | {"reference": firn_name, "is_open_loop": workload.load.is_open_loop}
            for name, measure in measurements.items()]


def measure_setup(arguments: Namespace, setup: Setup, runs: list[Json]) -> None:
    """Appends to `runs`. The systems alternate, so that drift of the machine affects them all."""
    pending = deque(product(
        [workload for workload in arguments.workloads if workload.setup == setup],
        range(1, arguments.repeats + 1), arguments.frontends))
    try:
        while pending:
            with ExitStack() as stack:
                systems = start_systems(stack, arguments, [entry[0] for entry in pending],
                                        pending[0][2])
                while pending:
                    workload, repeat, frontend = pending.popleft()
                    firn_run, *other_runs = measure_repeat(systems, workload, repeat, frontend,
                                                           frontend is arguments.frontends[0])
                    runs += [firn_run, *other_runs]
                    if (workload.fault is Fault.SERVER_LOSS or "error" in firn_run
                            or firn_run["is_aborted"]):
                        break
    except BenchmarkError as error:
        runs.append(record_setup_failure(setup.name, error))


def measure_setups(arguments: Namespace, runs: list[Json]) -> None:
    for setup in dict.fromkeys(workload.setup for workload in arguments.workloads):
        measure_setup(arguments, setup, runs)


def format_results(runs: list[Json]) -> str:
    return format_tables(runs) + format_compact_summary(runs)


if __name__ == "__main__":
    sys.exit(run_session(parse_arguments(), measure_setups, format_results))
