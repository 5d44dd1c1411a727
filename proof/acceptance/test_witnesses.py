"""What shows that a store was wound back or swapped for a copy, though its objects do not."""

import shutil
from urllib.parse import unquote

import pytest

from frail import FrailCluster, StoreRequest, position_in
from harness import PATIENCE_S, wait_until
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete, notes, post, put_back, shards_of, stop_nodes
from test_backup import NEW, VAULT, on_key, refusal
from test_buckets import TWO, fill
from test_buckets import copy as copy_bucket


def lose_a_row_without_trace(frail: FrailCluster, splits: int = 0) -> dict[str, bytes]:
    """Loses that many splits of its shard too. Gives what the store held before."""
    del frail.urls[1]
    frail.start_nodes(*NO_PACKS)
    (shard,) = create(frail)
    writer = Writer(frail)
    writer.append("kept")
    earlier = copy(frail)
    for _ in range(splits):
        frail.run("shard", "split", shard, "--yes")
        (shard,) = shards_of(frail)
    writer.append("lost")
    last = max(frail.keys(f"^shards/{shard}/log/"))
    wait_until(
        lambda: any(last in file.read_text() for file in frail.directory.glob(f"0/landmarks/*/{shard}")),
        "the written position",
    )
    frail.kill_nodes()
    whole = copy(frail)
    put_back(frail, earlier, witnessed=True)
    return whole


def test_a_log_that_ends_before_what_a_disk_remembers_is_refused_until_the_loss_is_accepted(
    frail: FrailCluster,
) -> None:
    lose_a_row_without_trace(frail)

    frail.launch_nodes()

    frail.await_status("but had reached.*accept-loss")
    stop_nodes(frail)
    assert TABLE.encode() in frail.run("restore", "--from", "s3://lake/frail", "--store", NEW, expect=1).stdout
    assert frail.json("accept-loss", "--yes")["tables"] == [TABLE]
    frail.start_nodes()
    assert notes(frail) == ["kept"]


def test_or_until_its_objects_are_put_back(frail: FrailCluster) -> None:
    whole = lose_a_row_without_trace(frail)
    frail.launch_nodes()
    frail.await_status("but had reached")

    for key in sorted(whole.keys() - frail.keys("")):
        frail.on_object("PUT", key, whole[key])

    frail.await_status("^healthy")
    assert notes(frail) == ["kept", "lost"]


def is_only_a_marker(frail: FrailCluster, shard: str) -> bool:
    """Whether a split shard's newest snapshot lies beyond its log, which ends with the split."""
    newest = max(map(position_in, frail.keys(f"^shards/{shard}/snapshots/")))
    return newest > max(map(position_in, frail.keys(f"^shards/{shard}/log/")))


@pytest.mark.parametrize(("trimmed", "split"), [(False, False), (True, False), (False, True), (True, True)])
def test_a_node_that_finds_its_log_carried_on_without_its_rows_stops(
    frail: FrailCluster, trimmed: bool, split: bool
) -> None:
    whole = lose_a_row_without_trace(frail)
    disk = frail.directory / "0"
    aside = disk.rename(frail.directory / "aside")
    frail.start_nodes(
        "--pack-interval", "100ms" if trimmed else "1000d", "--sweep-interval", "1s" if trimmed and split else "20s"
    )
    writer = Writer(frail)
    writer.append("new")
    (shard,) = shards_of(frail)
    end = max(position_in(key) for key in whole if key.startswith(f"shards/{shard}/log/"))

    def has_a_later_snapshot() -> bool:
        writer.append("new")
        return any(position_in(key) > end for key in frail.keys(f"^shards/{shard}/snapshots/"))

    if trimmed:
        wait_until(has_a_later_snapshot, "a snapshot")
    if split:
        frail.run("shard", "split", shard, "--yes")
        writer.append("new")
    if trimmed and split:
        # Once its packs are merged, the parent's last state gives way to a marker, which names no claims.
        post(frail, f"{TABLE}/checkpoint")
        wait_until(lambda: is_only_a_marker(frail, shard), "the parent to be closed")
    stop_nodes(frail)
    shutil.rmtree(disk)
    aside.rename(disk)

    frail.launch_nodes()

    assert frail.nodes[0].wait(PATIENCE_S) != 0
    assert "has gone on without it" in frail.log()
    frail.await_end_of_nodes()
    assert frail.json("accept-loss", "--yes")["tables"] == [TABLE]
    frail.start_nodes()
    assert notes(frail) == ["kept"] + ["new"] * (writer.offset - 1)


@pytest.mark.parametrize("first", ["commands", "nodes"])
def test_a_split_hides_no_loss_that_a_node_has_reported(frail: FrailCluster, first: str) -> None:
    lose_a_row_without_trace(frail)
    disk = frail.directory / "0"
    witness = disk.rename(frail.directory / "aside")
    frail.start_nodes(*NO_PACKS)
    Writer(frail).append("new")
    (shard,) = shards_of(frail)
    # The witness runs alone. A node that took the shard back from it would see the mark, and never split.
    stop_nodes(frail)
    unaware = disk.rename(frail.directory / "unaware")
    witness.rename(disk)
    frail.launch_nodes(*NO_PACKS)
    assert frail.nodes[0].wait(PATIENCE_S) != 0
    assert "has gone on without it" in frail.log()
    frail.await_end_of_nodes()
    shutil.rmtree(disk)
    unaware.rename(disk)
    marks = frail.keys(f"^shards/{shard}/marks/.*-ahead$")
    # As if the split had not yet seen the mark, so that no child has one of its own.
    delete(frail, frail.keys("marks/"))
    frail.start_nodes(*NO_PACKS)
    frail.run("shard", "split", shard, "--yes")
    frail.kill_nodes()
    for key in marks:
        frail.on_object("PUT", key, b"")

    if first == "nodes":
        frail.launch_nodes()
        frail.await_status("but had reached.*accept-loss")
        stop_nodes(frail)

    assert b"shows that it reached" in frail.run("verify", expect=1).stdout
    assert "but had reached" in refusal(frail, "backup", "--to", VAULT)
    assert frail.json("accept-loss", "--yes")["tables"] == [TABLE]
    frail.run("verify")
    frail.start_nodes()
    assert notes(frail) == ["kept", "new"]


@pytest.mark.parametrize("parent", ["put back", "lost for good"])
def test_a_child_owes_nothing_that_its_parent_was_refused_for_on_a_siblings_evidence(
    frail: FrailCluster, parent: str
) -> None:
    del frail.urls[1]
    frail.start_nodes(*NO_PACKS)
    (shard,) = create(frail)
    frail.run("shard", "split", shard, "--yes")
    writer = Writer(frail)
    for _ in range(30):
        writer.append("row")
    stop_nodes(frail)
    lost = copy(frail, f"^shards/{shard}/(log|snapshots)/")
    delete(frail, list(lost))
    frail.launch_nodes()
    frail.await_status("but had reached")
    stop_nodes(frail)

    if parent == "put back":
        for key, content in lost.items():
            frail.on_object("PUT", key, content)
    else:
        assert frail.json("accept-loss", "--yes")["accepted"] == []

    frail.run("verify")
    frail.run("backup", "--to", VAULT)
    frail.start_nodes()
    frail.await_status("^healthy")
    assert len(notes(frail)) == 30


@pytest.mark.parametrize(
    ("since", "lost_splits"), [("nothing", 0), ("rows", 0), ("a split", 0), ("nothing", 1), ("rows", 2)]
)
def test_a_loss_that_was_accepted_in_one_shard_excuses_none_in_another(
    frail: FrailCluster, since: str, lost_splits: int
) -> None:
    lose_a_row_without_trace(frail, lost_splits)
    later = [] if since == "nothing" else ["later"] * 5
    if later:
        disk = frail.directory / "0"
        aside = disk.rename(frail.directory / "aside")
        frail.start_nodes(*NO_PACKS)
        writer = Writer(frail)
        for note in later:
            writer.append(note)
        if since == "a split":
            frail.run("shard", "split", *shards_of(frail), "--yes")
        stop_nodes(frail)
        shutil.rmtree(disk)
        aside.rename(disk)
    own = frail.json("manifest", TABLE, "--store", "s3://lake/frail")["tablets"][0]["shard"]
    other = "001" if own.startswith("000") else "000"
    frail.on_object("PUT", f"shards/{other}/marks/{other}/{999:012}", b"")
    assert frail.json("accept-loss", "--yes")["tables"] == []

    frail.launch_nodes()

    assert frail.nodes[0].wait(PATIENCE_S) != 0
    assert "has gone on without it" in frail.log()
    frail.await_end_of_nodes()
    assert frail.json("accept-loss", "--yes")["tables"] == [TABLE]
    frail.start_nodes()
    Writer(frail).append("new")
    assert notes(frail) == ["kept", *later, "new"]


def test_a_loss_that_was_accepted_in_a_child_excuses_none_that_its_sibling_inherited(frail: FrailCluster) -> None:
    def accept_a_loss_in(shard: str) -> list[str]:
        reached = max(map(position_in, frail.keys(f"^shards/{shard}/(log|snapshots)/")))
        frail.on_object("PUT", f"shards/{shard[:3]}/marks/{shard}/{reached + 999:012}", b"")
        report = frail.json("accept-loss", "--yes")
        assert [loss["shard"] for loss in report["accepted"]] == [shard]
        return report["tables"]

    lose_a_row_without_trace(frail)
    disk = frail.directory / "0"
    witness = disk.rename(frail.directory / "aside")
    parent = frail.json("manifest", TABLE, "--store", "s3://lake/frail")["tablets"][0]["shard"]
    assert accept_a_loss_in("001" if parent == "000" else "000") == []
    frail.start_nodes(*NO_PACKS)
    frail.run("shard", "split", parent, "--yes")
    (own,) = shards_of(frail)
    stop_nodes(frail)
    assert accept_a_loss_in(parent + ("b" if own.endswith("a") else "a")) == []
    shutil.rmtree(disk)
    witness.rename(disk)

    frail.launch_nodes()

    assert frail.nodes[0].wait(PATIENCE_S) != 0
    assert "has gone on without it" in frail.log()
    frail.await_end_of_nodes()
    assert frail.json("accept-loss", "--yes")["tables"] == [TABLE]
    frail.start_nodes()
    Writer(frail).append("new")
    assert notes(frail) == ["kept", "new"]


def test_an_old_damaged_swapped_or_foreign_disk_raises_no_alarm(frail: FrailCluster) -> None:
    frail.start_nodes("--pack-interval", "100ms")
    create(frail, "--tablets", "4")
    writer = Writer(frail)
    writer.append("row")
    for number in (0, 1):
        shutil.copytree(frail.directory / f"{number}/landmarks", frail.directory / "old", dirs_exist_ok=True)
    for _ in range(20):
        writer.append("row")
    frail.run("checkpoint", TABLE)
    stop_nodes(frail)
    for number in (0, 1):
        shutil.copytree(frail.directory / "old", frail.directory / f"{number}/landmarks", dirs_exist_ok=True)
    for file in frail.directory.glob("1/landmarks/*/*"):
        file.write_text(file.read_text().replace("log/0", "log/9"))

    frail.start_nodes()
    assert len(notes(frail)) == 21
    stop_nodes(frail)
    fill(frail, "s3://lake/another", [TABLE])

    assert "the store lacks" not in frail.log()


def test_a_copy_is_refused_unless_declared_and_a_node_that_wrote_to_it_does_not_start_on_the_original(
    frail: FrailCluster, elsewhere: FrailCluster
) -> None:
    del frail.urls[1]
    frail.start_nodes()
    create(frail)
    stop_nodes(frail)
    copy_bucket(frail, "frail/", "frail/", elsewhere)
    drill = ("--endpoint", elsewhere.env["AWS_ENDPOINT_URL"])
    # An earlier move, left in the settings, says nothing of this endpoint.
    frail.launch_nodes(*drill, f"--bucket-moved={frail.env['AWS_ENDPOINT_URL']}")
    assert frail.nodes[0].wait(PATIENCE_S) == 1
    assert f"start a node with --bucket-moved={drill[1]}" in frail.log()
    frail.start_nodes(*drill, f"--bucket-moved={drill[1]}")
    Writer(frail).append("only in the copy")
    stop_nodes(frail)

    frail.launch_nodes()

    assert frail.nodes[0].wait(PATIENCE_S) != 0
    assert "at other endpoints" in frail.log()
    shutil.rmtree(frail.directory / "0/landmarks")
    frail.start_nodes()
    assert notes(frail) == []


def test_a_stopped_cluster_does_not_start_on_one_original_and_one_copy(
    frail: FrailCluster, elsewhere: FrailCluster
) -> None:
    del frail.urls[1]
    fill(frail, TWO, [TABLE])
    stop_nodes(frail)
    shutil.rmtree(frail.directory / "0")
    copy_bucket(frail, "second/", "second/", elsewhere)
    frail.env["TIDEWATER_ENDPOINT"] = ",".join(each.env["AWS_ENDPOINT_URL"] for each in (frail, elsewhere))

    frail.launch_nodes()

    assert frail.nodes[0].wait(PATIENCE_S) == 1
    assert frail.log().count("Listening at") == 1
    assert "s3://lake/second/ is a copy" in frail.log()
    assert "is a copy" in refusal(frail, "accept-loss", "--dry-run")
    for flags in ([f"--bucket-moved={frail.env['TIDEWATER_ENDPOINT']}"], []):
        frail.start_nodes(*flags)
        assert frail.count(TABLE) == 1
        stop_nodes(frail)

    shutil.rmtree(frail.directory / "0")
    del frail.env["TIDEWATER_ENDPOINT"]
    frail.launch_nodes()
    assert frail.nodes[0].wait(PATIENCE_S) == 1


def test_a_replica_that_shows_every_heartbeat_is_no_route_to_its_bucket(
    frail: FrailCluster, elsewhere: FrailCluster
) -> None:
    del frail.urls[1]
    fill(frail, TWO, [TABLE])
    copy_bucket(frail, "second/", "second/", elsewhere)

    def replicate(request: StoreRequest) -> None:
        if request.method == "GET" and "/nodes/v3/" in request.path and "?" not in request.path:
            key = unquote(request.path).removeprefix("/lake/")
            on_key(elsewhere, "PUT", key, on_key(frail, "GET", key))

    elsewhere.proxy.mischief = replicate
    mixed = ("--endpoint", ",".join(each.env["AWS_ENDPOINT_URL"] for each in (frail, elsewhere)))

    assert "s3://lake/second/ is a copy" in refusal(
        frail, "backup", *mixed, "--to", VAULT, "--to-endpoint", frail.env["AWS_ENDPOINT_URL"]
    )
    assert "s3://lake/second/ is a copy" in refusal(
        frail, "node", *mixed, "--listen=127.0.0.1:0", "--dir", str(frail.directory / "none")
    )


def test_another_route_to_a_bucket_in_use_is_no_copy(frail: FrailCluster) -> None:
    fill(frail, TWO, [TABLE])
    usual = frail.env["AWS_ENDPOINT_URL"]
    other = usual.replace("127.0.0.1", "localhost")
    assert other != usual

    frail.run("verify", "--endpoint", f"{usual},{other}")
