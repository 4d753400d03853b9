"""The management API of an installed cluster, through curl and a generated client."""

import http.client
import json
import shutil
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from integration.guest import KERNEL_ARGUMENTS, build_boot_files
from support.block_io import open_export, run_tool, verify_pattern, write_pattern
from support.installed_cluster import InstalledCluster
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import GIB, KIB, MIB

TOOL_TIMEOUT_SECONDS = 600


class Api:
    def __init__(self, host):
        self.host = host
        port = host.free_ports.pop()
        self.url = f"https://127.0.0.1:{port}"
        self.certificate_path = host.directory / "api.pem"
        assert "not configured" in host.run_process("firn", "api").stderr
        assert host.run_process(
            "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
            "-nodes", "-subj", "/CN=127.0.0.1", "-addext", "subjectAltName=IP:127.0.0.1",
            "-keyout", "api.key", "-out", self.certificate_path,
        ).returncode == 0
        self.process, notifications = host.start_process("api", [
            "firn", "api", "--listen", f"127.0.0.1:{port}", "--set", "cluster.log_level=error",
            "--set", f"api.certificate_file={self.certificate_path}",
            "--set", f"api.key_file={host.directory}/api.key",
        ], {})
        assert notifications.recv(64) == b"READY=1"
        self.administrator = self.create_token("administrator", "--access", "read-write")

    def create_token(self, name, *options):
        return self.host.run_command("token", "create", name, *options)["token"]

    def create_tenant(self, name):
        self.host.run_command("project", "create", name, "--quota", GIB)
        return self.create_token(name, "--access", "read-write", "--project", name)

    def send_request(self, token, method, path, body="", *options):
        """Returns the status and the document."""
        result = subprocess.run(
            ["curl", "--silent", "--show-error", "--noproxy", "*",
             "--cacert", self.certificate_path,
             "--request", method, f"{self.url}/v1{path}", "--write-out", "%{http_code}",
             "--header", f"Authorization: Bearer {token}", "--json", "@-", *options],
            input=body if isinstance(body, str) else json.dumps(body),
            capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=True,
        )
        return int(result.stdout[-3:]), json.loads(result.stdout[:-3])

    def call_operation(self, *arguments):
        status, document = self.send_request(*arguments)
        assert status == 200, document
        return document

    def get_refusal(self, *arguments):
        status, document = self.send_request(*arguments)
        return status, document.get("code")

    def run_client(self, token, *command):
        """Runs a program that has neither the configuration nor the executable of Firn."""
        result = subprocess.run(
            [str(word) for word in command], stdin=subprocess.DEVNULL, capture_output=True,
            text=True, timeout=TOOL_TIMEOUT_SECONDS, env={
                "PATH": "/usr/bin:/bin", "API_URL": self.url, "API_TOKEN": token,
                "CURL_CA_BUNDLE": self.certificate_path, "MOJO_CA_FILE": self.certificate_path,
            },
        )
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout


@pytest.fixture(scope="module")
def api(tmp_path_factory):
    with tempfile.TemporaryDirectory(prefix="firn-api-", dir="/dev/shm") as name:
        with InstalledCluster(Path(name)) as host:
            host.start_etcd(Path(host.run_command(
                "cluster", "init", f"--etcd=127.0.0.1:{host.free_ports[0]}",
                "--set", "agent.threads=1", "--set", f"api.token_directory={name}/tokens",
                f"--set=server.state_directory={name}/state",
                *(f"--set=agent.{kind}_directory={name}/{kind}s"
                  for kind in ("buffer", "client", "socket")),
            )["etcd_directory"]))
            host.start_daemon("controller", "controller0")
            for server in ("server0", "server1", "server2"):
                host.start_daemon("server", server, "--disk", f"{server}.img", "--disk-size", "16G")
            host.start_daemon("agent", "agent0")
            wait_until(
                lambda: host.run_process("firn", "project", "create", "images").returncode == 0,
                "every daemon has recorded its version",
            )
            api = Api(host)
            yield api
            api.process.terminate()
            assert api.process.wait(TIMEOUT_SECONDS) == 0
        log_directory = tmp_path_factory.mktemp("api-logs")
        for path in Path(name).glob("*.log"):
            shutil.copy(path, log_directory)


def test_project_token_provisions_a_guest_from_a_golden_image(api, tmp_path):
    (tmp_path / "root").mkdir()
    (tmp_path / "root/release").write_text("golden-1")
    image_path = api.host.directory / "golden.raw"
    run_tool("/sbin/mke2fs", "-t", "ext4", "-d", tmp_path / "root", image_path, "16M")
    api.host.run_command("volume", "import", image_path, "golden")
    api.host.run_command("snapshot", "create", "golden@1")
    api.host.run_command("volume", "set", "golden", "--project", "images", "--shared", "true")
    token = api.create_tenant("hosting")
    kernel_path, initrd_path = build_boot_files(tmp_path, "guest_boot.sh")
    output = api.run_client(
        token, Path(__file__).with_name("provision_guest.sh"), "agent0", "qemu-system-x86_64",
        "-accel", "tcg", "-m", "256M", "-nodefaults", "-nic", "none", "-display", "none",
        "-no-reboot", "-serial", "stdio", "-kernel", kernel_path, "-initrd", initrd_path,
        "-append", KERNEL_ARGUMENTS,
    )
    assert f"GUEST golden-1 {32 * MIB} 1" in output and f"GUEST golden-1 {64 * MIB} 2" in output
    assert api.call_operation(token, "GET", "/volumes") == []
    assert api.call_operation(token, "GET", "/projects/hosting")["charged_bytes"] == 0
    log_lines = (api.host.directory / "api.log").read_text().splitlines()
    changes = [line for line in log_lines if " end token=hosting " in line]
    assert len(changes) == 8 and all(" status=200 " in line for line in changes)
    assert not any(token in line for line in log_lines)


def test_snapshot_group_is_repeatable_and_validated(api):
    token = api.create_tenant("grouping")
    volume_ids = [
        api.call_operation(token, "POST", "/volumes", {"name": name, "size_bytes": MIB})["id"]
        for name in ("group-os", "group-data")]
    body = {"name": "nightly", "volume_ids": volume_ids, "request_id": "a"}
    rows = api.call_operation(token, "POST", "/snapshots", body)
    assert [row["volume"] for row in rows] == ["group-os", "group-data"]
    assert api.call_operation(token, "POST", "/snapshots", body) == rows
    assert api.get_refusal(token, "POST", "/snapshots", body | {"request_id": "b"})[0] == 409
    for invalid_ids in ([], [1], volume_ids[:1] * 2, volume_ids * 33, volume_ids[0]):
        invalid_body = {"name": "other", "volume_ids": invalid_ids}
        assert api.get_refusal(token, "POST", "/snapshots", invalid_body)[0] == 400


def test_tokens_are_refused_everything_outside_their_scope(api):
    owner, tenant = api.create_tenant("owner"), api.create_tenant("tenant")
    reader = api.create_token("reader")
    volume = api.call_operation(owner, "POST", "/volumes", {"name": "private", "size_bytes": MIB})
    path = f"/volumes/{volume['id']}"
    source = {"volume_id": volume["id"], "snapshot_id": api.call_operation(
        owner, "POST", f"{path}/snapshots", {"name": "base"})["id"]}
    attachment = api.call_operation(owner, "POST", f"{path}/attachments", {"agent": "agent0"})
    bodies = {
        "createVolume": {"name": "copy", "source": source}, "resizeVolume": {"size_bytes": GIB},
        "updateVolume": {"project": "tenant"}, "renameVolume": {"name": "other"},
        "attachVolume": {"agent": "agent0"}, "createSnapshot": {"name": "other"},
        "rollBackVolume": {"last_attachment_id": None}, "putProject": {"quota_bytes": 1},
        "createSnapshotGroup": {"name": "other", "volume_ids": [volume["id"]]},
        "enableMirror": {"site": "remote", "volume_ids": [volume["id"]]},
        **{f"{verb}Mirror": {"revision": 1} for verb in ("demote", "promote", "disable")},
    }
    requests = {
        operation["operationId"]: (
            method.upper(),
            pattern[len("/v1"):].format(**source, **attachment, project_name="owner"),
            bodies.get(operation["operationId"], ""),
        )
        for pattern, operations in api.call_operation("", "GET", "/openapi.json")["paths"].items()
        for method, operation in operations.items()
    }
    missing = (404, {"error": f"volume {volume['id']} does not exist", "code": "not_found"})
    for operation_id, request in requests.items():
        assert api.get_refusal("firn_unknown", *request) == (401, "unauthenticated")
        read_status = 404 if operation_id == "getMirror" else 200  # The volume has no mirror.
        assert api.send_request(reader, *request)[0] == (
            read_status if request[0] == "GET" else 403)
        status, document = api.send_request(tenant, *request)
        if operation_id in ("listProjects", "listImages", "listVolumes"):
            assert status == 200 and not {"owner", "private"} & {row["name"] for row in document}
        elif "Volume" in operation_id or "Snapshot" in operation_id:
            assert (status, document) == missing, operation_id
        else:
            assert (status, document["code"]) == (403, "permission_denied"), operation_id
    for request in (
        ("PUT", "/projects/owner", {"quota_bytes": 0}), ("PATCH", path, {"project": None}),
        ("PATCH", path, {"project": "tenant"}), ("PATCH", path, {"shared": True}),
        ("GET", "/volumes?project=tenant"),
        ("POST", "/volumes", {"name": "other", "size_bytes": MIB, "project": "tenant"}),
    ):
        assert api.get_refusal(owner, *request) == (403, "permission_denied"), request
    assert api.get_refusal(tenant, "POST", "/volumes", {"name": "private", "size_bytes": MIB}) == (
        409, "already_exists")

    api.call_operation(api.administrator, "PATCH", path, {"shared": True})
    for operation_id, request in requests.items():
        if request[1].startswith(path) and operation_id != "listSnapshots":
            assert api.send_request(tenant, *request) == missing, operation_id
    assert api.call_operation(tenant, *requests["createVolume"])["project"] == "tenant"
    expected = {**volume, "shared": True, "attachment_id": attachment["attachment_id"]}
    assert expected.items() <= api.call_operation(owner, "GET", path).items()
    assert len(api.call_operation(tenant, *requests["listSnapshots"])) == 1

    api.host.run_command("token", "revoke", "owner")
    assert api.get_refusal(owner, "GET", path) == (401, "unauthenticated")
    former = api.create_tenant("reused")
    api.host.run_command("project", "delete", "reused")
    api.host.run_command("project", "create", "reused")
    assert api.get_refusal(former, "GET", "/volumes") == (403, "permission_denied")


def test_repeated_changes_have_no_second_effect(api):
    token = api.create_tenant("repeating")

    def call_twice(*request):
        document = api.call_operation(token, *request)
        assert api.call_operation(token, *request) == document
        return document

    creation = ("POST", "/volumes", {"name": "repeated", "size_bytes": 2 * MIB})
    path = f"/volumes/{call_twice(*creation)['id']}"
    snapshot = call_twice("POST", f"{path}/snapshots", {"name": "empty", "request_id": "a"})
    assert api.get_refusal(token, "POST", f"{path}/snapshots", {"name": "empty"})[0] == 409
    assert call_twice("PATCH", path, {"labels": {"note": "<é>"}})["labels"] == {"note": "<é>"}
    call_twice("PUT", f"{path}/size", {"size_bytes": 4 * MIB})
    rollback = ("POST", f"{path}/snapshots/{snapshot['id']}/rollback", {"last_attachment_id": None})
    call_twice(*rollback)
    attachment = call_twice("POST", f"{path}/attachments", {"agent": "agent0"})
    with open_export(attachment["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    detach = ("DELETE", f"{path}/attachments/{attachment['attachment_id']}?force=true")
    call_twice(*detach)
    assert api.get_refusal(token, *rollback) == (409, "conflict")

    call_twice("PUT", f"{path}/name", {"name": "repeated-old"})
    successor_path = f"/volumes/{call_twice(*creation)['id']}"
    attachment = api.call_operation(token, "POST", f"{path}/attachments", {"agent": "agent0"})
    api.call_operation(token, *detach)
    with open_export(attachment["uri"]) as handle:
        verify_pattern(handle, 1, MIB)
    attachment = call_twice(
        "POST", f"{successor_path}/attachments", {"agent": "agent0", "protocol": "vhost-user-blk"})
    assert attachment["uri"].startswith("vhost-user-blk:")
    attach = ("POST", f"{successor_path}/attachments")
    options = {"agent": "agent0", "protocol": "vhost-user-blk"}
    assert api.get_refusal(token, *attach, options | {"guest": ""})[0] == 400
    assert api.get_refusal(token, *attach, options | {"qemu_version": "new"})[0] == 400
    attachment = call_twice(*attach, options | {"qemu_version": "10.2"})
    assert attachment["qemu_arguments"][1].endswith(",reconnect-ms=1000")
    call_twice(*attach, options | {"guest": "database"})
    assert api.host.run_command("volume", "status", "repeated")["guest"] == "database"
    assert api.get_refusal(token, *attach, options | {"guest": "other"}) == (409, "conflict")
    call_twice("DELETE", f"{successor_path}/attachments/{attachment['attachment_id']}")
    api.call_operation(token, "DELETE", successor_path)
    api.call_operation(token, *creation)
    assert api.get_refusal(token, "DELETE", successor_path) == (404, "not_found")
    assert len(api.call_operation(token, "GET", "/volumes")) == 2
    assert len(api.call_operation(token, "GET", "/volumes?label=note%3D%3C%C3%A9%3E")) == 1


def test_invalid_and_oversize_requests_are_refused(api):
    creation = (api.administrator, "POST", "/volumes")
    for body in (
        "{", "[]", '{"labels": ' + "[" * 30000 + "]" * 30000 + "}", {}, {"name": 1},
        {"name": "../a", "size_bytes": MIB}, {"name": "a"}, {"name": "a", "size_bytes": -512},
        *({"name": "a", "size_bytes": MIB, **member} for member in (
            {"size": 1}, {"flush_mode": "slow"}, {"iops_limit": 2**40}, {"burst_seconds": 2**32},
            {"source": {"volume_id": "x", "snapshot_id": "1"}}, {"labels": {"a": "x" * 256}},
            {"labels": {"a": "\n"}}, {"labels": {f"key{index}": "" for index in range(17)}},
        )),
    ):
        assert api.get_refusal(*creation, body) == (400, "invalid_argument"), str(body)[:100]
    for options in ((), ("--header", "Transfer-Encoding: chunked")):
        assert api.get_refusal(*creation, " " * (64 * KIB + 1), *options)[0] == 413
    # The declared size suffices.
    assert api.get_refusal(*creation, "", "--header", f"Content-Length: {GIB}")[0] == 413
    assert api.get_refusal(api.administrator, "GET", "/volumes?nmae=a")[0] == 400
    assert api.get_refusal(api.administrator, "DELETE", "/volumes")[0] == 404
    assert api.call_operation(api.administrator, "GET", "/volumes?name=a") == []


def test_slow_client_receives_the_refusal_of_its_oversize_body(api):
    def generate_body():
        for _ in range(5):
            time.sleep(0.2)
            yield b" " * (16 * KIB)

    connection = http.client.HTTPSConnection(
        api.url.removeprefix("https://"), timeout=TIMEOUT_SECONDS,
        context=ssl.create_default_context(cafile=api.certificate_path))
    connection.request("POST", "/v1/volumes", generate_body(), {
        "Authorization": f"Bearer {api.administrator}", "Content-Length": str(80 * KIB)})
    assert connection.getresponse().status == 413
    connection.close()


def test_generated_client_calls_every_operation(api, cluster):
    token_path = cluster.directory / "token"
    token_path.write_text(cluster.run_command("site", "token")["token"])
    token_path.chmod(0o644)
    cluster.directory.chmod(0o755)
    addresses = [f"127.0.0.1:{api.host.free_ports.pop()}" for _ in range(2)]
    for site, (own, other) in ((api.host, addresses), (cluster, reversed(addresses))):
        site.run_command("site", "add", "remote", "--listen", own, "--address", other,
                         "--token-file", token_path)
    document_path = api.host.prefix / "share/firn/openapi.json"
    assert json.loads(document_path.read_text()) == api.call_operation("", "GET", "/openapi.json")
    script_path = Path(__file__).with_name("generated_client.pl")
    api.run_client(api.administrator, "perl", script_path, document_path, "agent0")
