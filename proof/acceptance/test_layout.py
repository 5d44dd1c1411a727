"""Tables lie in folders of their own, spread over buckets that can be added while the cluster runs."""

import tidewater
from pyiceberg.catalog.rest import RestCatalog

from harness import DevCluster, wait_until

TABLES = [f"spread.t{number}" for number in range(24)]


def write_and_checkpoint(client: tidewater.Client, number: int) -> list[dict]:
    for table in TABLES:
        with client.stream(table, "writer") as stream:
            stream.append([{"n": number}])
    receipts = [client.checkpoint(table) for table in TABLES]
    return [{"metadata_location": each.metadata_location, "snapshot_id": each.snapshot_id} for each in receipts]


def bucket_of(receipt: dict) -> str:
    return receipt["metadata_location"].split("/")[2]


def test_an_added_bucket_takes_its_share_and_every_receipt_is_readable_with_no_node(dev: DevCluster) -> None:
    node = dev.env["TIDEWATER_URL"].split(",")[0]
    keys = {"s3.access-key-id": dev.env["AWS_ACCESS_KEY_ID"], "s3.secret-access-key": dev.env["AWS_SECRET_ACCESS_KEY"]}
    catalog = RestCatalog("tidewater", uri=f"{node}/iceberg", **keys)
    with tidewater.connect(dev.env["TIDEWATER_URL"]) as client:
        for table in TABLES:
            client.create_table(table, {"n": "int64"})
        before = write_and_checkpoint(client, 1)
        locations = [catalog.load_table(table).location() for table in TABLES]
        assert len(set(locations)) == len(TABLES)
        for table, location, receipt in zip(TABLES, locations, before, strict=True):
            [task] = catalog.load_table(table).scan().plan_files()
            assert task.file.file_path.startswith(location + "/")
            assert receipt["metadata_location"].startswith(location + "/")

        assert b"is in use already" in dev.run("bucket", "add", dev.env["TIDEWATER_STORE"], "--yes", expect=1).stderr
        for _ in range(2):
            dev.run("bucket", "add", "s3://second/prod", "--yes")
        assert dev.json("bucket", "list") == [dev.env["TIDEWATER_STORE"], "s3://second/prod"]
        logs = list(dev.directory.glob("node*.log"))
        wait_until(lambda: all("go to 2 buckets" in log.read_text() for log in logs), "every node to use the bucket")

        after = write_and_checkpoint(client, 2)
        assert len(set(map(bucket_of, after))) == 2
        for table in TABLES:
            for_trino = client.checkpoint(table).pinned_name.replace("@", "~")
            assert catalog.load_table(for_trino).scan().to_arrow().num_rows == 2

    dev.stop_nodes()
    assert {dev.read_receipt(receipt).num_rows for receipt in before} == {1}
    assert {dev.read_receipt(receipt).num_rows for receipt in after} == {2}
    findings = dev.json("verify")
    assert (findings["sound"], findings["base_rows"], findings["strays"]) == (True, 2 * len(TABLES), [])
