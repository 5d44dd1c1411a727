"""Calls and replies as plain dictionaries, and where each call belongs."""

import asyncio
import zlib
from enum import Enum, auto
from functools import lru_cache
from typing import Any, Protocol, TypeAlias

Message: TypeAlias = dict[str, Any]

RING_SIZE = 2**32
ROUTES: Message = {"op": "routes", "doubted": [], "wait_millis": 0}
# The namespace of the tables that keep jobs. Each is named for the namespace whose jobs it keeps.
JOB_RECORDS = "_jobs"

_FOR_ANY_NODE = ("routes", "status", "top", "usage", "convert_rows")
_RESULT_OF = {
    "create_table": "table",
    "describe_table": "table",
    "alter_table": "table",
    "change_table": "table",
    "bring_columns": "table",
    "drop_table": "done",
    "list_tables": "tables",
    "open_stream": "opened",
    "list_streams": "streams",
    "delete_stream": "done",
    "append": "appended",
    "open_transaction": "transaction",
    "commit_parts": "done",
    "commit_if_unchanged": "done",
    "list_transactions": "transactions",
    "delete_transaction": "done",
    "open_job": "job",
    "commit_job": "done",
    "list_jobs": "jobs",
    "forget_job": "done",
    "begin_delete": "delete_begun",
    "delete_rows": "deleted",
    "convert_rows": "converted",
    "scan_table": "scanned",
    "seal": "sealed",
    "compact": "progress",
    "watch": "progress",
    "routes": "routes",
    "status": "status",
    "table_stats": "stats",
    "top": "top",
    "usage": "usage",
    "describe_namespace": "namespace",
    "limit_namespace": "namespace",
    "publish_every_merge": "namespace",
    "set_default_retention": "namespace",
}


class Health(Enum):
    """The state of the connection to one node.

    A slow one is heard, but is late with a ping. A silent one is open and owes replies, but nothing comes.
    """

    UP = auto()
    SLOW = auto()
    SILENT = auto()
    CLOSED = auto()


class Watcher(Protocol):
    def changed(self, address: str, health: Health) -> None: ...

    def learned(self, greeter: str | None, routes: Message) -> None:
        """Some or all of the routes. `greeter` is the address dialled, if they are its first words."""
        ...

    def met_stranger(self, address: str) -> None:
        """A node of another cluster has answered at the address, and is not used."""
        ...


class Transport(Protocol):
    watcher: Watcher

    def send(self, address: str, call: Message) -> asyncio.Future[Message]:
        """Carries a call to one node, once. It fails only with a `TidewaterError`, and cancelling abandons it."""
        ...


def name_of(address: str, number: int) -> str:
    """Stands for an address wherever one is taken, and has a connection of its own. The first name is the address."""
    return address if number == 1 else f"{address}#{number}"


def address_of(name: str) -> str:
    return name.partition("#")[0]


def _hash(text: str) -> int:
    value = zlib.crc32(text.encode())
    value = (value ^ (value >> 16)) * 0x85EBCA6B % RING_SIZE
    value = (value ^ (value >> 13)) * 0xC2B2AE35 % RING_SIZE
    return value ^ (value >> 16)


@lru_cache(maxsize=4096)
def position_of(table: str, tablet: int = 0) -> int:
    return (_hash(table) + int(f"{tablet:032b}"[::-1], 2)) % RING_SIZE


def tablet_of(stream: str, tablets: int) -> int:
    return _hash(stream) % tablets


def position_of_call(call: Message) -> int | None:
    if call["op"] in _FOR_ANY_NODE:
        return None
    if "job" in call or call["op"] == "list_jobs":
        return position_of(f"{JOB_RECORDS}.{call.get('namespace') or call.get('job', '').partition('.')[0]}")
    call = call.get("commit", call)
    return int(call["position"]) if "position" in call else position_of(call["table"], call.get("tablet", 0))


def reply_of(call: Message, reply: Message) -> Message:
    """A reply of the call's kind, or an error."""
    if reply.get("result") in ("error", _RESULT_OF[call["op"]]):
        return reply
    return {"result": "error", "code": "internal", "message": f"a node answered {call['op']} with {reply}"}
