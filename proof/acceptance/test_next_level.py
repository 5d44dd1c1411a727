"""A release that adds to the format rolls in under load. That release exists only here: see next-level.patch."""

from pathlib import Path

from frail import FrailCluster, StoreRequest
from harness import LAUNCHER, PATIENCE_S, ROOT, wait_until
from releases import next_release
from steady_load import steady_load

# The level rises after 50 of these.
QUICKER = "--failure-timeout=500ms"


def test_a_loaded_cluster_rolls_to_the_next_level(frail: FrailCluster, tmp_path: Path) -> None:
    following = str(next_release(tmp_path / "next") / "tidewater")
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

    frail.proxy.mischief = note
    frail.start_nodes(QUICKER)
    with steady_load(frail, ROOT) as load:
        replace(0, following)
        looks.clear()
        wait_until(lambda: len(looks) > 2 * 55, "both nodes to have looked at the level for longer than it waits")
        # The old node reads all that the new one has written.
        frail.stop_node(0)
        load.await_progress()
        assert max(versions) == 3

        frail.start_node(0, QUICKER)
        replace(1, following)
        wait_until(lambda: 4 in versions, "a record of the next level")
        assert "the cluster is now at level 4" in frail.log()
        load.await_progress()

        frail.nodes[1].kill()
        frail.nodes[1].wait()
        frail.launcher = LAUNCHER
        frail.nodes[1] = frail.launch_node(1)
        assert frail.nodes[1].wait(PATIENCE_S) == 1
        assert "the cluster is at level 4, and this release knows levels up to 3" in frail.log()

    assert b"upgrade Tidewater" in frail.run("verify", expect=1).stderr
