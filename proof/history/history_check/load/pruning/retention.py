"""Turns a table's retention on and off, between the changes of its columns."""

import random
import time
from datetime import UTC, datetime
from functools import partial

from history_check.fields import AT
from history_check.load import checkpoints
from history_check.load.pruning import admins
from history_check.load.pruning.marked import KEEP_SECONDS
from history_check.load.pruning.subject import Subject
from history_check.record import Event, Json, outcome


class Keeper:
    def __init__(self, subject: Subject) -> None:
        self._subject = subject
        self._client = subject.client
        self._while_on: Event | None = None

    def change_the_table(self) -> None:
        if (draw := random.random()) < 0.65:
            admins.change_a_column(self._subject)
        elif draw < 0.85:
            admins.change_the_layout(self._subject)
        elif self._while_on:
            self._set(None)
            self._client.recorder.finish(self._while_on, {})
            self._while_on = None
        else:
            self._turn_on()

    def await_expiry(self) -> None:
        """Merged rows that are well overdue must go, though nobody writes any more."""
        if not self._while_on:
            self._turn_on()
        self._client.insist(partial(checkpoints.in_one_request, self._client, self._subject.table))
        overdue = datetime.fromtimestamp(int(time.time()) - 2 * KEEP_SECONDS, UTC).isoformat()
        body = {"count": True, "where": f"{self._column()} < '{overdue}'"}
        while self._client.insist(self._subject.post("overdue", "scan", body, "count"))["count"]:
            time.sleep(1)

    def _turn_on(self) -> None:
        request = self._subject.table.request("retention", keep_seconds=KEEP_SECONDS)
        self._while_on = self._client.recorder.begin("retention", request, "")
        self._set({"column": self._column(), "keep_millis": KEEP_SECONDS * 1000})

    def _set(self, retention: Json | None) -> None:
        request = admins.change_of(self._subject, self._subject.describe())
        reply = self._client.call(request | {"change": {"kind": "set_retention", "retention": retention}})
        if outcome(reply) != "table":
            raise RuntimeError(f"setting the retention to {retention} gave {reply}")

    def _column(self) -> str:
        return str(next(each["name"] for each in self._subject.describe()["schemas"][-1]["fields"] if each["id"] == AT))
