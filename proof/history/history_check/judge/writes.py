"""Promise 1: an acknowledged write appears exactly once in every later read."""

import operator
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from history_check.judge.cases import Cases
from history_check.judge.facts import Batch, Facts, Read, Session, Table
from history_check.judge.frontier import Frontier

Position = tuple[int, str | None]  # a stream's offset and cursor


def acknowledged_rows_appear_once(facts: Facts) -> Cases:
    for table in facts.tables.values():
        for read in table.scans:
            yield table.lacks(read.event, read.held, table.acknowledged.before(read.event.sent))


def filters_keep_their_rows(facts: Facts) -> Cases:
    for table in facts.tables.values():
        for read in table.filtered_scans:
            first, last = read.event.request["first_batch"], read.event.request["last_batch"]
            matching = sum(each.bit for number, each in table.batches.items() if first <= number <= last)
            yield (
                table.lacks(read.event, read.held, table.acknowledged.before(read.event.sent) & matching)
                or next(_inventions(table, read), None)
                or next(_partial_batches(table, read), None)
                or (f"{read.event} holds rows that fail its filter" if read.held & ~matching else None)
            )


def counts_are_exact(facts: Facts) -> Cases:
    """At least what was acknowledged before, and at most what had been sent of the batches that reads ever held."""
    for table in facts.tables.values():
        stored = [batch for batch in table.batches.values() if batch.bit & table.ever_read or batch.acknowledged < inf]
        sent = Frontier(((batch.sent, batch.request["count"]) for batch in stored), operator.add)
        for event in facts.of("count", "count"):
            if facts.table_of(event) is table:
                least, count, most = (
                    table.acknowledged_rows.before(event.sent),
                    event.reply["count"],
                    sent.before(event.done),
                )
                yield None if least <= count <= most else f"{event} gave {count}, not {least} to {most}"


def limits_are_exact(facts: Facts) -> Cases:
    for event in facts.of("sample", "rows"):
        table, limit, rows = facts.table_of(event), event.request["limit"], event.reply["rows"]
        least = min(limit, table.acknowledged_rows.before(event.sent))
        if not least <= len(rows) <= limit:
            yield f"{event} gave {len(rows)} rows, not {least} to {limit}"
        elif rows and event.reply["columns"] != event.request["columns"]:
            yield f"{event} gave the columns {event.reply['columns']}"
        else:
            real = {(number, place) for number, place in rows if _may_be_stored(table.batches.get(number), place)}
            yield None if len(real) == len(rows) else f"{event} holds a row twice, or one that was never stored"


def _may_be_stored(batch: Batch | None, place: int) -> bool:
    return batch is not None and not batch.refused and place < batch.request["count"]


def rows_keep_their_values(facts: Facts) -> Cases:
    for table in facts.tables.values():
        for read in table.reads + table.filtered_scans:
            for batch, rows, distinct, digest in _held(table, read):
                changed = rows == distinct == batch.request["count"] and digest != batch.request["digest"]
                yield f"{read.event} holds {batch} with other values" if changed else None


def batches_are_atomic(facts: Facts) -> Cases:
    for table in facts.tables.values():
        for read in table.reads:
            yield next(_partial_batches(table, read), None) or next(_gaps(table, read), None)


def _partial_batches(table: Table, read: Read) -> Iterator[str]:
    for batch, _, distinct, _ in _held(table, read):
        if distinct != batch.request["count"]:
            yield f"{read.event} holds {distinct} rows of {batch}"


def _gaps(table: Table, read: Read) -> Iterator[str]:
    streams: dict[tuple[str, int], list[Batch]] = defaultdict(list)
    for batch, _, _, _ in _held(table, read):
        streams[batch.request["stream"], batch.request["life"]].append(batch)
    for batches in streams.values():
        offset = 0
        for batch in sorted(batches, key=lambda each: each.end):
            if batch.request["offset"] != offset:
                yield f"{read.event} holds {batch}, but the stream's earlier rows end at {offset}"
            offset = batch.end


def no_invented_rows(facts: Facts) -> Cases:
    for table in facts.tables.values():
        for read in table.reads:
            yield next(_inventions(table, read), None)


def _inventions(table: Table, read: Read) -> Iterator[str]:
    for number, rows, distinct, _ in read.event.reply["batches"]:
        batch = table.batches.get(number)
        if batch is None:
            yield f"{read.event} holds batch {number}, which nobody sent to this table"
        elif rows > distinct:
            yield f"{read.event} holds {rows} rows of {batch}"
        elif batch.refused:
            yield f"{read.event} holds {batch}, which was refused"
        elif batch.sent > read.event.done:
            yield f"{read.event} holds {batch}, which was not yet sent"


def reads_never_go_back(facts: Facts) -> Cases:
    for table in facts.tables.values():
        seen = Frontier(((read.event.done, read.held) for read in table.reads), operator.or_)
        for read in table.scans:
            yield table.lacks(read.event, read.held, seen.before(read.event.sent))


def offsets_are_exact(facts: Facts) -> Cases:
    for table in facts.tables.values():
        settled: list[tuple[float, int]] = []
        for sessions in table.streams.values():
            first = sessions[0]
            yield None if _position(first) == (0, None) else f"{first.opened} began at {_position(first)}"
            for old, new in pairwise(sessions):
                possible = _possible_positions(old, new)
                yield None if _position(new) in possible else f"{new.opened} gave {new.stream}, not one of {possible}"
                offset = new.stream["next_offset"]
                for batch in old.batches:
                    if batch.end <= offset and batch.sent < new.opened.done:
                        settled.append((new.opened.done, batch.bit))
                    elif batch.bit & table.ever_read or batch.acknowledged < inf:
                        yield f"{batch} was stored or acknowledged, though {new.opened} fenced it at offset {offset}"
        stored = Frontier(settled, operator.or_)
        for read in table.scans:
            yield table.lacks(read.event, read.held, stored.before(read.event.sent))


def replies_match_their_calls(facts: Facts) -> Cases:
    for event in facts.of("append", "appended"):
        if "writer" in event.request:
            end = event.request["offset"] + event.request["count"]
            yield None if event.reply.get("next_offset") == end else f"{event} got {event.reply}, but ends at {end}"


def one_request_keeps_its_order(facts: Facts) -> Cases:
    """A batch that directly follows an acknowledged one of the same request cannot have met a gap."""
    gathered = [event for event in facts.of("append") if "together" in event.request]
    ends: set[tuple[int, str, int]] = set()
    for event in sorted(gathered, key=lambda each: (each.request["together"], each.request["place"])):
        request, writer, offset = (event.request[key] for key in ("together", "writer", "offset"))
        if (request, writer, offset) in ends:
            yield f"{event} overtook the batch before it, at offset {offset}" if event.outcome == "offset_gap" else None
        if event.outcome == "appended":
            ends.add((request, writer, offset + event.request["count"]))


def streams_are_listed_exactly(facts: Facts) -> Cases:
    for event in facts.of("listed_stream", "streams"):
        listed = [each["next_offset"] for each in event.reply["streams"] if each["name"] == event.request["stream"]]
        yield None if listed == [event.request["offset"]] else f"{event} gave the offsets {listed} for {event.request}"


def lower_epochs_are_fenced(facts: Facts) -> Cases:
    for event in facts.of("outdated_open"):
        yield f"{event} got {event.reply}" if event.outcome == "opened" else None


def late_opens_are_fenced(facts: Facts) -> Cases:
    """Release 0.1 did not promise it, so after an upgrade it holds for the writers that began since."""
    upgrades = [event.done for event in facts.of("fault") if event.request["fault"] == "upgrade"]
    since = min(upgrades, default=inf) if facts.of("start")[0].request["upgraded"] else 0
    earlier = {event.request["writer"] for event in facts.of("open_stream") if event.sent < since}
    for event in facts.of("late_open"):
        if event.request["writer"] not in earlier:
            yield f"{event} got {event.reply}" if event.outcome == "opened" else None


def jobs_resume_where_they_stopped(facts: Facts) -> Cases:
    """A cursor that is too far on shows elsewhere, as acknowledged rows that no read holds."""
    stored = Frontier(((job.done, job.request["end"]) for job in facts.of("job", "appended")), max)
    for job in facts.of("job"):
        if "resumed_at" in job.reply:
            resumed_at, wanted = job.reply["resumed_at"], stored.before(job.sent)
            yield f"{job} resumed at page {resumed_at}, before {wanted}" if resumed_at < wanted else None


def _position(session: Session) -> Position:
    return session.stream["next_offset"], session.stream.get("cursor")


def _possible_positions(old: Session, new: Session) -> set[Position]:
    """The old writer stored every acknowledged batch, and some prefix of those that have rows."""
    possible = {_position(old)}
    furthest = {_position(old)}  # if every batch so far that has rows was stored
    for batch in old.batches:
        if batch.sent < new.opened.done:
            with_it = {(batch.end, batch.request["cursor"] or cursor) for _, cursor in furthest}
            acknowledged = batch.acknowledged < inf
            furthest = with_it if acknowledged or batch.request["count"] else furthest | with_it
            possible = with_it if acknowledged else possible | with_it
    return possible


def _held(table: Table, read: Read) -> Iterator[tuple[Batch, int, int, int]]:
    for number, rows, distinct, digest in read.event.reply["batches"]:
        if number in table.batches:
            yield table.batches[number], rows, distinct, digest
