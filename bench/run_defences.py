#!/usr/bin/python3
"""Plots three failures over time, each with its defence on and off. See docs/internals/bench.md."""

import sys
from argparse import Namespace
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from targets.arguments import (create_common_parser, parse_path, parse_positive_number,
                               validate_common_arguments, validate_executable,
                               validate_fault_duration)
from targets.faults import JITTER_MS, compute_throttle_megabytes_per_second
from targets.firn_cluster import compute_firn_bytes, run_firn_cluster
from targets.firn_run import FirnSystem
from targets.nbd_load import LoadGenerator
from targets.plots import plot_runs
from targets.processes import BenchmarkError, Json
from targets.session import (create_data_directory, create_log_directory, log_progress, record_run,
                             record_setup_failure, run_session)
from targets.tables import TABLES, format_document, group_summaries
from targets.workloads import PEAK, WIDE_WITH_FAULTS, Fault, Setup, Workload

WINDOW_SECONDS = 0.25
SAMPLE_INTERVAL_SECONDS = 0.1
DEFAULT_SETUP = replace(WIDE_WITH_FAULTS, name="defences-on")


@dataclass(frozen=True)
class Scenario:
    name: str
    title: str
    fault: Fault
    enabled_label: str
    disabled_label: str
    disabled_setup: Setup
    uses_serial_epoch_build: bool = False


SCENARIOS = (
    Scenario("stall", "One disk stalls for 2 s", Fault.DISK_STALL, "redirect", "no redirect",
             replace(DEFAULT_SETUP, name="no-redirect",
                     settings=("agent.redirect_deadline_min=1h",))),
    Scenario("jitter", f"0 to {JITTER_MS} ms of jitter on every link for 2 s", Fault.TIMED_JITTER,
             "concurrent epochs", "each epoch waits for the one before",
             replace(DEFAULT_SETUP, name="serial-epochs"), uses_serial_epoch_build=True),
    Scenario("striping", "Every disk writes at most {throttle} MB/s",
             Fault.THROTTLE, "43 columns", "1 column",
             replace(DEFAULT_SETUP, name="one-column", server_count=3, disks_per_server=1)),
)


def start_firn(stack: ExitStack, arguments: Namespace, firn_path: Path, setup: Setup) -> FirnSystem:
    log_progress(f"{setup.name}: starting Firn")
    directory = create_data_directory(stack, arguments.data_directory,
                                      compute_firn_bytes(arguments.volume_bytes))
    cluster = stack.enter_context(run_firn_cluster(
        firn_path, setup.add_settings(arguments.settings), directory / "firn",
        arguments.volume_bytes, create_log_directory(arguments, setup.name)))
    generator = LoadGenerator(arguments.firn, arguments.duration, arguments.rate,
                              window_seconds=WINDOW_SECONDS)
    return FirnSystem(cluster, generator, SAMPLE_INTERVAL_SECONDS)


def measure_scenario(arguments: Namespace, scenario: Scenario, enabled: FirnSystem,
                     runs: list[Json]) -> None:
    workload = Workload(scenario.name, DEFAULT_SETUP, PEAK, fault=scenario.fault)
    firn_path = arguments.serial_epoch_firn if scenario.uses_serial_epoch_build else arguments.firn
    with ExitStack() as stack:
        systems = {
            scenario.enabled_label: enabled,
            scenario.disabled_label:
                start_firn(stack, arguments, firn_path, scenario.disabled_setup)}
        for repeat in range(1, arguments.repeats + 1):
            for label, system in systems.items():
                runs.append(record_run(scenario.name, label, repeat,
                                       partial(system.measure_workload, workload)))
    if selected := [run for run in runs if run["workload"] == scenario.name and "report" in run]:
        image_path = arguments.output_directory / f"defence-{scenario.name}.png"
        throttle = compute_throttle_megabytes_per_second(arguments.rate)
        title = f"{scenario.title.format(throttle=throttle)}; offered: {arguments.rate:,.0f}/s"
        plot_runs(title, PEAK, selected).savefig(image_path, dpi=100)
        log_progress(f"wrote {image_path}")


def measure_scenarios(arguments: Namespace, runs: list[Json]) -> None:
    try:
        with ExitStack() as stack:
            enabled = start_firn(stack, arguments, arguments.firn, DEFAULT_SETUP)
            for scenario in SCENARIOS:
                if scenario.name in arguments.scenarios:
                    measure_scenario(arguments, scenario, enabled, runs)
    except BenchmarkError as error:
        runs.append(record_setup_failure("the remaining scenarios", error))


def format_results(runs: list[Json]) -> str:
    return format_document(runs, group_summaries(runs), TABLES, "Latency is write plus flush.")


def parse_arguments() -> Namespace:
    names = [scenario.name for scenario in SCENARIOS]
    parser = create_common_parser(__doc__, "bench-defences", duration_seconds=9, volume_gib=1)
    add = parser.add_argument
    add("--scenarios", nargs="+", choices=names, default=names, help="failures to show")
    add("--rate", type=parse_positive_number, default=5_000, help="offered writes/s")
    add("--serial-epoch-firn", type=parse_path, help="the build that the jitter scenario needs")
    arguments = parser.parse_args()
    try:
        validate_fault_duration(arguments.duration)
        validate_common_arguments(arguments)
        if "jitter" in arguments.scenarios:
            if arguments.serial_epoch_firn is None:
                raise ValueError(
                    "the jitter scenario needs --serial-epoch-firn; see docs/internals/bench.md")
            validate_executable("--serial-epoch-firn", arguments.serial_epoch_firn)
    except ValueError as error:
        parser.error(str(error))
    return arguments


if __name__ == "__main__":
    sys.exit(run_session(parse_arguments(), measure_scenarios, format_results))
