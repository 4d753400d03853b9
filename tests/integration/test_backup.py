"""Full and incremental backups: changed ranges, the dirty bitmap, streams and their faults."""

import json
import random

import nbd
import pytest

from support.block_io import make_pattern, open_export, run_tool
from support.images import export_and_compare, start_piped_command
from support.polling import wait_until
from support.units import KIB, MIB

VOLUME_BYTES = 160 * MIB


class Source:
    """An attached volume and a model of its content."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory
        self.uri = cluster.attach_new_volume("source", VOLUME_BYTES)["uri"]
        self.content = bytearray(VOLUME_BYTES)
        self.snapshots = {}

    def create_snapshot(self, name, changes):
        """First applies `changes`, each of which is (offset, size, allocated)."""
        with open_export(self.uri) as handle:
            for offset, size, allocated in changes:
                data = make_pattern(len(self.snapshots), offset, size) if allocated else bytes(size)
                self.content[offset:offset + size] = data
                if allocated:
                    handle.pwrite(data, offset)
                else:
                    handle.trim(size, offset)
        self.cluster.run_command("snapshot", "create", f"source@{name}")
        self.snapshots[name] = bytes(self.content)

    def export_backup(self, name, base_name=None):
        path = self.directory / f"{name}-{base_name}.backup"
        options = ["--since", base_name] if base_name else ["--format", "stream"]
        self.cluster.run_command("volume", "export", f"source@{name}", path, *options)
        return path


@pytest.fixture
def source(cluster, tmp_path):
    return Source(cluster, tmp_path)


def draw_changes(seed, count):
    generator = random.Random(seed)
    return [
        (512 * generator.randrange((VOLUME_BYTES - MIB) // 512), 512 * generator.randint(1, 512),
         generator.random() < 0.7)
        for _ in range(count)
    ]


def apply_backup(cluster, path, *options):
    return cluster.run_command("volume", "import", path, "restored", "--apply", *options)


def refuse_backup(cluster, path):
    return cluster.run_refused_command("volume", "import", path, "restored", "--apply")


def test_diff_and_dirty_bitmap_list_exactly_the_changes(cluster, source):
    source.create_snapshot("first", [(0, 8 * MIB, True)])
    changes = [
        (512, 512, True), (MIB, MIB, False), (2 * MIB, 4 * KIB, True),
        (63 * MIB, 2 * MIB, True), (VOLUME_BYTES - KIB, KIB, True),
    ]
    source.create_snapshot("second", changes)
    source.create_snapshot("third", [(0, 4 * MIB, True)])
    diff = cluster.run_command("snapshot", "diff", "source@second", "--since", "first")
    assert [tuple(item.values()) for item in diff["ranges"]] == changes
    assert (diff["data_bytes"], diff["zeroed_bytes"]) == (2 * MIB + 5 * KIB + 512, MIB)
    assert not cluster.run_command("snapshot", "diff", "source@first", "--since", "first")["ranges"]
    assert "source@none" in cluster.run_refused_command(
        "snapshot", "diff", "source@first", "--since", "none")

    attachment = cluster.run_command("volume", "attach", "source@second", "--since", "first")
    uri, context = attachment["uri"], "qemu:dirty-bitmap:first"
    dirty_ranges = [(512, 512), (MIB, MIB + 4 * KIB), *(change[:2] for change in changes[3:])]
    description = json.loads(run_tool("nbdinfo", "--json", "--no-content", uri))
    assert description["exports"][0]["contexts"] == ["base:allocation", context]
    extents = json.loads(run_tool("nbdinfo", "--json", f"--map={context}", uri))
    assert [(item["offset"], item["length"]) for item in extents if item["type"]] == dirty_ranges
    extents = json.loads(run_tool(
        "qemu-img", "map", "--output=json", "--image-opts",
        f"driver=nbd,server.type=unix,server.path={attachment['socket_path']},"
        f"export={attachment['export_name']},x-dirty-bitmap={context}",
    ))
    assert [(item["start"], item["length"]) for item in extents if not item["data"]] == dirty_ranges

    handle, replies = nbd.NBD(), {}
    handle.add_meta_context("base:allocation")
    handle.add_meta_context(context)
    handle.connect_uri(uri)
    handle.block_status(
        2 * MIB, MIB, lambda name, _offset, entries, _error: replies.update({name: entries}))
    handle.shutdown()
    assert replies == {
        "base:allocation": [MIB, 3, MIB, 0], context: [MIB + 4 * KIB, 1, MIB - 4 * KIB, 0]}


def test_chain_of_backups_restores_every_snapshot(cluster, source):
    source.create_snapshot("first", [(0, 24 * MIB, True), *draw_changes(1, 200)])
    source.create_snapshot("second", draw_changes(2, 200))
    cluster.run_command("volume", "resize", "source", "--size", VOLUME_BYTES + 8 * MIB)
    source.content += bytes(8 * MIB)
    source.create_snapshot("third", [(VOLUME_BYTES, MIB, True), (0, 64 * MIB, False)])
    full, second, third = (
        source.export_backup(*names) for names in (["first"], ["second", "first"],
                                                   ["third", "second"]))
    assert third.stat().st_size < MIB + 64 * KIB
    export_and_compare(cluster, "source@second", source.snapshots["second"])

    assert "does not exist" in refuse_backup(cluster, second)
    assert "--apply" in cluster.run_refused_command("volume", "import", full, "restored")
    apply_backup(cluster, full)
    export_and_compare(cluster, "restored", source.snapshots["first"])
    assert "last restored to" in refuse_backup(cluster, third)
    # Reading the volume and taking a snapshot of it keep the base.
    with open_export(cluster.run_command("volume", "attach", "restored")["uri"]) as handle:
        handle.pread(512, 0)
        handle.flush()
    assert "is attached" in refuse_backup(cluster, second)
    cluster.detach_volume("restored")
    cluster.run_command("snapshot", "create", "restored@first")
    for name, path in (("second", second), ("third", third), ("third", third)):
        apply_backup(cluster, path)
        export_and_compare(cluster, "restored", source.snapshots[name])


@pytest.mark.parametrize("change", ["write", "trim", "write_and_crash", "rollback"])
def test_changed_destination_is_refused(cluster, source, change):
    source.create_snapshot("first", [(0, MIB, True)])
    source.create_snapshot("second", [(MIB, MIB, True)])
    source.create_snapshot("third", [(2 * MIB, MIB, True)])
    apply_backup(cluster, source.export_backup("first"))
    cluster.run_command("snapshot", "create", "restored@first")
    second = source.export_backup("second", "first")
    apply_backup(cluster, second)
    if change == "rollback":
        cluster.run_command("snapshot", "rollback", "restored@first", "--yes")
    else:
        with open_export(cluster.run_command("volume", "attach", "restored")["uri"]) as handle:
            handle.trim(512, 0) if change == "trim" else handle.pwrite(b"x" * 512, 0)
        if change == "write_and_crash":
            cluster.inject_fault("restart", "agent0")
            cluster.run_command("volume", "sync", "restored")
        cluster.detach_volume("restored")
    assert "--assume-base" in refuse_backup(cluster, source.export_backup("third", "second"))
    cluster.run_command("snapshot", "rollback", "restored@first", "--yes")
    apply_backup(cluster, second, "--assume-base", "--yes")
    export_and_compare(cluster, "restored", source.snapshots["second"])


def test_damaged_backup_leaves_the_base(cluster, source, tmp_path):
    source.create_snapshot("first", [(0, MIB, True)])
    source.create_snapshot("second", [(0, 12 * MIB, True)])
    apply_backup(cluster, source.export_backup("first"))
    backup = source.export_backup("second", "first")
    stream = backup.read_bytes()
    flipped = stream[:9 * MIB] + bytes([stream[9 * MIB] ^ 1]) + stream[9 * MIB + 1:]
    for expected_text, damaged in (
        ("checksum mismatch", flipped), ("truncated", stream[:-1]), ("follows", stream * 2),
    ):
        (tmp_path / "damaged").write_bytes(damaged)
        assert expected_text in refuse_backup(cluster, tmp_path / "damaged")
    export_and_compare(cluster, "restored", source.snapshots["first"])

    with start_piped_command(cluster, "volume", "import", "-", "restored", "--apply") as process:
        assert b"checksum mismatch" in process.communicate(flipped)[1]
    export_and_compare(cluster, "restored", source.snapshots["first"])
    apply_backup(cluster, backup)
    export_and_compare(cluster, "restored", source.snapshots["second"])


def test_backup_restores_after_crashes_during_export_and_apply(cluster, source):
    source.create_snapshot("first", [(offset, 8 * MIB, True) for offset in (0, 80 * MIB)])
    source.create_snapshot("second", [
        *((offset * MIB, 8 * MIB, True) for offset in range(4, 76, 8)), *draw_changes(3, 100)])
    apply_backup(cluster, source.export_backup("first"))
    with start_piped_command(
        cluster, "volume", "export", "source@second", "-", "--since", "first"
    ) as process:
        stream = process.stdout.read(MIB)
        source.create_snapshot("third", draw_changes(4, 100))
        cluster.inject_fault("power-loss", "agent0")
        cluster.inject_fault("restart", "agent0")
        cluster.inject_fault("power-loss", "server2")
        stream += process.stdout.read()
    assert process.returncode == 0
    cluster.start()

    # The import cannot finish before the power loss.
    cluster.inject_faults("throttle", cluster.disk_names, "--megabytes-per-second", 1)
    with start_piped_command(cluster, "volume", "import", "-", "restored", "--apply") as process:
        process.stdin.write(stream)
        process.stdin.close()
        wait_until(lambda: (cluster.get_volume_status("restored")["written_bytes"] or 0) > 8 * MIB,
                   "the import has written")
        cluster.cut_all_power()
        process.kill()
    cluster.start()
    assert "incomplete import" in cluster.run_refused_command(
        "volume", "attach", "restored", "--force")
    cluster.run_refused_command("snapshot", "create", "restored@partial")
    assert "another image" in refuse_backup(cluster, source.export_backup("third", "first"))
    with start_piped_command(
        cluster, "volume", "import", "-", "restored", "--apply", "--agent", "agent1"
    ) as process:
        message = process.communicate(stream)[1]
    assert process.returncode == 0, message
    cluster.cut_all_power()
    cluster.start()
    export_and_compare(cluster, "restored", source.snapshots["second"])


def get_settings(cluster, name):
    status = cluster.get_volume_status(name)
    return status["flush_mode"], status["iops_limit"]


def test_restores_and_clones_keep_the_flush_mode_and_rate_limits(cluster, source):
    source.create_snapshot("first", [(0, MIB, True)])
    apply_backup(cluster, source.export_backup("first"))
    assert get_settings(cluster, "restored")[0] == "fast"

    cluster.run_command("volume", "set", "source", "--flush-mode", "durable", "--iops-limit", 900)
    source.create_snapshot("second", [(0, KIB, True)])
    apply_backup(cluster, source.export_backup("second", "first"))
    path = source.export_backup("second")
    cluster.run_command("volume", "import", path, "full", "--apply")
    cluster.run_command("volume", "clone", "source@second", "clone")
    for name in ["restored", "full", "clone"]:
        assert get_settings(cluster, name) == ("durable", 900)
    cluster.run_command("volume", "import", path, "overridden", "--apply", "--flush-mode", "fast")
    assert get_settings(cluster, "overridden") == ("fast", 900)

    cluster.run_command("volume", "set", "source", "--flush-mode", "fast", "--iops-limit", 0)
    source.create_snapshot("third", [(0, KIB, True)])
    apply_backup(cluster, source.export_backup("third", "second"))
    assert get_settings(cluster, "restored") == ("durable", 900)
