"""Renames and drops: docs/columns.md."""

from collections.abc import Iterator

from history_check.judge.cases import Cases
from history_check.judge.facts import Facts
from history_check.judge.pruned import Pruned, pruned_tables
from history_check.parts import weight_of
from history_check.record import Event


def values_keep_their_columns(facts: Facts) -> Cases:
    """Each read must fit one of the schemas that were current while it ran."""
    for table in pruned_tables(facts):
        for survey in table.surveys:
            possible = table.schemas_during(survey.sent, survey.done)
            misfits = [next(_misfits(table, survey, table.schemas[each]), None) for each in possible]
            yield f"{survey} fits none of the schemas in {possible}: {misfits}" if all(misfits) else None


def _misfits(table: Pruned, survey: Event, schema: dict[str, int]) -> Iterator[str]:
    columns = survey.reply["columns"]
    if columns.keys() != schema.keys() or any(set(fields) - {schema[name]} for name, fields in columns.items()):
        yield f"its columns hold the fields {columns}, not {schema}"
    weights = [sum(map(weight_of, {*sent.values()} & {*schema.values()})) for sent in table.schemas]
    for part, rows, weight in table.held(survey):
        if weight != rows * weights[part.batch.request["schema_id"]]:
            yield f"{part} has lost or gained values"


def only_reused_names_stop_writers(facts: Facts) -> Cases:
    """A writer is refused exactly when a column that it knew is dropped, and another has had its name."""
    for table in pruned_tables(facts):
        for batch in table.table.batches.values():
            known = batch.request["schema_id"]
            for copy in (each for each in batch.copies if each.outcome == "schema_conflict"):
                latest = table.schemas_during(copy.sent, copy.done)[-1]
                reused = any(_reuses_a_name(table, known, each) for each in range(known, latest + 1))
                yield None if reused else f"{copy} in schema {known} got {copy.reply}"
            possible = table.schemas_during(batch.sent, batch.acknowledged)
            if any(each.outcome == "appended" for each in batch.copies):
                stale = all(_reuses_a_name(table, known, each) for each in possible)
                yield f"{batch} was taken in schema {known}, while the table had {possible}" if stale else None


def _reuses_a_name(table: Pruned, known: int, current: int) -> bool:
    schema = table.schemas[current]
    return any(field not in schema.values() and name in schema for name, field in table.schemas[known].items())


def column_changes_are_exact(facts: Facts) -> Cases:
    """An acknowledged change is the next schema, changes nothing else, and never uses an id again."""
    for table in pruned_tables(facts):
        for change in (each for each in table.changes if each.outcome == "changed"):
            index, (name, *renamed) = change.request["from_schema_id"], change.request["names"]
            wanted, found = dict(table.schemas[index]), [*table.schemas, {}][index + 1]
            if change.request["op"] == "add_column":
                used = max(field for schema in table.schemas[: index + 1] for field in schema.values())
                wanted[name] = max(found.get(name, 0), used + 1)
            else:
                wanted |= dict.fromkeys(renamed, wanted.pop(name))
            yield None if found == wanted else f"{change} of {change.request['names']} gave {found}, not {wanted}"
