#!/usr/bin/python3
"""Draws the images of docs/performance.md from the recorded p99.9 of each time window."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

from targets.processes import Json


def plot_latencies(plot: Json) -> Figure:
    figure = Figure(figsize=(8, 3.2), layout="constrained")
    axes = figure.subplots()
    for series in plot["series"]:
        latencies_ms = series["p99.9_ms"]
        times = [(index + 0.5) * series["window_seconds"] for index in range(len(latencies_ms))]
        axes.plot(times, latencies_ms, label=series["label"])
    if fault_seconds := plot.get("fault_seconds"):
        axes.axvspan(*fault_seconds, color="0.92", zorder=0)
    axes.set(title=plot["title"], xlabel="seconds", ylabel="write+flush p99.9 (ms)", yscale="log")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.legend()
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, help="images are written beside it",
                        default=Path(__file__).parent.parent / "docs/images/latency.json")
    data_path = parser.parse_args().data
    for name, plot in json.loads(data_path.read_text()).items():
        image_path = data_path.with_name(f"{name}.png")
        plot_latencies(plot).savefig(image_path, dpi=100)
        print(image_path)


if __name__ == "__main__":
    main()
