"""A value loses digits, or a frame its index, only if the writer has agreed."""

from datetime import UTC, datetime
from decimal import Decimal
from typing import Any
from uuid import uuid4

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from tidewater import Client, TidewaterError

NODES = 1
FINE = pd.Timestamp("2026-03-04T10:00:00.123456789Z")


def new_table(tw: Client, columns: dict[str, Any]) -> str:
    return tw.create_table(f"digits.t{uuid4().hex}", columns).name


@pytest.mark.parametrize(
    "rows",
    [
        [{"at": FINE}],
        [{"at": FINE.isoformat()}],
        [{"at": np.datetime64(FINE.value, "ns")}],
        pd.DataFrame({"at": [FINE]}),
    ],
)
def test_nanoseconds_are_cut_only_on_request(tw: Client, rows: Any) -> None:
    name = new_table(tw, {"at": pa.timestamp("us", "UTC")})
    with tw.stream(name, "plain") as stream, pytest.raises(TidewaterError, match="cut_nanoseconds"):
        stream.append(rows)

    with Client(cut_nanoseconds=True) as cutting, cutting.stream(name, "cutting") as stream:
        stream.append(rows)

    assert tw.scan(name).to_arrow()["at"].to_pylist() == [datetime(2026, 3, 4, 10, 0, 0, 123456, UTC)]


def test_only_a_double_that_a_person_chose_rounds(tw: Client) -> None:
    tw.gain_columns(name := new_table(tw, {"chosen": "double"}))
    amount = Decimal("1234567890123456.78")
    with tw.stream(name, "job") as stream:
        stream.append([{"chosen": amount, "gained": {"price": 0.5}}])
        with pytest.raises(TidewaterError, match="would be rounded"):
            stream.append([{"gained": {"price": amount}}])


@pytest.mark.parametrize("size", [2, 500])
def test_an_unnamed_index_of_times_is_not_left_out(tw: Client, size: int) -> None:
    name = new_table(tw, {"at": "timestamp[us]", "n": "int64"})
    frame = pd.DataFrame({"n": range(size)}, pd.date_range("2027-01-01", periods=size))
    with tw.stream(name, "job") as stream:
        with pytest.raises(TidewaterError, match="index has no name"):
            stream.append(frame)
        stream.append(frame.rename_axis("at"))
        stream.append(frame.assign(at=frame.index))

    assert tw.scan(name, where="at is not null").count() == 2 * size
