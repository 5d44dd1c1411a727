"""Both clients decode the data files of every earlier format just as a node does."""

import re
from pathlib import Path

import duckdb
import pytest
import tidewater

from frail import FrailCluster, StoreRequest
from harness import ROOT

DECODED = "tidewater_scan_rows_decoded_total"


@pytest.mark.parametrize("folder", sorted((ROOT / "proof/fixtures").glob("format-?")), ids=lambda folder: folder.name)
def test_they_read_as_on_a_node(frail: FrailCluster, folder: Path) -> None:
    frail.proxy.ask_store(StoreRequest("PUT", "/tidewater", {}, b""))
    # The trash is long overdue, and a sweep would delete versions while they are being read.
    for file in (
        each for each in folder.rglob("*") if each.is_file() and "trash" not in each.relative_to(folder).parts
    ):
        key = f"/tidewater/sample/{file.relative_to(folder)}"
        frail.proxy.ask_store(StoreRequest("PUT", key, {}, file.read_bytes()))
    frail.env["TIDEWATER_STORE"] = "s3://tidewater/sample"
    # A receipt of format 1 opens only while its snapshot is in the table's history.
    frail.env["TIDEWATER_HISTORY"] = "36500d"
    versions = [file.relative_to(folder / "objects") for file in folder.rglob("*.metadata.json")]
    pins = [re.sub(r"\.metadata\.json$", "", "~".join(version.parts)) for version in versions]
    # From format 5 on, a store knows its endpoint, and refuses another unless it is told of the move.
    moved = [f"--bucket-moved={frail.env['AWS_ENDPOINT_URL']}"] if folder.name >= "format-5" else []
    frail.start_nodes(*moved)

    read: dict[str, str] = {}
    url = frail.env["TIDEWATER_URL"]
    with tidewater.connect(url) as client, tidewater.connect(url, files="off") as of_rows:
        for table in client.list_tables():
            table_id = client.describe_table(table).id
            for version, pin in zip(versions, pins, strict=True):
                if table_id not in (folder / "objects" / version).read_text():
                    continue
                try:
                    expected = of_rows.scan(f"{table}@{pin}").to_arrow()
                except tidewater.TidewaterError as expired:
                    assert expired.code == tidewater.ErrorCode.NO_SUCH_TABLE
                    continue
                decoded, scan = frail.metric(DECODED), client.scan(f"{table}@{pin}")

                assert scan.to_arrow().schema == expected.schema
                assert repr(scan.to_arrow().to_pylist()) == repr(expected.to_pylist())
                as_text = [each.project("columns(*)::text") for each in (scan.to_duckdb(), duckdb.from_arrow(expected))]
                assert sorted(map(repr, as_text[0].fetchall())) == sorted(map(repr, as_text[1].fetchall()))
                if expected.num_rows and table not in read:
                    read[table] = pin
                    assert repr(frail.scan(f"{table}@{pin}").to_pylist()) == repr(expected.to_pylist())
                assert frail.metric(DECODED) == decoded

    assert {"sample.types", "sample.compacted"} <= read.keys()
