"""A frame as pandas makes it gives a table that takes it."""

from datetime import time
from typing import Any
from uuid import uuid4

import pandas
import polars
import pyarrow as pa
import pytest

from tidewater import Client, TidewaterError

NODES = 1


def through_its_own_table(tw: Client, frame: Any) -> Any:
    table = tw.create_table(f"ordinary.t{uuid4().hex}", frame).name
    with tw.stream(table, "job") as stream:
        stream.append(frame)
    return tw.scan(table).to_arrow().to_pydict()


@pytest.mark.parametrize("copies", [1, 20])
@pytest.mark.parametrize(
    ("given", "stored"),
    [
        ([0.1 + 0.2, 1 / 3, 1e-320, 2.0**70], None),
        ([None, None], None),
        ([[], []], None),
        ([{"a": None}, {"a": None}], None),
        (["a", 5, True, None], ["a", "5", "true", None]),
        (["timeout", {"code": 5}, [1.5, None]], ["timeout", '{"code":5}', "[1.5,null]"]),
        ([{"a": 1}, {"a": "b"}, {}], ['{"a":1}', '{"a":"b"}', "{}"]),
        ([{}, {}], ["{}", "{}"]),
        ([2**70, 1], [str(2**70), "1"]),
    ],
    ids=repr,
)
def test_a_column_keeps_its_values(tw: Client, given: list[Any], stored: list[Any] | None, copies: int) -> None:
    frame = pandas.DataFrame({"v": given * copies}, index=[7] * len(given) * copies)

    assert through_its_own_table(tw, frame) == {"v": (stored or given) * copies}


def test_columns_without_names_are_called_by_their_numbers(tw: Client) -> None:
    assert through_its_own_table(tw, pandas.DataFrame([[1, "a"]])) == {"0": [1], "1": ["a"]}


def test_a_column_that_no_table_holds_is_named(tw: Client) -> None:
    with pytest.raises(TidewaterError, match='column "opens": the Arrow type time64'):
        tw.create_table("ordinary.never", pandas.DataFrame({"id": [1], "opens": [time(9)]}))


def test_an_unnamed_index_in_an_arrow_table_is_no_column(tw: Client) -> None:
    rows = pa.table(pandas.DataFrame({"id": [1, 2, 3]}, index=[5, 1, 9]))

    assert through_its_own_table(tw, rows) == {"id": [1, 2, 3]}


def test_a_time_keeps_its_seconds_beside_one_that_is_set_aside(tw: Client) -> None:
    """Monrovia's offset had seconds then."""
    table = tw.create_table(f"ordinary.t{uuid4().hex}", {"id": pa.int64(), "at": pa.timestamp("us", "UTC")}).name
    seconds = -1_262_304_000
    times = polars.Series("at", [seconds * 10**9, 1]).cast(polars.Datetime("ns", "Africa/Monrovia"))

    with tw.stream(table, "job", on_rejected=lambda *_: None) as stream:
        stream.append(polars.DataFrame([polars.Series("id", [1, 2], polars.Int128), times]))

    assert tw.scan(table).to_arrow()["at"].cast(pa.int64()).to_pylist() == [seconds * 10**6]
