"""Checkpoints as docs/http-api.md describes them, and the ways in which a client can leave one half done."""

import json
import random
from dataclasses import dataclass

from history_check.load.client import Client
from history_check.load.tables import Table
from history_check.record import UNKNOWN_OUTCOMES, Json, outcome

WATCH_MILLIS = 1000


@dataclass
class Ticket:
    table: Table
    began: float
    generations: list[int]
    origin: str | None = None

    def is_covered_by(self, receipt: Json | None) -> bool:
        return (
            receipt is not None
            and receipt["table_id"] == self.table.id
            and all(mark >= wanted for mark, wanted in zip(receipt["published"], self.generations, strict=True))
        )

    def watch(self, tablet: int, wait_millis: int = WATCH_MILLIS) -> Json:
        return self.table.request(
            "watch", tablet=tablet, generations=self.generations, origin=self.origin, wait_millis=wait_millis
        )


def seal(client: Client, table: Table, trigger: bool = True, give_up: float = 0.0) -> Ticket | None:
    """Seals each tablet in turn. `give_up` is the chance of walking away after each one."""
    ticket = Ticket(table, client.recorder.now(), [])
    for tablet in range(table.tablets):
        reply = client.call(table.request("seal", tablet=tablet, trigger=trigger))
        if outcome(reply) != "sealed" or random.random() < give_up:
            return None
        ticket.generations.append(reply["generation"])
        ticket.origin = ticket.origin or reply.get("origin")
    return ticket


def finish(client: Client, ticket: Ticket, resumed: bool = False) -> Json | None:
    """Watches until a receipt covers the ticket. Gives None if the ticket is refused."""
    waiting = [tablet for tablet, generation in enumerate(ticket.generations) if tablet and generation]
    while True:
        waiting = [tablet for tablet in waiting if client.call(ticket.watch(tablet, 0)).get("state") != "done"]
        reply = client.call(ticket.watch(0))
        if outcome(reply) != "progress" or ticket.is_covered_by(reply.get("receipt")):
            record_checkpoint(client, ticket, reply, resumed)
            return reply.get("receipt")


def record_checkpoint(client: Client, ticket: Ticket, reply: Json, resumed: bool) -> None:
    request = ticket.table.request("checkpoint", generations=ticket.generations, origin=ticket.origin, resumed=resumed)
    client.recorder.add("checkpoint", ticket.began, request, reply)


def in_one_request(client: Client, table: Table) -> Json:
    """The table route, on which a node runs the steps."""
    request = table.request("checkpoint", resumed=False)
    return client.fetch("checkpoint", request, f"/v1/tables/{table.name}/checkpoint", {}, _receipt)


def in_two_requests(client: Client, table: Table) -> Json:
    """The table routes again: one node seals, and another may finish the ticket."""
    began, path = client.recorder.now(), f"/v1/tables/{table.name}"
    sealed = client.fetch("route_seal", table.request("seal"), f"{path}/seal", {}, _ticket)
    if outcome(sealed) != "sealed":
        return sealed
    ticket = Ticket(table, began, sealed["ticket"]["generations"], sealed["ticket"].get("origin"))
    request = table.request("finish", origin=ticket.origin)
    reply = client.fetch("route_finish", request, f"{path}/checkpoint", sealed["ticket"], _receipt)
    if outcome(reply) not in UNKNOWN_OUTCOMES:
        record_checkpoint(client, ticket, reply, resumed=True)
    return reply


def _ticket(content: bytes) -> Json:
    return {"result": "sealed", "ticket": json.loads(content)}


def _receipt(content: bytes) -> Json:
    return {"result": "progress", "receipt": json.loads(content)}


def forge(client: Client, ticket: Ticket) -> None:
    """Watches a generation that was never sealed."""
    tablet = random.randrange(ticket.table.tablets)
    generations = [mark + (10**6 if index == tablet else 0) for index, mark in enumerate(ticket.generations)]
    client.call(Ticket(ticket.table, ticket.began, generations, ticket.origin).watch(tablet), {"forged": True})
