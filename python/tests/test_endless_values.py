"""An object that can be iterated without end is refused by row and column, and is hardly read."""

import itertools
from collections.abc import Callable, Iterator
from ipaddress import ip_network
from typing import Any
from uuid import uuid4

import numpy
import pandas
import polars
import pyarrow as pa
import pytest

from tidewater import Client, ErrorCode, TidewaterError
from tidewater._values import _fitting, _iterables

NODES = 1
COLUMNS = {"id": pa.int64(), "text": pa.string(), "list": pa.list_(pa.int64()), "box": pa.struct({"n": pa.int64()})}


def holding_itself_twice() -> list[Any]:
    value: list[Any] = []
    value += [value, value]
    return value


def doubled_sixty_times() -> list[Any]:
    value: list[Any] = [1]
    for _ in range(60):
        value = [value, value]
    return value


ENDLESS: dict[str, Callable[[], Any]] = {
    "network": lambda: ip_network("2001:db8::/64"),
    "hosts": lambda: ip_network("2001:db8::/64").hosts(),
    "count": itertools.count,
    "range": lambda: range(10**12),
    "longer range": lambda: range(10**30),
    "counts": lambda: map(itertools.count, itertools.count()),
    "long texts": lambda: ("x" * 1000 for _ in itertools.count()),
    "broadcast": lambda: numpy.broadcast_to(0, 10**12),
    "itself": holding_itself_twice,
    "doubled": doubled_sixty_times,
    "key": lambda: {ip_network("2001:db8::/64"): 1},
}
CONTAINERS: dict[str, Callable[[list[Any]], Any]] = {
    "list": list,
    "generator": iter,
    "series": lambda rows: pandas.Series(rows, dtype=object),
}


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"endless.t{uuid4().hex}", COLUMNS).name


@pytest.mark.parametrize("container", CONTAINERS)
def test_its_row_is_set_aside(tw: Client, table: str, container: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_iterables, "MOST_VALUES", 10_000)
    bad = [row for make in ENDLESS.values() for row in ({"text": make()}, {"list": make()}, {"box": {"n": make()}})]
    errors: list[str] = []

    with tw.stream(table, "job", on_rejected=lambda _, error: errors.append(error.message)) as stream:
        stream.append(CONTAINERS[container]([*bad, {"id": 1, "list": iter([1, 2])}]))

    assert tw.scan(table, ["id", "list"]).to_arrow().to_pylist() == [{"id": 1, "list": [1, 2]}]
    assert len(errors) == len(bad)
    assert all(f'row {at + 1}, column "{next(iter(row))}' in errors[at] for at, row in enumerate(bad))


@pytest.mark.parametrize("column", ["text", "list"])
@pytest.mark.parametrize(
    "frame",
    [
        lambda name, value: [{name: value}],
        lambda name, value: pandas.DataFrame({name: pandas.Series([None, value], dtype=object)}),
        lambda name, value: polars.DataFrame({name: polars.Series([value], dtype=polars.Object)}),
    ],
)
def test_a_network_is_named(tw: Client, table: str, column: str, frame: Callable[[str, Any], Any]) -> None:
    with tw.stream(table, "job") as stream, pytest.raises(TidewaterError, match=r"IPv6Network.* .2001:db8::/64"):
        stream.append(frame(column, ip_network("2001:db8::/64")))


def test_a_column_of_single_values_does_not_start_an_iterator(tw: Client, table: str) -> None:
    counter = itertools.count()

    with tw.stream(table, "job") as stream, pytest.raises(TidewaterError, match='row 1, column "id"'):
        stream.append([{"id": counter}] * 1000)

    assert next(counter) == 0


class Unlistable(numpy.ndarray):
    def __iter__(self) -> Iterator[Any]:
        raise AssertionError("the array was listed")


def test_an_array_is_judged_by_all_its_dimensions(tw: Client, table: str) -> None:
    vast = numpy.broadcast_to(1, (100_000, 1000)).view(Unlistable)

    with tw.stream(table, "job") as stream, pytest.raises(TidewaterError, match="of so many values"):
        stream.append([{"text": vast}])


@pytest.mark.parametrize("rows", [ip_network("::/0"), itertools.count(), range(10**12)], ids=repr)
def test_what_gives_no_rows_is_refused_even_with_a_handler(tw: Client, table: str, rows: Any) -> None:
    with tw.stream(table, "job", on_rejected=lambda *_: None) as stream, pytest.raises(TypeError, match="takes rows"):
        stream.append(rows)


@pytest.mark.parametrize("limit", ["_MOST_ROWS_FROM_AN_ITERABLE", "_MOST_BYTES_FROM_AN_ITERABLE"])
def test_endless_rows_are_refused_whole(tw: Client, table: str, limit: str, monkeypatch: pytest.MonkeyPatch) -> None:
    def endless() -> Iterator[dict[str, int]]:
        while True:
            yield {"id": 1}

    monkeypatch.setattr(_fitting, limit, 20_000)
    with tw.stream(table, "job") as stream, pytest.raises(TidewaterError, match="a part at a time") as raised:
        stream.append(endless())

    assert raised.value.code == ErrorCode.LIMIT_EXCEEDED and stream.next_offset == 0
