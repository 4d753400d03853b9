"""Times the commands of `firn`. Those that change anything act on temporary volumes."""

import secrets
import shlex
from argparse import Namespace
from collections import defaultdict

from fleet.client import Client
from targets.processes import Json

_COMMANDS = (
    "status",
    "disk list",
    "volume list",
    "volume create {volume} --size 500GB",
    "volume attach {volume}",
    "volume status {volume}",
    "volume sync {volume}",
    "volume set {volume} --flush-mode durable",
    "volume resize {volume} --size 1TB",
    "volume detach {volume}",
    "volume delete {volume} --yes",
)


def time_commands(client: Client, arguments: Namespace) -> Json:
    seconds = defaultdict(list)
    for _ in range(arguments.repeats):
        name = f"timing-{secrets.token_hex(4)}"
        for command in _COMMANDS:
            seconds[command].append(
                round(client.time_command(*shlex.split(command.format(volume=name))), 3))
    return seconds
