"""A signal handler's StopIteration must not pass for the end of a job's rows."""

import dis
import itertools
import sys
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from types import FrameType
from typing import Any
from uuid import uuid4

import pyarrow as pa
import pytest
from conftest import known

from tidewater import Client, _objects, _parts

NODES = 1


def stop(*_: object) -> None:
    raise StopIteration


def stopped_at_a_loops_end(jump: int, work: Callable[[], object]) -> bool:
    """Python runs handlers there, and a generator does not always guard it. False if there were fewer jumps."""
    jumps = itertools.count()

    def trace(frame: FrameType, event: str, _: object) -> Any:
        if not frame.f_code.co_filename.endswith(("_parts.py", "_lookahead.py")):
            return None
        frame.f_trace, frame.f_trace_opcodes = trace, True
        jumps_back = event == "opcode" and dis.opname[frame.f_code.co_code[frame.f_lasti]] == "JUMP_BACKWARD"
        if jumps_back and next(jumps) == jump:
            stop()
        return trace

    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(None)
    return next(jumps) > jump


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"out.t{uuid4().hex}", {"id": "int64", "times": pa.list_(pa.timestamp("us", "UTC"))}).name


@pytest.mark.parametrize("as_reader", [False, pytest.param(True, marks=known("a generator ends there in silence"))])
def test_an_append_takes_every_row_or_raises(tw: Client, table: str, as_reader: bool) -> None:
    rows, commits = pa.table({"id": [1, 2, 3]}), 0
    for jump in itertools.count():
        out, struck = tw.transaction(table, "job"), True
        given = rows.to_reader(1) if as_reader else iter(rows.to_pylist())
        with suppress(RuntimeError, StopIteration):
            struck = stopped_at_a_loops_end(jump, partial(out.append, given))
            out.commit()
            commits += 1
        if not struck:
            break

    assert jump > 3
    if tw.scan(table).count() != 3 * commits:
        pytest.fail("a commit lacks rows")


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
