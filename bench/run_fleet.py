#!/usr/bin/python3
"""Measures a cluster on separate hosts. Each step runs on one host and prints JSON.

The steps start no daemon and contact no host except through the configuration file. Run them with
any remote execution tool. docs/internals/bench.md gives the order.
"""

import json
import math
import os
import sys
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from pathlib import Path

from fleet import commands, link, load, monitor, rebuild, recovery, summary, volumes
from fleet.client import Client
from targets.processes import BenchmarkError, Json


def parse_arguments() -> Namespace:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("--firn", type=Path, default="firn", help="the executable")
    parser.add_argument("--config", type=Path,
                        default=os.environ.get("FIRN_CONFIG", "/etc/firn/firn.toml"))
    steps = parser.add_subparsers(required=True)

    def add_step(name: str, function: Callable[[Client, Namespace], Json | None],
                 description: str) -> ArgumentParser:
        step = steps.add_parser(name, help=description, description=description)
        step.set_defaults(run_step=function)
        return step

    provision = add_step("provision", volumes.provision_volumes,
                         "create volumes PREFIX-0, PREFIX-1, ... and attach them on this host")
    provision.add_argument("--size", default="500GB")
    provision.add_argument("--concurrency", type=int, default=4)
    step = add_step("load", load.run_load, "write to those volumes, and verify them")
    step.add_argument("--duration", type=float, default=60, help="seconds")
    step.add_argument("--start-time", type=float, default=0, help="Unix time")
    step.add_argument("--region", default="1G", help="the part of each volume that is written")
    step.add_argument("--burst-count", type=int, default=3)
    step.add_argument("--burst-rate", type=int, default=0, help="writes/s; 0: closed loop")
    step.add_argument("--trickle-rate", type=float, default=2, help="writes/s")
    for step in (provision, step):
        step.add_argument("--prefix", required=True)
        step.add_argument("--count", type=int, default=100)

    step = add_step("take-over", volumes.take_over_volumes, "force volumes onto this host at once")
    step.add_argument("volumes", nargs="+")
    step = add_step("migrate", volumes.migrate_volumes,
                    "migrate idle volumes to this host in turn, and overwrite one block of each")
    step.add_argument("volumes", nargs="+")
    step.add_argument("--copy-seconds", type=float, default=2, help="QEMU's copy of the memory")
    step = add_step("time-commands", commands.time_commands, "time commands; needs a local agent")
    step.add_argument("--repeats", type=int, default=3)
    step = add_step("rebuild", rebuild.rebuild_server,
                    "declare every missing disk lost, and time the repair")
    step.add_argument("--timeout", type=float, default=600, help="seconds")

    step = add_step("age", recovery.age_volume, "create, fill and overwrite a volume")
    step.add_argument("volume")
    step.add_argument("--size", default="466G")
    step.add_argument("--overwrite-bytes", default="550GB")
    step = add_step("crash", recovery.stop_agent_in_checkpoint,
                    "write a long tail, and stop the agent inside the next checkpoint")
    step.add_argument("volume")
    step.add_argument("--agent-pid", type=int, required=True)
    step.add_argument("--tail-bytes", type=int, default=8 << 30,
                      help="the agent's checkpoint_bytes_min")
    step = add_step("recover", recovery.recover_volume,
                    "time a forced attach and a write, and compare samples of the content")
    step.add_argument("volume")
    step.add_argument("--seed", type=int, required=True, help="from the output of `crash`")
    step.add_argument("--digest", required=True, help="from the output of `crash`")
    step = add_step("verify", recovery.verify_volume, "read and check an aged volume")
    step.add_argument("volume", help="or VOLUME@SNAPSHOT, which many hosts can read at once")
    step.add_argument("--part-index", type=int, default=0)
    step.add_argument("--part-count", type=int, default=1)

    step = add_step("link-receive", lambda _, arguments: link.relay_messages(arguments),
                    "forward the messages of `link-send` to their followers")
    step.add_argument("address", help="HOST:PORT")
    step = add_step("link-send", lambda _, arguments: link.send_messages(arguments),
                    "measure three-way replication over plain TCP to hosts that run `link-receive`")
    step.add_argument("addresses", nargs="+", help="HOST:PORT")
    step.add_argument("--duration", type=float, default=10, help="seconds")
    step.add_argument("--start-time", type=float, default=0, help="Unix time")
    step.add_argument("--depth", type=int, default=96, help="messages of 512 KiB in flight")

    step = add_step("monitor", lambda _, arguments: monitor.monitor_daemons(arguments),
                    "sample the daemons named by the files ROLE.pid in a directory")
    step.add_argument("pid_directory", type=Path)
    step.add_argument("--etcd-url", help="of this host's member")
    step.add_argument("--interval", type=float, default=5, help="seconds")
    for step in (
        add_step("summarize-load", lambda _, arguments: summary.summarize_loads(arguments),
                 "merge outputs of `load`"),
        add_step("summarize-usage", lambda _, arguments: summary.summarize_usage(arguments),
                 "merge outputs of `monitor`"),
    ):
        step.add_argument("files", type=Path, nargs="+")
        step.add_argument("--start-time", type=float, default=0, help="Unix time")
        step.add_argument("--end-time", type=float, default=math.inf, help="Unix time")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    try:
        result = arguments.run_step(Client(arguments.firn, arguments.config), arguments)
    except BenchmarkError as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    print(json.dumps(result))
    return 1 if result.get("errors") else 0


if __name__ == "__main__":
    sys.exit(main())
