"""An argument that cannot be sent fails its own call, and no other."""

from typing import Any
from uuid import uuid4

import numpy
import pytest

import tidewater
from tidewater import Client, TidewaterError


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"arguments.t{uuid4().hex}", {"id": "int64"}).name


def test_an_integer_may_be_numpys(tw: Client, table: str) -> None:
    two: Any = numpy.int64(2)
    with tw.stream(table, "job", epoch=two) as stream:
        stream.append([{"id": 1}] * 3)

    assert tw.list_streams(table)[0].epoch == 2
    assert tw.scan(table, limit=two).to_arrow().num_rows == 2
    assert tw.create_table(f"{table}_split", {"id": "int64"}, tablets=two).tablets == 2


@pytest.mark.parametrize("tablets", [object(), numpy.float32(2), float("nan")], ids=["object", "float32", "nan"])
def test_a_first_call_that_cannot_be_spelt_raises_and_is_forgotten(table: str, tablets: Any) -> None:
    with tidewater.connect() as client:
        call = {"op": "describe_table", "table": table, "tablets": tablets}
        with pytest.raises((TypeError, ValueError)):
            client._run(lambda router: router.call(call), timeout=30)

        assert not client._session().router._calls
        assert client.describe_table(table).name == table


@pytest.mark.parametrize("epoch", [2.5, "high", 2**70, [1]], ids=repr)
def test_one_that_a_node_cannot_read_is_refused(tw: Client, table: str, epoch: Any) -> None:
    with pytest.raises(TidewaterError, match="bad_request"):
        tw.stream(table, "job", epoch=epoch)
