"""Creates and attaches the volumes of one hypervisor, or moves those of another to it."""

import os
import time
from argparse import Namespace

import nbd

from fleet.client import Client, list_volume_names, map_in_parallel
from targets.processes import BenchmarkError, Json

_BLOCK_BYTES = 4096


def provision_volumes(client: Client, arguments: Namespace) -> Json:
    def provision_volume(name: str) -> tuple[float, float]:
        return (client.time_command("volume", "create", name, "--size", arguments.size),
                client.time_command("volume", "attach", name))

    names = list_volume_names(arguments.prefix, arguments.count)
    start_time = time.time()
    seconds = map_in_parallel(provision_volume, names, arguments.concurrency)
    return {"start_time": start_time, "end_time": time.time(), "volume_count": len(seconds),
            "create_seconds_max": max(pair[0] for pair in seconds),
            "attach_seconds_max": max(pair[1] for pair in seconds)}


def take_over_volumes(client: Client, arguments: Namespace) -> Json:
    start_time = time.time()
    seconds = map_in_parallel(lambda name: client.time_command("volume", "attach", name, "--force"),
                              arguments.volumes, len(arguments.volumes))
    return {"start_time": start_time, "end_time": time.time(), "volume_count": len(seconds),
            "attach_seconds_max": max(seconds)}


def migrate_volumes(client: Client, arguments: Namespace) -> Json:
    """The pause is the first write on this host, which hands the volume over."""
    pauses_ms = []
    for name in arguments.volumes:
        handle = nbd.NBD()
        handle.connect_uri(client.attach_volume(
            name, "--migrate-from", client.get_status(name)["attachment_id"]))
        time.sleep(arguments.copy_seconds)
        old_block, new_block = handle.pread(_BLOCK_BYTES, 0), os.urandom(_BLOCK_BYTES)
        start_time = time.monotonic()
        handle.pwrite(new_block, _BLOCK_BYTES)
        pauses_ms.append(round(1000 * (time.monotonic() - start_time)))
        if handle.pread(2 * _BLOCK_BYTES, 0) != old_block + new_block:
            raise BenchmarkError(f"volume {name} returned wrong data after its migration")
        handle.shutdown()
    return {"pauses_ms": pauses_ms}
