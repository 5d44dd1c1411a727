"""Repeats that are not recognised, and a race that a new client loses on an old node."""

from contextlib import suppress
from typing import Any

import pytest
import tidewater
from tidewater._net._router import Router

from frail import FrailCluster
from harness import LAUNCHER, wait_until
from known import known, the_fault
from releases import FORMAT_3, release
from repairs import TABLE, create, post, stop_nodes
from test_backup import connect


@known("only level 4 counts a commit's last rows of nulls")
def test_a_commit_that_ends_in_nulls_is_confirmed_after_the_level_rises(frail: FrailCluster) -> None:
    frail.launcher = str(release(FORMAT_3) / "tidewater")
    del frail.urls[1]
    frail.start_nodes()
    create(frail)
    handle = post(frail, f"{TABLE}/transactions/job/open")["handle"]
    commit = f"{TABLE}/transactions/job/commit?handle={handle}", b'{"note": "a"}\n{"note": null}\n'
    assert "code" not in post(frail, *commit)
    stop_nodes(frail)
    frail.launcher = LAUNCHER
    frail.start_nodes("--failure-timeout=500ms")
    wait_until(lambda: "now at level 4" in frail.log(), "the next level")

    again = post(frail, *commit)
    with the_fault():
        assert "code" not in again


@known("a node of 0.3 refuses a change after any other, and the client no longer tries again")
def test_a_change_of_one_rule_outlasts_a_change_of_another_on_an_old_node(
    frail: FrailCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    frail.launcher = str(release(FORMAT_3) / "tidewater")
    frail.start_nodes()
    create(frail)
    send = Router.call

    def let_a_rival_go_first(router: Router, call: dict[str, Any], *more: Any) -> Any:
        if call["op"] == "change_table":
            monkeypatch.undo()
            rival.allow_replace(TABLE)
        return send(router, call, *more)

    with connect(frail) as client, connect(frail) as rival:
        monkeypatch.setattr(Router, "call", let_a_rival_go_first)
        with suppress(tidewater.TidewaterError):
            client.gain_columns(TABLE)
        table = client.describe_table(TABLE)

    with the_fault():
        assert table.gains_columns
