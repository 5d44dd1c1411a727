"""The rows since a receipt: docs/new-rows.md."""

from history_check.judge.cases import Cases
from history_check.judge.facts import Facts, Table
from history_check.record import Event


def consecutive_reads_hold_every_row_once(facts: Facts) -> Cases:
    """A read adds to what its follower had at its `since`. Together they must be the receipt's rows."""
    had: dict[tuple[str, str], int] = {}
    versions = {
        read.event.request["metadata_location"]: read.held for table in facts.tables.values() for read in table.versions
    }
    for event in facts.of("since", "rows"):
        table, request = facts.table_of(event), event.request
        if request.get("since_table_id", table.id) != table.id:
            continue
        before = had[request["follower"], request["since"]] if "since" in request else 0
        if wrong := _first_wrong_batch(table, event):
            yield f"{event} holds {wrong}, which is not a batch as it was sent"
        held = sum(table.batches[entry[0]].bit for entry in event.reply["batches"] if entry[0] in table.batches)
        total = had.setdefault((request["follower"], request["position"]), before | held)
        if before & held:
            yield f"{event} repeats {(before & held).bit_count()} batches of earlier reads"
        elif total != before | held or total != versions.get(request["metadata_location"], total):
            yield f"{event} and the reads before it differ from another read of its receipt"
        else:
            yield table.lacks(event, total, table.acknowledged.before(request["began"]))


def only_false_positions_fail(facts: Facts) -> Cases:
    for event in facts.of("since"):
        if event.outcome in ("rows", "bad_position"):
            false = event.request.get("since_table_id", event.request["table_id"]) != event.request["table_id"]
            yield None if false == (event.outcome == "bad_position") else f"{event} got {event.outcome}"


def _first_wrong_batch(table: Table, event: Event) -> list[int] | None:
    for entry in event.reply["batches"]:
        batch = table.batches.get(entry[0])
        if not batch or batch.refused or entry[1:] != [batch.request[key] for key in ("count", "count", "digest")]:
            return list(entry)
    return None
