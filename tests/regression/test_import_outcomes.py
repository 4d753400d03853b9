"""An import reports what a loss of etcd could revert, and its errors advise no loss of data."""

import base64
import os
import re
import subprocess

import pytest

from support.command_line import CommandLine, get_binary_path
from support.units import MIB


def has_sent_text(etcd_gate, field, text):
    """Returns whether the `key` or a `value` of a forwarded request contains `text`."""
    return any(text in base64.b64decode(encoded) for request in list(etcd_gate.json_requests)
               for encoded in re.findall(rb'"%s":"([^"]+)"' % field, request))


@pytest.mark.parametrize("command", ["import", "salvage"])
def test_copy_fails_if_its_label_is_not_stored(small_cluster, etcd_gate, tmp_path, command):
    """N1315."""
    image_path = tmp_path / "image"
    image_path.write_bytes(b"i" * MIB)
    small_cluster.run_command("volume", "import", image_path, "source")
    etcd_gate.is_unreachable = lambda: has_sent_text(etcd_gate, b"value", b'"complete":true')
    assert "could revert it" in CommandLine(etcd_gate.config_path).run_refused_command(
        "volume", command, image_path if command == "import" else "source", "data")
    assert small_cluster.get_volume_status("data")["state"] == "detached"


def test_snapshot_deletion_fails_if_its_label_is_not_stored(small_cluster, etcd_gate):
    """N1315."""
    small_cluster.run_command("volume", "create", "data", "--size", MIB)
    small_cluster.run_command("snapshot", "create", "data@first")
    # The command reads the leader's address directly before it sends the deletion.
    etcd_gate.is_unreachable = lambda: has_sent_text(etcd_gate, b"key", b"/controller")
    assert "could revert it" in CommandLine(etcd_gate.config_path).run_refused_command(
        "snapshot", "delete", "data@first", "--yes")
    assert small_cluster.run_command("snapshot", "list", "data", "--brief") == []


def test_failed_replacement_advises_its_rollback(small_cluster):
    """N1316."""
    cluster = small_cluster

    def import_truncated_pipe(name):
        process = subprocess.run(
            [get_binary_path(), "volume", "import", "-", name, "--size=16M", "--replace", "--yes"],
            env=os.environ | {"FIRN_CONFIG": str(cluster.config_path)},
            input=b"i" * 9 * MIB, capture_output=True, check=False)
        assert process.returncode == 1
        return process.stderr.decode().splitlines()[-1]

    assert "delete the volume" in import_truncated_pipe("new")
    cluster.run_command("volume", "create", "data", "--size", 16 * MIB)
    errors = [import_truncated_pipe("data"), import_truncated_pipe("data"),
              cluster.run_refused_command("volume", "attach", "data")]
    [snapshot] = cluster.run_command("snapshot", "list", "data", "--brief")
    assert f"firn snapshot rollback data@{snapshot['name']}" in errors[0]
    for error in errors:
        assert "firn snapshot rollback" in error and "delete the volume" not in error


def test_replacement_takes_the_limits_of_a_full_backup(small_cluster, tmp_path):
    """N1341."""
    cluster = small_cluster
    for name, iops_limit in [("limited", 900), ("unlimited", 0), ("data", 100)]:
        cluster.run_command("volume", "create", name, "--size", MIB, "--iops-limit", iops_limit)
    for name in ["limited", "unlimited"]:
        cluster.run_command("volume", "export", name, tmp_path / name, "--format", "stream")
        cluster.run_command(
            "volume", "import", tmp_path / name, "data", "--apply", "--replace", "--yes")
        assert cluster.get_volume_status("data")["iops_limit"] == 900
