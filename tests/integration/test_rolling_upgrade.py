"""The upgrade procedure of docs/operations.md, under load.

FIRN_PREVIOUS_BINARY names the build to upgrade from. The default is a copy of the build under test
with another build id, which exercises the procedure but no difference between releases.
"""

import contextlib
import os
import re
from pathlib import Path

import pytest

from support.block_io import run_tool
from support.command_line import get_binary_path
from support.polling import wait_until
from support.qemu_load import QemuLoad
from support.rpc_frames import accepts_rpc_version_1
from support.units import MIB


def get_version(binary_path):
    return run_tool(binary_path, "--version").split()[1]


@pytest.fixture
def previous_binary(tmp_path):
    if "FIRN_PREVIOUS_BINARY" in os.environ:
        yield Path(os.environ["FIRN_PREVIOUS_BINARY"])
        return
    notes = run_tool("readelf", "--notes", get_binary_path())
    build_id = bytes.fromhex(re.search(r"Build ID: (\w+)", notes).group(1))
    other_id = bytes(byte ^ 0xFF for byte in build_id)
    path = tmp_path / "firn"
    path.write_bytes(get_binary_path().read_bytes().replace(build_id, other_id))
    path.chmod(0o755)
    yield path
    path.unlink()


def list_versions(cluster):
    daemons = cluster.run_command("versions")["daemons"]
    return {daemon["name"]: daemon["version"] for daemon in daemons}


@pytest.mark.parametrize("server_count, settings", [
    (3, {}), (4, {}), (3, {"cluster.tls": "true", "agent.replication": "relay"})])
def test_rolling_upgrade_under_load(previous_binary, start_cluster, monkeypatch, server_count,
                                    settings):
    old_version, new_version = get_version(previous_binary), get_version(get_binary_path())
    assert old_version != new_version
    with monkeypatch.context() as patch:
        patch.setenv("FIRN_BINARY", str(previous_binary))
        cluster = start_cluster(server_count=server_count, settings=settings)
    names = ["controller0", *cluster.server_names, *cluster.agent_names]
    expected_versions = dict.fromkeys(names, old_version)

    with contextlib.ExitStack() as stack:
        loads = []
        for agent, flush_mode in zip(cluster.agent_names, ["fast", "durable"]):
            options = ["--size", "16M", "--flush-mode", flush_mode]
            cluster.run_command("volume", "create", agent, *options)
            uri = cluster.run_command("volume", "attach", agent, "--agent", agent)["uri"]
            loads.append(stack.enter_context(QemuLoad(uri, 16 * MIB)))

        def wait_for_loads():
            for load in loads:
                load.wait_for_progress()

        for name in names:
            assert list_versions(cluster) == expected_versions
            is_server = name in cluster.server_names
            if is_server:
                cluster.run_command("server", "maintenance", "enter", name, "--wait", "100s")
            cluster.terminate_process(name)
            if name not in cluster.agent_names:
                wait_for_loads()
            cluster.inject_fault("restart", name)
            if is_server:
                cluster.run_command("server", "maintenance", "exit", name)
            wait_for_loads()
            expected_versions[name] = new_version

    assert list_versions(cluster) == dict.fromkeys(names, new_version)
    cluster.wait_for_redundancy()
    wait_until(lambda: not any(accepts_rpc_version_1(cluster, name) for name in names),
               "every daemon refuses RPC protocol version 1")
    assert cluster.run_command("versions")["rpc_version_min"] == 2
