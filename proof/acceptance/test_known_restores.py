"""What is still wrong after a loss or a restore."""

import json
import signal
import threading

from frail import FrailCluster, StoreRequest
from harness import PATIENCE_S, wait_until
from known import known, the_fault
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete, post, put_back, signal_nodes, stop_nodes
from test_restore import back_up_one_row


@known("K2: nothing shows a loss since the last heartbeat")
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

    plan = frail.json("accept-loss", "--dry-run")
    with the_fault():
        assert plan.get("tables") == [TABLE]


@known("N6: without its origin a ticket is only numbers")
def test_an_old_clients_ticket_from_after_the_backup_is_refused_with_no_step(frail: FrailCluster) -> None:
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

    with the_fault():
        assert "metadata_location" not in reply
    assert reply["code"] == "bad_ticket"


@known("a store cannot call a deletion back")
def test_a_deletion_that_a_paused_node_had_issued_spares_the_restored_files(frail: FrailCluster) -> None:
    settings = ("--retention", "5s", "--sweep-interval", "200ms")
    frail.start_nodes(*settings)
    create(frail)
    Writer(frail).append("kept")
    metadata = post(frail, f"{TABLE}/checkpoint")["metadata_location"].partition("/frail/")[2]
    stop_nodes(frail)
    backup = copy(frail)
    issued: list[StoreRequest] = []
    ended = threading.Event()

    def hold_its_deletion(request: StoreRequest) -> int | None:
        if request.method not in ("DELETE", "POST") or metadata.encode() not in request.path.encode() + request.body:
            return None
        issued.append(request)
        ended.wait(PATIENCE_S)
        return 500

    frail.proxy.mischief = hold_its_deletion
    frail.start_nodes(*settings)
    Writer(frail).append("lost")
    post(frail, f"{TABLE}/checkpoint")
    wait_until(lambda: issued, "the deletion")
    signal_nodes(frail, signal.SIGSTOP)
    put_back(frail, backup)
    assert metadata in backup

    frail.proxy.ask_store(issued[0])

    ended.set()
    left = frail.keys("^objects/")
    with the_fault():
        assert metadata in left
