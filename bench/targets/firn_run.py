"""Measures one run of a workload on a Firn cluster."""

import time
from contextlib import ExitStack
from dataclasses import dataclass, replace

from targets.faults import FaultInjector
from targets.firn_cluster import FirnCluster
from targets.firn_summary import summarize_firn_run
from targets.nbd_load import BenchProcess, LoadGenerator, fill_export, run_bench
from targets.processes import BenchmarkError, Json, ProcessGroupMeter, read_steal_seconds
from targets.sampling import collect_samples
from targets.workloads import Fault, Frontend, Load, Workload

STATUS_KEYS = ("undurable_bytes", "durability_lag_seconds", "live_bytes", "stored_bytes",
               "written_bytes", "appended_bytes", "cleaned_bytes", "checkpoint_count",
               "redirect_count", "hedged_read_count", "backpressure_reason",
               "durability_lag_buckets")
# The idle measurement ends when the stored bytes have not decreased for this long.
IDLE_SETTLE_SECONDS = 15
REBUILD_SAMPLE_INTERVAL_SECONDS = 0.5
# The open loop sends every request however late, so a run in which writes stall needs a limit.
TIMEOUT_DURATION_FACTOR = 3
TIMEOUT_MARGIN_SECONDS = 20
# A new attachment has no connections to the disks, and no memory in its write buffer.
WARM_UP_SECONDS = 1


def compute_timeout_seconds(duration_seconds: float) -> float:
    return TIMEOUT_DURATION_FACTOR * duration_seconds + TIMEOUT_MARGIN_SECONDS


def read_status(cluster: FirnCluster, volume_index: int = 0) -> Json:
    status = cluster.get_volume_status(volume_index)
    if status["state"] != "attached" or status["status_error"]:
        raise BenchmarkError(f"volume state={status['state']}: {status['status_error']}")
    return {key: status[key] for key in STATUS_KEYS}


def start_rebuild(stack: ExitStack, cluster: FirnCluster, injector: FaultInjector) -> Json:
    """Returns the keys that summarize_rebuild() needs. They are complete when `stack` closes."""
    start_time = time.time()
    injector.declare_server_lost()
    samples = stack.enter_context(collect_samples(
        lambda: {"is_redundant": cluster.is_redundant()}, REBUILD_SAMPLE_INTERVAL_SECONDS))
    return {"rebuild_start_unix_seconds": start_time, "rebuild_samples": samples}


@dataclass
class FirnSystem:
    cluster: FirnCluster
    generator: LoadGenerator
    sample_interval_seconds: float
    rebuild_seconds: float = 0  # Added to the duration of a run with a rebuild.
    is_filled: bool = False
    overwrite_count: int = 0  # By aging alone; the measured runs add to it.

    def age_volume(self, workload: Workload) -> None:
        """Does only what earlier workloads on this volume have not done."""
        if not self.is_filled:
            fill_export(self.generator.firn_path, self.cluster.uri)
            self.is_filled = True
        if (missing_count := workload.overwrite_count - self.overwrite_count) > 0:
            load = Load(pattern=workload.setup.overwrite_pattern)
            run_bench([*self.generator.build_command(self.cluster.uri, load),
                       f"--bytes={missing_count * self.cluster.volume_bytes}"])
            self.overwrite_count = workload.overwrite_count
        self.cluster.sync_volume()

    def measure_workload(self, workload: Workload, frontend: Frontend = Frontend.NBD) -> Json:
        if workload.uses_empty_volume:
            self.cluster.replace_volume(frontend)
            self.is_filled, self.overwrite_count = False, 0
        else:
            self.age_volume(workload)
            if self.cluster.select_frontend(frontend):
                run_bench([*self.generator.build_command(self.cluster.uri, workload.load),
                           f"--duration={WARM_UP_SECONDS}"])
        if workload.load.discard_percent:
            self.is_filled = False
        self.cluster.set_flush_mode(workload.flush_mode)
        time.sleep(workload.idle_seconds)
        injector = FaultInjector(self.cluster, workload.fault, self.generator.open_loop_rate)
        with injector.manage_run():
            run = self._record_run(workload, injector)
        if run["is_aborted"] and workload.load.is_read:
            raise BenchmarkError(f"the reads did not end within {run['elapsed_seconds']:.0f} s")
        try:
            run["verified_bytes"] += self._verify_other_data(workload, run["is_aborted"])
            if not run["is_aborted"]:
                injector.wait_for_recovery()
        except BenchmarkError as error:
            run["error"] = str(error)  # The run fails, but keeps its figures.
        run["summary"] = summarize_firn_run(run, workload)
        if workload.measures_idle_space:
            run["summary"]["idle_space_ratio"] = self._measure_idle_space_ratio()
        return run

    def _verify_other_data(self, workload: Workload, is_aborted: bool) -> int:
        """Reads the affected volumes that the load did not read back. Returns the checked bytes."""
        volumes = dict(self.cluster.idle_volumes) if workload.fault is Fault.SERVER_LOSS else {}
        if is_aborted and self.is_filled:
            volumes[self.cluster.uri] = self.cluster.volume_bytes
        return sum(self.generator.verify_export(*volume) for volume in volumes.items())

    def _compute_duration_seconds(self, workload: Workload) -> float:
        return self.generator.duration_seconds + (
            self.rebuild_seconds if workload.fault is Fault.SERVER_LOSS else 0)

    def _compute_timeout_seconds(self, workload: Workload) -> float:
        return compute_timeout_seconds(self._compute_duration_seconds(workload))

    def _build_command(self, workload: Workload, load: Load) -> list[str]:
        generator = replace(self.generator,
                            duration_seconds=self._compute_duration_seconds(workload))
        # The timeout of the run must expire before that of `firn bench`.
        command = [*generator.build_timed_command(self.cluster.uri, load), "--verify",
                   f"--timeout={self._compute_timeout_seconds(workload) + TIMEOUT_MARGIN_SECONDS}",
                   f"--sync-command={self.cluster.get_sync_command()}"]
        if workload.uses_empty_volume:
            command.append(f"--bytes={self.cluster.volume_bytes}")
        if self.is_filled:
            command.append("--expect-filled")
        return command

    def _record_run(self, workload: Workload, injector: FaultInjector) -> Json:
        pids = {role: self.cluster.list_pids(role) for role in ("agent", "server")}
        run: Json = {"status_before": read_status(self.cluster), "sync_samples": [],
                     "verified_bytes": 0}
        start_allocated_bytes = self.cluster.measure_allocated_bytes()
        run["device_bytes_before"] = self.cluster.get_device_written_bytes()
        timeout_seconds = self._compute_timeout_seconds(workload)
        commands = {"report": self._build_command(workload, workload.load)}
        if workload.concurrent_reads:
            commands["read_report"] = self._build_command(workload, workload.concurrent_reads)

        with ExitStack() as process_stack:
            benches = {key: process_stack.enter_context(BenchProcess(command))
                       for key, command in commands.items()}
            benches["report"].wait_for_window_start()
            start_time, start_steal_seconds = time.monotonic(), read_steal_seconds()
            meters = {role: ProcessGroupMeter(role_pids) for role, role_pids in pids.items()}
            with ExitStack() as sampler_stack:
                run["samples"] = sampler_stack.enter_context(collect_samples(
                    lambda: self._take_sample(meters), self.sample_interval_seconds))
                if workload.fault and not workload.load.is_read:
                    # A sync that outlasts the run's timeout is part of the reported stall.
                    sampler_stack.push(lambda error_type, *_: error_type is BenchmarkError
                                       and "device_bytes_after" in run and run["is_aborted"])
                    run["sync_samples"] = sampler_stack.enter_context(collect_samples(
                        lambda: {"wait_seconds": self.cluster.sync_volume(timeout_seconds)},
                        self.sample_interval_seconds))
                run["fault_unix_seconds"] = injector.inject_timed_fault(
                    self.generator.duration_seconds / 3)
                if workload.fault is Fault.SERVER_LOSS:
                    run |= start_rebuild(sampler_stack, self.cluster, injector)
                run["is_aborted"] = not benches["report"].wait_for_window_end(
                    start_time + timeout_seconds - time.monotonic())
                run["elapsed_seconds"] = time.monotonic() - start_time
                run["steal_seconds"] = read_steal_seconds() - start_steal_seconds
                run["cpu_seconds"] = {role: meter.measure_cpu_seconds()
                                      for role, meter in meters.items()}
                run["status_after"] = read_status(self.cluster)
                run["device_bytes_after"] = self.cluster.get_device_written_bytes()
            injector.end_jitter()
            if not run["is_aborted"]:
                run |= {key: bench.wait_for_report() for key, bench in benches.items()}
                run["verified_bytes"] = run["report"]["verification"]["checked_bytes"]
        run["disk_growth_bytes"] = self.cluster.measure_allocated_bytes() - start_allocated_bytes
        return run

    def _take_sample(self, meters: dict[str, ProcessGroupMeter]) -> Json:
        sample = read_status(self.cluster)
        for role, meter in meters.items():
            meter.update_sample()
            sample[f"{role}_resident_bytes"] = meter.resident_bytes
        return sample

    def _measure_idle_space_ratio(self) -> float:
        status = read_status(self.cluster)
        while True:
            time.sleep(IDLE_SETTLE_SECONDS)
            previous_bytes = status["stored_bytes"]
            status = read_status(self.cluster)
            if status["stored_bytes"] >= previous_bytes:
                return float(status["stored_bytes"] / status["live_bytes"])
