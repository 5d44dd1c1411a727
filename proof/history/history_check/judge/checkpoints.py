"""Promises 2 and 3: what a checkpoint means, and that merges commit once."""

import operator
import re
from collections.abc import Iterator
from math import inf

from history_check.judge.cases import Cases, never_differs, never_falls
from history_check.judge.facts import Facts, Read, Table
from history_check.judge.frontier import Frontier
from history_check.record import OLD_FILES, UNKNOWN_OUTCOMES, UNREADABLE, Event, Json


def checkpoint_covers_earlier_writes(facts: Facts) -> Cases:
    counts = _row_counts(facts)
    for table in facts.tables.values():
        for event in table.checkpoints:
            yield from _covers(table, event, event.reply["receipt"]["metadata_location"], counts)
        promised = Frontier(
            ((event.done, table.acknowledged.before(event.sent)) for event in table.checkpoints), operator.or_
        )
        for read in _current_versions(table):
            yield table.lacks(read.event, read.held, promised.before(read.event.sent))


def fresh_look_ups_cover_earlier_writes(facts: Facts) -> Cases:
    counts = _row_counts(facts)
    for table in facts.tables.values():
        for event in table.lookups:
            if event.request["fresh"]:
                yield from _covers(table, event, event.reply["metadata_location"], counts)


def _covers(table: Table, event: Event, location: str, counts: dict[str, int]) -> Cases:
    """Judges a version by its rows if they were read, and otherwise by its row count if that was seen."""
    read = next((read for read in table.versions if read.event.request["metadata_location"] == location), None)
    if read:
        yield table.lacks(event, read.held, table.acknowledged.before(event.sent))
    elif location in counts:
        wanted = table.acknowledged_rows.before(event.sent)
        yield f"{event} gave {counts[location]} rows of {wanted}" if counts[location] < wanted else None


def receipts_stay_readable(facts: Facts) -> Cases:
    start = facts.of("start")[0].request
    for event in facts.of("version") + facts.of("pinned") + facts.of("since"):
        until = event.request["readable_until_millis"]
        if until and event.outcome not in UNKNOWN_OUTCOMES and event.done < facts.table_of(event).drop_sent:
            spare_millis = until - start["at_millis"] - (event.done + start["clock_error_seconds"]) * 1000
            if spare_millis > 0:
                readable = event.outcome in ("rows", "version")
                yield None if readable else f"{event} failed {spare_millis:.0f} ms early: {event.reply}"


def stock_readers_can_read(facts: Facts) -> Cases:
    for event in facts.of("version"):
        if not event.node and event.outcome in ("rows", UNREADABLE):
            yield f"{event} got {event.reply}" if event.outcome == UNREADABLE else None


def stock_filters_keep_their_rows(facts: Facts) -> Cases:
    """A reader that skips files by their bounds and partitions finds what it finds by reading them all."""
    for event in facts.of("version", "rows"):
        if "picked" in event.reply:
            wanted = [entry for entry in event.reply["batches"] if entry[0] == event.reply["picked"]]
            found = event.reply["picked_batches"]
            yield None if found == wanted else f"{event} gave {found} with a filter, and {wanted} without"


def misleading_versions_are_withheld(facts: Facts) -> Cases:
    """docs/readers.md: neither a checkpoint nor the catalog gives PyIceberg a version that it would filter wrongly."""
    reads = facts.of("version", "rows")
    misread = {each.request["metadata_location"]: each.reply["misread"] for each in reads if each.reply.get("misread")}
    offers = [
        (each, each.reply)
        for each in facts.of("lookup", "version") + facts.of("pinned", "version")
        if each.request.get("stock")
    ]
    offers += [
        (each, each.reply["receipt"]) for each in facts.of("checkpoint", "progress") if each.reply.get("receipt")
    ]
    # A dropped column marks a version too, and turns nobody away.
    pruned = {each.request["table_id"] for each in facts.of("put")}
    # So does a column that release 0.4 added, and the mark may outlast that release's nodes.
    rolled = any(each.request["fault"] == "roll" for each in facts.of("fault"))
    for event, version in offers:
        if event.sent > facts.upgraded and not version.get("withheld"):
            location = version["metadata_location"]
            marked = OLD_FILES.search(location) and version["table_id"] not in pruned and not rolled
            yield (
                f"{event} gave {location}: {misread.get(location, 'it has older files')}"
                if marked or location in misread
                else None
            )


def versions_never_change(facts: Facts) -> Cases:
    for event in facts.of("pinned", "version"):
        location = event.reply["metadata_location"]
        yield None if location == event.request["metadata_location"] else f"{event} gave another version, {location}"
    counts = _row_counts(facts)
    for table in facts.tables.values():
        reads = [(read.event.request["metadata_location"], read) for read in table.versions]
        yield from never_differs("the set of batches", ((at, read.event, hash(read.held)) for at, read in reads))
        for location, read in reads:
            rows = sum(entry[1] for entry in read.event.reply["batches"])
            if counts.get(location, rows) != rows:
                yield f"{read.event} holds {rows} rows, but its snapshot says {counts[location]}"


def since_gives_exactly_the_new_rows(facts: Facts) -> Cases:
    held = {event.request["metadata_location"]: event.reply["batches"] for event in facts.of("version", "rows")}
    for event in facts.of("since", "rows"):
        earlier, later = held.get(event.request["earlier"]), held.get(event.request["metadata_location"])
        if earlier is not None and later is not None:
            exact = sorted(earlier + event.reply["batches"]) == sorted(later)
            yield None if exact else f"{event} and its position's {len(earlier)} batches are not the {len(later)}"


def base_never_goes_back(facts: Facts) -> Cases:
    counts = _row_counts(facts)
    for table in facts.tables.values():
        reads = _current_versions(table)
        seen = Frontier(((read.event.done, read.held) for read in reads), operator.or_)
        for read in reads:
            yield table.lacks(read.event, read.held, seen.before(read.event.sent))
        sizes = [(event, counts[location]) for event, location in _sightings(table) if location in counts]
        sizes += [(read.event, sum(entry[1] for entry in read.event.reply["batches"])) for read in table.base_scans]
        yield from never_falls("a row count of", ((table.id, event, rows) for event, rows in sizes))


def merge_commits_at_most_once(facts: Facts) -> Cases:
    snapshots = {(table_id, each["id"]): (event, each) for table_id, event, each in whole_snapshots_seen(facts)}
    by_sequence = {(table_id, each["sequence"]): each for table_id, _, each in snapshots_seen(facts)}
    additions = []
    for (table_id, _), (event, snapshot) in snapshots.items():
        added = _added(snapshot)
        additions += [((table_id, *each), event, snapshot["id"]) for each in added]
        parent = by_sequence.get(
            (table_id, snapshot["sequence"] - 1), {"totals": ""} if snapshot["sequence"] == 1 else None
        )
        if parent:
            before, after = totals_of(parent), totals_of(snapshot)
            grown = [
                (tablet, generation)
                for tablet in sorted(after)
                for generation in range(before.get(tablet, 0) + 1, after[tablet] + 1)
            ]
            follows = grown == sorted(added) and all(after.get(tablet, 0) >= before[tablet] for tablet in before)
            yield None if follows else f"{event}: snapshot {snapshot} does not follow {parent}"
    yield from never_differs("the adding snapshot", additions)


def maintenance_keeps_the_rows(facts: Facts) -> Cases:
    """Compares counts. The rows themselves are compared whenever a later version is read."""
    snapshots = {(table_id, each["sequence"]): (event, each) for table_id, event, each in whole_snapshots_seen(facts)}
    for (table_id, sequence), (event, snapshot) in snapshots.items():
        if not snapshot["added"] and (table_id, sequence - 1) in snapshots:
            _, parent = snapshots[table_id, sequence - 1]
            rows = parent["rows"] + (snapshot["added_rows"] if facts.tables[table_id].is_a_commit(snapshot) else 0)
            yield None if snapshot["rows"] == rows else f"{event}: maintenance turned {parent} into {snapshot}"


def marks_never_go_back(facts: Facts) -> Cases:
    seals = facts.of("seal", "sealed")
    yield from never_falls(
        "generation",
        (((each.reply["table_id"], each.request["tablet"]), each, each.reply["generation"]) for each in seals),
    )
    receipts = [
        (event, event.reply["receipt"]) for event in facts.events if "published" in (event.reply.get("receipt") or {})
    ]
    yield from never_falls(
        "published mark",
        (
            ((receipt["table_id"], tablet), event, mark)
            for event, receipt in receipts
            for tablet, mark in enumerate(receipt["published"])
        ),
    )


def _origins_since(facts: Facts) -> float:
    """Releases that can be rolled from always give one."""
    return max((each.done for each in facts.of("fault") if each.request["fault"] == "upgrade"), default=-inf)


def predates_origins(facts: Facts, event: Event) -> bool:
    """A node of 0.2 that has just started seals without an origin, and such a ticket is refused by design."""
    if event.outcome != "bad_ticket" or "lacks the origin" not in event.reply.get("message", ""):
        return False
    if event.kind == "checkpoint" and event.sent >= _origins_since(facts):
        return False
    return _origins_since(facts) > 0 and event.request.get("origin") is None


def no_checkpoint_state(facts: Facts) -> Cases:
    since = _origins_since(facts)
    for event in facts.of("seal", "sealed"):
        if event.request["tablet"] == 0 and event.sent > since:
            yield None if event.reply.get("origin") else f"{event} gave no origin"
    for event in facts.of("checkpoint"):
        if predates_origins(facts, event):
            continue
        if event.request["resumed"] and event.done < facts.table_of(event).drop_sent:
            yield None if event.reply.get("receipt") else f"the resumed {event} ended with {event.reply}"


def false_tickets_fail(facts: Facts) -> Cases:
    for event in facts.of("watch"):
        if event.request.get("forged") and event.outcome not in UNKNOWN_OUTCOMES:
            yield None if event.outcome in ("bad_ticket", "no_such_table") else f"the forged {event} got {event.reply}"


def snapshots_seen(facts: Facts) -> Iterator[tuple[str, Event, Json]]:
    for event in facts.of("lookup", "version") + facts.of("pinned", "version"):
        for snapshot in event.reply["snapshots"]:
            yield event.reply["table_id"], event, snapshot


def whole_snapshots_seen(facts: Facts) -> Iterator[tuple[str, Event, Json]]:
    """`HistoryIsWhole` judges those with short summaries."""
    return (seen for seen in snapshots_seen(facts) if "rows" in seen[2])


def _row_counts(facts: Facts) -> dict[str, int]:
    replies = [event.reply for event in facts.of("lookup", "version") + facts.of("pinned", "version")]
    return {each["metadata_location"]: (each["snapshots"] or [{}])[-1].get("rows", 0) for each in replies}


def _sightings(table: Table) -> list[tuple[Event, str]]:
    """Events that name the version that was current at some instant while they ran."""
    looked_up = [(event, event.reply["metadata_location"]) for event in table.lookups]
    return looked_up + [(event, event.reply["receipt"]["metadata_location"]) for event in table.checkpoints]


def _current_versions(table: Table) -> list[Read]:
    contents = {read.event.request["metadata_location"]: read.held for read in table.versions}
    return table.base_scans + [Read(event, contents[at]) for event, at in _sightings(table) if at in contents]


def _added(snapshot: Json) -> list[tuple[int, int]]:
    """Each tablet and generation in a summary such as `0:3-5,2:1-1,2:2-2`."""
    ranges = re.findall(r"(\d+):(\d+)-(\d+)", snapshot["added"])
    return [(int(tablet), each) for tablet, first, last in ranges for each in range(int(first), int(last) + 1)]


def totals_of(snapshot: Json) -> dict[int, int]:
    return {int(tablet): int(total) for tablet, total in re.findall(r"(\d+):(\d+)", snapshot["totals"])}
