"""Text that an input declares to be text is no number if that would lose its zeros."""

from uuid import uuid4

import pyarrow as pa
import pytest
from conftest import Cluster
from test_values import post

from tidewater import Client, TidewaterError
from tidewater._batches import stream_of

NODES = 1


def test_arrow_is_refused_by_every_way_and_dicts_are_not(tw: Client, cluster: Cluster) -> None:
    table, rows = tw.create_table(f"codes.t{uuid4().hex}", {"n": "int64"}).name, pa.table({"n": ["007"]})

    for route in ("rows", "parts"):
        reply = post(cluster, f"/{table}/{route}", bytes(stream_of(rows)), "application/vnd.apache.arrow.stream")
        assert "leading zeros" in reply.get("message", "")
    with tw.stream(table, "job") as stream:
        with pytest.raises(TidewaterError, match="leading zeros"):
            stream.append(rows)
        stream.append(rows.to_pylist())

    assert tw.scan(table).to_arrow().to_pylist() == [{"n": 7}]
