"""Measures one run of a workload on a Firn cluster."""

import time
from contextlib import ExitStack
from dataclasses import dataclass

from targets.faults import FaultInjector
from targets.firn_cluster import FirnCluster
from targets.firn_summary import summarize_firn_run
from targets.nbd_load import BenchProcess, LoadGenerator, fill_export
from targets.processes import BenchmarkError, Json, ProcessGroupMeter
from targets.sampling import collect_samples
from targets.workloads import Load, Workload

STATUS_KEYS = ("undurable_bytes", "durability_lag_seconds", "live_bytes", "stored_bytes",
               "written_bytes", "appended_bytes", "cleaned_bytes", "checkpoint_count",
               "redirect_count", "hedged_read_count", "backpressure_reason",
               "durability_lag_buckets")
# The idle measurement ends when the stored bytes have not decreased for this long.
IDLE_SETTLE_SECONDS = 15


@dataclass
class FirnSystem:
    cluster: FirnCluster
    generator: LoadGenerator
    sample_interval_seconds: float
    name: str = "firn"
    is_filled: bool = False
    overwrite_count: int = 0  # By aging alone; the measured runs add to it.

    def age_volume(self, workload: Workload) -> None:
        """Does only what earlier workloads on this volume have not done."""
        if not self.is_filled:
            fill_export(self.generator.firn_path, self.cluster.uri)
            self.is_filled = True
        if (missing_count := workload.overwrite_count - self.overwrite_count) > 0:
            load = Load(pattern=workload.setup.overwrite_pattern)
            with BenchProcess([*self.generator.build_command(self.cluster.uri, load),
                               f"--bytes={missing_count * self.cluster.volume_bytes}"]) as bench:
                bench.wait_for_report()
            self.overwrite_count = workload.overwrite_count
        self.cluster.sync_volume()

    def supports_workload(self, workload: Workload) -> bool:
        return True

    def measure_workload(self, workload: Workload) -> Json:
        if workload.uses_empty_volume:
            self.cluster.replace_volume()
            self.is_filled, self.overwrite_count = False, 0
        else:
            self.age_volume(workload)
        if workload.load.discard_percent:
            self.is_filled = False
        self.cluster.set_flush_mode(workload.flush_mode)
        injector = FaultInjector(self.cluster, workload.fault, self.generator.open_loop_rate)
        with injector.manage_run():
            run = self._record_run(workload, injector)
        run["summary"] = summarize_firn_run(run, workload)
        if workload.measures_idle_space:
            run["summary"]["idle_space_ratio"] = self._measure_idle_space_ratio()
        return run

    def _build_command(self, load: Load, uses_empty_volume: bool = False) -> list[str]:
        command = [*self.generator.build_timed_command(self.cluster.uri, load), "--verify",
                   f"--sync-command={self.cluster.get_sync_command()}"]
        if uses_empty_volume:
            command.append(f"--bytes={self.cluster.volume_bytes}")
        if self.is_filled:
            command.append("--expect-filled")
        return command

    def _record_run(self, workload: Workload, injector: FaultInjector) -> Json:
        pids = {role: self.cluster.list_pids(role) for role in ("agent", "server")}
        run: Json = {"status_before": self._get_status(), "sync_samples": []}
        start_allocated_bytes = self.cluster.measure_allocated_bytes()
        commands = {"report": self._build_command(workload.load, workload.uses_empty_volume)}
        if workload.concurrent_reads:
            commands["read_report"] = self._build_command(workload.concurrent_reads)

        with ExitStack() as process_stack:
            benches = {key: process_stack.enter_context(BenchProcess(command))
                       for key, command in commands.items()}
            benches["report"].wait_for_window_start()
            meters = {role: ProcessGroupMeter(role_pids) for role, role_pids in pids.items()}
            with ExitStack() as sampler_stack:
                run["samples"] = sampler_stack.enter_context(collect_samples(
                    lambda: self._take_sample(meters), self.sample_interval_seconds))
                if workload.fault and not workload.load.is_read:
                    run["sync_samples"] = sampler_stack.enter_context(
                        collect_samples(self._sync_volume, self.sample_interval_seconds))
                run["fault_unix_seconds"] = injector.inject_timed_fault(
                    self.generator.duration_seconds / 3)
                benches["report"].wait_for_window_end()
                run["cpu_seconds"] = {role: meter.measure_cpu_seconds()
                                      for role, meter in meters.items()}
                run["status_after"] = self._get_status()
            injector.end_jitter()
            run |= {key: bench.wait_for_report() for key, bench in benches.items()}
        run["disk_growth_bytes"] = self.cluster.measure_allocated_bytes() - start_allocated_bytes
        return run

    def _get_status(self) -> Json:
        status = self.cluster.get_volume_status()
        if status["state"] != "attached" or status["status_error"]:
            raise BenchmarkError(f"volume state={status['state']}: {status['status_error']}")
        return {key: status[key] for key in STATUS_KEYS}

    def _take_sample(self, meters: dict[str, ProcessGroupMeter]) -> Json:
        sample = self._get_status()
        for role, meter in meters.items():
            meter.update_sample()
            sample[f"{role}_resident_bytes"] = meter.resident_bytes
        return sample

    def _sync_volume(self) -> Json:
        return {"wait_seconds": self.cluster.sync_volume()}

    def _measure_idle_space_ratio(self) -> float:
        status = self._get_status()
        while True:
            time.sleep(IDLE_SETTLE_SECONDS)
            previous_bytes = status["stored_bytes"]
            status = self._get_status()
            if status["stored_bytes"] >= previous_bytes:
                return float(status["stored_bytes"] / status["live_bytes"])
