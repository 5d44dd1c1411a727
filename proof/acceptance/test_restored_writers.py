"""A restored table lets no writer skip or double rows."""

import base64
from contextlib import suppress
from uuid import uuid4

import tidewater

from frail import FrailCluster
from repairs import TABLE, create
from test_backup import VAULT, connect


def test_a_part_is_committed_once_across_a_restore_of_its_table(frail: FrailCluster) -> None:
    part = {"op": "append", "purpose": "part", "table": TABLE, "stream": str(uuid4()), "format": "jsonl"}
    place = dict.fromkeys(["tablet", "token", "offset", "sequence", "schema_id"], 0)

    def stage_and_commit(client: tidewater.Client) -> None:
        rows = base64.b64encode(b'{"note": "once"}').decode()
        frail.call({**part, **place, "table_id": client.describe_table(TABLE).id, "rows": rows})
        with suppress(tidewater.TidewaterError):
            client.transaction(TABLE, "job").commit(parts=[f"{part['stream']}.1"])

    frail.start_nodes()
    create(frail)
    with connect(frail) as client:
        stage_and_commit(client)
        assert frail.json("backup", "--to", VAULT)["rows"] == 1
        client.drop_table(TABLE)
        frail.run("restore", "--from", VAULT, "--table", TABLE)
        stage_and_commit(client)

    assert frail.count(TABLE) == 1


def test_a_restored_table_confirms_a_committed_batch_though_a_float_has_been_widened(frail: FrailCluster) -> None:
    part = {"op": "append", "purpose": "part", "table": TABLE, "stream": str(uuid4()), "format": "jsonl"}
    place = dict.fromkeys(["tablet", "token", "offset", "sequence", "schema_id"], 0)

    def stage(row: bytes) -> str | None:
        rows = base64.b64encode(row).decode()
        return frail.call({**part, **place, "table_id": client.describe_table(TABLE).id, "rows": rows}).get("code")

    frail.start_nodes()
    with connect(frail) as client:
        client.create_table(TABLE, {"score": "float32"})
        assert stage(b'{"score": 0.1}') is None
        client.transaction(TABLE, "job").commit(parts=[f"{part['stream']}.1"])
        frail.run("backup", "--to", VAULT)
        client.drop_table(TABLE)
        frail.run("restore", "--from", VAULT, "--table", TABLE)
        client.widen_column(TABLE, "score", "float64")

        assert (stage(b'{"score": 0.1}'), stage(b'{"score": 0.2}')) == (None, "commit_forgotten")
    assert frail.count(TABLE) == 1
