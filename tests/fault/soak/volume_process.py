"""The process that drives and checks one volume."""

import contextlib
import json
import logging
import random
import sys
from collections import Counter
from pathlib import Path
from typing import Any

from fault.history.layout import Layout, make_dense_layout
from fault.history.workload import Workload
from fault.soak.operation_lock import OperationLock
from fault.soak.volume_driver import VolumeDriver
from support.command_line import CommandLine
from support.units import KIB, MIB

# Each window spans the boundary between two 16 MiB map pages.
_SPARSE_LAYOUT = Layout(128, 256 * KIB, 32 * MIB, 16 * MIB - 128 * KIB)
_SMALL_REQUESTS = Workload(
    requests_per_second=700, status_interval_seconds=1, sync_interval_seconds=2,
    sizes=((512, 2 * KIB, 700), (512, 16 * KIB, 250), (16 * KIB, 256 * KIB, 49), (MIB, 2 * MIB, 1)),
)
_MIXED_REQUESTS = Workload(
    requests_per_second=150, status_interval_seconds=1, sync_interval_seconds=2
)
# (flush mode, layout, workload)
VOLUMES = (
    ("fast", _SPARSE_LAYOUT, _SMALL_REQUESTS),
    ("durable", _SPARSE_LAYOUT, _SMALL_REQUESTS),
    ("fast", make_dense_layout(40 * MIB), _MIXED_REQUESTS),
)
_OPERATIONS_PER_CHECK = 10


def configure_logging(path: Path) -> None:
    logging.basicConfig(
        filename=path, level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s",
        force=True,
    )


def drive_volume(
    firn: CommandLine, directory: Path, index: int, seed: int, lock: OperationLock,
    stop_event: Any,
) -> None:
    """Runs in its own process. Holds `lock` during each operation."""
    configure_logging(directory.with_suffix(".log"))
    random_source = random.Random(f"{seed} {directory.name}")
    counts: Counter[str] = Counter()
    driver = VolumeDriver(firn, directory.name, directory, *VOLUMES[index], random_source, counts)
    try:
        with lock:
            driver.create_volume()
        while not stop_event.is_set():
            for _ in range(_OPERATIONS_PER_CHECK):
                with lock:
                    driver.run_random_operation()
                if stop_event.wait(random_source.uniform(0.1, 4)):
                    break
            with lock:
                driver.check_history()
            directory.with_suffix(".counts").write_text(json.dumps(counts))
        driver.delete_volumes()
    except Exception:
        logging.exception("the volume failed, and stays in the cluster")
        with contextlib.suppress(Exception):
            driver.stop_sessions()
        sys.exit(1)
