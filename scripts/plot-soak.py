#!/usr/bin/env python3
"""Plots a run of scripts/soak, and prints each figure by quarter of the run. Needs matplotlib.

usage: scripts/plot-soak.py DIR PICTURE.png
"""

import json
import re
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from statistics import median
from typing import Any

from matplotlib import pyplot

Second = dict[str, Any]
ByMinute = dict[int, float]
Summary = Callable[[list[float]], float]

HISTOGRAM_LINE = re.compile(r"^ *\d+: +\d+ +(\d+) +(\S+)", re.MULTILINE)
LIVE_HEAP = "live heap"
MIB = 1 << 20


def by_minute(
    points: Iterable[tuple[float, float | None]], summary: Summary
) -> ByMinute:
    minutes = defaultdict(list)
    for second, value in points:
        if value is not None:
            minutes[int(second // 60)].append(value)
    return {minute: summary(values) for minute, values in sorted(minutes.items())}


def uses_of_memory(account: str) -> dict[str, int]:
    """Bytes, from one of the files that scripts/soak saves. All but the live heap add up to resident memory less the heap."""

    def last(pattern: str) -> int:
        return int(re.findall(pattern, account)[-1])

    def jvm(category: str) -> int:
        return 1024 * last(rf"{category} ?\(?reserved=\d+KB, committed=(\d+)KB")

    def malloc(tag: str) -> int:
        return last(rf'<{tag}"(?: count="\d+")? size="(\d+)"')

    code = jvm(" Code") + jvm(" Metaspace") + jvm(" Class")
    allocated = (
        malloc('system type="current')
        + malloc('total type="mmap')
        - malloc('total type="fast')
        - malloc('total type="rest')
    )
    libraries = allocated - 1024 * last(r"malloc: (\d+)KB")
    resident = 1024 * sum(map(int, re.findall(r"\nRss: +(\d+)", account)))
    return {
        # A histogram counts the collector's own filler as live.
        LIVE_HEAP: sum(
            int(size)
            for size, name in HISTOGRAM_LINE.findall(account)
            if "Filler" not in name
        ),
        "compiled code and classes": code,
        "direct buffers": jvm(" Other"),
        "the rest of the JVM": jvm("Total:") - jvm("Java Heap") - code - jvm(" Other"),
        "allocated by libraries": libraries,
        "freed, and program files": resident - jvm("Total:") - libraries,
    }


def memory(folder: Path) -> dict[str, ByMinute]:
    points = defaultdict(list)
    for file in folder.glob("memory-*.txt"):
        account = file.read_text()
        # The node may have stopped while the last one was written.
        if "\nRss:" in account:
            for use, size in uses_of_memory(account).items():
                points[use].append((int(file.stem.removeprefix("memory-")), size / 1e6))
    return {use: by_minute(sizes, max) for use, sizes in points.items()}


def panels(timeline: list[Second], folder: Path) -> dict[str, dict[str, ByMinute]]:
    def line(
        part: str, value: Callable[[Any], float | None], summary: Summary = median
    ) -> ByMinute:
        return by_minute(
            (
                (each["second"], value(each[part]))
                for each in timeline
                if each.get(part)
            ),
            summary,
        )

    uses = memory(folder)
    return {
        "Resident memory of the node that stays up, MB": {
            name: line("cost", lambda cost: cost["node_rss_mb"][0] * MIB / 1e6, summary)
            for name, summary in (("most in the minute", max), ("least", min))
        },
        "Its live heap, MB": {LIVE_HEAP: uses.pop(LIVE_HEAP)},
        "Its memory outside the heap, MB": uses,
        "Objects in the bucket": {
            "objects": line("cost", lambda cost: cost["objects"])
        },
        "Bytes in the bucket, MB": {
            "stored": line("cost", lambda cost: cost["stored_bytes"] / 1e6)
        },
        "Backlog": {
            "unmerged MB": line(
                "backlog", lambda backlog: backlog["unmerged_bytes"] / 1e6, max
            ),
            "oldest unmerged row, s": line(
                "backlog", lambda backlog: backlog["oldest_unmerged_s"], max
            ),
        },
        "All nodes' processor time, cores": {
            "cores": line("cost", lambda cost: sum(cost["node_cpu_cores"]))
        },
        "Append wait, ms": {
            "p50 of the median second": line("append_ms", lambda waits: waits["p50"]),
            "p99 of the median second": line("append_ms", lambda waits: waits["p99"]),
        },
    }


def main(folder: Path, picture: Path) -> None:
    report = json.loads((folder / "report.json").read_text())
    minutes = len(report["timeline"]) // 60
    shown = panels(report["timeline"], folder)
    bursts = [
        burst for burst in report["bursts"] if burst["checkpoint_ms"]["count"] > 1
    ]
    shown["Checkpoint wait in each burst, ms"] = {
        name: by_minute(
            ((burst["at_s"], burst["checkpoint_ms"][name]) for burst in bursts), max
        )
        for name in ("p50", "p99")
    }

    figure, grid = pyplot.subplots(
        3, 3, figsize=(15, 11), sharex=True, layout="constrained"
    )
    for axes, (title, lines) in zip(grid.flat, shown.items()):
        for name, points in lines.items():
            whole = {
                minute: value for minute, value in points.items() if minute < minutes
            }
            axes.plot(list(whole), list(whole.values()), label=name)
            quarters = (
                [value for minute, value in whole.items() if minute * 4 // minutes == n]
                for n in range(4)
            )
            print(
                f"{title}: {name}:",
                *(f"{median(values):,.1f}" for values in quarters if values),
                sep="\t",
            )
        for fault in report["faults"]:
            axes.axvline(fault["at_s"] / 60, color="0.9", zorder=0)
        axes.set_title(title)
        axes.set_ylim(0, 1.1 * axes.get_ylim()[1])
        if len(lines) > 1:
            axes.legend(fontsize="small")
    figure.supxlabel(
        "Minutes. At each grey line a node is killed, stopped or wiped, and started again."
    )
    figure.savefig(picture, dpi=80)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*map(Path, sys.argv[1:]))
