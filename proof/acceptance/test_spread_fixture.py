"""Every release opens, whole, a cluster that an earlier one left on several buckets."""

from pathlib import Path

import pytest
import tidewater

from frail import FrailCluster
from harness import ROOT
from spread_fixture import STORE, TABLES, UNMERGED, rows_of, upload


@pytest.mark.parametrize("folder", sorted((ROOT / "proof/fixtures").glob("spread-*")), ids=lambda folder: folder.name)
def test_it_opens_whole(frail: FrailCluster, folder: Path):
    upload(folder, frail)
    frail.env["TIDEWATER_STORE"] = STORE
    assert list(folder.glob("added/objects/tables/*/*.parquet"))
    assert list(folder.glob("second/shards/000b/*"))
    stored = frail.json("verify")
    assert (stored["sound"], stored["strays"]) == (True, [])
    assert (stored["base_rows"], stored["unpublished_rows"]) == (2 * len(TABLES), 2 * len(TABLES))

    frail.start_nodes()

    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        for table in TABLES:
            rows = [row for stage in range(UNMERGED + 1) for row in rows_of(table, stage)]
            assert frail.scan(table).sort_by("id").to_pylist() == rows
            with client.stream(table, "job") as stream:
                assert stream.cursor == str(UNMERGED)
                stream.append(rows_of(table, UNMERGED + 1))
            receipt = frail.json("checkpoint", table)
            assert frail.read_receipt(receipt).sort_by("id").to_pylist() == rows + rows_of(table, UNMERGED + 1)
