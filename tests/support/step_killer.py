"""Runs agent0 with step_killer.c, and restarts it after each kill."""

import contextlib
import mmap
import os
import signal
import subprocess
import threading
from pathlib import Path
from typing import Iterator

from support.agent_process import read_command_line
from support.dev_cluster import DevCluster


class StepKiller:
    def __init__(self, cluster: DevCluster, stack: contextlib.ExitStack):
        self.kill_count = 0
        self.step_counts: Iterator[int] = iter(())  # Each agent takes the next, if there is one.
        library_path = cluster.directory / "step_killer.so"
        source_path = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        counter_path = cluster.directory / "step_counter"
        counter_path.write_bytes(bytes(4))
        with counter_path.open("r+b") as file:
            self._counter = memoryview(mmap.mmap(file.fileno(), 4)).cast("i")
        self._command = read_command_line(cluster, "agent0")
        index = self._command.index("--dev-ready-descriptor")
        del self._command[index:index + 2]
        self._command += ["--set", f"agent.client_directory={cluster.directory}/clients"]
        self._environment = {
            **os.environ, "LD_PRELOAD": str(library_path), "FIRN_STEP_COUNTER": str(counter_path),
            "ASAN_OPTIONS": "verify_asan_link_order=0",
        }
        self._log = stack.enter_context((cluster.directory / "logs/agent0.log").open("a"))
        self._stop_event = threading.Event()
        cluster.inject_fault("kill", "agent0")
        thread = threading.Thread(target=self._run_agents)
        thread.start()
        stack.callback(thread.join)
        stack.callback(self._stop_event.set)

    def get_remaining_count(self) -> int:
        return self._counter[0]

    def set_remaining_count(self, step_count: int) -> None:
        self._counter[0] = step_count

    def _run_agents(self) -> None:
        while not self._stop_event.is_set():
            with subprocess.Popen(self._command, env=self._environment, stderr=self._log) as agent:
                while agent.poll() is None and not self._stop_event.wait(0.002):
                    pass
                agent.kill()
            if agent.returncode == -signal.SIGKILL:
                self.kill_count += 1
                if step_count := next(self.step_counts, 0):
                    self.set_remaining_count(step_count)
