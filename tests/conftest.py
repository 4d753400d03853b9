"""Fixtures of the tests that run real processes.

docs/internals/testing-faults.md describes the options.
"""

import contextlib
import itertools
import os
import subprocess

import pytest

from support.command_line import get_binary_path
from support.dev_cluster import DevCluster

CLUSTER_LIFETIME_SECONDS_MAX = 900
# tmpfs accepts unaligned direct I/O, syncs at once and has no discard. So the clusters of these
# files, which cover each kind of I/O of a server, keep their disks in TMPDIR.
REAL_DISK_FILES = {
    "test_block_device.py",
    "test_device_health.py",
    "test_disk_faults.py",
    "test_disk_opening.py",
    "test_file_system.py",
    "test_growth.py",
    "test_nbd_export.py",
    "test_random_faults.py",
    "test_snapshot_faults.py",
    "test_space_reuse.py",
    "test_stored_formats.py",
    "test_wide_stripe.py",
}
REAL_DISK_WORKER_COUNT = 3  # More clusters saturate one device.


def pytest_addoption(parser):
    parser.addoption("--fault-seed", type=int, default=1, help="seeds loads and fault schedules")
    parser.addoption("--fault-protocol", choices=["nbd", "vhost-user-blk"], default="nbd",
                     help="the front end of recorded volumes")
    parser.addoption("--fault-duration", type=float, default=30, metavar="SECONDS",
                     help="the duration of each random fault mix")
    parser.addoption("--cluster-directory", default="/dev/shm", metavar="DIRECTORY",
                     help="the parent directory of the clusters that need no real disk")


@pytest.hookimpl(tryfirst=True)  # pytest-xdist reads the groups in the same hook.
def pytest_collection_modifyitems(items):
    """With `--dist loadgroup`, limits the workers on a real disk, and starts those first."""
    items.sort(key=lambda item: item.path.name not in REAL_DISK_FILES)
    for index, item in enumerate(items):
        if item.path.name in REAL_DISK_FILES:
            item.add_marker(pytest.mark.xdist_group(f"disk{index % REAL_DISK_WORKER_COUNT}"))


def pytest_runtest_setup(item):
    if item.get_closest_marker("root") and os.geteuid() != 0:
        pytest.skip("needs root privileges to mount a file system")


@contextlib.contextmanager
def run_watchdog(cluster, timeout_seconds):
    """Stops `cluster` if pytest dies, or at the timeout, which ends blocking libnbd calls."""
    script = f'read -t {timeout_seconds}; exec "$0" dev down --dir "$1"'
    command = ["bash", "-c", script, get_binary_path(), cluster.directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True) as process:
        try:
            yield
        finally:
            process.kill()


@pytest.fixture
def start_cluster(request, tmp_path, pytestconfig):
    """Takes the arguments of DevCluster. Logs are kept in the test's temporary directory."""
    cluster_indexes = itertools.count()
    timeout_seconds = CLUSTER_LIFETIME_SECONDS_MAX + pytestconfig.getoption("--fault-duration")
    with contextlib.ExitStack() as stack:

        def start(**options):
            if request.path.name not in REAL_DISK_FILES:
                options.setdefault("parent_directory", pytestconfig.getoption("cluster_directory"))
            cluster = DevCluster(**options)
            stack.callback(cluster.destroy, tmp_path / f"logs{next(cluster_indexes)}")
            stack.enter_context(run_watchdog(cluster, timeout_seconds))
            cluster.start()
            return cluster

        yield start


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()
