"""The fixture of what format 5 added: primary keys, a job, flat log objects, merges without a version, usage, and a backup that follows.

`python keyed_fixture.py FOLDER` writes it.
"""

import subprocess
import sys
from pathlib import Path
from typing import Any

import tidewater

from features_fixture import BACKUP, LASTING, LIFETIME
from frail import FrailCluster, StoreRequest
from harness import NO_MERGES_BY_AGE, wait_until
from repairs import NO_PACKS, Writer, stop_nodes
from spread_fixture import HASHED, command, save, send_hashed, start_node
from test_following_backups import following

LAST, VERSIONED, FIRST = KEYED = [f"keyed.{name}" for name in ("last", "versioned", "first")]
CAPITAL, OPTIONAL, UNASKED, EMPTY, TEXT = "Upper.Capital", "kept.optional", "kept.unasked", "kept.empty", "kept.notes"
JOB, INPUT, FINISHED, UNFINISHED = (f"work.{name}" for name in ("split", "input", "finished", "unfinished"))
KEPT_RUNS = f"--keep-runs={LIFETIME.days}d"

Rows = list[dict[str, Any]]


def changes(*pairs: tuple[int, int]) -> Rows:
    """Each pair is an id and a version. A negative version stands for a delete."""
    return [{"id": id, "version": abs(version), **({"_delete": True} if version < 0 else {})} for id, version in pairs]


# Every keyed table gets these. Two checkpoints resolve the first two batches, the third is packed, and the last is only logged.
CHANGES = [
    changes(*((id, 5) for id in range(20))),
    changes((0, 6), (1, 4), (2, -6), (3, -4)),
    changes((4, 6), (5, 4), (6, -6), (2, 5)),
    changes((7, 6), (8, 4), (9, -6), (4, 3), (20, 1)),
]


def changes_of(table: str, batch: int) -> Rows:
    return [row for row in CHANGES[batch] if table != FIRST or "_delete" not in row]


def append(client: tidewater.Client, table: str, rows: Rows, cursor: str | None = None) -> None:
    with client.stream(table, "job") as stream:
        stream.append(rows, cursor=cursor)


def ids(*numbers: int | None) -> Rows:
    return [{"id": number} for number in numbers]


def run_job(client: tidewater.Client) -> None:
    with client.job(JOB, inputs=[INPUT]) as job:
        rows = job.new_rows(INPUT).to_arrow()
        job.append(FINISHED, rows)
        job.append(UNFINISHED, rows)


def write_merges(cluster: FrailCluster, client: tidewater.Client) -> None:
    client.create_table(UNASKED, "id long")
    for number in range(2):
        append(client, UNASKED, ids(number))
        wait_until(lambda: cluster.json("manifest", UNASKED)["unmerged_rows"] == 0, "a merge")


def write_tables(client: tidewater.Client) -> None:
    """Each keyed table's cursor is the position of its first checkpoint."""
    client.create_table(LAST, "id long, version long", key="id")
    client.create_table(VERSIONED, "id long, version long", key="id", version_column="version")
    client.create_table(FIRST, "id long, version long", key="id", keep="first")
    for table in KEYED:
        if table != FIRST:
            client.keep_deletes(table, LIFETIME)
        append(client, table, changes_of(table, 0))
        append(client, table, changes_of(table, 1), client.checkpoint(table).position)
        client.checkpoint(table)

    for table in (CAPITAL, EMPTY, INPUT, FINISHED):
        client.create_table(table, "id long")
    client.create_table(UNFINISHED, "id long", key="id")
    client.create_table(TEXT, "id long, note string")
    client.publish_every_merge(EMPTY)
    client.publish_every_merge_in("ruled", True)
    append(client, CAPITAL, ids(0))
    append(client, INPUT, ids(0))
    run_job(client)

    client.create_table(OPTIONAL, "id long not null")
    append(client, OPTIONAL, ids(0))
    client.checkpoint(OPTIONAL)
    append(client, OPTIONAL, ids(1))
    client.allow_null(OPTIONAL, "id")
    append(client, OPTIONAL, ids(None))


def commit_halfway(cluster: FrailCluster, client: tidewater.Client) -> subprocess.Popen:
    """The store refuses one output's version, so the command that this gives is still waiting."""
    append(client, INPUT, ids(1, 2))
    folder = client.checkpoint(UNFINISHED).metadata_location.rpartition("/")[0].partition("//lake")[2]
    handle = cluster.json("job", "open", JOB, INPUT)["handle"]
    parts = [f"{table}={client.stage(table, ids(1, 2))}" for table in (FINISHED, UNFINISHED)]

    def refuse_its_version(request: StoreRequest) -> int | None:
        return 500 if folder in request.path and request.uploads(".metadata.json") else None

    cluster.proxy.mischief = refuse_its_version
    commit = cluster.spawn("job", "commit", JOB, "--handle", handle, *parts)
    wait_until(lambda: client.scan(FINISHED).count() == 3, "the other output")
    return commit


def is_packed(cluster: FrailCluster, table: str) -> bool:
    tablet = cluster.call({"op": "read_tablet", "table": table, "tablet": 0, "with_rows": True})
    return not tablet["generations"][-1]["logged"]


def write_keyed(cluster: FrailCluster) -> None:
    """The backup's first run lacks each keyed table's last two batches, and only the follower's changes have the last."""
    del cluster.urls[1:]
    cluster.env["TIDEWATER_URL"] = url = cluster.urls[0]
    settings = [*LASTING, f"--merge-age={NO_MERGES_BY_AGE}"]
    start_node(cluster, *settings, "--merge-size=1B")
    with tidewater.connect(url) as client:
        write_merges(cluster, client)
    stop_nodes(cluster)

    start_node(cluster, *settings, "--pack-interval=1s")
    with tidewater.connect(url) as client:
        write_tables(client)
        command(cluster, "backup", "--to", BACKUP, KEPT_RUNS)
        for table in KEYED:
            append(client, table, changes_of(table, 2))
    wait_until(lambda: all(is_packed(cluster, table) for table in KEYED), "the last rows to be packed")
    stop_nodes(cluster)

    start_node(cluster, *settings, *NO_PACKS)
    with following(cluster, KEPT_RUNS) as follower, tidewater.connect(url) as client:
        follower.catch_up()
        for table in KEYED:
            append(client, table, changes_of(table, 3))
        assert send_hashed(cluster, Writer(cluster), 0, len(HASHED)) is None
        commit = commit_halfway(cluster, client)
        follower.catch_up()
    commit.kill()
    commit.wait()
    cluster.kill_nodes()
    command(cluster, "table", "locations", UNASKED)


if __name__ == "__main__":
    save(Path(sys.argv[1]), write_keyed)
