"""Open faults in which a restore or a loss leaves two logs at odds with each other."""

import re

from frail import FrailCluster
from harness import wait_until
from known import known, the_fault
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete, forget_written_positions
from test_accept_loss import AWAY


@known("K143: a home stores no mark for a version")
def test_a_home_that_has_lost_its_newest_version_is_not_served_short(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS, "--sweep-interval", "1000d")
    home = create(frail, "--tablets", "2")[0]
    Writer(frail, AWAY).append("published")
    log = f"^shards/{home}/log/"
    kept, heartbeats = set(frail.keys(log)), copy(frail, "nodes/")
    frail.run("checkpoint", TABLE)
    wait_until(lambda: b"merged" not in frail.run("manifest", TABLE).stdout, "the merge to be retired")
    frail.kill_nodes()
    delete(frail, set(frail.keys(log)) - kept)
    # As if no heartbeat had been due since.
    for key, heartbeat in heartbeats.items():
        frail.on_object("PUT", key, heartbeat)
    forget_written_positions(frail)
    assert frail.json("accept-loss", "--dry-run")["tables"] == [TABLE]
    before = len(frail.log())

    frail.launch_nodes()

    verdict = re.compile(f"serving shard {home} |take shard {home}: .*accept-loss")
    wait_until(lambda: verdict.search(frail.log(), before), "a takeover to end")
    served = f"serving shard {home} " in frail.log()[before:]
    with the_fault():
        assert not served
