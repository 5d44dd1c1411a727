"""Promise 7: rows leave only when asked for."""

from collections.abc import Iterable, Iterator
from math import inf

from history_check.judge.cases import Cases
from history_check.judge.facts import Facts
from history_check.judge.pruned import Pruned, Row, Survey, ids_in, pruned_tables, succeeded, surveys
from history_check.record import Event, Json, outcome


def deletes_remove_earlier_rows(facts: Facts) -> Cases:
    """The same holds once a replacement has succeeded."""
    for table, survey in surveys(facts):
        left = next((row for row in table.held_by(survey) if row.surely_removed < survey.event.sent), None)
        yield f"{survey.event} holds {left}, which was removed by {left.surely_removed:.3f}" if left else None


def only_asked_rows_are_removed(facts: Facts) -> Cases:
    """A receipt's read has the times of its checkpoint, so this also holds it to the rows that it had then."""
    for table, survey in surveys(facts):
        lost = next((row for row in lacking(table, survey) if survey.event.done < row.may_go), None)
        yield f"{survey.event} lacks {lost}, which nothing had asked for" if lost else None


def lacking(table: Pruned, survey: Survey) -> Iterator[Row]:
    begun = {id(row.put) for row in table.held_by(survey)}
    absent = (table.rows[number] for number in table.rows.keys() - survey.held)
    return (row for row in absent if survey.owes(row) or id(row.put) in begun)


def removed_rows_stay_removed(facts: Facts) -> Cases:
    for table in pruned_tables(facts):
        gone: dict[int, float] = {}
        for survey in table.surveys:
            for row in lacking(table, survey):
                gone[row.id] = min(gone.get(row.id, inf), survey.event.done)
        for survey in table.surveys:
            back = next((row for row in table.held_by(survey) if gone.get(row.id, inf) < survey.event.sent), None)
            yield f"{survey.event} holds {back}, which had gone at {gone[back.id]:.3f}" if back else None


def kept_rows_appear_once(facts: Facts) -> Cases:
    for table, survey in surveys(facts):
        sent = sum(row.put.sent < survey.event.done for row in table.held_by(survey))
        odd = len(ids_in(survey.event.reply)) - sent
        yield f"{survey.event} holds {odd} rows that are doubled, were refused or had not been sent" if odd else None


def removals_are_counted(facts: Facts) -> Cases:
    """By a delete itself, a dry run, a count and the table's figures."""
    for table in pruned_tables(facts):
        for event in table.own("delete", "deleted"):
            rows = (row for row in table.rows.values() if any(each is event for each in row.removers))
            yield _miscount(event, rows)
        for event in table.own("dry_run", "deleted"):
            yield _miscount(event, (row for row in table.rows.values() if row.passes(event.request["picked"])))
        for event in table.own("tally", "count"):
            yield _miscount(event, table.rows.values())


def _miscount(event: Event, rows: Iterable[Row]) -> str | None:
    least = most = 0
    for row in rows:
        most += row.put.sent < event.done and event.sent < row.surely_removed
        least += succeeded(row.put) < event.sent and not _may_go_otherwise(row, event, event.done)
    return (
        None if least <= event.reply["rows"] <= most else f"{event} gave {event.reply['rows']}, not {least} to {most}"
    )


def _may_go_otherwise(row: Row, remover: Event, by: float) -> bool:
    return row.may_go < by and (row.expires < by or any(e is not remover and e.sent < by for e in row.removers))


def replaces_are_atomic(facts: Facts) -> Cases:
    for table, survey in surveys(facts):
        if table.replaces:
            yield next(_halves(table, survey), None)


def _halves(table: Pruned, survey: Survey) -> Iterator[str]:
    end = survey.event.done
    held = {id(put) for put in table.replaces if any(row.id in survey.held for row in table.rows_of(put))}
    lacked = {id(put) for put in table.replaces if any(end < row.may_go for row in table.rows_of(put))} - held
    for row in table.held_by(survey):
        for put in row.removers:
            if id(put) in held and succeeded(row.put) < put.sent:
                yield f"{survey.event} holds both {row} and the {put} that replaces it"
    for row in lacking(table, survey):
        if row.may_go < end < row.expires and all(id(each) in lacked for each in row.removers if each.sent < end):
            yield f"{survey.event} holds neither {row} nor a commit that replaces it"


def since_tells_of_replacements(facts: Facts) -> Cases:
    """It fails exactly across a replacement, unless told not to, and otherwise gives the new rows that are left."""
    for table in pruned_tables(facts):
        by_end = {survey.event.done: survey for survey in table.surveys}
        for later in table.surveys:
            since = later.event.reply.get("since", {})
            if outcome(since) in ("survey", "rows_replaced"):
                yield _misled(table, by_end[since["earlier_done"]], later, since)


def _misled(table: Pruned, earlier: Survey, later: Survey, since: Json) -> str | None:
    what = f"the scan of {later.event} since {earlier.event}"
    if outcome(since) == "rows_replaced":
        between = any(earlier.event.sent < succeeded(put) and put.sent < later.event.done for put in table.replaces)
        return None if between and not since["include_replacements"] else f"{what} got {since}"
    new = later.held - earlier.held
    for put in table.replaces if earlier.held and not since["include_replacements"] else []:
        between = earlier.event.done < put.sent and succeeded(put) < later.event.sent
        if between or any(row.id in new for row in table.rows_of(put)):
            return f"{what} did not tell of the {put}"
    found = sorted(ids_in(since))
    return None if found == sorted(new) else f"{what} gave {len(found)} rows, which are not the {len(new)} new ones"
