"""The tables of docs/keys.md. Each write also adds a witness, a key that never changes, so a read shows its writes."""

import itertools
import json
import random
import uuid
from collections.abc import Callable
from functools import partial
from urllib.parse import urlencode

from history_check.load import reads
from history_check.load.actors import Actors
from history_check.load.client import Client
from history_check.load.tables import Table
from history_check.load.transactions import as_lines
from history_check.load.versions import VersionReader
from history_check.record import OLD_FILES, Event, Json, outcome

TABLES, BUSY_TABLES = 15, 4
KEYS = 30  # a write's number is above these, and is its witness's key
TYPES = {"id": "int", "name": "string", "version": "long", "write": "long", "place": "int", "tag": "int"}
SCHEMA = {
    "type": "struct",
    "fields": [{"id": at + 1, "name": name, "type": TYPES[name], "required": False} for at, name in enumerate(TYPES)],
}
RULES: list[Json] = [{}, {"version_column": "version"}, {"keep_first": True}]
KEY_COLUMNS = [["id"], ["name"], ["name", "id"], ["id"]]
BRIEFLY_MILLIS = 2000

_next_write = itertools.count(KEYS).__next__


class KeyedTables:
    """A few are busy. The others are checkpointed only all at once."""

    def __init__(self, client: Client, namespace: str, versions: VersionReader) -> None:
        self._client = client
        keys = [{"columns": KEY_COLUMNS[index % 4], **RULES[index % 3]} for index in range(TABLES)]
        self.tables = [
            Table(f"{namespace}.keyed_{index}", 1, ["tag"][: index % 2], primary_key=key, schemas=[SCHEMA])
            for index, key in enumerate(keys)
        ]
        # Under a version column, forgetting a deleted key would change which row stands.
        self._each = [_Keyed(client, table, versions, index == 3) for index, table in enumerate(self.tables)]

    def start(self, actors: Actors) -> None:
        for keyed in self._each[:BUSY_TABLES]:
            for writer in ("first", "second"):
                actors.repeat(f"writing to {keyed.table.name}", 1, 0, partial(keyed.write_as, writer, 1.2))
            actors.repeat(f"reading {keyed.table.name}", 1, 2, partial(self._client.impatiently, keyed.scan))
            actors.repeat(f"following {keyed.table.name}", 1, 4, keyed.follow)
            actors.repeat(f"changing {keyed.table.name}", 1, 30, keyed.change)
        for keyed in self._each[BUSY_TABLES:]:
            actors.repeat(f"writing to {keyed.table.name}", 1, 0, partial(keyed.write_as, "only", 5))
        actors.repeat("bursts of keyed checkpoints", 1, 20, self._burst)

    def _burst(self) -> None:
        for thread in [self._client.spawn(keyed.follow) for keyed in self._each[BUSY_TABLES:]]:
            thread.join()

    def conclude(self, actors: Actors) -> None:
        for keyed in self._each:
            actors.start(f"the last read of {keyed.table.name}", keyed.follow)


class _Keyed:
    def __init__(self, client: Client, table: Table, versions: VersionReader, forgets: bool) -> None:
        self.table = table
        self._client, self._versions, self._forgets = client, versions, forgets
        self._path = f"/v1/tables/{table.name}"
        self._key: Json = table.primary_key or {}
        self._followed: Json = {"position": "start", "rows": []}
        self._last_witness: int | None = None

    def write_as(self, name: str, pause_seconds: float) -> None:
        """Writes in every way, one write at a time, until one is refused."""
        stream = self._step(f"{self._path}/streams/{name}/open", {})
        holder = self._step(f"{self._path}/transactions/{name}/open", {})
        offset, handle = stream.get("next_offset"), holder.get("handle")
        while "handle" in stream and handle and self._client.pause(pause_seconds):
            rows = self._draw_rows()
            way = random.choice(["stream", "stream", "post", "commit", "parts"])
            if way == "stream":
                query = urlencode({"handle": stream["handle"], "offset": offset})
                reply = self._write(rows, f"streams/{name}/append?{query}", as_lines(rows))
                offset = reply.get("next_offset", offset)
            elif way == "post":
                reply = self._write(rows, "rows", as_lines(rows), {"Idempotency-Key": uuid.uuid4().hex})
            elif way == "commit":
                reply = self._write(rows, f"transactions/{name}/commit?{urlencode({'handle': handle})}", as_lines(rows))
            else:
                later_first = [self._step(f"{self._path}/parts", as_lines(half)) for half in (rows[1:], rows[:1])]
                parts = [each["part"] for each in reversed(later_first)]
                reply = self._write(rows, f"transactions/{name}/commit-parts", {"handle": handle, "parts": parts})
            if outcome(reply) != "done":
                return
            handle = reply["handle"] if way in ("commit", "parts") else handle

    def _draw_rows(self) -> list[Json]:
        write = _next_write()
        keys = [*(int(KEYS * random.random() ** 2) for _ in range(random.randint(1, 8))), write]
        rows = []
        for place, key in enumerate(keys):
            row = {"id": key, "name": f"k{key}", "write": write, "place": place, "tag": random.randrange(3)}
            deletes = key < KEYS and not self._key.get("keep_first") and random.random() < 0.2
            rows.append(row | {"version": write // 50 + random.randrange(4)} | ({"_delete": True} if deletes else {}))
        return rows

    def _write(self, rows: list[Json], route: str, body: Json | bytes, headers: Json | None = None) -> Json:
        """Some are sent again later, when they must not win over newer rows."""
        client, request = self._client, self.table.request("write")
        send = partial(client.fetch, "keyed_copy", request, f"{self._path}/{route}", body, _done, headers)
        noted = [[row["id"], row["version"], "_delete" in row] for row in rows]
        event = client.recorder.begin("keyed_write", request | {"rows": noted}, "")
        client.recorder.finish(event, reply := client.insist(send))
        if outcome(reply) == "done":
            self._last_witness = rows[-1]["id"]
            if random.random() < 0.1:
                client.spawn(lambda: client.pause(4) and send())
        return reply

    def scan(self, client: Client) -> None:
        path, witness = f"{self._path}/scan", self._last_witness
        if witness and random.random() < 0.2:
            client.fetch("keyed_get", self.table.request("get", key=witness), path, self._getting(witness), scanned)
        else:
            body = {"base_only": random.random() < 0.3}
            client.fetch("keyed_read", self.table.request("scan", **body), path, body, scanned)

    def _getting(self, key: int) -> Json:
        return {"key": [str(key) if name == "id" else f"k{key}" for name in self._key["columns"]]}

    def follow(self) -> None:
        """Reads a receipt in every way. That is recorded with the times of its checkpoint."""
        recorder, sent = self._client.recorder, self._client.recorder.now()
        receipt = self._step(f"{self._path}/checkpoint", {})
        event = Event("keyed_read", sent, recorder.now(), self.table.request("checkpoint"))
        scan = partial(self._step, f"/v1/tables/{reads.pinned_name(receipt)}/scan")
        if outcome(whole := scan({}, scanned)) != "standing":
            return
        key = random.randrange(KEYS)
        event.reply = whole | {
            "key": key,
            "got": scan(self._getting(key), scanned).get("rows"),
            "count": scan({"count": True}).get("count"),
            "stock": self._read_as_stock(receipt),
            "earlier": self._followed["rows"],
            "forgets": self._forgets,
            "changes": scan({"since": self._followed["position"], "changes": True}, scanned),
        }
        recorder.write(event)
        self._followed = {"position": receipt["position"], "rows": whole["rows"]}

    def _read_as_stock(self, receipt: Json) -> list[Json] | None:
        """A failure is recorded as that of any read of a version."""
        if not self._versions.available or OLD_FILES.search(receipt["metadata_location"]) or random.random() < 0.6:
            return None
        sent = self._client.recorder.now()
        if outcome(reply := self._versions.survey(receipt, standing)) != "standing":
            self._client.recorder.add("version", sent, receipt, reply)
        return reply.get("rows")

    def change(self) -> None:
        """Each has maintenance rewrite files under the writers, or gives later files another schema."""
        if not (definition := self._client.call({"op": "describe_table", "table": self.table.name}).get("definition")):
            return
        schemas, draw = definition["schemas"], random.random()
        if draw < 0.4:
            fields = [dict(each) for each in schemas[-1]["fields"]]
            fields[0]["type"] = random.choice([fields[0]["type"], "long"])
            fields.append({"id": len(fields) + 1, "name": f"added_{len(fields)}", "type": "long", "required": False})
            call = self.table.request("alter_table", schema={"type": "struct", "fields": fields})
        else:
            change: Json = {"kind": "sort_by", "terms": [random.choice(["tag", "name desc", "version"])]}
            if self._forgets and not definition["rules"].get("keep_deletes_millis"):
                change = {"kind": "keep_deletes", "keep_millis": BRIEFLY_MILLIS}
            elif draw < 0.6:
                change = {"kind": "partition_by", "terms": [random.choice(["tag", "bucket(2, name)"])]}
            call = self.table.request("change_table", change=change, from_revision=definition["rules"]["revision"])
        self._client.call(call | {"from_schema_id": len(schemas) - 1})

    def _step(self, path: str, body: Json | bytes, parse: Callable[[bytes], Json] | None = None) -> Json:
        return self._client.insist(partial(self._client.fetch, "keyed_step", {}, path, body, parse or _done))


def standing(rows: list[Json]) -> Json:
    """`[key, write, place in the write, whether it deletes]` for each row."""
    found = [[row["id"], row["write"], row["place"], bool(row.get("_delete"))] for row in rows]
    return {"result": "standing", "rows": sorted(found)}


def scanned(content: bytes) -> Json:
    return standing([json.loads(line) for line in content.splitlines()])


def _done(content: bytes) -> Json:
    return dict(json.loads(content)) | {"result": "done"}
