"""Runs recorded volumes, random operations and random faults on a development cluster.

The output directory receives summary.json, resources.jsonl, all logs, and the histories that
failed. The run continues after a failure, with a new volume, and ends with exit status 1.
"""

import argparse
import contextlib
import json
import logging
import multiprocessing
import os
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

from fault.soak.cluster_faults import ClusterFaults
from fault.soak.operation_lock import OperationLock
from fault.soak.volume_driver import RETRY_TIMEOUT_SECONDS, add_counts
from fault.soak.volume_process import VOLUMES, configure_logging, drive_volume
from support.command_line import CommandLine
from support.dev_cluster import FREQUENT_MAINTENANCE, DevCluster
from support.polling import wait_until

_SETTINGS = {
    **FREQUENT_MAINTENANCE, "cluster.tls": "true", "agent.memory_limit": "1M",
    "agent.threads": "2", "agent.idle_delay": "1s", "server.extent_blocks": "512",
    "server.discard_delay": "2s", "controller.rebalance_interval": "5s",
}
_PROCESSES = multiprocessing.get_context("spawn")
# On a loaded machine, faults can interrupt every attempt of an operation. They therefore pause
# while one takes longer than this, and it must succeed in the rest of its timeout.
_FAULTY_OPERATION_SECONDS_MAX = 45


def supervise_drivers(
    firn: CommandLine, arguments: argparse.Namespace, index: int, lock: OperationLock,
    stop_event: Any,
) -> int:
    """Starts a new volume after each failure. Returns the number of failures."""
    failure_count = 0
    while not stop_event.is_set():
        directory = arguments.output_directory / f"v{index}_{failure_count}"
        process = _PROCESSES.Process(
            target=drive_volume, args=(firn, directory, index, arguments.seed, lock, stop_event)
        )
        process.start()
        process.join()
        if process.exitcode != 0:
            logging.error("%s failed with exit status %s", directory.name, process.exitcode)
            failure_count += 1
            stop_event.wait(5)
    return failure_count


def sample_resources(cluster: DevCluster) -> dict[str, Any]:
    """Raises AssertionError if a process has exited."""
    sample: dict[str, Any] = {"time": time.time()}
    for name, process in cluster.list_processes().items():
        assert process["running"], f"{name} exited without an injected fault"
        sample[name] = {
            "pid": process["pid"],
            "heap_bytes": cluster.get_resident_bytes(name, "RssAnon"),
            "buffer_bytes": cluster.get_resident_bytes(name, "RssShmem"),
            "descriptor_count": len(os.listdir(f"/proc/{process['pid']}/fd")),
        }
    sample["file_bytes"] = sum(
        cluster.get_disk_path(name).stat().st_blocks * 512 for name in cluster.disk_names
    )
    return sample


def wait_for_slow_operations(
    cluster: DevCluster, locks: list[OperationLock], counts: Counter[str]
) -> None:
    def has_slow_operation() -> bool:
        return any(lock.get_held_seconds() > _FAULTY_OPERATION_SECONDS_MAX for lock in locks)

    if has_slow_operation():
        logging.info("pausing the faults for a slow operation")
        counts["fault_pause_count"] += 1
        cluster.inject_fault("heal")
        wait_until(
            lambda: not has_slow_operation(), "the slow operations end",
            timeout_seconds=2 * RETRY_TIMEOUT_SECONDS,
        )


def inject_faults(
    cluster: DevCluster, arguments: argparse.Namespace, locks: list[OperationLock],
    counts: Counter[str],
) -> None:
    @contextlib.contextmanager
    def suspend_operations() -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for lock in locks:
                stack.enter_context(lock)
            yield

    random_source = random.Random(arguments.seed)
    faults = ClusterFaults(cluster, random_source, suspend_operations)
    deadline = time.monotonic() + arguments.duration_seconds
    stop_path = arguments.output_directory / "stop"
    with (arguments.output_directory / "resources.jsonl").open("w", buffering=1) as samples:
        while time.monotonic() < deadline and not stop_path.exists():
            time.sleep(random_source.uniform(0, 2 * arguments.fault_gap_seconds))
            fault = faults.choose_fault(arguments.keep_processes)
            try:
                wait_for_slow_operations(cluster, locks, counts)
                print(json.dumps(sample_resources(cluster)), file=samples)
                logging.info("%s", fault.__name__)
                fault()
                counts[fault.__name__] += 1
            except Exception:
                logging.exception("%s failed", fault.__name__)
                counts["failure_count"] += 1
                cluster.start()
    cluster.inject_fault("heal")


def run_soak(cluster: DevCluster, arguments: argparse.Namespace) -> Counter[str]:
    counts = Counter(failure_count=0)
    stop_event = _PROCESSES.Event()
    locks = [OperationLock(_PROCESSES) for _ in VOLUMES]
    with ThreadPoolExecutor(len(locks)) as executor:
        futures = [
            executor.submit(supervise_drivers, cluster, arguments, index, lock, stop_event)
            for index, lock in enumerate(locks)
        ]
        try:
            inject_faults(cluster, arguments, locks, counts)
        finally:
            stop_event.set()
    counts["failure_count"] += sum(future.result() for future in futures)
    try:
        cluster.wait_for_redundancy()
        wait_until(
            lambda: cluster.get_cluster_status()["used_bytes"] == 0,
            "the deletion of all volumes has freed all space", interval_seconds=1,
        )
    except TimeoutError:
        logging.exception("final status: %s", cluster.get_cluster_status())
        counts["failure_count"] += 1
    for path in arguments.output_directory.glob("*.counts"):
        add_counts(counts, json.loads(path.read_text()))
    return counts


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m fault.soak", description=__doc__)
    parser.add_argument("output_directory", type=Path,
                        help="must not exist; creating a file `stop` in it ends the run early")
    parser.add_argument("--duration-seconds", type=float, default=3600)
    parser.add_argument("--fault-gap-seconds", type=float, default=4, help="the mean")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--servers", type=int, default=5, help="at least 4")
    parser.add_argument("--keep-processes", action="store_true",
                        help="omit the faults that end a process, which would hide its leaks")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True)
    configure_logging(arguments.output_directory / "faults.log")
    cluster = DevCluster(arguments.servers, settings=_SETTINGS, parent_directory="/dev/shm")
    logging.info("the configuration is %s", cluster.config_path)
    try:
        cluster.start()
        summary = run_soak(cluster, arguments)
        (arguments.output_directory / "summary.json").write_text(json.dumps(summary, indent=2))
        print(json.dumps(summary, indent=2))
    finally:
        cluster.destroy(arguments.output_directory / "logs")
    return int(summary["failure_count"] > 0)


if __name__ == "__main__":
    sys.exit(main())
