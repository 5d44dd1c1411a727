"""Files go in by the CLI, and every reader finds their rows, whatever happens to the processes."""

import csv
from collections.abc import Callable
from datetime import datetime, timedelta
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from harness import ROOT, DevCluster, MinioCluster

DEPLOYED_JVM = True

# flights-3m.parquet and airports.csv from the vega-datasets package, kept beside the checkout because of their size.
REAL_DATA = ROOT.parent / "shared" / "data"


def load_and_read_everywhere(
    cluster: DevCluster | MinioCluster, files: dict[str, Path], check: Callable[[dict[str, pa.Table]], None]
):
    for table, file in files.items():
        cluster.run("table", "create", table, "--like", file)
        cluster.run("append", table, file)
    check({table: cluster.scan(table) for table in files})

    receipts = {table: cluster.json("checkpoint", table) for table in files}
    check({table: cluster.scan(table) for table in files})
    check({table: cluster.scan(table, "--base-only") for table in files})
    check({table: cluster.read_through_catalog(table) for table in files})

    # These rows are only in the log when everything dies.
    cluster.run("table", "create", "late.notes", "--columns", "note string")
    cluster.run("append", "late.notes", "-", "--format", "csv", stdin=b"note\nunmerged\n")
    cluster.kill()
    cluster.start()
    check({table: cluster.scan(table) for table in files})
    assert cluster.scan("late.notes").to_pylist() == [{"note": "unmerged"}]

    cluster.stop_nodes()
    check({table: cluster.read_receipt(receipts[table]) for table in files})
    locations = {line["table"]: line["metadata_location"] for line in cluster.json("table", "locations")}
    assert locations.keys() == {*files, "late.notes"}
    check(
        {table: cluster.read_receipt({"metadata_location": locations[table], "snapshot_id": None}) for table in files}
    )
    assert cluster.json("manifest", "late.notes", "--store", cluster.env["TIDEWATER_STORE"])["unmerged_rows"] == 1
    audit = cluster.json("verify")
    assert (audit["faults"], audit["tables"], audit["unpublished_rows"]) == ([], len(locations), 1)


@pytest.mark.skipif(not REAL_DATA.is_dir(), reason=f"the flight and airport files are not in {REAL_DATA}")
def test_flights_and_airports(dev):
    def check(tables):
        flights, airports = tables["air.flights"], tables["air.airports"]
        assert flights.num_rows == 3_000_000
        assert pc.sum(flights["delay"]).as_py() == 20_003_603
        assert pc.sum(flights["distance"]).as_py() == 2_194_861_208
        assert flights.filter(pc.field("origin") == "SFO").num_rows == 60_869
        assert pc.min_max(flights["date"]).as_py() == {"min": datetime(2001, 1, 1, 0, 1), "max": datetime(2001, 7, 1)}
        assert airports.num_rows == 3_376
        assert airports.filter(pc.field("iata") == "BTR")["name"].to_pylist() == ["Baton Rouge Metropolitan, Ryan"]

    files = {"air.flights": REAL_DATA / "flights-3m.parquet", "air.airports": REAL_DATA / "airports.csv"}
    load_and_read_everywhere(dev, files, check)


@pytest.mark.parametrize("store", ["dev", "minio"])
def test_generated_files(store, request, tmp_path):
    orders = [
        {
            "id": n,
            "at": datetime(2030, 1, 1) + timedelta(seconds=n),
            "shop": f"shop-{n % 7}",
            "tip": n / 8 if n % 3 else None,
        }
        for n in range(50_000)
    ]
    shops = [{"id": n, "zip": f"{n:05}", "name": f'Café "{n}", upstairs'} for n in range(500)]
    files = {"shop.orders": tmp_path / "orders.parquet", "shop.shops": tmp_path / "shops.csv"}
    pq.write_table(pa.Table.from_pylist(orders), files["shop.orders"], row_group_size=20_000)
    with files["shop.shops"].open("w", newline="", encoding="utf-8") as file:
        writer = csv.DictWriter(file, shops[0].keys())
        writer.writeheader()
        writer.writerows(shops)

    def check(tables):
        assert tables["shop.orders"].sort_by("id").to_pylist() == orders
        assert tables["shop.shops"].sort_by("id").to_pylist() == shops

    load_and_read_everywhere(request.getfixturevalue(store), files, check)
