"""Columns are renamed, dropped and brought by writers, under open streams, and every reader agrees."""

import json
import os
import re
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import pandas as pd
import pyarrow as pa
import pytest
import tidewater
from pyiceberg.table import StaticTable
from tidewater import Client, TidewaterError

from conftest import running
from harness import CLEAN_ENV, ROOT, DevCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("cluster"), "pack-interval=1s"))


@pytest.fixture(scope="module")
def tw(cluster: DevCluster) -> Iterator[Client]:
    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as client:
        yield client


def rows(tw: Client, table: str) -> list[dict[str, Any]]:
    """The same before and after a merge."""
    unmerged, merged = tw.scan(table).to_arrow(), tw.checkpoint(table).to_arrow()
    assert unmerged.sort_by("id") == merged.sort_by("id")
    return list(merged.sort_by("id").to_pylist())


def auto(tw: Client, table: str, tablets: int = 1) -> str:
    tw.create_table(table, {"id": "int64"}, tablets=tablets)
    assert tw.set_auto_columns(table, True).auto_columns
    return table


def http(cluster: DevCluster, method: str, path: str, body: object = None) -> Any:
    url = f"{cluster.env['TIDEWATER_URL'].split(',')[0]}/v1/tables/{path}"
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), method=method)
    try:
        return json.load(urllib.request.urlopen(request))
    except urllib.error.HTTPError as refusal:
        return json.load(refusal)


def follow(page: str, cluster: DevCluster, folder: Path) -> str:
    """Runs the page's code in order, and gives what it printed."""
    env = CLEAN_ENV | cluster.env | {"PATH": f"{ROOT}:{os.environ['PATH']}", "PYTHONPATH": str(ROOT / "python/src")}
    java = subprocess.check_output([ROOT / "scripts/find-jdk"], text=True).strip() + "/bin/java"
    printed = ""
    for language, code in re.findall(r"```(sh|python|java)\n(.*?)```", page, re.DOTALL):
        (folder / "Recipe.java").write_text(
            "void main() { try (var tidewater = io.tidewater.client.Tidewater.connect("
            f'System.getenv("TIDEWATER_URL"))) {{ {code} }} }}'
        )
        command = {
            "sh": ["bash", "-euo", "pipefail", "-c", code],
            "python": [sys.executable, "-c", f"import tidewater\ntw = tidewater.connect()\n{code}"],
            "java": [java, "-cp", f"{ROOT}/product/cli/target/lib/*", "Recipe.java"],
        }[language]
        printed += subprocess.check_output(command, cwd=folder, env=env, text=True)
    return printed


def test_the_recipes(cluster: DevCluster, tw: Client, tmp_path: Path) -> None:
    follow((ROOT / "docs/columns.md").read_text(), cluster, tmp_path)

    assert rows(tw, "shop.orders") == [
        {"id": 1, "amount": 5, "buyer": None, "code": "spring", "gift": None},
        {"id": 2, "amount": None, "buyer": {"login": "Ada", "age": 36}, "code": None, "gift": None},
        {"id": 3, "amount": None, "buyer": None, "code": None, "gift": True},
    ]
    [section] = re.findall(r"## One table\n(.*?)\n## ", (ROOT / "docs/monitoring.md").read_text(), re.DOTALL)
    printed = follow(section, cluster, tmp_path)
    assert re.search(r'rows +3, of which 0 .*last write +20.*"rows":3,.*rows=3,.*Stats\[rows=3,', printed, re.DOTALL)
    logs = "".join(log.read_text() for log in cluster.directory.glob("node*.log"))
    assert "a caller without a token at 127.0.0.1 asked to drop column buyer.fax of shop.orders: done" in logs
    assert "asked to give shop.orders the columns (gift boolean): done" in logs


def test_open_writers_keep_their_names_even_when_two_columns_swap_them(tw: Client) -> None:
    table = tw.create_table("t.swap", {"id": "int64", "a": "string", "b": "string", "c": "string"}, tablets=3).name
    streams = [tw.stream(table, f"job-{n}") for n in range(6)]
    for step, (old, new) in enumerate([("a", "spare"), ("b", "a"), ("spare", "b"), ("c", None)]):
        tw.rename_column(table, old, new) if new else tw.drop_column(table, old)
        for n, stream in enumerate(streams):
            stream.append([{"id": 6 * step + n, "a": "first", "b": "second", "c": "third"}])
    tw.set_auto_columns(table, True)

    with pytest.raises(TidewaterError, match="open the stream again.*schema_conflict"):
        streams[0].append([{"id": -1, "a": "first", "new": 1}])

    for stream in streams:
        stream.close()
    assert rows(tw, table) == [{"id": n, "b": "first", "a": "second"} for n in range(24)]


def test_a_name_that_is_used_again_is_a_new_column_and_stops_its_old_writers(tw: Client) -> None:
    table = tw.create_table("t.again", {"id": "int64", "x": "string"}, tablets=2).name
    old = tw.stream(table, "old")
    old.append([{"id": 1, "x": "secret"}], cursor="1").result()
    before = tw.checkpoint(table)
    tw.drop_column(table, "x")
    tw.add_column(table, "x", "string")

    with pytest.raises(TidewaterError, match="open the stream again.*schema_conflict"):
        old.append([{"id": 2, "x": "new"}], cursor="2").result()

    with tw.stream(table, "old") as again:
        assert again.cursor == "1"
        again.append([{"id": 2, "x": "new"}])
    assert rows(tw, table) == [{"id": 1, "x": None}, {"id": 2, "x": "new"}]
    assert before.to_arrow().to_pylist() == [{"id": 1, "x": "secret"}]
    assert tw.checkpoint(table).scan(since=before).to_arrow().to_pylist() == [{"id": 2, "x": "new"}]


@pytest.mark.parametrize("gains", [False, True])
def test_a_former_name_stops_the_batch_and_sets_no_row_aside(tw: Client, gains: bool) -> None:
    table = tw.create_table(f"t.former{gains}", {"id": "int64", "a": "int64", "b": "int64"}).name
    tw.set_auto_columns(table, gains)
    tw.rename_column(table, "a", "z")
    tw.drop_column(table, "b")

    with tw.stream(table, "job", on_rejected=lambda row, _: pytest.fail(f"{row} was set aside")) as stream:
        for name, fate in ("a", 'was renamed to "z"'), ("B", "was dropped"):
            with pytest.raises(TidewaterError, match=fate):
                stream.append([{"id": 1, name: 1}], cursor="moved")

    assert stream.cursor is None
    assert tw.describe_table(table).schema.names == ["id", "z"]


def test_an_open_writer_follows_the_setting_and_columns_added_by_hand(tw: Client) -> None:
    table = tw.create_table("t.setting", {"id": "int64"}).name
    aside: list[Any] = []
    with tw.stream(table, "job", on_rejected=lambda row, _: aside.append(row["id"])) as stream:
        stream.append([{"id": 0, "a": 0}])
        tw.add_column(table, "a", "double")
        stream.append([{"id": 1, "a": 1}])
        tw.set_auto_columns(table, True)
        later: list[dict[str, Any]] = [{"id": 2, "b": 2, "c": None}, {"id": 3, "_file": 3}]
        stream.append(iter(later))
        tw.set_auto_columns(table, False)
        stream.append([{"id": 4, "c": 4}])

    assert aside == [0, 3, 4]
    assert rows(tw, table) == [{"id": 1, "a": 1.0, "b": None}, {"id": 2, "a": None, "b": 2}]


def test_new_columns_hold_the_values_of_dicts_and_frames(tw: Client) -> None:
    table, at = auto(tw, "t.types"), datetime(2030, 1, 1, tzinfo=UTC)
    first = {"id": 1, "n": 1, "at": at, "cost": Decimal(20), "items": [{"sku": "a"}]}
    second = {"id": 2, "n": 2.5, "at": None, "cost": Decimal("0.25"), "items": [{"sku": "b"}]}
    with tw.stream(table, "job") as stream:
        stream.append([first, second])
        stream.append(pa.table({"id": [3], "small": pa.array([3], pa.int32()), "items": [[{"count": 3}]]}))
        stream.append(pd.DataFrame({"id": [4], "tags": pd.Series([[4]], dtype=object)}))

    got = rows(tw, table)
    assert [str(kind) for kind in tw.describe_table(table).schema.types] == [
        "int64",
        "double",
        "timestamp[us, tz=UTC]",
        "decimal128(38, 9)",
        "list<element: struct<sku: string, count: int64>>",
        "int32",
        "list<element: int64>",
    ]
    assert got[0] == first | {"items": [{"sku": "a", "count": None}], "small": None, "tags": None}
    assert (got[1]["n"], got[1]["cost"], got[2]["small"], got[3]["tags"]) == (2.5, Decimal("0.25"), 3, [4])
    assert got[2]["items"] == [{"sku": None, "count": 3}]


def test_writers_that_race_with_two_types_store_each_row_or_are_told(tw: Client) -> None:
    table = auto(tw, "t.race", tablets=4)
    aside: list[Any] = []
    sent = [{"id": n, "x": [n] if n % 2 else f"text {n}", f"own{n}": n} for n in range(12)]

    def write(row: dict[str, Any]) -> None:
        with tw.stream(table, f"job-{row['id']}", on_rejected=lambda bad, _: aside.append(bad)) as stream:
            stream.append([row])

    with ThreadPoolExecutor(len(sent)) as threads:
        list(threads.map(write, sent))

    stored = [{name: value for name, value in row.items() if value is not None} for row in rows(tw, table)]
    assert len(stored) == 6
    assert sorted(stored + aside, key=lambda row: row["id"]) == sent


def test_keys_that_are_data_are_refused_whole(tw: Client) -> None:
    table = auto(tw, "t.keys")

    with (
        tw.stream(table, "job", on_rejected=lambda row, _: pytest.fail("a row was set aside")) as stream,
        pytest.raises(TidewaterError, match="map column.*limit_exceeded"),
    ):
        stream.append([{"id": n, f"user-{n}": 1} for n in range(3000)])

    assert tw.describe_table(table).schema.names == ["id"]


def test_an_http_writer_keeps_its_names_and_brings_columns(cluster: DevCluster, tw: Client) -> None:
    table = tw.create_table("t.http", {"id": "int64", "a": "string"}).name
    handle = http(cluster, "POST", f"{table}/streams/job/open")["handle"]

    def append(row: dict[str, Any]) -> Any:
        return http(cluster, "POST", f"{table}/streams/job/append?handle={handle}&offset={row['id']}", row)

    http(cluster, "PATCH", table, {"rename_column": "a", "to": "b"})
    assert append({"id": 0, "a": "old name"})["next_offset"] == 1
    assert append({"id": 1, "b": "new name"})["next_offset"] == 2
    assert append({"id": 2, "c": 1})["code"] == "bad_rows"
    http(cluster, "PATCH", table, {"auto_columns": True})
    assert append({"id": 2, "c": {"d": [1, 2.5]}})["next_offset"] == 3
    assert http(cluster, "PATCH", table, {"drop_column": "b", "to": "c"})["code"] == "bad_request"

    assert rows(tw, table) == [
        {"id": 0, "b": "old name", "c": None},
        {"id": 1, "b": "new name", "c": None},
        {"id": 2, "b": None, "c": {"d": [1.0, 2.5]}},
    ]


def test_a_load_that_is_refused_adds_no_column(cluster: DevCluster, tw: Client) -> None:
    table = auto(tw, "t.load")

    cluster.run("append", table, "-", "--format", "csv", stdin=b"id,junk\nnot a number,1\n", expect=1)
    cluster.run("append", table, "-", "--format", "csv", stdin=b"id,zip\n1,00501\n")

    assert rows(tw, table) == [{"id": 1, "zip": "00501"}]


def test_changes_that_would_break_a_table_are_refused(tw: Client) -> None:
    columns = {"id": "int64", "at": pa.timestamp("us"), "one": pa.struct({"only": "int64"})}
    table = tw.create_table("t.refused", columns, partition_by=["day(at)"]).name

    for column, why in {"at": "partitioned by", "one.only": "without fields", "nope": "no column"}.items():
        with pytest.raises(TidewaterError, match=why):
            tw.drop_column(table, column)
    for name, why in {"AT": "twice", "at_day": "partition field", "_pos": "reserves", "": "empty"}.items():
        with pytest.raises(TidewaterError, match=why):
            tw.rename_column(table, "id", name)

    assert tw.describe_table(table).schema_id == 0


def test_deletes_and_retention_follow_a_renamed_column(cluster: DevCluster, tw: Client) -> None:
    table = tw.create_table("t.removing", {"id": "int64", "who": "string", "at": pa.timestamp("us", "UTC")}).name
    tw.set_retention(table, tidewater.Retention(timedelta(days=30), by="at"))
    with tw.stream(table, "job") as stream:
        stream.append([{"id": 1, "who": "ada"}, {"id": 2, "who": "bob"}])
    tw.rename_column(table, "who", "customer")
    tw.rename_column(table, "at", "seen")

    with pytest.raises(TidewaterError, match="rows expire by that column"):
        tw.drop_column(table, "seen")
    assert tw.delete(table, "customer = 'ada'") == 1

    assert rows(tw, table) == [{"id": 2, "customer": "bob", "seen": None}]
    assert tw.table_stats(table).rows == 1
    assert re.search(
        "asked to delete .*t.removing.*'ada'", "".join(map(Path.read_text, cluster.directory.glob("node*.log")))
    )


def test_a_table_whose_files_have_none_of_its_columns_keeps_its_rows(tw: Client) -> None:
    table = tw.create_table("t.none", {"old": "int64"}).name
    with tw.stream(table, "job") as stream:
        stream.append([{"old": 1}]).result()
        tw.checkpoint(table)
        stream.append([{"old": 2}])
    tw.add_column(table, "id", "long")
    tw.drop_column(table, "old")

    assert rows(tw, table) == [{"id": None}] * 2
    assert tw.scan(table, where="id is null").to_arrow().num_rows == 2


def test_stats_count_every_tablet_and_outlive_a_restart(dev: DevCluster) -> None:
    with tidewater.connect(dev.env["TIDEWATER_URL"]) as tw:
        table = auto(tw, "t.stats", tablets=3)
        assert tw.table_stats(table) == tidewater.TableStats(0, 0, 0, 0, 0, None)
        for n in range(9):
            with tw.stream(table, f"job-{n}") as stream:
                stream.append([{"id": n}])
            if n == 5:
                receipt = tw.checkpoint(table)
        stats = tw.table_stats(table)
    files = (
        StaticTable.from_metadata(receipt.metadata_location, dev._store())
        .inspect.files()["file_size_in_bytes"]
        .to_pylist()
    )
    assert (stats.rows, stats.unmerged_rows, stats.files, stats.bytes) == (9, 3, len(files), sum(files))
    assert stats.last_write

    dev.stop()
    dev.start()

    described = dev.json("table", "describe", table)
    assert (described["rows"], described["auto_columns"]) == (9, True)
    assert described["last_write_millis"] == round(stats.last_write.timestamp() * 1000)
