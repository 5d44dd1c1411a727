"""Deletes rows, turns retention on and off, and renames and drops columns."""

import json
import random
import time
import uuid
from datetime import timedelta
from functools import partial

import tidewater

from history_check.load import checkpoints
from history_check.load.pruning.clients import HTTP, Clients
from history_check.load.tables import Table
from history_check.parts import AGES_SECONDS, KEEP_SECONDS, PARTS, value_columns
from history_check.record import NO_REPLY, PYTHON_CLIENT, Json, outcome

NAMES = "abcdef"  # few, so that a name soon passes to another column


def delete(clients: Clients, table: Table) -> None:
    """Takes one part of the batches of some seconds, or all of them. Often the filter also fits batches yet to come."""
    end = time.time() + random.choice([3, 3, -random.uniform(0, 60)])
    first, last = int((end - random.uniform(1, 8)) * 10**6), int(end * 10**6)
    part = random.choice([None, *range(PARTS)])
    where = f"batch between {first} and {last}" + ("" if part is None else f" and part = {part}")
    dry_run, way = random.random() < 0.1, clients.draw("delete")
    request = table.request("delete", first=first, last=last, part=part, dry_run=dry_run)
    clients.record("delete", request, way, partial(_delete, clients, table, where, dry_run, way))


def _delete(clients: Clients, table: Table, where: str, dry_run: bool, way: str) -> Json:
    wire = clients.http.wire
    if way == HTTP and not dry_run and random.random() < 0.6:
        return _delete_step_by_step(clients, table, where)
    if way == HTTP:
        body = {"where": where, "dry_run": dry_run}
        return wire.send(random.choice(wire.nodes), f"/v1/tables/{table.name}/delete", body, _deleted)
    if way == PYTHON_CLIENT:
        return {"result": "deleted", "rows": clients.python.delete(table.name, where, dry_run=dry_run)}
    printed = clients.command("delete", table.name, "--where", where, "--dry-run" if dry_run else "--yes")
    return {"result": "deleted", "rows": json.loads(printed)["rows" if dry_run else "deleted_rows"]}


def _deleted(content: bytes) -> Json:
    return {"result": "deleted", "rows": json.loads(content)["rows"]}


def _delete_step_by_step(clients: Clients, table: Table, where: str) -> Json:
    """Dawdles after the cut, so that later rows are merged and compacted with those that it must take."""
    client = clients.http
    ticket = checkpoints.Ticket(table, client.recorder.now(), [])
    for tablet in range(table.tablets):
        ticket.generations.append(client.call(table.request("cut", tablet=tablet))["generation"])
    began = {"began": client.recorder.now()}
    client.pause(4)
    checkpoints.finish(client, ticket, resumed=True)
    cut = {"id": str(uuid.uuid4()), "generations": ticket.generations, "schema_id": len(clients.schemas(table)) - 1}
    request = table.request("delete_rows", **cut, where=where, wait_millis=0)
    if random.random() < 0.1:
        client.attempt(request)
        return {"result": NO_REPLY, "message": "abandoned"} | began
    while (reply := client.call(request | {"wait_millis": checkpoints.WATCH_MILLIS})).get("done") is False:
        pass
    return reply | began


def keep_for_a_while(clients: Clients, subject: str, table: Table, sweep_seconds: float) -> None:
    """Sets the retention of the table or of its namespace, waits for rows to expire, and takes it away again."""
    client = clients.http
    event = client.recorder.begin("retention", table.request("retention"), "")
    set_retention(clients, subject, {"column": "at", "keep_millis": KEEP_SECONDS * 1000})
    while client.pause(KEEP_SECONDS) and random.random() < 0.8:
        _await_expiry(clients, table, sweep_seconds)
    _await_expiry(clients, table, sweep_seconds)
    set_retention(clients, subject, None)
    client.recorder.finish(event, {})


def set_retention(clients: Clients, subject: str, retention: Json | None) -> None:
    """`{}` keeps rows for ever, and None leaves it to the namespace."""
    if retention == {} or clients.draw("set_retention") != PYTHON_CLIENT:
        kept = clients.http.call({"op": "read_retention", "subject": subject})
        request = {"op": "set_retention", "subject": subject, "table_id": kept.get("table_id")}
        reply = clients.http.call(request | {"version": kept["version"], "retention": retention})
        if reply.get("own") != retention:
            raise RuntimeError(f"setting the retention of {subject} to {retention} gave {reply}")
    else:
        period = timedelta(seconds=KEEP_SECONDS)
        clients.python.set_retention(subject, tidewater.Retention(period, by="at") if retention else None)


def _await_expiry(clients: Clients, table: Table, sweep_seconds: float) -> None:
    """Waits for merged rows that have outlived the period by a sixth of it. The wait counts from the next sweep."""
    client, due = clients.http, time.time() - KEEP_SECONDS * 7 / 6
    overdue = (
        f"part = {part} and batch < {int((due + age) * 10**6)}"
        for part, age in enumerate(AGES_SECONDS[:2])
        if age is not None
    )
    body = {"where": " or ".join(overdue), "base_only": True, "count": True}
    count = partial(client.fetch, "overdue", table.request("count"), f"/v1/tables/{table.name}/scan", body, _counted)
    sent = client.recorder.now()
    while client.insist(count)["count"]:
        time.sleep(0.5)
    client.recorder.add("expiry", min(sent + sweep_seconds, client.recorder.now()), table.request("expiry"), {})


def _counted(content: bytes) -> Json:
    return {"result": "count", "count": json.loads(content)["count"]}


def change_a_column(clients: Clients, table: Table) -> None:
    """Nobody else changes this table's columns, so the outcome is known in advance."""
    schemas = clients.schemas(table)
    columns = value_columns(schemas[-1])
    old, new = random.choice([*columns]), random.choice([each for each in NAMES if each not in columns])
    op = random.choice(["rename_column", "rename_column", "add_column" if len(columns) < 3 else "drop_column"])
    names = {"add_column": [new], "rename_column": [old, new], "drop_column": [old]}[op]
    way = clients.draw("rename_column")
    request = table.request(op, from_schema_id=len(schemas) - 1, names=names)
    clients.record("column_change", request, way, partial(_change, clients, table, schemas, op, names, way))
    clients.schemas(table)


def _change(clients: Clients, table: Table, schemas: list[Json], op: str, names: list[str], way: str) -> Json:
    arguments = [*names, "long"] if op == "add_column" else names
    if way == PYTHON_CLIENT:
        getattr(clients.python, op)(table.name, *arguments)
    elif way != HTTP:
        clients.command("table", op.replace("_", "-"), table.name, *arguments, *["--yes"] * (op == "drop_column"))
    else:
        request = table.request(op, from_schema_id=len(schemas) - 1) | dict(zip(["column", "to"], names, strict=False))
        if op == "add_column":
            field = 1 + max(each["id"] for each in schemas[-1]["fields"])
            fields = [*schemas[-1]["fields"], {"id": field, "name": names[0], "required": False, "type": "long"}]
            request |= {"op": "alter_table", "schema": {"type": "struct", "fields": fields}}
        if outcome(reply := clients.http.call(request, {"marked": True})) not in (
            "table",
            "schema_conflict",
        ):  # a copy may have won
            return reply
    return {"result": "changed"}
