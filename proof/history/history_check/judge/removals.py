"""The exception to promise 1: docs/guarantees.md, "deletes and retention"."""

from collections import Counter
from collections.abc import Iterator
from math import inf

from history_check.judge.cases import Cases
from history_check.judge.facts import Facts
from history_check.judge.pruned import Pruned, began, pruned_tables
from history_check.record import Event


def only_named_rows_go(facts: Facts) -> Cases:
    """A receipt's read has the times of its checkpoint, so this also holds it to the rows that it had then."""
    for table in pruned_tables(facts):
        for survey in table.surveys:
            yield next(_losses(table, survey), None)


def _losses(table: Pruned, survey: Event) -> Iterator[str]:
    owed, held = table.owed(survey), _rows_by_part(survey)
    begun = {number for number, _ in held}
    for key, part in table.parts.items():
        wanted = part.batch.acknowledged < owed or key[0] in begun
        if wanted and survey.done < part.may_go and held.get(key, 0) < part.rows:
            yield f"{survey} holds {held.get(key, 0)} rows of {part}, which nothing had removed"


def kept_rows_are_as_sent(facts: Facts) -> Cases:
    for table in pruned_tables(facts):
        for survey in table.surveys:
            yield next(_strangers(table, survey), None)


def _strangers(table: Pruned, survey: Event) -> Iterator[str]:
    for number, index, rows, distinct, wrong, _ in survey.reply["parts"]:
        part = table.parts.get((number, index))
        if not part or part.batch.refused or part.batch.sent > survey.done:
            yield f"{survey} holds rows of batch {number}, which was refused or had not been sent"
        elif wrong or not rows == distinct <= part.rows:
            yield f"{survey} holds {rows} rows of {part}: {distinct} distinct, with {wrong} wrong values"


def deleted_rows_stay_deleted(facts: Facts) -> Cases:
    """A row has gone once a delete of it has succeeded, or a read that owed it has lacked it."""
    for table in pruned_tables(facts):
        gone = {id(part): part.deleted for part in table.parts.values()}
        for survey in table.surveys:
            owed, held = table.owed(survey), _rows_by_part(survey)
            for key, part in table.parts.items():
                if key not in held and part.batch.acknowledged < owed:
                    gone[id(part)] = min(gone[id(part)], survey.done)
        for survey in table.surveys:
            back = next((part for part, _, _ in table.held(survey) if gone[id(part)] < survey.sent), None)
            yield f"{survey} holds {back}, which had gone at {gone[id(back)]:.3f}" if back else None


def erased_rows_leave_the_bucket(facts: Facts) -> Cases:
    """Only Parquet files are searched. A search that misses rows that were kept proves nothing."""
    for event in facts.of("erasure"):
        yield f"{event} still found {event.reply}" if event.reply["keys"] or event.reply["unseen"] else None


def deletes_count_their_rows(facts: Facts) -> Cases:
    """The count may be short only by what something else can have taken."""
    for table in pruned_tables(facts):
        for delete in (each for each in table.deletes if each.outcome == "deleted"):
            rivals = [each for each in table.deletes if each is not delete and each.sent < delete.done]
            rivals = [each for each in rivals if not each.request["dry_run"]]
            parts = [part for part in table.parts.values() if part.matches(delete) and not part.batch.refused]
            most = sum(part.rows for part in parts if part.batch.sent < began(delete) and delete.sent < part.deleted)
            untouched = [
                part
                for part in parts
                if part.batch.acknowledged < delete.sent
                and not any(part.matches(each) and part.batch.sent < began(each) for each in rivals)
            ]
            expiring = min((each.sent for each in table.retentions), default=inf) < delete.done
            least, rows = 0 if expiring else sum(part.rows for part in untouched), delete.reply["rows"]
            yield None if least <= rows <= most else f"{delete} counted {rows} rows, not {least} to {most}"


def new_rows_leave_out_the_removed(facts: Facts) -> Cases:
    """The rows since a receipt are exactly those of the later one that it lacked."""
    for table in pruned_tables(facts):
        receipts = {each.request.get("metadata_location"): each for each in table.surveys}
        for survey in (each for each in table.surveys if "new_parts" in each.reply):
            had = _rows_by_part(receipts[survey.reply["earlier"]]) if survey.reply["earlier"] else {}
            wanted = Counter(tuple(each) for each in survey.reply["parts"] if tuple(each[:2]) not in had)
            found = Counter(map(tuple, survey.reply["new_parts"]))
            odd = [*(wanted - found), *(found - wanted)]
            yield f"{survey} and its new rows differ in {odd[:3]}" if odd else None


def _rows_by_part(survey: Event) -> dict[tuple[int, int], int]:
    return {(number, index): rows for number, index, rows, *_ in survey.reply["parts"]}
