"""Data of every released format version opens, and a newer version is refused without damage."""

import json
from pathlib import Path

import pytest

from formats.archive import Archive, kill_daemons, write_sparse_file
from formats.content import read_digest
from formats.envelopes import set_disk_version, set_envelope_version
from formats.etcd_keys import read_keys, replace_keys
from integration.test_monitoring import find_free_address
from support.api_server import ApiServer
from support.block_io import open_export, verify_pattern, write_pattern
from support.mirrors import get_mirror, list_snapshot_names, switch_sites, wait_for_copy
from support.polling import wait_until
from support.units import KIB, MIB

FIXTURE_PATHS = sorted((Path(__file__).parents[1] / "formats").glob("*.tar.xz"))
CURRENT_VERSION = 1
NEWER_VERSION = 1000  # Of every structure.
REFUSAL = f"has format version {NEWER_VERSION}"

only_current_version = pytest.mark.parametrize(
    "archive", FIXTURE_PATHS[1:], ids=lambda path: path.name, indirect=True
)
with_mirrors = pytest.mark.parametrize(
    "archive", FIXTURE_PATHS[5:], ids=lambda path: path.name, indirect=True
)


@pytest.fixture(scope="module", params=FIXTURE_PATHS, ids=lambda path: path.name)
def archive(request):
    return Archive(request.param)


@pytest.fixture
def stopped_cluster(start_cluster, archive):
    cluster = start_cluster(**archive.description["cluster"])
    archive.install(cluster)
    return cluster


def read_volume_digest(cluster, name):
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        return read_digest(handle)


def verify_volumes(cluster, archive, names=None):
    digests = archive.description["digests"]
    for name in names or digests:
        assert read_volume_digest(cluster, name) == digests[name], name


def extract_backup(archive, name, directory):
    (directory / name).write_bytes(archive.files[f"backups/{name}"])
    return directory / name


def set_disk_versions(cluster, magic, version):
    envelope_count = 0
    for path in map(cluster.get_disk_path, cluster.disk_names):
        disk = bytearray(path.read_bytes())
        envelope_count += set_disk_version(disk, magic, version)
        write_sparse_file(path, disk)
    assert envelope_count > 0


def set_file_version(path, magic, version):
    content = bytearray(path.read_bytes())
    assert set_envelope_version(content, magic, version) > 0
    write_sparse_file(path, content)
    return content


def test_fixture_opens_with_its_content(stopped_cluster, archive, tmp_path):
    cluster, description = stopped_cluster, archive.description
    cluster.start()
    resumed = cluster.run_command("volume", "attach", "buffered")
    assert resumed["attachment_id"] == description["attachment_ids"]["buffered"]
    recovered = cluster.run_command("volume", "attach", "lost")
    assert recovered["recovered_attachment_id"] == description["attachment_ids"]["lost"]
    assert recovered["recovered_epoch"] == description["lost_durable_epoch"]
    verify_volumes(cluster, archive)
    assert cluster.get_volume_status("template")["flush_mode"] == "durable"
    assert cluster.run_command("scrub")["repaired_block_count"] == 0

    for name in ["first", "second"]:
        path = extract_backup(archive, name, tmp_path)
        cluster.run_command("volume", "import", path, "restored", "--apply")
    assert read_volume_digest(cluster, "restored") == description["digests"]["template@second"]
    if archive.files["backups/first"][8] == 1:  # This version of the header has no settings.
        assert cluster.get_volume_status("restored")["flush_mode"] == "durable"

    # New records and checkpoints are added to the old ones.
    with open_export(cluster.run_command("volume", "attach", "clone")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    cluster.detach_volume("clone")
    cluster.run_command("volume", "flatten", "clone")
    with open_export(cluster.run_command("volume", "attach", "clone")["uri"]) as handle:
        verify_pattern(handle, 1, MIB)
        handle.trim(MIB, 0)
    verify_volumes(cluster, archive, ["clone", "template@second"])


def test_project_of_the_fixture_keeps_its_limits(start_cluster, archive, tmp_path):
    if "clone@own" not in archive.description["digests"]:
        pytest.skip("this fixture has no project")
    options = archive.description["cluster"]
    settings = options["settings"] | {"api.token_directory": str(tmp_path / "tokens")}
    cluster = start_cluster(**options | {"settings": settings})
    archive.install(cluster)
    cluster.start()
    assert "quota" in cluster.run_refused_command("volume", "resize", "clone", "--size", "33M")
    api = ApiServer(cluster)
    token = api.create_token("tenant", "--access", "read-write", "--project", "tenant")
    path = f"/volumes/{cluster.get_volume_status('clone')['id']}/snapshots"
    try:
        api.start()
        assert api.send_request(token, "POST", path, {"name": "b"})[1]["code"] == "quota_exceeded"
    finally:
        api.stop()


@with_mirrors
def test_standby_of_the_fixture_is_promoted_without_its_partial_transfer(stopped_cluster, archive):
    cluster, mirrors = stopped_cluster, archive.description["mirrors"]
    digests = mirrors["standby_digests"]
    cluster.start()
    status = get_mirror(cluster, "standby-os")
    assert (status["volumes"], status["role"]) == (list(digests), "standby")
    assert (status["site"], status["interval_seconds"]) == ("remote", 1)
    assert "standby" in cluster.run_refused_command("volume", "attach", "standby-os", "--force")
    cluster.run_command("mirror", "promote", "standby-os", "--force", "--yes")
    for name, digest in digests.items():
        assert read_volume_digest(cluster, name) == digest
        assert read_volume_digest(cluster, f"{name}@{mirrors['restore_point']}") == digest


@with_mirrors
def test_primary_of_the_fixture_reaches_its_site(stopped_cluster, archive, start_cluster, tmp_path):
    cluster, mirrors = stopped_cluster, archive.description["mirrors"]
    site_path = cluster.directory / "site-remote.json"
    site_path.touch(0o600)
    site_path.write_bytes(archive.files["sites/site-remote.json"])
    assert cluster.run_command("site", "list") == [mirrors["site"]]
    remote = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    address, remote_address = find_free_address(), find_free_address()
    cluster.run_command("site", "set", "remote", "--address", remote_address,
                        "--listen", address, "--advertise", address)
    token_path = tmp_path / "token"
    token_path.touch(0o600)
    token_path.write_text(mirrors["token"])
    remote.run_command("site", "add", "remote", "--token-file", token_path,
                       "--address", address, "--listen", remote_address)
    cluster.start()
    wait_for_copy(cluster, "sent")
    switch_sites(cluster, remote, "sent")
    assert read_volume_digest(remote, "sent") == archive.description["digests"]["sent"]


@with_mirrors
def test_interrupted_snapshot_group_of_the_fixture_is_deleted(stopped_cluster):
    cluster = stopped_cluster
    cluster.inject_faults("restart", [*cluster.server_names, *cluster.agent_names])
    assert "group" in list_snapshot_names(cluster, "template")
    cluster.start()
    wait_until(lambda: not any("/snapshot_groups/" in key for key in read_keys(cluster)[0]),
               "the record is resolved")
    assert list_snapshot_names(cluster, "template") == ["first", "second"]


def test_last_writes_of_the_fixture_are_only_in_the_write_buffer(stopped_cluster, archive):
    next(stopped_cluster.get_local_buffer_directory().iterdir()).unlink()
    stopped_cluster.start()
    digest = read_volume_digest(stopped_cluster, "buffered")
    assert digest == archive.description["digest_without_buffer"]
    assert digest != archive.description["digests"]["buffered"]


@pytest.mark.parametrize("source", ["backup", "labels"])
def test_metadata_of_the_fixture_is_recovered(stopped_cluster, archive, tmp_path, source):
    cluster = stopped_cluster
    replace_keys(cluster, {})
    cluster.inject_faults("restart", cluster.server_names)
    if source == "backup":
        command = ["restore", extract_backup(archive, "metadata", tmp_path)]
    else:
        command = ["rebuild"]
    report = cluster.run_command("metadata", *command, "--yes")
    volume_names = {name for name in archive.description["digests"] if "@" not in name}
    volume_names |= set(archive.description.get("mirrors", {}).get("standby_digests", {}))
    assert set(report["restored_volumes"]) == volume_names
    cluster.start()
    verify_volumes(cluster, archive, ["buffered", "clone"])


@only_current_version
def test_server_leaves_a_newer_disk_unchanged(stopped_cluster):
    cluster = stopped_cluster
    paths = [cluster.get_disk_path(f"server0/disk{index}") for index in range(2)]
    for magic, name in [(b"FJNL", "journal"), (b"FDSK", "superblock")]:
        set_disk_versions(cluster, magic, NEWER_VERSION)
        contents = [path.read_bytes() for path in paths]
        message = cluster.run_refused_command("dev", "fault", "restart", "server0")
        assert any(name in line and REFUSAL in line for line in message.splitlines()), message
        is_unchanged = [path.read_bytes() for path in paths] == contents
        assert is_unchanged


@only_current_version
@pytest.mark.parametrize("magic, structure, names", [
    (b"FROT", "checkpoint root", ["buffered", "template", "template@first"]),
    (b"FDIR", "checkpoint directory", ["buffered", "clone", "template@first"]),
    (b"FIDX", "checkpoint directory index", ["sparse"]),
    (b"FMAP", "block map page", ["buffered", "template"]),
    (b"FENT", "log entry", ["buffered", "lost"]),
])
def test_attach_refuses_a_newer_structure(stopped_cluster, archive, magic, structure, names):
    cluster = stopped_cluster
    set_disk_versions(cluster, magic, NEWER_VERSION)
    cluster.start()
    for name in names:
        assert f"{structure} {REFUSAL}" in cluster.run_refused_command("volume", "attach", name)
    kill_daemons(cluster)
    set_disk_versions(cluster, magic, CURRENT_VERSION)
    cluster.start()
    verify_volumes(cluster, archive, names)


@only_current_version
def test_agent_keeps_a_newer_write_buffer(stopped_cluster, archive):
    cluster = stopped_cluster
    path = next(cluster.get_local_buffer_directory().iterdir())
    content = set_file_version(path, b"FBUF", NEWER_VERSION)
    cluster.start()
    assert f"write buffer {REFUSAL}" in cluster.run_refused_command("volume", "attach", "buffered")
    cluster.inject_fault("kill", "agent0")
    is_unchanged = path.read_bytes() == content
    assert is_unchanged
    set_file_version(path, b"FBUF", CURRENT_VERSION)
    cluster.start()
    verify_volumes(cluster, archive, ["buffered"])


@only_current_version
def test_newer_record_is_neither_changed_nor_taken_for_a_deletion(stopped_cluster, archive):
    cluster = stopped_cluster
    values, _ = read_keys(cluster)
    key = next(key for key in values if key.endswith("/volumes/template"))
    original_value = values[key]
    newer_value = json.dumps(json.loads(original_value) | {"format": NEWER_VERSION})
    replace_keys(cluster, values | {key: newer_value})
    cluster.inject_faults("restart", [*cluster.server_names, "controller0"])
    controller_log_path = cluster.directory / "logs/controller0.log"
    wait_until(lambda: "keeps volume" in controller_log_path.read_text(), "an audit has run")
    assert REFUSAL in controller_log_path.read_text()
    for command in [
        ["volume", "delete", "template", "--yes"],
        ["volume", "create", "template", "--size", 512 * KIB],
        ["volume", "resize", "template", "--size", "1G"],
        ["metadata", "rebuild", "--yes"],
        ["server", "ok-to-stop", cluster.server_names[0]],
        ["disk", "replace", cluster.disk_names[0], "--yes"],
        ["disk", "drain", cluster.disk_names[0], "--wait"],
    ]:
        assert REFUSAL in cluster.run_refused_command(*command)
    assert cluster.run_command("df")["used_bytes"] > 0
    assert not cluster.run_command("disk", "drain", cluster.disk_names[0], "--cancel")["draining"]
    cluster.run_command("scrub", "clone")
    states = {volume["name"]: volume["state"] for volume in cluster.run_command("volume", "list")}
    assert (states["template"], states["clone"]) == ("unreadable", "detached")
    kill_daemons(cluster)
    values, _ = read_keys(cluster)
    assert values[key] == newer_value
    replace_keys(cluster, values | {key: original_value})
    cluster.start()
    verify_volumes(cluster, archive, ["template", "clone"])


@only_current_version
def test_newer_backups_are_refused(stopped_cluster, archive, tmp_path):
    cluster = stopped_cluster
    cluster.start()
    path = extract_backup(archive, "metadata", tmp_path)
    content = set_file_version(path, b"FMBK", NEWER_VERSION)
    assert REFUSAL in cluster.run_refused_command("metadata", "restore", path, "--yes")
    cluster.run_refused_command("metadata", "backup", path)
    assert path.read_bytes() == content

    path = extract_backup(archive, "first", tmp_path)
    cluster.run_command("volume", "import", path, "restored", "--apply")
    for magic in [b"FBAK", b"FCHK"]:
        path = extract_backup(archive, "second", tmp_path)
        set_file_version(path, magic, NEWER_VERSION)
        message = cluster.run_refused_command("volume", "import", path, "restored", "--apply")
        assert REFUSAL in message
    digests = archive.description["digests"]
    assert read_volume_digest(cluster, "restored") == digests["template@first"]
