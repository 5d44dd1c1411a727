"""Plays the table of value cases through every way into a running cluster."""

import json
import subprocess
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any
from uuid import UUID, uuid4

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import LAUNCHER, Cluster
from value_cases import CASES, REFUSED, Case, InexpressibleError, untagged

from tidewater import Client, TidewaterError

FILE_FORMS = ["csv", "jsonl", "arrow", "parquet"]


def post(cluster: Cluster, path: str, body: bytes = b"", content_type: str = "application/json") -> Any:
    request = urllib.request.Request(f"{cluster.urls[0]}/v1/tables{path}", body, {"Content-Type": content_type})
    try:
        with urllib.request.urlopen(request) as response:
            return json.load(response)
    except urllib.error.HTTPError as refusal:
        return json.load(refusal)


@pytest.fixture
def table(cluster: Cluster) -> str:
    """It has a column for each case."""
    name = f"values.t{uuid4().hex}"
    columns = ", ".join(["number long", *(f"{case.column} {case.type}" for case in CASES)])
    reply = post(cluster, "", json.dumps({"table": name, "columns": columns}).encode())
    assert reply["result"] == "table", reply
    return name


def arrow_of(cases: list[Case]) -> pa.Table:
    return pa.table({case.column: case.as_arrow() for case in cases})


def file_of(cases: list[Case], form: str) -> bytes:
    """One row, with each case in its column."""
    if form == "csv":
        header, cells = ",".join(case.column for case in cases), ",".join(case.as_cell() for case in cases)
        return f"number,{header}\n0,{cells}\n".encode()
    if form == "jsonl":
        return ("{" + ",".join(f'"{case.column}":{case.as_json()}' for case in cases) + "}").encode()
    rows, sink = arrow_of(cases), pa.BufferOutputStream()
    with pq.ParquetWriter(sink, rows.schema) if form == "parquet" else pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows)
    return bytes(sink.getvalue())


def expressed(form: str, express: Callable[[Case], Any]) -> Iterator[tuple[Case, Any]]:
    for case in CASES:
        with suppress(InexpressibleError):
            if case.is_for(form):
                yield case, express(case)


def assert_outcomes(tw: Client, table: str, played: list[Case], refused: set[int]) -> None:
    rows = tw.scan(table).to_arrow()
    outcomes, expected = {}, {}
    for case in played:
        name = f"line {case.number}: {case.given!r} into {case.type}"
        stored = [value for value in rows[case.column].to_pylist(maps_as_pydicts="strict") if value is not None]
        outcomes[name] = "refused" if case.number in refused else shown(stored)
        wanted = [] if case.stored in (None, REFUSED) else [untagged(case.stored)]
        expected[name] = "refused" if case.stored == REFUSED else shown(wanted)
    assert len(played) > len(CASES) / 2
    assert outcomes == expected


def shown(values: list[Any]) -> str:
    """It tells 0.0 from -0.0 and 1 from 1.0, but not one class of UTC from another."""
    widened = [float(value) if isinstance(value, np.float32) else value for value in values]
    return repr([value.isoformat() if isinstance(value, datetime) else value for value in widened])


def polars_of(case: Case) -> pl.DataFrame:
    if isinstance(untagged(case.given), UUID):
        return pl.DataFrame({case.column: pl.Series([untagged(case.given)], dtype=pl.Object)})
    return pl.DataFrame(arrow_of([case]))


def pandas_of(case: Case) -> pd.DataFrame:
    if isinstance(untagged(case.given), UUID):
        raise InexpressibleError
    return arrow_of([case]).to_pandas(integer_object_nulls=True)


FRAMES: dict[str, Callable[[Case], Any]] = {
    "dicts": lambda case: [{case.column: untagged(case.given)}],
    "arrow": lambda case: arrow_of([case]),
    "polars": polars_of,
    "pandas": pandas_of,
    "pandas on arrow": lambda case: arrow_of([case]).to_pandas(types_mapper=pd.ArrowDtype),
    "pandas objects": lambda case: pd.DataFrame({case.column: pd.Series([untagged(case.given)], dtype=object)}),
}


@pytest.mark.parametrize("form", FRAMES)
def test_python(tw: Client, table: str, form: str) -> None:
    played, refused = dict[int, Case](), set[int]()
    with tw.stream(table, "job") as stream:
        for case, rows in expressed(form, FRAMES[form]):
            played[case.number] = case
            try:
                stream.append(rows)
            except TidewaterError as refusal:
                assert refusal.code == "bad_rows" and f'column "{case.column}' in refusal.message
                refused.add(case.number)
    assert_outcomes(tw, table, list(played.values()), refused)


@pytest.mark.parametrize("form", ["jsonl", "arrow"])
def test_http(tw: Client, cluster: Cluster, table: str, form: str) -> None:
    content_type = "application/vnd.apache.arrow.stream" if form == "arrow" else "application/jsonl"

    def is_refused(case: Case, body: bytes) -> bool:
        stream = f"/{table}/streams/{case.column}"
        handle = post(cluster, f"{stream}/open")["handle"]
        reply = post(cluster, f"{stream}/append?handle={handle}&offset=0", body, content_type)
        assert reply["result"] == "appended" or reply["code"] == "bad_rows", reply
        return bool(reply["result"] == "error")

    cases, bodies = zip(*expressed(form, lambda case: file_of([case], form)), strict=True)
    with ThreadPoolExecutor(32) as threads:
        refused = {case.number for case, bad in zip(cases, threads.map(is_refused, cases, bodies), strict=True) if bad}
    assert_outcomes(tw, table, list(cases), refused)


@pytest.mark.parametrize("form", FILE_FORMS)
def test_command_line(tw: Client, table: str, form: str, tmp_path: Path) -> None:
    """A refusal costs a process, so each form gets a sample. `ValueCasesTest` plays them all on these readers."""

    def is_refused(cases: list[Case]) -> bool:
        file = tmp_path / f"{cases[0].column}.{form}"
        file.write_bytes(file_of(cases, form))
        done = subprocess.run([LAUNCHER, "append", table, file], capture_output=True, text=True, check=False)
        assert done.returncode == 0 or cases[0].column in done.stderr, done.stderr
        return done.returncode != 0

    cases = [case for case, _ in expressed(form, lambda case: file_of([case], form))]
    good = [case for case in cases if case.stored != REFUSED]
    bad = [case for case in cases if case.stored == REFUSED and case.number % 8 == FILE_FORMS.index(form)]
    assert not is_refused(good)
    assert_outcomes(tw, table, good + bad, {case.number for case in bad if is_refused([case])})
