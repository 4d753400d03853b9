"""A verified load through QEMU's NBD client, which reconnects as it does for a guest."""

import random
import subprocess
import threading
import urllib.parse
from typing import Optional

from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import KIB

_BLOCK_BYTES = 64 * KIB
_QUEUE_DEPTH = 8
_PROMPT = b"qemu-io> "


class QemuLoad:
    """Writes, flushes and reads back until the block ends. Any output of qemu-io is a failure."""

    def __init__(self, uri: str, size: int, seed: int = 1):
        parts = urllib.parse.urlparse(uri)
        socket_path = urllib.parse.parse_qs(parts.query)["socket"][0]
        options = (
            f"driver=nbd,server.type=unix,server.path={socket_path},export={parts.path[1:]},"
            f"reconnect-delay={TIMEOUT_SECONDS:.0f}"
        )
        self._process = subprocess.Popen(
            ["qemu-io", "--cache=none", "--image-opts", options],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0,
        )
        self._block_count = size // _BLOCK_BYTES
        self._random = random.Random(seed)
        self._patterns: dict[int, int] = {}
        self._round_count = 0
        self._failure: Optional[Exception] = None
        self._is_stopping = False
        self._thread = threading.Thread(target=self._run_rounds, daemon=True)

    def __enter__(self) -> "QemuLoad":
        self._thread.start()
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        """Reads every written block once more, unless the block has raised an exception."""
        self._is_stopping = True
        self._thread.join(TIMEOUT_SECONDS if exception_type is None else 0)
        is_finished = not self._thread.is_alive()
        self._process.kill()
        self._process.communicate()
        if exception_type is None:
            assert self._failure is None, self._failure
            assert is_finished, "qemu-io does not complete its requests"

    def wait_for_progress(self, round_count: int = 5) -> None:
        expected_count = self._round_count + round_count
        wait_until(lambda: self._failure or self._round_count >= expected_count, "I/O completes")
        assert self._failure is None, self._failure

    def _run_rounds(self) -> None:
        try:
            self._run_line(None)
            while not self._is_stopping:
                for block in self._random.sample(range(self._block_count), _QUEUE_DEPTH):
                    self._patterns[block] = self._random.randrange(1, 256)
                    self._transfer_block("aio_write", block)
                self._run_line("aio_flush")
                self._transfer_block("read", self._random.choice(list(self._patterns)))
                self._round_count += 1
            for block in self._patterns:
                self._transfer_block("read", block)
        except Exception as error:
            self._failure = error

    def _transfer_block(self, command: str, block: int) -> None:
        offset = block * _BLOCK_BYTES
        self._run_line(f"{command} -q -P {self._patterns[block]} {offset} {_BLOCK_BYTES}")

    def _run_line(self, line: Optional[str]) -> None:
        assert self._process.stdin and self._process.stdout
        if line is not None:
            self._process.stdin.write(f"{line}\n".encode())
        output = b""
        while not output.endswith(_PROMPT):
            chunk = self._process.stdout.read(4096)
            assert chunk, f"qemu-io has exited: {output!r}"
            output += chunk
        assert output == _PROMPT, f"{line}: {output!r}"
