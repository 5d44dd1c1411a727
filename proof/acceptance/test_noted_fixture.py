"""Every release restores and continues a backup in which release 0.4 kept a dropped table."""

import pytest

from features_fixture import LIFETIME
from frail import FrailCluster
from harness import ROOT
from noted_fixture import BACKUP, DROPPED, OUTPUT
from repairs import Writer, notes
from spread_fixture import upload
from test_backup import NEW, on_key, refusal, serve

LAST_RUN = "3"
NOTES = f"vault/index/{LAST_RUN}-notes"
BACK_UP = ("backup", "--to", BACKUP, f"--keep-dropped={LIFETIME.days}d")


@pytest.fixture(autouse=True)
def stored(frail: FrailCluster) -> None:
    upload(ROOT / "proof/fixtures/noted-4", frail)
    del frail.urls[1:]
    frail.env["TIDEWATER_URL"] = frail.urls[0]


def test_its_last_run_and_its_dropped_table_outlast_the_next_run(frail: FrailCluster) -> None:
    frail.start_nodes()
    frail.run("restore", "--from", BACKUP, "--table", DROPPED, "--as", "back.before")
    Writer(frail).append("after the upgrade")

    frail.run(*BACK_UP)

    frail.run("restore", "--from", BACKUP, "--table", DROPPED, "--as", "back.after")
    assert notes(frail, "back.before") == notes(frail, "back.after") == ["merged", "unmerged"]
    frail.kill_nodes()
    restored = frail.json("restore", "--from", BACKUP, "--run", LAST_RUN, "--store", NEW)
    assert (restored["tables"], restored.get("cursors_ahead", [])) == (2, [])
    serve(frail, NEW)
    assert (notes(frail), notes(frail, OUTPUT)) == (["early", "late"], ["result"])


def test_without_its_notes_it_is_restored_but_does_not_give_up_the_dropped_table(frail: FrailCluster) -> None:
    content = on_key(frail, "GET", NOTES)
    frail.start_nodes()

    on_key(frail, "DELETE", NOTES)

    restored = frail.json("restore", "--from", BACKUP, "--store", NEW)
    assert (restored["tables"], restored["rows"], restored.get("cursors_ahead", [])) == (2, 3, [])
    for which in ((), ("--dropped", "1")):
        assert NOTES in refusal(frail, "restore", "--from", BACKUP, "--table", DROPPED, *which)
    assert "lists dropped tables" in refusal(frail, *BACK_UP)
    on_key(frail, "PUT", NOTES, content)
    frail.run(*BACK_UP)
    frail.run("restore", "--from", BACKUP, "--table", DROPPED)
    assert notes(frail, DROPPED) == ["merged", "unmerged"]
