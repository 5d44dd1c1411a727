"""This release replaces 0.4 one node at a time, through kills and under the load of old and new clients."""

import subprocess
from uuid import uuid4

import pytest
import tidewater

from frail import FrailCluster, StoreRequest
from harness import CLEAN_ENV, LAUNCHER, PATIENCE_S, ROOT, wait_until
from releases import LAST, release
from repairs import NO_PACKS, TABLE, Writer, notes, stop_nodes
from steady_load import steady_load

DEPLOYED_JVM = True

# The level rises after 50 of these.
QUICKER = "--failure-timeout=500ms"


@pytest.mark.parametrize("old_clients", [True, False])
def test_a_loaded_cluster_rolls_to_the_next_level(frail: FrailCluster, old_clients: bool) -> None:
    frail.launcher = old = str(release(LAST) / "tidewater")
    versions: set[int] = set()
    looks: list[StoreRequest] = []

    def note(request: StoreRequest) -> None:
        versions.add(request.stored_version())
        if request.method == "GET" and request.path.endswith("/cluster"):
            looks.append(request)

    def replace(number: int, launcher: str) -> None:
        frail.stop_node(number)
        frail.launcher = launcher
        frail.start_node(number, QUICKER)

    def crash(number: int, launcher: str) -> None:
        """The other node replays its logs, and it then replays the other's."""
        frail.nodes[number].kill()
        frail.nodes[number].wait()
        load.await_progress()
        frail.launcher = launcher
        frail.start_node(number, QUICKER)

    def commit_a_part() -> None:
        with tidewater.connect(frail.urls[0]) as client:
            table = client.create_table(f"parts.t{uuid4().hex}", {"id": "int64"}).name
            with client.transaction(table, "job") as out:
                out.commit(parts=[client.stage(table, [{"id": 1}])])

    frail.proxy.mischief = note
    frail.start_nodes(QUICKER)
    with steady_load(frail, release(LAST) if old_clients else ROOT) as load:
        replace(0, LAUNCHER)
        assert frail.call({"op": "status"})["level"] == 4
        commit_a_part()
        crash(1, old)
        crash(0, LAUNCHER)
        looks.clear()
        wait_until(lambda: len(looks) > 2 * 55, "both nodes to have looked at the level for longer than it waits")
        # The old node reads all that the new one has written.
        frail.stop_node(0)
        load.await_progress()
        assert max(versions) == 4

        frail.start_node(0, QUICKER)
        replace(1, LAUNCHER)
        wait_until(lambda: "the cluster is now at level 5" in frail.log(), "the next level")
        frail.await_status("The cluster is at level 5")
        wait_until(lambda: 5 in versions, "a log object of the next level")
        commit_a_part()
        load.await_progress()

        frail.nodes[1].kill()
        frail.nodes[1].wait()
        frail.launcher = old
        frail.nodes[1] = frail.launch_node(1)
        assert frail.nodes[1].wait(PATIENCE_S) == 1
        assert "the cluster is at level 5, and this release knows levels up to 4" in frail.log()

    refused = subprocess.run(
        [old, "verify"], env={**CLEAN_ENV, **frail.env}, capture_output=True, check=False, timeout=PATIENCE_S
    )
    assert refused.returncode == 1 and b"upgrade Tidewater" in refused.stderr


@pytest.mark.parametrize("owner", ["old", "new"])
def test_both_releases_replay_a_writer_alike_after_one_of_two_like_names_is_dropped(
    frail: FrailCluster, owner: str
) -> None:
    old = str(release(LAST) / "tidewater")
    frail.launcher = old
    del frail.urls[1]
    frail.start_nodes(*NO_PACKS)

    def hand_over(launcher: str) -> None:
        stop_nodes(frail)
        frail.launcher = launcher
        # The level must not rise.
        frail.start_nodes(*NO_PACKS, "--failure-timeout=1m")

    if owner == "new":
        hand_over(LAUNCHER)
    with tidewater.connect(frail.urls[0]) as client:
        frail.run("table", "create", TABLE, "--columns", 'note string, city string, "city " string')
        writer = Writer(frail)
        writer.append("early")
        with client.stream(TABLE, "native") as stream, client.transaction(TABLE, "job") as out:
            client.drop_column(TABLE, "city ")
            stream.append([{"note": "streamed"}])
            out.append([{"note": "committed"}])
            out.commit()
        writer.append("late")
        for offset, note in enumerate(["early", "late"]):
            writer.offset = offset
            assert "code" not in writer.attempt(note)

    hand_over(LAUNCHER if owner == "old" else old)

    assert notes(frail) == ["committed", "early", "late", "streamed"]


def test_a_copy_of_the_identity_stands_in_for_an_upgraded_cluster_at_its_level(frail: FrailCluster) -> None:
    del frail.urls[1]
    frail.launcher = old = str(release(LAST) / "tidewater")
    frail.start_nodes(QUICKER)
    frail.stop_node(0)
    frail.launcher = LAUNCHER
    frail.start_node(0, QUICKER)
    wait_until(lambda: "the cluster is now at level 5" in frail.log(), "the next level")
    frail.kill_nodes()

    frail.on_object("PUT", "cluster", frail.on_object("GET", "identity"))

    refused = subprocess.run(
        [old, "verify"], env={**CLEAN_ENV, **frail.env}, capture_output=True, check=False, timeout=PATIENCE_S
    )
    assert refused.returncode == 1 and b"the cluster is at level 5" in refused.stderr
    frail.run("verify")
    frail.start_nodes()
