"""Arrow that was cut: by a producer that died between two record batches, or by pyarrow into chunks."""

import io
import json
from contextlib import closing
from http.client import HTTPConnection
from types import SimpleNamespace
from uuid import uuid4

import pandas
import pyarrow as pa
import pytest
from conftest import Cluster
from test_values import post

from tidewater import Client, TidewaterError
from tidewater._read import _parquet
from tidewater._values import _schema
from tidewater._values._batches import stream_of

NODES = 1
ARROW = "application/vnd.apache.arrow.stream"


@pytest.mark.parametrize(
    "route",
    [
        "parts",
        "streams/job/append?offset=0&handle={}",
        "transactions/job/commit?handle={}",
        "transactions/job/commit?handle={}&replace=id%3E0",
    ],
)
def test_no_route_takes_a_stream_without_its_end(tw: Client, cluster: Cluster, route: str) -> None:
    table, rows = tw.create_table(f"cut.t{uuid4().hex}", {"id": "int64"}).name, pa.table({"id": [1]})
    if "{}" in route:
        route = route.format(post(cluster, f"/{table}/{route.rpartition('/')[0]}/open")["handle"])
    body = io.BytesIO()
    with pa.ipc.new_stream(body, rows.schema) as writer:
        assert post(cluster, f"/{table}/{route}", b"", ARROW).get("code") in ("bad_rows", "bad_request")
        writer.write_table(rows)
        assert "no end marker" in post(cluster, f"/{table}/{route}", body.getvalue(), ARROW).get("message", "")

    assert "code" not in post(cluster, f"/{table}/{route}", body.getvalue(), ARROW)


def test_a_files_columns_may_be_read_in_unequal_chunks(monkeypatch: pytest.MonkeyPatch) -> None:
    schema = pa.schema({"text": pa.string(), "parts": pa.list_(pa.int64())})
    wanted = _parquet.Wanted.columns(_schema.from_arrow(schema), schema)

    def stored(column: _parquet.Wanted) -> pa.Field:
        kind = pa.list_(stored(column.children[0])) if column.children else column.field.type
        return pa.field(column.field.name, kind, metadata={"PARQUET:field_id": column.id})

    rows = pa.table([pa.chunked_array([["a"], ["b"]]), [[1], [2, 3]]], pa.schema(map(stored, wanted)))
    monkeypatch.setattr(_parquet, "open_file", lambda _: SimpleNamespace(read=lambda **_: rows, metadata=None))
    monkeypatch.setattr(_parquet, "chunks_of", lambda _: [])

    assert pa.Table.from_batches(_parquet.decode(b"", wanted, schema, from_store=False)).to_pylist() == rows.to_pylist()


def test_a_body_that_came_out_empty_replaces_no_rows(tw: Client, cluster: Cluster) -> None:
    table = tw.create_table(f"cut.t{uuid4().hex}", {"id": "int64"}).name
    post(cluster, f"/{table}/rows", b'{"id": 1} {"id": 2}')
    job = f"/{table}/transactions/job"
    handle = post(cluster, f"{job}/open")["handle"]
    commit = f"{job}/commit?handle={handle}&replace=id%3D1"
    of_parts = {"handle": handle, "replace": "id = 2", "parts": [post(cluster, f"/{table}/parts")["part"]]}

    for kind in ("application/x-ndjson", "application/x-www-form-urlencoded"):
        for body in (b"", b"\r\n", b"\xef\xbb\xbf"):
            assert post(cluster, commit, body, kind).get("code") == "bad_rows"
    assert post(cluster, f"{job}/commit-parts", json.dumps(of_parts).encode()).get("code") == "bad_rows"
    assert tw.scan(table).count() == 2

    post(cluster, f"{job}/commit-parts", json.dumps(of_parts | {"parts": []}).encode())
    assert tw.scan(table).count() == 1


def test_nor_does_one_without_a_content_type(tw: Client, cluster: Cluster) -> None:
    table = tw.create_table(f"cut.t{uuid4().hex}", {"id": "int64"}).name
    post(cluster, f"/{table}/rows", b'{"id": 1}')
    job = f"/{table}/transactions/job"
    commit = f"/v1/tables{job}/commit?handle={post(cluster, f'{job}/open')['handle']}&replace=id%3D1"

    with closing(HTTPConnection(cluster.urls[0].removeprefix("http://"))) as node:
        node.request("POST", commit, body=b"")
        assert "commit-parts" in json.load(node.getresponse()).get("message", "")

    assert tw.scan(table).count() == 1


@pytest.mark.parametrize(("index", "count"), [([9, 77, 501], 0), ([1, 1, 2], 6)])
def test_an_index_with_a_columns_name_must_equal_it(tw: Client, cluster: Cluster, index: list[int], count: int) -> None:
    table = tw.create_table(f"cut.t{uuid4().hex}", {"user": "int64"}).name
    rows = pa.Table.from_pandas(pandas.DataFrame({"user": [1, 1, 2]}, pandas.Index(index, name="user")))

    said = post(cluster, f"/{table}/rows", bytes(stream_of(rows)), ARROW).get("message", "")
    with tw.stream(table, "job") as stream:
        try:
            stream.append(rows)
        except TidewaterError as refusal:
            said += refusal.message

    assert (tw.scan(table).count(), said.count("has this name too")) == (count, 0 if count else 2)
