"""Times the commands of `firn`. They change only temporary volumes, or undo their change."""

import secrets
import shlex
import tempfile
from argparse import Namespace
from collections import defaultdict
from pathlib import Path

from fleet.client import Client
from targets.processes import Json

_IMAGE_BYTES = 16 << 20
_COMMANDS = (
    "status",
    "volume list",
    "disk list",
    "df",
    "versions",
    "top --once --interval 1s",
    "cluster key list",
    "server ok-to-stop {server}",
    "server maintenance enter {server}",
    "server maintenance exit {server}",
    "metadata backup {directory}/metadata",
    "volume create {volume} --size 500GB",
    "volume attach {volume}",
    "volume status {volume}",
    "volume sync {volume}",
    "volume wait {volume} --attachment {attachment} --epoch 1",
    "volume set {volume} --flush-mode durable",
    "volume resize {volume} --size 1TB",
    "snapshot create {volume}@first",
    "snapshot create {volume}@second",
    "snapshot list {volume}",
    "snapshot diff {volume}@second --since first",
    "volume clone {volume}@first {volume}-clone",
    "volume flatten {volume}-clone",
    "volume delete {volume}-clone --yes",
    "volume detach {volume}",
    "snapshot rollback {volume}@second --yes",
    "snapshot delete {volume}@first --yes",
    "snapshot delete {volume}@second --yes",
    "volume delete {volume} --yes",
    "volume import {directory}/image {volume}",
    "volume export {volume} {directory}/export",
    "scrub {volume}",
    "volume delete {volume} --yes",
    "disk drain {disk}",
    "disk drain {disk} --cancel",
)


def time_commands(client: Client, arguments: Namespace) -> Json:
    disk = next(disk for disk in client.run_command("disk", "list") if disk["state"] == "up")
    seconds = defaultdict(list)
    for _ in range(arguments.repeats):
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "image").write_bytes(secrets.token_bytes(_IMAGE_BYTES))
            values = {"volume": f"timing-{secrets.token_hex(4)}", "directory": directory,
                      "server": disk["server"], "disk": disk["id"]}
            for command in _COMMANDS:
                if "{attachment}" in command:
                    values["attachment"] = client.get_status(values["volume"])["attachment_id"]
                words = [word.format(**values) for word in shlex.split(command)]
                seconds[command].append(round(client.time_command(*words), 2))
    return seconds
