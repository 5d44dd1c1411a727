"""Deletes rows, and sets how long they are kept."""

import uuid
from dataclasses import dataclass
from datetime import timedelta
from typing import Self

from ._checkpoint import Checkpoints
from ._protocol import Message
from ._router import Router
from ._tables import Tables

_POLL_MILLIS = 10_000
_MILLISECOND = timedelta(milliseconds=1)


@dataclass(frozen=True)
class Retention:
    """Rows are kept for `keep` after the time in their column `by`. With neither they are kept for ever."""

    keep: timedelta | None = None
    by: str | None = None

    @classmethod
    def from_reply(cls, reply: Message) -> Self:
        rule = reply["in_force"]
        return cls(rule["keep_millis"] * _MILLISECOND, rule["column"]) if rule else cls()

    def to_message(self) -> Message:
        return {"column": self.by, "keep_millis": None if self.keep is None else self.keep // _MILLISECOND}


@dataclass(frozen=True)
class Removals:
    router: Router

    async def delete(self, table: str, where: str) -> int:
        checkpoints = Checkpoints(self.router)
        ticket = await checkpoints.cut(table)
        described = await Tables(self.router).describe(table)
        await checkpoints.finish(ticket)
        call = {"op": "delete_rows", "table": table, "table_id": ticket.table_id, "id": str(uuid.uuid4())}
        rows = {"generations": ticket.generations, "schema_id": described.schema_id, "where": where}
        while not (reply := await self.router.call(call | rows | {"wait_millis": _POLL_MILLIS}))["done"]:
            pass
        return int(reply["rows"])

    async def retention(self, subject: str) -> Retention:
        return Retention.from_reply(await self._read(subject))

    async def set_retention(self, subject: str, retention: Retention | None) -> Retention:
        now = await self._read(subject)
        call = {"op": "set_retention", "subject": subject, "table_id": now.get("table_id"), "version": now["version"]}
        return Retention.from_reply(await self.router.call(call | {"retention": retention and retention.to_message()}))

    async def _read(self, subject: str) -> Message:
        return await self.router.call({"op": "read_retention", "subject": subject})
