"""The fixture of what format 3 added: transactions, posts, removals, tables' rules, a backup and both kinds of restore.

`python features_fixture.py FOLDER` writes it.
"""

import json
import sys
import urllib.request
from datetime import date, timedelta
from pathlib import Path
from typing import Any

import pyarrow as pa
import tidewater

from frail import FrailCluster
from harness import NO_MERGES_BY_AGE, PATIENCE_S, wait_until
from repairs import NO_PACKS
from spread_fixture import command, save, start_node

CLUSTER, BACKUP, RESTORED = (f"s3://lake/{prefix}" for prefix in ("frail", "vault", "restored"))
CHANGED, RESULTS, POSTED, ADOPTED = (f"kept.{name}" for name in ("changed", "results", "posted", "adopted"))

# Nothing may expire, however long after its writing the fixture is opened.
LIFETIME = timedelta(days=36_500)
LASTING = [f"--{kind}-retention={LIFETIME.days}d" for kind in ("key", "part")]
DAY = date(2027, 1, 1)

ROWS: dict[str, list[dict[str, Any]]] = {
    CHANGED: [
        {"id": 0, "day": DAY, "price": 0, "gained": None},
        {"id": 2, "day": DAY, "price": 20, "gained": None},
        {"id": 3, "day": DAY, "price": 1 << 40, "gained": "naïve"},
        {"id": 4, "day": None, "price": None, "gained": "unmerged"},
    ],
    RESULTS: [{"id": 0, "note": "small"}, {"id": 1, "note": "replacing"}, {"id": 2, "note": "unmerged"}],
    POSTED: [
        {"id": 0, "note": "posted"},
        {"id": 1, "note": "streamed"},
        {"id": 2, "note": "committed"},
        {"id": 3, "note": "posted before a widening"},
    ],
}
ROWS[ADOPTED] = ROWS[POSTED]
STAGED = {"id": 3, "note": "staged"}


def post_row(cluster: FrailCluster, table: str, row: dict[str, Any]) -> None:
    headers = {"Content-Type": "application/jsonl", "Idempotency-Key": f"row-{row['id']}"}
    request = urllib.request.Request(f"{cluster.urls[0]}/v1/tables/{table}/rows", json.dumps(row).encode(), headers)
    urllib.request.urlopen(request, timeout=PATIENCE_S)


def write_changes(client: tidewater.Client) -> None:
    """The stream's cursor is the position of the first checkpoint."""
    columns = pa.schema({"id": pa.int64(), "day": pa.date32(), "cost": pa.int32(), "dropped": pa.string()})
    client.create_table(CHANGED, columns, tablets=2)
    with client.stream(CHANGED, "job-0") as stream:
        stream.append([{"id": row, "day": DAY, "cost": 10 * row, "dropped": "x"} for row in range(3)])
    position = client.checkpoint(CHANGED).position
    client.rename_column(CHANGED, "cost", "price")
    client.widen_column(CHANGED, "price", "long")
    client.drop_column(CHANGED, "dropped")
    client.partition_by(CHANGED, ["month(day)"])
    client.sort_by(CHANGED, ["id desc"])
    client.set_retention(CHANGED, "day", LIFETIME)
    client.gain_columns(CHANGED)
    with client.stream(CHANGED, "job-0") as stream:
        stream.append(ROWS[CHANGED][2:3])
        stream.flush()
        client.delete(CHANGED, "id = 1")
        stream.append(ROWS[CHANGED][3:], cursor=position)


def write_commits(client: tidewater.Client) -> None:
    """The transaction's cursor is a part that no commit has named."""
    small, replacing, unmerged = ROWS[RESULTS]
    client.allow_replace(RESULTS)
    with client.transaction(RESULTS, "job") as out:
        out.append([small])
        out.commit()
        out.commit(parts=[client.stage(RESULTS, [{"id": 1, "note": "replaced"}])])
    with client.transaction(RESULTS, "job") as out:
        out.append([replacing])
        out.commit(replace="id = 1")
        out.append([unmerged])
        out.commit(cursor=client.stage(RESULTS, [STAGED]))
    client.transaction(RESULTS, "forgotten").close()
    client.delete_transaction(RESULTS, "forgotten")


def write_features(cluster: FrailCluster) -> None:
    """What precedes the restart is in snapshots and packs, and the restored table is only in the logs."""
    settings = [*LASTING, f"--merge-age={NO_MERGES_BY_AGE}"]
    start_node(cluster, *settings, "--pack-interval=1s")
    with tidewater.connect(cluster.urls[0]) as client:
        client.create_table(RESULTS, pa.schema({"id": pa.int64(), "note": pa.string()}))
        client.create_table(POSTED, pa.schema({"id": pa.int32(), "note": pa.string()}))
        client.limit_namespace("ruled", rows_per_second=1000, bytes_per_second=1 << 20)
        client.set_default_retention("ruled", "day", LIFETIME)
        write_changes(client)
        write_commits(client)
        posted, streamed, committed, narrow = ROWS[POSTED]
        post_row(cluster, POSTED, narrow)
        client.widen_column(POSTED, "id", "long")
        post_row(cluster, POSTED, posted)
        with client.stream(POSTED, "job") as stream:
            stream.append([streamed], cursor="streamed")
        with client.transaction(POSTED, "job") as out:
            out.append([committed])
            out.commit(cursor="committed")
    read = {"op": "read_tablet", "table": POSTED, "tablet": 0, "with_rows": True}
    wait_until(lambda: not cluster.call(read)["generations"][-1]["logged"], "the last rows to be packed")
    cluster.kill_nodes()

    start_node(cluster, *settings, *NO_PACKS)
    command(cluster, "backup", "--to", BACKUP)
    command(cluster, "restore", "--from", BACKUP, "--table", POSTED, "--as", ADOPTED, "--url", cluster.urls[0])
    cluster.kill_nodes()
    command(cluster, "backup", "--to", BACKUP)
    command(cluster, "restore", "--from", BACKUP, "--store", RESTORED)


if __name__ == "__main__":
    save(Path(sys.argv[1]), write_features)
