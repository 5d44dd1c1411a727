"""Reads a table whole: as it is now, at a receipt, and since an earlier one."""

import json
import random
import time
from collections.abc import Callable, Collection
from dataclasses import replace
from functools import partial

from history_check.load import checkpoints, reads, tables
from history_check.load.pruning import marked
from history_check.load.pruning.subject import Subject
from history_check.load.versions import VersionReader
from history_check.record import OLD_FILES, Event, Json, outcome


class Readers:
    def __init__(self, subject: Subject, versions: VersionReader) -> None:
        self._client, self._table = subject.client, subject.table
        self._versions = versions
        self._read: list[Json] = []

    def scan(self, base_only: bool = False) -> Json:
        body = {"base_only": base_only}
        path = f"/v1/tables/{self._table.name}/scan"
        return self._client.fetch("survey", self._table.request("survey", **body), path, body, surveyed)

    def tally(self) -> Json:
        """By a count, or by the table's figures."""
        route, body, key = random.choice([("scan", {"count": True}, "count"), ("stats", None, "rows")])
        path = f"/v1/tables/{self._table.name}/{route}"
        return self._client.fetch("tally", self._table.request(route), path, body, partial(_tallied, key))

    def read_a_receipt(self, pause_seconds: float) -> Json:
        """The read is recorded with the times of its checkpoint, since a receipt must keep what it had then."""
        client = self._client
        sent = client.recorder.now()
        if not (receipt := (reply := checkpoints.in_one_request(client, self._table)).get("receipt")):
            return reply
        event = Event("survey", sent, client.recorder.now(), receipt | {"base_only": False})
        earlier = [each for each in self._read[-4:] if each["done"] < sent]
        client.pause(pause_seconds)
        if outcome(whole := self._read_whole(receipt)) == "survey":
            if earlier:
                whole["since"] = self._read_since(receipt, random.choice(earlier))
            client.recorder.write(replace(event, reply=whole))
            self._read.append(receipt | {"done": event.done})
        return whole

    def await_erasure(self, store: str, streamed: set[int], late_writes: Callable[[], Collection[str]]) -> None:
        """Rows that have gone must leave the data files. Only streamed ones count: a spare part may keep others."""
        kept = {each for group in self._client.insist(self.scan)["groups"] for each in group["ids"]}
        location = tables.describe(self._client, self._table)["receipt"]["metadata_location"]
        folders = location.rpartition("/")[0].rpartition("/")[2].partition("-")[0]
        while (found := self._versions.ids_in_files(store, folders, late_writes())) & streamed - kept:
            time.sleep(5)
        if kept and not found:
            raise RuntimeError(f"the search found no row of {self._table.name}, and so proves nothing")

    def _read_whole(self, receipt: Json) -> Json:
        """A failure is recorded as that of any read of a version."""
        sent, node = self._client.recorder.now(), ""
        if self._versions.available and not OLD_FILES.search(receipt["metadata_location"]) and random.random() < 0.5:
            reply = self._versions.survey(receipt, marked.survey)
        else:
            reply = self._scan_pinned(node := random.choice(self._client.wire.nodes), receipt, {"format": "jsonl"})
        if outcome(reply) != "survey":
            self._client.recorder.add("version", sent, receipt, reply, node)
        return reply

    def _read_since(self, receipt: Json, earlier: Json) -> Json:
        sent, node = self._client.recorder.now(), random.choice(self._client.wire.nodes)
        asked = {"since": earlier["position"], "include_replacements": random.random() < 0.4}
        reply = self._scan_pinned(node, receipt, asked)
        if outcome(reply) not in ("survey", "rows_replaced"):
            self._client.recorder.add("since", sent, receipt, reply, node)
        return reply | asked | {"earlier_done": earlier["done"]}

    def _scan_pinned(self, node: str, receipt: Json, body: Json) -> Json:
        return self._client.wire.send(node, f"/v1/tables/{reads.pinned_name(receipt)}/scan", body, surveyed)


def surveyed(content: bytes) -> Json:
    return marked.survey([json.loads(line) for line in content.splitlines()])


def _tallied(key: str, content: bytes) -> Json:
    body = json.loads(content)
    return {"result": "count", "rows": body.get("stats", body)[key]}
