"""Runs `firn api` for a development cluster, and calls it."""

import http.client
import json
import os
import socket
import ssl
import subprocess
from pathlib import Path
from typing import Any, Optional

from support.block_io import open_export, run_tool, verify_pattern, write_pattern
from support.command_line import get_binary_path
from support.dev_cluster import DevCluster
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import MIB


class ApiServer:
    """`cluster` needs an `api.token_directory` of its own."""

    def __init__(self, cluster: DevCluster):
        self.cluster = cluster
        self.port = 0
        self._process: Optional[subprocess.Popen[bytes]] = None
        self._certificate_path = cluster.directory / "api.pem"
        self._key_path = cluster.directory / "api.key"
        run_tool(
            "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
            "-nodes", "-subj", "/CN=127.0.0.1", "-addext", "subjectAltName=IP:127.0.0.1",
            "-keyout", self._key_path, "-out", self._certificate_path,
        )
        self._tls_context = ssl.create_default_context(cafile=self._certificate_path)
        wait_until(
            lambda: cluster.start_command("project", "create", "setup").wait_for_output()[0] == 0,
            "every daemon has recorded its version",
        )
        cluster.run_command("project", "delete", "setup")
        self.administrator = self.create_token("administrator", "--access", "read-write")

    def start(self, config_path: Optional[Path] = None) -> None:
        """Replaces a running process."""
        self.stop()
        # The bound socket reserves the port, which the API can use too because of SO_REUSEADDR.
        with socket.socket() as reservation, open(self.cluster.directory / "api.log", "a") as log:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            self.port = reservation.getsockname()[1]
            self._process = subprocess.Popen(
                [get_binary_path(), "api", "--listen", f"127.0.0.1:{self.port}",
                 f"--set=api.certificate_file={self._certificate_path}",
                 f"--set=api.key_file={self._key_path}"],
                env={**os.environ, "FIRN_CONFIG": str(config_path or self.cluster.config_path)},
                stdout=log, stderr=log,
            )
            wait_until(self._is_listening, "the API listens")

    def stop(self) -> None:
        if process := self._process:
            self._process = None
            exit_status = process.poll()
            process.kill()
            process.wait()
            assert exit_status is None, f"the API ended with exit status {exit_status}"

    def send_signal(self, signal_number: int) -> None:
        assert self._process
        self._process.send_signal(signal_number)

    def create_token(self, name: str, *options: str) -> str:
        return str(self.cluster.run_command("token", "create", name, *options)["token"])

    def create_tenant(self, name: str, quota_bytes: int = 0) -> str:
        self.cluster.run_command("project", "create", name, "--quota", quota_bytes)
        return self.create_token(name, "--access", "read-write", "--project", name)

    def open_connection(self) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(
            "127.0.0.1", self.port, context=self._tls_context, timeout=TIMEOUT_SECONDS)

    def send_request(
        self, token: str, method: str, path: str, body: object = None
    ) -> tuple[int, Any]:
        """Returns the status and the document."""
        connection = self.open_connection()
        try:
            text = None if body is None else json.dumps(body)
            connection.request(method, "/v1" + path, text, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        finally:
            connection.close()

    def call_operation(self, token: str, method: str, path: str, body: object = None) -> Any:
        status, document = self.send_request(token, method, path, body)
        assert status == 200, document
        return document

    def create_volume(self, token: str, name: str, size_bytes: int = MIB) -> str:
        """Returns its path."""
        body = {"name": name, "size_bytes": size_bytes}
        return f"/volumes/{self.call_operation(token, 'POST', '/volumes', body)['id']}"

    def create_snapshot(self, token: str, path: str, name: str) -> str:
        """Returns its path."""
        snapshot = self.call_operation(token, "POST", f"{path}/snapshots", {"name": name})
        return f"{path}/snapshots/{snapshot['id']}"

    def _is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0


def write_volume(cluster: DevCluster, name: str, seed: int, size: int = MIB) -> None:
    """Requires a detached volume, and leaves it so."""
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        write_pattern(handle, seed, size)
    cluster.detach_volume(name)


def verify_volume(cluster: DevCluster, name: str, seed: int, size: int = MIB) -> None:
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        verify_pattern(handle, seed, size)
    cluster.detach_volume(name)
