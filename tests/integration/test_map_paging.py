"""A map of thousands of pages, far above `agent.memory_limit`, through every way to copy it."""

import random

from support.block_io import make_pattern, open_export
from support.dev_cluster import FREQUENT_MAINTENANCE
from support.units import GIB, KIB


def write_blocks(uri, seed, offsets):
    with open_export(uri) as handle:
        for offset in offsets:
            handle.pwrite(make_pattern(seed, offset, KIB), offset)
    return dict.fromkeys(offsets, seed)


def verify_blocks(uri, seeds_by_offset):
    with open_export(uri) as handle:
        for offset, seed in seeds_by_offset.items():
            assert handle.pread(2 * KIB, offset) == make_pattern(seed, offset, KIB) + bytes(KIB)


def test_evicted_map_survives_migration_backup_and_flatten(start_cluster, tmp_path):
    cluster = start_cluster(settings={**FREQUENT_MAINTENANCE, "agent.memory_limit": "1M"})
    offsets = random.Random(1).sample(range(0, 100 * GIB, 2 * KIB), 3000)
    source = cluster.attach_new_volume("volume", "100G")
    first_content = write_blocks(source["uri"], 1, offsets[:2000])
    cluster.run_command("snapshot", "create", "volume@first")
    cluster.run_command("volume", "clone", "volume@first", "clone")
    uri = cluster.run_command(
        "volume", "attach", "volume", "--agent", "agent1", "--migrate-from", source["attachment_id"]
    )["uri"]
    second_content = first_content | write_blocks(uri, 2, offsets[1000:])
    cluster.run_command("snapshot", "create", "volume@second")
    for name, options in (("first", ["--format", "stream"]), ("second", ["--since", "first"])):
        cluster.run_command("volume", "export", f"volume@{name}", tmp_path / name, *options)
        cluster.run_command("volume", "import", tmp_path / name, "restored", "--apply")
    cluster.run_command("snapshot", "delete", "volume@first", "--yes")
    cluster.run_command("volume", "flatten", "clone")
    cluster.cut_all_power()
    cluster.start()

    contents = dict.fromkeys(["volume", "volume@second", "restored"], second_content)
    for name, content in (contents | {"clone": first_content}).items():
        verify_blocks(cluster.run_command("volume", "attach", name)["uri"], content)
    load_count = cluster.get_volume_status("clone")["map_load_count"]
    verify_blocks(cluster.run_command("volume", "attach", "clone")["uri"], first_content)
    assert cluster.get_volume_status("clone")["map_load_count"] > load_count, "no page was evicted"
