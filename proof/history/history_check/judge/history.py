"""What the catalog says of a table's past: docs/catalog.md, "Following a table"."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from history_check.judge.cases import Cases, never_differs
from history_check.judge.checkpoints import totals_of
from history_check.judge.facts import Facts, Table
from history_check.record import Event, Json

# A node with a wrong clock knows the time to within a second and the delay of one listing.
WRONG_CLOCKS_ERROR_SECONDS = 5


def history_is_whole(facts: Facts) -> Cases:
    """Holds older snapshots, whose summaries are short, to the same account as those with whole ones."""
    told: list[tuple[tuple[str, int], Event, object]] = []
    for event in facts.of("lookup", "version") + facts.of("pinned", "version"):
        snapshots = event.reply["snapshots"]
        if not snapshots:
            continue
        breaks = _breaks(facts.tables[event.reply["table_id"]], snapshots)
        yield next((f"{event}: {child} does not follow {parent}" for parent, child in breaks), None)
        rows = snapshots[-1].get("rows", -1)
        for each in reversed(snapshots):
            if rows < 0 or each.get("rows", rows) != rows:
                yield f"{event}: {each} should hold {rows} rows, by what the later ones added"
            told.append(((event.reply["table_id"], each["id"]), event, (rows, each["added_rows"], each["totals"])))
            rows -= 0 if each["operation"] == "replace" else each["added_rows"]
        if snapshots[0]["sequence"] == 1 and rows:
            yield f"{event} holds {rows} rows that no snapshot added"
    yield from filter(None, never_differs("the summary", told))


def _breaks(table: Table, snapshots: list[Json]) -> Iterator[tuple[Json, Json]]:
    for parent, child in pairwise(snapshots):
        before, after = totals_of(parent), totals_of(child)
        linked = child["sequence"] == parent["sequence"] + 1 and child["parent"] == parent["id"]
        kept = all(after.get(tablet, 0) >= total for tablet, total in before.items())
        adds_rows = after != before or table.is_a_commit(child)
        if not (linked and kept and child["operation"] == ("append" if adds_rows else "replace")):
            yield parent, child


def history_is_kept_by_time(facts: Facts) -> Cases:
    """No snapshot goes before its time, and a consumer that has missed one is told so by an `overwrite`."""
    start = facts.of("start")[0].request
    wrong_clocks = [fault.sent for fault in facts.of("fault") if fault.request["fault"].startswith("clock ")]
    for event in facts.of("lookup", "version"):
        if event.request["whole"] and event.reply["snapshots"] and start["history_seconds"]:
            oldest = event.reply["snapshots"][0]
            error = start["snapshot_time_error_seconds"]
            if any(began < event.done for began in wrong_clocks):
                error = max(error, WRONG_CLOCKS_ERROR_SECONDS)
            age = event.done + error - (oldest["made_millis"] - start["at_millis"]) / 1000
            if oldest["sequence"] > 1 and age < start["history_seconds"]:
                yield f"{event} lacks a snapshot that was replaced {age:.1f} s before"
            else:
                marked = (oldest["operation"] == "overwrite") == (oldest["sequence"] > 1)
                yield None if marked else f"{event} begins with {oldest}"


def look_ups_show_every_merge(facts: Facts) -> Cases:
    """A table of one tablet may put its versions off, but a look-up waits for one. The last release might not."""
    since = _last_roll(facts)
    for event in facts.of("merged_lookup", "version"):
        snapshots, merged = event.reply["snapshots"], event.request["merged"]
        shown = totals_of(snapshots[-1]).get(0, 0) if snapshots else 0
        if event.sent >= since and event.reply["table_id"] == event.request["table_id"]:
            yield f"{event} shows {shown} generations, after {merged} were merged" if shown < merged else None


def base_scans_show_every_merge(facts: Facts) -> Cases:
    """A base-only scan waits for that version too. It has the rows of any older snapshot, and of the merges since."""
    sizes: dict[str, set[tuple[int, int]]] = defaultdict(lambda: {(0, 0)})
    for event in facts.of("merged_lookup", "version"):
        for newest in event.reply["snapshots"][-1:]:
            sizes[event.reply["table_id"]].add((totals_of(newest).get(0, 0), newest["rows"]))
    since = _last_roll(facts)
    for event in facts.of("scan", "rows"):
        if (merges := event.request.get("merges")) and event.sent >= since:
            due = max(
                rows + sum(added for first, _, added in merges if first > generations)
                for generations, rows in sizes[event.request["table_id"]]
                if generations <= merges[-1][1]
            )
            held = sum(entry[1] for entry in event.reply["batches"])
            yield f"{event} holds {held} rows, after {due} were merged" if held < due else None


def _last_roll(facts: Facts) -> float:
    return max((event.done for event in facts.of("fault") if event.request["fault"] == "roll"), default=0)
