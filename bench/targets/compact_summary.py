"""Formats one line per workload and system, in about 2,000 characters per cluster."""

from collections import defaultdict

from targets.processes import Json
from targets.tables import Column, format_cell

ERROR_LENGTH_MAX = 80

COLUMNS: list[Column] = [
    ("per_s", "requests_per_second", min), ("p50", "p50_ms", max), ("p99.9", "p99.9_ms", max),
    ("null99.9", "null_p99.9_ms", max), ("longest", "write_max_ms", max),
    ("lag99", "lag_p99_ms", max), ("lagmax", "lag_max_ms", max),
    ("agent", "agent_cores", max), ("servers", "server_cores", max), ("steal", "steal_cores", max),
    ("write_amp", "write_amplification", max), ("device_amp", "device_write_amplification", max),
    ("space", "space_ratio_max", max), ("verified_MB", "verified_megabytes", min)]
# These follow the columns as NAME=VALUE, unless the value is missing or 0.
DETAILS: list[Column] = [
    ("reads/s", "read_requests_per_second", min), ("read99.9", "read_p99.9_ms", max),
    ("share", "least_share", min), ("null/s", "null_requests_per_second", min),
    ("fault_writes/s", "fault_requests_per_second", min), ("rebuild_s", "rebuild_seconds", max),
    ("UNFINISHED", "unfinished_rebuild_count", sum), ("ABORTED", "aborted_run_count", sum),
    ("stall_s", "stall_seconds", max)]


def format_line(name: str, runs: list[Json], null_runs: list[Json]) -> str:
    # A peer's client library runs on the hypervisor, as the agent does.
    summaries = [{"agent_cores": summary.get("client_cores", 0),
                  "server_cores": summary.get("cores", 0)} | summary
                 for run in runs if (summary := run.get("summary"))]
    for run in null_runs:
        summaries.append({"null_p99.9_ms": run["summary"]["p99.9_ms"]})
        if not run["is_open_loop"]:
            summaries[-1]["null_requests_per_second"] = run["summary"]["requests_per_second"]
    cells = [name, str(len(runs)), *(format_cell(summaries, column) or "-" for column in COLUMNS)]
    cells += [f"{column[0]}={cell}" for column in DETAILS
              if (cell := format_cell(summaries, column)) not in ("", "0")]
    if errors := [run["error"] for run in runs if "error" in run]:
        # An error starts with the command, and ends with the cause.
        cells.append(f"FAILED={len(errors)}: {' '.join(errors[0].split())[-ERROR_LENGTH_MAX:]}")
    return " ".join(cells)


def format_compact_summary(runs: list[Json]) -> str:
    """A null back end's figures are part of the line of Firn with the same front end."""
    groups: dict[str, tuple[list[Json], list[Json]]] = defaultdict(lambda: ([], []))
    for run in runs:
        is_null = run["system"].startswith("null") and "summary" in run
        system = run["reference"] if is_null else run["system"]
        groups[f"{run['workload']} {system.removeprefix('firn-')}"][is_null].append(run)
    lines = [format_line(name, *group) for name, group in groups.items()]
    headings = " ".join(heading for heading, _, _ in COLUMNS)
    return "\n".join(["", "Worst of the runs; times in ms, CPU in cores", "", "```",
                      f"workload system runs {headings}", *lines, "```", ""])
