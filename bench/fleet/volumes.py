"""Creates and attaches the volumes of one hypervisor, or takes over those of another."""

import time
from argparse import Namespace

from fleet.client import Client, list_volume_names, map_in_parallel
from targets.processes import Json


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
