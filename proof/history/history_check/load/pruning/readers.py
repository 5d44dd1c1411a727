"""Reads a table whole, as it is now or at a receipt, with every client and with two stock readers."""

import importlib.util
import json
import random
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import pyarrow as pa

from history_check.load import bucket, checkpoints, reads
from history_check.load.pruning import marked
from history_check.load.pruning.clients import HTTP, Clients
from history_check.load.tables import Table, describe
from history_check.load.versions import failed_read
from history_check.record import PYTHON_CLIENT, Event, Json, outcome


def _with_pyiceberg(location: str, properties: dict[str, str]) -> pa.Table:
    from pyiceberg.table import StaticTable

    return StaticTable.from_metadata(location, properties).scan().to_arrow()


def _with_polars(location: str, properties: dict[str, str]) -> pa.Table:
    import polars

    options = {key: value for key, value in properties.items() if not key.endswith("timeout")}
    return polars.scan_iceberg(location, storage_options=options).collect().to_arrow()


STOCK_READERS: dict[str, Callable[[str, dict[str, str]], pa.Table]] = {
    "PyIceberg": _with_pyiceberg,
    "Polars": _with_polars,
}


class Readers:
    def __init__(self, clients: Clients, table: Table) -> None:
        self._clients = clients
        self._table = table
        self._keys = bucket.iceberg_properties() if importlib.util.find_spec("pyiceberg") else None
        self._stock = [name for name in STOCK_READERS if self._keys and importlib.util.find_spec(name.lower())]
        self._earlier: Json | None = None

    def scan(self) -> Json:
        base_only, way = random.random() < 0.2, self._clients.draw("scan")
        request = self._table.request("survey", base_only=base_only)
        return self._clients.record("survey", request, way, partial(self._scan, way, base_only))

    def read_a_receipt(self, pause_seconds: float) -> Json:
        """The read is recorded with the times of its checkpoint, since a receipt must keep what it had then."""
        client = self._clients.http
        ticket = checkpoints.seal(client, self._table)
        receipt = ticket and checkpoints.finish(client, ticket)
        if not ticket or not receipt:
            raise RuntimeError(f"a checkpoint of {self._table.name} was refused")
        event = Event("survey", ticket.began, client.recorder.now(), receipt | {"base_only": False})
        client.pause(pause_seconds)
        way = random.choice([self._clients.draw("scan"), *self._stock])
        whole = self._read(receipt, way, partial(self._scan, way, receipt=receipt))
        if outcome(whole) == "survey":
            client.recorder.write(replace(event, node=way, reply=whole | self._new_rows(receipt)))
        return whole

    def await_erasure(self, store: str, last: Json, seconds: float) -> None:
        """Waits until the table's Parquet files hold nothing that its last read lacked."""
        client, kept = self._clients.http, {(batch, part) for batch, part, *_ in last["parts"]}
        location = describe(client, self._table)["receipt"]["metadata_location"]
        sent = client.recorder.now()
        while True:
            files = bucket.parts_in_files(store, location, self._keys or {})
            keys = [key for key, parts in files.items() if parts - kept]
            if not keys or client.recorder.now() > sent + seconds:
                break
            time.sleep(5)
        unseen = len(kept.difference(*files.values()))
        client.recorder.add("erasure", sent, self._table.request("erasure"), {"keys": keys, "unseen": unseen})

    def _new_rows(self, receipt: Json) -> Json:
        """Now and then, also reads the rows since the last receipt at which it did so."""
        if "position" not in receipt or random.random() < 0.5:  # a node from before an upgrade gives none
            return {}
        since = {"since": self._earlier["position"] if self._earlier else "start"}
        new = self._read(receipt, HTTP, partial(self._post, reads.pinned_name(receipt), since))
        if outcome(new) != "survey":
            return {}
        earlier, self._earlier = self._earlier, receipt
        return {"new_parts": new["parts"], "earlier": earlier and earlier["metadata_location"]}

    def _read(self, receipt: Json, way: str, through_a_node: Callable[[], Json]) -> Json:
        """A failure is recorded as that of any read of a version."""
        recorder = self._clients.http.recorder
        sent = recorder.now()
        try:
            if way in STOCK_READERS:
                return marked.survey(STOCK_READERS[way](receipt["metadata_location"], self._keys or {}))
        except Exception as failure:  # noqa: BLE001 - recorded, and judged by its kind
            recorder.add("version", sent, receipt, reply := failed_read(failure))
            return reply
        if outcome(reply := self._clients.attempt(through_a_node)) != "survey":
            recorder.add("version", sent, receipt, reply, way)
        return reply

    def _scan(self, way: str, base_only: bool = False, receipt: Json | None = None) -> Json:
        name = reads.pinned_name(receipt) if receipt else self._table.name
        if way == HTTP:
            return self._post(name, {"base_only": base_only})
        if way == PYTHON_CLIENT:
            return marked.survey(self._clients.python.scan(name, base_only=base_only).to_arrow())
        flags = ["--format=arrow", *["--base-only"] * base_only, *["--receipt=-"] * bool(receipt)]
        return _survey(self._clients.command("scan", self._table.name, *flags, given=json.dumps(receipt).encode()))

    def _post(self, name: str, body: Json) -> Json:
        wire = self._clients.http.wire
        return wire.send(random.choice(wire.nodes), f"/v1/tables/{name}/scan", body | {"format": "arrow"}, _survey)


def _survey(content: bytes) -> Json:
    return marked.survey(pa.ipc.open_stream(content).read_all())
