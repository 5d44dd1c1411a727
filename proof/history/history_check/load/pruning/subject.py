"""One table that loses rows and columns, and the ways to reach it."""

import json
from dataclasses import dataclass, field
from functools import partial

from history_check.load import tables
from history_check.load.client import Client
from history_check.load.tables import Table
from history_check.record import Json


@dataclass
class Subject:
    client: Client
    table: Table
    streamed: set[int] = field(default_factory=set)

    def describe(self) -> Json:
        return dict(tables.describe(self.client, self.table)["definition"])

    def post(self, kind: str, route: str, body: Json | bytes, result: str, **notes: object) -> "partial[Json]":
        """What sends one copy to a route of the table. `result` names a success."""
        request, path = self.table.request(kind, **notes), f"/v1/tables/{self.table.name}/{route}"
        return partial(self.client.fetch, kind, request, path, body, lambda got: json.loads(got) | {"result": result})
