"""Every release opens, whole, the keyed tables, jobs, flat logs and following backups that an earlier one stored."""

from datetime import UTC, datetime
from pathlib import Path

import pyarrow as pa
import pytest
import tidewater

import keyed_fixture as fixture
from features_fixture import BACKUP, CLUSTER, LASTING, LIFETIME
from frail import FrailCluster
from harness import ROOT, wait_until
from keyed_fixture import (
    CAPITAL,
    EMPTY,
    FINISHED,
    FIRST,
    INPUT,
    KEYED,
    LAST,
    OPTIONAL,
    TEXT,
    UNASKED,
    UNFINISHED,
    VERSIONED,
)
from repairs import Writer
from spread_fixture import HASHED, assert_trino_takes_the_names, send_hashed, upload
from test_backup import NEW, connect


@pytest.fixture(autouse=True, params=sorted((ROOT / "proof/fixtures").glob("keyed-*")), ids=lambda each: each.name)
def stored(frail: FrailCluster, request: pytest.FixtureRequest) -> Path:
    upload(request.param, frail)
    del frail.urls[1:]
    frail.env["TIDEWATER_URL"] = frail.urls[0]
    return request.param


def standing(table: str, batches: int = len(fixture.CHANGES)) -> dict[int, int]:
    """Each id's version after so many batches."""
    rows: dict[int, dict] = {}
    for row in (row for batch in range(batches) for row in fixture.changes_of(table, batch)):
        old = rows.get(row["id"])
        if old is None or table == LAST or (table == VERSIONED and row["version"] >= old["version"]):
            rows[row["id"]] = row
    return {id: row["version"] for id, row in rows.items() if "_delete" not in row}


def versions(rows: pa.Table) -> dict[int, int]:
    found = {row["id"]: row["version"] for row in rows.to_pylist()}
    assert len(found) == rows.num_rows
    return found


def ids(client: tidewater.Client, table: str) -> list[int | None]:
    return client.scan(table).to_arrow().sort_by("id")["id"].to_pylist()


def serve(frail: FrailCluster, store: str) -> None:
    frail.env["TIDEWATER_STORE"] = store
    found = frail.json("verify")
    assert (found["sound"], found["strays"]) == (True, [])
    frail.start_nodes(*LASTING)


def assert_keys_stand(frail: FrailCluster, client: tidewater.Client) -> None:
    for table in KEYED:
        assert versions(client.scan(table).to_arrow()) == standing(table)
        assert versions(frail.read_through_catalog(table)) == standing(table)
        copy = standing(table, 1)
        (stream,) = client.list_streams(table)
        for row in client.checkpoint(table).scan(since=stream.cursor, changes=True).to_arrow().to_pylist():
            if row.get("_delete"):
                copy.pop(row["id"], None)
            else:
                copy[row["id"]] = row["version"]
        assert copy == standing(table)
        # These keys were deleted at version 6, but for the table that keeps the first row.
        fixture.append(client, table, fixture.changes((2, 1), (9, 1)))
        assert versions(client.scan(table).to_arrow()) == standing(table) | ({2: 1, 9: 1} if table == LAST else {})
    assert client.describe_table(VERSIONED).keep_deletes == LIFETIME


def assert_the_job_goes_on(client: tidewater.Client) -> None:
    wait_until(lambda: ids(client, UNFINISHED) == [0, 1, 2], "the nodes to finish the job's commit")
    fixture.append(client, INPUT, fixture.ids(3))
    fixture.run_job(client)
    assert ids(client, FINISHED) == ids(client, UNFINISHED) == [0, 1, 2, 3]
    assert [job.commits for job in client.list_jobs()] == [3]


def assert_opens_whole(frail: FrailCluster) -> None:
    with connect(frail) as client:
        assert_keys_stand(frail, client)
        assert_the_job_goes_on(client)
        for table, rows in {CAPITAL: [0], OPTIONAL: [0, 1, None], UNASKED: [0, 1], EMPTY: []}.items():
            assert ids(client, table) == rows
            assert frail.read_receipt(frail.json("checkpoint", table)).sort_by("id")["id"].to_pylist() == rows
        assert client.describe_table(EMPTY).publishes_every_merge
        assert client.describe_namespace("ruled").publishes_every_merge
        with pytest.raises(tidewater.TidewaterError, match="only in case"):
            client.create_table(CAPITAL.lower(), "id long")

        # Level 5 changed how the rows between a batch's first and last are hashed.
        job, other = Writer(frail), [*HASHED[:3], "other", *HASHED[4:]]
        assert [send_hashed(frail, job, 0, len(HASHED), each) for each in (HASHED, other)] == [None, "offset_overlap"]
        assert client.scan(TEXT).to_arrow().sort_by("id")["note"].to_pylist() == list(HASHED)


def test_the_cluster_opens_whole(frail: FrailCluster, stored: Path) -> None:
    assert any(each.read_bytes().startswith(b"TWR") for each in stored.glob("frail/shards/*/log/*"))
    assert frail.keys(r"\.deletes\.parquet$") and frail.keys("^offline/")
    outputs = {line["table"]: line for line in frail.json("table", "locations")}
    stored_rows = {
        table: frail.read_receipt({**outputs[table], "snapshot_id": None}) for table in (*KEYED, FINISHED, UNFINISHED)
    }
    assert all(versions(stored_rows[table]) == standing(table, 2) for table in KEYED)
    assert (stored_rows[FINISHED].num_rows, stored_rows[UNFINISHED].num_rows) == (3, 1)
    assert "/offline/" in outputs[UNASKED]["metadata_location"]

    serve(frail, CLUSTER)

    assert_opens_whole(frail)


def test_its_usage_counts(frail: FrailCluster) -> None:
    """Usage expires, so the records are moved to today."""
    today = datetime.now(UTC).date()
    for key in frail.keys("^usage/"):
        record = frail.on_object("GET", key)
        frail.on_object("DELETE", key)
        frail.on_object("PUT", f"usage/{today}/{key.rpartition('/')[2]}", record)
    frail.start_nodes(*LASTING)

    (keyed,) = frail.json("usage", "keyed", "--days", "2")["namespaces"]

    # The node that took the last batches was killed before it had stored its figures.
    assert keyed["rows_written"] == sum(len(fixture.changes_of(table, batch)) for table in KEYED for batch in range(3))


def test_the_backup_is_restored_with_the_followers_changes(frail: FrailCluster, stored: Path) -> None:
    assert list(stored.glob("vault/changes/*/*"))

    frail.run("restore", "--from", BACKUP, "--store", NEW)

    assert_trino_takes_the_names(frail, NEW)
    serve(frail, NEW)
    assert_opens_whole(frail)


def test_the_backup_can_be_added_to_and_keeps_its_earlier_runs(frail: FrailCluster) -> None:
    frail.run("backup", "--to", BACKUP, fixture.KEPT_RUNS)
    frail.run("restore", "--from", BACKUP, "--store", NEW)
    serve(frail, NEW)

    for table in (VERSIONED, FIRST):
        frail.run("restore", "--from", BACKUP, "--run", 1, "--table", table, "--as", f"{table}_before")
        assert versions(frail.scan(f"{table}_before")) == standing(table, 2)
    assert_opens_whole(frail)
