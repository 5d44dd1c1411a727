"""A signal may land at any line of an append. What `flush` then says is still true."""

import itertools
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from types import FrameType
from typing import Any
from uuid import uuid4

import pyarrow as pa
import pytest

import tidewater
from tidewater import Client, TidewaterError

WRITE_PATH = {
    str(Path(tidewater.__file__).parent / "_write" / name)
    for name in ("_stream.py", "_outbox.py", "_transaction.py", "_parts.py")
}


class Preempted(Exception):
    pass


def preempt() -> None:
    raise Preempted


def with_signal(line: int, handler: Callable[[], object], work: Callable[[], object]) -> bool:
    """Runs the handler before that many lines of the write path have run. False if there were fewer."""
    lines = itertools.count()

    def trace(frame: FrameType, event: str, _: object) -> Any:
        if frame.f_code.co_filename not in WRITE_PATH:
            return None
        if event == "line" and next(lines) == line:
            handler()
        return trace

    sys.settrace(trace)
    try:
        with suppress(Preempted):
            work()
    finally:
        sys.settrace(None)
    return next(lines) > line


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"signals.t{uuid4().hex}", {"id": "int64", "padding": "string"}).name


def test_flush_waits_for_every_batch_after_an_interrupted_append(tw: Client, table: str) -> None:
    with tw.stream(table, "job") as stream:
        for line in itertools.count():
            if not with_signal(line, preempt, lambda: stream.append([{"id": 1}])):
                break
            later = stream.append([{"id": 2}])

            assert stream.flush() == later.result(10) == stream.next_offset, line

    assert line > 10 and tw.scan(table).count() == stream.next_offset


def test_a_future_is_done_when_flush_returns_however_late_the_clients_thread_is(
    tw: Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def set_late(future: Future[int], offset: int) -> None:
        time.sleep(0.2)
        Future.set_result(future, offset)

    monkeypatch.setattr("tidewater._write._outbox._Acknowledgement.set_result", set_late)
    with tw.stream(table, "job") as stream:
        acknowledged = stream.append([{"id": 1}])

        assert stream.flush() == acknowledged.result(timeout=0)


def test_a_handler_may_append_and_flush_in_the_middle_of_an_append(tw: Client, table: str) -> None:
    flushed = []
    with tw.stream(table, "job") as stream:

        def handler() -> None:
            mine = stream.append([{"id": 2}])
            flushed.append((stream.flush(), mine))

        for line in itertools.count():
            if not with_signal(line, handler, lambda: stream.append([{"id": 1}])):
                break

    assert all(offset == mine.result() for offset, mine in flushed)
    assert sorted(tw.scan(table).to_arrow()["id"].to_pylist()) == [1] * (line + 1) + [2] * line


def test_a_frame_that_is_interrupted_between_its_batches_fails_the_stream(tw: Client, table: str) -> None:
    frame = pa.table({"id": range(40), "padding": ["x" * (1 << 20)] * 40})
    stream = tw.stream(table, "job")

    def preempt_once_begun(running: FrameType, event: str, _: object) -> None:
        if running.f_code.co_name == "put" and stream.next_offset:
            raise Preempted

    sys.settrace(preempt_once_begun)
    try:
        with pytest.raises(Preempted):
            stream.append(frame)
    finally:
        sys.settrace(None)

    with pytest.raises(TidewaterError, match="only its first rows"):
        stream.flush()
    assert 0 < tw.stream(table, "job").next_offset == tw.scan(table).count() < 40
