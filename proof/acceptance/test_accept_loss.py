"""`accept-loss` gives up what is lost and nothing else, and no writer then skips or doubles a row unawares."""

import re
import signal

from frail import FrailCluster
from harness import wait_until
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete, notes, post, shards_of, signal_nodes, stop_nodes

# With two tablets the first goes to the table's home, and the second does not.
AT_HOME, AWAY = "job-2", "job-0"


def split_for_good(cluster: FrailCluster) -> tuple[str, str]:
    """Leaves a row in a shard whose parent is cleared away, and no node running. Gives the parent and the child."""
    cluster.start_nodes(*NO_PACKS, "--sweep-interval", "200ms")
    (parent,) = create(cluster)
    cluster.run("shard", "split", parent, "--yes")
    wait_until(lambda: cluster.keys(f"^shards/{parent}/snapshots/"), "the parent's closing snapshot")
    Writer(cluster).append("kept")
    cluster.run("checkpoint", TABLE)
    (child,) = shards_of(cluster)
    stop_nodes(cluster)
    return parent, child


def test_the_children_of_a_shard_that_lost_its_closing_snapshot_are_left_alone(frail: FrailCluster) -> None:
    parent, _ = split_for_good(frail)
    delete(frail, frail.keys(f"^shards/{parent}/snapshots/"))
    children = copy(frail, f"^shards/{parent}[ab]")

    frail.run("accept-loss", "--yes")

    assert copy(frail, f"^shards/{parent}[ab]") == children
    frail.run("verify")
    frail.start_nodes()
    assert notes(frail) == ["kept"]


def test_a_childs_lost_snapshot_is_named_and_accepting_it_destroys_nothing(frail: FrailCluster) -> None:
    _, child = split_for_good(frail)
    delete(frail, frail.keys(f"^shards/{child}/snapshots/"))
    frail.launch_nodes()
    status = re.compile(f"no snapshot in shards/{child}/snapshots/|kept changing")
    wait_until(lambda: status.search(frail.status() + frail.log()), "a refusal")
    assert "kept changing" not in frail.log()
    stop_nodes(frail)
    log, files = copy(frail, f"^shards/{child}/log/"), frail.keys("parquet$")

    assert frail.json("accept-loss", "--dry-run")["tables_gone"] == [TABLE]
    frail.run("accept-loss", "--yes")

    aside = {key.split("/", 2)[2]: content for key, content in copy(frail, "^given-up/").items()}
    assert log.items() <= aside.items()
    findings = frail.json("verify")
    assert files
    assert set(files) <= set(findings["given_up"])
    assert findings["strays"] == []
    frail.start_nodes()
    create(frail)


def test_a_paused_node_loses_no_row_that_it_acknowledges_afterwards(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    (sound,) = create(frail)
    writer = Writer(frail)
    writer.append("before")
    signal_nodes(frail, signal.SIGSTOP)
    other = next(shard for shard in ("000", "001") if shard != sound)
    frail.on_object("PUT", f"shards/{other}/marks/{other}/{999:012}")

    frail.run("accept-loss", "--yes")
    signal_nodes(frail, signal.SIGCONT)
    wait_until(lambda: "code" not in writer.attempt("after"), "the append")

    frail.kill_nodes()
    frail.start_nodes()
    assert notes(frail) == ["after", "before"]


def lose_a_checkpoint(cluster: FrailCluster, tablet: int) -> None:
    """Both tablets checkpoint a row, and then one of them loses all that followed the table's creation."""
    cluster.start_nodes(*NO_PACKS)
    log = f"^shards/{create(cluster, '--tablets', '2')[tablet]}/log/"
    kept = set(cluster.keys(log))
    for stream in (AT_HOME, AWAY):
        Writer(cluster, stream).append(stream)
    cluster.run("checkpoint", TABLE)
    wait_until(lambda: b"merged" not in cluster.run("manifest", TABLE).stdout, "the merges to be retired")
    stop_nodes(cluster)
    delete(cluster, set(cluster.keys(log)) - kept)


def test_a_tablet_that_has_lost_what_its_home_published_is_refused_though_no_heartbeat_shows_it(
    frail: FrailCluster,
) -> None:
    frail.start_nodes(*NO_PACKS, "--sweep-interval", "1000d")
    away = create(frail, "--tablets", "2")[1]
    writer = Writer(frail, AWAY)
    kept, heartbeats = set(frail.keys(f"^shards/{away}/log/")), copy(frail, "nodes/")
    writer.append("published")
    frail.run("checkpoint", TABLE)
    frail.kill_nodes()
    delete(frail, set(frail.keys(f"^shards/{away}/log/")) - kept)
    # As if no heartbeat had been due since.
    for key, heartbeat in heartbeats.items():
        frail.on_object("PUT", key, heartbeat)
    before = len(frail.log())

    frail.launch_nodes()

    verdict = re.compile(f"serving shard {away} |take shard {away}: .*accept-loss")
    wait_until(lambda: verdict.search(frail.log(), before), "a takeover to end")
    assert f"serving shard {away} " not in frail.log()[before:]


def test_a_writer_whose_rows_the_home_lost_is_stopped_and_the_table_can_be_mended(frail: FrailCluster) -> None:
    lose_a_checkpoint(frail, 0)
    assert frail.json("accept-loss", "--yes")["tables_with_holes"] == [TABLE]
    frail.run("verify")

    frail.start_nodes()
    assert Writer(frail, AT_HOME).offset == 0
    assert f"tidewater stream delete {TABLE} {AWAY}" in post(frail, f"{TABLE}/streams/{AWAY}/open").get("message", "")
    frail.run("stream", "delete", TABLE, AWAY, "--yes")
    Writer(frail, AWAY).append("again")
    frail.run("checkpoint", TABLE)
    assert notes(frail) == ["again"]
    stop_nodes(frail)
    frail.run("verify")


def test_a_table_that_is_ahead_of_its_offsets_is_named_as_losing_rows_too(frail: FrailCluster) -> None:
    lose_a_checkpoint(frail, 1)

    for told in (frail.run("accept-loss", "--dry-run").stdout, frail.run("accept-loss", "--yes").stderr):
        assert re.search(f"{TABLE} loses any rows .* offsets no longer count", told.decode())


def test_a_writer_whose_rows_outlived_its_stream_is_stopped(frail: FrailCluster) -> None:
    lose_a_checkpoint(frail, 1)
    accepted = frail.json("accept-loss", "--yes")

    frail.start_nodes()
    remedy = re.search("`tidewater (.*)`", post(frail, f"{TABLE}/streams/{AWAY}/open").get("message", ""))
    assert remedy
    assert accepted["tables_ahead_of_offsets"] == [TABLE]
    assert Writer(frail, AT_HOME).offset == 1
    frail.run(*remedy[1].split(), "--yes")
    Writer(frail, AWAY).append("new")
    frail.run("checkpoint", TABLE)
    assert notes(frail) == sorted([AT_HOME, AWAY, "new"])


def test_a_lost_claim_that_a_snapshot_covers_is_replaced(frail: FrailCluster) -> None:
    parent, _ = split_for_good(frail)
    fences = frail.keys(f"^shards/{parent}/log/0*[1-9]")
    claim, split = fences[0], fences[-1]
    delete(frail, [claim, split])
    assert claim in frail.run("verify", expect=1).stdout.decode()

    assert claim in frail.run("accept-loss", "--dry-run").stdout.decode()
    frail.run("accept-loss", "--yes")

    frail.run("verify")
    frail.on_object("PUT", claim, b"damaged")
    assert claim in frail.run("accept-loss", "--yes").stderr.decode()
    frail.run("verify")
    assert frail.json("accept-loss", "--dry-run") == {"accepted": []}
    frail.start_nodes()
    assert notes(frail) == ["kept"]
