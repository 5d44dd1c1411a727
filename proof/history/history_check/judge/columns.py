"""Renamed and dropped columns: docs/columns.md."""

from collections.abc import Iterator

from history_check.judge.cases import Cases
from history_check.judge.facts import Facts
from history_check.judge.pruned import Pruned, Survey, pruned_tables, surveys

Fields = dict[str, int]


def values_keep_their_columns(facts: Facts) -> Cases:
    """Each read must fit one of the schemas that were current while it ran."""
    for table, survey in surveys(facts):
        possible = table.schemas_during(survey.event)
        misfits = [next(_misfits(table, survey, table.schemas[each]), None) for each in possible]
        yield f"{survey.event} fits none of the schemas in {possible}: {misfits}" if all(misfits) else None


def _misfits(table: Pruned, survey: Survey, schema: Fields) -> Iterator[str]:
    for group in survey.event.reply["groups"]:
        for written in {table.rows[each].put.request["schema_id"] for each in group["ids"] if each in table.rows}:
            wanted = {path: field for path, field in schema.items() if field in table.schemas[written].values()}
            if group["fields"] != wanted:
                yield f"rows of schema {written} hold the fields {group['fields']}, not {wanted}"


def only_reused_names_stop_writers(facts: Facts) -> Cases:
    """The manual leaves open which name counts for a column that was renamed and then dropped."""
    for table in pruned_tables(facts):
        for put in (each for each in table.puts if each.request["way"] != "part"):
            known, possible = put.request["schema_id"], table.schemas_during(put)
            if put.outcome == "schema_conflict":
                while (
                    put.request["way"] == "handle" and known < possible[-1] and _only_adds(*table.schemas[known:][:2])
                ):
                    known += 1  # it may send those columns too
                excused = _may_be_stopped(table.schemas[known : possible.stop])
                yield None if excused else f"{put} in schema {known} got {put.reply}"
            elif put.outcome == "appended":
                stale = all(_must_be_stopped(table.schemas[known : each + 1]) for each in possible)
                yield f"{put} was taken in schema {known}, while the table had {possible}" if stale else None


def _only_adds(schema: Fields, following: Fields) -> bool:
    return schema.items() <= following.items()


def _may_be_stopped(line: list[Fields]) -> bool:
    dropped = {*line[0].values()} - {*line[-1].values()}
    named = {pair for schema in line for pair in schema.items()}
    return any(field in dropped and schema.get(path, field) != field for path, field in named for schema in line)


def _must_be_stopped(line: list[Fields]) -> bool:
    named = {pair for schema in line for pair in schema.items()}
    return any(
        line[-1].get(path, field) != field and all(name == path for name, each in named if each == field)
        for path, field in line[0].items()
    )


def column_changes_are_exact(facts: Facts) -> Cases:
    """An acknowledged rename or drop is the next schema, and changes no other field."""
    for table in pruned_tables(facts):
        for event in table.own("change_table", "table"):
            change, index = event.request["change"], event.request["from_schema_id"]
            wanted = dict(table.schemas[index])
            if field := wanted.pop(change.get("column"), None):
                if "to" in change:
                    wanted["".join(change["column"].rpartition(".")[:2]) + change["to"]] = field
                found = table.schemas[index + 1 : index + 2]
                yield None if found == [wanted] else f"{event} of {change} gave {found}, not {wanted}"
