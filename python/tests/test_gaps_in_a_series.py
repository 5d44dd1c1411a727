"""To pandas, NaN is a missing value."""

from math import nan
from uuid import uuid4

import pandas
import pyarrow as pa

from tidewater import Client


def test_nan_in_a_series_of_dicts_is_null(tw: Client) -> None:
    columns = {"id": pa.int64(), "price": pa.float64(), "sizes": pa.list_(pa.int64())}
    table = tw.create_table(f"objects.t{uuid4().hex}", columns).name
    frame = pandas.DataFrame({"id": [1, nan], "price": [nan, 1.5], "sizes": [[1, nan], nan]})

    with tw.stream(table, "job") as stream:
        stream.append(frame.apply(lambda row: row.to_dict(), axis=1))

    assert tw.scan(table).to_arrow().to_pylist() == [
        {"id": 1, "price": None, "sizes": [1, None]},
        {"id": None, "price": 1.5, "sizes": None},
    ]
