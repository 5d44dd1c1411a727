"""Arrow keeps an evenly spaced index of pandas' only as a note in its schema."""

from contextlib import suppress
from uuid import uuid4

import pandas
import pyarrow as pa
import pytest
from conftest import Cluster, known
from test_values import post

from tidewater import Client, TidewaterError

NODES = 1
FRAME = pandas.DataFrame({"v": ["a", "b"]}, pandas.RangeIndex(101, 103, name="id"))


def create(tw: Client, columns: dict[str, str]) -> str:
    return tw.create_table(f"ranges.t{uuid4().hex}", columns).name


@pytest.mark.parametrize("column", ["id", "ID"])
def test_a_column_that_is_only_such_a_note_is_refused(tw: Client, column: str) -> None:
    table, rows = create(tw, {column: "int64", "v": "string"}), pa.Table.from_pandas(FRAME)

    with tw.stream(table, "job") as stream:
        for given in (rows, rows.to_batches()[0], rows.to_reader(), rows.sort_by([("v", "descending")])):
            with pytest.raises(TidewaterError, match="preserve_index=True"):
                stream.append(given)
        stream.append(pa.Table.from_pandas(FRAME, preserve_index=True))
        stream.append(rows.to_pandas())
        stream.append(rows.append_column("id", pa.array([101, 102])))

    assert sorted(tw.scan(table).to_arrow()[column].to_pylist()) == [101, 101, 101, 102, 102, 102]


def test_a_note_of_no_column_of_the_table_does_no_harm(tw: Client) -> None:
    table = create(tw, {"v": "string"})

    with tw.stream(table, "job") as stream:
        stream.append(pa.Table.from_pandas(FRAME))
        stream.append(pa.Table.from_pandas(FRAME.reset_index(drop=True)))

    assert tw.scan(table).count() == 4


@pytest.mark.parametrize("note", [b'{"index_columns": [{"kind": "ra', b"\xff"])
def test_a_damaged_note_may_have_stood_for_a_missing_column(tw: Client, note: bytes) -> None:
    table = create(tw, {"id": "int64", "v": "string"})
    rows = pa.table({"v": ["a"]}, metadata={"pandas": note})

    with tw.stream(table, "job") as stream:
        with pytest.raises(TidewaterError, match=r"damaged.*bad_rows"):
            stream.append(rows)
        stream.append(rows.replace_schema_metadata())
        stream.append(rows.append_column("id", pa.array([1])))

    assert tw.scan(table).count() == 2


@pytest.mark.parametrize("note", ["", "[1]", '{"index_columns": null}'])
def test_one_of_another_shape_names_no_index(tw: Client, note: str) -> None:
    with tw.stream(create(tw, {"id": "int64", "v": "string"}), "job") as stream:
        assert stream.append(pa.table({"v": ["a"]}, metadata={"pandas": note})).result() == 1


def test_a_table_that_would_gain_the_column_refuses_the_note(tw: Client, cluster: Cluster) -> None:
    table, rows = tw.gain_columns(create(tw, {"v": "string"})).name, pa.Table.from_pandas(FRAME)
    body = pa.BufferOutputStream()
    with pa.ipc.new_stream(body, rows.schema) as writer:
        writer.write_table(rows)

    with tw.stream(table, "job") as stream, pytest.raises(TidewaterError, match="preserve_index=True"):
        stream.append(rows)
    for route in ("rows", "parts"):
        reply = post(cluster, f"/{table}/{route}", body.getvalue().to_pybytes(), "application/vnd.apache.arrow.stream")
        assert "preserve_index=True" in reply.get("message", "")


@known("N325: a note is judged by current names, and by what the writer remembers of the table's rules")
@pytest.mark.parametrize("change", ["renamed", "gains since"])
def test_a_note_is_refused_after_a_change_to_the_table(tw: Client, change: str) -> None:
    table = create(tw, {"v": "string"} | ({"id": "int64"} if change == "renamed" else {}))
    if change == "renamed":
        tw.rename_column(table, "id", "number")

    with tw.stream(table, "job") as stream:
        if change == "gains since":
            tw.gain_columns(table)
        with suppress(TidewaterError):
            stream.append(pa.Table.from_pandas(FRAME))

    if tw.scan(table).count():
        pytest.fail("the rows were stored without their ids")
