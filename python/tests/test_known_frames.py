"""Open faults in appending frames."""

from contextlib import suppress
from uuid import uuid4

import polars
import pytest
from conftest import known

from tidewater import Client, TidewaterError

NODES = 1


@known("N235: a Polars frame that Arrow cannot hold travels as rows, whose text may be read as numbers")
def test_text_keeps_its_zeros_beside_a_column_of_128_bits(tw: Client) -> None:
    table = tw.create_table(f"known.t{uuid4().hex}", {"count": "int64", "code": "int64"}).name
    frame = polars.DataFrame({"count": [3], "code": ["007"]}, schema_overrides={"count": polars.Int128})

    with tw.stream(table, "job") as stream, suppress(TidewaterError):
        stream.append(frame)

    if tw.scan(table).count():
        pytest.fail("the code was stored as 7")
