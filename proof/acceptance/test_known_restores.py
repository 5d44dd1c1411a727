"""What is still wrong after a loss or a restore."""

import pytest

from frail import FrailCluster
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete, post, put_back, stop_nodes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K2: nothing shows a loss since the last heartbeat")
def test_a_log_that_loses_its_end_as_every_node_dies_is_not_served_short(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    log = f"^shards/{create(frail)[0]}/log/"
    writer = Writer(frail)
    writer.append("kept")
    kept, heartbeats = set(frail.keys(log)), copy(frail, "nodes/")
    writer.append("lost")
    frail.kill_nodes()
    delete(frail, set(frail.keys(log)) - kept)
    # As if no heartbeat had been due since.
    for key, heartbeat in heartbeats.items():
        frail.on_object("PUT", key, heartbeat)

    assert frail.json("accept-loss", "--dry-run").get("tables") == [TABLE]


def commit(writer: Writer, note: str) -> int:
    """Gives the id of the snapshot that adds the row."""
    writer.append(note)
    return post(writer.cluster, f"{TABLE}/checkpoint")["snapshot_id"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a snapshot's id follows from its sequence number")
def test_a_followers_position_names_no_other_rows_after_a_restore(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    commit(Writer(frail), "kept")
    stop_nodes(frail)
    backup = copy(frail)
    frail.start_nodes()
    position = commit(Writer(frail), "lost")
    stop_nodes(frail)
    put_back(frail, backup)
    frail.run("accept-loss", "--restored", "--yes")
    frail.start_nodes()

    assert commit(Writer(frail), "new") != position


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a missing history segment ends a table's check")
def test_verify_names_a_missing_data_file_beside_a_missing_history_segment(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    writer = Writer(frail)
    for row in range(20):
        commit(writer, str(row))
    stop_nodes(frail)
    data = frail.keys("^objects/tables/.*-d0-")[-1]
    delete(frail, [data, frail.keys(r"\.history\.json$")[-1]])

    report = frail.run("verify", expect=1)

    assert data.encode() in report.stdout + report.stderr
