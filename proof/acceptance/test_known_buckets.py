"""Open bugs of clusters with several buckets."""

import subprocess
from contextlib import suppress
from itertools import count

from pyiceberg.catalog.rest import RestCatalog

from frail import FrailCluster, StoreRequest, behave
from harness import PATIENCE_S, ROOT, wait_until
from known import known, the_fault
from test_buckets import TABLES, TWO, fill, listing, write_and_checkpoint


def move_some_to_an_added_bucket(frail: FrailCluster, tables: list[str] = TABLES) -> None:
    frail.kill_nodes()
    frail.run("bucket", "add", "s3://lake/added", "--yes")
    frail.start_nodes()

    def has_moved() -> bool:
        write_and_checkpoint(frail, tables, next(rows))
        return bool(listing(frail, "added/objects/tables/"))

    rows = count(2)
    wait_until(has_moved, "a table to move")
    # The nodes may have learnt of the bucket only as the last few tables were written.
    has_moved()


@known("K29: a table that moves leaves its older files behind")
def test_a_tables_files_stay_under_its_location_after_a_bucket_is_added(frail: FrailCluster):
    """ClickHouse, and a policy that names the table's bucket, reach no file elsewhere."""
    fill(frail)
    move_some_to_an_added_bucket(frail)

    catalog = RestCatalog("tidewater", uri=f"{frail._node()}/iceberg", **frail._store())
    for table in map(catalog.load_table, TABLES):
        files = [task.file.file_path for task in table.scan().plan_files()]
        with the_fault():
            assert [file for file in files if not file.startswith(table.location())] == []


@known("K29: a reader takes one endpoint for a table")
def test_a_table_that_moves_to_an_added_bucket_stays_at_one_endpoint(frail: FrailCluster):
    """An added bucket is at the first endpoint, so a table that comes from the second has files at both."""
    frail.env["TIDEWATER_ENDPOINT"] = f"{frail.env['AWS_ENDPOINT_URL']},http://127.0.0.1:{frail.proxy.store_port}"
    tables = [f"shop.t{number}" for number in range(80)]  # One in six goes from the second bucket to the added one.
    fill(frail, TWO, tables)
    move_some_to_an_added_bucket(frail, tables)

    catalog = RestCatalog("tidewater", uri=f"{frail._node()}/iceberg", **frail._store())
    for table in map(catalog.load_table, tables):
        endpoints = {"/second/" in task.file.file_path for task in table.scan().plan_files()}
        assert endpoints
        with the_fault():
            assert len(endpoints) == 1


@known("A drop first lists the files, which format 1 put outside the table's folder")
def test_a_cluster_begun_in_format_1_drops_a_table_whose_files_are_out_of_reach(frail: FrailCluster):
    fixture = ROOT / "proof/fixtures/format-1"
    frail.proxy.ask_store(StoreRequest("PUT", "/tidewater", {}, b""))
    for file in (each for each in fixture.rglob("*") if each.is_file()):
        key = f"/tidewater/sample/{file.relative_to(fixture)}"
        frail.proxy.ask_store(StoreRequest("PUT", key, {}, file.read_bytes()))
    frail.env["TIDEWATER_STORE"] = "s3://tidewater/sample"
    frail.proxy.mischief = lambda request: 500 if request.method == "GET" and request.path.endswith(".avro") else None
    frail.start_nodes()

    drop = frail.spawn("table", "drop", "sample.types", "--yes")
    with suppress(subprocess.TimeoutExpired):
        drop.wait(15)
    meanwhile = drop.poll()
    frail.proxy.mischief = behave

    assert drop.wait(PATIENCE_S) == 0
    with the_fault():
        assert meanwhile == 0
