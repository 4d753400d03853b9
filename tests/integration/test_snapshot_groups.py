"""One snapshot of several volumes, through the command line."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import nbd

from support.block_io import open_export

SECTOR_BYTES = 512
NAMES = ("log", "data")


def read_counter(cluster, name):
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        return int.from_bytes(handle.pread(SECTOR_BYTES, 0), "little")


def list_snapshot_names(cluster, name):
    return [row["name"] for row in cluster.run_command("snapshot", "list", name, "--brief")]


@contextlib.contextmanager
def run_commits(uris):
    """Writes each counter to the volumes in turn, each time with a flush."""
    stopped = threading.Event()

    def commit_until_stopped():
        with contextlib.ExitStack() as stack:
            handles = [stack.enter_context(open_export(uri)) for uri in uris]
            counter = 0
            while not stopped.is_set():
                counter += 1
                for handle in handles:
                    handle.pwrite(counter.to_bytes(SECTOR_BYTES, "little"), 0, nbd.CMD_FLAG_FUA)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(commit_until_stopped)
        try:
            yield
        finally:
            stopped.set()
        future.result()


def test_snapshots_of_a_running_guest_are_one_state(cluster):
    uris = []
    for name, agent in zip(NAMES, ("agent0", "agent1")):
        cluster.run_command("volume", "create", name, "--size", "1M")
        uris.append(cluster.run_command("volume", "attach", name, "--agent", agent)["uri"])
    with run_commits(uris):
        for index in range(10):
            rows = cluster.run_command("snapshot", "create", f"log@s{index}", f"data@s{index}")
            assert [(row["volume"], row["name"]) for row in rows] == [
                (name, f"s{index}") for name in NAMES]
    counters = [[read_counter(cluster, f"{name}@s{index}") for name in NAMES]
                for index in range(10)]
    assert all(log - data in (0, 1) for log, data in counters), counters
    assert counters == sorted(counters) and counters[0] < counters[-1]


def test_refused_group_creates_no_snapshot(cluster):
    cluster.attach_new_volume("log", "1M")
    cluster.run_command("volume", "create", "data", "--size", "1M")
    cluster.run_command("snapshot", "create", "data@taken")
    for arguments, message in (
        (["log@taken", "data@taken"], "'data@taken' already exists"),
        (["log@new", "missing@new"], "'missing' does not exist"),
        (["log@new", "log@other"], "more than once"),
        (["log@new", "data"], "VOLUME@NAME"),
    ):
        assert message in cluster.run_refused_command("snapshot", "create", *arguments)
    assert [list_snapshot_names(cluster, name) for name in NAMES] == [[], ["taken"]]
    cluster.run_command("snapshot", "create", "log@new", "data@new")
    assert [list_snapshot_names(cluster, name) for name in NAMES] == [["new"], ["taken", "new"]]
