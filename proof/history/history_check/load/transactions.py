"""The whole job of docs/batch-jobs.md: open a transaction, checkpoint the input, read what is new, and commit."""

import base64
import json
import random
from dataclasses import dataclass
from functools import partial
from typing import Protocol
from urllib.parse import urlencode

from history_check.load import checkpoints, reads
from history_check.load.client import Client
from history_check.load.jobs import Access, Job, JobProcess
from history_check.load.rows import describe_batch, make_rows, next_batch_id
from history_check.load.tables import Table
from history_check.record import PYTHON_CLIENT, Json, outcome

NAME = "job"
FIRST_CURSOR: Json = {"position": "start", "metadata_location": None, "end": 0}
LARGE_COMMIT_BYTES = 10 << 20  # the Python client stages what exceeds 8 MiB
COMMIT_RISK = 4


@dataclass
class Commit:
    request: Json  # what the record keeps
    rows: list[Json]
    parts: list[list[Json]]


class Way(Protocol):
    """How one copy of the job reaches the cluster. Each step records itself."""

    def open(self, request: Json) -> Json: ...
    def checkpoint(self, table: Table) -> Json: ...
    def read(self, receipt: Json, earlier: Json) -> Json: ...
    def commit(self, commit: Commit) -> Json: ...


def run_job(client: Client, way: Way, source: Table, output: Table) -> None:
    """Ends at its first failure. Its rows differ in every run, and the record notes which input they stand for."""
    opened = way.open(output.request("open_transaction", stream=NAME))
    if outcome(opened) != "opened":
        return
    cursor = json.loads(opened["cursor"]) if opened.get("cursor") else FIRST_CURSOR
    holder = {"stream": NAME, "life": 0, "token": None, "opened": client.recorder.now()}
    for number in range(opened["commits"] + 1, opened["commits"] + 1 + random.choice([1, 1, 3])):
        began = client.recorder.now()
        receipt = way.checkpoint(source).get("receipt")
        if not receipt or outcome(new := way.read(receipt, cursor)) != "rows":
            return
        batch, offset = next_batch_id(), cursor["end"]
        rows = _draw_rows(batch, output)
        cursor = {key: receipt[key] for key in ("position", "metadata_location")}
        cursor |= {"end": offset + len(rows), "batch": batch}
        request = output.request("commit", **holder, **describe_batch(batch, rows), number=number, offset=offset)
        request |= {"cursor": json.dumps(cursor), "source": source.id, "began": began, "inputs": new["batches"]}
        shares = random.choice([1, 1, 2, 4])
        own, *parts = (rows[index::shares] for index in range(shares))
        if outcome(way.commit(Commit(request | {"parts": len(parts)}, own, parts))) != "appended":
            return


def _draw_rows(batch: int, table: Table) -> list[Json]:
    if not table.most_noise_bytes:
        return make_rows(batch, random.randint(4, 12), table.schemas[0])
    rows = make_rows(batch, LARGE_COMMIT_BYTES // table.most_noise_bytes, table.schemas[0])
    return [row | {"text": base64.b85encode(random.randbytes(table.most_noise_bytes)).decode()} for row in rows]


class ByLibrary:
    """The Python client, in a process that is killed and frozen, most often while it commits."""

    def __init__(self, client: Client) -> None:
        self._recorder = client.recorder
        self._process = JobProcess(Access.of(client.wire))

    def open(self, request: Json) -> Json:
        return self._record("open_transaction", request, partial(self._process.run, Job.open, request["table"], NAME))

    def checkpoint(self, table: Table) -> Json:
        step = partial(self._process.run, Job.checkpoint_input, table.name)
        return self._record("checkpoint", table.request("checkpoint", resumed=False), step)

    def read(self, receipt: Json, earlier: Json) -> Json:
        step = partial(self._process.run, Job.read_since, earlier["position"])
        return self._record("since", receipt | {"earlier": earlier["metadata_location"]}, step)

    def commit(self, commit: Commit) -> Json:
        table, cursor = commit.request["table"], commit.request["cursor"]
        step = partial(self._process.run, Job.commit, table, commit.rows, commit.parts, cursor, risk=COMMIT_RISK)
        return self._record("commit", commit.request, step)

    def _record(self, kind: str, request: Json, step: "partial[Json]") -> Json:
        event = self._recorder.begin(kind, request, PYTHON_CLIENT)
        self._recorder.finish(event, reply := step())
        return reply


class ByRoutes:
    """Plain HTTP. Once it has opened the name again, it repeats a commit of a former holder."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._handle = ""
        self._sent: list[partial[Json]] = []

    def open(self, request: Json) -> Json:
        send = self._sender("open_transaction", request, f"transactions/{NAME}/open", {}, "opened")
        reply = self._take_handle(send)
        if self._sent:
            self._client.spawn(random.choice(self._sent[-3:]))
        return reply

    def checkpoint(self, table: Table) -> Json:
        return self._client.insist(partial(checkpoints.in_one_request, self._client, table))

    def read(self, receipt: Json, earlier: Json) -> Json:
        return self._client.insist(partial(reads.scan_since, self._client, receipt, earlier))

    def commit(self, commit: Commit) -> Json:
        given = {"handle": self._handle, "cursor": commit.request["cursor"]}
        body: Json | bytes
        if commit.parts:
            parts = [self._stage(commit.request["table"], rows) for rows in (commit.rows, *commit.parts)]
            route, body = "commit-parts", given | {"parts": parts}
        else:
            route, body = f"commit?{urlencode(given)}", as_lines(commit.rows)
        self._sent.append(self._sender("commit", commit.request, f"transactions/{NAME}/{route}", body, "appended"))
        return self._take_handle(self._sent[-1])

    def _stage(self, table: str, rows: list[Json]) -> str:
        return str(
            self._client.insist(self._sender("stage", {"table": table}, "parts", as_lines(rows), "part"))["part"]
        )

    def _take_handle(self, send: "partial[Json]") -> Json:
        reply = self._client.insist(send)
        self._handle = reply.get("handle", "")
        return reply

    def _sender(self, kind: str, request: Json, route: str, body: Json | bytes, result: str) -> "partial[Json]":
        path = f"/v1/tables/{request['table']}/{route}"
        return partial(self._client.fetch, kind, request, path, body, lambda got: json.loads(got) | {"result": result})


def as_lines(rows: list[Json]) -> bytes:
    return "".join(json.dumps(row) + "\n" for row in rows).encode()
