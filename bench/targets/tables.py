"""Formats the runs of a result document as Markdown tables."""

from collections import defaultdict
from collections.abc import Callable
from statistics import median

from targets.processes import Json

Summaries = dict[tuple[str, str], list[Json]]  # By workload and system.
Column = tuple[str, str, Callable[[list[float]], float]]  # Heading, key and reduction.

TABLES: dict[str, list[Column]] = {
    "Throughput and latency (medians unless marked)": [
        ("requests/s", "requests_per_second", median), ("lowest", "requests_per_second", min),
        ("highest", "requests_per_second", max), ("Firn / peer", "firn_ratio", median),
        ("least share", "least_share", min), ("MB/s", "megabytes_per_second", median),
        ("p50 ms", "p50_ms", median), ("p99.9 ms", "p99.9_ms", median),
        ("worst p99.9", "p99.9_ms", max), ("worst max ms", "max_ms", max),
        ("cores", "cores", median), ("agent cores", "agent_cores", median),
        ("per core", "requests_per_core", median), ("client cores", "client_cores", median),
        ("worst steal", "steal_cores", max)],
    "Aborted runs, which the latency figures omit": [
        ("runs", "aborted_run_count", sum), ("longest stall s", "stall_seconds", max)],
    "Durability, space and memory (worst run)": [
        ("lag p99 ms", "lag_p99_ms", max), ("lag max ms", "lag_max_ms", max),
        ("sync p99 ms", "sync_p99_ms", max), ("undurable MB", "undurable_max_megabytes", max),
        ("write amp.", "write_amplification", max),
        ("device amp.", "device_write_amplification", max), ("space", "space_ratio_max", max),
        ("idle space", "idle_space_ratio", max), ("checkpoints", "checkpoint_count", min),
        ("agent MB", "agent_megabytes", max), ("servers MB", "server_megabytes", max),
        ("disk growth MB", "disk_growth_megabytes", max),
        ("verified MB", "verified_megabytes", min)],
    "Inside the fault window (worst run)": [
        ("writes/s", "fault_requests_per_second", min), ("p99.9 ms", "fault_p99.9_ms", max),
        ("longest write ms", "fault_write_max_ms", max), ("lag p99 ms", "fault_lag_p99_ms", max),
        ("sync p99 ms", "fault_sync_p99_ms", max),
        ("agent growth MB", "fault_agent_growth_megabytes", max),
        ("rebuild s", "rebuild_seconds", max),
        ("unfinished rebuilds", "unfinished_rebuild_count", sum)],
    "Reads and discards beside the writes (worst run)": [
        ("reads/s", "read_requests_per_second", min),
        ("read MB/s", "read_megabytes_per_second", min), ("read p99.9 ms", "read_p99.9_ms", max),
        ("longest read ms", "read_max_ms", max), ("discards/s", "discard_requests_per_second", min),
        ("discard p99.9 ms", "discard_p99.9_ms", max)],
}

NOTES = """\
Firn's flushes in `fast` mode do not wait for the disks; those of Ceph and other fio peers do.
Latency is write plus flush where a workload flushes; fio peers report the write alone.
Above depth 1, fio peers flush only at the end. `cores` excludes the client, which for a fio peer
contains the peer's client library."""


def group_summaries(runs: list[Json], firn_name: str = "firn") -> Summaries:
    """Adds the derived figures. A peer's run is compared with Firn's run of the same repeat.

    The "reference" of a run names that system, if it is not `firn_name`.
    """
    runs = [run for run in runs if "summary" in run]
    firn_rates = {(run["workload"], run["repeat"], run["system"]):
                  run["summary"]["requests_per_second"] for run in runs}
    summaries: Summaries = defaultdict(list)
    for run in sorted(runs, key=lambda run: str(run["workload"])):
        summary = dict(run["summary"])
        rate = summary["requests_per_second"]
        if summary.get("cores"):
            summary["requests_per_core"] = rate / summary["cores"]
        reference = run.get("reference", firn_name)
        firn_rate = firn_rates.get((run["workload"], run["repeat"], reference))
        if firn_rate and rate and run["system"] != reference:
            summary["firn_ratio"] = firn_rate / rate
        summaries[run["workload"], run["system"]].append(summary)
    return summaries


def format_cell(summaries: list[Json], column: Column) -> str:
    _, key, reduce_values = column
    values = [summary[key] for summary in summaries if key in summary]
    if not values:
        return ""
    value = reduce_values(values)
    return f"{value:,.0f}" if isinstance(value, int) or value >= 100 else f"{value:.2f}"


def format_table(summaries: Summaries, columns: list[Column]) -> str:
    """Omits empty columns. Returns an empty string if no run has any of the figures."""
    columns = [column for column in columns
               if any(format_cell(group, column) for group in summaries.values())]
    rows = [["workload", "system", *(heading for heading, _, _ in columns)]]
    for names, group in summaries.items():
        cells = [format_cell(group, column) for column in columns]
        if any(cells):
            rows.append([*names, *cells])
    if len(rows) == 1:
        return ""
    widths = [max(map(len, cells)) for cells in zip(*rows)]
    rows.insert(1, ["-" * width for width in widths])
    return "\n".join(
        "| " + " | ".join(cell.ljust(width) if index < 2 else cell.rjust(width)
                          for index, (cell, width) in enumerate(zip(row, widths))) + " |"
        for row in rows)


def format_tables(runs: list[Json]) -> str:
    return format_document(runs, group_summaries(runs), TABLES, NOTES)


def format_document(runs: list[Json], summaries: Summaries, tables: dict[str, list[Column]],
                    notes: str) -> str:
    sections = [f"{title}\n\n{table}" for title, columns in tables.items()
                if (table := format_table(summaries, columns))]
    sections.append(notes)
    sections += [f"FAILED {run['workload']} on {run['system']}: {run['error']}"
                 for run in runs if "error" in run]
    return "\n\n".join(sections) + "\n"
