"""Promises 4 and 5, and what the manual says of tables: fencing, progress and honest answers."""

import json
from itertools import combinations

from history_check.judge.cases import Cases, never_differs, never_falls
from history_check.judge.checkpoints import predates_origins, snapshots_seen
from history_check.judge.facts import Facts
from history_check.record import MALFORMED, UNKNOWN_OUTCOMES, Event, Json

# What a well-formed request of this load may be answered, besides an unknown outcome.
# `RepeatsAreConfirmed` and `LastCommitsAreRemembered` judge each `commit_forgotten`.
ANSWERS = {
    "create_table": {"table", "table_exists", "no_such_table"},
    "describe_table": {"table", "no_such_table"},
    "alter_table": {"table", "schema_conflict", "no_such_table"},
    "drop_table": {"done", "no_such_table"},
    "open_stream": {"opened", "stream_fenced", "no_such_table"},
    "append": {"appended", "commit_forgotten", "offset_gap", "stream_fenced", "no_such_stream", "no_such_table"},
    "delete_stream": {"done", "stream_fenced", "no_such_stream", "no_such_table"},
    "list_streams": {"streams", "no_such_table"},
    "seal": {"sealed", "no_such_table"},
    "compact": {"progress", "no_such_table"},
    "watch": {"progress", "no_such_table"},
    "read_tablet": {"tablet", "no_such_table"},
    "routes": {"routes"},
    "split_shard": {"done"},
    "scan": {"rows", "no_such_table"},
    "sample": {"rows", "no_such_table"},
    "count": {"count", "no_such_table"},
    "lookup": {"version", "no_such_table"},
    "merged_lookup": {"version"},
    "page": {"tables"},
    "route_open": {"opened", "no_such_table"},
    "route_seal": {"sealed", "no_such_table"},
    "route_finish": {"progress", "no_such_table"},
    "checkpoint": {"progress", "table", "no_such_table"},
    "job": {"appended", "resumed", "stream_fenced"},
    "open_transaction": {"opened"},
    "stage": {"part"},
    "commit": {"appended", "transaction_fenced", "commit_forgotten"},
    "post": {"appended", "key_reused", "no_such_table"},
    "status": {"status"},
    "describe_namespace": {"namespace"},
    "set_default_retention": {"namespace", "schema_conflict", "commit_forgotten"},
}
OF_PRUNED_TABLES = {
    "hold": {"opened"},
    "put_part": {"part", "bad_rows", "schema_conflict"},  # its columns may have changed
    "put_copy": {"appended", "schema_conflict", "stream_fenced", "transaction_fenced", "commit_forgotten"},
    "put": {"appended", "schema_conflict", "transaction_fenced"},
    "part_copy": {"appended", "schema_conflict"},
    # A late copy finds its number taken.
    "recommit": {"no_such_part", "schema_conflict", "transaction_fenced", "commit_conflict", "commit_forgotten"},
    "survey": {"survey"},
    "tally": {"count"},
    "overdue": {"count"},
    "begin_delete": {"delete_begun"},
    "delete_rows": {"deleted"},
    "delete": {"deleted"},
    "dry_run": {"deleted"},
    "change_table": {"table", "schema_conflict", "commit_forgotten"},
}
OF_KEYED_TABLES = {
    # A late copy of an open fences the writer, and a late copy of a write may be forgotten.
    "keyed_copy": {"done", "stream_fenced", "transaction_fenced", "commit_forgotten"},
    "keyed_read": {"standing"},
    "keyed_get": {"standing"},
    # A receipt may expire, and a change may come twice. `ChangesKeepCopiesExact` judges each `bad_position`.
    "keyed_step": {"done", "standing", "bad_position", "schema_conflict", "commit_forgotten", "stream_fenced"},
}
ANSWERS |= OF_PRUNED_TABLES | OF_KEYED_TABLES
BROKEN = {MALFORMED, "internal"}  # no fault of a machine or a network excuses these
BACKLOG_SECONDS = 5  # in which the store works off the requests that a fault held up
MOST_LATE_PER_FAULT = 10  # about what a node has in flight
TRIGGERS = ("seal", "compact", "watch")


def lost_claim_commits_nothing(facts: Facts) -> Cases:
    answers = facts.of("read_tablet", "tablet")
    yield from never_falls("epoch", ((each.reply["shard"], each, each.reply["epoch"]) for each in answers))
    yield from never_differs(
        "the owner", (((each.reply["shard"], each.reply["epoch"]), each, each.reply["owner"]) for each in answers)
    )
    # Two owners that both published would fork the table's history.
    snapshots = {
        (table_id, each["sequence"], _commit_of(each)): event for table_id, event, each in snapshots_seen(facts)
    }
    yield from never_differs("the snapshot", ((key[:2], event, key[2]) for key, event in snapshots.items()))


def _commit_of(snapshot: Json) -> int:
    """The overwrite that stands for an expired history has its last commit's id, with one bit flipped."""
    stands_in: bool = snapshot["operation"] == "overwrite"
    return int(snapshot["id"]) ^ (stands_in << 51)


def splits_stick(facts: Facts) -> Cases:
    """A split adds a letter to the shard's name, so a shorter name is a parent that answers beside its children."""
    answers = facts.of("read_tablet", "tablet")
    yield from never_falls(
        "a shard name of length",
        (((each.request["table_id"], each.request["tablet"]), each, len(each.reply["shard"])) for each in answers),
    )


def one_placer_remains(facts: Facts) -> Cases:
    """The nodes that run come to name one of themselves, and no other acts as the placer."""
    for event in facts.of("placers"):
        placers = event.reply["placers"]
        yield None if len(placers) == 1 and event.reply["named"] == placers else f"{event} ended with {event.reply}"


def routes_cover_every_position(facts: Facts) -> Cases:
    for event in facts.of("routes", "routes"):
        spans = sorted((route["start"], route["end"]) for route in event.reply["routes"])
        tiled = [start for start, _ in spans] + [2**32] == [0] + [end for _, end in spans]
        yield None if tiled else f"{event} gave {spans}"


def everything_finishes(facts: Facts) -> Cases:
    for event in facts.of("task"):
        task = event.request
        yield None if task["finished"] else f"{task['name']} had not finished at {event.done:.0f} s: {task.get('at')}"
    for event in facts.of("crash"):
        trace = event.request["trace"]
        yield f"a client gave up at {event.done:.3f}: {trace.splitlines()[-1]}\n{trace}"
    yield None if facts.of("end") else "the run did not reach its end"


def failures_are_explicit(facts: Facts) -> Cases:
    for event in facts.events:
        if event.kind in ANSWERS:
            allowed = _is_allowed(event) or _was_overtaken(facts, event) or predates_origins(facts, event)
            yield None if allowed else f"{event} got {event.reply}"
        elif event.kind == "since" or (event.kind in ("version", "pinned") and event.node):
            allowed = event.outcome in {"rows", "version", "no_such_table"} | (UNKNOWN_OUTCOMES - BROKEN)
            yield None if allowed else f"{event} got {event.reply}"


def _was_overtaken(facts: Facts, event: Event) -> bool:
    """A node sends an open on again after a fault, and that retry is fenced if a rival's open has come between."""
    return (event.kind, event.outcome) == ("route_open", "stream_fenced") and any(
        rival is not event
        and rival.request == event.request
        and rival.sent < event.done
        and (event.sent < rival.done or rival.outcome in UNKNOWN_OUTCOMES)
        for rival in facts.of("route_open")
    )


def _is_allowed(event: Event) -> bool:
    if event.request.get("spoiled") and event.outcome == "bad_rows":
        return True
    if event.request.get("spoiled") and event.outcome == "offset_overlap":
        return True  # a late copy, after good rows took its offset
    if event.request.get("forged") and event.outcome == "bad_ticket":
        return True
    if event.outcome == "no_such_table" and event.kind in OF_PRUNED_TABLES | OF_KEYED_TABLES:
        return True  # a late copy: `TablesExistUntilDropped` judges it
    if event.outcome in BROKEN or (event.outcome == "busy" and event.direct and event.kind in TRIGGERS):
        return False
    return event.outcome in ANSWERS[event.kind] or event.outcome in UNKNOWN_OUTCOMES


def tables_exist_until_dropped(facts: Facts) -> Cases:
    for event in facts.events:
        if event.kind in ANSWERS and "table" in event.request and event.outcome not in UNKNOWN_OUTCOMES:
            meant = [facts.table_of(event)] if "table_id" in event.request else facts.candidates(event)
            if any(table.created < event.sent and event.done < table.drop_sent for table in meant):
                yield f"{event} did not find the table" if event.outcome == "no_such_table" else None


def dropped_tables_stay_dropped(facts: Facts) -> Cases:
    for event in facts.events:
        if event.kind not in ANSWERS or event.kind == "drop_table" or event.outcome in UNKNOWN_OUTCOMES:
            continue
        table_id = event.request.get("table_id") or event.reply.get("table_id")
        if table_id and facts.tables[table_id].dropped < event.sent:
            yield None if event.reply["result"] == "error" else f"{event} succeeded after the drop of {table_id}"
    for event in facts.of("scan", "rows"):
        if not facts.candidates(event):
            yield f"{event} succeeded while no table had that name"


def one_creation_wins(facts: Facts) -> Cases:
    """Two tables of one name never exist at once."""
    for one, other in combinations(facts.tables.values(), 2):
        if one.name == other.name:
            both = max(one.created, other.created) < min(one.drop_sent, other.drop_sent)
            yield f"{one.name} was created as {one.id} and as {other.id}, with no drop between" if both else None


def listings_are_complete(facts: Facts) -> Cases:
    namespace = facts.of("start")[0].request["namespace"]
    tables = [table for table in facts.tables.values() if table.name.startswith(f"{namespace}.")]
    for event in facts.of("listing", "tables"):
        names = event.reply["names"]
        certain = {table.name for table in tables if table.created < event.sent and event.done < table.drop_sent}
        possible = {table.name for table in tables if table.create_sent < event.done and event.sent < table.dropped}
        exact = certain <= set(names) <= possible and len(set(names)) == len(names)
        yield None if exact else f"{event} gave {names}, while {sorted(certain)} existed"


def only_live_data_remains(facts: Facts) -> Cases:
    """An upload that landed after its sweep may stay, if a fault can have held it up. Otherwise the sweep was early."""
    terms = facts.of("start")[0].request
    for event in facts.of("leftovers"):
        keys, waited = event.reply["keys"], event.done - event.sent
        yield f"{len(keys)} objects remain {waited:.0f} s after the last drop, such as {keys[:3]}" if keys else None
        if len(late := event.reply["late"]) > MOST_LATE_PER_FAULT * max(1, len(facts.of("fault"))):
            yield f"{len(late)} objects landed after their sweeps, such as {sorted(late)[:3]}"
        for key, unix_time in {} if terms["busy_machine"] else late.items():
            at = unix_time - terms["at_millis"] / 1000
            held_up = any(fault.sent < at < fault.done + BACKLOG_SECONDS for fault in facts.of("fault"))
            yield None if held_up else f"{key} remains, and landed at {at:.3f} with no fault to hold it up"


def schema_changes_stick(facts: Facts) -> Cases:
    replies = [event for event in facts.events if event.outcome == "table" and "definition" in event.reply]
    yield from never_falls(
        "a schema count of",
        ((each.reply["definition"]["id"], each, len(each.reply["definition"]["schemas"])) for each in replies),
    )
    schemas = [
        ((event.reply["definition"]["id"], index), event, _columns(schema))
        for event in replies
        for index, schema in enumerate(event.reply["definition"]["schemas"])
    ]
    for event in facts.of("alter_table", "table"):
        index = event.request["from_schema_id"] + 1
        schemas.append(((event.request["table_id"], index), event, _columns(event.request["schema"])))
        yield None if index < len(event.reply["definition"]["schemas"]) else f"{event} succeeded without its schema"
    yield from never_differs("the schema", schemas)


def _columns(schema: Json) -> str:
    return json.dumps(schema["fields"], sort_keys=True).replace(" ", "")
