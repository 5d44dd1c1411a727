"""The client against real processes, started by `tidewater dev`."""

import multiprocessing
import os
import signal

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from conftest import Cluster
from every_type import ROWS, SCHEMA

import tidewater
from tidewater import Client, TidewaterError
from tidewater._net._cluster import RouteTable
from tidewater._net._http import Http, WebSocket
from tidewater._net._protocol import position_of

IDS = pa.schema({"id": "int64"})


def pid_of_owner(cluster: Cluster, tw: Client, table: str) -> int:
    routes = RouteTable()
    routes.learn_all(tw.status()["routes"])
    index = cluster.urls.index(str(routes.owner_of(position_of(table))))
    return int((cluster.directory / f"node-{index}.pid").read_text())


def ids_in(rows: tidewater.Scan | tidewater.Receipt) -> list[int]:
    return sorted(rows.to_arrow()["id"].to_pylist())


def test_every_type_comes_back_from_the_log_and_from_the_base_table(tw: Client) -> None:
    expected = pa.Table.from_pylist(ROWS, SCHEMA).to_pylist()
    tw.create_table("py.types", SCHEMA)
    with tw.stream("py.types", "job") as stream:
        stream.append(ROWS)
        stream.append(cursor="no rows")

    assert tw.scan("py.types").to_arrow().to_pylist() == expected
    tw.checkpoint("py.types")
    assert tw.scan("py.types", base_only=True).to_arrow().to_pylist() == expected
    assert tw.scan("py.types", ["url"], where="id = 1").to_pandas().to_dict("records") == [{"url": ROWS[0]["url"]}]
    assert tw.scan("py.types", where="id > 1").count() == 2


def test_a_receipt_reads_its_own_version_in_each_library(tw: Client) -> None:
    tw.create_table("py.receipts", IDS, tablets=3)
    empty = tw.checkpoint("py.receipts")
    for name, rows in enumerate([pd.DataFrame({"id": [1]}), pl.DataFrame({"id": [2]}), pa.table({"id": [3]})]):
        with tw.stream("py.receipts", f"job-{name}") as stream:
            stream.append(rows)
    receipt = tw.finish(tw.seal("py.receipts"))
    with tw.stream("py.receipts", "later") as stream:
        stream.append([{"id": 4}])
    [later] = tw.checkpoint(["py.receipts"])

    assert (empty.snapshot_id, ids_in(empty)) == (None, [])
    assert sorted(receipt.to_polars()["id"]) == sorted(receipt.to_pandas()["id"]) == [1, 2, 3]
    assert ids_in(later) == [1, 2, 3, 4]


def test_a_successor_resumes_at_the_cursor_and_the_zombie_stays_out(tw: Client) -> None:
    tw.create_table("py.jobs", IDS)
    zombie = tw.stream("py.jobs", "job", epoch=1)
    zombie.append([{"id": 1}], cursor="1")
    zombie.append(cursor="2").result()

    with tw.stream("py.jobs", "job", epoch=2) as successor:
        assert (successor.cursor, successor.next_offset) == ("2", 1)
        with pytest.raises(TidewaterError, match="stream_fenced"), zombie:
            zombie.append([{"id": -1}])
        with pytest.raises(TidewaterError, match="stream_fenced"):
            tw.stream("py.jobs", "job", epoch=1)
        successor.append([{"id": 3}], cursor="3")

    assert ids_in(tw.scan("py.jobs")) == [1, 3]
    assert tw.list_streams("py.jobs") == [tidewater.StreamState("job", 2, "3", 2)]
    tw.delete_stream("py.jobs", "job")
    assert tw.list_streams("py.jobs") == []


def test_a_writer_carries_on_through_schema_changes_until_its_table_is_dropped(tw: Client) -> None:
    tw.create_table("changing.t", {"id": "int32"})
    stream = tw.stream("changing.t", "old")
    tw.add_column("changing.t", "tags", pa.list_(pa.string()))
    tw.widen_column("changing.t", "id", "long")
    stream.append([{"id": 1}]).result()

    assert tw.scan("changing.t").to_arrow().to_pylist() == [{"id": 1, "tags": None}]
    assert tw.list_tables("changing") == ["changing.t"]
    tw.drop_table("changing.t")
    with pytest.raises(TidewaterError, match="no_such_table"), stream:
        stream.append([{"id": 2}])
    with pytest.raises(TidewaterError, match="no_such_table"):
        tw.scan("changing.t").to_arrow()


def test_a_dotted_name_is_a_nested_field_unless_it_is_quoted(tw: Client) -> None:
    tw.create_table(
        "nested.t", {"context": pa.struct({"n": pa.int32()}), "route": pa.list_(pa.struct({"x": pa.int32()}))}
    )
    tw.add_column("nested.t", "Context.locale", "string")
    tw.add_column("nested.t", "route.label", "string")
    tw.add_column("nested.t", '"a.b"', "int")
    tw.widen_column("nested.t", "route.element.x", "long")
    tw.widen_column("nested.t", "a.b", "long")
    row = {"context": {"n": 1, "locale": "nb"}, "route": [{"x": 2**40, "label": "home"}], "a.b": 2**40}
    with tw.stream("nested.t", "job") as stream:
        stream.append([row])

    assert tw.checkpoint("nested.t").to_arrow().to_pylist() == [row]
    for path in ("contxt.locale", "context.n.deeper"):
        with pytest.raises(TidewaterError, match="there is no struct"):
            tw.add_column("nested.t", path, "string")


def test_pandas_gets_every_digit_of_a_long_beside_a_null(tw: Client) -> None:
    big, long = 2**53 + 1, pa.int64()
    schema = {
        "a": long,
        "full": long,
        "list": pa.list_(long),
        "struct": pa.struct({"n": long}),
        "map": pa.map_(long, long),
    }
    tw.create_table("py.longs", schema)
    with tw.stream("py.longs", "job") as stream:
        stream.append([{"a": big, "full": big, "list": [big, None], "struct": {"n": big}, "map": {big: big, 1: None}}])
        stream.append([{"full": 0, "struct": {}}])

    frame = tw.checkpoint("py.longs").to_pandas()

    assert [str(dtype) for dtype in frame.dtypes[:2]] == ["Int64", "int64"]
    first = frame.to_dict("records")[0]
    longs = [first["a"], first["full"], first["list"][0], first["struct"]["n"], *first["map"][0]]
    assert list(map(int, longs)) == [big] * 6
    assert tw.scan("py.longs", ["a"]).to_pandas()["a"].tolist() == [big, pd.NA]


def append_one(number: int) -> None:
    with tidewater.stream("py.forks", f"worker-{number}") as stream:
        stream.append([{"id": number}])


@pytest.mark.filterwarnings("ignore:.*fork.*")
def test_the_shared_client_works_in_forked_workers(tw: Client) -> None:
    tw.create_table("py.forks", IDS)
    append_one(0)
    with multiprocessing.get_context("fork").Pool(2) as workers:
        workers.map(append_one, [1, 2])

    assert ids_in(tidewater.scan("py.forks")) == [0, 1, 2]


def test_a_checkpoint_of_tablets_on_every_node_needs_one_connection(
    tw: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    tw.create_table("py.spread", IDS, tablets=8)
    for number in range(8):
        with tw.stream("py.spread", f"job-{number}") as stream:
            stream.append([{"id": number}])
    dialled, dial = list[str](), Http.dial

    async def counted(http: Http, address: str, accepted: object) -> WebSocket:
        dialled.append(address)
        return await dial(http, address)

    monkeypatch.setattr(Http, "dial", counted)
    with tidewater.connect() as job:
        receipt = job.checkpoint("py.spread")

        assert len(dialled) == 1
        assert ids_in(receipt) == list(range(8))


def test_a_scan_carries_on_when_its_node_is_killed(tw: Client, cluster: Cluster) -> None:
    rows = pa.table({"id": range(400_000), "text": pa.repeat("x" * 200, 400_000)})
    tw.create_table("py.moving", rows.schema)
    with tw.stream("py.moving", "job") as stream:
        stream.append(rows[1000:])
        stream.flush()
        tw.checkpoint("py.moving")
        stream.append(rows[:1000])

    batches = iter(tw.scan("py.moving"))
    first = next(batches)
    os.kill(pid_of_owner(cluster, tw, "py.moving"), signal.SIGKILL)

    assert pa.Table.from_batches([first, *batches]).sort_by("id") == rows


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["frozen", "killed"])
def test_every_row_lands_once_when_the_owner_fails(tw: Client, cluster: Cluster, fault: signal.Signals) -> None:
    table = tw.create_table(f"py.{fault.name}", IDS).name
    owner = pid_of_owner(cluster, tw, table)
    try:
        with tw.stream(table, "job", buffer_bytes=20_000) as stream:
            for number in range(300):
                stream.append([{"id": number}], cursor=str(number))
                if number == 100:
                    os.kill(owner, fault)
        tw.checkpoint(table)

        assert ids_in(tw.scan(table, base_only=True)) == list(range(300))
    finally:
        if fault == signal.SIGSTOP:
            os.kill(owner, signal.SIGCONT)
