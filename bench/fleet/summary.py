"""Merges the outputs of all hosts."""

import itertools
import json
from argparse import Namespace
from collections import Counter, defaultdict
from collections.abc import Iterable
from statistics import mean

from targets.processes import Json


def summarize_histograms(histograms: Iterable[list[list[int]]]) -> Json:
    """Each histogram is a list of [upper bound in µs, count]."""
    counts: Counter[int] = Counter()
    for bound, count in itertools.chain(*histograms):
        counts[bound] += count
    bounds = sorted(counts)
    ranks = list(itertools.accumulate(counts[bound] for bound in bounds))
    summary: Json = {"count": counts.total()}
    for name, fraction in {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1}.items():
        summary[f"{name}_ms"] = next((bound / 1000 for bound, rank in zip(bounds, ranks)
                                      if rank >= fraction * ranks[-1]), None)
    return summary


def summarize_loads(arguments: Namespace) -> Json:
    """The durability lag and the counters always cover the whole run."""
    loads = [json.loads(path.read_text()) for path in arguments.files]
    bursts = [burst for load in loads for burst in load["bursts"]]
    if arguments.start_time > 0:
        selections = [[window for window in burst["windows"]
                       if arguments.start_time <= window["time"] < arguments.end_time]
                      for burst in bursts]
    else:
        selections = [[burst] for burst in bursts]
    parts = list(itertools.chain(*selections))
    return {
        "host_count": len(loads), "burst_count": len(bursts),
        "errors": [error for load in loads for error in load["errors"]],
        "verified_bytes": sum(load["verified_bytes"] for load in loads),
        "burst_megabytes_per_second": round(sum(
            mean(part["bytes_per_second"] for part in selection)
            for selection in selections if selection) / 1e6),
        "burst_worst_p99.9_ms": max((part["p99.9_us"] / 1000 for part in parts), default=None),
        "burst_max_ms": max((part["max_us"] / 1000 for part in parts), default=None),
        "burst_counters": sum((Counter(load["burst_counters"]) for load in loads), Counter()),
        "trickle_write_flush": summarize_histograms(
            rows for load in loads for start_time, rows in load["trickle_windows"].items()
            if arguments.start_time <= int(start_time) < arguments.end_time),
        "burst_lag": summarize_histograms(load["burst_lag"] for load in loads),
        "trickle_lag": summarize_histograms(load["trickle_lag"] for load in loads),
    }


def summarize_usage(arguments: Namespace) -> Json:
    """Returns [minimum, mean, maximum] for each role: rates of counters, peaks of gauges."""
    values: defaultdict[str, defaultdict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for path in arguments.files:
        processes = defaultdict(list)
        for sample in map(json.loads, path.read_text().split("\n")[:-1]):
            if arguments.start_time <= sample["time"] <= arguments.end_time:
                processes[sample["role"], sample["pid"]].append(sample)
        for (role, _), samples in processes.items():
            first, last = samples[0], samples[-1]
            for name in last["gauges"]:
                values[role][name].append(max(sample["gauges"][name] for sample in samples))
            for name in last["counters"] if first is not last else ():
                values[role][f"{name}_per_second"].append(
                    (last["counters"][name] - first["counters"][name])
                    / (last["time"] - first["time"]))
    return {role: {name: [float(f"{value:.3g}")
                          for value in (min(series), mean(series), max(series))]
                   for name, series in metrics.items()} for role, metrics in values.items()}
