"""What everyday tools save by default loads as the rows that were meant, and no value changes in silence."""

import gzip
import re
import subprocess
from collections.abc import Callable, Iterator
from datetime import datetime
from itertools import count
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from conftest import running
from harness import CLEAN_ENV, LAUNCHER, PATIENCE_S, Cluster, DevCluster

NUMBERS = count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("cluster")))


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("out").mkdir()


def create(cluster: Cluster, *how: object) -> str:
    table = f"ordinary.t{next(NUMBERS)}"
    cluster.run("table", "create", table, *how)
    return table


def append(cluster: Cluster, table: str, *arguments: object, **options: Any) -> str:
    return cluster.run("append", table, *arguments, **options).stderr.decode()


def rows(cluster: Cluster, table: str) -> list[tuple]:
    return sorted((tuple(row.values()) for row in cluster.scan(table).to_pylist()), key=str)


def test_a_folder_fills_only_what_a_file_lacks_and_says_so(cluster: Cluster) -> None:
    folder = Path("out/source=crm")
    folder.mkdir()
    (folder / "a.jsonl").write_text('{"id": 1, "source": null}\n{"id": 2}\n')
    (folder / "b.csv").write_text("id,source\n3,\n")
    pq.write_table(pa.table({"id": [4], "source": [None]}), folder / "c.parquet")
    pd.DataFrame({"id": [5, 6], "SOURCE": [None, "web"]}).to_feather(folder / "d.feather")
    pq.write_table(pa.table({"id": [7]}), folder / "e.parquet")
    table = create(cluster, "--columns", "id long, source string")

    assert "take it from their folders: source=crm" in append(cluster, table, "out")
    assert rows(cluster, table) == [(1, None), (2, "crm"), (3, None), (4, None), (5, None), (6, "web"), (7, "crm")]


def test_a_folder_that_nobody_named_fills_nothing(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    work = Path("out/source=crm/work").absolute()
    work.mkdir(parents=True)
    monkeypatch.chdir(work)
    Path("rows.csv").write_text("id\n1\n")
    Path("link.csv").symlink_to(work / "rows.csv")
    table = create(cluster, "--columns", "id long, source string")

    for name in ("rows.csv", "link.csv"):
        assert "source=crm gives no value" in append(cluster, table, name)
    assert rows(cluster, table) == [(1, None), (1, None)]
    assert cluster.scan(create(cluster, "--like", "rows.csv")).column_names == ["id"]


def test_a_column_of_the_null_type_makes_a_column_of_text(cluster: Cluster) -> None:
    pq.write_table(pa.table({"code": [None], "codes": [[None]]}), "out/1.parquet")
    pq.write_table(pa.table({"code": ["00501"], "codes": [["12E3"]]}), "out/2.parquet")
    table = create(cluster, "--like", "out/1.parquet")

    append(cluster, table, "out")

    assert rows(cluster, table) == [("00501", ["12E3"]), (None, [None])]


def test_text_that_a_file_declares_does_not_lose_its_zeros_to_a_column_of_numbers(cluster: Cluster) -> None:
    duckdb.sql("select null as code").write_parquet("nulls.parquet")
    pd.DataFrame({"code": ["00501"]}).to_parquet("codes.parquet")
    pd.DataFrame({"code": ["00501"]}).to_feather("codes.feather")
    table = create(cluster, "--like", "nulls.parquet")

    for name in ("codes.parquet", "codes.feather"):
        assert "leading zeros" in append(cluster, table, name, expect=1)


@pytest.mark.parametrize(
    ("name", "write", "cause"),
    [
        ("v.parquet", lambda: duckdb.sql("select 1::variant as v").write_parquet("v.parquet"), "variant"),
        ("v.parquet", lambda: pd.DataFrame({"v": pd.interval_range(0, 2)}).to_parquet("v.parquet"), "interval"),
        ("v.feather", lambda: pd.DataFrame({"v": pd.interval_range(0, 2)}).to_feather("v.feather"), "interval"),
        ("v.parquet", lambda: pq.write_table(pa.table({"v": pa.array([2], pa.bool8())}), "v.parquet"), "bool8"),
    ],
)
def test_a_type_whose_storage_means_something_else_is_refused(
    cluster: Cluster, name: str, write: Callable[[], object], cause: str
) -> None:
    write()

    assert cause in cluster.run("table", "create", "ordinary.never", "--like", name, expect=1).stderr.decode()


def test_empty_parts_do_not_keep_a_folder_out(cluster: Cluster) -> None:
    Path("out/full.csv").write_text("id\n1\n")
    for name in ("none.csv", "none.parquet", "none.arrow", "000000_0"):
        Path("out", name).touch()
    for number, frame in enumerate([pd.DataFrame(), pd.DataFrame({"id": []})]):
        for form in ("csv", "parquet", "feather", "json"):
            getattr(frame, f"to_{form}")(f"out/{number}.{form}")
        frame.to_csv(f"out/packed-{number}.csv.gz", index=False)
    pl.DataFrame().write_parquet("out/polars.parquet")
    table = create(cluster, "--columns", "id long not null")

    assert "out/none.csv is empty" in append(cluster, table, "out")
    assert "the input is empty" in append(cluster, table, "out/none.csv", expect=1)
    assert rows(cluster, table) == [(1,)]


@pytest.mark.filterwarnings("ignore:.*epoch")
def test_what_pandas_saves_by_default(cluster: Cluster) -> None:
    times = pd.to_datetime(["2024-01-31 10:00:00.123", None, None, "1969-01-01 00:00:00.000"]).as_unit("ns")
    values = {"n": [1, 5, None, 3], "at": times, "kind": pd.Categorical(["a", "b", "b", None]), "none": None}
    frame = pd.DataFrame(values).iloc[[0, 2, 3]]
    Path("typed").mkdir()
    frame.to_parquet("typed/rows.parquet")
    frame.to_feather("typed/rows.feather")
    frame.to_csv("out/rows.csv")
    for orient in ("columns", "index", "records", "split", "table"):
        frame.to_json(f"out/{orient}.json", orient=orient)
    table = create(cluster, "--columns", "n long, at timestamp, kind string, none string")

    assert "holds row numbers, so it is left out" in append(cluster, table, "typed")
    assert "--epoch-unit" in append(cluster, table, "out", expect=1)
    append(cluster, table, "out", "--epoch-unit", "ms")

    first = (1, datetime(2024, 1, 31, 10, 0, 0, 123_000), "a", None)
    assert (
        rows(cluster, table)
        == [first] * 8 + [(3, datetime(1969, 1, 1), None, None)] * 8 + [(None, None, "b", None)] * 8
    )
    for name in ("typed/rows.parquet", "typed/rows.feather", "out/rows.csv"):
        assert cluster.scan(create(cluster, "--like", name)).column_names == list(values)


def test_an_index_of_values_that_has_no_name_is_not_dropped(cluster: Cluster) -> None:
    frame = pd.DataFrame({"n": [1, 2]}, pd.date_range("2024-01-31", periods=2))
    frame.to_csv("rows.csv")
    frame.to_parquet("rows.parquet")
    table = create(cluster, "--columns", "n long")

    for name in ("rows.csv", "rows.parquet"):
        assert "reset_index()" in append(cluster, table, name, expect=1)


@pytest.mark.parametrize(
    ("text", "last"),
    [(b'id;text\n1;a\n20;it\'s "b"', (20, 'it\'s "b"')), (gzip.compress(b'id,text\n1,a\n2,"b\nc"'), (2, "b\nc"))],
)
def test_a_pipes_last_line_needs_its_break_and_can_be_sent_alone(cluster: Cluster, text: bytes, last: tuple) -> None:
    table = create(cluster, "--columns", "id long, text string")

    said = append(cluster, table, "-", "--format", "csv", stdin=text, expect=1)

    assert "line 3" in said and "Stored: 1 row" in said and rows(cluster, table) == [(1, "a")]
    recipe = re.search(r"send only it: (.*)\| tidewater (.*?)\n", said, re.DOTALL)
    assert recipe, said
    command = ["sh", "-c", f'{recipe[1]} | "$0" {recipe[2]}', str(LAUNCHER)]
    subprocess.run(command, env={**CLEAN_ENV, **cluster.env}, timeout=PATIENCE_S, check=True)
    assert rows(cluster, table) == [(1, "a"), last]


def test_under_a_streams_name_such_a_pipe_stores_nothing_until_a_flag_allows_it(cluster: Cluster) -> None:
    table, arguments = create(cluster, "--columns", "id long"), ("-", "--format", "csv", "--stream", "load")

    assert "--allow-unended-line" in append(cluster, table, *arguments, stdin=b"id\n1\n23", expect=1)
    assert rows(cluster, table) == []
    append(cluster, table, *arguments, "--allow-unended-line", stdin=b"id\n1\n23")
    assert rows(cluster, table) == [(1,), (23,)]


def test_a_file_on_standard_input_needs_no_last_break(cluster: Cluster) -> None:
    table = create(cluster, "--columns", "id long")
    Path("rows.csv").write_text("id\n1\n23")

    with Path("rows.csv").open("rb") as file:
        assert cluster.spawn("append", table, "-", "--format", "csv", stdin=file).wait(PATIENCE_S) == 0

    assert rows(cluster, table) == [(1,), (23,)]


def test_half_a_line_from_a_producer_that_died_is_not_stored(cluster: Cluster) -> None:
    table = create(cluster, "--columns", "amount long")
    dies = "printf 'amount\\n1000\\n20'; kill -KILL $$"

    with subprocess.Popen(["sh", "-c", dies], stdout=subprocess.PIPE) as producer:
        assert cluster.spawn("append", table, "-", "--format", "csv", stdin=producer.stdout).wait(PATIENCE_S) == 1

    assert rows(cluster, table) == [(1000,)]
