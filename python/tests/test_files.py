"""Which way a scan's rows travel, and what a job does when that way fails."""

import gc
import pickle
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from random import Random
from typing import Any
from uuid import uuid4

import duckdb
import pyarrow as pa
import pytest
from conftest import Cluster
from yarl import URL

import tidewater
from tidewater import Client, Receipt, TidewaterError
from tidewater._net import _store
from tidewater._read import _duckdb, _parquet

NODES = 1
FILES, ROWS_IN_A_FILE = 4, 1500
IDS = range(FILES * ROWS_IN_A_FILE)
ROWS = pa.table({"id": IDS, "padding": [Random(id).randbytes(1000) for id in IDS], "last": IDS})
READERS: list[Callable[[Receipt], pa.Table]] = [Receipt.to_arrow, lambda it: it.to_duckdb().to_arrow_table()]
each_reader = pytest.mark.parametrize("read", READERS, ids=["arrow", "duckdb"])


@pytest.fixture(scope="module")
def table(cluster: Cluster) -> str:
    with tidewater.connect() as tw, tw.stream(tw.create_table("files.large", ROWS).name, "job") as stream:
        for batch in ROWS.to_batches(ROWS_IN_A_FILE):
            stream.append(batch)
            tw.checkpoint("files.large")
    return "files.large"


@pytest.fixture
def receipt(tw: Client, table: str) -> Receipt:
    return tw.checkpoint(table)


@dataclass
class Requests:
    """Those to the store. The faults go by a request's number, from 1."""

    count: int = 0
    bytes: int = 0
    divert: Callable[[int, URL], URL] = lambda number, url: url
    damage: Callable[[int], bool] = lambda number: False


@pytest.fixture
def requests(monkeypatch: pytest.MonkeyPatch) -> Requests:
    seen, read = Requests(), _store.Store._read

    async def watched(store: Any, url: URL, offset: int, into: memoryview) -> None:
        number = seen.count = seen.count + 1
        seen.bytes += len(into)
        await read(store, seen.divert(number, url), offset, into)
        into[len(into) // 2] ^= seen.damage(number)

    monkeypatch.setattr(_store.Store, "_read", watched)
    return seen


@each_reader
def test_large_files_come_from_the_store(cluster: Cluster, receipt: Receipt, requests: Requests, read: Any) -> None:
    before = [cluster.rows_that_were(way) for way in ("decoded", "copied")]

    assert read(receipt) == ROWS
    assert [cluster.rows_that_were(way) for way in ("decoded", "copied")] == before
    assert requests.bytes < 1.1 * ROWS.nbytes


def test_only_the_wanted_columns_travel(receipt: Receipt, requests: Requests) -> None:
    assert receipt.scan(["last", "id"]).to_arrow() == ROWS.select(["last", "id"])
    assert requests.bytes < 32 * len(IDS)


def test_a_query_fetches_only_what_it_reads_and_only_once(receipt: Receipt, requests: Requests) -> None:
    relation = receipt.to_duckdb()

    for _ in range(2):
        assert relation.filter("id < 10").sum("last").fetchall() == [(45,)]
    assert 0 < requests.bytes < 16 * ROWS_IN_A_FILE


def test_a_view_keeps_its_files_and_no_longer_than_it_lasts(receipt: Receipt) -> None:
    gc.collect()
    before = len(_duckdb._files)
    with duckdb.connect() as db:
        receipt.to_duckdb(db).filter("id < 10").create_view("few")
        gc.collect()

        assert db.sql("select sum(last) from few").fetchall() == [(45,)]
    gc.collect()
    assert len(_duckdb._files) == before


@each_reader
@pytest.mark.parametrize("listening", [False, True], ids=["refused", "silent"])
def test_a_job_that_cannot_reach_the_store_gets_files_from_the_node_and_stops_trying(
    cluster: Cluster, receipt: Receipt, requests: Requests, monkeypatch: pytest.MonkeyPatch, read: Any, listening: bool
) -> None:
    monkeypatch.setattr(_store, "_LONGEST_SILENCE", 0.1)
    decoded = cluster.rows_that_were("decoded")
    with socket.socket() as wall:
        wall.bind(("127.0.0.1", 0))
        if listening:
            wall.listen()
        requests.divert = lambda _, url: url.with_port(wall.getsockname()[1])

        assert read(receipt) == ROWS
        tried = requests.count
        assert read(receipt) == ROWS

    assert requests.count == tried > 0
    assert cluster.rows_that_were("decoded") == decoded


@each_reader
def test_a_url_that_fails_midway_is_replaced(cluster: Cluster, receipt: Receipt, requests: Requests, read: Any) -> None:
    requests.divert = lambda number, url: url.with_name("expired") if number == FILES else url
    before = [cluster.rows_that_were(way) for way in ("decoded", "copied")]

    assert read(receipt) == ROWS
    assert requests.count > FILES
    assert [cluster.rows_that_were(way) for way in ("decoded", "copied")] == before


def test_bytes_that_are_damaged_on_their_way_are_read_by_the_node(receipt: Receipt, requests: Requests) -> None:
    requests.damage = lambda number: number == 2

    assert receipt.to_arrow() == ROWS
    assert requests.count >= 2


def test_duckdb_is_given_no_damaged_bytes(receipt: Receipt, requests: Requests) -> None:
    relation = receipt.to_duckdb()
    requests.damage = lambda number: True

    with pytest.raises((duckdb.Error, TidewaterError), match="checksum"):
        relation.max("padding").fetchall()


def test_a_page_whose_header_names_another_encoding_is_not_decoded(
    receipt: Receipt, monkeypatch: pytest.MonkeyPatch
) -> None:
    read, levels = _store.Store._read, bytes.fromhex("1506 1506")
    plain, split = bytes.fromhex("1500") + levels, bytes.fromhex("1512") + levels

    async def garbled(store: Any, url: URL, offset: int, into: memoryview) -> None:
        await read(store, url, offset, into)
        into[:] = bytes(into).replace(plain, split)

    monkeypatch.setattr(_store.Store, "_read", garbled)

    with pytest.raises((duckdb.Error, TidewaterError), match="checksum"):
        receipt.to_duckdb().sum("id").fetchall()
    assert receipt.scan(["id"]).to_arrow() == ROWS.select(["id"])


def test_an_unknown_source_is_refused() -> None:
    with pytest.raises(TidewaterError, match="store, node or off"):
        tidewater.connect("127.0.0.1:1", files="bucket").scan("a.b").count()  # type: ignore[arg-type]


def test_a_pickled_receipt_keeps_its_clients_source(of_rows: Client, table: str, requests: Requests) -> None:
    assert pickle.loads(pickle.dumps(of_rows.checkpoint(table))).to_arrow().num_rows == len(IDS)
    assert requests.count == 0


def test_a_handlers_timeout_is_not_taken_for_a_damaged_file(receipt: Receipt, monkeypatch: pytest.MonkeyPatch) -> None:
    def alarm(*_: object) -> None:
        raise TimeoutError

    monkeypatch.setattr(_parquet, "open_file", alarm)

    with pytest.raises(TimeoutError):
        receipt.to_arrow()


@each_reader
@pytest.mark.parametrize("counted", [True, False], ids=["today's footer", "a footer of 0.3"])
def test_a_few_indexes_are_not_read_as_plain_values(
    tw: Client, monkeypatch: pytest.MonkeyPatch, read: Callable[[Receipt], pa.Table], counted: bool
) -> None:
    """The last page's two indexes are just as long as its values would be."""
    if not counted:
        monkeypatch.setattr("tidewater._read._pages._INDEXED_PAGES", b"absent")
    count = 2**16 + 2
    values = pa.array([n % 64 for n in range(count)], pa.float32())
    rows = pa.table({"v": values, "padding": [Random(n).randbytes(20) for n in range(count)]})
    with tw.stream(name := tw.create_table(f"files.t{uuid4().hex}", rows).name, "job") as stream:
        stream.append(rows)
    fetch, swapped = _store.Store._read, []
    plain, indexed = bytes.fromhex("1504 1500 1506 1506"), bytes.fromhex("1504 1510 1506 1506")

    async def garbled(store: Any, url: URL, offset: int, into: memoryview) -> None:
        await fetch(store, url, offset, into)
        if indexed in bytes(into):
            into[:] = bytes(into).replace(indexed, plain)
            swapped.append(offset)

    monkeypatch.setattr(_store.Store, "_read", garbled)

    with suppress(duckdb.Error, TidewaterError):
        assert read(tw.checkpoint(name))["v"].equals(rows["v"])
    assert swapped


@each_reader
def test_plain_values_are_not_read_as_indexes(
    tw: Client, monkeypatch: pytest.MonkeyPatch, read: Callable[[Receipt], pa.Table]
) -> None:
    """The column's first page has a dictionary. In the others, any value would do for the start of a run."""
    as_runs = [struct.unpack("<d", bytes.fromhex("01 808040 00") + n.to_bytes(2) + b"@")[0] for n in range(60_000)]
    values = as_runs[:2] * 70_000 + as_runs
    rows = pa.table({"v": values, "padding": [Random(n).randbytes(20) for n in range(len(values))]})
    with tw.stream(name := tw.create_table(f"files.t{uuid4().hex}", rows).name, "job") as stream:
        stream.append(rows)
    fetch, swapped = _store.Store._read, []
    plain, indexed = bytes.fromhex("1500 1506 1506"), bytes.fromhex("1510 1506 1506")

    async def garbled(store: Any, url: URL, offset: int, into: memoryview) -> None:
        await fetch(store, url, offset, into)
        if indexed in bytes(into) and plain in bytes(into):
            into[:] = bytes(into).replace(plain, indexed, 1)
            swapped.append(offset)

    monkeypatch.setattr(_store.Store, "_read", garbled)

    with suppress(duckdb.Error, TidewaterError):
        assert read(tw.checkpoint(name))["v"].equals(rows["v"])
    assert swapped
