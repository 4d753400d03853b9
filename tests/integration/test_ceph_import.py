"""Imports of what a real `rbd` has written, and imports over an existing volume."""

import hashlib
import json
import os
import tarfile

import pytest

from integration.test_metadata_recovery import replace_etcd
from support.block_io import make_pattern, open_export, write_pattern
from support.command_line import REPOSITORY_DIRECTORY
from support.images import export_and_compare, start_piped_command
from support.units import KIB, MIB


@pytest.fixture
def rbd_files(tmp_path):
    """formats/generate_rbd_diffs.py describes them."""
    with tarfile.open(REPOSITORY_DIRECTORY / "tests/formats/rbd/diffs.tar.xz") as archive:
        archive.extractall(tmp_path)
    return tmp_path


@pytest.fixture
def set_rbd_state(rbd_files, monkeypatch):
    """Puts support/fake_rbd.py into PATH, and returns a function that changes its image."""
    (rbd_files / "rbd").symlink_to(REPOSITORY_DIRECTORY / "tests/support/fake_rbd.py")
    monkeypatch.setenv("PATH", f"{rbd_files}:{os.environ['PATH']}")
    monkeypatch.setenv("FAKE_RBD_STATE", str(rbd_files / "state.json"))

    def set_state(**changes):
        state = {"prefix": "rbd_data.1", "snapshots": {"a": 4, "b c": 5, "d": 6}}
        (rbd_files / "state.json").write_text(json.dumps(state | changes))

    set_state()
    return set_state


def get_verify_arguments(volume_name, raw_path):
    content = raw_path.read_bytes()
    digest = hashlib.sha256(content).hexdigest()
    return ("volume", "verify", volume_name, "--sha256", f"{digest}  -", "--size", len(content))


def import_from_pipe(cluster, content, *arguments):
    with start_piped_command(cluster, "volume", "import", "-", *arguments) as process:
        _, message = process.communicate(content)
    return process.returncode, message.decode()


def test_chain_of_rbd_diffs_reproduces_each_state_of_the_image(cluster, rbd_files):
    def apply_diff(name, volume_name, *options):
        content = (rbd_files / f"{name}.diff").read_bytes()
        status, message = import_from_pipe(cluster, content, volume_name, "--apply", *options)
        assert status == 0, message
        cluster.run_command(*get_verify_arguments(volume_name, rbd_files / f"{name}.raw"))
        size = cluster.get_volume_status(volume_name)["size_bytes"]
        expected_content = (rbd_files / f"{name}.raw").read_bytes().ljust(size, b"\0")
        export_and_compare(cluster, volume_name, expected_content)

    def refuse_diff(name):
        return cluster.run_refused_command("volume", "import", rbd_files / f"{name}.diff", "plain",
                                           "--apply")

    for name in ("full.diff", "format-2.export"):
        assert "--apply" in cluster.run_refused_command("volume", "import", rbd_files / name, "raw")
    assert "apply the full backup first" in refuse_diff("grown")
    apply_diff("full", "plain")
    assert cluster.get_volume_status("plain")["live_bytes"] == 208 * KIB
    assert "already exists" in refuse_diff("clone")  # Its snapshot has the same name.
    assert "was last restored to" in refuse_diff("whole-object")

    truncated = (rbd_files / "grown.diff").read_bytes()[:-1]
    assert "truncated" in import_from_pipe(cluster, truncated, "plain", "--apply")[1]
    export_and_compare(cluster, "plain", (rbd_files / "full.raw").read_bytes())
    apply_diff("grown", "plain")
    message = refuse_diff("unaligned")
    assert "--whole-object" in message and "nothing was changed" in message
    apply_diff("whole-object", "plain")
    assert "cannot shrink" in refuse_diff("shrunk-head")
    apply_diff("shrunk-head", "plain", "--replace", "--yes")

    apply_diff("clone", "clone")
    cluster.run_command("volume", "import", rbd_files / "striped.raw", "striped")
    apply_diff("striped-changed", "striped", "--assume-base", "--yes")


def test_completed_round_can_be_repeated_only_with_the_same_content(cluster, rbd_files):
    for name in ("full", "grown"):
        content = bytearray((rbd_files / f"{name}.diff").read_bytes())
        for _ in range(2):
            status, message = import_from_pipe(cluster, content, "plain", "--apply")
            assert status == 0, message
        assert "already holds" in message
        content[content.rindex(max(set(content) - {0}, key=content.count))] ^= 1
        status, message = import_from_pipe(cluster, content, "plain", "--apply")
        assert status == 1 and ("already exists" in message or "was last restored to" in message)
        cluster.run_command(*get_verify_arguments("plain", rbd_files / f"{name}.raw"))
        export_and_compare(cluster, "plain", (rbd_files / f"{name}.raw").read_bytes())


@pytest.mark.parametrize("damaged_name", [None, "full", "grown"])
def test_supplied_diffs_are_unusable_until_the_digest_matches(cluster, rbd_files, damaged_name):
    for name in ("full", "grown"):
        content = bytearray((rbd_files / f"{name}.diff").read_bytes())
        content[-100] ^= name == damaged_name
        status, message = import_from_pipe(cluster, content, "plain", "--apply")
        assert status == 0, message
        for command in (["volume", "attach", "plain"], ["volume", "attach", "plain", "--force"],
                        ["snapshot", "create", "plain@copy"],
                        ["volume", "export", "plain", rbd_files / "exported"]):
            assert "firn volume verify" in cluster.run_refused_command(*command)
    for raw_name in ("full", "grown") if damaged_name else ("full",):
        assert "differs from its source" in cluster.run_refused_command(
            *get_verify_arguments("plain", rbd_files / f"{raw_name}.raw"))
    assert cluster.get_volume_status("plain")["unverified"]
    if damaged_name:
        assert "--yes" in cluster.run_refused_command("volume", "verify", "plain", "--waive")
        cluster.run_command("volume", "verify", "plain", "--waive", "--yes")
    else:
        for _ in range(2):
            cluster.run_command(*get_verify_arguments("plain", rbd_files / "grown.raw"))
    cluster.run_command("volume", "attach", "plain")


def test_rebuild_keeps_whether_an_import_is_verified(cluster, rbd_files):
    for name in ("verified", "unverified"):
        cluster.run_command("volume", "import", rbd_files / "full.diff", name, "--apply")
    cluster.run_command(*get_verify_arguments("verified", rbd_files / "full.raw"))
    cluster.inject_faults("kill", cluster.agent_names)
    replace_etcd(cluster, cluster.server_names)
    cluster.run_command("metadata", "rebuild", "--yes")
    cluster.start()
    export_and_compare(cluster, "verified", (rbd_files / "full.raw").read_bytes())
    assert "unverified" in cluster.run_refused_command("volume", "attach", "unverified")
    cluster.run_command(*get_verify_arguments("unverified", rbd_files / "full.raw"))


def test_rbd_import_continues_only_the_same_image(cluster, rbd_files, set_rbd_state):
    def get_arguments(snapshot_name, *options):
        return ("volume", "import", f"pool/plain@{snapshot_name}", "plain", "--rbd", *options)

    for data_bytes in (208 * KIB, 0):
        assert cluster.run_command(*get_arguments("a"))["data_bytes"] <= data_bytes
    for expected_text, state in (
        ("of no snapshot", {"prefix": "rbd_data.2"}),
        ("of no snapshot", {"snapshots": {"a": 7, "b c": 8}}),
        ("exit status 5", {"exit_status": 5}),
        ("during the export", {"after_export": {"prefix": "rbd_data.2"}}),
        ("during the export", {"after_export": {"snapshots": {"a": 7, "b c": 5}}}),
        ("during the export", {"after_export": {"snapshots": {"a": 4, "b c": 7}}}),
    ):
        set_rbd_state(**state)
        assert expected_text in cluster.run_refused_command(*get_arguments("b c"))
        export_and_compare(cluster, "plain", (rbd_files / "full.raw").read_bytes())
    set_rbd_state(prefix="rbd_data.2")
    assert "last restored to" in cluster.run_refused_command(*get_arguments("b c", "--since", "a"))
    set_rbd_state()
    # A supplied diff with the right names proves nothing about its image.
    assert "last restored to" in cluster.run_refused_command(
        "volume", "import", rbd_files / "grown.diff", "plain", "--apply")
    cluster.run_command(*get_arguments("b c"))
    export_and_compare(cluster, "plain", (rbd_files / "grown.raw").read_bytes())
    assert "--whole-object" in cluster.run_refused_command(*get_arguments("d"))
    cluster.run_command(*get_arguments("d", "--whole-object"))
    export_and_compare(cluster, "plain", (rbd_files / "whole-object.raw").read_bytes())


def test_rbd_import_that_fails_is_completed_by_its_repetition(cluster, rbd_files, set_rbd_state):
    for specification, expected_text in (("pool/plain", "POOL/IMAGE@SNAPSHOT"),
                                         ("pool/plain@missing", "does not exist"),
                                         ("pool/missing@a", "exit status 2")):
        assert expected_text in cluster.run_refused_command(
            "volume", "import", specification, "plain", "--rbd")
    arguments = ("volume", "import", "pool/plain@a", "plain", "--rbd")
    set_rbd_state(exit_status=5)
    assert "exit status 5" in cluster.run_refused_command(*arguments)
    for command in (["attach", "plain"], ["verify", "plain", "--waive", "--yes"]):
        assert "incomplete import" in cluster.run_refused_command("volume", *command)
    set_rbd_state()
    cluster.run_command(*arguments)
    export_and_compare(cluster, "plain", (rbd_files / "full.raw").read_bytes())


def test_replace_keeps_a_way_back_to_the_previous_content(cluster, tmp_path):
    with open_export(cluster.attach_new_volume("volume", "4M")["uri"]) as handle:
        write_pattern(handle, 1, MIB, start=MIB)
        cluster.run_command("snapshot", "create", "volume@backup")
        write_pattern(handle, 2, 4 * MIB)
    path = tmp_path / "backup"
    cluster.run_command("volume", "export", "volume@backup", path, "--format", "stream")
    arguments = ("volume", "import", path, "volume", "--apply", "--replace")
    assert "is attached" in cluster.run_refused_command(*arguments, "--yes")
    cluster.detach_volume("volume")
    volume_id = cluster.run_command("volume", "resize", "volume", "--size", "6M")["id"]
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        write_pattern(handle, 2, MIB, start=4 * MIB)
    cluster.detach_volume("volume")
    previous_content = b"".join(make_pattern(2, index * MIB) for index in range(5)) + bytes(MIB)
    assert "--yes" in cluster.run_refused_command(*arguments)

    truncated = path.read_bytes()[:-1]
    assert import_from_pipe(cluster, truncated, *arguments[3:], "--yes")[0] == 1
    assert "incomplete import" in cluster.run_refused_command("volume", "attach", "volume")
    name = cluster.run_command("snapshot", "list", "volume")[-1]["name"]
    cluster.run_command("snapshot", "rollback", f"volume@{name}", "--yes")
    export_and_compare(cluster, "volume", previous_content)

    snapshot_name = cluster.run_command(*arguments, "--yes")["previous_snapshot"]
    export_and_compare(cluster, "volume", bytes(MIB) + make_pattern(1, MIB) + bytes(4 * MIB))
    export_and_compare(cluster, snapshot_name, previous_content)
    assert cluster.get_volume_status("volume")["id"] == volume_id
