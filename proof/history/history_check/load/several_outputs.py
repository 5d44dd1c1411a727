"""The job of docs/jobs.md. It copies each id from two inputs to two outputs, and marks it with the run."""

import itertools
import json
import random
import uuid
from functools import partial

from history_check.load import library
from history_check.load.actors import Actors
from history_check.load.client import Client
from history_check.load.jobs import Access, Job, JobProcess
from history_check.load.tables import Table
from history_check.load.transactions import COMMIT_RISK, as_lines
from history_check.record import PYTHON_CLIENT, Event, Json, outcome

NAME = "both"
FIELDS = [
    {"id": 1, "name": "id", "type": "long", "required": True},
    {"id": 2, "name": "run", "type": "string", "required": False},
]


class SeveralOutputs:
    """Its tables have a namespace and kinds of events of their own, so the other checks pass them by."""

    def __init__(self, client: Client, namespace: str) -> None:
        self._client = client
        self._namespace = namespace
        self._inputs = [f"{namespace}.in_{index}" for index in range(2)]
        self._outputs = [f"{namespace}.out_{index}" for index in range(2)]
        self._ids = itertools.count()
        self._process = JobProcess(Access.of(client.wire))

    def create(self) -> None:
        for index, name in enumerate([*self._inputs, *self._outputs]):
            table = Table(name, 1 + index % 2, schemas=[{"type": "struct", "fields": FIELDS}])
            if outcome(reply := self._call(table.creation())) != "table":
                raise RuntimeError(f"cannot create {name}: {reply}")

    def start(self, actors: Actors) -> None:
        actors.repeat("feeding a job with two inputs", 1, 0.6, self._feed)
        actors.repeat("reading its outputs", 1, 1, lambda: self._read(random.choice(self._outputs)))
        first = self._run_by_library if library.is_installed() else self._run_by_routes
        actors.repeat("a job with two outputs", 1, 1, first)
        actors.repeat("its second copy", 1, 4, self._run_by_routes)

    def conclude(self) -> None:
        self._run_by_routes()
        for table in self._outputs:
            self._read(table)

    def drop(self) -> None:
        for name in [*self._inputs, *self._outputs, f"_jobs.{self._namespace}"]:
            if definition := self._call({"op": "describe_table", "table": name}).get("definition"):
                self._call({"op": "drop_table", "table": name, "table_id": definition["id"]})

    def _feed(self) -> None:
        ids = [next(self._ids) for _ in range(random.randint(1, 4))]
        path, key = f"/v1/tables/{random.choice(self._inputs)}/rows", {"Idempotency-Key": str(ids[0])}
        body = as_lines([{"id": each} for each in ids])
        self._client.insist(partial(self._client.fetch, "job_feed", {"ids": ids}, path, body, _done, key))

    def _read(self, table: str) -> None:
        body, path = {"base_only": random.random() < 0.4}, f"/v1/tables/{table}/scan"
        self._client.insist(partial(self._client.fetch, "job_output", {"table": table} | body, path, body, _rows))

    def _run_by_library(self) -> None:
        event = self._client.recorder.begin("job_run", {"run": uuid.uuid4().hex}, PYTHON_CLIENT)
        arguments = NAME, self._inputs, self._outputs, event.request["run"]
        self._client.recorder.finish(event, self._process.run(Job.copy_ids, *arguments, risk=COMMIT_RISK))

    def _run_by_routes(self) -> None:
        event = self._client.recorder.begin("job_run", {"run": uuid.uuid4().hex}, "the routes")
        self._client.recorder.finish(event, self._copy_ids(event.request["run"]))

    def _copy_ids(self, run: str) -> Json:
        """It gives the first failure. A slow request is sent again, and its first copy may arrive late."""
        recorder, sent = self._client.recorder, self._client.recorder.now()
        if outcome(opened := self._step(f"/v1/jobs/{NAME}/open", {"inputs": self._inputs})) != "done":
            return opened
        opening = Event("job_open", sent, recorder.now())
        self._client.spawn(partial(self._read, random.choice(self._outputs)))
        rows = []
        for new in opened["inputs"].values():
            path, body = f"/v1/tables/{new['pinned_name']}/scan", {"since": new["since"]}
            read = self._client.insist(partial(self._client.fetch, "job_step", {}, path, body, _rows))
            if outcome(read) != "rows":
                return read
            rows += [{"id": each, "run": run} for each, _ in read["rows"]]
        opening.reply = {"result": "done", "new": [row["id"] for row in rows]}
        recorder.write(opening)
        parts = {table: [self._step(f"/v1/tables/{table}/parts", as_lines(rows))["part"]] for table in self._outputs}
        return self._step(f"/v1/jobs/{NAME}/commit", {"handle": opened["handle"], "outputs": parts})

    def _call(self, call: Json) -> Json:
        def parse(content: bytes) -> Json:
            return dict(json.loads(content)["replies"][0])

        return self._client.insist(partial(self._client.fetch, "job_step", {}, "/v1/calls", {"calls": [call]}, parse))

    def _step(self, path: str, body: Json | bytes) -> Json:
        return self._client.insist(partial(self._client.fetch, "job_step", {}, path, body, _done))


def _done(content: bytes) -> Json:
    return dict(json.loads(content)) | {"result": "done"}


def _rows(content: bytes) -> Json:
    return {"result": "rows", "rows": [[row["id"], row.get("run")] for row in map(json.loads, content.splitlines())]}
