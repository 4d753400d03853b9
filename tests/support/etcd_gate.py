"""A proxy for etcd that holds one request or response, so that a test decides a race."""

import base64
import contextlib
import json
import re
import socket
import threading
import time
import urllib.request
from pathlib import Path
from typing import Callable, Iterator, Optional

import pytest

from support.dev_cluster import DevCluster
from support.polling import TIMEOUT_SECONDS

READ_PATH = b"/kv/range"
# A listing uses gRPC, which compresses its path and does not encode its key.
LIST_PATH = b""
WRITE_PATH = b"/kv/txn"
STATUS_PATH = b"/maintenance/status"
# The answer of etcd 3.6.0 to 3.6.11 to a user without the role root.
_REFUSAL_BODY = b'{"code":7,"message":"etcdserver: permission denied"}'
_REFUSAL = b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n%s" % (
    len(_REFUSAL_BODY), _REFUSAL_BODY)
# A process abandons a request to etcd after 2 s, and then continues without it.
HOLD_SECONDS_MAX = 1.8


class Hold:
    def __init__(self, path: bytes, encoded_key: bytes, holds_response: bool, skip_count: int):
        self.path = path
        self.encoded_key = encoded_key
        self.holds_response = holds_response
        self.skip_count = skip_count
        self.reached = threading.Event()
        self._released = threading.Event()
        self._start_time: Optional[float] = None

    def wait_until_reached(self) -> None:
        assert self.reached.wait(TIMEOUT_SECONDS), f"no request for {self.path!r} arrived"

    def block_until_released(self) -> None:
        self._start_time = time.monotonic()
        self.reached.set()
        self._released.wait()

    def release(self) -> None:
        """Skips the test if the host was too slow to produce the intended order of events."""
        start_time, self._start_time = self._start_time, None
        self._released.set()
        if start_time is not None and time.monotonic() - start_time > HOLD_SECONDS_MAX:
            pytest.skip(f"the request was held for more than {HOLD_SECONDS_MAX} s")


class EtcdGate:
    """A process passes through the proxy if it has the configuration at `config_path`."""

    def __init__(self, cluster: DevCluster):
        self._cluster = cluster
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.response_delay_seconds = 0.0
        self.refuses_status = False
        self.closes_at_next_write = False
        # While it returns true, every request ends its connection without reaching etcd.
        self.is_unreachable: Callable[[], bool] = lambda: False
        self.connection_count = 0
        self.json_requests: list[bytes] = []
        self.grpc_segments: list[bytes] = []
        self._lock = threading.Lock()
        self._hold: Optional[Hold] = None
        self._intercepted_key: Optional[bytes] = None
        self._intercepted_request = b""
        config = cluster.config_path.read_text()
        [port] = set(re.findall(r"http://127.0.0.1:(\d+)", config))
        self._etcd_port = int(port)
        self._key_prefix = f"/firn/{cluster.read_config()['cluster']['id']}/"
        self.config_path: Path = cluster.directory / "gated.toml"
        self.config_path.write_text(config.replace(
            f"http://127.0.0.1:{port}", f"http://127.0.0.1:{self._listener.getsockname()[1]}"))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def put_value(self, key: str, value: str) -> None:
        fields = {"key": self._key_prefix + key, "value": value}
        body = {name: base64.b64encode(text.encode()).decode() for name, text in fields.items()}
        self._post_request("put", json.dumps(body).encode())

    def intercept_next_write(self, key: str) -> None:
        """Closes the connection of the next transaction on `key`, a prefix as in hold_next()."""
        self._intercepted_key = self._encode_key_prefix(key)

    def deliver_intercepted_write(self) -> bool:
        """Returns whether etcd has committed the transaction."""
        assert self._intercepted_request, "no transaction was intercepted"
        body = self._intercepted_request.partition(b"\r\n\r\n")[2]
        return bool(json.loads(self._post_request("txn", body)).get("succeeded"))

    def _post_request(self, method: str, body: bytes) -> bytes:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = f"http://127.0.0.1:{self._etcd_port}/v3/kv/{method}"
        with opener.open(url, body, TIMEOUT_SECONDS) as response:
            return bytes(response.read())

    def _encode_key_prefix(self, key: str) -> bytes:
        full_key = (self._key_prefix + key).encode()
        return base64.b64encode(full_key[:len(full_key) // 3 * 3])

    def restart_behind_gate(self, process_name: str) -> None:
        config = self._cluster.config_path.read_text()
        self._cluster.config_path.write_text(self.config_path.read_text())
        self._cluster.inject_fault("restart", process_name)
        self._cluster.config_path.write_text(config)

    @contextlib.contextmanager
    def hold_next(
        self, path: bytes, holds_response: bool = False, key: str = "", skip_count: int = 0
    ) -> Iterator[Hold]:
        """Holds a request for `path`, or its response, until the block ends.

        `key` is a prefix of the request's key, of which the last two characters may be ignored.
        """
        encoded_key = self._encode_key_prefix(key)
        if path == LIST_PATH:
            encoded_key = (self._key_prefix + key).encode()
        hold = self._hold = Hold(path, encoded_key, holds_response, skip_count)
        try:
            yield hold
        finally:
            self._hold = None
            hold.release()

    def _take_hold(self, request: bytes) -> Optional[Hold]:
        with self._lock:
            hold = self._hold
            if hold is None or hold.path not in request or hold.encoded_key not in request:
                return None
            hold.skip_count -= 1
            return hold if hold.skip_count == -1 else None

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                self.connection_count += 1
                threading.Thread(target=self._serve_client, args=[client], daemon=True).start()

    def _serve_client(self, client: socket.socket) -> None:
        response_holds: list[Hold] = []

        def forward_responses() -> None:
            with contextlib.suppress(OSError):
                while data := server.recv(65536):
                    if response_holds:
                        response_holds.pop().block_until_released()
                    if self.response_delay_seconds:
                        time.sleep(self.response_delay_seconds)
                    client.sendall(data)
                client.shutdown(socket.SHUT_RDWR)

        with contextlib.suppress(OSError), client, socket.socket() as server:
            server.connect(("127.0.0.1", self._etcd_port))
            threading.Thread(target=forward_responses, daemon=True).start()
            request = b""
            while (data := client.recv(65536)) and not self.is_unreachable():
                # The body may follow the headers in a segment of its own.
                request = data if data.startswith(b"POST ") else request + data
                is_grpc = request.startswith(b"PRI ")
                if not is_grpc and data.endswith(b"}"):
                    self.json_requests.append(request)
                    if self.closes_at_next_write and WRITE_PATH in request:
                        self.closes_at_next_write = False
                        break
                    key = self._intercepted_key
                    if key and WRITE_PATH in request and key in request:
                        self._intercepted_key, self._intercepted_request = None, request
                        break
                if self.refuses_status and STATUS_PATH in request:
                    if data.endswith(b"}"):
                        client.sendall(_REFUSAL)
                    continue
                if is_grpc:
                    self.grpc_segments.append(data)
                    hold = self._take_hold(data)
                else:
                    hold = self._take_hold(request) if data.endswith(b"}") else None
                if hold and hold.holds_response:
                    response_holds.append(hold)
                elif hold:
                    hold.block_until_released()
                server.sendall(data)
            server.shutdown(socket.SHUT_RDWR)
