"""Open bugs of clusters with several buckets."""

from itertools import count

import pytest
from pyiceberg.catalog.rest import RestCatalog

from frail import FrailCluster
from harness import wait_until
from test_buckets import TABLES, TWO, fill, listing, write_and_checkpoint


def move_some_to_an_added_bucket(frail: FrailCluster) -> None:
    frail.kill_nodes()
    frail.run("bucket", "add", "s3://lake/added", "--yes")
    frail.start_nodes()

    def has_moved() -> bool:
        write_and_checkpoint(frail, TABLES, next(rows))
        return bool(listing(frail, "added/objects/tables/"))

    rows = count(2)
    wait_until(has_moved, "a table to move")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N46: only the first bucket says what the cluster is")
def test_nodes_start_while_the_first_bucket_is_down(frail: FrailCluster):
    fill(frail, TWO)
    frail.kill_nodes()
    frail.proxy.mischief = lambda request: None if "second" in request.path or b"<Key>second/" in request.body else 500

    frail.launch_nodes()

    def is_served(table: str) -> bool:
        assert frail.nodes_are_alive(), frail.log()[-500:]
        try:
            return "definition" in frail.call_owner([{"op": "describe_table", "table": table}], timeout=2)[0]
        except OSError:
            return False

    wait_until(lambda: any(map(is_served, TABLES)), "the tables of the second bucket")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K29: a table that moves leaves its older files behind")
def test_a_tables_files_stay_under_its_location_after_a_bucket_is_added(frail: FrailCluster):
    """ClickHouse, and a policy that names the table's bucket, reach no file elsewhere."""
    fill(frail)
    move_some_to_an_added_bucket(frail)

    catalog = RestCatalog("tidewater", uri=f"{frail._node()}/iceberg", **frail._store())
    for table in map(catalog.load_table, TABLES):
        files = [task.file.file_path for task in table.scan().plan_files()]
        assert [file for file in files if not file.startswith(table.location())] == []
