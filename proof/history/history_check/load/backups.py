"""Backs the cluster up under its load, restores that as a new cluster, and reads all that the new one holds."""

import json
import random
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import replace
from functools import partial
from typing import Protocol

from history_check.load import checkpoints, keyed, reads
from history_check.load.client import Client
from history_check.load.posts import Post, Poster
from history_check.load.pruning.readers import surveyed
from history_check.load.tables import Table
from history_check.load.wire import Wire
from history_check.record import MALFORMED, UNKNOWN_OUTCOMES, Event, Json, outcome


class Vault(Protocol):
    """A command that has not ended after `killed_after` seconds is killed."""

    def back_up(self, killed_after: float | None) -> Json: ...
    def restore(self, killed_after: float | None) -> Json: ...
    def serving(self) -> AbstractContextManager[Wire]:
        """Runs a node on what was restored. The next restore makes another cluster."""


class Drill:
    def __init__(
        self,
        client: Client,
        vault: Vault,
        poster: Poster,
        followed: Table,
        tables: list[Table],
        pruned: list[Table],
        keyed: list[Table],
    ) -> None:
        self._client, self._recorder, self._vault = client, client.recorder, vault
        self._poster = poster
        self._followed, self._tables, self._pruned, self._keyed = followed, tables, pruned, keyed

    def run(self) -> None:
        """What the new cluster holds is recorded with the times of its backup, as a read of the old one."""
        positions, posts = [self._take_a_position()], self._poster.acknowledged
        rival = self._client.spawn(partial(self._abandon_by_chance, "backup", self._vault.back_up))
        rival.join(random.uniform(0, 10))
        began = self._finish("backup", self._vault.back_up)
        positions.append(self._take_a_position())
        rival.join()
        self._abandon_by_chance("backup", self._vault.back_up)
        backup = Event("restored", began, self._recorder.now())
        self._abandon_by_chance("restore", self._vault.restore)
        self._finish("restore", self._vault.restore)
        with self._vault.serving() as wire:
            for table in self._tables:
                own = [each for each in posts if each.request["table_id"] == table.id]
                reply = _contents(wire, table, positions if table is self._followed else [], own)
                self._recorder.write(replace(backup, request=table.request("restore"), reply=reply))
            for table in self._pruned:
                reply = _ask(wire, table.name, "scan", {"base_only": False}, surveyed)
                request = table.request("restore", base_only=False, read=self._recorder.now())
                self._recorder.write(replace(backup, request=request, reply=reply))
            for table in self._keyed:
                reply, request = _ask(wire, table.name, "scan", {}, keyed.scanned), table.request("scan", restored=True)
                self._recorder.write(replace(backup, kind="keyed_read", request=request, reply=reply))

    def _take_a_position(self) -> Json:
        """With the rows that it stands for. A receipt may expire before it is read."""
        client = self._client
        while True:
            receipt = client.insist(partial(checkpoints.in_one_request, client, self._followed))["receipt"]
            if outcome(rows := client.insist(partial(reads.scan_pinned, client, receipt))) == "rows":
                return {"position": receipt["position"], "taken": self._recorder.now(), "earlier": rows["batches"]}

    def _abandon_by_chance(self, kind: str, command: Callable[[float | None], Json]) -> None:
        if random.random() < 0.5:
            self._recorder.add(kind, self._recorder.now(), {}, command(random.uniform(1, 8)))

    def _finish(self, kind: str, command: Callable[[float | None], Json]) -> float:
        """Gives the time at which the run that succeeded began."""
        while True:
            began = self._recorder.now()
            self._recorder.add(kind, began, {}, reply := command(None))
            if outcome(reply) == "done":
                return began
            if outcome(reply) not in UNKNOWN_OUTCOMES:
                raise RuntimeError(f"the {kind} gave {reply}")


def _contents(wire: Wire, table: Table, positions: list[Json], posts: list[Post]) -> Json:
    """Posts from before the backup are repeated between its two reads, and must add nothing."""
    ask = partial(_ask, wire, table.name)
    rows = ask("scan", {"base_only": False}, reads.scanned)
    repeats = [outcome(_insist(partial(each.send, wire, wire.nodes[0]))) for each in posts]
    pinned = partial(_ask, wire, reads.pinned_name(ask("checkpoint", {}, json.loads)), "scan")
    return rows | {
        "streams": ask("streams", None, json.loads)["streams"],
        "transactions": ask("transactions", None, json.loads)["transactions"],
        "repeats": repeats,
        "merged": pinned({"format": "jsonl"}, reads.scanned)["batches"],
        "positions": [each | pinned({"since": each["position"]}, reads.scanned) for each in positions],
    }


def _ask(wire: Wire, table: str, route: str, body: Json | None, parse: Callable[[bytes], Json]) -> Json:
    return _insist(partial(wire.send, wire.nodes[0], f"/v1/tables/{table}/{route}", body, parse))


def _insist(send: Callable[[], Json]) -> Json:
    while outcome(reply := send()) in UNKNOWN_OUTCOMES - {MALFORMED, "internal"}:
        time.sleep(0.3)
    return reply
