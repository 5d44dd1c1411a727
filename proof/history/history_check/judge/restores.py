"""What a cluster holds that was restored from a backup: docs/backup.md.

Each restored table is also a scan that lasted as long as its backup, so the other checks judge it too.
"""

from collections.abc import Iterator

from history_check.judge.cases import Cases
from history_check.judge.facts import Batch, Facts, Read, Table
from history_check.judge.pruned import Pruned, Survey, ids_in, pruned_tables, succeeded
from history_check.judge.removals import lacking
from history_check.record import Event, Json, outcome


def restores_are_exact(facts: Facts) -> Cases:
    for table, read in _restored(facts):
        event = read.event
        yield table.lacks(event, read.held, table.acknowledged.before(event.sent))
        same = sorted(event.reply["merged"]) == sorted(event.reply["batches"])
        yield None if same else f"{event} has other rows after repeated posts and a checkpoint"
        for answer in event.reply["repeats"]:
            yield None if answer == "appended" else f"{event} answered a repeated post with {answer}"
        yield from _streams_match(facts, table, read)
        held = [each.request for each in table.commits if each.bit & read.held]
        wanted = [(each["number"], each["cursor"]) for each in held[-1:]]
        listed = [(each["commits"], each.get("cursor")) for each in event.reply["transactions"] if each["commits"]]
        yield None if listed == wanted else f"{event} has the transactions {listed}, and the rows of {wanted}"


def _streams_match(facts: Facts, table: Table, read: Read) -> Cases:
    """A stream that was deleted may be missing, or have begun a later life that has no rows yet."""
    event = read.event
    listed = {each["name"]: each for each in event.reply["streams"]}
    appends = [each for each in table.batches.values() if each.copies[0].kind == "append"]
    appends = [each for each in appends if each.sent < event.done and not each.refused]
    deletions = [each for each in facts.of("delete_stream") if facts.table_of(each) is table]
    for name in sorted({each.request["stream"] for each in appends}):
        own = [each for each in appends if each.request["stream"] == name]
        held = [each for each in own if each.bit & read.held]
        life, written = max(((each.request["life"], each.sent) for each in held), default=(0, 0))
        possible = set(_positions([each for each in own if each.request["life"] == life], read))
        if any(each.request["stream"] == name and written < each.sent < event.done for each in deletions):
            fresh = (each for each in own if each.request["life"] > life and not each.end)
            possible |= {(0, None), *((0, each.request["cursor"]) for each in fresh)}
        stream = listed.get(name, {"next_offset": 0})
        found = stream["next_offset"], stream.get("cursor")
        yield None if found in possible else f"{event} has {name} at {found}, and the rows of one of {possible}"


def _positions(batches: list[Batch], read: Read) -> Iterator[tuple[int, str | None]]:
    """The cursor is that of the last batch with rows that had one, unless a batch without rows has followed it."""
    held = [each for each in batches if each.bit & read.held]
    offset = sum(each.request["count"] for each in held)
    cursors = ((each.end, each.request["cursor"]) for each in held if each.request["cursor"])
    marked_at, cursor = max(cursors, default=(0, None))
    bare = [each for each in batches if not each.request["count"] and marked_at <= each.end <= offset]
    yield from ((offset, each.request["cursor"]) for each in bare)
    if not any(each.acknowledged < read.event.sent for each in bare):
        yield offset, cursor


def restores_keep_positions(facts: Facts) -> Cases:
    """One from before the backup gives exactly the rows since. A later one does too, or is refused."""
    for _, read in _restored(facts):
        event = read.event
        for since in event.reply["positions"]:
            if outcome(since) == "rows":
                holds = sorted(since["earlier"] + since["batches"]) == sorted(event.reply["batches"])
            else:
                holds = outcome(since) == "bad_position" and since["taken"] > event.sent
            yield None if holds else f"{event} wrongly gave {outcome(since)} since a position of {since['taken']:.3f}"


def restores_keep_removals(facts: Facts) -> Cases:
    terms = facts.of("start")[0].request
    for table in pruned_tables(facts):
        for event in table.own("restored", "survey"):
            yield next(_wrong_rows(table, event, terms), None)


def _wrong_rows(table: Pruned, event: Event, terms: Json) -> Iterator[str]:
    survey = Survey(event, set(ids_in(event.reply)))
    held = [row for row in table.held_by(survey) if row.put.sent < event.done]
    if len(held) != len(ids_in(event.reply)):
        yield f"{event} holds rows that are doubled, were refused or had not been sent"
    puts = {id(row.put) for row in held}
    for row in held:
        replaced = any(id(each) in puts and succeeded(row.put) < each.sent for each in row.removers)
        if replaced or row.surely_removed < event.sent:
            yield f"{event} holds {row}, which was removed"
    # A retention that was on during the backup goes on in the new cluster.
    read_at = terms["at_millis"] / 1000 + terms["clock_error_seconds"] + event.request["read"]
    retentions = (each for each in table.own("retention") if each.sent < event.done and event.sent < each.done)
    expired_before = max((read_at - each.request["keep_seconds"] for each in retentions), default=0)
    for row in lacking(table, survey):
        if event.done < row.may_go and (row.at is None or row.at >= expired_before):
            yield f"{event} lacks {row}, which nothing had asked for"


def _restored(facts: Facts) -> Iterator[tuple[Table, Read]]:
    return ((table, read) for table in facts.tables.values() for read in table.scans if read.event.kind == "restored")
