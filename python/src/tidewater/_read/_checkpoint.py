"""The checkpoint loop: seal each tablet once, then trigger and watch with that ticket until a receipt covers it."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass

from .._errors import ErrorCode, TidewaterError
from .._net._protocol import Message
from .._net._router import Router
from .._net._timing import AFTER_EARLY_REPLY, now, together

_QUIET_POLL_MILLIS = 10_000
_NEWSY_POLL_MILLIS = 1_000


@dataclass(frozen=True)
class Ticket:
    """A whole checkpoint of one table, which any process can finish. Its fields are those of the CLI's JSON."""

    table: str
    table_id: str
    generations: list[int]
    sealed_at_millis: int
    origin: str | None = None

    def is_covered_by(self, receipt: Message | None) -> bool:
        """The positive proof that a checkpoint needs: the same table, and every tablet published far enough."""
        return (
            receipt is not None
            and receipt["table_id"] == self.table_id
            and len(receipt["published"]) == len(self.generations) > 0
            and all(mark >= wanted for mark, wanted in zip(receipt["published"], self.generations, strict=True))
        )


@dataclass(frozen=True)
class Progress:
    """Why one tablet of a checkpoint waits.

    `state` is queued (behind `place` others), running, committing, failing or done. While a step is being sent again
    it is that error's code, such as moved.
    """

    table: str
    tablet: int
    state: str
    place: int = 0
    cause: str | None = None


@dataclass(frozen=True)
class Checkpoints:
    router: Router
    on_progress: Callable[[Progress], None] | None = None

    async def checkpoint(self, table: str) -> Message:
        ticket, home = await self._seal(table, trigger=True)
        receipt: Message | None = home.get("receipt")
        return receipt if receipt and ticket.is_covered_by(receipt) else await self.finish(ticket)

    async def seal(self, table: str) -> Ticket:
        ticket, _ = await self._seal(table, trigger=False)
        return ticket

    async def compact(self, table: str, table_id: str, tablets: int) -> list[Progress]:
        call = {"op": "compact", "table": table, "table_id": table_id}
        replies = await together(self._call(call | {"tablet": tablet}) for tablet in range(tablets))
        return [_progress(table, tablet, reply) for tablet, reply in enumerate(replies)]

    async def compact_fully(self, table: str) -> None:
        receipt = await self.checkpoint(table)
        call = {"op": "compact", "table": table, "table_id": receipt["table_id"], "tablet": 0}
        while (await self._call(call | {"wait_millis": _QUIET_POLL_MILLIS}))["state"] != "done":
            pass

    async def finish(self, ticket: Ticket) -> Message:
        """Only the home's receipt ends the wait. Watching the other tablets triggers them, and tells why they wait."""
        if not ticket.generations:
            raise TidewaterError(ErrorCode.BAD_TICKET, f"the ticket for {ticket.table} is empty")
        tablets = [tablet for tablet, generation in enumerate(ticket.generations) if generation or tablet == 0]
        watches = [asyncio.create_task(self._watch(ticket, tablet)) for tablet in tablets]
        try:
            unfinished = set(watches)
            while not watches[0].done():
                finished, unfinished = await asyncio.wait(unfinished, return_when=asyncio.FIRST_COMPLETED)
                await together(finished)
            receipt: Message = watches[0].result()["receipt"]
            return receipt
        finally:
            for watch in watches:
                watch.cancel()

    async def _seal(self, table: str, *, trigger: bool) -> tuple[Ticket, Message]:
        call = {"op": "seal", "table": table, "tablet": 0, "trigger": trigger}
        home = await self._call(call | {"all": True})
        unsealed = range(1, 1 if "generations" in home else home["tablets"])
        others = (call | {"table_id": home["table_id"], "tablet": tablet} for tablet in unsealed)
        seals = [home, *await together(map(self._call, others))]
        generations = home.get("generations", [seal["generation"] for seal in seals])
        for seal in seals:
            named = seal["receipt"]["table"] if "receipt" in seal else table
            if (named, seal["table_id"], seal["tablets"]) != (table, home["table_id"], len(generations)):
                raise TidewaterError(ErrorCode.INTERNAL, f"a seal of {table} was answered with {seal}")
        return Ticket(table, home["table_id"], generations, time.time_ns() // 10**6, home.get("origin")), home

    async def _watch(self, ticket: Ticket, tablet: int) -> Message:
        wait_millis = _NEWSY_POLL_MILLIS if self.on_progress else _QUIET_POLL_MILLIS
        call = {"op": "watch", "table": ticket.table, "table_id": ticket.table_id, "tablet": tablet}
        if ticket.origin is not None:
            call["origin"] = ticket.origin
        early_replies = 0
        while True:
            began = now()
            reply = await self._call(call | {"generations": ticket.generations, "wait_millis": wait_millis})
            if ticket.is_covered_by(reply.get("receipt")):
                return reply
            self._report(_progress(ticket.table, tablet, reply))
            if tablet != 0 and reply["state"] == "done":
                return reply
            early_replies = early_replies + 1 if (now() - began) * 1000 < wait_millis / 2 else 0
            if early_replies:
                await asyncio.sleep(AFTER_EARLY_REPLY.after(early_replies, self.router.random))

    def _call(self, call: Message) -> asyncio.Future[Message]:
        table, tablet = call["table"], call["tablet"]
        return self.router.call(call, lambda why: self._report(Progress(table, tablet, why.code, 0, why.message)))

    def _report(self, progress: Progress) -> None:
        if self.on_progress is not None:
            self.on_progress(progress)


def _progress(table: str, tablet: int, reply: Message) -> Progress:
    return Progress(table, tablet, reply["state"], reply["place"], reply.get("cause"))
