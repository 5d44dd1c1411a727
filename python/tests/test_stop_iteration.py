"""A signal handler's StopIteration must not pass for the end of a job's rows."""

import dis
import itertools
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from types import CodeType, FrameType
from typing import Any
from uuid import uuid4

import pandas
import pyarrow as pa
import pytest

from tidewater import Client
from tidewater._values import _objects
from tidewater._write import _parts

NODES = 1
PACKAGE = str(Path(_parts.__file__).parents[1])


def stop(*_: object) -> None:
    raise StopIteration


def stopped_at(struck: set[tuple[CodeType, int, int]], work: Callable[[], object]) -> None:
    """Raises at a place where Python runs handlers, and that is not among those struck before."""
    before, visits = len(struck), Counter[tuple[CodeType, int]]()

    def trace(frame: FrameType, event: str, _: object) -> Any:
        code = frame.f_code
        if not code.co_filename.startswith(PACKAGE):
            return None
        frame.f_trace, frame.f_trace_opcodes = trace, True
        if (event, dis.opname[code.co_code[frame.f_lasti]]) in (("opcode", "JUMP_BACKWARD"), ("call", "RESUME")):
            # A function's start is another place for each line that calls it.
            at = frame.f_back if event == "call" and frame.f_back else frame
            visits[place := (code, hash((at.f_code, at.f_lasti)))] += 1
            if visits[place] <= 2 and (*place, visits[place]) not in struck and len(struck) == before:
                struck.add((*place, visits[place]))
                stop()
        return trace

    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(None)


def every_place() -> Iterator[Callable[[Callable[[], object]], None]]:
    struck: set[tuple[CodeType, int, int]] = set()
    for tries in itertools.count():
        if len(struck) < tries:
            break
        yield partial(stopped_at, struck)
    assert len(struck) > 10


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"out.t{uuid4().hex}", {"id": "int64", "times": pa.list_(pa.timestamp("us", "UTC"))}).name


ROWS = [{"id": id, "times": [datetime(2030, 1, day, tzinfo=UTC) for day in (1, 2, 3)]} for id in (1, 2, 3)]
INPUTS: dict[str, Callable[[], Any]] = {
    "iterator": lambda: iter(ROWS),
    "text": lambda: [ROWS[0], ROWS[1] | {"id": "2"}, ROWS[2] | {"id": "3"}],
    "reader": lambda: pa.Table.from_pylist(ROWS).to_reader(1),
    "tables": lambda: [pa.Table.from_pylist([row]) for row in ROWS],
    "lazy cells": lambda: pandas.DataFrame(ROWS).assign(times=lambda frame: frame["times"].map(iter)),
}


@pytest.mark.parametrize("kind", INPUTS)
def test_an_append_takes_every_row_or_raises(tw: Client, table: str, kind: str) -> None:
    commits = 0
    for stopped in every_place():
        out = tw.transaction(table, "job")
        with suppress(RuntimeError, StopIteration):
            stopped(partial(out.append, INPUTS[kind]()))
            out.commit()
            commits += 1

    assert commits
    assert tw.scan(table).to_arrow().sort_by("id").to_pylist() == [row for row in ROWS for _ in range(commits)]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("limit", [None, 8])
def test_a_scan_gives_every_row_or_raises(tw: Client, table: str, limit: int | None) -> None:
    with tw.stream(table, "job") as stream:
        for _ in range(2):
            stream.append(ROWS)
            tw.checkpoint(table)
        stream.append(ROWS)
    counts = set()

    for stopped in every_place():
        with suppress(RuntimeError, StopIteration):
            stopped(lambda: counts.add(tw.scan(table, limit=limit).to_arrow().num_rows))

    assert counts == {limit or 9}


def test_a_commit_leaves_no_part_out(tw: Client, table: str, monkeypatch: pytest.MonkeyPatch) -> None:
    part = tw.stage(table, [{"id": 1}])
    monkeypatch.setattr(_parts.Part, "parse", stop)

    with pytest.raises(StopIteration):
        tw.transaction(table, "job").commit("end", parts=[part])


def test_a_list_is_not_cut_short(tw: Client, table: str, monkeypatch: pytest.MonkeyPatch) -> None:
    in_utc = _objects._in_utc
    monkeypatch.setattr(_objects, "_in_utc", lambda value: stop() if isinstance(value, datetime) else in_utc(value))

    with pytest.raises(RuntimeError, match="StopIteration"):
        tw.transaction(table, "job").append([{"times": [datetime.now(UTC)]}])
