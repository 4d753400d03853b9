"""The threads of a running process."""

import re
from pathlib import Path


def count_thread_wakeups(process_id: int, thread_name: str) -> list[int]:
    """Returns the voluntary context switches of each thread that is named `thread_name`."""
    statuses = [path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/status")]
    return [
        int(re.findall(r"\bvoluntary_ctxt_switches:\s+(\d+)", status)[0])
        for status in statuses if status.startswith(f"Name:\t{thread_name}\n")
    ]
