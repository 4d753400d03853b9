"""The time from the loss of stopped servers to full redundancy."""

import time
from argparse import Namespace

from fleet.client import Client
from targets.processes import BenchmarkError, Json, wait_until


def rebuild_server(client: Client, arguments: Namespace) -> Json:
    disks = client.run_command("disk", "list")
    missing_ids = [disk["id"] for disk in disks if disk["state"] == "missing"]
    if not missing_ids:
        raise BenchmarkError("no disk is missing; stop a server first")
    start_time = time.time()
    # Each command surveys all disks, so one per disk would saturate this host.
    client.run_command("disk", "replace", *missing_ids, "--yes")
    wait_until(lambda: client.run_command("status")["degraded_column_count"] == 0,
               "full redundancy", arguments.timeout)
    end_time = time.time()
    earlier_bytes = {disk["id"]: disk["copied_bytes"] or 0 for disk in disks}
    copied_bytes = [disk["copied_bytes"] - earlier_bytes[disk["id"]]
                    for disk in client.run_command("disk", "list") if disk["state"] == "up"]
    return {"start_time": start_time, "seconds": end_time - start_time,
            "lost_disk_count": len(missing_ids), "copied_bytes": sum(copied_bytes),
            "target_disk_count": sum(map(bool, copied_bytes))}
