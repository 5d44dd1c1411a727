"""Every release opens, whole, the transactions, posts, rules and backups that an earlier one stored."""

import json
from pathlib import Path
from urllib.error import HTTPError

import pytest
import tidewater

import features_fixture as fixture
from features_fixture import ADOPTED, CHANGED, POSTED, RESULTS, ROWS, STAGED
from frail import FrailCluster
from harness import ROOT
from repairs import post
from spread_fixture import assert_trino_takes_the_names, upload

NEW_CLUSTER, NEW_BACKUP = "s3://lake/new", "s3://lake/new-vault"


@pytest.fixture(autouse=True, params=sorted((ROOT / "proof/fixtures").glob("features-*")), ids=lambda each: each.name)
def stored(frail: FrailCluster, request: pytest.FixtureRequest) -> str:
    upload(Path(request.param), frail)
    del frail.urls[1:]
    frail.env["TIDEWATER_URL"] = frail.urls[0]
    return Path(request.param).name


def assert_is_sound(frail: FrailCluster) -> None:
    found = frail.json("verify")
    assert (found["sound"], found["strays"]) == (True, [])
    assert found["base_rows"] + found["unpublished_rows"] == sum(map(len, ROWS.values()))


def assert_has_its_rules(client: tidewater.Client) -> None:
    retention = tidewater.Retention("day", fixture.LIFETIME)
    table = client.describe_table(CHANGED)
    assert (table.partition_by, table.sort_by) == (["month(day)"], ["id desc"])
    assert (table.retention, table.gains_columns) == (retention, True)
    assert client.describe_namespace("ruled") == tidewater.Namespace("ruled", 1000, 1 << 20, retention)


def assert_opens_whole(frail: FrailCluster, store: str, stored: str) -> None:
    frail.env["TIDEWATER_STORE"] = store
    assert_is_sound(frail)
    frail.start_nodes(*fixture.LASTING)
    with tidewater.connect(frail.urls[0]) as client:
        assert {
            table: client.scan(table).to_arrow().sort_by("id").to_pylist() for table in client.list_tables()
        } == ROWS
        assert_has_its_rules(client)
        with client.stream(CHANGED, "job-0") as stream:
            since = client.checkpoint(CHANGED).scan(since=stream.cursor)
            assert since.to_arrow().sort_by("id").to_pylist() == ROWS[CHANGED][2:]
        assert client.delete(CHANGED, "id = 0").rows == 1
        with client.transaction(RESULTS, "job") as out:
            assert out.cursor and out.commits == 4
            out.commit(parts=[out.cursor])
        later = {"id": 9, "note": "later"}
        for table in (POSTED, ADOPTED):
            fixture.post_row(frail, table, ROWS[table][0])
            fixture.post_row(frail, table, ROWS[table][3])
            assert tidewater.TransactionState("job", 1, 1, "committed") in client.list_transactions(table)
            with client.stream(table, "job") as stream:
                assert stream.cursor == "streamed"
                stream.append([later])
    with pytest.raises(HTTPError) as refused:
        fixture.post_row(frail, ADOPTED, {"id": 3, "note": "another row"})
    # A table that 0.3 restored lacks the schemas in which its keys' rows could be compared.
    assert (
        b"do not send them under a new key" if stored == "features-3" else b"has other rows"
    ) in refused.value.read()

    expected = {CHANGED: ROWS[CHANGED][1:], RESULTS: [*ROWS[RESULTS], STAGED]}
    for table, rows in ROWS.items():
        read = frail.read_receipt(frail.json("checkpoint", table))
        assert read.sort_by("id").to_pylist() == expected.get(table, [*rows, later])


def assert_knows_a_stored_commit_when_it_is_repeated(frail: FrailCluster) -> None:
    """Level 4 changed how rows are hashed. The handle is the one that the fixture's writer had."""
    table_id = frail.call({"op": "describe_table", "table": POSTED})["definition"]["id"]
    (job,) = frail.call({"op": "list_transactions", "table": POSTED})["transactions"]
    commit = f"{POSTED}/transactions/job/commit?handle={table_id}.{job['token']}.1.s0&cursor=committed"
    row = ROWS[POSTED][2]
    answers = [post(frail, commit, json.dumps(each).encode()).get("code") for each in (row, {**row, "note": "other"})]
    assert answers == [None, "commit_conflict"]
    assert frail.count(POSTED) == len(ROWS[POSTED]) + 1


def test_the_cluster_opens_whole(frail: FrailCluster, stored: str) -> None:
    assert_opens_whole(frail, fixture.CLUSTER, stored)
    assert_knows_a_stored_commit_when_it_is_repeated(frail)


def test_the_restored_cluster_is_backed_up_and_opens_whole(frail: FrailCluster, stored: str) -> None:
    frail.run("backup", "--store", fixture.RESTORED, "--to", NEW_BACKUP)
    assert_opens_whole(frail, fixture.RESTORED, stored)


def test_the_backup_is_restored_whole_and_can_be_added_to(frail: FrailCluster, stored: str) -> None:
    frail.run("restore", "--from", fixture.BACKUP, "--store", NEW_CLUSTER)
    assert_trino_takes_the_names(frail, NEW_CLUSTER)
    frail.run("backup", "--store", fixture.CLUSTER, "--to", fixture.BACKUP)
    frail.env["TIDEWATER_STORE"] = "s3://lake/from-the-next-run"
    frail.run("restore", "--from", fixture.BACKUP, "--store", frail.env["TIDEWATER_STORE"])
    assert_is_sound(frail)
    assert_opens_whole(frail, NEW_CLUSTER, stored)
