"""Files as users' tools really save them give the values that those tools read back, or a refusal with its cause."""

import signal
import subprocess
import time
from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta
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
from harness import CLEAN_ENV, LAUNCHER, Cluster, DevCluster

SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata"
NUMBERS = count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("cluster")))


@pytest.fixture
def file(tmp_path: Path) -> Path:
    return tmp_path / "rows.parquet"


def create(cluster: Cluster, *how: object) -> str:
    table = f"loads.t{next(NUMBERS)}"
    cluster.run("table", "create", table, *how)
    return table


def load(cluster: Cluster, columns: str | None, *files: object) -> list[dict[str, Any]]:
    table = create(cluster, *(("--columns", columns) if columns else ("--like", files[0])))
    cluster.run("append", table, *files)
    return cluster.scan(table).to_pylist()


def refusal(cluster: Cluster, columns: str, *files: object) -> str:
    table = create(cluster, "--columns", columns)
    message = cluster.run("append", table, *files, expect=1).stderr.decode()
    assert cluster.stored_rows(table) == 0
    return message


@pytest.mark.parametrize(
    "locale", [{}, {"LC_ALL": "C"}, {"LANG": "xx_XX.UTF-8"}, {"LC_TIME": "xx_XX", "LANG": "C.UTF-8"}]
)
def test_arguments_keep_their_letters_in_any_locale(cluster: Cluster, tmp_path: Path, locale: dict[str, str]) -> None:
    env = {key: value for key, value in CLEAN_ENV.items() if not key.startswith(("LC_", "LANG"))} | cluster.env | locale
    table = create(cluster, "--columns", "city string")
    (tmp_path / "städte.csv").write_text("city\nZürich\n\ufffd\n")

    def run(*arguments: Any) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([LAUNCHER, *arguments], env=env, capture_output=True, check=False)

    for stream in ("süd", "säd"):
        run("append", table, tmp_path / "städte.csv", "--stream", stream).check_returncode()

    assert run("scan", table, "--count", "--where", "city in ('Zürich', '\ufffd')").stdout == b"4\n"
    assert b"not text in this locale" in run("scan", table, "--where", b"city = 'Z\xfcrich'").stderr


def test_a_field_is_added_and_widened_inside_its_struct(cluster: Cluster) -> None:
    table = create(cluster, "--columns", "context struct<n int>")
    cluster.run("append", table, "-", "--format", "jsonl", stdin=b'{"context": {"n": 1}}')
    cluster.run("checkpoint", table)

    cluster.run("table", "add-column", table, "context.locale", "string")
    cluster.run("table", "widen-column", table, "context.n long")
    cluster.run("append", table, "-", "--format", "jsonl", stdin=b'{"context": {"n": 5000000000, "locale": "de"}}')

    expected = [{"n": 1, "locale": None}, {"n": 5_000_000_000, "locale": "de"}]
    assert cluster.scan(table)["context"].to_pylist() == expected
    stored = cluster.read_receipt(cluster.json("checkpoint", table))["context"].to_pylist()
    assert sorted(stored, key=lambda context: context["n"]) == expected


@pytest.mark.parametrize("codec", ["lz4", "brotli"])
def test_every_codec_of_pyarrow(cluster: Cluster, file: Path, codec: str) -> None:
    rows = pa.table({"text": [f"row {n}" for n in range(50_000)]})
    pq.write_table(rows, file, compression=codec)

    assert load(cluster, None, file) == rows.to_pylist()


@pytest.mark.parametrize("columns", ["qty long, id long", None])
def test_an_index_that_pandas_keeps_as_a_range(cluster: Cluster, file: Path, columns: str | None) -> None:
    pd.DataFrame({"qty": range(20_000)}, pd.RangeIndex(50, -59_950, -3, name="id")).to_parquet(file)

    assert load(cluster, columns, file) == [{"qty": n, "id": 50 - 3 * n} for n in range(20_000)]


def test_such_an_index_in_a_feather_file(cluster: Cluster, tmp_path: Path) -> None:
    pd.DataFrame({"qty": [5, 1]}, pd.RangeIndex(10, 12, name="id")).to_feather(tmp_path / "rows.feather")

    assert load(cluster, None, tmp_path / "rows.feather") == [{"qty": 5, "id": 10}, {"qty": 1, "id": 11}]


def test_a_range_that_does_not_fit_the_rows_is_refused(cluster: Cluster, file: Path) -> None:
    pq.write_table(pa.table(pd.DataFrame({"qty": [5, 1, 7]}, pd.RangeIndex(3, name="id"))).slice(1), file)

    assert "does not fit" in refusal(cluster, "id long, qty long", file)


@pytest.mark.parametrize(
    "footer", [{"org.apache.spark.version": "2.4.8"}, {"org.apache.spark.legacyDateTime": ""}, {SPARK_SCHEMA: "{}"}]
)
def test_the_legacy_calendar(cluster: Cluster, file: Path, footer: dict[str, str]) -> None:
    first_day = (date.min - date(1970, 1, 1)).days
    days = pa.array([first_day - 2, (date(1500, 1, 10) - date(1970, 1, 1)).days, 0], pa.int32()).cast(pa.date32())
    pq.write_table(pa.table({"d": days}, metadata=footer), file)
    assert [row["d"] for row in load(cluster, "d date", file)] == [date.min, date(1500, 1, 1), date(1970, 1, 1)]

    pq.write_table(pa.table({"at": [datetime(1500, 1, 1, tzinfo=UTC)]}, metadata=footer), file)
    assert "legacy calendar" in refusal(cluster, "at timestamptz", file)


@pytest.mark.parametrize("writer", ["pandas", "period", "polars", "spark", "duckdb"])
def test_a_number_whose_unit_is_only_in_the_footer_is_refused(cluster: Cluster, file: Path, writer: str) -> None:
    if writer == "pandas":
        pd.DataFrame({"took": [timedelta(seconds=5)]}).to_parquet(file)
    elif writer == "period":
        pd.DataFrame({"took": pd.period_range("2026-01", periods=2, freq="M")}).to_parquet(file)
    elif writer == "polars":
        pl.DataFrame({"took": [[timedelta(seconds=5)]]}).write_parquet(file)
    elif writer == "spark":
        schema = '{"type": "struct", "fields": [{"name": "took", "type": "interval day to second"}]}'
        pq.write_table(pa.table({"took": [5_000_000]}, metadata={SPARK_SCHEMA: schema}), file)
    else:
        duckdb.sql("select interval 5 seconds as took").write_parquet(str(file))

    message = refusal(cluster, "took long", file)

    assert "took" in message and "tables cannot hold" in message


def test_folders_give_their_values_to_the_files_in_them(cluster: Cluster, tmp_path: Path) -> None:
    rows = [{"n": n, "dt": date(2026, 9, n + 1), "tag": tag} for n, tag in enumerate(["a/b =c+ü%", None, "007"])]
    pq.write_to_dataset(pa.Table.from_pylist(rows), tmp_path, partition_cols=["dt", "tag"])
    (tmp_path / "_SUCCESS").touch()
    (tmp_path / "dt=2026-09-04").mkdir()
    (tmp_path / "dt=2026-09-04" / "late.csv").write_text("n,tag\n3,own\n")
    columns = "n long, dt date not null, tag string"

    assert load(cluster, columns, tmp_path) == [*rows, {"n": 3, "dt": date(2026, 9, 4), "tag": "own"}]
    assert load(cluster, columns, *sorted(tmp_path.iterdir()))[:3] == rows
    assert load(cluster, columns, tmp_path / "**" / "*.parquet") == rows
    assert load(cluster, None, *tmp_path.glob("*-03/*/*")) == rows[2:]
    assert "from the folder dt=2026-09-01" in refusal(cluster, "n long, dt int, tag string", tmp_path / "*" / "*" / "*")


def test_one_bad_file_keeps_a_whole_folder_out(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("n\n1\n")
    (tmp_path / "b.csv").write_text("n\nmany\n")

    assert "b.csv: line 2" in refusal(cluster, "n long", tmp_path)


def test_a_killed_backfill_resumes_and_every_row_lands_once(cluster: Cluster, tmp_path: Path) -> None:
    total = 8_000_000
    frame = pl.select(id=pl.int_range(total)).with_columns(part=pl.col("id") // 700_000)
    pq.write_to_dataset(frame.to_arrow(), tmp_path, partition_cols=["part"])
    table = create(cluster, "--columns", "id long, part long")
    backfill = cluster.spawn("append", table, tmp_path, "--stream", "history")
    # It is frozen during each look, so that it cannot finish between the look and the kill.
    while cluster.stored_rows(table) == 0:
        assert backfill.poll() is None
        backfill.send_signal(signal.SIGCONT)
        time.sleep(0.02)
        backfill.send_signal(signal.SIGSTOP)
    backfill.kill()
    backfill.wait()

    resumed = cluster.json("append", table, tmp_path, "--stream", "history")

    assert 0 < resumed["rows_already_stored"] < total
    assert pl.DataFrame(cluster.scan(table)).sort("id").equals(frame)
    next(tmp_path.glob("part=0")).rename(tmp_path / "part=00")
    assert b"different file" in cluster.run("append", table, tmp_path, "--stream", "history", expect=1).stderr
