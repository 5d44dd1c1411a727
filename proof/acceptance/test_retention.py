"""Old rows leave idle tables by themselves, and no others do."""

import json
import urllib.request
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pytest
import tidewater

from conftest import running
from harness import PATIENCE_S, Cluster, DevCluster, wait_until

MONTH = timedelta(days=30)
TIME = pa.timestamp("us", "UTC")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    yield from running(DevCluster(tmp_path_factory.mktemp("cluster"), "sweep-interval=200ms"))


@pytest.fixture
def client(cluster: Cluster):
    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as connected:
        yield connected


def ago(days: float) -> datetime:
    return datetime.now(UTC) - timedelta(days=days)


def store(client: tidewater.Client, table: str, rows: list[dict]) -> tidewater.Receipt:
    with client.stream(table, "job") as stream:
        stream.append(rows)
    return client.checkpoint(table)


def ids(client: tidewater.Client, table: str) -> list[int]:
    return sorted(client.scan(table).to_arrow()["id"].to_pylist())


def test_the_command_counts_and_asks_and_stock_readers_agree(cluster: Cluster, client: tidewater.Client):
    table = client.create_table("old.clicks", {"id": "int64", "at": TIME}, partition_by="day(at)").name
    position = store(client, table, [{"id": 0, "at": None}]).position
    store(client, table, [{"id": days, "at": ago(days)} for days in (1, 29, 32, 400)])
    command = ("table", "retention", table, "--column", "at", "--keep")

    assert b"30 days by at, and so erase 2 rows" in cluster.run(*command, "30d", "--dry-run").stdout
    assert b"add --yes" in cluster.run(*command, "30d", expect=1).stderr
    assert b"d for days" in cluster.run(*command, "6M", "--yes", expect=2).stderr
    assert client.describe_table(table).retention is None
    cluster.run(*command, "30d", "--yes")

    wait_until(lambda: ids(client, table) == [0, 1, 29], "the old rows go")
    assert sorted(cluster.read_through_catalog(table)["id"].to_pylist()) == [0, 1, 29]
    assert client.checkpoint(table).scan(since=position).count() == 2
    assert (client.table_stats(table).rows, client.list_streams(table)[0].next_offset) == (3, 5)
    assert client.create_table("old.twin", like=table).retention is None


@pytest.mark.parametrize("kind", [pa.date32(), pa.timestamp("us"), TIME], ids=["date", "plain", "zoned"])
def test_a_file_of_old_and_new_rows_is_split(client: tidewater.Client, kind: pa.DataType, request):
    table = client.create_table(f"mixed.{request.node.callspec.id}", {"id": "int64", "at": kind}).name
    times = pa.array([ago(40), ago(29.9), None], TIME).cast(kind, safe=False).to_pylist()
    store(client, table, [{"id": i, "at": at} for i, at in enumerate(times)])

    client.set_retention(table, "at", MONTH)

    wait_until(lambda: ids(client, table) == [1, 2], "the old row goes")


def test_no_renaming_makes_a_default_or_a_retention_mean_another_column(client: tidewater.Client):
    client.set_default_retention("people", "at", MONTH)
    both = client.create_table("people.both", {"id": "int64", "at": TIME, "born": TIME}).name
    other = client.create_table("people.other", {"id": "int64", "born": TIME}).name
    client.rename_column(both, "at", "seen")
    for table in (both, other):
        client.rename_column(table, "born", "at")
    store(client, both, [{"id": 1, "seen": ago(1), "at": ago(9000)}, {"id": 2, "seen": ago(99), "at": ago(1)}])

    assert client.describe_table(other).retention is None
    assert client.describe_table(both).retention == tidewater.Retention("seen", MONTH)
    with pytest.raises(tidewater.TidewaterError, match="retention goes by it"):
        client.drop_column(both, "seen")
    client.set_retention(both, "seen", 2 * MONTH)
    wait_until(lambda: ids(client, both) == [1], "the old row goes")
    client.clear_retention(both)
    client.drop_column(both, "seen")


def test_a_default_is_applied_only_where_it_is_asked_for(cluster: Cluster, client: tidewater.Client):
    def send(method: str, path: str, body: dict) -> dict:
        url = f"{cluster.env['TIDEWATER_URL'].split(',')[0]}/v1/{path}"
        request = urllib.request.Request(url, json.dumps(body).encode(), method=method)
        return json.load(urllib.request.urlopen(request, timeout=PATIENCE_S))

    for name, kind in [("plain", TIME), ("own", TIME), ("text", pa.string())]:
        client.create_table(f"some.{name}", {"at": kind})
    send("PATCH", "tables/some.own", {"set_retention": {"column": "at", "keep_millis": 10**12}})
    send("PUT", "namespaces/some/retention", {"column": "at", "keep_millis": 30 * 86_400_000})

    assert client.apply_default_retention("some", dry_run=True) == ["some.plain"]
    planned = send("POST", "namespaces/some/apply-retention", {"dry_run": True, "overwrite": True})
    assert planned == {"tables": ["some.own", "some.plain"]}
    assert cluster.json("namespace", "apply-retention", "some", "--yes") == {"tables": ["some.plain"]}
    assert client.apply_default_retention("some", overwrite=True) == ["some.own"]
    assert client.clear_default_retention("some").default_retention is None
    with pytest.raises(tidewater.TidewaterError, match="dates or timestamps"):
        client.set_retention("some.text", "at", MONTH)
    with pytest.raises(tidewater.TidewaterError, match="between one second"):
        client.set_retention("some.own", "at", -MONTH)
    with pytest.raises(TypeError, match="timedelta"):
        client.set_retention("some.own", "at", 30)  # type: ignore[arg-type]


def test_a_restored_table_keeps_its_expired_rows(cluster: Cluster, client: tidewater.Client):
    client.create_table("was.kept", {"id": "int64", "at": TIME})
    store(client, "was.kept", [{"id": 1, "at": ago(99)}])
    client.set_retention("was.kept", "at", 12 * MONTH)
    cluster.run("namespace", "retention", "brief", "--column", "at", "--keep", "1d", "--yes")

    cluster.run("restore", "--from", cluster.env["TIDEWATER_STORE"], "--table", "was.kept", "--as", "brief.back")

    assert (ids(client, "brief.back"), client.describe_table("brief.back").retention) == ([1], None)
