"""Drives the jobs that use the Python client, and records their work in the same terms as the plain HTTP calls."""

import importlib.util
import random
import threading
from dataclasses import dataclass

from history_check.load.client import Client
from history_check.load.columns import with_bytes
from history_check.load.jobs import Access, Job, JobProcess
from history_check.load.rows import describe_batch, make_rows, next_batch_id
from history_check.load.tables import Table
from history_check.record import NO_REPLY, PYTHON_CLIENT, Json, outcome


def is_installed() -> bool:
    return all(importlib.util.find_spec(name) for name in ("tidewater", "pyarrow", "aiohttp"))


@dataclass
class Part:
    """One table's share of a page, and the append that stands for it in the record."""

    rows: list[Json]
    append: Json


class Feed:
    """A source of numbered pages. Rival jobs copy it into a stream of each table, and resume from the cursors."""

    def __init__(self, client: Client, tables: list[Table]) -> None:
        self._client = client
        self._tables = tables
        self._pages: list[list[Part]] = []
        self._acknowledged = 0
        self._lock = threading.Lock()

    def copy(self, pause_seconds: float) -> None:
        process = JobProcess(Access.of(self._client.wire))
        while self._client.pause(pause_seconds):
            self._run_job(process)

    def _run_job(self, process: JobProcess) -> None:
        recorder = self._client.recorder
        with self._lock:
            for _ in range(random.randint(1, 6)):
                self._pages.append([self._next_part(index) for index in range(len(self._tables))])
            first, end = self._acknowledged, len(self._pages)
        pages = {page: [part.rows for part in self._pages[page]] for page in range(first, end)}
        sent = recorder.now()
        reply = process.run(Job.write, [table.name for table in self._tables], "feed", pages, end)
        recorder.add("job", sent, self._tables[0].request("job", end=end), reply, PYTHON_CLIENT)
        stored = outcome(reply) == "appended"
        for part in (part for page in pages for part in self._pages[page]):
            recorder.add("append", sent, part.append, {"result": "appended" if stored else NO_REPLY})
        if stored:
            with self._lock:
                self._acknowledged = max(self._acknowledged, end)

    def _next_part(self, index: int) -> Part:
        batch, table = next_batch_id(), self._tables[index]
        rows = make_rows(batch, random.choice([0, 1, 2, 5]), table.schemas[-1])
        last = self._pages[-1][index].append if self._pages else {"offset": 0, "count": 0}
        place = {"stream": "feed", "life": 0, "token": None, "offset": last["offset"] + last["count"]}
        place |= {"cursor": str(len(self._pages) + 1)}
        return Part([with_bytes(row) for row in rows], table.request("append", **place, **describe_batch(batch, rows)))


def checkpoint_and_read(client: Client, tables: list[Table]) -> None:
    recorder = client.recorder
    process = JobProcess(Access.of(client.wire))
    while client.pause(0.5):
        table, other = random.sample(tables, 2)
        sent = recorder.now()
        if random.random() < 0.3:
            reply = process.run(Job.scan, table.name, risk=0)
            recorder.add("scan", sent, {"table": table.name, "base_only": False}, reply, PYTHON_CLIENT)
            continue
        reply = process.run(Job.checkpoint, table.name, other.name)
        recorder.add("checkpoint", sent, table.request("checkpoint", resumed=False), reply, PYTHON_CLIENT)
        if "receipt" in reply:
            sent = recorder.now()
            rows = process.run(Job.read_receipt, risk=0)
            recorder.add("version", sent, reply["receipt"], rows, PYTHON_CLIENT)
