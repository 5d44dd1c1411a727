"""Open bugs of clusters with several buckets."""

from itertools import count

import pytest
from pyiceberg.catalog.rest import RestCatalog

from frail import FrailCluster
from harness import wait_until
from test_buckets import TABLES, fill, listing, write_and_checkpoint


def move_some_to_an_added_bucket(frail: FrailCluster) -> None:
    frail.kill_nodes()
    frail.run("bucket", "add", "s3://lake/added", "--yes")
    frail.start_nodes()

    def has_moved() -> bool:
        write_and_checkpoint(frail, TABLES, next(rows))
        return bool(listing(frail, "added/objects/tables/"))

    rows = count(2)
    wait_until(has_moved, "a table to move")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K29: a table that moves leaves its older files behind")
def test_a_tables_files_stay_under_its_location_after_a_bucket_is_added(frail: FrailCluster):
    """ClickHouse, and a policy that names the table's bucket, reach no file elsewhere."""
    fill(frail)
    move_some_to_an_added_bucket(frail)

    catalog = RestCatalog("tidewater", uri=f"{frail._node()}/iceberg", **frail._store())
    for table in map(catalog.load_table, TABLES):
        files = [task.file.file_path for task in table.scan().plan_files()]
        assert [file for file in files if not file.startswith(table.location())] == []
