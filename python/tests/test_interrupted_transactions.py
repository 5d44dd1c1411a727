"""Whatever cuts into a transaction, and at whichever line, its cursor is never committed without its rows."""

import itertools
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from uuid import uuid4

import pandas as pd
import pyarrow as pa
import pytest
from test_signals import Preempted, preempt, with_signal

from tidewater import Client, TidewaterError, Transaction
from tidewater._write import _parts

NODES = 1

HANDLERS: dict[str, Callable[[Transaction], object]] = {
    "raises": lambda _: preempt(),
    "abandons": Transaction.abandon,
    "commits": Transaction.commit,
}


@pytest.fixture
def table(tw: Client) -> str:
    return tw.gain_columns(tw.create_table(f"out.t{uuid4().hex}", {"id": "int64", "name": "string"}).name).name


def carry_on_regardless(out: Transaction, run: int, brings: dict[str, int], taken: list[str]) -> None:
    for name, more in ("first", {}), ("second", brings):
        with suppress(Preempted, TidewaterError):
            out.append([{"id": run, "name": name} | more])
            taken.append(name)
    with suppress(TidewaterError):
        out.commit(str(run))


@pytest.mark.parametrize("handler", HANDLERS)
@pytest.mark.parametrize("staged", [False, True])
def test_a_cursor_comes_with_every_row_that_was_taken(
    tw: Client, table: str, handler: str, staged: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    if staged:
        monkeypatch.setattr(_parts, "BATCH_BYTES", 1)
    committed: dict[int, list[str]] = {}
    out = tw.transaction(table, "job")
    for line in itertools.count():
        taken: list[str] = []
        struck = with_signal(line, partial(HANDLERS[handler], out), partial(carry_on_regardless, out, line, {}, taken))
        out = tw.transaction(table, "job")
        if out.cursor == str(line):
            committed[line] = taken
        if not struck:
            break

    stored = [(row["id"], row["name"]) for row in tw.scan(table).to_arrow().to_pylist()]
    assert line > 50 and committed[line] == ["first", "second"]
    assert {(run, name) for run, names in committed.items() for name in names} <= set(stored)
    assert len(stored) == len(set(stored))


def test_rows_that_are_lost_on_their_way_out_after_a_new_column_end_the_transaction(
    tw: Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    out = tw.transaction(table, "job")
    out.append([{"id": 1}])
    with monkeypatch.context() as patch, pytest.raises(Preempted):
        patch.setattr(_parts, "start", lambda *_: preempt())
        out.append([{"id": 2, "new": 1}])

    with pytest.raises(TidewaterError, match="only some of its rows"):
        out.commit("end")


@pytest.mark.parametrize("end", [Transaction.abandon, Transaction.close])
def test_a_handler_of_rejected_rows_may_give_the_output_up(
    tw: Client, table: str, end: Callable[[Transaction], None]
) -> None:
    out: Transaction = tw.transaction(table, "job", on_rejected=lambda *_: end(out))
    out.append([{"id": 1}])

    with pytest.raises(TidewaterError, match=r"it has ended|not committed"):
        out.append([{"id": "2"}, {"id": "x"}])
    with pytest.raises(TidewaterError, match="it has ended"):
        out.commit("end")
    assert tw.transaction(table, "job").cursor is None


@pytest.mark.parametrize("labels", [pd.Index, pd.CategoricalIndex])
def test_a_series_is_a_row_and_a_frame_is_rows_wherever_they_stand(tw: Client, table: str, labels: type) -> None:
    series = [
        row.set_axis(labels(row.index))
        for _, row in pd.DataFrame({"id": [1, 2, 3, 4], "name": list("abcd")}).iterrows()
    ]
    frame = pa.table({"id": [5], "name": ["e"]})
    rejected: list[object] = []
    with tw.transaction(table, "job", on_rejected=lambda row, _: rejected.append(row)) as out:
        out.append(iter(series[:2]))
        out.append(series[2:3])
        out.append([series[3], frame])
        out.append(iter([None, frame, {"id": 6, "name": "f"}, frame]))
        out.commit()

    stored = tw.scan(table).to_arrow().sort_by("id")
    assert stored.to_pydict() == {"id": [1, 2, 3, 4, 5, 5, 5, 6], "name": list("abcdeeef")}
    assert rejected == [None]


@pytest.mark.parametrize("as_reader", [False, True])
def test_a_handler_that_raises_stop_iteration_refuses_the_rows(tw: Client, table: str, as_reader: bool) -> None:
    rows = pa.table({"id": ["1", "x"]})
    out = tw.transaction(table, "job", on_rejected=lambda *_: next(iter(())))

    with pytest.raises(RuntimeError, match="StopIteration"):
        out.append(rows.to_reader() if as_reader else rows.to_pylist())


def test_a_signal_that_raises_stop_iteration_drops_no_row(tw: Client, table: str) -> None:
    whole = 0
    for line in itertools.count():
        out, struck = tw.transaction(table, "job"), True
        with suppress(RuntimeError, StopIteration):
            struck = with_signal(line, partial(next, iter(())), partial(out.append, iter([{"id": line}] * 3)))
            out.commit()
            whole += 1
        if not struck:
            break

    assert tw.scan(table).count() == 3 * whole


@pytest.mark.parametrize("cells", [{"id": 1, 0: "a"}, {0: 1, 1: "a"}, {"id": 1, 0: {"id": 2}}])
def test_a_series_with_other_labels_is_not_set_aside_cell_by_cell(tw: Client, table: str, cells: object) -> None:
    out = tw.transaction(table, "job", on_rejected=lambda *_: pytest.fail("the handler got a cell"))

    with pytest.raises(TypeError, match="one row"):
        out.append([pd.Series(cells)])


def test_nor_is_a_row_that_stands_alone(tw: Client, table: str) -> None:
    stream = tw.stream(table, "job", on_rejected=lambda *_: pytest.fail("the handler got a cell"))

    with stream, pytest.raises(TypeError, match="one row"):
        stream.append(pd.Series({"id": 1, "text": "a"}))
