"""The fixtures of a cluster on several buckets, of one that has accepted a loss, and of a stream's hashed batches.

`python spread_fixture.py FOLDER [LAUNCHER]` writes one. The folder's name says which kind.
"""

import json
import re
import shutil
import subprocess
import sys
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from frail import BUCKET, FrailCluster, StoreRequest
from harness import CLEAN_ENV, LAUNCHER, PATIENCE_S, answers, wait_for_start, wait_until
from repairs import NO_PACKS, TABLE, Writer, delete, post, stop_nodes

STORE = "s3://lake/frail,s3://lake/second"
TABLES = [f"spread.t{number}" for number in range(9)]

# Each table gets one batch for each stage, so a row's id says how far it had come.
CHECKPOINTED_FIRST, CHECKPOINTED_AFTER_ADDING, MERGED_WITHOUT_A_VERSION, UNMERGED = range(4)

# With two tablets the first goes to the table's home, and the second does not.
AT_HOME, AWAY = "job-2", "job-0"

Notes = Sequence[str | None]
HASHED: Notes = ("a", "b", None, "c", "d", "e", "f", "g")


def rows_of(table: str, stage: int) -> list[dict[str, Any]]:
    """The first table's are large enough to be stored beside the log."""
    note = "x" * (2 << 20) if table == TABLES[0] else f"naïve {table}"
    return [{"id": stage, "note": note}]


def upload(folder: Path, cluster: FrailCluster) -> None:
    """Leaves out the record of where nodes last reached the store, since each test's has another port."""
    for file in (each for each in folder.rglob("*") if each.is_file() and each.parent.name != "endpoints"):
        cluster.proxy.ask_store(StoreRequest("PUT", f"{BUCKET}/{file.relative_to(folder)}", {}, file.read_bytes()))


def download(folder: Path, cluster: FrailCluster) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    listing = cluster.proxy.ask_store(StoreRequest("GET", f"{BUCKET}?list-type=2", {}, b""))[2].decode()
    for key in re.findall("<Key>(.*?)</Key>", listing):
        (folder / key).parent.mkdir(parents=True, exist_ok=True)
        (folder / key).write_bytes(cluster.proxy.ask_store(StoreRequest("GET", f"{BUCKET}/{key}", {}, b""))[2])


def assert_trino_takes_the_names(cluster: FrailCluster, store: str) -> None:
    """It refuses a registered metadata file whose name has any other letter than a hex digit."""
    for table in cluster.json("table", "locations", "--store", store):
        assert re.fullmatch(r".*/\d+-[-0-9a-f]+\.metadata\.json", table["metadata_location"]), table


def start_node(cluster: FrailCluster, *settings: str) -> None:
    url = cluster.urls[0]
    # A node that opens the fixture calls the address that it finds there, and nothing can listen at this one.
    place = ["--listen", url.removeprefix("http://"), "--advertise", "http://127.0.0.1:0", "--dir", cluster.directory]
    cluster.nodes = [cluster.launch("node", *place, "--shards=2", "--shards-per-node=0", *settings)]
    wait_for_start(cluster.nodes, lambda: answers(f"{url}/readyz"), "the node", cluster.directory / "node.log")


def command(cluster: FrailCluster, *arguments: str) -> None:
    subprocess.run([cluster.launcher, *arguments], env={**CLEAN_ENV, **cluster.env}, check=True)


def write_mended(cluster: FrailCluster) -> None:
    """A tablet loses its log after a checkpoint, the loss is accepted, and the other tablet's writer carries on."""
    start_node(cluster, *NO_PACKS)
    table = {"table": TABLE, "columns": "note string", "tablets": 2}
    urllib.request.urlopen(f"{cluster.urls[0]}/v1/tables", json.dumps(table).encode(), PATIENCE_S)
    away = cluster.call({"op": "read_tablet", "table": TABLE, "tablet": 1})["shard"]
    kept = set(cluster.keys(f"^shards/{away}/log/"))
    for stream in (AT_HOME, AWAY):
        Writer(cluster, stream).append(stream)
    post(cluster, f"{TABLE}/checkpoint")
    stop_nodes(cluster)
    delete(cluster, set(cluster.keys(f"^shards/{away}/log/")) - kept)
    command(cluster, "accept-loss", "--yes")
    start_node(cluster, *NO_PACKS)
    Writer(cluster, AT_HOME).append("after the loss")
    cluster.kill_nodes()


def send_hashed(cluster: FrailCluster, job: Writer, start: int, end: int, notes: Notes = HASHED) -> str | None:
    """Appends the rows at these offsets, and gives the code of the refusal, if any."""
    rows = "\n".join(json.dumps({"id": at, "note": notes[at]}) for at in range(start, end))
    return post(cluster, f"{job.path}/append?handle={job.handle}&offset={start}", rows.encode()).get("code")


def write_hashed(cluster: FrailCluster) -> None:
    """Three batches that are only in the log. The second begins with a row that has no text."""
    start_node(cluster, *NO_PACKS)
    command(cluster, "table", "create", TABLE, "--columns", "id long, note string", "--url", cluster.urls[0])
    job = Writer(cluster)
    assert [send_hashed(cluster, job, start, start + 2) for start in (0, 2, 4)] == [None] * 3
    cluster.kill_nodes()


def write_spread(cluster: FrailCluster) -> None:
    def ask(path: str, body: str = "", kind: str = "application/json") -> Any:
        request = urllib.request.Request(f"{url}/v1/tables{path}", body.encode(), {"Content-Type": kind})
        return json.load(urllib.request.urlopen(request, timeout=PATIENCE_S))

    def append(stage: int, checkpoint: bool) -> None:
        for table in TABLES:
            lines = "\n".join(map(json.dumps, rows_of(table, stage)))
            query = f"handle={handles[table]}&offset={stage}&cursor={stage}"
            ask(f"/{table}/streams/job/append?{query}", lines, "application/jsonl")
            if checkpoint:
                ask(f"/{table}/checkpoint")

    def shards() -> list[dict[str, Any]]:
        return cluster.call({"op": "status"})["nodes"][0]["shards"]

    def refuse_uploads(matches: Callable[[str], bool]) -> None:
        cluster.proxy.mischief = lambda request: (
            500 if request.method == "PUT" and "/tables/" in request.path and matches(request.path) else None
        )

    url = cluster.urls[0]
    cluster.env["TIDEWATER_STORE"] = STORE
    start_node(cluster, "--merge-age=1s", "--merges-per-version=100")
    for table in TABLES:
        ask("", json.dumps({"table": table, "columns": "id long, note string"}))
    handles = {table: ask(f"/{table}/streams/job/open")["handle"] for table in TABLES}
    append(CHECKPOINTED_FIRST, checkpoint=True)

    cluster.call({"op": "split_shard", "position": 0, "shard": "000"})
    command(cluster, "bucket", "add", "s3://lake/added", "--yes")
    wait_until(lambda: "go to 3 buckets" in cluster.log(), "the node to use the added bucket")
    append(CHECKPOINTED_AFTER_ADDING, checkpoint=True)

    # Each table is due for a version at a moment of its own, which may come at any time.
    refuse_uploads(lambda path: not path.endswith(".parquet"))
    append(MERGED_WITHOUT_A_VERSION, checkpoint=False)
    wait_until(lambda: not any(shard["unmerged_bytes"] for shard in shards()), "the merges")
    refuse_uploads(lambda _: True)
    append(UNMERGED, checkpoint=False)
    cluster.kill_nodes()


def save(folder: Path, write: Callable[[FrailCluster], None], launcher: str = LAUNCHER) -> None:
    with TemporaryDirectory() as scratch:
        cluster = FrailCluster(Path(scratch), on_minio=False)
        cluster.launcher = launcher
        try:
            cluster.start()
            write(cluster)
            download(folder, cluster)
        finally:
            cluster.stop()


if __name__ == "__main__":
    target = Path(sys.argv[1])
    writers = {"spread": write_spread, "mended": write_mended, "hashed": write_hashed}
    save(target, writers[target.name.partition("-")[0]], *sys.argv[2:])
