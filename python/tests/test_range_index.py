"""Arrow keeps an evenly spaced index of pandas' only as a note in its schema."""

from urllib.request import Request, urlopen
from uuid import uuid4

import pandas
import pyarrow as pa
import pytest
from conftest import Cluster
from test_values import post

from tidewater import Client, TidewaterError
from tidewater._values._batches import stream_of

NODES = 1
ARROW = "application/vnd.apache.arrow.stream"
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
        reply = post(cluster, f"/{table}/{route}", body.getvalue().to_pybytes(), ARROW)
        assert "preserve_index=True" in reply.get("message", "")


@pytest.mark.parametrize("way", ["stream", "rows", "parts"])
@pytest.mark.parametrize("change", ["renamed before", "renamed and added", "added", "gains"])
def test_a_note_is_refused_after_a_change_to_the_table(tw: Client, cluster: Cluster, change: str, way: str) -> None:
    table, rows = create(tw, {"v": "string", "id" if change == "renamed before" else "w": "int64"}), pa.table(FRAME)
    if change == "renamed before":
        tw.rename_column(table, "id", "number")
    assert post(cluster, f"/{table}/rows", b'{"v": "first"}') == {"rows": 1}

    with tw.stream(table, "job") as stream:
        if change == "gains":
            tw.gain_columns(table)
        elif "added" in change:
            tw.add_column(table, "id", "int64")
        if change == "renamed and added":
            tw.rename_column(table, "id", "number")
        if way == "stream":
            with pytest.raises(TidewaterError, match="preserve_index=True"):
                stream.append(rows)
        else:
            reply = post(cluster, f"/{table}/{way}", bytes(stream_of(rows)), ARROW)
            assert "preserve_index=True" in reply.get("message", "")


def test_a_note_of_a_dropped_column_does_no_harm(tw: Client, cluster: Cluster) -> None:
    table, rows = create(tw, {"v": "string", "id": "int64"}), pa.table(FRAME)
    tw.drop_column(table, "id")

    with tw.stream(table, "job") as stream:
        assert stream.append(rows).result() == 2
    assert post(cluster, f"/{table}/rows", bytes(stream_of(rows)), ARROW) == {"rows": 2}


@pytest.mark.parametrize("change", ["gain", "add"])
@pytest.mark.parametrize(
    "route", ["rows", "streams/job/append?offset=0&handle={}", "transactions/job/commit?handle={}"]
)
def test_a_stored_request_is_confirmed_once_its_index_would_be_a_column(
    tw: Client, cluster: Cluster, route: str, change: str
) -> None:
    table = create(tw, {"v": "string"})
    if "{}" in route:
        route = route.format(post(cluster, f"/{table}/{route.rpartition('/')[0]}/open")["handle"])
    body = bytes(stream_of(pa.Table.from_pandas(FRAME)))
    request = Request(f"{cluster.urls[0]}/v1/tables/{table}/{route}", body, {"Content-Type": ARROW})
    if route == "rows":
        request.add_header("Idempotency-Key", "key")
    assert urlopen(request).status == 200

    if change == "gain":
        tw.gain_columns(table)
    else:
        tw.add_column(table, "id", "int64")

    assert urlopen(request).status == 200
    assert tw.scan(table).count() == 2
