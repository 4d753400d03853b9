"""Tests the figures that bench/run_targets.py derives, and its command line."""

import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

import run_targets
from targets.applications import MaildirDelivery, SqliteCommits
from targets.compact_summary import COLUMNS, DETAILS, format_compact_summary
from targets.firn_cluster import compute_sizes, format_setting_options
from targets.firn_summary import (summarize_aborted_run, summarize_device_writes,
                                  summarize_fault_window, summarize_rebuild, summarize_space)
from targets.many_volumes import add_statuses
from targets.nbd_load import BenchProcess, LoadGenerator, combine_summaries
from targets.preallocation import preallocate_files
from targets.processes import BenchmarkError, ProcessGroupMeter
from targets.sampling import collect_samples, compute_percentile
from targets.tables import format_tables, group_summaries
from targets.workloads import (FULL, GIB, KIB, MIB, MIXED_PEAK, PEAK, SMALL, WORKLOADS, Load,
                               Storage, select_workloads)


def make_window(start_seconds, count, latency_us):
    metric = {"count": count, "latency_us": {"p99.9": latency_us, "max": 2 * latency_us}}
    return {"start_seconds": start_seconds, "seconds": 1, "write": metric, "write_flush": metric}


def make_sample(unix_seconds, lag_seconds, sample_seconds=0.01, lag_buckets=()):
    return {"unix_seconds": unix_seconds, "sample_seconds": sample_seconds, "undurable_bytes": 0,
            "wait_seconds": sample_seconds, "durability_lag_buckets": lag_buckets,
            "durability_lag_seconds": lag_seconds, "agent_resident_bytes": 1e6 * unix_seconds}


def make_run(system, repeat, rate):
    return {"workload": "t4-memory", "system": system, "repeat": repeat,
            "summary": {"requests_per_second": rate, "cores": 2.0}}


def test_selects_targets_and_single_workloads():
    names = [workload.name for workload in select_workloads(["t4-disk", "T1", "t1-wide-zipf"])]
    assert names == [*(f"t1-{cluster}-{load}" for cluster in ("wide", "small", "tight", "full")
                       for load in ("zipf", "uniform", "mixed", "idle")),
                     "t1-large-map", "t4-disk"]
    assert len({workload.name for workload in select_workloads(["all"])}) == len(WORKLOADS)


def test_cluster_restricts_the_selection_and_allows_short_names():
    names = [workload.name for workload in select_workloads(["zipf", "T2"], "full")]
    assert names == ["t1-full-zipf", "t2-full-pause", "t2-full-rebuild"]
    with pytest.raises(ValueError, match="unknown target"):
        select_workloads(["zipf"], "fleet")


def test_clusters_have_production_settings_unless_overridden():
    assert format_setting_options(["cluster.tls=false"]) == [
        "--set=cluster.tls=false", "--set=agent.replication=relay"]
    assert "--set=cluster.tls=true" in format_setting_options()


def test_many_clients_add_their_rates_and_report_the_worst_latency():
    summary = combine_summaries([{"requests_per_second": 10, "p99.9_ms": 7},
                                 {"requests_per_second": 30, "p99.9_ms": 1}])
    assert summary == {"requests_per_second": 40, "p99.9_ms": 7, "least_share": 0.5}
    assert add_statuses([{"written_bytes": 1, "durability_lag_buckets": [(100, 1), (200, 2)]},
                         {"written_bytes": 2, "durability_lag_buckets": [(100, 4)]}]) == {
        "written_bytes": 3, "durability_lag_buckets": [(100, 5), (200, 2)]}


def test_fault_window_covers_only_what_overlaps_the_fault():
    run = {
        "fault_unix_seconds": (101.5, 102.5),
        "report": {"start_unix_seconds": 100, "windows": [
            make_window(0, 900, 90_000), make_window(1, 10, 1000), make_window(2, 30, 5000),
            make_window(3, 900, 90_000)]},
        "samples": [
            make_sample(101, 9, lag_buckets=[(9_000_000, 10)]),
            make_sample(101.75, 0.05), make_sample(102.25, 0.02),
            make_sample(102.75, 0, lag_buckets=[(1000, 90), (50_000, 10), (9_000_000, 10)]),
            make_sample(103, 0, lag_buckets=[(1000, 90), (50_000, 10), (9_000_000, 20)])],
        "sync_samples": [make_sample(101, 0, sample_seconds=2), make_sample(103, 0, 9)],
    }
    summary = summarize_fault_window(run, PEAK)
    assert summary["requests_per_second"] == 20
    assert (summary["p99.9_ms"], summary["write_max_ms"]) == (5, 10)
    assert (summary["lag_p99_ms"], summary["sync_p99_ms"]) == (50, 2000)
    assert summary["agent_growth_megabytes"] == 0.5


def test_amplification_counts_only_the_run():
    counters = {"checkpoint_count": 0, "redirect_count": 0, "live_bytes": 100}
    summary = summarize_space({
        "status_before": counters | {"written_bytes": 1000, "appended_bytes": 1000},
        "samples": [{"stored_bytes": 250}],
        "status_after": counters | {"written_bytes": 1100, "appended_bytes": 1150,
                                    "stored_bytes": 200}})
    assert (summary["write_amplification"], summary["space_ratio_max"]) == (1.5, 2.5)


@pytest.mark.parametrize(("setup", "disk_bytes", "expected_percent"), [
    (SMALL, 576 * MIB, 33), (FULL, 7 * GIB, 69)])
def test_default_sizes_give_the_documented_fill(setup, disk_bytes, expected_percent):
    sizes = compute_sizes(setup, 8 * GIB)
    live_bytes = sizes.volume_bytes + sum(sizes.idle_volume_bytes)
    assert sizes.disk_bytes == disk_bytes
    assert round(100 * 3 * live_bytes / (setup.disk_count * disk_bytes)) == expected_percent


def test_reads_add_to_the_write_rate_of_the_open_loop():
    command = LoadGenerator(Path("firn"), 1, 30_000).build_command("uri", MIXED_PEAK)
    options = dict(argument.split("=") for argument in command if "=" in argument)
    assert float(options["--rate"]) == pytest.approx(43_000)
    assert float(options["--read-percent"]) * 430 == pytest.approx(13_000)


def test_aborted_run_reports_its_rate_and_longest_stall():
    status = {"written_bytes": 0, "appended_bytes": 0, "checkpoint_count": 0, "redirect_count": 0,
              "live_bytes": 1, "stored_bytes": 1, "durability_lag_buckets": [],
              "durability_lag_seconds": 4}
    samples = [status | {"unix_seconds": index, "written_bytes": kibibytes * KIB}
               for index, kibibytes in enumerate([0, 8, 8, 80, 80, 80, 80])]
    run = {"status_before": status, "status_after": samples[-1], "samples": samples,
           "elapsed_seconds": 5, "device_bytes_before": {}, "device_bytes_after": {}}
    summary = summarize_aborted_run(run, Load(sizes=(4 * KIB, 12 * KIB)))
    assert (summary["requests_per_second"], summary["stall_seconds"]) == (2, 3)
    assert summary["lag_max_ms"] == 4000
    run |= {"status_after": status, "samples": samples[:1]}
    assert summarize_aborted_run(run, PEAK)["requests_per_second"] == 0


@pytest.mark.parametrize(("states", "expected_seconds", "expected_unfinished_count"), [
    ([False, True, True], 2.5, 0), ([False, False, False], 3.5, 1)])
def test_rebuild_ends_at_the_first_redundant_sample(states, expected_seconds,
                                                    expected_unfinished_count):
    samples = [{"unix_seconds": 101 + index, "sample_seconds": 0.5, "is_redundant": state}
               for index, state in enumerate(states)]
    assert summarize_rebuild({"rebuild_start_unix_seconds": 100, "rebuild_samples": samples}) == {
        "rebuild_seconds": expected_seconds, "unfinished_rebuild_count": expected_unfinished_count}


def test_device_amplification_is_per_replica_and_omits_a_killed_server():
    run = {"status_before": {"written_bytes": 100}, "status_after": {"written_bytes": 200},
           "device_bytes_before": {"first": 1000, "killed": 9000},
           "device_bytes_after": {"first": 1450}}
    assert summarize_device_writes(run) == {"device_write_amplification": 1.5}
    assert summarize_device_writes(run | {"device_bytes_after": {}}) == {}


def test_compact_summary_of_one_cluster_is_short_and_shows_failures():
    summary = {key: 12_345.6 for _, key, _ in COLUMNS} | {key: 1 for _, key, _ in DETAILS[-3:]}
    runs = [{"workload": workload.name, "system": "firn-nbd"} | result
            for workload in select_workloads(["full"])
            for result in ({"summary": summary}, {"summary": summary}, {"error": 900 * "x" + "y"})]
    text = format_compact_summary(runs)
    assert len(text) < 2000
    assert text.count("ABORTED=2") == text.count("FAILED=1") == text.count("xy\n") == 7


def test_ratio_compares_runs_of_the_same_repeat_and_failures_are_listed():
    runs = [make_run("firn", 1, 100), make_run("ceph", 1, 10), make_run("firn", 2, 60),
            make_run("ceph", 2, 20), {"workload": "t1-zipf", "system": "firn", "error": "cause"}]
    summaries = group_summaries(runs)["t4-memory", "ceph"]
    assert [summary["firn_ratio"] for summary in summaries] == [10, 3]
    assert [summary["requests_per_core"] for summary in summaries] == [5, 10]
    assert "FAILED t1-zipf on firn: cause" in format_tables(runs)


def change_row(directory):
    with closing(sqlite3.connect(directory / "database", isolation_level=None)) as connection:
        connection.execute("UPDATE entries SET payload = zeroblob(length(payload)) WHERE key = '0'")


def change_message(directory):
    path = next((directory / "new").iterdir())
    path.write_bytes(bytes(path.stat().st_size))


@pytest.mark.parametrize(("application", "change_content"), [
    (SqliteCommits(), change_row), (MaildirDelivery(), change_message)])
def test_application_check_detects_changed_content(application, change_content, tmp_path):
    application.prepare_directory(tmp_path)
    commits = application.run_commits(tmp_path, 0.2)
    assert application.read_content(tmp_path) == commits.expected_content
    commits = application.run_commits(tmp_path, 0.2)
    change_content(tmp_path)
    assert application.read_content(tmp_path) != commits.expected_content


@pytest.mark.parametrize("storage", Storage)
def test_preallocation_keeps_content_and_size(storage, tmp_path):
    path = tmp_path / "disk"
    with path.open("wb") as file:
        file.write(b"data")
        file.truncate(2**20)
    preallocate_files([path], 2**21, storage)
    assert 512 * path.stat().st_blocks >= 2**20
    assert path.read_bytes() == b"data".ljust(2**20, b"\0")


def test_percentile_is_the_nearest_rank():
    assert compute_percentile(list(range(200, 0, -1)), 99) == 198
    assert compute_percentile([7], 99) == 7


def test_sampler_raises_the_error_of_a_sample():
    with pytest.raises(ZeroDivisionError), collect_samples(lambda: {"value": 1 / 0}, 1):
        pass


def test_meter_keeps_the_cpu_time_of_an_ended_process():
    program = "import time\ninput()\nwhile time.process_time() < 0.5: pass\nprint()\ninput()"
    with subprocess.Popen([sys.executable, "-uc", program], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0) as process:
        meter = ProcessGroupMeter([process.pid])
        process.stdin.write(b"\n")
        process.stdout.readline()
        meter.update_sample()
        assert meter.resident_bytes > 0
        process.kill()
    assert 0.1 < meter.measure_cpu_seconds() < 1


def test_failure_after_the_timed_window_fails_the_run():
    script = "echo '{}'; printf 'load started\nload finished\nmismatch\n' >&2; exit 1"
    with BenchProcess(["sh", "-c", script]) as bench:
        bench.wait_for_window_end()
        with pytest.raises(BenchmarkError, match="(?s)exit status 1: .*mismatch"):
            bench.wait_for_report()


def test_timeout_kills_the_load_and_its_sync_command():
    with BenchProcess(["sh", "-c", "sleep 3600 & echo load started >&2; wait"]) as bench:
        bench.wait_for_window_start()
        assert not bench.wait_for_window_end(0.1)


@pytest.mark.parametrize(("arguments", "message"), [
    (["--targets=T8"], "unknown target"),
    (["--repeats=0"], "select no run"),
    (["--targets=T2", "--duration=1"], "at least 4"),
    (["--duration=nan"], "positive number"),
    (["--peers=other"], "unknown --peers"),
    (["--peers=none"], "not executable"),
])
def test_rejects_invalid_arguments(arguments, message, tmp_path):
    result = subprocess.run(
        [sys.executable, Path(run_targets.__file__), f"--firn={tmp_path}/missing",
         f"--output-directory={tmp_path}/output", *arguments], capture_output=True, text=True)
    assert result.returncode == 2
    assert message in result.stderr
    assert not (tmp_path / "output").exists()
