"""An honest record of a table that loses rows and columns. It follows the story of the other tables."""

from collections.abc import Callable
from typing import Any

from history_check.parts import FIXED_FIELDS, weight_of
from history_check.record import Json

TABLE = {"table": "shop.orders", "table_id": "orders-id"}
SCHEMAS = [{"a": 5, "b": 6}, {"c": 5, "b": 6}, {"c": 5}, {"c": 5, "b": 7}]
# Batches of four rows, so each part is one. Numbers are times: only the first is old enough to expire.
OLD, EARLY, LATE, STALE = 10**6, 900 * 10**6, 901 * 10**6, 902 * 10**6
ALL = (0, 1, 2, 3)


def survey(schema: int, held: dict[int, tuple[int, ...]]) -> Json:
    """Every batch was sent in the first schema."""
    sent = {name: [field] if field in SCHEMAS[0].values() else [] for name, field in SCHEMAS[schema].items()}
    weight = sum(weight_of(field) for fields in sent.values() for field in fields)
    parts = [[batch, part, 1, 1, 0, weight] for batch, indexes in held.items() for part in indexes]
    return {"result": "survey", "columns": sent, "parts": parts}


def described(schemas: list[dict[str, int]]) -> Json:
    fields = [[*FIXED_FIELDS, *({"name": name, "id": field} for name, field in each.items())] for each in schemas]
    return {"result": "table", "definition": {"id": "orders-id", "schemas": [{"fields": each} for each in fields]}}


def tell(add: Callable[..., None]) -> None:
    def append(name: str, batch: int, reply: Json) -> None:
        place = {"stream": "s", "token": 1, "offset": 0, "schema_id": 0}
        add(name, "append", TABLE | place | {"batch": batch, "count": 4, "spoiled": False, "marked": True}, reply)

    def read(name: str, reply: Json, **request: Any) -> None:
        add(name, "survey", TABLE | {"base_only": False} | request, reply)

    def change(index: int, op: str, *names: str) -> None:
        add(op, "column_change", TABLE | {"op": op, "from_schema_id": index, "names": names}, {"result": "changed"})
        add(f"after {op}", "describe_table", {"table": "shop.orders"}, described(SCHEMAS[: index + 2]))

    add("create orders", "create_table", TABLE, {"result": "table"})
    append("old batch", OLD, {"result": "appended"})
    append("early batch", EARLY, {"result": "appended"})
    read("whole receipt", survey(0, {OLD: ALL, EARLY: ALL}), metadata_location="v1")
    named = {"first": EARLY, "last": STALE, "part": 1, "dry_run": False}
    add("dry run", "delete", TABLE | named | {"part": 2, "dry_run": True}, {"result": "deleted", "rows": 1})
    add("delete", "delete", TABLE | named, {"result": "deleted", "rows": 1})
    append("late batch", LATE, {"result": "appended"})
    kept = {EARLY: (0, 2, 3), LATE: ALL}
    read("after the delete", survey(0, {OLD: ALL} | kept))
    add("retention", "retention", TABLE)
    read("after the retention", survey(0, {OLD: (3,)} | kept))
    add("first columns", "describe_table", {"table": "shop.orders"}, described(SCHEMAS[:1]))
    change(0, "rename_column", "a", "c")
    new = {"earlier": "v1", "new_parts": survey(1, {LATE: ALL})["parts"]}
    read("after the rename", survey(1, {OLD: (3,)} | kept) | new, metadata_location="v2")
    add("second columns", "describe_table", {"table": "shop.orders"}, described(SCHEMAS[:2]))
    change(1, "drop_column", "b")
    change(2, "add_column", "b")
    append("stale batch", STALE, {"result": "error", "code": "schema_conflict"})
    read("after the reuse", survey(3, {OLD: (3,)} | kept))
    add("erasure", "erasure", TABLE, {"keys": [], "unseen": 0})
