#!/usr/bin/env python3
"""Writes journal/README.md from the entries' titles. With --check, fails if it is stale or a link in any page is broken."""

import re
import sys
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
JOURNAL = ROOT / "journal"

AREAS = {
    "log": "The log, its fence and its format",
    "shard": "A shard's streams, packs and merges",
    "table": "Changing and publishing tables",
    "control": "Membership and placement",
    "store": "Object stores",
    "lake": "Rows, Parquet and Iceberg",
    "readers": "Stock readers",
    "clients": "Clients",
    "loading": "The command line and loading files",
    "server": "The node's port, threads and monitoring",
    "repair": "Backups, restores and lost objects",
    "speed": "Speed",
    "testing": "Testing",
}

INTRODUCTION = """# Journal

Each [decision](#decisions) gives the problem, the options with their numbers, and the choice. Each [bug](#bugs) gives how it showed,
its cause, its fix and its test. An entry's figures and class names are of the code of its day.
[The manual](../README.md#docs) describes the product as it is.

`scripts/index-journal.py` writes this page from each entry's title, the question in italics below it, and any notice above it.
"""


def line_for(entry: Path) -> str:
    found = re.search(
        r"^# (.*)\n(?:\n\*([^*\n]+\?)\*\n)?", text := entry.read_text(), re.MULTILINE
    )
    if not found:
        sys.exit(f"error: {entry} has no title")
    title, question = found.groups()
    notice = text[: found.start()]
    remarks = [question] if question else []
    if superseded := re.match(r"Superseded( in part)?", notice):
        remarks.append(f"({superseded.group().lower()})")
    if "never released" in notice:
        remarks.append("(of an unreleased commit)")
    return " ".join([f"- [{title}]({entry.relative_to(JOURNAL)})", *remarks]) + "\n"


def in_natural_order(entry: Path) -> str:
    return re.sub(r"\d+", lambda number: number.group().zfill(4), entry.stem)


def index() -> str:
    page = INTRODUCTION
    unlisted = set(JOURNAL.rglob("*.md")) - {JOURNAL / "README.md"}
    for kind in ("decisions", "bugs"):
        page += f"\n## {kind.capitalize()}\n"
        for area, heading in AREAS.items():
            if entries := sorted(
                (JOURNAL / kind / area).glob("*.md"), key=in_natural_order
            ):
                page += f"\n### {heading}\n\n" + "".join(map(line_for, entries))
                unlisted -= set(entries)
    if unlisted:
        sys.exit(
            f"error: {min(unlisted)} is not in decisions/AREA or bugs/AREA. The areas are {', '.join(AREAS)}"
        )
    return page


def prose_of(page: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


@cache
def anchors_of(page: Path) -> set[str]:
    """Each heading's anchor, as GitHub spells it."""
    return {
        re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
        for heading in re.findall(r"(?m)^#+ (.*)", prose_of(page))
    }


def leads_somewhere(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors_of(target))


def broken_links() -> list[str]:
    pages = [
        *ROOT.glob("*.md"),
        *ROOT.glob("docs/*.md"),
        *ROOT.glob("examples/*.md"),
        *ROOT.glob("workloads/*.md"),
        *ROOT.glob("product/*/*.md"),
        *ROOT.glob("tools/*/*.md"),
        *ROOT.glob("proof/*/*.md"),
        *JOURNAL.rglob("*.md"),
    ]
    return [
        f"{page.relative_to(ROOT)}: there is no {link}"
        for page in pages
        for link in re.findall(r"\]\(([\w./#-]+)\)", prose_of(page))
        if not leads_somewhere(page, link)
    ]


def main() -> None:
    page = JOURNAL / "README.md"
    if sys.argv[1:] != ["--check"]:
        page.write_text(index())
    faults = broken_links()
    if page.read_text() != index():
        faults.append("journal/README.md is stale: run scripts/index-journal.py")
    if faults:
        sys.exit("\n".join(faults))


if __name__ == "__main__":
    main()
