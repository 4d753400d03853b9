"""Reduces the record of a Firn run to the figures that the targets name."""

from bisect import bisect_left
from collections import Counter
from itertools import accumulate, groupby
from statistics import mean

from targets.nbd_load import get_primary_metrics, summarize_report, summarize_secondary_metric
from targets.peers import REPLICA_COUNT
from targets.processes import BenchmarkError, Json
from targets.sampling import compute_percentile
from targets.workloads import Fault, Load, Workload


def summarize_firn_run(run: Json, workload: Workload) -> Json:
    summary = (summarize_aborted_run(run, workload.load) if run["is_aborted"]
               else summarize_report(run["report"], workload.load))
    samples = run["samples"]
    summary |= summarize_resources(run, summary["elapsed_seconds"]) | {
        "agent_megabytes": max(sample["agent_resident_bytes"] for sample in samples) / 1e6,
        "server_megabytes": max(sample["server_resident_bytes"] for sample in samples) / 1e6,
    }
    if workload.fault is Fault.SERVER_LOSS:
        summary |= summarize_rebuild(run)
        # The fault window lasts from the kill to the end of the rebuild.
        run["fault_unix_seconds"] = (run["fault_unix_seconds"][0],
                                     run["rebuild_start_unix_seconds"] + summary["rebuild_seconds"])
    if run["is_aborted"]:
        return summary
    if not workload.load.is_read:
        summary |= summarize_lag(run["status_before"], run["status_after"])
        summary |= summarize_durability(samples, run["sync_samples"]) | summarize_space(run)
        summary |= summarize_device_writes(run)
    if workload.concurrent_reads:
        summary |= summarize_secondary_metric(run["read_report"], "read")
    if run["fault_unix_seconds"]:
        summary |= {f"fault_{key}": value
                    for key, value in summarize_fault_window(run, workload.load).items()}
    return summary


def summarize_resources(run: Json, elapsed_seconds: float) -> Json:
    return {
        "cores": sum(run["cpu_seconds"].values()) / elapsed_seconds,
        "agent_cores": run["cpu_seconds"]["agent"] / elapsed_seconds,
        "server_cores": run["cpu_seconds"]["server"] / elapsed_seconds,
        "steal_cores": run["steal_seconds"] / elapsed_seconds,
        "verified_megabytes": run["verified_bytes"] / 1e6,
        "disk_growth_megabytes": run["disk_growth_bytes"] / 1e6,
    }


def summarize_aborted_run(run: Json, load: Load) -> Json:
    """`firn bench` left no report, so the figures come from the agent's counters."""
    first_status, last_status = run["status_before"], run["status_after"]
    written_bytes = last_status["written_bytes"] - first_status["written_bytes"]
    stalls = [[sample["unix_seconds"] for sample in samples]
              for _, samples in groupby(run["samples"], lambda sample: sample["written_bytes"])]
    summary = {
        "aborted_run_count": 1,
        "elapsed_seconds": run["elapsed_seconds"],
        "requests_per_second": written_bytes / mean(load.sizes) / run["elapsed_seconds"],
        "stall_seconds": max(times[-1] - times[0] for times in stalls),
    }
    if written_bytes:
        summary |= summarize_space(run) | summarize_device_writes(run)
    if first_status["durability_lag_buckets"] != last_status["durability_lag_buckets"]:
        summary |= summarize_lag(first_status, last_status)
    # The buckets omit the operations that were still undurable at the abort.
    summary["lag_max_ms"] = max(summary.get("lag_max_ms", 0),
                                1000 * last_status["durability_lag_seconds"])
    return summary


def summarize_rebuild(run: Json) -> Json:
    """If the load ended before the rebuild, "rebuild_seconds" is a lower bound."""
    samples = run["rebuild_samples"]
    end = next((sample for sample in samples if sample["is_redundant"]), samples[-1])
    return {"rebuild_seconds":
            end["unix_seconds"] + end["sample_seconds"] - run["rebuild_start_unix_seconds"],
            "unfinished_rebuild_count": int(not end["is_redundant"])}


def summarize_lag(first_status: Json, last_status: Json) -> Json:
    """Covers every operation that became durable between the two statuses."""
    counts = (Counter(dict(last_status["durability_lag_buckets"]))
              - Counter(dict(first_status["durability_lag_buckets"])))
    if not counts:
        raise BenchmarkError("no operation became durable in the measured interval")
    bounds_us = sorted(counts)
    cumulative_counts = list(accumulate(counts[bound_us] for bound_us in bounds_us))
    p99_index = bisect_left(cumulative_counts, cumulative_counts[-1] * 99 / 100)
    return {"lag_p99_ms": bounds_us[p99_index] / 1000, "lag_max_ms": bounds_us[-1] / 1000}


def summarize_fault_lag(run: Json) -> Json:
    """Also covers the operations that were still undurable at the end of the fault."""
    fault_start, fault_end = run["fault_unix_seconds"]
    earlier = [sample for sample in run["samples"]
               if sample["unix_seconds"] + sample["sample_seconds"] <= fault_start]
    later = [sample for sample in run["samples"]
             if sample["unix_seconds"] - sample["durability_lag_seconds"] >= fault_end]
    return summarize_lag(earlier[-1] if earlier else run["status_before"],
                         later[0] if later else run["status_after"])


def summarize_durability(samples: list[Json], sync_samples: list[Json]) -> Json:
    summary = {
        "undurable_max_megabytes": max(sample["undurable_bytes"] for sample in samples) / 1e6,
    }
    if sync_samples:
        summary["sync_p99_ms"] = compute_percentile(
            [1000 * sample["wait_seconds"] for sample in sync_samples], 99)
    return summary


def summarize_space(run: Json) -> Json:
    def compute_increase(key: str) -> int:
        return int(run["status_after"][key] - run["status_before"][key])

    # The ratio is meaningless in the first samples of an empty volume.
    live_bytes = run["status_after"]["live_bytes"]
    statuses = [*run["samples"], run["status_after"]]
    return {
        "write_amplification":
            compute_increase("appended_bytes") / compute_increase("written_bytes"),
        "space_ratio_max": max(status["stored_bytes"] for status in statuses) / live_bytes,
        "checkpoint_count": compute_increase("checkpoint_count"),
        "redirect_count": compute_increase("redirect_count"),
    }


def summarize_device_writes(run: Json) -> Json:
    """Omits the disks of a killed server, whose counters are lost."""
    before, after = run["device_bytes_before"], run["device_bytes_after"]
    if not after:
        return {}
    device_bytes = sum(after[disk_id] - before[disk_id] for disk_id in after.keys() & before.keys())
    written_bytes = run["status_after"]["written_bytes"] - run["status_before"]["written_bytes"]
    return {"device_write_amplification": device_bytes / REPLICA_COUNT / written_bytes}


def summarize_fault_window(run: Json, load: Load) -> Json:
    """Covers every time window and sample that overlaps the fault. p99.9 is the worst window's."""
    fault_start, fault_end = run["fault_unix_seconds"]

    def overlaps_fault(start_time: float, seconds: float) -> bool:
        return bool(start_time < fault_end and start_time + seconds > fault_start)

    def select_samples(key: str) -> list[Json]:
        return [sample for sample in run[key]
                if overlaps_fault(sample["unix_seconds"], sample["sample_seconds"])]

    report = run["report"]
    windows = [window for window in report["windows"] if overlaps_fault(
        report["start_unix_seconds"] + window["start_seconds"], window["seconds"])]
    samples = select_samples("samples")
    if not windows or not samples:
        raise BenchmarkError("no sample overlaps the fault; raise --duration or lower "
                             "--sample-interval")
    rate_key, latency_key = get_primary_metrics(load)

    def find_worst_latency_ms(metric: str, statistic: str) -> float:
        latencies = [window[metric]["latency_us"] for window in windows]
        return float(max(latency[statistic] for latency in latencies if latency) / 1000)

    lag = {} if load.is_read else summarize_fault_lag(run)
    return lag | summarize_durability(samples, select_samples("sync_samples")) | {
        "requests_per_second": sum(window[rate_key]["count"] for window in windows)
        / sum(window["seconds"] for window in windows),
        "p99.9_ms": find_worst_latency_ms(latency_key, "p99.9"),
        "write_max_ms": find_worst_latency_ms(rate_key, "max"),
        "agent_growth_megabytes": (max(sample["agent_resident_bytes"] for sample in samples)
                                   - samples[0]["agent_resident_bytes"]) / 1e6,
    }
