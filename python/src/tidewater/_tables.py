"""Creates, finds, changes and drops tables and their streams."""

import uuid
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from typing import Self

import pyarrow as pa

from ._errors import ErrorCode, TidewaterError
from ._net._protocol import RING_SIZE, Message, tablet_of
from ._net._router import Router
from ._net._timing import together
from ._values import _schema

# Arcs of the ring that a listing walks side by side: one for each shard of a new cluster, though any number works.
_ARCS = 12
_NAMES_PER_CALL = 1000
_USUAL_KEEP_DELETES_MILLIS = 7 * 86_400_000


@dataclass(frozen=True)
class Retention:
    """Rows are kept for this long after the time in this column."""

    column: str
    keep: timedelta

    def to_message(self) -> Message:
        if not isinstance(self.keep, timedelta):
            raise TypeError(f"keep must be a timedelta, such as timedelta(days=30), not {self.keep!r}")
        return {"column": self.column, "keep_millis": self.keep // timedelta(milliseconds=1)}

    @classmethod
    def of_table(cls, table: Message) -> Self | None:
        rule = table.get("rules", {}).get("retention")
        if rule is None:
            return None
        (column,) = (field["name"] for field in table["schemas"][-1]["fields"] if field["id"] == rule["field_id"])
        return cls(column, timedelta(milliseconds=rule["keep_millis"]))


@dataclass(frozen=True)
class Table:
    name: str
    id: str
    schema: pa.Schema
    schema_id: int
    tablets: int
    partition_by: list[str]
    gains_columns: bool = False
    retention: Retention | None = None
    sort_by: list[str] = field(default_factory=list)
    publishes_every_merge: bool | None = None
    key: list[str] = field(default_factory=list)
    version_column: str | None = None
    keep: str | None = None
    keep_deletes: timedelta | None = None
    _gained_doubles: frozenset[tuple[str, ...]] = field(default=frozenset(), repr=False, compare=False)

    @classmethod
    def from_definition(cls, table: Message) -> Self:
        schemas = table["schemas"]
        schema = _schema.to_arrow(schemas[-1])
        rules = table.get("rules", {})
        key = _key_of(table, schemas[-1]) or {}
        kept = timedelta(milliseconds=rules.get("keep_deletes_millis") or _USUAL_KEEP_DELETES_MILLIS)
        return cls(
            table["name"],
            table["id"],
            schema,
            len(schemas) - 1,
            table["tablets"],
            table["partition_by"],
            gains_columns=rules.get("gains_columns", False),
            retention=Retention.of_table(table),
            sort_by=[_text_of(key, schemas) for key in rules.get("sorting", {}).get("keys", [])],
            publishes_every_merge=rules.get("publishes_every_merge"),
            key=key.get("columns", []),
            version_column=key.get("version_column"),
            keep=("first" if key["keep_first"] else "last") if key else None,
            keep_deletes=kept if key and not key["keep_first"] else None,
            _gained_doubles=_schema.added_doubles(schemas) if rules.get("gains_columns") else frozenset(),
        )

    def conversion(self, fields: Message) -> Message:
        """A `convert_rows` call. It names the gained doubles by the ids of the schema in `fields`."""
        call = {"op": "convert_rows", "table": self.name} | fields
        doubles = _schema.doubles_in(fields["schema"]) if self._gained_doubles else ()
        gained = [number for path, number in doubles if path in self._gained_doubles]
        return call | {"gained_ids": gained} if gained else call

    def call(self, op: str, tablet: int) -> Message:
        return {"op": op, "table": self.name, "table_id": self.id, "tablet": tablet}


def primary_key(key: str | Sequence[str] | None, version_column: str | None, keep: str | None) -> Message | None:
    """As a `create_table` call has it."""
    if keep not in (None, "first", "last"):
        raise ValueError(f'keep must be "first" or "last", not {keep!r}')
    if key is None:
        if version_column is not None or keep is not None:
            raise TypeError("version_column and keep choose among the rows of one key, so they need key=")
        return None
    columns = [name.strip() for name in key.split(",")] if isinstance(key, str) else list(key)
    return {"columns": columns, "version_column": version_column, "keep_first": keep == "first"}


def _key_of(table: Message, schema: Message) -> Message | None:
    """The same for a table that exists, under the names that its columns have in this schema."""
    if (key := table.get("primary_key")) is None:
        return None
    names = {column["id"]: column["name"] for column in schema["fields"]}
    keep = "first" if key.get("keep_first") else None
    return primary_key([names[each] for each in key["field_ids"]], names.get(key.get("version_field_id")), keep)


def _require_key(table: Message, wanted: Message | None) -> None:
    """Its columns may be named as they are now, or as they were when the table was created."""
    first, now = (_key_of(table, table["schemas"][at]) for at in (0, -1))
    if wanted is not None and repr(wanted).lower() not in (repr(first).lower(), repr(now).lower()):
        own = f"the key {now}" if now else "no key"
        why = f'table "{table["name"]}" already exists, with {own} and not {wanted}. A table\'s key cannot change'
        raise TidewaterError(ErrorCode.TABLE_EXISTS, why)


def _text_of(key: Message, schemas: list[Message]) -> str:
    """A writer may be given only the schemas that it knows, which can lack the column."""
    name = next((column["name"] for column in schemas[-1]["fields"] if column["id"] == key["field_id"]), "")
    return f"{name} desc" if key["descending"] else name


@dataclass(frozen=True)
class StreamState:
    name: str
    next_offset: int
    cursor: str | None
    epoch: int


@dataclass(frozen=True)
class Tables:
    router: Router

    async def create(self, table: str, wanted: Message, if_not_exists: bool = False) -> Table:
        key = wanted.get("primary_key")
        while True:
            call = {"op": "create_table", "table": table, "table_id": str(uuid.uuid4())}
            try:
                return await self._unless_key_is_ignored((await self.router.call(call | wanted))["definition"], key)
            except TidewaterError as refusal:
                if not if_not_exists or refusal.code != ErrorCode.TABLE_EXISTS:
                    raise
            try:
                _require_key(found := await self.definition(table), key)
                return Table.from_definition(found)
            except TidewaterError as gone:
                if gone.code != ErrorCode.NO_SUCH_TABLE:
                    raise

    async def _unless_key_is_ignored(self, made: Message, key: Message | None) -> Table:
        """A node of release 0.4 ignores a key. The table that it makes would keep every row, so it is dropped again."""
        if key is not None and made.get("primary_key") is None:
            await self.router.call({"op": "drop_table", "table": made["name"], "table_id": made["id"]})
            raise TidewaterError(ErrorCode.BAD_REQUEST, "a primary key needs every node to run release 0.5 or later")
        return Table.from_definition(made)

    async def model(self, table: str) -> Message:
        """What `create` needs to make a table like this one."""
        found = await self.definition(table)
        schema = found["schemas"][-1]
        copied = {"schema": schema, "primary_key": _key_of(found, schema)}
        return copied | {key: found[key] for key in ("tablets", "partition_by", "rules")}

    async def describe(self, table: str) -> Table:
        return Table.from_definition(await self.definition(table))

    async def definition(self, table: str) -> Message:
        definition: Message = (await self.router.call({"op": "describe_table", "table": table, "with_merges": False}))[
            "definition"
        ]
        return definition

    async def alter(self, table: str, change: Callable[[Message], Message]) -> Table:
        """Applies `change` to the current schema, and again to a newer one if someone else gets in first."""
        before = await self.definition(table)
        while True:
            wanted, next_id = change(before["schemas"][-1]), len(before["schemas"])
            call = {"op": "alter_table", "table": table, "table_id": before["id"], "from_schema_id": next_id - 1}
            try:
                return Table.from_definition((await self.router.call(call | {"schema": wanted}))["definition"])
            except TidewaterError as refusal:
                if refusal.code != ErrorCode.SCHEMA_CONFLICT:
                    raise
                current = await self.definition(table)
                if current["id"] != before["id"] or len(current["schemas"]) <= next_id:
                    raise
            # The conflict may be with this very change, if its first answer was lost.
            if _schema.to_arrow(current["schemas"][next_id]) == _schema.to_arrow(wanted):
                return Table.from_definition(current)
            before = current

    async def change(self, table: str, change: Message, dry_run: bool = False) -> Table:
        return await self.change_as_read(await self.definition(table), change, dry_run)

    async def change_as_read(self, read: Message, change: Message, dry_run: bool) -> Table:
        """Makes `change` with the columns that `read` has, unless the rule that it sets has changed since."""
        call = {"op": "change_table", "table": read["name"], "table_id": read["id"], "change": change}
        call |= {"from_schema_id": len(read["schemas"]) - 1, "from_revision": read["rules"]["revision"]}
        return Table.from_definition((await self.router.call(call | {"dry_run": dry_run}))["definition"])

    async def drop(self, table: str) -> None:
        await self.router.call({"op": "drop_table", "table": table, "table_id": (await self.definition(table))["id"]})

    async def names(self, namespace: str | None) -> list[str]:
        bounds = [arc * RING_SIZE // _ARCS for arc in range(_ARCS + 1)]
        arcs = await together(self._walk(bounds[arc], bounds[arc + 1], namespace) for arc in range(_ARCS))
        return sorted({name for arc in arcs for name in arc}, key=lambda name: name.split("."))

    async def _walk(self, position: int, end: int, namespace: str | None) -> list[str]:
        names: list[str] = []
        after = None
        while position < end:
            call = {"op": "list_tables", "position": position, "namespace": namespace, "after": after}
            page = await self.router.call(call | {"limit": _NAMES_PER_CALL})
            names += page["tables"]
            position, after = (position, names[-1]) if len(page["tables"]) == _NAMES_PER_CALL else (page["end"], None)
        return names

    async def streams(self, name: str) -> list[StreamState]:
        table = await self.describe(name)
        tablets = await together(self.router.call(table.call("list_streams", i)) for i in range(table.tablets))
        found = sorted((stream for tablet in tablets for stream in tablet["streams"]), key=lambda s: s["name"])
        return [StreamState(s["name"], s["next_offset"], s.get("cursor"), s["epoch"]) for s in found]

    async def delete_stream(self, name: str, stream: str) -> None:
        table = await self.describe(name)
        tablet = tablet_of(stream, table.tablets)
        for state in (await self.router.call(table.call("list_streams", tablet)))["streams"]:
            if state["name"] == stream:
                await self.router.call(
                    table.call("delete_stream", tablet) | {"stream": stream, "token": state["token"]}
                )
                return
        raise TidewaterError(ErrorCode.NO_SUCH_STREAM, f'{name} has no stream "{stream}"')
