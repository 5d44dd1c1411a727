"""A job's side of a transaction."""

import os
import secrets
import threading
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal, NoReturn, Self

import pyarrow as pa

from .._delete import check_filter
from .._errors import ErrorCode, TidewaterError
from .._net._protocol import Message
from .._net._router import Router
from .._net._session import Session
from .._read._results import Receipt
from .._tables import Table
from .._values._fitting import ArrowStream, OnRejected, Rows
from ._markers import Keys, markers
from ._parts import Part, PartWriter, fitter_for, start
from ._stream import check_cursor


def draw_token() -> int:
    """Tokens stay exact as doubles, for clients in JavaScript."""
    return 1 + secrets.randbelow(2**53 - 1)


@dataclass(frozen=True)
class TransactionState:
    """What a table remembers under one name: the number of its last commit, the rows of all of them, and its cursor."""

    name: str
    commits: int
    rows: int
    cursor: str | None


@dataclass(frozen=True)
class Transactions:
    router: Router

    async def open(self, table: str, name: str) -> Message:
        """Each try names the holder that it fences, so one that arrives late cannot fence a newer holder."""
        replaces = 0
        while True:
            call = {"op": "open_transaction", "table": table, "name": name, "replaces": replaces}
            reply = await self.router.call(call | {"token": draw_token()})
            if "definition" in reply:
                return reply
            replaces = reply["transaction"]["token"]

    async def states(self, table: str) -> list[TransactionState]:
        listed = (await self.router.call({"op": "list_transactions", "table": table}))["transactions"]
        return [TransactionState(each["name"], each["commits"], each["rows"], each.get("cursor")) for each in listed]

    async def delete(self, table: str, name: str) -> None:
        listed = await self.router.call({"op": "list_transactions", "table": table})
        tokens = {each["name"]: each["token"] for each in listed["transactions"]}
        if name not in tokens:
            raise TidewaterError(ErrorCode.NO_SUCH_TRANSACTION, f'{table} has no transaction "{name}"')
        call = {"op": "delete_transaction", "table": table, "table_id": listed["table_id"]}
        await self.router.call(call | {"name": name, "token": tokens[name]})


class Transaction:
    """Stores rows together with a cursor, or not at all. It may commit several times. Thread-safe.

    After a commit that fails or is interrupted it takes no other. Open the name again, and go by its cursor.
    """

    def __init__(self, session: Session, opened: Message, on_rejected: OnRejected | None) -> None:
        state = opened["transaction"]
        self._session = session
        self._table = Table.from_definition(opened["definition"])
        self._name: str = state["name"]
        self._token: int = state["token"]
        self._commits: int = state["commits"]
        self._cursor: str | None = state.get("cursor")
        self._fitter = fitter_for(session, self._table, on_rejected)
        self._rows = self._new_part()
        self._reads = session.reads.watch(self._table.name)
        # The lock lets in a signal handler or an `on_rejected`, so nothing may undo an end.
        self._ended = False
        self._unfinished: str | None = None
        self._lock = threading.RLock()

    @property
    def schema(self) -> pa.Schema:
        """The schema when the transaction was opened, or last brought columns."""
        return self._fitter.latest.schema

    @property
    def cursor(self) -> str | None:
        """The last committed cursor, or None if there is none."""
        return self._cursor

    @property
    def commits(self) -> int:
        """The number of the name's last commit, or 0."""
        return self._commits

    def append(self, rows: Rows | Iterable[ArrowStream]) -> None:
        """Adds any number of rows to the next commit. A reader or a generator is read a little at a time.

        If the rows are refused before any is taken, the transaction carries on without them. A later failure ends it.
        """
        self._check_process()
        with self._lock:
            part = self._begin("an append has taken only some of its rows")
            before = part.changes
            try:
                part.append(rows)
            except Exception:
                if part.changes == before:
                    self._unfinished = None
                raise
            self._unfinished = None
            self._refuse_if_ended_or(None)

    def delete_keys(self, keys: Keys) -> None:
        """Adds deletes to the next commit, in order with its rows. `keys` is as for `Stream.delete_keys`."""
        self.append(markers(self._table, keys))

    def commit(
        self,
        cursor: str | None = None,
        *,
        parts: Iterable[str] = (),
        replace: str | None = None,
        read: Receipt | str | Literal[False] | None = None,
    ) -> int:
        """Stores the rows since the last commit, these staged parts and the cursor, and returns the commit's number.

        Without a cursor the last one stays. It raises `transaction_fenced`, with nothing stored, if the name has been
        opened again. `replace` is a filter: the table's rows that pass it go in the same step, and all the commit's
        rows must pass it.

        `read` is the receipt that the job read those rows from, or its pinned name. If they have changed since, the
        commit raises `rows_changed`. It defaults to the oldest version that this client has read since the transaction
        was opened. With `read=False`, the commit replaces whatever rows pass the filter.
        """
        check_cursor(cursor)
        if replace is not None:
            check_filter("replace", replace)
        if not (read is None or read is False or isinstance(read, Receipt | str)):
            raise TypeError(f"read must be a receipt, its pinned name or False, not {type(read).__name__}")
        if replace is None and isinstance(read, Receipt | str):
            raise TidewaterError(
                ErrorCode.BAD_REQUEST, "read says which rows a commit may replace, so it needs replace too"
            )
        named = [part for text in ([parts] if isinstance(parts, str) else parts) if (part := Part.parse(text)).batches]
        self._check_process()
        with self._lock:
            own = self._begin("its last commit has not succeeded")
            self._rows = self._new_part()
            call = self._call_to_commit(own, named, cursor, replace)
            if replace is None:
                start(self._session, call)()
            else:
                self._replace(call, replace, read)
            self._commits += 1
            self._cursor = self._cursor if cursor is None else cursor
            self._unfinished = None
            return self._commits

    def _replace(self, call: Message, where: str, read: Receipt | str | Literal[False] | None) -> None:
        version = read.pinned_name if isinstance(read, Receipt) else read
        oldest = self._reads.for_replacing(where)
        if read is None and oldest.read is not None:
            if oldest.in_doubt:
                why = f"{self} has read several versions, and cannot tell which is the oldest: {_GIVE_READ}"
                raise TidewaterError(ErrorCode.BAD_REQUEST, why)
            version = oldest.read.pinned_name
        if isinstance(version, str):
            call = {"op": "commit_if_unchanged", "commit": call, "read": version}
        try:
            start(self._session, call)()
        except TidewaterError as refusal:
            if read is not None or refusal.code not in (ErrorCode.ROWS_CHANGED, ErrorCode.BAD_POSITION):
                raise
            hint = f"The commit was checked against the transaction's oldest read. If it used a later one, {_GIVE_READ}"
            raise TidewaterError(refusal.code, f"{refusal.message.rstrip('.')}. {hint}") from None
        self._reads.replaced(where)

    def _call_to_commit(self, own: PartWriter, named: list[Part], cursor: str | None, replace: str | None) -> Message:
        number = self._commits + 1
        if not own.batches and not named and replace is None:
            return own.call_with_held("commit", self._name, number, cursor)
        parts = [part._asdict() for part in [*named, own.finish()] if part.batches]
        call = {"op": "commit_parts", "table": self._table.name, "table_id": self._table.id, "name": self._name}
        replacing = {"replace": replace, "schema_id": self._table.schema_id}
        return call | {"token": self._token, "number": number, "cursor": cursor, "parts": parts, **replacing}

    def abandon(self) -> None:
        """Ends it on purpose without the rows since the last commit. Nothing needs cleaning up."""
        self._end()

    def close(self) -> None:
        """Stores nothing, and raises if that leaves out rows."""
        if self._end():
            why = f"rows were appended to {self} and not committed, so they are not stored: call commit, or abandon"
            raise TidewaterError(ErrorCode.BAD_REQUEST, why)

    def _end(self) -> bool:
        """Whether rows are left out of which the job has had no error. A forked child leaves them to its parent."""
        if self._session.process != os.getpid():
            return False
        with self._lock:
            left_out = not self._ended and self._unfinished is None and self._rows.rows > 0
            self._ended = True
            self._session.reads.end(self._reads)
            self._rows = self._new_part()
            return left_out

    def _new_part(self) -> PartWriter:
        return PartWriter(self._session, self._table, self._fitter, self._token)

    def _begin(self, unless_it_ends: str) -> PartWriter:
        """A signal handler may raise anywhere, so each step counts as failed until it says otherwise.

        It gives the rows since the last commit. The second check shows that they are not the empty part of `_end`.
        """
        self._refuse_if_ended_or(self._unfinished)
        self._unfinished = unless_it_ends
        part = self._rows
        self._refuse_if_ended_or(None)
        return part

    def _refuse_if_ended_or(self, fault: str | None) -> None:
        if fault := "it has ended" if self._ended else fault:
            why = f"{self} cannot be used: {fault}. Open it again, and go by its cursor"
            raise TidewaterError(ErrorCode.BAD_REQUEST, why)

    def _check_process(self) -> None:
        if self._session.process != os.getpid():
            raise TidewaterError(ErrorCode.BAD_REQUEST, _OF_ONE_PROCESS)

    def __str__(self) -> str:
        return f'transaction "{self._name}" of {self._table.name}'

    def __reduce__(self) -> NoReturn:
        raise TypeError(_OF_ONE_PROCESS)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, _: object) -> None:
        # `sys.exit(0)` says that all went well, which is untrue if it leaves out rows.
        if error is None or (isinstance(error, SystemExit) and not error.code):
            self.close()
        else:
            self.abandon()


_GIVE_READ = "give read= the receipt that the commit's rows were made from"
_OF_ONE_PROCESS = "a transaction belongs to the process that opened it: have others call stage, and commit their parts"
