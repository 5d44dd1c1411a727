"""Open faults in which a restore or a loss leaves two logs at odds with each other."""

import re
import threading
from uuid import uuid4

from frail import FrailCluster, StoreRequest
from harness import wait_until
from known import known, the_fault
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete, forget_written_positions
from test_accept_loss import AWAY
from test_backup import NEW, VAULT, connect


@known("X43: each table of a circle is read at another time")
def test_a_backup_holds_the_inputs_of_busy_jobs_that_feed_each_other(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    create(frail)
    create(frail, "--tablets", "2", table="job.output")

    def run_both_jobs() -> None:
        for source, output in ((TABLE, "job.output"), ("job.output", TABLE)):
            with client.transaction(output, "job") as out:
                out.append([{"note": str(uuid4())}])
                out.commit(client.checkpoint(source).position)

    def run_them_after_each_reading(request: StoreRequest) -> None:
        if request.method == "PUT" and "/vault/index/" in request.path:
            with one_at_a_time:
                # A slow upload is sent again. If each copy ran the jobs, they would queue until the backup gave up.
                if request.path not in parts:
                    parts.add(request.path)
                    run_both_jobs()

    one_at_a_time, parts = threading.Lock(), set[str]()
    with connect(frail) as client:
        run_both_jobs()
        frail.proxy.mischief = run_them_after_each_reading
        frail.run("backup", "--to", VAULT)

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
    forget_written_positions(frail)
    assert frail.json("accept-loss", "--dry-run")["tables"] == [TABLE]
    before = len(frail.log())

    frail.launch_nodes()

    verdict = re.compile(f"serving shard {home} |take shard {home}: .*accept-loss")
    wait_until(lambda: verdict.search(frail.log(), before), "a takeover to end")
    served = f"serving shard {home} " in frail.log()[before:]
    with the_fault():
        assert not served
