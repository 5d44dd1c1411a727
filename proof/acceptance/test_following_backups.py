"""`backup --follow`, as a process beside a real cluster."""

import json
import queue
import re
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from frail import FrailCluster, StoreRequest, behave
from harness import PATIENCE_S, ROOT, wait_until
from repairs import TABLE, Writer, create, notes, stop_nodes
from test_backup import NEW, VAULT, connect, keys, objects, on_key, refusal, serve, wind_back

FOLLOW = ("backup", "--to", VAULT, "--follow", "--every", "200ms")


class Follower:
    def __init__(self, process: subprocess.Popen):
        self.process = process
        self._steps: queue.Queue[dict[str, Any]] = queue.Queue()
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self) -> None:
        assert self.process.stdout is not None
        for line in self.process.stdout:
            self._steps.put(json.loads(line))

    def catch_up(self, with_a_run: bool = False) -> None:
        now = time.time() * 1000
        while self._steps.get(timeout=PATIENCE_S)["as_of_millis"] <= now:
            pass
        while with_a_run and "run" not in self._steps.get(timeout=PATIENCE_S):
            pass


@contextmanager
def following(frail: FrailCluster, *flags: str) -> Iterator[Follower]:
    """It is killed at the end."""
    process = frail.spawn(*FOLLOW, "--json", *flags, stdout=subprocess.PIPE)
    try:
        yield Follower(process)
    finally:
        process.kill()
        process.wait()


def test_a_lost_cluster_comes_back_with_what_the_follower_had_reached(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail, "--tablets", "2")
    writer = Writer(frail)
    writer.append("before")
    with following(frail) as follower:
        follower.catch_up()
        writer.append("merged")
        frail.run("checkpoint", TABLE)
        follower.catch_up()
    with following(frail, "--run-every", "1s") as follower:
        writer.append("in a run")
        follower.catch_up(with_a_run=True)
    with following(frail) as follower:
        frail.kill_nodes()
        frail.start_nodes()
        writer.append("in a change")
        with connect(frail) as client:
            client.create_table("late.table", "note string")
            with client.transaction("late.table", "job") as transaction:
                transaction.append([{"note": "committed"}])
                transaction.commit(cursor="7")
        follower.catch_up()
    frail.kill_nodes()

    frail.run("restore", "--from", VAULT, "--store", NEW)

    serve(frail, NEW)
    assert notes(frail) == ["before", "in a change", "in a run", "merged"]
    assert notes(frail, "late.table") == ["committed"]
    assert Writer(frail).offset == 4


def test_a_table_that_lived_between_two_runs_can_be_brought_back(frail: FrailCluster) -> None:
    frail.start_nodes()
    one = ("restore", "--from", VAULT, "--table", TABLE, "--as")
    with following(frail) as follower:
        follower.catch_up()
        for note in ("first", "second"):
            create(frail)
            Writer(frail).append(note)
            follower.catch_up()
            frail.run("table", "drop", TABLE, "--yes")
        follower.catch_up()
        frail.run(*one, "back.second")
    with following(frail, "--run-every", "0s") as follower:
        follower.catch_up(with_a_run=True)
    frail.run("backup", "--to", VAULT)
    frail.run(*one, "back.first", "--dropped", "2")

    assert [notes(frail, f"back.{note}") for note in ("first", "second")] == [["first"], ["second"]]


def test_the_lag_grows_while_the_backups_store_is_down(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    is_back = threading.Event()

    def stall(request: StoreRequest) -> None:
        if "vault" in request.path:
            is_back.wait()

    def metrics() -> dict[str, str]:
        page = urllib.request.urlopen(f"http://{address}/metrics", timeout=PATIENCE_S).read().decode()
        return dict(re.findall(r"(?m)^(\w+) (.*)$", page))

    def lag() -> float:
        return float(metrics()["tidewater_backup_lag_seconds"])

    with following(frail, "--metrics", address) as follower:
        follower.catch_up()
        alerts = (ROOT / "packaging/alerts.yml").read_text().partition("name: tidewater-backup")[2]
        assert set() < set(re.findall(r"tidewater_\w+", alerts)) <= metrics().keys()
        frail.proxy.mischief = stall
        try:
            wait_until(lambda: lag() > 3, "the lag to grow")
        finally:
            frail.proxy.mischief = behave
            is_back.set()
        wait_until(lambda: lag() < 3, "the lag to fall")

        frail.run("backup", "--to", VAULT)
        assert follower.process.wait(PATIENCE_S) == 75


def test_a_lost_change_is_reported_and_the_earlier_ones_still_count(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    writer = Writer(frail)
    with following(frail) as follower:
        follower.catch_up()
        writer.append("kept")
        follower.catch_up()
        kept = keys(frail, "vault/changes/")
        for note in ("lost", "after the loss"):
            writer.append(note)
            follower.catch_up()
    on_key(frail, "DELETE", keys(frail, "vault/changes/")[len(kept)])

    refused = frail.run("restore", "--from", VAULT, "--store", NEW, expect=1)
    assert b"is left out" in refused.stdout + refused.stderr
    assert frail.json("restore", "--from", VAULT, "--store", NEW, "--yes")["rows"] == 1

    with following(frail) as follower:
        follower.catch_up()
    assert frail.json("restore", "--from", VAULT, "--store", f"{NEW}-2")["rows"] == 3


def test_a_cluster_that_was_wound_back_does_not_replace_what_the_follower_had(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    frail.run("backup", "--to", VAULT)
    stop_nodes(frail)
    earlier = objects(frail, "frail/")
    frail.start_nodes()
    with following(frail) as follower:
        Writer(frail).append("only in a change")
        follower.catch_up()
    stop_nodes(frail)
    wind_back(frail, "frail/", earlier)

    assert "wound back" in refusal(frail, *FOLLOW)
    assert "wound back" in refusal(frail, "backup", "--to", VAULT)
    assert frail.json("restore", "--from", VAULT, "--store", NEW)["rows"] == 1


def test_flags_that_need_follow_are_refused_without_it(frail: FrailCluster) -> None:
    assert b"need --follow" in frail.run("backup", "--to", VAULT, "--every", "1s", expect=2).stderr
    assert b"--metrics takes" in frail.run(*FOLLOW, "--metrics", "7401", expect=2).stderr
