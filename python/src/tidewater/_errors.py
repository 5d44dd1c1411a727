"""Error codes, which are the same in every client."""

from collections.abc import Mapping
from enum import StrEnum
from typing import Any, Self


class ErrorCode(StrEnum):
    BAD_REQUEST = "bad_request"
    BAD_ROWS = "bad_rows"
    LIMIT_EXCEEDED = "limit_exceeded"
    UNAUTHENTICATED = "unauthenticated"
    FORBIDDEN = "forbidden"
    NO_SUCH_TABLE = "no_such_table"
    NO_SUCH_STREAM = "no_such_stream"
    NO_SUCH_TRANSACTION = "no_such_transaction"
    NO_SUCH_JOB = "no_such_job"
    NO_SUCH_PART = "no_such_part"
    TABLE_EXISTS = "table_exists"
    SCHEMA_CONFLICT = "schema_conflict"
    STREAM_FENCED = "stream_fenced"
    TRANSACTION_FENCED = "transaction_fenced"
    COMMIT_CONFLICT = "commit_conflict"
    COMMIT_FORGOTTEN = "commit_forgotten"
    OFFSET_GAP = "offset_gap"
    OFFSET_OVERLAP = "offset_overlap"
    KEY_REUSED = "key_reused"
    TOO_MANY_KEYS = "too_many_keys"
    BAD_TICKET = "bad_ticket"
    BAD_POSITION = "bad_position"
    ROWS_REPLACED = "rows_replaced"
    ROWS_CHANGED = "rows_changed"
    OUTPUT_CHANGED = "output_changed"
    BUSY = "busy"
    REPLAYING = "replaying"
    MOVED = "moved"
    UNAVAILABLE = "unavailable"
    CORRUPT = "corrupt"
    INTERNAL = "internal"

    @property
    def needs_owner(self) -> bool:
        """Whether the remedy is to find out who owns the shard now."""
        return self in (ErrorCode.MOVED, ErrorCode.UNAVAILABLE, ErrorCode.REPLAYING)

    @property
    def retryable(self) -> bool:
        return self.needs_owner or self is ErrorCode.BUSY


class TidewaterError(Exception):
    """A failure with a stable code and a sentence that names the cause."""

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"

    def _again(self) -> "TidewaterError":
        """A copy to raise, so that each thread has its own traceback."""
        return TidewaterError(self.code, self.message)

    @classmethod
    def from_reply(cls, reply: Mapping[str, Any]) -> Self:
        try:
            message = reply["message"]
            if message.startswith('there is no op "') and message.endswith('"'):
                message += ": the node is older than this client. Upgrade the nodes first"
            return cls(ErrorCode(reply["code"]), message)
        except (KeyError, ValueError, AttributeError):
            return cls(ErrorCode.INTERNAL, f"a node sent an error that this client does not know: {reply}")


def errors_in(raised: BaseException | None, *, besides: BaseException | None) -> list[BaseException]:
    """An error with its causes and its group's members. The job was already handling `besides`, which is left out."""
    found: dict[int, BaseException] = {}
    pending = [raised]
    while pending:
        if (error := pending.pop()) is not None and error is not besides and id(error) not in found:
            found[id(error)] = error
            members = error.exceptions if isinstance(error, BaseExceptionGroup) else ()
            pending += [error.__cause__, error.__context__, *members]
    return list(found.values())
