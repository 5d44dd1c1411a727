"""Rows whose values tell which row and field they were sent for, and the filters that remove them."""

import itertools
import json
import random
import time
from collections import defaultdict
from datetime import UTC, datetime

from history_check.fields import AT, BORN, ID, NEST, TAG, value_fields
from history_check.record import Json

TAGS = 3
KEEP_SECONDS = 32  # so that it is looked at every 2 s, and a wrong clock of 30 s would show
TIME_NAMES = ("at", "born", "seen")
IDS = 10**9

next_id = itertools.count(1).__next__


def column(field: int, name: str, kind: str | Json = "long") -> Json:
    return {"id": field, "name": name, "required": field in (ID, TAG), "type": kind}


SCHEMA = {
    "type": "struct",
    "fields": [
        column(ID, "id"),
        column(TAG, "tag", "int"),
        column(AT, "at", "timestamptz"),
        column(BORN, "born", "timestamptz"),
        column(NEST, "nest", {"type": "struct", "fields": [column(8, "a"), column(9, "b")]}),
        column(6, "a"),
        column(7, "b"),
    ],
}


def draw_rows(count: int, tag: int | None = None) -> list[Json]:
    """What the record keeps of each. Some are past a retention already, and some soon will be."""
    return [
        {"id": next_id(), "tag": random.randrange(TAGS) if tag is None else tag, "at": _draw_time()}
        for _ in range(count)
    ]


def _draw_time() -> int | None:
    now = int(time.time())
    return random.choice([None, None, now + 86_400, now, now - 3 * KEEP_SECONDS])


def encode(rows: list[Json], schema: Json) -> bytes:
    """The second time column is always long past, so a retention that went by name would take every row."""
    names = {each["id"]: each["name"] for each in schema["fields"]}
    lines = []
    for row in rows:
        at = row["at"] and datetime.fromtimestamp(row["at"], UTC).isoformat()
        line = {"id": row["id"], "tag": row["tag"], names[AT]: at, names[BORN]: "1990-01-01T00:00:00Z", "nest": {}}
        for path, field in value_fields(schema).items():
            parent, _, name = path.rpartition(".")
            (line[parent] if parent else line)[name] = field * IDS + row["id"]
        lines.append(json.dumps(line) + "\n")
    return "".join(lines).encode()


def survey(rows: list[Json]) -> Json:
    """The rows' ids, grouped by which field's value they hold under each path. Another row's counts as field 0."""
    groups: dict[tuple[tuple[str, int], ...], list[int]] = defaultdict(list)
    for row in rows:
        values = {name: value for name, value in row.items() if name not in ("id", "tag", "nest", *TIME_NAMES)}
        values |= {f"nest.{name}": value for name, value in (row.get("nest") or {}).items()}
        shape = ((path, value // IDS * (value % IDS == row["id"])) for path, value in values.items() if value)
        groups[tuple(sorted(shape))].append(row["id"])
    return {"result": "survey", "groups": [{"fields": dict(shape), "ids": ids} for shape, ids in groups.items()]}


def where(picked: Json) -> str:
    return "tag = {tag} and id between {first} and {last}".format(**picked)
