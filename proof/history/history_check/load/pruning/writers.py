"""Writers that stay with the schema that they opened with, while columns change under them."""

import base64
import random
import uuid
from functools import partial

import pyarrow as pa
import tidewater

from history_check.load.pruning import marked
from history_check.load.pruning.clients import Clients
from history_check.load.tables import Table
from history_check.record import PYTHON_CLIENT, Json, outcome

REOPEN_CHANCE = 0.02


class Writers:
    def __init__(self, clients: Clients, table: Table, most_rows: int, pause_seconds: float) -> None:
        self._clients = clients
        self._table = table
        self._most_rows = most_rows
        self._pause_seconds = pause_seconds

    def by_calls(self, stream: str) -> None:
        """Writes until it is refused, or chooses to open again. It also sends old batches, which may have gone."""
        client, table = self._clients.http, self._table
        schemas, tablet = self._clients.schemas(table), table.tablet_of(stream)
        session = {"writer": uuid.uuid4().hex, "life": 0}
        opening = table.request("open_stream", tablet=tablet, stream=stream, writer=session["writer"], epoch=0)
        opened = client.call(opening, session)["stream"]
        client.recorder.note("session", writer=session["writer"], stream=opened)
        offset, sent = opened["next_offset"], list[tuple[Json, Json]]()
        while self._goes_on():
            rows, note = self._next_batch(schemas)
            place = {"tablet": tablet, "stream": stream, "token": opened["token"], "offset": offset}
            request = table.request("append", **place, sequence=len(sent) + 1, format="arrow", rows=_encode(rows))
            sent.append((request | {"schema_id": note["schema_id"], "cursor": str(note["batch"])}, note | session))
            if outcome(client.call(*sent[-1])) != "appended":
                return
            offset += len(rows)
            if random.random() < 0.1:
                client.spawn(partial(client.attempt, *random.choice(sent)))
        listing = client.call(table.request("list_streams", tablet=tablet))
        request = table.request("list_streams", stream=stream, offset=offset)
        client.recorder.add("listed_stream", client.recorder.now(), request, listing)

    def by_the_library(self) -> None:
        clients, table = self._clients, self._table
        schemas = clients.schemas(table)
        stream = clients.python.stream(table.name, "python")
        known = len(clients.schemas(table)) == len(schemas)  # or else it may have opened with another schema
        while known and self._goes_on():
            rows, note = self._next_batch(schemas)
            request = table.request("append", stream="python", token=None, offset=stream.next_offset, **note)
            if outcome(clients.record("append", request, PYTHON_CLIENT, partial(_store, stream, rows))) != "appended":
                break
        stream.abandon()

    def _goes_on(self) -> bool:
        return self._clients.http.pause(self._pause_seconds) and random.random() > REOPEN_CHANCE

    def _next_batch(self, schemas: list[Json]) -> tuple[pa.Table, Json]:
        batch, count = marked.next_batch(), random.randint(1, self._most_rows)
        note = {"batch": batch, "count": count, "schema_id": len(schemas) - 1, "spoiled": False, "marked": True}
        return marked.make(batch, count, schemas[-1]), note


def _store(stream: tidewater.Stream, rows: pa.Table) -> Json:
    stream.append(rows).result()
    return {"result": "appended"}


def _encode(rows: pa.Table) -> str:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows)
    return base64.b64encode(sink.getvalue()).decode()
