"""The manual's backup and restore, and what a cluster makes of one that was done wrongly."""

import time
from contextlib import suppress
from pathlib import Path

from frail import FrailCluster
from harness import wait_until
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete, notes, put_back, stop_nodes


def back_up_one_row(cluster: FrailCluster) -> dict[str, bytes]:
    cluster.start_nodes()
    create(cluster)
    Writer(cluster).append("kept")
    stop_nodes(cluster)
    cluster.run("verify")
    return copy(cluster)


def test_a_ticket_from_before_a_restore_never_succeeds(frail: FrailCluster, tmp_path: Path) -> None:
    backup = back_up_one_row(frail)
    ticket = tmp_path / "ticket.json"
    # The second round restores the same backup again, and its ticket is from the first round's restored cluster.
    frail.start_nodes()
    for attempt in range(2):
        Writer(frail).append("lost")
        ticket.write_bytes(frail.run("seal", TABLE).stdout)
        stop_nodes(frail)

        put_back(frail, backup)
        frail.run("accept-loss", "--restored", "--yes")
        frail.run("verify")

        frail.start_nodes()
        Writer(frail).append(f"new {attempt}")
        assert notes(frail) == ["kept", f"new {attempt}"]
        frail.run("checkpoint", TABLE)
        assert notes(frail) == ["kept", f"new {attempt}"]
        assert frail.count(TABLE, "--base-only") == 2
        assert b"take a new checkpoint" in frail.run("checkpoint", "--resume", ticket, expect=1).stderr


def test_a_torn_copy_is_refused_by_name_and_is_not_healthy(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    files = set(frail.keys("^objects/"))
    Writer(frail).append("torn")
    frail.run("checkpoint", TABLE)
    stop_nodes(frail)
    delete(frail, set(frail.keys("^objects/")) - files)
    torn = copy(frail)

    for flags in ([], ["--restored"]):
        assert f"{TABLE} cannot be read: object " in frail.run("accept-loss", "--yes", *flags, expect=1).stderr.decode()
    assert copy(frail) == torn

    frail.start_nodes("--sweep-interval", "200ms")
    frail.await_status(f"(?s)^degraded.*{TABLE} cannot be read: object objects/")
    frail.run("table", "drop", TABLE, "--yes")
    frail.await_status("^healthy")


def test_an_owner_acknowledges_nothing_into_a_log_that_was_put_back(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    log = f"^shards/{create(frail)[0]}/log/"
    writer = Writer(frail)
    kept = set(frail.keys(log))
    time.sleep(1)  # So that a check once a second has just been made when the log is put back.
    writer.append("lost")
    delete(frail, set(frail.keys(log)) - kept)

    with suppress(TimeoutError):
        assert "code" in writer.attempt("never", patience=3)
    frail.await_status("accept-loss")


def test_trash_that_a_lost_part_filed_deletes_nothing(frail: FrailCluster) -> None:
    settings = (*NO_PACKS, "--retention", "5s", "--sweep-interval", "200ms")
    frail.start_nodes(*settings)
    log = f"^shards/{create(frail)[0]}/log/"
    writer = Writer(frail)
    writer.append("kept")
    frail.run("checkpoint", TABLE)
    wait_until(lambda: frail.keys("^trash/"), "trash")
    kept, trash = set(frail.keys(log)), set(frail.keys("^trash/"))
    writer.append("lost")
    frail.run("checkpoint", TABLE)
    wait_until(lambda: set(frail.keys("^trash/")) - trash, "more trash")
    frail.kill_nodes()
    delete(frail, set(frail.keys(log)) - kept)
    # As if no heartbeat had been due since.
    delete(frail, frail.keys("nodes/"))

    assert frail.json("accept-loss", "--yes")["accepted"]

    assert frail.json("verify")["sound"]
    frail.start_nodes(*settings)
    assert notes(frail) == ["kept"]


def test_a_writer_that_outlives_a_restore_is_fenced_by_the_next_open(frail: FrailCluster) -> None:
    backup = back_up_one_row(frail)
    frail.start_nodes()
    survivor = Writer(frail)
    stop_nodes(frail)
    put_back(frail, backup)

    frail.start_nodes()
    successor = Writer(frail)

    assert survivor.attempt("stale").get("code") == "stream_fenced"
    successor.append("new")
    assert notes(frail) == ["kept", "new"]
    frail.run("stream", "delete", TABLE, "job", "--yes")
