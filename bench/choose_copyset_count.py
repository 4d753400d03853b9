#!/usr/bin/python3
"""Computes rebuild time and yearly loss probability for each number of copyset layers.

The parallelism per layer count comes from measure_rebuild.py. Everything else is an assumption
that an option changes. Prints a Markdown table.
"""

import argparse
import math

SECONDS_PER_YEAR = 365 * 86400
# Medians of `parallel_disk_count` on 128 disks, with the layer count changed in the source.
MEASURED_PARALLELISM = ["2=4.5", "4=8.4", "8=13.7", "16=20.5"]


def compute_row(arguments: argparse.Namespace, layer_count: int, parallel_count: float) -> str:
    triple_count = layer_count * arguments.disks / 3
    data_bytes = arguments.terabytes_per_disk * 1e12
    rebuild_seconds = data_bytes / (parallel_count * arguments.megabytes_per_second * 1e6)
    # The probability that one given disk fails while another is missing or being rebuilt.
    overlap = arguments.annual_failure_rate * (
        (60 * arguments.grace_minutes + rebuild_seconds) / SECONDS_PER_YEAR
    )
    unreadable = -math.expm1(-8 * data_bytes / layer_count * arguments.bit_error_rate)
    # After one member of a triple, both others fail, or one fails and the last has a bad sector.
    independent = (
        3 * triple_count * arguments.annual_failure_rate * overlap * (overlap + 2 * unreadable)
    )
    correlated = -math.expm1(triple_count * math.log1p(-arguments.event_disk_fraction**3))
    return (
        f"| {layer_count} | {triple_count:,.0f} | {parallel_count:g} "
        f"| {rebuild_seconds / 60:.0f} min | {independent:.1e} | {correlated:.1e} "
        f"| {arguments.columns / triple_count:.0f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    for name, default, description in [
        ("--disks", 2000, "in the cluster"),
        ("--columns", 129000, "of all volumes"),
        ("--terabytes-per-disk", 2.25, "stored on each"),
        ("--megabytes-per-second", 100, "the copy rate of one disk"),
        ("--grace-minutes", 10, "until a missing disk is replaced"),
        ("--annual-failure-rate", 0.02, "of one disk"),
        ("--bit-error-rate", 1e-17, "unreadable bits per bit read"),
        ("--event-disk-fraction", 0.001, "of all disks, destroyed at once by a correlated event"),
    ]:
        parser.add_argument(name, type=float, default=default, help=description)
    parser.add_argument("--parallelism", nargs="+", default=MEASURED_PARALLELISM,
                        metavar="LAYERS=DISKS", help="measured disks that copy at once")
    arguments = parser.parse_args()
    print("| Layers | Triples | Disks copying | Rebuild | Loss per year, independent failures "
          "| Loss per correlated event | Volumes damaged per loss |")
    print("|---" * 7 + "|")
    for item in arguments.parallelism:
        layer_count, parallel_count = item.split("=")
        print(compute_row(arguments, int(layer_count), float(parallel_count)))


if __name__ == "__main__":
    main()
