"""Deletes rows, and changes a table's columns, partitioning and order."""

import copy
import random
import uuid

from history_check.fields import AT, BORN, NEST, value_fields
from history_check.load import checkpoints
from history_check.load.pruning import marked
from history_check.load.pruning.subject import Subject
from history_check.record import NO_REPLY, Json, outcome

NAMES = "abcd"  # few, so that a name soon passes to another field
LAYOUTS = {"partition_by": [[], ["tag"], ["bucket(2, id)"]], "sort_by": [[], ["tag"], ["id desc"]]}
MOST_SCHEMAS = 100
COMMITS_FOR_A_ROUND = 17  # docs/base-tables.md


def delete(subject: Subject) -> None:
    """The filter often fits rows that are yet to come."""
    first = marked.next_id() - random.choice([100, 400, 2000])
    picked = {"tag": random.randrange(marked.TAGS), "first": first, "last": first + random.randrange(800)}
    if random.random() < 0.3:
        dry_run = random.random() < 0.3
        body = {"where": marked.where(picked), "dry_run": dry_run}
        send = subject.post("dry_run" if dry_run else "delete", "delete", body, "deleted", picked=picked)
        subject.client.impatiently(lambda _: send())
    else:
        event = subject.client.recorder.begin("delete", subject.table.request("delete", picked=picked), "")
        subject.client.recorder.finish(event, _delete_by_calls(subject, marked.where(picked)))


def _delete_by_calls(subject: Subject, where: str) -> Json:
    """It may dawdle once it has begun, until maintenance has joined later rows to those that it must take."""
    client, table = subject.client, subject.table
    first = {"op": "begin_delete", "table": table.name, "id": str(uuid.uuid4()), "where": where}
    begun = client.call(first)
    notes = {"began": client.recorder.now()}
    for _ in range(random.choice([0, 0, 2, 2, COMMITS_FOR_A_ROUND])):
        if client.pause(1.5):
            client.impatiently(checkpoints.in_one_request, table)
    if random.random() < 0.3:
        client.call(first)
    step = first | {key: begun[key] for key in ("table_id", "schema_id", "begun_at_millis")} | {"op": "delete_rows"}
    if random.random() < 0.15:
        client.call(step | {"wait_millis": 0})
        return {"result": NO_REPLY, "message": "abandoned"} | notes
    while True:
        reply = client.call(step | {"wait_millis": checkpoints.WATCH_MILLIS})
        if outcome(reply) != "deleted" or reply.get("gone_by_millis"):
            return reply | notes


def change_a_column(subject: Subject) -> None:
    """Nobody else changes this table's definition, so the outcome is known in advance."""
    definition = subject.describe()
    schemas = definition["schemas"]
    if len(schemas) >= MOST_SCHEMAS:
        return
    parent = random.choice(["", "nest."])
    paths, used = [parent + name for name in NAMES], list(value_fields(schemas[-1]))
    if swaps_times := random.random() < 0.25:
        paths, used = list(marked.TIME_NAMES), [f["name"] for f in schemas[-1]["fields"] if f["id"] in (AT, BORN)]
    taken = [path for path in paths if path in used]
    old, new = random.choice(taken), random.choice([path for path in paths if path not in used])
    name = new.removeprefix(parent)
    request = change_of(subject, definition)
    if swaps_times or random.random() < 0.5:
        request |= {"change": {"kind": "rename_column", "column": old, "to": name}}
    elif len(taken) > 2:
        request |= {"change": {"kind": "drop_column", "column": old}}
    else:
        request |= {"op": "alter_table", "schema": _with_a_field(schemas, name, nested=bool(parent))}
    subject.client.call(request)


def change_the_layout(subject: Subject) -> None:
    kind = random.choice(list(LAYOUTS))
    change = {"kind": kind, "terms": random.choice(LAYOUTS[kind])}
    subject.client.call(change_of(subject, subject.describe()) | {"change": change})


def change_of(subject: Subject, definition: Json) -> Json:
    read = {"from_schema_id": len(definition["schemas"]) - 1, "from_revision": definition["rules"]["revision"]}
    return subject.table.request("change_table", **read)


def _with_a_field(schemas: list[Json], name: str, nested: bool) -> Json:
    field = 1 + max(each for schema in schemas for each in value_fields(schema).values())
    schema = copy.deepcopy(schemas[-1])
    nest = next(each for each in schema["fields"] if each["id"] == NEST)
    (nest["type"] if nested else schema)["fields"].append(marked.column(field, name))
    return schema
