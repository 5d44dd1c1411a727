"""Calls and replies as plain dictionaries, and where each call belongs."""

import zlib
from typing import Any, Protocol, TypeAlias

from ._errors import ErrorCode, TidewaterError

Message: TypeAlias = dict[str, Any]

RING_SIZE = 2**32

_RESULT_OF = {
    "create_table": "table",
    "describe_table": "table",
    "alter_table": "table",
    "drop_table": "done",
    "list_tables": "tables",
    "open_stream": "opened",
    "list_streams": "streams",
    "delete_stream": "done",
    "append": "appended",
    "convert_rows": "converted",
    "seal": "sealed",
    "compact": "progress",
    "watch": "progress",
    "routes": "routes",
    "status": "status",
}


class Transport(Protocol):
    async def send(self, address: str, calls: list[Message]) -> list[Message]:
        """Carries calls to one node, once. It may never return: the caller keeps the time, and cancels."""
        ...


def _hash(text: str) -> int:
    value = zlib.crc32(text.encode())
    value = (value ^ (value >> 16)) * 0x85EBCA6B % RING_SIZE
    value = (value ^ (value >> 13)) * 0xC2B2AE35 % RING_SIZE
    return value ^ (value >> 16)


def position_of(table: str, tablet: int = 0) -> int:
    return (_hash(table) + int(f"{tablet:032b}"[::-1], 2)) % RING_SIZE


def tablet_of(stream: str, tablets: int) -> int:
    return _hash(stream) % tablets


async def exchange(transport: Transport, address: str, calls: list[Message]) -> list[Message]:
    """One request. Each reply that comes back is of its call's kind, or is an error."""
    replies = await transport.send(address, calls)
    if len(replies) != len(calls):
        raise TidewaterError(ErrorCode.UNAVAILABLE, f"{address} sent an incomplete response")
    return [
        reply
        if reply.get("result") in ("error", _RESULT_OF[call["op"]])
        else {"result": "error", "code": "internal", "message": f"{address} answered {call['op']} with {reply}"}
        for call, reply in zip(calls, replies, strict=True)
    ]


def wait_of(call: Message) -> float:
    """How many seconds the call asks the node to hold it."""
    return float(call.get("wait_millis", 0)) / 1000
