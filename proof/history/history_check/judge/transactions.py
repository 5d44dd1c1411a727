"""Promise 6: a transaction's rows are stored with its cursor, or not at all.

A commit is also one of its table's batches, so the checks of the other promises hold it to theirs.
"""

from collections.abc import Iterator
from math import inf

from history_check.judge.cases import Cases, never_differs
from history_check.judge.facts import Batch, Facts, Table
from history_check.judge.frontier import Frontier
from history_check.record import Event

HOLDERS_REMEMBERED = 8


def commits_are_atomic(facts: Facts) -> Cases:
    for table, commits, _ in _names(facts):
        for read in table.reads:
            sizes = {batch: distinct for batch, _, distinct, _ in read.event.reply["batches"]}
            held = [each.request for each in commits if each.bit & read.held]
            if torn := [each["number"] for each in held if sizes[each["batch"]] != each["count"]]:
                yield f"{read.event} holds a part of the commits {torn}"
            else:
                numbers = [each["number"] for each in held]
                yield None if numbers == list(range(1, len(held) + 1)) else f"{read.event} holds the commits {numbers}"


def cursors_match_commits(facts: Facts) -> Cases:
    """An open gives a commit's own cursor, is behind nothing that was known, and later scans hold that commit."""
    for table, commits, opens in _names(facts):
        by_cursor = {(each.request["number"], each.request["cursor"]): each for each in commits}
        known = [(_known_stored(table, each), each.request["number"]) for each in commits]
        reached = Frontier(known + [(event.done, event.reply["commits"]) for event in opens], max)
        for event in opens:
            state = event.reply["commits"], event.reply.get("cursor")
            if state[0] < reached.before(event.sent):
                yield f"{event} gave {state}, after commit {reached.before(event.sent)}"
            elif last := by_cursor.get(state):
                later = (read for read in table.scans if read.event.sent > event.done)
                yield next(filter(None, (table.lacks(read.event, read.held, last.bit) for read in later)), None)
            else:
                yield None if state == (0, None) else f"{event} gave {state}, which nobody committed"
        stored = (each for each in commits if _known_stored(table, each) < inf)
        yield from never_differs("the batch", ((each.request["number"], each.copies[0], str(each)) for each in stored))


def fenced_commits_store_nothing(facts: Facts) -> Cases:
    for table, commits, opens in _names(facts):
        for commit in commits:
            opened, number = commit.request["opened"], commit.request["number"]
            fences = [copy for copy in commit.copies if copy.outcome == "transaction_fenced"]
            fences += [event for event in opens if event.sent > opened and event.reply["commits"] < number]
            if fences:
                stored = _known_stored(table, commit) < inf
                yield f"{commit} was stored, though {fences[0]} gave {fences[0].reply}" if stored else None


def last_commits_are_remembered(facts: Facts) -> Cases:
    """An outcome is forgotten only once its holder has committed again, or enough others have."""
    for table, commits, _ in _names(facts):
        stored = [each for each in commits if _known_stored(table, each) < inf]
        for copy in (copy for commit in commits for copy in commit.copies):
            later = (each for each in stored if each.request["number"] > copy.request["number"])
            holders = {each.request["opened"] for each in later if each.sent < copy.done}
            excused = copy.request["opened"] in holders or len(holders) >= HOLDERS_REMEMBERED
            yield f"{copy} got {copy.reply}" if copy.outcome == "commit_forgotten" and not excused else None


def jobs_handle_each_row_once(facts: Facts) -> Cases:
    """The stored commits stand for each input batch once, and for all that were acknowledged before their runs."""
    for table, commits, _ in _names(facts):
        handled = 0
        for commit in (each for each in commits if each.bit & table.ever_read):
            source, event = facts.tables[commit.request["source"]], commit.copies[0]
            for number, *contents in commit.request["inputs"]:
                batch = source.batches.get(number)
                if not batch or contents != [batch.request[key] for key in ("count", "count", "digest")]:
                    yield f"{event} was made of batch {number} as {contents}, which nobody sent"
                elif batch.bit & handled:
                    yield f"{event} handled {batch} again"
                else:
                    handled |= batch.bit
            yield source.lacks(event, handled, source.acknowledged.before(commit.request["began"]))


def _names(facts: Facts) -> Iterator[tuple[Table, list[Batch], list[Event]]]:
    """Each output table, which has one name, with the commits that were tried, by number, and the opens."""
    opens = facts.of("open_transaction", "opened")
    for table_id in sorted({event.request["table_id"] for event in opens}):
        table = facts.tables[table_id]
        yield table, table.commits, [event for event in opens if facts.table_of(event) is table]


def _known_stored(table: Table, commit: Batch) -> float:
    return min([commit.acknowledged, *(read.event.done for read in table.reads if read.held & commit.bit)])
