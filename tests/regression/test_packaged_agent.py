"""The units and users of the package."""

import ctypes
import os
import re
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.block_io import open_export, run_tool, write_pattern
from support.installed_cluster import InstalledCluster
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import MIB

CLONE_NEWNS = 0x20000


@pytest.fixture
def host():
    with tempfile.TemporaryDirectory(prefix="firn-install-", dir="/dev/shm") as name:
        with InstalledCluster(Path(name)) as cluster:
            yield cluster


def hide_other_processes():
    """Affects only the calling thread and the processes that it starts."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    run_tool("mount", "--make-rprivate", "/")
    run_tool("mount", "-t", "proc", "-o", "hidepid=invisible", "proc", "/proc")


def test_unit_lets_the_agent_see_its_clients(host):
    unit_path = host.prefix / "lib/systemd/system/firn-agent.service"
    paths = [unit_path, *sorted(unit_path.with_suffix(".service.d").iterdir())]
    lines = [line for path in paths for line in path.read_text().splitlines()]
    assert [line for line in lines if line.startswith("ProtectProc=")] == ["ProtectProc=default"]


@pytest.mark.root
def test_hidden_client_keeps_its_connection_through_a_restart(host):
    host.start_etcd(Path(host.run_command(
        "cluster", "init", f"--etcd=127.0.0.1:{host.free_ports[0]}", "--set", "agent.threads=1",
        *(f"--set=agent.{kind}_directory={host.directory}/{kind}"
          for kind in ("buffer", "client", "socket")),
    )["etcd_directory"]))
    host.start_daemon("controller", "controller0")
    for name in ("server0", "server1", "server2"):
        host.start_daemon("server", name, "--disk", f"{name}.img", "--disk-size", "1G")
    agent_port = host.free_ports.pop()
    agent = host.start_daemon("agent", "agent0", port=agent_port)
    wait_until(lambda: len(host.run_command("disk", "list")) == 3, "all disks are registered")
    host.run_command("volume", "create", "volume", "--size", "64M")
    uri = host.run_command("volume", "attach", "volume")["uri"]
    with open_export(uri) as handle, ThreadPoolExecutor(1) as executor:
        write_pattern(handle, 1, MIB)
        agent.terminate()
        assert agent.wait(TIMEOUT_SECONDS) == 0
        executor.submit(hide_other_processes).result()
        executor.submit(host.start_daemon, "agent", "agent0", port=agent_port).result()
        assert host.run_command("volume", "attach", "volume")["uri"] == uri
        detach = host.run_process("firn", "volume", "detach", "volume")
        assert detach.returncode == 1 and "--force" in detach.stderr, detach


def test_server_cannot_create_a_disk_in_a_private_temporary_directory(host):
    unit_path = host.prefix / "lib/systemd/system/firn-server.service"
    assert "InaccessiblePaths=/tmp /var/tmp" in unit_path.read_text().splitlines()


def test_hook_is_linked_to_a_path_that_apparmor_lets_libvirt_execute(host):
    script = (Path(__file__).parents[2] / "packaging/debian/postinst").read_text()
    [target] = re.findall(r"ln -sf (\S+) /etc/libvirt/hooks/qemu.d/firn", script)
    assert Path(target).parent == Path("/usr/bin")
    installed_path = host.prefix / "bin" / Path(target).name
    assert installed_path.is_file() and not installed_path.is_symlink()


@pytest.mark.root
def test_daemon_user_can_read_what_root_writes_with_a_restrictive_umask(host):
    host.config_path.parent.mkdir()
    os.chown(host.config_path.parent, host.directory.stat().st_uid, -1)
    run_tool(
        "sh", "-c", 'umask 077; exec "$@"', "sh", host.prefix / "bin/firn", "--config",
        host.config_path, "cluster", "init", "--etcd", "127.0.0.1", "--etcd-directory",
        host.directory / "etcd",
    )
    result = host.run_process("cat", *host.config_path.parent.iterdir())
    assert result.returncode == 0, result.stderr
