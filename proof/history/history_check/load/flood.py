"""Real load through the Python client: 14,000 rows a second into 100 tables, which are all checkpointed at once.

Each flood has a process and a record of its own. Processes on one machine share the monotonic clock.
"""

import itertools
import multiprocessing
import os
import random
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Event as Signal
from pathlib import Path

import tidewater

from history_check.load import bucket, bulk, checkpoints, reads, tables
from history_check.load.actors import Actors
from history_check.load.client import Client
from history_check.load.jobs import Access, receipt_reply
from history_check.load.tables import Table
from history_check.load.versions import VersionReader
from history_check.load.wire import Wire
from history_check.record import PYTHON_CLIENT, Event, Json, Recorder

TABLES = 100
BATCHES_A_SECOND = 100
MOST_ROWS = 200
LARGE_BATCH_ROWS = (8_000, 40_000)  # 1 to 6 MB
BURST_SECONDS = 10
PARTITIONINGS = [["day(at)"], ["day(at)"], ["month(at)", "kind"], []]


@dataclass
class Plan:
    namespace: str
    breaks_a_table: bool
    settle_seconds: float


def run(client: Client, plan: Plan) -> None:
    """Floods until the client's load stops, and then adds the flood's record to the client's."""
    context = multiprocessing.get_context("spawn")
    stopping, record = context.Event(), client.recorder.path.with_name(f"{plan.namespace}.jsonl.gz")
    arguments = (Access.of(client.wire), plan, record, client.recorder.origin, stopping)
    process = context.Process(target=_main, args=arguments)
    process.start()
    client.stopping.wait()
    stopping.set()
    process.join()
    client.recorder.absorb(record)


def _main(access: Access, plan: Plan, record: Path, origin: float, stopping: Signal) -> None:
    def flood() -> None:
        library = tidewater.connect(access.url, token=access.token, ca_file=access.ca_file, connect_timeout=120)
        if Flood(client, library, plan.namespace).run(stopping, plan.settle_seconds, plan.breaks_a_table):
            library.close()
            finished.set()

    finished = threading.Event()
    with closing(Recorder(record, origin)) as recorder:
        client = Client(Wire(access.url.split(","), access.token, access.ca_file), recorder)
        client.spawn(flood).join()
    if not finished.is_set():  # the record says why, and work that hangs must not keep the process
        for each in multiprocessing.active_children():
            each.kill()
        os.kill(os.getpid(), signal.SIGKILL)


class Flood:
    def __init__(self, client: Client, library: tidewater.Client, namespace: str) -> None:
        self._client = client
        self._library = library
        self._actors = Actors(client)
        self._versions = VersionReader(client, bulk.summarize, processes=1)
        # Arrow must not meet short-lived threads.
        self._threads = ThreadPoolExecutor(2 * TABLES)
        self._readers = ThreadPoolExecutor(2)
        self._batches = itertools.count(1)
        self._tables = [
            Table(f"{namespace}.t{index}", 3 if index % 25 == 0 else 1, random.choice(PARTITIONINGS))
            for index in range(TABLES)
        ]
        self._broken = Table(f"{namespace}.broken", 1)
        self._streams: dict[str, tidewater.Stream] = {}
        self._offsets = dict.fromkeys((table.name for table in self._tables), 0)

    def run(self, stopping: Signal, settle_seconds: float, breaks_a_table: bool) -> bool:
        actors, everything = self._actors, [*self._tables, self._broken]
        actors.start("opening a flood's streams", partial(self._for_each, self._open, everything))
        if not actors.settle(settle_seconds):
            return False
        actors.start("a flood's appends", lambda: self._threads.submit(self._write).result())
        actors.start("a flood's bursts", self._burst)
        actors.repeat("a flood's scans", 1, 1, lambda: self._scan(random.choice(self._tables)))
        if breaks_a_table and (properties := bucket.iceberg_properties()):
            actors.start("breaking a table", lambda: self._threads.submit(self._break, properties).result())
        stopping.wait()
        self._client.stopping.set()
        if not actors.settle(settle_seconds):
            return False
        actors.start("a flood's last reads", partial(self._for_each, self._conclude, self._tables))
        actors.start("dropping a broken table", self._drop_the_broken)
        if finished := actors.settle(settle_seconds):
            self._versions.close()
        return finished

    def _drop_the_broken(self) -> None:
        self._streams[self._broken.name].close()
        self._client.call(self._broken.request("drop_table"))

    def _for_each(self, step: Callable[[Table], object], each: list[Table]) -> None:
        list(self._threads.map(step, each))

    def _open(self, table: Table) -> None:
        table.schemas = [bulk.SCHEMA]
        tables.create(self._client, table)
        self._streams[table.name] = self._library.stream(table.name, "flood")

    def _write(self) -> None:
        weights = list(itertools.accumulate(1 / (rank + 1) ** 0.8 for rank in range(TABLES)))
        due = time.monotonic()
        while not self._client.stopping.wait(due - time.monotonic()):
            large = random.random() < 0.002
            count = random.randint(*LARGE_BATCH_ROWS) if large else random.randint(1, MOST_ROWS)
            self._append(random.choices(self._tables, cum_weights=weights)[0], count)
            due += random.expovariate(BATCHES_A_SECOND)
        for table in self._tables:
            self._streams[table.name].flush()

    def _append(self, table: Table, count: int) -> None:
        batch = next(self._batches)
        place = {"stream": "flood", "life": 0, "token": None, "offset": self._offsets[table.name]}
        request = table.request("append", **place, batch=batch, count=count, digest=0, spoiled=False)
        event = self._client.recorder.begin("append", request, PYTHON_CLIENT)
        self._offsets[table.name] += count
        stored = self._streams[table.name].append(bulk.make(batch, count), cursor=str(batch))
        stored.add_done_callback(partial(self._record_append, event))

    def _record_append(self, event: Event, stored: Future[int]) -> None:
        """A failure here also fails the stream's flush."""
        failure = stored.exception()
        self._client.recorder.finish(event, _failed(failure) if failure else {"result": "appended"})

    def _burst(self) -> None:
        """Every flood's bursts begin at the same instants."""
        while not self._client.stopping.wait(-self._client.recorder.now() % BURST_SECONDS):
            receipts = list(self._threads.map(self._checkpoint, self._tables))
            self._actors.start("counting a burst's receipts", partial(self._count_receipts, receipts))
            for receipt in random.sample(receipts, TABLES // 10):
                self._actors.start("reading a burst's receipt", partial(self._read_version, receipt))

    def _count_receipts(self, receipts: list[Json]) -> None:
        for receipt in receipts:
            self._client.impatiently(reads.look_up_pinned, receipt)

    def _checkpoint(self, table: Table) -> Json:
        client = self._client
        if random.random() < 0.3:
            return dict(client.insist(partial(checkpoints.in_one_request, client, table))["receipt"])
        event = client.recorder.begin("checkpoint", table.request("checkpoint", resumed=False), PYTHON_CLIENT)
        reply = receipt_reply(self._library.checkpoint(table.name))
        client.recorder.finish(event, reply)
        return dict(reply["receipt"])

    def _read_version(self, receipt: Json) -> None:
        if self._versions.available and random.random() < 0.3:
            self._versions.read(receipt)
        else:
            self._read("version", receipt, partial(self._library.scan, reads.pinned_name(receipt)))

    def _scan(self, table: Table) -> None:
        self._read("scan", {"table": table.name, "base_only": False}, partial(self._library.scan, table.name))

    def _read(self, kind: str, request: Json, scan: Callable[[], tidewater.Scan]) -> Json:
        def read() -> Json:
            event = self._client.recorder.begin(kind, request, PYTHON_CLIENT)
            try:
                reply = {"result": "rows", "batches": bulk.summarize(scan().to_arrow())}
            except tidewater.TidewaterError as failure:
                reply = _failed(failure)
            self._client.recorder.finish(event, reply)
            return reply

        return self._readers.submit(read).result()

    def _break(self, properties: dict[str, str]) -> None:
        """Ruins a base table for good, and goes on using it beside the others. Its own answers are not judged."""
        name, stream = self._broken.name, self._streams[self._broken.name]
        stream.append(bulk.make(0, 10)).result()
        location = self._library.checkpoint(name).metadata_location
        while self._client.pause(1) and not bucket.ruin_folder_of(location, properties):
            pass
        self._client.recorder.note("broken", table=name)
        while self._client.pause(1):
            stream.append(bulk.make(0, 10))
            with suppress(TimeoutError, tidewater.TidewaterError):
                self._library.checkpoint(name, timeout=3)

    def _conclude(self, table: Table) -> None:
        client = self._client
        sent, stream = client.recorder.now(), {"stream": "flood", "offset": self._offsets[table.name]}
        listed = client.call(table.request("list_streams", tablet=table.tablet_of("flood")))
        client.recorder.add("listed_stream", sent, table.request("list_streams", **stream), listed)
        scan = {"table": table.name, "base_only": False}
        _must_have_rows(self._read("scan", scan, partial(self._library.scan, table.name)))
        self._checkpoint(table)
        base = partial(self._library.scan, table.name, base_only=True)
        _must_have_rows(self._read("scan", scan | {"base_only": True}, base))
        client.insist(partial(reads.look_up, client, table.name, False))
        client.call(table.request("drop_table"))


def _must_have_rows(reply: Json) -> None:
    if reply["result"] != "rows":
        raise RuntimeError(f"a last read got {reply}")


def _failed(failure: BaseException) -> Json:
    return {"result": "error", "code": getattr(failure, "code", "internal"), "message": str(failure)}
