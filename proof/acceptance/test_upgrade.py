"""The upgrade from release 0.2 stops every node once. No way of going about it loses a row."""

import json
import signal
import subprocess
import threading
import urllib.request
from pathlib import Path

import pytest

from frail import FrailCluster, StoreRequest, behave
from harness import CLEAN_ENV, LAUNCHER, PATIENCE_S, wait_until
from releases import FORMAT_2, release
from repairs import TABLE, Writer, copy, post, stop_nodes
from steady_load import steady_load
from test_buckets import TWO


@pytest.fixture
def old(frail: FrailCluster) -> Path:
    """The cluster's nodes are of release 0.2, until the test sets another launcher."""
    frail.launcher = str(release(FORMAT_2) / "tidewater")
    return release(FORMAT_2)


def note_versions(frail: FrailCluster) -> set[int]:
    """The format versions that are written from now on, apart from a starting node's offers of what is there already."""
    versions: set[int] = set()

    def note(request: StoreRequest) -> None:
        if not (request.uploads("/cluster") and "if-none-match" in request.headers):
            versions.add(request.stored_version())

    frail.proxy.mischief = note
    return versions


def test_the_steps_for_a_rolling_upgrade_end_in_advice_that_leads_through_this_one(
    frail: FrailCluster, old: Path
) -> None:
    frail.env["TIDEWATER_STORE"] = TWO
    frail.start_nodes()
    with steady_load(frail, old) as load:
        versions = note_versions(frail)
        frail.stop_node(0)
        frail.launcher = LAUNCHER
        frail.nodes[0] = frail.launch_node(0)

        assert frail.nodes[0].wait(PATIENCE_S) == 1
        assert f"cannot join the nodes of an earlier one at {frail.urls[1]}, and has changed nothing" in frail.log()
        assert "stop every old node, and then start the new ones" in frail.log()
        load.await_progress()
        assert max(versions) == 2

        frail.proxy.mischief = behave
        frail.stop_node(1)
        frail.start_nodes()
        load.await_progress()

        frail.stop_node(1)
        frail.launcher = str(old / "tidewater")
        frail.nodes[1] = frail.launch_node(1)
        assert frail.nodes[1].wait(PATIENCE_S) == 1
        assert "has format version 3, and this release reads versions 1 to 2" in frail.log()

    frail.kill_nodes()
    assert frail.json("verify")["sound"]


def test_a_bucket_that_is_down_puts_the_upgrade_off_and_old_nodes_can_carry_on(frail: FrailCluster, old: Path) -> None:
    frail.env["TIDEWATER_STORE"] = TWO
    frail.start_nodes()
    frail.run("table", "create", TABLE, "--columns", "note string")
    Writer(frail).append("kept")
    stop_nodes(frail)
    frail.proxy.mischief = lambda request: 500 if "frail" in request.path else None

    frail.launcher = LAUNCHER
    frail.nodes[0] = frail.launch_node(0)

    assert frail.nodes[0].wait(PATIENCE_S) == 1
    assert "the upgrade to format 3 needs every bucket" in frail.log()
    frail.proxy.mischief = behave
    frail.launcher = str(old / "tidewater")
    frail.start_nodes()
    # Clients are upgraded after nodes, so it is release 0.2's that reads.
    scan = [frail.launcher, "scan", TABLE, "--format", "jsonl"]
    rows = subprocess.check_output(scan, env={**CLEAN_ENV, **frail.env}, timeout=PATIENCE_S)
    assert [json.loads(row) for row in rows.splitlines()] == [{"note": "kept"}]


@pytest.mark.usefixtures("old")
def test_an_old_node_that_wakes_acknowledges_commits_and_deletes_nothing(frail: FrailCluster) -> None:
    tables = [f"kept.t{number}" for number in range(12)]
    hasty = ["--retention=2s", "--pack-interval=200ms", "--pack-retention=200ms", "--sweep-interval=200ms"]
    frail.env["AWS_ACCESS_KEY_ID"] = "old-node"
    frail.nodes = [frail.launch_node(0, *hasty, "--failure-timeout=120ms")]
    woken, new_url = frail.nodes[0], frail.urls.pop()
    wait_until(lambda: "Listening at" in frail.log(), "the old node")
    frail.call({"op": "split_shard", "position": 0, "shard": "000"})
    for table in tables:
        create = json.dumps({"table": table, "columns": "note string"}).encode()
        urllib.request.urlopen(f"{frail.urls[0]}/v1/tables", create, PATIENCE_S)
    writers = [Writer(frail, table=table) for table in tables]
    for writer, table in zip(writers, tables, strict=True):
        writer.append("checkpointed")
        post(frail, f"{table}/checkpoint")
        writer.append("logged")
    woken.send_signal(signal.SIGSTOP)

    # The new node upgrades the cluster, and none of its own claims is stored.
    upgraded, deleted = threading.Event(), []

    def keep_the_new_node_from_claiming(request: StoreRequest) -> int | None:
        if "old-node" in request.headers["authorization"]:
            if request.method in ("DELETE", "POST"):
                deleted.append(request.path + request.body.decode())
            return None
        if request.method == "PUT" and "/nodes/v3/" in request.path:
            upgraded.set()
        return 500 if upgraded.is_set() and request.method == "PUT" and "/log/" in request.path else None

    frail.proxy.mischief = keep_the_new_node_from_claiming
    frail.env["AWS_ACCESS_KEY_ID"], frail.launcher = "new-node", LAUNCHER
    frail.urls.append(new_url)
    frail.nodes.append(frail.launch_node(1))
    assert upgraded.wait(PATIENCE_S), frail.log()
    logs = copy(frail, "/log/")

    woken.send_signal(signal.SIGCONT)
    for writer, table in zip(writers, tables, strict=True):
        assert "code" in writer.attempt("from the dead")
        assert "code" in post(frail, f"{table}/checkpoint")
    # It takes the new node for dead, and in time deletes what it takes for that node's heartbeat.
    wait_until(lambda: any("/nodes/" in request for request in deleted), "the old node to forget the new one")

    assert not any("/nodes/v3/" in request for request in deleted)
    assert copy(frail, "/log/").items() <= logs.items()
    frail.proxy.mischief = behave
    frail.urls.pop(0)
    frail.env["TIDEWATER_URL"] = new_url
    for writer, table in zip(writers, tables, strict=True):
        writer.append("upgraded")
        rows = frail.read_receipt(post(frail, f"{table}/checkpoint"))["note"].to_pylist()
        assert sorted(rows) == ["checkpointed", "logged", "upgraded"]
    frail.kill_nodes()
    assert frail.json("verify")["sound"]
