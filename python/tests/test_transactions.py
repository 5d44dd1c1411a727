"""What a transaction takes, what it refuses, and what is stored afterwards."""

import multiprocessing
import pickle
import sys
import uuid
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa
import pytest

import tidewater
from tidewater import ErrorCode, TidewaterError, TransactionState
from tidewater._write import _parts

NODES = 1
ONE_BAD_ROW: list[dict[str, Any]] = [{"id": 1}, {"id": "x"}]


@pytest.fixture
def table(tw: tidewater.Client) -> str:
    name = f"out.t{uuid.uuid4().hex}"
    tw.create_table(name, {"id": "int64", "score": "float32"}, tablets=2, partition_by="bucket(3, id)")
    return name


@pytest.fixture
def tiny_batches(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_parts, "BATCH_BYTES", 4096)


@pytest.fixture(params=["small", "staged"])
def either_kind(request: pytest.FixtureRequest) -> None:
    if request.param == "staged":
        request.getfixturevalue("tiny_batches")


def rows(start: int, end: int) -> pa.Table:
    return pa.table({"id": range(start, end)})


def ids(tw: tidewater.Client, table: str, *, base_only: bool = False) -> list[int]:
    return sorted(tw.scan(table, base_only=base_only).to_arrow()["id"].to_pylist())


@contextmanager
def refused(code: ErrorCode, words: str) -> Iterator[None]:
    with pytest.raises(TidewaterError, match=words) as raised:
        yield
    assert raised.value.code is code


@pytest.mark.usefixtures("either_kind")
def test_rows_of_every_shape_appear_together_with_the_cursor(tw: tidewater.Client, table: str) -> None:
    with tw.transaction(table, "job") as out:
        assert (out.cursor, out.commits) == (None, 0)
        out.append(rows(0, 1000))
        out.append([{"id": "1000"}])
        out.append({"id": number} for number in range(1001, 1500))
        out.append(pl.DataFrame(rows(1500, 1600)))
        out.append(rows(1600, 1700).to_pandas())
        out.append(rows(1700, 1800).to_reader(7))
        out.append(rows(start, start + 50) for start in (1800, 1850))
        out.append(pl.DataFrame())
        for number in range(1900, 2200):
            out.append([{"id": number}])
        assert tw.checkpoint(table).scan().count() == tw.scan(table).count() == 0
        assert out.commit(cursor="one") == 1
    assert ids(tw, table) == list(range(2200))
    assert tw.list_transactions(table) == [TransactionState("job", 1, 2200, "one")]
    assert tw.transaction(table, "job").cursor == "one"


def test_commits_are_numbered_and_one_without_a_cursor_keeps_the_last(tw: tidewater.Client, table: str) -> None:
    with tw.transaction(table, "job") as out:
        assert out.commit(cursor="a") == 1
        out.append(rows(0, 2))
        assert out.commit() == 2
    with tw.transaction(table, "job") as out:
        assert (out.cursor, out.commits) == ("a", 2)


@pytest.mark.usefixtures("either_kind")
def test_a_fenced_holder_stores_nothing(tw: tidewater.Client, table: str) -> None:
    with tw.transaction(table, "job") as first:
        first.append([rows(0, 1000), rows(1000, 2000)])
        with tw.transaction(table, "job") as second:
            second.append(rows(5, 6))
            second.commit(cursor="second")
        with refused(ErrorCode.TRANSACTION_FENCED, "another holder"):
            first.commit(cursor="first")
        with refused(ErrorCode.BAD_REQUEST, "its last commit has not succeeded"):
            first.commit(cursor="first")
    assert (ids(tw, table), tw.list_transactions(table)[0].cursor) == ([5], "second")


@pytest.mark.usefixtures("either_kind")
def test_leaving_with_rows_stores_nothing_and_is_an_error_unless_meant(tw: tidewater.Client, table: str) -> None:
    some = [rows(0, 1000), rows(1000, 2000)]
    with refused(ErrorCode.BAD_REQUEST, "not committed"), tw.transaction(table, "job") as out:
        out.append(some)
    with refused(ErrorCode.BAD_REQUEST, "not committed"), tw.transaction(table, "job") as out:
        out.append(some)
        sys.exit(0)
    out = tw.transaction(table, "job")
    out.append(some)
    with pytest.raises(KeyError), out:
        raise KeyError
    with tw.transaction(table, "job") as out:
        out.append(some)
        out.abandon()
    assert ids(tw, table) == []


def test_refused_rows_end_it_only_if_some_were_taken(tw: tidewater.Client, table: str) -> None:
    with tw.transaction(table, "job") as out:
        with refused(ErrorCode.BAD_ROWS, "row 2"):
            out.append(ONE_BAD_ROW)
        out.append(rows(7, 8))
        out.commit()
        with refused(ErrorCode.BAD_ROWS, "after the first 100 rows, row 51"):
            out.append({"id": "x" if number == 150 else number} for number in range(200))
        with refused(ErrorCode.BAD_REQUEST, "only some of its rows"):
            out.commit(cursor="too far")
    assert ids(tw, table) == [7]


def test_rows_can_be_set_aside(tw: tidewater.Client, table: str) -> None:
    aside: list[Any] = []
    with tw.transaction(table, "job", on_rejected=lambda row, _: aside.append(row)) as out:
        out.append(ONE_BAD_ROW)
        out.commit()
    assert (ids(tw, table), aside) == ([1], [{"id": "x"}])


def test_a_job_may_reuse_what_it_has_appended(tw: tidewater.Client, table: str) -> None:
    def one_dict() -> Iterator[dict[str, int]]:
        row: dict[str, int] = {}
        for row["id"] in range(6, 300):
            yield row

    buffer = np.arange(3)
    with tw.transaction(table, "job") as out:
        for _ in range(2):
            out.append(pa.table({"id": buffer}))
            buffer += 3
        out.append(one_dict())
        out.commit()
    assert ids(tw, table) == list(range(300))


def test_a_float_that_is_widened_before_a_small_commit_keeps_its_digits(tw: tidewater.Client, table: str) -> None:
    with tw.transaction(table, "job") as out:
        out.append(pa.table({"id": [1], "score": pa.array([0.5], pa.float32())}))
        out.append([{"id": 2, "score": 0.1}])
        tw.widen_column(table, "score", "double")
        out.commit()
    assert sorted(tw.scan(table).to_arrow()["score"].to_pylist()) == [0.1, 0.5]


@pytest.mark.usefixtures("tiny_batches")
def test_threads_share_one(tw: tidewater.Client, table: str) -> None:
    with tw.transaction(table, "job") as out, ThreadPoolExecutor(4) as threads:
        list(threads.map(out.append, [rows(start, start + 100) for start in range(0, 3000, 100)]))
        out.commit()
    assert ids(tw, table) == list(range(3000))


def test_only_the_parts_that_a_commit_names_are_stored_and_earlier_commits_first(
    tw: tidewater.Client, table: str
) -> None:
    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool:
        tasks = [rows(1, 5), rows(5, 9), rows(0, 0), rows(5, 9)]
        *parts, _retried = pool.map(tw.stage, [table] * len(tasks), tasks)
    tw.transaction(table, "job")
    tw.add_column(table, "note", "string")
    with tw.transaction(table, "job") as out:
        out.append(rows(0, 1))
        out.commit()
        out.append(rows(9, 10))
        out.commit(cursor="done", parts=parts)
        assert ids(tw, table) == ids(tw, table, base_only=True) == list(range(10))
        with pytest.raises(TypeError, match="call stage"):
            pickle.dumps(out)
        with refused(ErrorCode.BAD_REQUEST, "is not a part"):
            out.commit(parts=["first"])
        with refused(ErrorCode.NO_SUCH_PART, "committed already"):
            out.commit(cursor="again", parts=parts[:1])
    with refused(ErrorCode.BAD_REQUEST, "twice"):
        tw.transaction(table, "job").commit(parts=[tw.stage(table, rows(0, 1))] * 2)
    assert tw.list_transactions(table) == [TransactionState("job", 2, 10, "done")]


def test_a_mistyped_part_does_not_pass_for_an_empty_one(tw: tidewater.Client, table: str) -> None:
    part, empty = tw.stage(table, rows(0, 2)), tw.stage(table, rows(0, 0))
    with tw.transaction(table, "job") as out:
        with refused(ErrorCode.BAD_REQUEST, "is not a part"):
            out.commit(cursor="done", parts=[part[:-1] + "0"])
        out.commit(cursor="done", parts=[part + "\n", empty])
    assert ids(tw, table) == [0, 1]


def test_deleting_a_name_keeps_its_rows_and_a_stream_of_that_name(tw: tidewater.Client, table: str) -> None:
    with tw.stream(table, "job") as stream, tw.transaction(table, "job") as out:
        out.append(rows(0, 1))
        out.commit(cursor="a")
        tw.delete_transaction(table, "job")
        stream.append(rows(1, 2))
        with refused(ErrorCode.NO_SUCH_TRANSACTION, "deleted"):
            out.commit(cursor="b")
    with refused(ErrorCode.NO_SUCH_TRANSACTION, "has no transaction"):
        tw.delete_transaction(table, "job")
    with refused(ErrorCode.NO_SUCH_TABLE, "no table"):
        tw.transaction("out.nothing", "job")
    assert (tw.transaction(table, "job").cursor, ids(tw, table)) == (None, [0, 1])


def test_a_part_is_committed_only_under_the_stamp_of_its_staging(tw: tidewater.Client, table: str) -> None:
    part = tw.stage(table, [{"id": 1}])
    assert not part.endswith("00000000.1")

    with pytest.raises(TidewaterError, match="no staged part"):
        tw.transaction(table, "job").commit(parts=[f"{part[:28]}00000001.1"])

    assert tw.transaction(table, "job").commit(parts=[part]) == 1
