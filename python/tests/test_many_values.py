"""Booleans are a bit each in Arrow, and far more to a node."""

from uuid import uuid4

import numpy
import pyarrow as pa
import pytest

from tidewater import Client, ErrorCode, TidewaterError

ROWS = 160_000
FRAMES = {
    "columns": lambda: pa.table({f"is_{at}": pa.repeat(True, ROWS) for at in range(100)}),
    "lists": lambda: pa.table(
        {"flags": pa.ListArray.from_arrays(numpy.arange(ROWS + 1, dtype="int32") * 100, pa.repeat(True, ROWS * 100))}
    ),
}


@pytest.mark.parametrize("shape", FRAMES)
def test_a_frame_of_many_booleans_is_divided_or_refused_at_once(tw: Client, shape: str) -> None:
    frame = FRAMES[shape]()
    table = tw.create_table(f"values.t{uuid4().hex}", frame).name

    with tw.stream(table, "job") as stream:
        with pytest.raises(TidewaterError) as refused:
            stream.append(frame, cursor="all")
        stream.append(frame)

    assert refused.value.code == ErrorCode.LIMIT_EXCEEDED
    assert tw.scan(table).count() == ROWS
