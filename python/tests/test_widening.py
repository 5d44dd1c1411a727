"""A stream that is open while another client widens its columns keeps every digit, or refuses the row."""

import json
import subprocess
import time
from collections.abc import Callable
from decimal import Decimal
from typing import Any
from uuid import uuid4

import numpy
import pandas
import polars
import pyarrow as pa
import pytest
from conftest import LAUNCHER, Cluster
from test_values import post

import tidewater
from tidewater import Client, ErrorCode, TidewaterError

FINE = 52.52000812
COARSE = float(numpy.float32(FINE))
INNER = pa.struct([pa.field("key", pa.uuid()), pa.field("xs", pa.list_(pa.float32()), nullable=False)])
COLUMNS = pa.schema(
    [
        pa.field("id", pa.int32(), nullable=False),
        ("x", pa.float32()),
        ("kept", pa.float32()),
        ("s", INNER),
        ("m", pa.map_(pa.string(), pa.float32())),
        ("d", pa.decimal128(4, 2)),
    ]
)


def row_of(number: int, x: Any) -> dict[str, Any]:
    return {"id": number, "x": x, "kept": x, "s": {"xs": [x]}, "m": {"k": x}}


def frame_of(number: int) -> pa.Table:
    return pa.Table.from_pylist([row_of(number, FINE) | {"m": [{"key": "k", "value": FINE}]}])


FORMS: dict[str, Callable[[int], Any]] = {
    "a dict": lambda number: [row_of(number, FINE)],
    "text": lambda number: [row_of(number, str(FINE))],
    "a decimal": lambda number: [row_of(number, Decimal(str(FINE)))],
    "among many": lambda number: [{"id": -1}] * 6000 + [row_of(number, FINE)] + [row_of(-1, 0.5)],
    "beside nested values": lambda number: [{"id": -1, "s": {"xs": []}, "m": {}}] * 600 + [row_of(number, FINE)],
    "a generator": lambda number: iter([row_of(number, numpy.float64(FINE))]),
    "Arrow": frame_of,
    "Polars": lambda number: polars.DataFrame(frame_of(number)),
    "pandas": lambda number: pandas.DataFrame([row_of(number, FINE)]),
}


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"widening.t{uuid4().hex}", COLUMNS, tablets=4).name


def widen(table: str) -> None:
    with tidewater.connect() as admin:
        for path in ("x", "s.xs.element", "m.value"):
            admin.widen_column(table, path, "double")
        admin.add_column(table, "s.late", "long")


def assert_rounded_only_before(tw: Client, table: str) -> None:
    rows = tw.scan(table, where="id >= 0").to_arrow().sort_by("id").to_pylist()
    assert [(row["x"], row["s"]["xs"], row["m"], row["kept"]) for row in rows] == [
        (x, [x], [("k", x)], COARSE) for x in (COARSE, FINE)
    ]


@pytest.mark.parametrize("form", FORMS)
def test_python(tw: Client, table: str, form: str) -> None:
    with tw.stream(table, "job") as stream:
        stream.append(FORMS[form](0)).result()
        widen(table)
        stream.append(FORMS[form](1))

    assert_rounded_only_before(tw, table)


@pytest.mark.parametrize("form", ["a dict", "Arrow"])
def test_a_repeat_is_known_across_the_change(
    tw: Client, table: str, form: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The client sends a batch again, unchanged, when its acknowledgement is lost."""
    router, calls = tw._session().router, list[Any]()
    send = router.call

    def recorded(call: Any, *rest: Any) -> Any:
        calls.append(call)
        return send(call, *rest)

    monkeypatch.setattr(router, "call", recorded)
    with tw.stream(table, "job") as stream:
        stream.append(FORMS[form](0)).result()
        first = calls[-1]
        assert tw._run(lambda _: send(first))["next_offset"] == 1
        widen(table)
        assert tw._run(lambda _: send(first))["next_offset"] == 1
        stream.append(FORMS[form](1))

    assert_rounded_only_before(tw, table)


@pytest.mark.parametrize("row", [{"id": 2**40}, {"d": Decimal("1234.50")}, {"x": 1e300}, {"late": 1}])
def test_what_the_streams_schema_cannot_hold_is_refused(tw: Client, table: str, row: dict[str, Any]) -> None:
    with tw.stream(table, "job") as stream:
        for column, wider in [("id", "long"), ("d", "decimal(20,2)"), ("x", "double")]:
            tw.widen_column(table, column, wider)
        tw.add_column(table, "late", "long")

        with pytest.raises(TidewaterError) as raised:
            stream.append([{"id": 1} | row])

    assert raised.value.code == ErrorCode.BAD_ROWS


def test_http(tw: Client, cluster: Cluster, table: str) -> None:
    handle = post(cluster, f"/{table}/streams/job/open")["handle"]

    def append(number: int) -> None:
        path, line = f"/{table}/streams/job/append?handle={handle}&offset={number}", json.dumps(row_of(number, FINE))
        assert post(cluster, path, line.encode(), "application/jsonl")["result"] == "appended"

    append(0)
    widen(table)
    append(0)
    append(1)

    assert_rounded_only_before(tw, table)


@pytest.mark.parametrize("form", ["jsonl", "csv"])
def test_command_line(tw: Client, table: str, form: str) -> None:
    with tw.stream(table, "before") as stream:
        stream.append([row_of(0, FINE)])
    csv = f'id,x,kept,s,m\n1,{FINE},{FINE},"{{""xs"": [{FINE}]}}","{{""k"": {FINE}}}"'
    command = [str(LAUNCHER), "append", table, "-", "--format", form]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as load:
        while load.poll() is None and len(tw.list_streams(table)) < 2:
            time.sleep(0.05)
        widen(table)
        load.communicate(f"{csv if form == 'csv' else json.dumps(row_of(1, FINE))}\n")

    assert load.returncode == 0
    assert_rounded_only_before(tw, table)
