"""The schema that a stream writes in, which moves on when its rows bring columns that the table has or may gain."""

from collections.abc import Callable
from dataclasses import dataclass

import pyarrow as pa

from . import _schema
from ._fitting import Convert, Fitter, NewColumns, OnRejected, Rows, gathered
from ._protocol import Message
from ._tables import Table


@dataclass(frozen=True)
class _Version:
    table: Table
    # It raises `NewColumns` before it sets any row aside.
    seeking: Fitter
    plain: Fitter


class Columns:
    """Thread-safe. `start` begins any call, and gives a function that waits for its reply."""

    def __init__(self, table: Table, start: Convert, on_rejected: OnRejected | None) -> None:
        self._start = start
        self._on_rejected = on_rejected
        self._version = self._version_of(table)

    @property
    def schema(self) -> pa.Schema:
        return self._version.table.schema

    def fit(self, given: Rows) -> tuple[pa.Table, int]:
        """The rows that fit, and the id of their schema."""
        rows = gathered(given)
        while True:
            version = self._version
            known = version.table
            try:
                return version.seeking.fit(rows), known.schema_id
            except NewColumns as found:
                call = known.call("bring_columns", 0) | {"schema_id": known.schema_id, "columns": found.columns}
            table = Table.from_definition(self._start(call)()["definition"])
            if table.schema_id == known.schema_id:
                return version.plain.fit(rows), known.schema_id
            self._version = self._version_of(table)

    def _version_of(self, table: Table) -> _Version:
        call = {"op": "convert_rows", "table": table.name, "schema": _schema.from_arrow(table.schema)}

        def seek(fields: Message) -> Callable[[], Message]:
            wait = self._start(call | fields | {"find_columns": True})

            def reply() -> Message:
                if "new_columns" in (converted := wait()):
                    raise NewColumns(converted["new_columns"])
                return converted

            return reply

        plain = Fitter(table.schema, lambda fields: self._start(call | fields), self._on_rejected)
        return _Version(table, Fitter(table.schema, seek, self._on_rejected), plain)
