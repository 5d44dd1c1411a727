"""A batch job that wants only the new rows: docs/new-rows.md."""

import uuid
from collections.abc import Callable

from history_check.load import checkpoints, reads
from history_check.load.client import Client
from history_check.load.tables import Table
from history_check.record import Json, outcome


class Follower:
    """Checkpoints a table, reads the rows since its last receipt, and moves on only if it got them all."""

    def __init__(self, client: Client, table: Callable[[], Table]) -> None:
        self._client = client
        self._table = table
        self._name = uuid.uuid4().hex[:8]
        self._last: Json | None = None

    def run(self, pause_seconds: float) -> None:
        while self._client.pause(pause_seconds):
            self._read()
        self._read()

    def _read(self) -> None:
        ticket = checkpoints.seal(self._client, self._table())
        receipt = ticket and checkpoints.finish(self._client, ticket)
        if not ticket or not receipt or "position" not in receipt:  # a node from before an upgrade gives none
            return
        note = {"follower": self._name, "began": ticket.began}
        if self._last:
            note |= {"since": self._last["position"], "since_table_id": self._last["table_id"]}
        reply = self._client.insist(lambda: reads.scan_since(self._client, receipt | note))
        if outcome(reply) == "rows":
            self._last = receipt
        elif outcome(reply) == "bad_position":
            self._last = None
