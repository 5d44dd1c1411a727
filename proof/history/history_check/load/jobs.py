"""Jobs that use the Python client as docs/python-client.md describes. They run in processes that can be killed."""

import multiprocessing
import os
import random
import signal
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import TYPE_CHECKING, Any

from history_check.load.rows import summarize
from history_check.load.wire import WITHHELD, Wire
from history_check.record import NO_REPLY, Json

if TYPE_CHECKING:
    import tidewater

KILL_CHANCE = 0.04
FREEZE_CHANCE = 0.04
PACED_PAGES = 6


@dataclass
class Access:
    url: str
    token: str | None
    ca_file: str | None

    @staticmethod
    def of(wire: Wire) -> "Access":
        return Access(",".join(wire.nodes), wire.token, wire.ca_file)


def receipt_reply(receipt: "tidewater.Receipt") -> Json:
    fields = {name: getattr(receipt, name) for name in ("table", "table_id", "metadata_location", "published")}
    fields["metadata_location"] = receipt.metadata_location.removeprefix(WITHHELD)
    fields["withheld"] = receipt.metadata_location.startswith(WITHHELD)
    until = {"readable_until_millis": receipt.readable_until.timestamp() * 1000}
    return {"result": "progress", "receipt": fields | until}


class Job:
    """What runs in the other process. Each method gives a reply for the record."""

    def __init__(self, client: "tidewater.Client") -> None:
        self._client = client

    def write(self, tables: list[str], stream: str, pages: dict[int, list[list[Json]]], end: int) -> Json:
        """A page has rows for each table. A cursor from before `pages` is a violation, which the judge reports."""
        with ExitStack() as stack:
            writers = [stack.enter_context(self._client.stream(table, stream)) for table in tables]
            cursors = [int(writer.cursor or 0) for writer in writers]
            if min(cursors) < min(pages):
                return {"result": "resumed", "resumed_at": min(cursors)}
            pace_seconds = random.choice([0, 0, 0.3])  # a stream joins only batches that come once it is behind
            for page in range(min(cursors), end):
                time.sleep(pace_seconds if page >= end - PACED_PAGES else 0)
                for writer, cursor, rows in zip(writers, cursors, pages[page], strict=True):
                    if page >= cursor and rows:
                        writer.append(rows, cursor=str(page + 1))
                    elif page >= cursor:
                        writer.append(cursor=str(page + 1))
        return {"result": "appended", "resumed_at": min(cursors)}

    def checkpoint(self, table: str, other: str) -> Json:
        """Alone, beside another table, or step by step."""
        draw = random.random()
        if draw < 0.25:
            _, self._receipt = self._client.checkpoint([other, table])
        elif draw < 0.5:
            self._receipt = self._client.finish(self._client.seal(table))
        else:
            self._receipt = self._client.checkpoint(table)
        return receipt_reply(self._receipt)

    def read_receipt(self) -> Json:
        return {"result": "rows", "batches": summarize(self._receipt.to_arrow().to_pylist())}

    def scan(self, table: str) -> Json:
        return {"result": "rows", "batches": summarize(self._client.scan(table).to_arrow().to_pylist())}

    def open(self, table: str, name: str) -> Json:
        self._transaction = self._client.transaction(table, name)
        return {"result": "opened", "commits": self._transaction.commits, "cursor": self._transaction.cursor}

    def checkpoint_input(self, table: str) -> Json:
        self._receipt = self._client.checkpoint(table)
        reply = receipt_reply(self._receipt)
        reply["receipt"]["position"] = self._receipt.position
        return reply

    def read_since(self, position: str) -> Json:
        return {"result": "rows", "batches": summarize(self._receipt.scan(since=position).to_arrow().to_pylist())}

    def commit(self, table: str, rows: list[Json], parts: list[list[Json]], cursor: str) -> Json:
        """The first part is staged twice, as by a task that was retried."""
        staged = [self._client.stage(table, part) for part in parts[:1] + parts]
        self._transaction.append(rows)
        return {"result": "appended", "commits": self._transaction.commit(cursor, parts=staged[1:])}

    def copy_ids(self, name: str, inputs: list[str], outputs: list[str], run: str) -> Json:
        with self._client.job(name, inputs=inputs) as job:
            ids = [each for table in inputs for each in job.new_rows(table).to_arrow()["id"].to_pylist()]
            for table in outputs:
                job.append(table, [{"id": each, "run": run} for each in ids])
        return {"result": "done"}


class JobProcess:
    """A preemptible machine: now and then a step is killed or frozen midway, and the next starts a new process."""

    def __init__(self, access: Access) -> None:
        self._access = access
        self._pipe: Connection | None = None

    def run(self, step: Callable[..., Json], *arguments: object, risk: int = 1) -> Json:
        """`risk` multiplies the chances of both."""
        pipe = self._pipe or self._start()
        pipe.send((step, arguments))
        draw = random.random() / risk if risk else 1
        if draw < KILL_CHANCE + FREEZE_CHANCE and not pipe.poll(random.uniform(0, 0.15)):
            if draw < KILL_CHANCE:
                self._process.kill()
                self._process.join()
                self._pipe = None
                return {"result": NO_REPLY, "message": "killed"}
            self._freeze(random.uniform(0, 4))
        return dict(pipe.recv())

    def _start(self) -> Connection:
        context = multiprocessing.get_context("spawn")
        self._pipe, theirs = context.Pipe()
        self._process = context.Process(target=_serve, args=(self._access, theirs), daemon=True)
        self._process.start()
        theirs.close()
        self._pipe.recv()
        return self._pipe

    def _freeze(self, seconds: float) -> None:
        assert self._process.pid
        os.kill(self._process.pid, signal.SIGSTOP)
        waking = threading.Timer(seconds, os.kill, (self._process.pid, signal.SIGCONT))
        waking.daemon = False  # even a run that is interrupted must leave no frozen process
        waking.start()


def _serve(access: Access, pipe: "Connection[Any, Any]") -> None:
    import tidewater

    with tidewater.connect(access.url, token=access.token, ca_file=access.ca_file) as client:
        job = Job(client)
        pipe.send("ready")
        while True:
            try:
                step, arguments = pipe.recv()
                pipe.send(step(job, *arguments))
            except EOFError:
                return
            except tidewater.TidewaterError as failure:
                pipe.send({"result": "error", "code": failure.code, "message": str(failure)})
