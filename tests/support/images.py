"""Image files, and commands that read or write an image through a pipe."""

import os
import subprocess
from pathlib import Path

from support.block_io import run_tool
from support.command_line import CommandLine, get_binary_path


def write_image(path: Path, size: int, data_by_offset: dict[int, bytes]) -> None:
    with path.open("wb") as file:
        file.truncate(size)
        for offset, data in data_by_offset.items():
            os.pwrite(file.fileno(), data, offset)


def assert_same_content(first: object, second: object) -> None:
    """Each argument is a path or an NBD URI."""
    run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", first, second)


def start_piped_command(
    cluster: CommandLine, *arguments: object, stderr: int = subprocess.PIPE
) -> subprocess.Popen[bytes]:
    command = [get_binary_path(), "--config", cluster.config_path, *arguments]
    return subprocess.Popen(
        [str(word) for word in command], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        stderr=stderr,
    )


def export_and_compare(cluster: CommandLine, name: str, expected_content: bytes) -> None:
    with start_piped_command(cluster, "volume", "export", name, "-") as process:
        content, message = process.communicate()
    assert process.returncode == 0, message
    matches = content == expected_content
    assert matches, f"the export of {name} differs from the expected content"
