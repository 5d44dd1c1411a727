"""The rows that writers send, and the summary in which rows are recorded."""

import itertools
import random
import zlib
from collections import defaultdict
from collections.abc import Iterable

from history_check.load.columns import draw_value, plain_value
from history_check.record import Json

FIRST_FIELDS = [
    {"id": 1, "name": "batch", "required": True, "type": "long"},
    {"id": 2, "name": "place", "required": True, "type": "int"},
    {"id": 3, "name": "part", "required": True, "type": "int"},
    {"id": 4, "name": "text", "required": False, "type": "string"},
    {"id": 5, "name": "amount", "required": False, "type": "int"},
]

next_batch_id = itertools.count(1).__next__


def make_rows(batch: int, count: int, schema: Json) -> list[Json]:
    rows = []
    for place in range(count):
        row: Json = {"batch": batch, "place": place, "part": random.randrange(3)}
        for column in schema["fields"]:
            if not column["required"] and random.random() < 0.8:
                row[column["name"]] = draw_value(column)
        rows.append(row)
    return rows


def describe_batch(batch: int, rows: list[Json], spoiled: bool = False) -> Json:
    """What the record keeps of a batch in place of its rows."""
    return {"batch": batch, "count": len(rows), "digest": summarize(rows)[0][3] if rows else 0, "spoiled": spoiled}


def summarize(rows: Iterable[Json]) -> list[list[int]]:
    """`[batch, rows, distinct rows, digest]` for each batch. A null and a missing column digest alike."""
    digests: dict[int, list[tuple[int, int]]] = defaultdict(list)
    for row in rows:
        values = sorted((name, plain_value(name, value)) for name, value in row.items() if value is not None)
        digests[row.get("batch") or 0].append((row.get("place", -1), zlib.crc32(repr(values).encode())))
    return [
        [batch, len(held), len({place for place, _ in held}), sum(digest for _, digest in held) % 2**32]
        for batch, held in digests.items()
    ]
