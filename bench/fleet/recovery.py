"""Recovery of a full, aged volume on another host, after a crash inside a checkpoint."""

import hashlib
import json
import os
import random
import signal
import subprocess
import time
from argparse import Namespace

import nbd

from fleet.client import Client
from targets.processes import BenchmarkError, Json

_SAMPLE_BYTES = 1 << 20
_SAMPLE_COUNT = 1024
_PROBE_BYTES = 16384
# The share of the tail that is written and saved before the samples are read.
_SAVED_TAIL_FRACTION = 0.8
_STATUS_KEYS = ("live_bytes", "stored_bytes", "written_bytes", "cleaned_bytes", "checkpoint_count",
                "checkpoint_running", "cleaner_running")


def _get_counters(client: Client, volume_name: str) -> Json:
    status = client.get_status(volume_name)
    return {key: status[key] for key in _STATUS_KEYS}


def _run_bench(client: Client, uri: str, *options: object) -> Json:
    report = client.run_command("bench", uri, "--window", "1h", *options)
    metrics = report["total"]["read" if "--read-percent" in options else "write"]
    return {"bytes": metrics["bytes"], "seconds": report["elapsed_seconds"],
            "verification": report["verification"]}


def _compute_sample_digests(connection: nbd.NBD, seed: int) -> list[str]:
    """Reads from the second half of the volume, which is not written after the samples."""
    sample_count = connection.get_size() // _SAMPLE_BYTES
    indexes = random.Random(seed).choices(range(sample_count // 2 + 1, sample_count),
                                          k=_SAMPLE_COUNT)
    return [hashlib.sha1(connection.pread(_SAMPLE_BYTES, index * _SAMPLE_BYTES)).hexdigest()
            for index in indexes]


def _connect_uri(uri: str) -> nbd.NBD:
    connection = nbd.NBD()
    connection.connect_uri(uri)
    return connection


def age_volume(client: Client, arguments: Namespace) -> Json:
    client.run_command("volume", "create", arguments.volume, "--size", arguments.size)
    uri = client.attach_volume(arguments.volume)
    return {"fill": _run_bench(client, uri, "--fill", "--shuffle", "--sizes", "16K,32K,64K"),
            "overwrite": _run_bench(client, uri, "--bytes", arguments.overwrite_bytes),
            "status": _get_counters(client, arguments.volume)}


def stop_agent_in_checkpoint(client: Client, arguments: Namespace) -> Json:
    """Writes until a checkpoint runs, and then sends SIGSTOP to the agent."""
    name = arguments.volume
    client.run_command("volume", "detach", name)  # Empties the tail.
    uri = client.attach_volume(name)
    checkpoint_count = client.get_status(name)["checkpoint_count"]
    _run_bench(client, uri, "--bytes", int(arguments.tail_bytes * _SAVED_TAIL_FRACTION) & -512)
    client.run_command("volume", "sync", name)
    connection = _connect_uri(uri)
    seed = random.getrandbits(32)
    digests = _compute_sample_digests(connection, seed)
    half_bytes = connection.get_size() // 2 // _SAMPLE_BYTES * _SAMPLE_BYTES
    connection.shutdown()
    command = client.make_command("bench", uri, "--region", half_bytes, "--duration", "1h")
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as load:
        try:
            while True:
                status = _get_counters(client, name)
                if status["checkpoint_count"] != checkpoint_count or load.poll() is not None:
                    raise BenchmarkError(f"a checkpoint or the load ended too early: {status}")
                if status["checkpoint_running"]:
                    os.kill(arguments.agent_pid, signal.SIGSTOP)
                    return {"status": status, "seed": seed,
                            "digest": hashlib.sha1(json.dumps(digests).encode()).hexdigest()}
        finally:
            load.kill()


def recover_volume(client: Client, arguments: Namespace) -> Json:
    start_time = time.monotonic()
    attachment = client.run_command("volume", "attach", arguments.volume, "--force")
    connection = _connect_uri(attachment["uri"])
    # Writes back what it has read, so that the volume stays verifiable.
    connection.pwrite(connection.pread(_PROBE_BYTES, 0), 0)
    seconds = time.monotonic() - start_time
    digests = _compute_sample_digests(connection, arguments.seed)
    connection.shutdown()
    if (digest := hashlib.sha1(json.dumps(digests).encode()).hexdigest()) != arguments.digest:
        raise BenchmarkError(f"the samples differ: expected={arguments.digest} actual={digest}")
    return {"first_write_seconds": seconds, "recovery_seconds": attachment["recovery_seconds"],
            "status": _get_counters(client, arguments.volume)}


def verify_volume(client: Client, arguments: Namespace) -> Json:
    size_bytes = client.get_status(arguments.volume.partition("@")[0])["size_bytes"]
    start, end = (size_bytes // _SAMPLE_BYTES * index // arguments.part_count * _SAMPLE_BYTES
                  for index in (arguments.part_index, arguments.part_index + 1))
    return _run_bench(client, client.attach_volume(arguments.volume), "--read-percent", 100,
                      "--pattern", "sequential", "--sizes", "128K", "--alignment", "128K",
                      "--depth", 128, "--offset", start, "--region", end - start,
                      "--bytes", end - start, "--verify", "--expect-filled")
