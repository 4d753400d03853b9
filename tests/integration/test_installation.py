"""The installed files, `cluster init`, and the errors for missing prerequisites."""

import ctypes
import errno
import http.client
import os
import shutil
import ssl
import struct
import tempfile
from pathlib import Path

import pytest

from support.block_io import open_export, run_tool, verify_pattern, write_pattern
from support.installed_cluster import InstalledCluster
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import MIB


@pytest.fixture
def host(tmp_path):
    with tempfile.TemporaryDirectory(prefix="firn-install-", dir="/dev/shm") as name:
        with InstalledCluster(Path(name)) as cluster:
            yield cluster
        for path in Path(name).glob("*.log"):
            shutil.copy(path, tmp_path)


def initialize_without_etcd(host):
    host.run_command(
        "cluster", "init", "--etcd", f"http://127.0.0.1:{host.free_ports.pop()}",
        "--set", f"agent.buffer_directory={host.directory}/buffers",
        "--set", f"agent.client_directory={host.directory}/clients",
        "--set", f"agent.socket_directory={host.directory}/sockets",
        "--set", f"agent.listen=127.0.0.1:{host.free_ports.pop()}", "--set", "agent.threads=1",
    )


def query_etcd(port, ca_path, certificate_paths):
    context = ssl.create_default_context(cafile=ca_path)
    if certificate_paths:
        context.load_cert_chain(*certificate_paths)
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=context)
    try:
        connection.request("POST", "/v3/kv/range", '{"key": "YQ=="}')
        return connection.getresponse().status
    finally:
        connection.close()


def test_unprivileged_installation_serves_a_volume_with_tls_everywhere(host):
    etcd_ports = host.free_ports[0:6:2]
    etcd_directory = Path(host.run_command(
        "cluster", "init", *(f"--etcd=127.0.0.1:{port}" for port in etcd_ports),
        "--set", "cluster.tls=true", "--set", "agent.threads=1",
        "--set", f"agent.buffer_directory={host.directory}/buffers",
        "--set", f"agent.client_directory={host.directory}/clients",
        "--set", f"agent.socket_directory={host.directory}/sockets",
    )["etcd_directory"])
    key_paths = list(host.directory.rglob("*.key"))
    assert [path.stat().st_mode & 0o777 for path in key_paths] == [0o600] * 6
    members = host.start_etcd(etcd_directory)
    host.start_daemon("controller", "controller0")
    for name in ("server0", "server1", "server2"):
        host.start_daemon("server", name, "--disk", f"{name}.img", "--disk-size", "1G")
    agent_port = host.free_ports.pop()
    agent = host.start_daemon("agent", "agent0", port=agent_port)
    wait_until(lambda: len(host.run_command("disk", "list")) == 3, "all disks are registered")
    host.run_command("volume", "create", "volume", "--size", "64M")
    uri = host.run_command("volume", "attach", "volume")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 16 * MIB)
        agent.terminate()
        assert agent.wait(TIMEOUT_SECONDS) == 0
    shutil.rmtree(host.directory / "buffers")  # As a reboot does.

    files = host.config_path.parent
    ca_path = files / "etcd-ca.pem"
    client_paths = [files / "etcd-client.pem", files / "etcd-client.key"]
    old_certificate = client_paths[0].read_text()
    host.run_command("cluster", "issue-certificates")
    assert client_paths[0].read_text() != old_certificate
    host.run_command("cluster", "init", "--config", "other/firn.toml", "--etcd", "127.0.0.1",
                     "--etcd-directory", "other-etcd")
    foreign_paths = [host.directory / "other" / path.name for path in client_paths]
    assert query_etcd(etcd_ports[0], ca_path, client_paths) == 200
    for port in (etcd_ports[0], etcd_ports[0] + 1):
        for paths in (None, foreign_paths):
            with pytest.raises((ssl.SSLError, ConnectionError)):
                query_etcd(port, ca_path, paths)
    refused = host.run_process("firn", "cluster", "issue-certificates", "--etcd-directory",
                               "other-etcd")
    assert "is not the one in etcd.ca_file" in refused.stderr

    members[0].terminate()
    members[0].wait(TIMEOUT_SECONDS)
    host.start_daemon("agent", "agent0", port=agent_port)
    with open_export(host.run_command("volume", "attach", "volume")["uri"]) as handle:
        verify_pattern(handle, 1, 16 * MIB)


def test_etcd_with_authentication_works_with_a_user_that_has_only_the_prefix(host):
    port = host.free_ports.pop(0)
    password_path = host.directory / "password"
    password_path.write_text('a "secret"\n')
    document = host.run_command("cluster", "init", f"--etcd=127.0.0.1:{port}")
    config_without_user = host.config_path.read_text()
    host.config_path.write_text(config_without_user.replace(
        "[etcd]\n", f'[etcd]\nuser = "firn"\npassword_file = "{password_path}"\n'))
    etcd_directory = Path(document["etcd_directory"])
    member = host.start_etcd(etcd_directory)[0]
    assert host.run_command("disk", "list") == []  # Authentication is still disabled.
    host.start_daemon("controller", "controller0")

    files = host.config_path.parent
    for arguments in (
        ("user", "add", "root:root"), ("user", "grant-role", "root", "root"),
        ("user", "add", 'firn:a "secret"'), ("role", "add", "firn"),
        ("role", "grant-permission", "firn", "--prefix", "readwrite", "/firn/"),
        ("user", "grant-role", "firn", "firn"), ("auth", "enable"),
    ):
        run_tool("etcdctl", f"--endpoints=https://127.0.0.1:{port}", "--command-timeout=60s",
                 f"--cacert={files}/etcd-ca.pem", f"--cert={files}/etcd-client.pem",
                 f"--key={files}/etcd-client.key", *arguments)
    member.terminate()  # A restart also invalidates all tokens.
    member.wait(TIMEOUT_SECONDS)
    host.start_etcd(etcd_directory)
    # The controller needs its watch to learn of these disks.
    for name in ("server0", "server1", "server2"):
        host.start_daemon("server", name, "--disk", f"{name}.img", "--disk-size", "1G")
    wait_until(lambda: len(host.run_command("disk", "list")) == 3, "all disks are registered")
    host.run_command("volume", "create", "volume", "--size", "64M")

    password_path.write_text("wrong\n")
    assert "etcd refuses user 'firn'" in host.run_process("firn", "volume", "list").stderr
    host.config_path.write_text(config_without_user)
    assert "set etcd.user" in host.run_process("firn", "volume", "list").stderr


def test_needrestart_skips_the_agent_and_its_holder(host):
    script = r"""defined(do(shift)) or die "$@ $!";
                 my $overrides = $nrconf{override_rc};
                 for my $unit (@ARGV) {
                   print "$unit=$overrides->{$_}\n" for grep { $unit =~ $_ } keys %$overrides;
                 }"""
    output = run_tool("perl", "-e", script, host.prefix / "share/firn/needrestart.conf",
                      "firn-agent.service", "firn-holder.service", "ssh.service")
    assert output.split() == ["firn-agent.service=0", "firn-holder.service=0"]


def test_example_configuration_and_manual_page_match_the_executable(host):
    host.run_command("cluster", "init", "--etcd", "127.0.0.1")
    example = (host.prefix / "share/doc/firn/examples/firn.toml").read_text()
    host.config_path.write_text(example)
    assert host.run_command("cluster", "check-config")["server_listen"] == "10.0.0.1:7410"
    assert "record-attachments" in host.run_process("firn-libvirt").stderr
    manual = (host.prefix / "share/man/man8/firn.8").read_text()
    for section in manual.split(".SH COMMANDS")[1].split(".SH")[0].split(".TP\n.B ")[1:]:
        assert host.run_process("firn", section.split()[0], "--help").returncode == 0, section


def test_init_with_invalid_endpoint_writes_nothing(host):
    for endpoints in (["a,b"], ["a", "a"], ["a", "http://b:2379"], ["a:65535"], ["a" * 5000]):
        result = host.run_process("firn", "cluster", "init", *(f"--etcd={e}" for e in endpoints))
        assert result.returncode == 1 and "endpoint" in result.stderr
        assert not list(host.directory.rglob("*.key")) and not host.config_path.exists()


@pytest.mark.root
def test_keys_written_by_root_belong_to_the_daemon_user(host):
    host.config_path.parent.mkdir()
    os.chown(host.config_path.parent, host.directory.stat().st_uid, -1)
    firn = [host.prefix / "bin/firn", "--config", host.config_path, "cluster"]
    run_tool(*firn, "init", "--etcd", "127.0.0.1", "--etcd-directory", host.directory / "etcd")
    run_tool(*firn, "key", "add")
    assert len(host.run_command("cluster", "check-config")["key_ids"]) == 2


def fail_io_uring_setup(error_number):
    """Installs a seccomp filter: kernel.io_uring_disabled gives EPERM, and memlock ENOMEM."""
    load_number, jump_if_equal, return_value, io_uring_setup = 0x20, 0x15, 0x06, 425
    instructions = [
        (load_number, 0, 0, 0), (jump_if_equal, 0, 1, io_uring_setup),
        (return_value, 0, 0, 0x50000 | error_number), (return_value, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    set_no_new_privileges, set_seccomp, filter_mode = 38, 22, 2
    prctl = ctypes.CDLL(None).prctl
    assert prctl(set_no_new_privileges, 1, 0, 0, 0) == 0
    assert prctl(set_seccomp, filter_mode, program, 0, 0) == 0


def test_missing_prerequisites_name_the_remedy(host):
    def assert_refusal(expected_text, *arguments, **options):
        result = host.run_process("firn", *arguments, **options)
        assert result.returncode == 1 and expected_text in result.stdout + result.stderr, result

    assert_refusal("firn cluster init", "agent")
    initialize_without_etcd(host)
    assert_refusal("sysctl", "agent", preexec_fn=lambda: fail_io_uring_setup(errno.EPERM))
    assert_refusal("LimitMEMLOCK", "agent", preexec_fn=lambda: fail_io_uring_setup(errno.ENOMEM))
    assert_refusal("check that a majority of", "volume", "list")
    disk_path = host.directory / "disk.img"
    disk_path.touch(0)
    assert_refusal("make it the owner", "server", "--disk", disk_path)
    (host.config_path.parent / "cluster.key").chmod(0o640)
    assert_refusal("chmod 600", "agent")


@pytest.mark.root
def test_small_buffer_file_system_names_the_remedy(host):
    initialize_without_etcd(host)
    script = 'mount -t tmpfs -o size=16M tmpfs "$1"; "$2" agent --config "$3" 2>&1 || true'
    (host.directory / "buffers").mkdir()
    output = run_tool("unshare", "--mount", "sh", "-ec", script, "sh",
                      host.directory / "buffers", host.prefix / "bin/firn", host.config_path)
    assert "remount,size=" in output
