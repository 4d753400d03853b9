#!/usr/bin/python3
"""The libvirt hook and `firn-libvirt-resume`. See firn_guests/command_line.py."""

import sys
from pathlib import Path

if __name__ == "__main__":
    # The package lies beside this file, except for the copy in bin.
    sys.path.append(str(Path(__file__).resolve().parents[1] / "lib/firn"))
    sys.dont_write_bytecode = True  # dpkg would leave those files behind.
    from firn_guests.command_line import main

    sys.exit(main(sys.argv[1:]))
