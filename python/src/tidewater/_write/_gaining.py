"""Moves a writer to later schemas as its rows bring new columns."""

import threading
from collections.abc import Callable

from .._net._protocol import Message
from .._tables import Table
from .._values._fitting import Fitter, OnRejected


class WriterColumns:
    """What one writer knows of its table's columns. Thread-safe."""

    def __init__(
        self,
        table: Table,
        start: Callable[[Message], Callable[[], Message]],
        on_rejected: OnRejected | None,
        cuts_nanoseconds: bool = False,
    ) -> None:
        self.cuts_nanoseconds = cuts_nanoseconds
        self._table = table
        self._start = start
        self._on_rejected = on_rejected
        self._lock = threading.RLock()
        self.gains = table.gains_columns
        self.fitter = self._fitter_of(table, None)

    def bring(self, columns: Message) -> Fitter:
        call = self._table.call("bring_columns", 0) | {"schema_id": self._table.schema_id, "columns": columns}
        table = Table.from_definition(self._start(call)()["definition"])
        with self._lock:
            self.gains = table.gains_columns
            if table.schema_id > self._table.schema_id:
                self.fitter, self._table = self._fitter_of(table, table.schema_id), table
            return self.fitter

    def gains_now(self) -> bool:
        self._describe()
        return self.gains

    def has_place_now(self, name: str) -> bool:
        """Whether the table would gain a column of this lower-case name, or has one that was ever called so."""
        schemas = self._describe()["schemas"]
        ids = {field["id"] for schema in schemas for field in schema["fields"] if field["name"].strip().lower() == name}
        return self.gains or any(field["id"] in ids for field in schemas[-1]["fields"])

    def column_for(self, name: str) -> str | None:
        """The name now of the column that was last called so in lower case, or of one that the table would gain."""
        schemas = self._describe()["schemas"]
        ids = [field["id"] for schema in schemas for field in schema["fields"] if field["name"].strip().lower() == name]
        if not ids:
            return name if self.gains else None
        return next((field["name"] for field in schemas[-1]["fields"] if field["id"] == ids[-1]), None)

    def _describe(self) -> Message:
        definition: Message = self._start({"op": "describe_table", "table": self._table.name, "with_merges": False})()[
            "definition"
        ]
        self.gains = Table.from_definition(definition).gains_columns
        return definition

    def _fitter_of(self, table: Table, later_id: int | None) -> Fitter:
        def convert(fields: Message) -> Callable[[], Message]:
            return self._start(table.conversion(fields) | ({"cut_nanoseconds": True} if self.cuts_nanoseconds else {}))

        return Fitter(table.schema, convert, self._on_rejected, self, later_id)
