"""Arrow keeps an evenly spaced index of pandas' only as a note in its schema."""

from uuid import uuid4

import pandas
import pyarrow as pa
import pytest

from tidewater import Client, TidewaterError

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
