"""The load of one hypervisor: most volumes trickle, and the first few burst. All are verified."""

import math
import time
from argparse import Namespace
from collections import Counter, defaultdict

from fleet.client import Client, list_volume_names, map_in_parallel
from targets.processes import BenchmarkError, Json, format_command

WINDOW_SECONDS = 5
# The durability lag is read from every bursting volume and from this many others.
_LAG_SAMPLE_COUNT = 8
_BURST_COUNTERS = ("written_bytes", "appended_bytes", "cleaned_bytes", "redirect_count")


def round_latency_up(latency_us: float) -> int:
    """Keeps two significant digits."""
    step = 10 ** max(0, len(str(math.ceil(latency_us))) - 2)
    return math.ceil(latency_us / step) * step


def _count_trickle_latencies(reports: list[Json]) -> Json:
    """Returns a histogram for each window. Each window of a report holds one request."""
    windows: defaultdict[int, Counter[int]] = defaultdict(Counter)
    for report in reports:
        for window in report["windows"]:
            if latency_us := (window.get("write_flush", {}).get("latency_us") or {}).get("max"):
                start_time = report["start_unix_seconds"] + window["start_seconds"]
                start_time -= start_time % WINDOW_SECONDS
                windows[round(start_time)][round_latency_up(latency_us)] += 1
    return {str(start_time): sorted(counts.items()) for start_time, counts in windows.items()}


def _summarize_burst(report: Json) -> Json:
    def summarize_metrics(metrics: Json) -> Json:
        latency_us = metrics.get("write", {}).get("latency_us") or {}
        return {"bytes_per_second": metrics.get("write", {}).get("bytes_per_second", 0),
                "p99.9_us": latency_us.get("p99.9", 0), "max_us": latency_us.get("max", 0)}

    return summarize_metrics(report["total"]) | {"windows": [
        summarize_metrics(window) | {"time": report["start_unix_seconds"] + window["start_seconds"]}
        for window in report["windows"]]}


def run_load(client: Client, arguments: Namespace) -> Json:
    names = list_volume_names(arguments.prefix, arguments.count)
    uris = map_in_parallel(client.attach_volume, names, 4)
    sampled_names = names[:arguments.burst_count + _LAG_SAMPLE_COUNT]

    def read_counts() -> tuple[list[Counter[int]], Counter[str]]:
        statuses = [client.get_status(name) for name in sampled_names]
        return ([Counter(dict(status["durability_lag_buckets"] or [])) for status in statuses],
                Counter({key: sum(status[key] or 0 for status in statuses[:arguments.burst_count])
                         for key in _BURST_COUNTERS}))

    def run_bench(index: int) -> Json:
        if index < arguments.burst_count:
            options = ["--flush-interval", 8, "--window", WINDOW_SECONDS]
            options += ["--rate", arguments.burst_rate] if arguments.burst_rate else []
        else:
            options = ["--flush-interval", 1, "--rate", arguments.trickle_rate, "--depth", 4,
                       "--window", 1 / arguments.trickle_rate]
            time.sleep(index / len(names) * WINDOW_SECONDS)
        try:
            return client.run_command(
                "bench", uris[index], "--duration", arguments.duration, "--verify", *options,
                "--region", arguments.region, "--alignment", "16K", "--sync-command",
                format_command(client.make_command("volume", "sync", names[index])) + " >/dev/null")
        except BenchmarkError as error:
            return {"error": str(error)[-300:]}

    first_lag_counts, first_counters = read_counts()
    time.sleep(max(0, arguments.start_time - time.time()))
    start_time = time.time()
    reports = map_in_parallel(run_bench, range(len(names)), len(names))
    last_lag_counts, last_counters = read_counts()
    lag_counts = [last - first for first, last in zip(first_lag_counts, last_lag_counts)]
    bursts, trickles = ([report for report in part if "error" not in report] for part in
                        (reports[:arguments.burst_count], reports[arguments.burst_count:]))
    return {
        "start_time": start_time, "end_time": start_time + arguments.duration,
        "errors": [report["error"] for report in reports if "error" in report],
        "verified_bytes": sum(report["verification"]["checked_bytes"]
                              for report in bursts + trickles),
        "bursts": [_summarize_burst(report) for report in bursts],
        "burst_counters": last_counters - first_counters,
        "trickle_windows": _count_trickle_latencies(trickles),
        "burst_lag": sorted(sum(lag_counts[:arguments.burst_count], Counter()).items()),
        "trickle_lag": sorted(sum(lag_counts[arguments.burst_count:], Counter()).items()),
    }
