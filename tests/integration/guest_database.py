"""The host's view of a guest that runs guest_database.sh."""

import re
from pathlib import Path
from typing import Optional

from integration.guest import build_boot_files
from support.block_io import run_tool
from support.command_line import CommandLine
from support.polling import wait_until


def build_database_guest(directory: Path) -> tuple[Path, Path]:
    return build_boot_files(directory, "guest_database.sh", ["sqlite3"])


def import_file_system(cluster: CommandLine, volume_name: str, directory: Path) -> None:
    run_tool("/sbin/mkfs.ext4", "-q", directory / "empty.img", "128M")
    cluster.run_command("volume", "import", directory / "empty.img", volume_name)


def check_file_system(cluster: CommandLine, volume_name: str, directory: Path) -> None:
    """Asserts that the file system needs no repair after its journal is replayed."""
    cluster.run_command("volume", "export", volume_name, directory / "final.img")
    run_tool("/sbin/e2fsck", "-p", "-E", "journal_only", directory / "final.img")
    run_tool("/sbin/e2fsck", "-f", "-n", directory / "final.img")


class DatabaseConsole:
    """Follows the console output, which may cover several boots."""

    def __init__(self, path: Path):
        self._path = path

    def _find_lines(self, word: str) -> list[str]:
        text = self._path.read_text(errors="replace")
        assert not re.search("error|panic", text, re.IGNORECASE), text[-2000:]
        return re.findall(rf"{word} (.*)\n", text)

    def get_committed_count(self) -> int:
        return int(["0", *self._find_lines("COMMITTED")][-1])

    def wait_for_commits(self, transaction_count: int = 10) -> int:
        """Returns the number of the last transaction."""
        line_count = len(self._find_lines("COMMITTED")) + transaction_count
        wait_until(lambda: len(self._find_lines("COMMITTED")) >= line_count, "the guest commits")
        return self.get_committed_count()

    def wait_for_recovery(self, boot_index: int = 0) -> int:
        """Asserts that the database holds exactly the transactions 1 to N, and returns N."""

        def find_report() -> Optional[list[str]]:
            return self._find_lines("RECOVERED")[boot_index:]

        report = wait_until(find_report, "the guest checks its database")[0]
        row_count, last_id, is_balanced, integrity = report.split(maxsplit=3)
        assert (row_count, is_balanced, integrity) == (last_id, "1", "ok"), report
        return int(row_count)
