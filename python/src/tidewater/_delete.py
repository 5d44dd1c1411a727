"""Deletes rows."""

import uuid
from dataclasses import dataclass
from datetime import UTC, datetime

from ._net._router import Router

_POLL_MILLIS = 10_000


@dataclass(frozen=True)
class Deletion:
    """How many rows a delete removed, and when their last copy will have left the bucket. A dry run has no time."""

    rows: int
    gone_by: datetime | None


def check_filter(name: str, text: object) -> None:
    """To a scan, None means every row."""
    if not isinstance(text, str):
        raise TypeError(f'{name} must be a filter such as "id = 7", not {type(text).__name__}')


async def delete_rows(router: Router, table: str, where: str) -> Deletion:
    which = {"table": table, "id": str(uuid.uuid4()), "where": where}
    begun = await router.call({"op": "begin_delete"} | which)
    cut = {name: begun[name] for name in ("table_id", "schema_id", "begun_at_millis")}
    while True:
        reply = await router.call({"op": "delete_rows", "wait_millis": _POLL_MILLIS} | which | cut)
        if "gone_by_millis" in reply:
            return Deletion(reply["rows"], datetime.fromtimestamp(reply["gone_by_millis"] / 1000, UTC))
