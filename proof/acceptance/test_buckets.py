"""A node uses a bucket only if it is its cluster's, under its own name, and starts without one that is down."""

import re

import pytest
import tidewater
from pyiceberg.catalog.rest import RestCatalog

from frail import FrailCluster, StoreRequest, behave
from harness import PATIENCE_S, wait_until

TABLES = [f"shop.t{number}" for number in range(12)]
TWO = "s3://lake/frail,s3://lake/second"


def listing(frail: FrailCluster, prefix: str) -> list[str]:
    page = frail.proxy.ask_store(StoreRequest("GET", f"/lake?list-type=2&prefix={prefix}", {}, b""))[2].decode()
    return re.findall("<Key>(.*?)</Key>", page)


def copy(frail: FrailCluster, source: str, target: str, into: FrailCluster | None = None) -> None:
    for key in listing(frail, source):
        body = frail.proxy.ask_store(StoreRequest("GET", f"/lake/{key}", {}, b""))[2]
        (into or frail).proxy.ask_store(StoreRequest("PUT", f"/lake/{key.replace(source, target, 1)}", {}, body))


def write_and_checkpoint(frail: FrailCluster, tables: list[str], rows: int) -> None:
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        for table in tables:
            with client.stream(table, "job") as stream:
                stream.append([{"id": rows}])
            assert client.checkpoint(table, timeout=60).to_arrow().num_rows == rows


def fill(frail: FrailCluster, store: str = "s3://lake/frail", tables: list[str] = TABLES) -> None:
    frail.env["TIDEWATER_STORE"] = store
    frail.start_nodes()
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        for table in tables:
            client.create_table(table, {"id": "int64"})
    write_and_checkpoint(frail, tables, 1)


def assert_refused(frail: FrailCluster, store: str, words: str) -> None:
    frail.env["TIDEWATER_STORE"] = store
    before = listing(frail, "")
    started = frail.log().count("Listening at")
    frail.launch_nodes()
    wait_until(
        lambda: all(node.poll() for node in frail.nodes) or frail.log().count("Listening at") > started, "a verdict"
    )

    assert frail.log().count("Listening at") == started
    assert all(node.wait(PATIENCE_S) == 1 for node in frail.nodes)
    assert words in frail.log()
    assert words in frail.run("accept-loss", "--dry-run", expect=1).stderr.decode()
    assert listing(frail, "") == before


@pytest.mark.parametrize("release", ["this", "earlier"])
def test_a_copy_under_another_name_is_refused_and_leaves_the_added_bucket_alone(frail: FrailCluster, release: str):
    fill(frail)
    frail.run("bucket", "add", "s3://lake/added", "--yes")
    frail.kill_nodes()
    if release == "earlier":
        frail.on_object("DELETE", "identity")
    copy(frail, "frail/", "copy/")

    assert_refused(frail, "s3://lake/copy", "opens only under")

    frail.env["TIDEWATER_STORE"] = "s3://lake/frail"
    frail.start_nodes()
    write_and_checkpoint(frail, TABLES, 2)


def test_a_misspelt_second_bucket_is_refused(frail: FrailCluster):
    fill(frail, TWO)
    frail.kill_nodes()

    assert_refused(frail, "s3://lake/frail,s3://lake/secnod", "was created as s3://lake/frail/,s3://lake/second/")


def test_a_lost_cluster_object_is_named_and_can_be_put_back(frail: FrailCluster):
    fill(frail)
    frail.kill_nodes()
    frail.on_object("DELETE", "cluster")

    assert_refused(frail, "s3://lake/frail", "object s3://lake/frail/cluster is missing")

    frail.on_object("PUT", "cluster", frail.on_object("GET", "identity"))
    frail.start_nodes()
    write_and_checkpoint(frail, TABLES, 2)


def test_readers_are_told_the_endpoint_of_each_tables_bucket(frail: FrailCluster):
    first = frail.env["AWS_ENDPOINT_URL"]
    second = f"http://127.0.0.1:{frail.proxy.store_port}"
    keys = {name: value for name, value in frail._store().items() if name != "s3.endpoint"}
    frail.env["TIDEWATER_ENDPOINT"] = f"{first},{second},{first}"
    fill(frail, TWO + ",s3://lake/third")
    frail.proxy.mischief = lambda request: 403 if "second" in request.path else None

    catalog = RestCatalog("tidewater", uri=f"{frail._node()}/iceberg", **keys)

    assert [catalog.load_table(table).scan().to_arrow().num_rows for table in TABLES] == [1] * len(TABLES)
    wait_until(lambda: len(listing(frail, "third/mirrors/2/nodes/")) == 2, "heartbeats in the third bucket")


@pytest.mark.parametrize("down", ["first", "second"])
def test_nodes_start_while_a_bucket_is_down(frail: FrailCluster, down: str):
    fill(frail, TWO)
    wait_until(lambda: listing(frail, "second/mirrors/1/cluster"), "the copy of the cluster's object")
    frail.kill_nodes()
    assert_nodes_start_without(frail, down)


def assert_nodes_start_without(frail: FrailCluster, down: str) -> None:
    def refuse(request: StoreRequest) -> int | None:
        in_second = "second" in request.path or b"<Key>second/" in request.body
        return 500 if in_second == (down == "second") else None

    frail.proxy.mischief = refuse
    frail.launch_nodes()

    def is_served(table: str) -> bool:
        assert frail.nodes_are_alive()
        try:
            return "definition" in frail.call_owner([{"op": "describe_table", "table": table}], timeout=2)[0]
        except OSError:
            return False

    wait_until(lambda: any(map(is_served, TABLES)), "the tables of the other bucket")
    frail.proxy.mischief = behave
    write_and_checkpoint(frail, TABLES, 2)


def test_a_restarted_node_keeps_away_from_an_added_bucket_that_refuses_it(frail: FrailCluster):
    fill(frail)
    frail.kill_nodes()
    frail.run("bucket", "add", "s3://lake/added", "--yes")
    frail.proxy.mischief = lambda request: 403 if "added" in request.path else None

    frail.start_nodes()

    write_and_checkpoint(frail, TABLES, 2)
    assert "cannot use an added bucket" in frail.log()


def test_a_bucket_that_lies_in_another_or_holds_one_is_not_added(frail: FrailCluster):
    frail.start_nodes()
    frail.kill_nodes()
    for _ in range(2):
        frail.run("bucket", "add", "s3://lake/frail-2", "--yes")
    before = listing(frail, "")

    for url in ("s3://lake/frail/more", "s3://lake/frail/shards/", "s3://lake/frail-2/more", "s3://lake"):
        assert b"overlaps the cluster's s3://lake/frail" in frail.run("bucket", "add", url, "--yes", expect=1).stderr

    assert listing(frail, "") == before


def test_no_cluster_is_made_of_buckets_that_overlap(frail: FrailCluster):
    frail.env["TIDEWATER_STORE"] = "s3://lake/frail,s3://lake/frail/more"

    frail.launch_nodes()

    wait_until(lambda: all(node.poll() for node in frail.nodes) or "Listening at" in frail.log(), "a verdict")
    assert "overlaps the cluster's" in frail.log()
    assert listing(frail, "") == []
