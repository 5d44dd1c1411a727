"""What a restore leaves of the history that it undoes, and what nodes make of a bucket that was wound back in place."""

import json
import re
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest

from frail import FrailCluster, StoreProxy, StoreRequest, behave, position_in
from harness import PATIENCE_S, wait_until
from repairs import (
    NO_PACKS,
    TABLE,
    Writer,
    copy,
    create,
    delete,
    forget_written_positions,
    notes,
    post,
    put_back,
    shards_of,
    signal_nodes,
    stop_nodes,
)
from test_backup import NEW, VAULT, serve
from test_buckets import fill
from test_known_buckets import move_some_to_an_added_bucket

TRASH_LISTS = r"^trash/.*\d$"
OLD = "s3://lake/frail"


def back_up_one_row(cluster: FrailCluster) -> dict[str, bytes]:
    cluster.start_nodes()
    create(cluster)
    Writer(cluster).append("kept")
    stop_nodes(cluster)
    cluster.run("verify")
    return copy(cluster)


def test_no_ticket_or_writer_outlives_a_restore(frail: FrailCluster, tmp_path: Path) -> None:
    frail.start_nodes()
    create(frail)
    Writer(frail).append("kept")
    frail.run("backup", "--to", VAULT)
    ticket = tmp_path / "ticket.json"
    # The second round restores the same backup again, and its ticket is from the first round's restored cluster.
    for attempt in range(2):
        survivor = Writer(frail)
        survivor.append("lost")
        ticket.write_bytes(frail.run("seal", TABLE).stdout)
        as_old_clients_have_it = post(frail, f"{TABLE}/seal")
        as_old_clients_have_it.pop("origin", None)
        stop_nodes(frail)

        frail.run("restore", "--from", VAULT, "--store", f"{NEW}{attempt}")
        frail.run("verify", "--store", f"{NEW}{attempt}")
        serve(frail, f"{NEW}{attempt}")

        Writer(frail).append(f"new {attempt}")
        assert survivor.attempt("stale").get("code") == "no_such_table"
        assert notes(frail) == ["kept", f"new {attempt}"]
        frail.run("checkpoint", TABLE)
        assert notes(frail) == ["kept", f"new {attempt}"]
        assert frail.count(TABLE, "--base-only") == 2
        assert b"no table" in frail.run("checkpoint", "--resume", ticket, expect=1).stderr
        resumed = post(frail, f"{TABLE}/checkpoint", json.dumps(as_old_clients_have_it).encode())
        assert resumed.get("code") == "no_such_table"


def refusal_to_restore(cluster: FrailCluster) -> str:
    report = cluster.run("restore", "--from", OLD, "--store", NEW, expect=1)
    return (report.stdout + report.stderr).decode()


def open_as_a_copy(cluster: FrailCluster) -> None:
    """Starts nodes whose disks have never seen the store."""
    for number in range(len(cluster.urls)):
        shutil.rmtree(cluster.directory / str(number))
    cluster.start_nodes("--sweep-interval", "200ms")


def test_a_torn_copy_is_refused_by_name_and_is_not_healthy(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    files = set(frail.keys("^objects/"))
    Writer(frail).append("torn")
    frail.run("checkpoint", TABLE)
    stop_nodes(frail)
    delete(frail, set(frail.keys("^objects/")) - files)
    torn = copy(frail)

    assert f"{TABLE} cannot be read: object " in frail.run("accept-loss", "--yes", expect=1).stderr.decode()
    assert TABLE in refusal_to_restore(frail)
    assert copy(frail) == torn

    open_as_a_copy(frail)
    frail.await_status(f"(?s)^degraded.*{TABLE} cannot be read: object objects/")
    frail.run("table", "drop", TABLE, "--yes")
    frail.await_status("^healthy")


@pytest.mark.parametrize("kind", [r"\.parquet$", r"(?<!\.list)\.avro$"], ids=["data file", "manifest"])
def test_a_copy_that_lacks_one_file_of_a_base_table_is_refused_and_is_not_healthy(
    frail: FrailCluster, kind: str
) -> None:
    frail.start_nodes()
    create(frail)
    commit(Writer(frail), "kept")
    stop_nodes(frail)
    whole = copy(frail)
    (lacking,) = frail.keys(f"^objects/tables/.*{kind}")
    delete(frail, [lacking])
    torn = copy(frail)
    named = f"{TABLE} cannot be read: object {lacking} is missing"

    assert named in frail.run("accept-loss", "--yes", expect=1).stderr.decode()
    assert lacking in refusal_to_restore(frail)
    assert copy(frail) == torn

    open_as_a_copy(frail)
    frail.await_status(f"(?s)^degraded.*{re.escape(named)}")
    frail.on_object("PUT", lacking, whole[lacking])
    frail.await_status("^healthy")


def test_a_copy_that_stopped_half_way_is_not_restored_until_it_is_finished(frail: FrailCluster) -> None:
    backup = back_up_one_row(frail)
    for first_left_out in ("shards/000/", "shards/002/"):
        half = {key: content for key, content in backup.items() if key < first_left_out}
        put_back(frail, half)

        assert "shard 003" in refusal_to_restore(frail)
        assert copy(frail) == half
    put_back(frail, backup)
    assert "`tidewater restore --from" in frail.run("accept-loss", "--restored", "--yes", expect=1).stderr.decode()
    assert copy(frail) == backup
    assert frail.json("restore", "--from", OLD, "--store", NEW)["rows"] == 1
    assert frail.json("verify", "--store", NEW)["tables"] == 1


def test_no_object_has_the_name_of_a_folder(frail: FrailCluster) -> None:
    """Such a bucket cannot be copied to a disk, and MinIO leaves what is below the object out of listings."""
    keys = {*back_up_one_row(frail), "probes/0"}

    assert not [key for key in keys if any(other.startswith(f"{key}/") for other in keys)]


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
    frail.await_status("wound back.*tidewater restore.*accept-loss")


def test_trash_that_a_lost_part_filed_deletes_nothing(frail: FrailCluster) -> None:
    settings = (*NO_PACKS, "--retention", "5s", "--sweep-interval", "200ms")
    frail.start_nodes(*settings)
    log = f"^shards/{create(frail)[0]}/log/"
    writer = Writer(frail)
    writer.append("kept")
    frail.run("checkpoint", TABLE)
    wait_until(lambda: frail.keys(TRASH_LISTS), "trash")
    kept = set(frail.keys(log))
    writer.append("lost")
    frail.run("checkpoint", TABLE)

    def is_late(trash_list: str) -> bool:
        """Its name ends with the position at which it was filed."""
        return int(trash_list.rpartition("-")[2]) > position_in(max(kept))

    wait_until(lambda: any(map(is_late, frail.keys(TRASH_LISTS))), "more trash")
    frail.kill_nodes()
    late = {key: content for key, content in copy(frail, TRASH_LISTS).items() if is_late(key)}
    delete(frail, set(frail.keys(log)) - kept)
    # As if no heartbeat had been due since.
    delete(frail, frail.keys("nodes/"))

    assert frail.json("accept-loss", "--yes")["accepted"]

    assert frail.json("verify")["sound"]
    # As if their owner had been paused while it sent them.
    for key, content in late.items():
        frail.on_object("PUT", key, content)
    assert frail.json("verify")["sound"]
    frail.start_nodes(*settings)
    wait_until(lambda: not late.keys() & frail.keys(TRASH_LISTS), "the lists to fall due")
    assert notes(frail) == ["kept"]


def test_a_deletion_that_a_paused_node_had_sent_stops_accept_loss_and_misses_a_restore(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS, "--retention", "5s", "--sweep-interval", "200ms")
    log = f"^shards/{create(frail)[0]}/log/"
    writer = Writer(frail)
    writer.append("kept")
    metadata = post(frail, f"{TABLE}/checkpoint")["metadata_location"].partition("/frail/")[2]
    kept = set(frail.keys(log))
    sent: list[StoreRequest] = []

    def keep_its_deletion(request: StoreRequest) -> int | None:
        if request.method not in ("DELETE", "POST") or metadata.encode() not in request.path.encode() + request.body:
            return None
        sent.append(request)
        return 503

    frail.proxy.mischief = keep_its_deletion
    commit(writer, "lost")
    wait_until(lambda: sent, "the deletion")
    signal_nodes(frail, signal.SIGSTOP)
    delete(frail, set(frail.keys(log)) - kept)

    assert b"cannot be called back" in frail.run("accept-loss", "--yes", expect=1).stderr
    frail.run("restore", "--from", OLD, "--store", NEW, "--yes")
    frail.proxy.ask_store(sent[0])

    assert metadata not in frail.keys("^objects/")
    frail.kill_nodes()
    serve(frail, NEW)
    assert notes(frail) == ["kept"]


def test_a_writer_of_a_history_that_was_undone_unnoticed_is_fenced_by_the_next_open(frail: FrailCluster) -> None:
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


def commit(writer: Writer, note: str) -> int:
    """Gives the id of the snapshot that adds the row."""
    writer.append(note)
    return post(writer.cluster, f"{TABLE}/checkpoint")["snapshot_id"]


def test_a_followers_position_names_no_other_rows_in_a_bucket_that_was_wound_back(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    commit(Writer(frail), "kept")
    stop_nodes(frail)
    backup = copy(frail)
    frail.start_nodes()
    position = commit(Writer(frail), "lost")
    stop_nodes(frail)
    put_back(frail, backup)
    frail.start_nodes()

    assert commit(Writer(frail), "new") != position


def test_verify_names_a_missing_data_file_beside_a_missing_history_segment(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    writer = Writer(frail)
    segments: list[str] = []
    while not segments:
        writer.append("row")
        location = post(frail, f"{TABLE}/checkpoint")["metadata_location"]
        metadata = frail.on_object("GET", location[location.index("objects/") :]).decode()
        segments = re.findall(r"objects/[^\",]*\.history\.json", metadata)
    stop_nodes(frail)
    data = frail.keys("^objects/tables/.*-d0-")[-1]
    delete(frail, [data, segments[-1]])

    report = frail.run("verify", expect=1)

    assert data.encode() in report.stdout + report.stderr


def test_only_the_tickets_that_were_undone_unnoticed_are_refused(frail: FrailCluster, tmp_path: Path) -> None:
    kept, undone = tmp_path / "kept.json", tmp_path / "undone.json"

    def seal(ticket: Path) -> bool:
        """A node that has just started gives no origin until it knows its peers' release."""
        ticket.write_bytes(frail.run("seal", TABLE).stdout)
        return '"origin"' in ticket.read_text()

    frail.start_nodes()
    create(frail)
    Writer(frail).append("kept")
    wait_until(lambda: seal(kept), "a ticket")
    stop_nodes(frail)
    backup = copy(frail)
    frail.start_nodes()
    Writer(frail).append("lost")
    wait_until(lambda: seal(undone), "a ticket")
    stop_nodes(frail)
    put_back(frail, backup)

    frail.start_nodes()
    Writer(frail).append("new")
    frail.run("checkpoint", TABLE)

    assert b"take a new checkpoint" in frail.run("checkpoint", "--resume", undone, expect=1).stderr
    assert post(frail, f"{TABLE}/checkpoint", undone.read_bytes()).get("code") == "bad_ticket"
    frail.run("checkpoint", "--resume", kept)


def test_verify_names_the_lost_record_of_an_added_bucket(frail: FrailCluster):
    fill(frail)
    move_some_to_an_added_bucket(frail)
    frail.kill_nodes()
    frail.on_object("DELETE", "buckets/1")

    verify = frail.spawn("verify", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    assert b"buckets/1" in verify.communicate(timeout=PATIENCE_S)[0]


def test_the_status_of_a_damaged_table_names_its_own_file(frail: FrailCluster) -> None:
    frail.start_nodes()
    by_shard: dict[str, list[str]] = {}
    while all(len(tables) < 2 for tables in by_shard.values()):
        table = f"kept.t{len(by_shard)}"
        by_shard.setdefault(create(frail, table=table)[0], []).append(table)
    files = {}
    for table in max(by_shard.values(), key=len):
        location = post(frail, f"{table}/checkpoint")["metadata_location"]
        files[table] = location[location.index("objects/") :]
    stop_nodes(frail)
    delete(frail, list(files.values()))

    frail.start_nodes()

    for table, file in files.items():
        frail.await_status(re.escape(file), table)
        assert [each for each in files.values() if each in frail.status(table)] == [file]


def back_up_as_if_short(cluster: FrailCluster) -> dict[str, bytes]:
    """What a cluster is left with if its table's log loses all that follows, and only a mark shows that there was more."""
    backup = back_up_one_row(cluster)
    shard = cluster.json("manifest", TABLE, "--store", OLD)["tablets"][0]["shard"]
    end = max(position_in(key) for key in backup if key.startswith(f"shards/{shard}/log/"))
    return {**backup, f"shards/{shard}/marks/{shard}/{end + 1:012}": b""}


def test_a_snapshot_from_before_a_loss_hides_nothing_however_far_its_log_had_come(frail: FrailCluster) -> None:
    """An earlier acceptance of the same loss is the quick way for a log to come a million positions further."""
    backup = back_up_as_if_short(frail)
    put_back(frail, backup)
    frail.run("accept-loss", "--yes")
    frail.start_nodes("--pack-interval", "100ms")
    snapshots = f"^shards/{shards_of(frail)[0]}/snapshots/"
    writer = Writer(frail)
    for _ in range(50):
        writer.append("undone")
    reached = max(frail.keys(snapshots.replace("snapshots", "log"))).replace("log", "snapshots")

    def has_a_later_snapshot() -> bool:
        writer.append("undone")
        return max(frail.keys(snapshots)) > reached

    wait_until(has_a_later_snapshot, "a later snapshot")
    frail.kill_nodes()
    late = copy(frail, snapshots)
    put_back(frail, backup)
    frail.run("accept-loss", "--yes")
    frail.start_nodes(*NO_PACKS)
    Writer(frail).append("new")
    stop_nodes(frail)

    # As if their owner had been paused while it sent them.
    for key in late.keys() - frail.keys(snapshots):
        frail.on_object("PUT", key, late[key])

    frail.start_nodes()
    assert notes(frail) == ["kept", "new"]


def pause(cluster: FrailCluster) -> None:
    cluster.proxy.mischief = lambda _: 503  # For what the nodes had sent by then.
    signal_nodes(cluster, signal.SIGSTOP)
    cluster.proxy.finish_relaying()


def accept_under_paused_nodes(cluster: FrailCluster, backup: dict[str, bytes]) -> None:
    while copy(cluster) != backup:
        put_back(cluster, backup)
    cluster.run("accept-loss", "--yes", "--endpoint", f"http://127.0.0.1:{cluster.proxy.store_port}")


def wake_and_expect_the_backup(cluster: FrailCluster) -> None:
    cluster.proxy.mischief = behave
    signal_nodes(cluster, signal.SIGCONT)

    wait_until(lambda: "handle" in post(cluster, f"{TABLE}/streams/job/open"), "the shard to be served")
    Writer(cluster).append("new")
    assert notes(cluster) == ["kept", "new"]
    stop_nodes(cluster)
    assert cluster.json("accept-loss", "--dry-run") == {"accepted": []}
    forget_written_positions(cluster)  # A node may have woken to note one of the undone history.
    cluster.start_nodes()
    assert notes(cluster) == ["kept", "new"]


@pytest.mark.parametrize("snapshots_land", [False, True])
def test_woken_nodes_forget_a_split_that_a_loss_undid(frail: FrailCluster, snapshots_land: bool) -> None:
    backup = back_up_as_if_short(frail)
    frail.start_nodes(*NO_PACKS)
    (parent,) = shards_of(frail)
    frail.run("shard", "split", parent, "--yes")
    Writer(frail).append("undone")
    pause(frail)
    late = copy(frail, f"^shards/{parent}[ab]/snapshots/") if snapshots_land else {}
    accept_under_paused_nodes(frail, backup)
    for key, content in late.items():
        frail.on_object("PUT", key, content)

    wake_and_expect_the_backup(frail)


def pause_while_taking_children(cluster: FrailCluster, folder: str) -> str:
    """At each child's first snapshot or at its claim, and so after it was replayed and checked. Gives the parent."""
    cluster.start_nodes(*NO_PACKS)
    (parent,) = shards_of(cluster)
    Writer(cluster).append("undone")
    refused: set[str] = set()

    def refuse_the_children(request: StoreRequest) -> int | None:
        if request.method == "PUT" and (child := re.search(f"/shards/({parent}[ab])/{folder}/", request.path)):
            refused.add(child[1])
            return 503
        return None

    cluster.proxy.mischief = refuse_the_children
    cluster.run("shard", "split", parent, "--yes")
    wait_until(lambda: len(refused) == 2, "both children to be written to")
    pause(cluster)
    return parent


@pytest.mark.parametrize("folder", ["snapshots", "log"])
def test_a_node_that_was_paused_while_taking_a_child_does_not_serve_it_after_a_loss(
    frail: FrailCluster, folder: str
) -> None:
    backup = back_up_as_if_short(frail)
    pause_while_taking_children(frail, folder)
    accept_under_paused_nodes(frail, backup)

    wake_and_expect_the_backup(frail)


def kill_accept_loss_at(cluster: FrailCluster, folder: str) -> None:
    """Before it stores anything in a folder of that name."""
    gate, reached = StoreProxy(cluster.proxy.store_port), threading.Event()

    def refuse(request: StoreRequest) -> int | None:
        if request.method != "PUT" or f"/{folder}/" not in request.path:
            return None
        reached.set()
        return 503

    gate.mischief = refuse
    command = cluster.spawn("accept-loss", "--yes", "--endpoint", f"http://127.0.0.1:{gate.server_port}")
    try:
        assert reached.wait(PATIENCE_S)
    finally:
        command.kill()
        command.wait()
        gate.shutdown()
        gate.server_close()


def wake_and_expect_no_owner(cluster: FrailCluster, shards: str) -> None:
    before = len(cluster.log())
    cluster.proxy.mischief = behave
    signal_nodes(cluster, signal.SIGCONT)

    verdict = f"serving shard {shards} |shard {shards} does not exist|take shard {shards}: .*accept-loss"
    wait_until(lambda: re.search(verdict, cluster.log()[before:]), "a takeover to end")
    cluster.kill_nodes()
    assert not re.search(f"serving shard {shards} ", cluster.log()[before:])


@pytest.mark.parametrize("killed_at", [None, "snapshots", "marks"])
def test_a_node_that_wakes_before_accept_loss_has_ended_does_not_serve_an_undone_child(
    frail: FrailCluster, killed_at: str | None
) -> None:
    backup = back_up_as_if_short(frail)
    parent = pause_while_taking_children(frail, "snapshots")
    while copy(frail) != backup:
        put_back(frail, backup)
    if killed_at:
        kill_accept_loss_at(frail, killed_at)

    wake_and_expect_no_owner(frail, f"{parent}[ab]")
    forget_written_positions(frail)

    frail.run("accept-loss", "--yes")
    frail.run("verify")
    frail.start_nodes()
    Writer(frail).append("new")
    # The snapshots that the node has stored prove the split, and hold its rows, unless the parent has carried on without it.
    if killed_at == "marks":
        assert (shards_of(frail), notes(frail)) == ([parent], ["kept", "new"])
    else:
        assert (shards_of(frail)[0][:-1], notes(frail)) == (parent, ["kept", "new", "undone"])


def test_a_node_that_was_paused_at_its_claim_does_not_serve_a_log_that_was_put_back(frail: FrailCluster) -> None:
    backup = back_up_one_row(frail)
    frail.start_nodes(*NO_PACKS)
    (shard,) = shards_of(frail)
    Writer(frail).append("undone")
    frail.kill_nodes()
    claiming = threading.Event()

    def refuse_the_claim(request: StoreRequest) -> int | None:
        if request.method != "PUT" or not re.search(f"/shards/{shard}/log/0*[1-9]", request.path):
            return None
        claiming.set()
        return 503

    frail.proxy.mischief = refuse_the_claim
    frail.launch_nodes(*NO_PACKS)
    assert claiming.wait(PATIENCE_S)
    pause(frail)
    while copy(frail) != backup:
        put_back(frail, backup)

    wake_and_expect_no_owner(frail, shard)


def test_a_ticket_without_its_origin_is_refused_by_a_bucket_that_was_wound_back_unnoticed(frail: FrailCluster) -> None:
    backup = back_up_one_row(frail)
    frail.start_nodes()
    Writer(frail).append("lost")
    ticket = post(frail, f"{TABLE}/seal")
    ticket.pop("origin", None)
    stop_nodes(frail)
    put_back(frail, backup)
    frail.start_nodes()
    Writer(frail).append("new")
    post(frail, f"{TABLE}/checkpoint")

    reply = post(frail, f"{TABLE}/checkpoint", json.dumps(ticket).encode())

    assert reply["code"] == "bad_ticket"
