"""Tables that gain the columns which writers bring."""

import json
import subprocess
from decimal import Decimal
from typing import Any
from uuid import uuid4

import pandas
import polars
import pyarrow as pa
import pytest
from conftest import LAUNCHER, Cluster
from test_values import post

from tidewater import Client, TidewaterError

NODES = 1
FIRST = pa.schema({"id": pa.int64(), "s": pa.struct({"a": pa.float32()})})
ROWS: list[dict[str, Any]] = [
    {"id": 1, "s": {"a": 0.5, "b": None}, "note": None, "price": None},
    {"id": 2, "s": {"a": 1.5, "b": "x"}, "note": "new", "price": Decimal("12.50")},
]


@pytest.fixture
def table(tw: Client) -> str:
    return tw.gain_columns(tw.create_table(f"gain.t{uuid4().hex}", FIRST).name).name


def stored(tw: Client, table: str) -> Any:
    return tw.scan(table).to_arrow().sort_by("id").to_pylist()


@pytest.mark.parametrize("atomic", [False, True])
@pytest.mark.parametrize(
    "shaped", [list, iter, pa.Table.from_pylist, polars.DataFrame, lambda rows: pandas.DataFrame(rows, dtype=object)]
)
def test_every_kind_of_input_brings_its_columns(tw: Client, table: str, shaped: Any, atomic: bool) -> None:
    writer: Any = tw.transaction(table, "job") if atomic else tw.stream(table, "job")
    with writer:
        writer.append([{"id": 0}])
        writer.append(shaped(ROWS))
        writer.append([{"id": 3, "note": "later"}])
        if atomic:
            writer.commit()

    nulls = dict.fromkeys(ROWS[0])
    assert stored(tw, table) == [nulls | {"id": 0}, *ROWS, nulls | {"id": 3, "note": "later"}]


def test_a_column_may_come_late_in_a_generator_and_nulls_decide_no_type(tw: Client, table: str) -> None:
    with tw.stream(table, "job") as stream:
        stream.append(pa.table({"id": [-1], "n": [None]}))
        stream.append({"id": n, "s": {"a": 0.5}, "n": iter([0.5]) if n == 11_000 else None} for n in range(16_000))

    assert [(row["id"], row["n"]) for row in stored(tw, table) if row["n"]] == [(11_000, [0.5])]
    assert len(stored(tw, table)) == 16_001


def test_a_running_writer_follows_the_switch_and_cannot_undo_a_rename(tw: Client, table: str) -> None:
    dead_letters: list[Any] = []
    tw.gain_columns(table, False)
    tw.rename_column(table, "s", "t")
    with tw.stream(table, "job", on_rejected=lambda row, _: dead_letters.append(row["id"])) as stream:
        stream.append([{"id": 1, "x": 1}])
        tw.gain_columns(table)
        stream.append([{"id": 2, "x": 1}, {"id": "bad", "x": 1}], cursor="good")
        with pytest.raises(TidewaterError, match='was renamed to "t"'):
            stream.append([{"id": 3, "s": {"a": 1}}], cursor="bad")
        with pytest.raises(TidewaterError, match="1000 columns"):
            stream.append([{f"key{n}": n for n in range(2000)}], cursor="bad")

    assert (dead_letters, stream.cursor) == ([1, "bad"], "good")
    assert stored(tw, table) == [{"id": 2, "t": None, "x": 1}]


def test_so_do_requests_and_commands(tw: Client, table: str, cluster: Cluster) -> None:
    def run(*words: str, text: str = "") -> int:
        return subprocess.run([LAUNCHER, *words], input=text, text=True, check=False).returncode

    handle = post(cluster, f"/{table}/streams/hook/open")["handle"]
    row = json.dumps({"unset": None, "id": 1, "hook": True}).encode()
    assert post(cluster, f"/{table}/streams/hook/append?offset=0&handle={handle}", row)["next_offset"] == 1
    assert run("append", table, "-", "--format", "csv", text="id,junk\nbad,1\n") != 0
    assert run("append", table, "-", "--format", "csv", text="id,piped\n2,7\n") == 0
    assert run("table", "drop-column", table, "hook") != 0
    assert run("table", "drop-column", table, "s", "--yes") == 0

    assert stored(tw, table) == [{"id": 1, "hook": True, "piped": None}, {"id": 2, "hook": None, "piped": 7}]
    assert any("a local caller asks for" in log.read_text() for log in cluster.directory.glob("*.log"))


@pytest.mark.parametrize("atomic", [False, True])
@pytest.mark.parametrize("shaped", [list, iter, lambda rows: pandas.DataFrame(rows, dtype=object)])
def test_the_last_row_of_an_append_has_a_say_in_a_type(tw: Client, table: str, shaped: Any, atomic: bool) -> None:
    rows = [{"id": n, "key": 0.25, "price": 3, "s": {"a": 0.5, "b": 1}} for n in range(26_000)]
    rows.append({"id": len(rows), "key": 2**60 + 1, "price": 3.5, "s": {"a": 0.5, "b": 1.5}})
    writer: Any = tw.transaction(table, "job") if atomic else tw.stream(table, "job")
    with writer:
        writer.append(shaped(rows))
        if atomic:
            writer.commit()

    assert stored(tw, table) == rows


def test_rows_that_are_read_ahead_keep_their_values(tw: Client, table: str) -> None:
    def refilled() -> Any:
        row: dict[str, Any] = {}
        for n in range(300):
            row.update(id=n, parts=iter([n, n]))
            yield row

    with tw.transaction(table, "job") as out:
        out.append(refilled())
        out.commit()

    assert stored(tw, table) == [{"id": n, "s": None, "parts": [n, n]} for n in range(300)]


def test_fields_that_cannot_be_gained_take_only_their_own_rows_with_them(tw: Client, table: str) -> None:
    odd: list[dict[str, Any]] = [{"id": 2, "x": {"y": 1}, "x.y": 1}, {"id": 3, "s.a": 1}]
    aside: list[Any] = []
    with tw.stream(table, "job", on_rejected=lambda row, _: aside.append(row)) as stream:
        stream.append([{"id": 1, "note": "kept"}, *odd])

    assert aside == odd
    assert [row["note"] for row in stored(tw, table)] == ["kept"]


def test_a_post_finds_a_table_whose_field_ids_are_large(tw: Client, cluster: Cluster) -> None:
    name, field = f"gain.t{uuid4().hex}", {"id": 2_000_000_000, "name": "id", "type": "long", "required": False}
    post(cluster, "", json.dumps({"table": name, "schema": {"type": "struct", "fields": [field]}}).encode())
    tw.add_column(name, "late", "long")

    assert post(cluster, f"/{name}/rows", b'{"id": 1}').get("rows") == 1


def test_two_new_columns_of_one_name_are_refused_beside_objects_too(tw: Client, table: str) -> None:
    clicks = pandas.DataFrame({"id": [1], "count": [10], "tags": [["a"]]})
    frame = pandas.concat([clicks, pandas.DataFrame({"count": [30]})], axis=1)
    views = pa.table([[1], [10], pa.array([["a"]], pa.list_view(pa.string())), [30]], list(frame.columns))

    with tw.stream(table, "job") as stream:
        for rows in (frame, views):
            with pytest.raises(TidewaterError, match="appears twice"):
                stream.append(rows)
