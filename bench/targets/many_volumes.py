"""Measures one run of a workload on many volumes of a Firn cluster, with one client each."""

import fcntl
import shlex
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from statistics import mean
from tempfile import NamedTemporaryFile

from targets.faults import FaultInjector
from targets.firn_cluster import FirnCluster, map_concurrently
from targets.firn_run import (TIMEOUT_MARGIN_SECONDS, WARM_UP_SECONDS, compute_timeout_seconds,
                              read_status, start_rebuild)
from targets.firn_summary import (summarize_device_writes, summarize_lag, summarize_rebuild,
                                  summarize_resources, summarize_space)
from targets.nbd_load import (BenchProcess, LoadGenerator, combine_summaries, fill_export,
                              run_bench, summarize_report)
from targets.processes import COMMAND_TIMEOUT_SECONDS, Json, ProcessGroupMeter, read_steal_seconds
from targets.workloads import Fault, Frontend, Load, Workload

BARRIER_MESSAGE = "requests finished"
AGING_LOAD = Load(depth=2)


def add_statuses(statuses: list[Json]) -> Json:
    buckets = sum((Counter(dict(status["durability_lag_buckets"])) for status in statuses),
                  Counter[int]())
    return {"durability_lag_buckets": sorted(buckets.items())} | {
        key: sum(status[key] for status in statuses)
        for key in statuses[0] if key.endswith(("_bytes", "_count"))}


def summarize_client(report: Json, load: Load, lag_seconds: float) -> Json:
    """The window omits the barrier, and includes `lag_seconds` as the bound of a durable flush."""
    seconds = report["elapsed_seconds"] - report["sync_command_seconds"] + lag_seconds
    factor = report["elapsed_seconds"] / seconds
    return {key: value * factor if key.endswith("per_second") else value
            for key, value in summarize_report(report, load).items()}


def summarize_run(run: Json, workload: Workload) -> Json:
    before, after = run["status_before"], run["status_after"]
    summary = (summarize_resources(run, run["metered_seconds"]) | summarize_lag(before, after)
               | summarize_space(run) | summarize_device_writes(run))
    if workload.fault is Fault.SERVER_LOSS:
        summary |= summarize_rebuild(run)
    if run["is_aborted"]:
        write_count = (after["written_bytes"] - before["written_bytes"]) / mean(workload.load.sizes)
        return summary | {"aborted_run_count": 1,
                          "requests_per_second": write_count / run["elapsed_seconds"]}
    return summary | combine_summaries([
        summarize_client(report, workload.load, summary["lag_max_ms"] / 1000)
        for report in run["reports"]])


@dataclass
class ManyVolumeSystem:
    cluster: FirnCluster
    generator: LoadGenerator
    rebuild_seconds: float  # Added to the duration of a run with a rebuild.
    aged_indexes: set[int] = field(default_factory=set)

    def age_volume(self, workload: Workload) -> None:
        """Ages each volume of `workload` that no earlier workload has used."""
        def write_volume(index: int) -> None:
            timeout_option = f"--timeout={COMMAND_TIMEOUT_SECONDS}"
            fill_export(self.generator.firn_path, self.cluster.uris[index], timeout_option,
                        f"--region={self.cluster.volume_bytes}", f"--depth={AGING_LOAD.depth}")
            if byte_count := workload.overwrite_count * self.cluster.volume_bytes:
                run_bench([*self._build_command(index, AGING_LOAD), timeout_option,
                           f"--bytes={byte_count}"])

        map_concurrently(write_volume, set(workload.volume_indexes) - self.aged_indexes)
        self.aged_indexes.update(workload.volume_indexes)

    def measure_workload(self, workload: Workload, frontend: Frontend) -> Json:
        def prepare_volume(index: int) -> None:
            self.cluster.set_flush_mode(workload.flush_mode, index)
            if self.cluster.select_frontend(frontend, index):
                run_bench([*self._build_command(index, workload.load),
                           f"--duration={WARM_UP_SECONDS}"])

        if not workload.uses_empty_volume:
            self.age_volume(workload)
        map_concurrently(prepare_volume, workload.volume_indexes)
        time.sleep(workload.idle_seconds)
        start_allocated_bytes = self.cluster.measure_allocated_bytes()
        run = self._record_run(workload)
        run["disk_growth_bytes"] = self.cluster.measure_allocated_bytes() - start_allocated_bytes
        run["verified_bytes"] = sum(report["verification"]["checked_bytes"]
                                    for report in run["reports"])
        return run | {"summary": summarize_run(run, workload)}

    def _build_command(self, volume_index: int, load: Load) -> list[str]:
        generator = replace(self.generator, window_seconds=self.generator.duration_seconds)
        return [*generator.build_command(self.cluster.uris[volume_index], load),
                f"--region={self.cluster.volume_bytes}"]

    def _build_timed_command(self, volume_index: int, workload: Workload, duration_seconds: float,
                             barrier_path: str) -> list[str]:
        """The barrier keeps a client's sync and data check out of the other clients' windows."""
        sync_command = (f"echo {BARRIER_MESSAGE} >&2 && flock -s {shlex.quote(barrier_path)} true "
                        f"&& {self.cluster.get_sync_command(volume_index)}")
        return [*self._build_command(volume_index, workload.load), f"--duration={duration_seconds}",
                f"--timeout={compute_timeout_seconds(duration_seconds) + TIMEOUT_MARGIN_SECONDS}",
                f"--sync-command={sync_command}", "--verify",
                *(["--expect-filled"] if volume_index in self.aged_indexes else [])]

    def _read_counters(self, workload: Workload, suffix: str) -> Json:
        statuses = map_concurrently(lambda index: read_status(self.cluster, index),
                                    workload.volume_indexes)
        return {f"status_{suffix}": add_statuses(statuses),
                f"device_bytes_{suffix}": self.cluster.get_device_written_bytes()}

    def _record_run(self, workload: Workload) -> Json:
        has_rebuild = workload.fault is Fault.SERVER_LOSS
        duration_seconds = self.generator.duration_seconds + has_rebuild * self.rebuild_seconds
        injector = FaultInjector(self.cluster, workload.fault, self.generator.open_loop_rate)
        pids = {role: self.cluster.list_pids(role) for role in ("agent", "server")}
        run: Json = self._read_counters(workload, "before") | {"samples": [], "reports": []}
        with ExitStack() as process_stack:
            barrier = process_stack.enter_context(NamedTemporaryFile())
            fcntl.flock(barrier, fcntl.LOCK_EX)
            benches = [process_stack.enter_context(BenchProcess(
                self._build_timed_command(index, workload, duration_seconds, barrier.name)))
                for index in workload.volume_indexes]
            for bench in benches:
                bench.wait_for_window_start()
            start_time, start_steal_seconds = time.monotonic(), read_steal_seconds()
            deadline = start_time + compute_timeout_seconds(duration_seconds)
            meters = {role: ProcessGroupMeter(role_pids) for role, role_pids in pids.items()}

            def wait_for_barrier(bench: BenchProcess) -> bool:
                return bench.wait_for_window_end(deadline - time.monotonic(), BARRIER_MESSAGE)

            with ExitStack() as sampler_stack:
                if has_rebuild:
                    time.sleep(self.generator.duration_seconds / 3)
                    meters["server"].update_sample()
                    injector.inject_timed_fault(0)
                    run |= start_rebuild(sampler_stack, self.cluster, injector)
                # CPU time covers the interval in which all clients run.
                is_complete = wait_for_barrier(benches[0])
                run["metered_seconds"] = time.monotonic() - start_time
                run["steal_seconds"] = read_steal_seconds() - start_steal_seconds
                run["cpu_seconds"] = {role: meter.measure_cpu_seconds()
                                      for role, meter in meters.items()}
                run["is_aborted"] = not (is_complete and all(map(wait_for_barrier, benches[1:])))
                run["elapsed_seconds"] = time.monotonic() - start_time
            if not run["is_aborted"]:
                fcntl.flock(barrier, fcntl.LOCK_UN)
                for bench in benches:
                    bench.wait_for_window_end()
            run |= self._read_counters(workload, "after")
            if not run["is_aborted"]:
                run["reports"] = [bench.wait_for_report() for bench in benches]
        return run
