"""Open faults in which a restore or a loss leaves two logs at odds with each other."""

import re

from frail import FrailCluster, StoreRequest
from harness import PATIENCE_S, wait_until
from known import known, the_fault
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete, forget_landmarks
from test_accept_loss import AWAY
from test_backup import NEW, VAULT, connect
from test_stopped_table_restores import paused_at


@known("X43: a backup reads again only the inputs that it has")
def test_a_backup_holds_a_jobs_input_that_was_made_while_it_ran(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    (first_shard,) = create(frail)
    frail.run("table", "drop", TABLE, "--yes")
    names = (f"kept.other{number}" for number in range(99))
    neighbour = next(name for name in names if create(frail, table=name) == [first_shard])
    Writer(frail, table=neighbour).append("any")
    create(frail, "--tablets", "2", table="job.output")

    def copies_the_neighbour(request: StoreRequest) -> bool:
        return request.method == "PUT" and "/logged/" in request.path

    with paused_at(frail, copies_the_neighbour, "backup", "--to", VAULT) as backup:
        create(frail)
        Writer(frail).append("input")
        with connect(frail) as client, client.transaction("job.output", "job") as out:
            out.commit(client.checkpoint(TABLE).position)
    errors = backup.communicate(timeout=PATIENCE_S)[1]
    assert backup.returncode == 0, errors

    restored = frail.json("restore", "--from", VAULT, "--store", NEW)

    with the_fault():
        assert not restored.get("cursors_ahead")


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
    forget_landmarks(frail)
    assert frail.json("accept-loss", "--dry-run")["tables"] == [TABLE]
    before = len(frail.log())

    frail.launch_nodes()

    verdict = re.compile(f"serving shard {home} |take shard {home}: .*accept-loss")
    wait_until(lambda: verdict.search(frail.log(), before), "a takeover to end")
    served = f"serving shard {home} " in frail.log()[before:]
    with the_fault():
        assert not served
