"""The fixture of a backup whose last run has notes: the object in which release 0.4 listed dropped tables and superseded entries.

`python noted_fixture.py FOLDER LAUNCHER` writes it, with the launcher of 0.4. No other release writes notes.
"""

import sys
import threading
from pathlib import Path

from frail import FrailCluster, StoreRequest
from harness import NO_MERGES_BY_AGE
from repairs import NO_PACKS, TABLE, Writer, post
from spread_fixture import command, save, start_node

BACKUP = "s3://lake/vault"
DROPPED, OUTPUT = "kept.dropped", "kept.output"


def write_noted(cluster: FrailCluster) -> None:
    """The second run misses a table that the first had, and must read a job's input again."""
    start_node(cluster, f"--merge-age={NO_MERGES_BY_AGE}", *NO_PACKS)
    del cluster.urls[1:]
    cluster.env["TIDEWATER_URL"] = cluster.urls[0]
    command(cluster, "table", "create", DROPPED, "--columns", "note string")
    doomed = Writer(cluster, table=DROPPED)
    doomed.append("merged")
    post(cluster, f"{DROPPED}/checkpoint")
    doomed.append("unmerged")
    command(cluster, "backup", "--to", BACKUP)

    command(cluster, "table", "drop", DROPPED, "--yes")
    command(cluster, "table", "create", TABLE, "--columns", "note string")
    # A run reads the tables that have several tablets last.
    command(cluster, "table", "create", OUTPUT, "--columns", "note string", "--tablets", "2")
    writer = Writer(cluster)
    writer.append("early")
    first = threading.Lock()

    def run_the_job_once_its_input_has_been_read(request: StoreRequest) -> None:
        if request.method == "PUT" and "/logged/" in request.path and first.acquire(blocking=False):
            writer.append("late")
            position = post(cluster, f"{TABLE}/checkpoint")["position"]
            handle = post(cluster, f"{OUTPUT}/transactions/job/open")["handle"]
            post(cluster, f"{OUTPUT}/transactions/job/commit?handle={handle}&cursor={position}", b'{"note": "result"}')
            done.set()
        elif first.locked() and request.method == "PUT" and "/vault/" in request.path:
            done.wait()

    done = threading.Event()
    cluster.proxy.mischief = run_the_job_once_its_input_has_been_read
    command(cluster, "backup", "--to", BACKUP)
    cluster.kill_nodes()


if __name__ == "__main__":
    save(Path(sys.argv[1]), write_noted, sys.argv[2])
