#!/usr/bin/python3
"""Stands in for Ceph's `rbd`, with the diffs that formats/generate_rbd_diffs.py has recorded.

FAKE_RBD_STATE names a JSON file beside those diffs, with the image's `prefix` and `snapshots`.
An export ends with its `exit_status`, and then adopts the members of its `after_export`.
"""

import json
import os
import sys
from pathlib import Path

DIFF_NAMES = {
    ("pool/plain@a", "-"): "full",
    ("pool/plain@b c", "-", "--from-snap=a"): "grown",
    ("pool/plain@d", "-", "--from-snap=b c"): "unaligned",
    ("pool/plain@d", "-", "--from-snap=b c", "--whole-object"): "whole-object",
}


def main() -> int:
    state_path = Path(os.environ["FAKE_RBD_STATE"])
    state = json.loads(state_path.read_text())
    match sys.argv[1:]:
        case ["info", "pool/plain", "--format=json"]:
            print(json.dumps({"block_name_prefix": state["prefix"]}))
        case ["snap", "ls", "pool/plain", "--format=json"]:
            print(json.dumps([{"id": id, "name": name} for name, id in state["snapshots"].items()]))
        case ["export-diff", "--no-progress", *arguments]:
            diff_path = state_path.with_name(f"{DIFF_NAMES[tuple(arguments)]}.diff")
            sys.stdout.buffer.write(diff_path.read_bytes())
            if "after_export" in state:
                state_path.write_text(json.dumps(state | state["after_export"]))
            return int(state.get("exit_status", 0))
        case _:
            print("rbd: error opening image: (2) No such file or directory", file=sys.stderr)
            return 2
    return 0


if __name__ == "__main__":
    sys.exit(main())
