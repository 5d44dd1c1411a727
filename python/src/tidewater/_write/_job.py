"""A job with several inputs and outputs. The nodes see to it that its commit reaches every output."""

import asyncio
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import chain
from typing import NoReturn, Self

from .._errors import ErrorCode, TidewaterError
from .._net._protocol import JOB_RECORDS, Message
from .._net._router import Router
from .._net._session import Session
from .._net._timing import together
from .._optional import if_imported
from .._read._checkpoint import Checkpoints
from .._read._results import Receipt, Scan
from .._tables import Tables
from .._values._fitting import ArrowStream, Rows
from ._markers import Keys, markers
from ._own_reads import number_in
from ._parts import Part, PartWriter, start
from ._transaction import draw_token


@dataclass(frozen=True)
class JobOutput:
    """What a job has written to one table. It is `finishing` until the last commit is known to be there."""

    commits: int
    rows: int
    finishing: bool


@dataclass(frozen=True)
class JobState:
    """What the cluster remembers of a job. `inputs` has the position up to which it has read each table."""

    name: str
    commits: int
    inputs: dict[str, str]
    outputs: dict[str, JobOutput]
    problem: str | None

    @classmethod
    def from_reply(cls, state: Message) -> Self:
        inputs = {each["table"]: each["position"] for each in state["inputs"]}
        outputs = {
            each["table"]: JobOutput(each["commits"], each["rows"], each["finishing"]) for each in state["outputs"]
        }
        return cls(state["job"], state["commits"], inputs, outputs, state.get("problem"))


def full_name(name: str, inputs: Sequence[str] = ()) -> str:
    """A name without a namespace takes that of the job's first input."""
    if "." in name:
        return name
    if not inputs:
        raise TidewaterError(ErrorCode.BAD_REQUEST, f"give the job's name with its namespace, as NAMESPACE.{name}")
    return f"{inputs[0].partition('.')[0]}.{name}"


def _serves(receipt: Message, state: JobState) -> bool:
    """An input that is also an output must show the job's last commit, which only the opening waits for."""
    saved = state.inputs.get(receipt["table"])
    is_new_enough = saved is None or number_in(receipt["position"]) >= number_in(saved)
    return is_new_enough and receipt["table"] not in state.outputs


@dataclass(frozen=True)
class Jobs:
    router: Router

    async def begin_run(self, job: str, inputs: list[str]) -> tuple[Message, list[Message]]:
        """Opens the job and checkpoints its inputs side by side, which saves a log write.

        If an earlier copy may have got further than those receipts, the inputs are checkpointed again.
        """
        checkpoint, began = Checkpoints(self.router).checkpoint, time.monotonic()
        early = asyncio.ensure_future(together(map(checkpoint, inputs)))
        early.add_done_callback(lambda task: task.cancelled() or task.exception())
        try:
            state = await self._open(job)
            was_quick = time.monotonic() - began < _LONGEST_OPENING
            receipts = await early
        finally:
            early.cancel()
        if was_quick and all(_serves(receipt, JobState.from_reply(state)) for receipt in receipts):
            return state, receipts
        return state, await together(map(checkpoint, inputs))

    async def _open(self, job: str) -> Message:
        """Each try names the holder that it fences, so one that arrives late cannot fence a newer holder."""
        replaces = 0
        while True:
            reply = await self.router.call({"op": "open_job", "job": job, "token": draw_token(), "replaces": replaces})
            state: Message = reply["state"]
            if reply["opened"]:
                return state
            replaces = state["token"]

    async def states(self, namespace: str | None) -> list[Message]:
        if namespace is None:
            try:
                tables = await Tables(self.router).names(JOB_RECORDS)
            except TidewaterError as refusal:
                if refusal.code is not ErrorCode.FORBIDDEN:
                    raise
                raise TidewaterError(ErrorCode.FORBIDDEN, _NAME_A_NAMESPACE) from None
            return [state for table in tables for state in await self.states(table.partition(".")[2])]
        return list((await self.router.call({"op": "list_jobs", "namespace": namespace}))["jobs"])

    async def forget(self, job: str, only: str | None) -> None:
        states = await self.states(full_name(job).partition(".")[0])
        if (state := next((each for each in states if each["job"] == job), None)) is None:
            raise TidewaterError(ErrorCode.NO_SUCH_JOB, f"there is no job {job}")
        if only is not None and all(each["table"] != only for each in state["inputs"] + state["outputs"]):
            raise TidewaterError(ErrorCode.BAD_REQUEST, f"job {job} knows nothing of {only}")
        call = {"op": "forget_job", "job": job, "only": only}
        await self.router.call(call | {"token": draw_token(), "replaces": state["token"]})


class Job:
    """One run of a job. Leaving its `with` block commits it, unless an exception ends the block. Thread-safe.

    The commit stores the rows of all the outputs and the inputs' positions, or nothing. So each input row counts in
    exactly one run, however runs are killed or overlap.
    """

    def __init__(
        self, session: Session, opened: Message, receipts: list[Receipt], new_part: Callable[[str], PartWriter]
    ) -> None:
        self._session = session
        self._state = JobState.from_reply(opened)
        self._token: int = opened["token"]
        self._receipts = {receipt.table: receipt for receipt in receipts}
        self._new_part = new_part
        # For each input that the commit moves on, the scans of its new rows by their filters.
        self._read: dict[str, dict[str | None, list[Scan]]] = {}
        self._marked: set[str] = set()
        self._own: dict[str, PartWriter] = {}
        self._parts: dict[str, list[Part]] = {}
        self._ended = False
        self._failure: str | None = None
        self._lock = threading.RLock()

    @property
    def commits(self) -> int:
        """The number of the job's last commit before this run, or 0."""
        return self._state.commits

    def receipt(self, table: str) -> Receipt:
        """The version of an input that this run sees. Use it to read a whole table, such as one to join with."""
        if table not in self._receipts:
            raise TidewaterError(ErrorCode.BAD_REQUEST, f"{table} is not among the inputs that {self} was opened with")
        return self._receipts[table]

    def new_rows(
        self,
        table: str,
        columns: Sequence[str] | None = None,
        *,
        where: str | None = None,
        include_replacements: bool = False,
        changes: bool = False,
    ) -> Scan:
        """The input's rows that no earlier commit has read. Those that `where` leaves out count as read too.

        The commit moves on only the inputs for which this was called. It is refused unless their rows have been read
        to the end, or marked as read. An input with a primary key needs `changes`, as in `Receipt.scan`.
        """
        receipt, since = self.receipt(table), self._state.inputs.get(table, "start")
        rows = receipt.scan(
            columns, where=where, since=since, include_replacements=include_replacements, changes=changes
        )
        with self._step("a read has failed"):
            self._read.setdefault(table, {}).setdefault(where, []).append(rows)
        return rows

    def mark_read(self, table: str) -> None:
        """Says that the job is done with this input's new rows, so the commit moves past them, read or not."""
        self.receipt(table)
        with self._step("a read has failed"):
            self._read[table] = {}
            self._marked.add(table)

    def append(self, table: str, rows: Rows | Iterable[ArrowStream]) -> None:
        """Adds any number of rows to the commit. A reader or a generator is read a little at a time.

        A failure ends the run, since a commit without these rows would leave this output behind the others.
        """
        with self._step("an append has failed"):
            if table not in self._own:
                self._own[table] = self._new_part(table)
            with self._noting_sources_of(rows):
                self._own[table].append(rows)

    def delete_keys(self, table: str, keys: Keys) -> None:
        """Adds deletes to the commit, in order with its rows. `keys` is as for `Stream.delete_keys`."""
        with self._step("an append has failed"):
            part = self._part_of(table)
            part.append(markers(part.table, keys))

    def _part_of(self, table: str) -> PartWriter:
        if table not in self._own:
            self._own[table] = self._new_part(table)
        return self._own[table]

    def append_parts(self, table: str, parts: Iterable[str]) -> None:
        """Adds the parts that `stage` gave, in any process."""
        with self._step("an append has failed"):
            # In a table with a primary key, later rows win. So those that were appended before are listed before.
            if (earlier := self._own.pop(table, None)) is not None:
                self._parts.setdefault(table, []).append(earlier.finish())
            self._parts.setdefault(table, []).extend(
                [Part.parse(text) for text in ([parts] if isinstance(parts, str) else parts)]
            )

    @contextmanager
    def _noting_sources_of(self, rows: object) -> Iterator[None]:
        """DuckDB tells nobody how a query ended. So a query has read a scan only if the job ran it to its end."""
        duckdb = if_imported("duckdb")
        scans = self._scans() if duckdb and isinstance(rows, duckdb.DuckDBPyRelation) else []
        before = [(scan._last_read, scan._last_read.opened_in_duckdb) for scan in chain.from_iterable(scans)]
        yield
        for read, opened in before:
            read.ended |= read.opened_in_duckdb > opened

    def _scans(self) -> list[list[Scan]]:
        return [scans for by_filter in self._read.values() for scans in by_filter.values()]

    def _refuse_if_unread(self, scans: list[Scan]) -> None:
        """Takes the scans of one input with one filter, any of which may stand for the others."""
        table = scans[-1].table.partition("@")[0]
        if scans[-1]._last_read.failed:
            why = f"reading {table} has failed, and a commit would skip its rows for good. Run it again"
        elif table not in self._marked and not any(scan._last_read.ended for scan in scans) and scans[-1].count():
            passing = f" that pass {where}" if (where := scans[-1].request["where"]) else ""
            why = f"it has not read all the new rows of {table}{passing}, and a commit would skip them for good"
            queried = any(scan._last_read.opened_in_duckdb for scan in scans)
            why += ". Append the DuckDB relation itself" if queried else ". Read them to the end"
            why += ", or call mark_read"
        else:
            return
        raise TidewaterError(ErrorCode.BAD_REQUEST, f"{self} stored nothing: {why}")

    def commit(self) -> int:
        """Ends the run, and returns the commit's number once every output has it.

        It raises `transaction_fenced`, with nothing stored, if another copy has opened the job since.
        """
        with self._step("its commit has not succeeded"):
            self._ended = True
            for scans in self._scans():
                self._refuse_if_unread(scans)
            for writer in self._own.values():
                writer.send_held()
            for table, writer in self._own.items():
                self._parts.setdefault(table, []).append(writer.finish())
            named = {table: [part._asdict() for part in parts if part.batches] for table, parts in self._parts.items()}
            call = {
                "op": "commit_job",
                "job": self._state.name,
                "token": self._token,
                "number": self.commits + 1,
                "inputs": [{"table": table, "position": self._receipts[table].position} for table in self._read],
                "outputs": [{"table": table, "parts": parts} for table, parts in named.items() if parts],
            }
            start(self._session, call)()
            return self.commits + 1

    def abandon(self) -> None:
        """Ends the run on purpose without a commit. The next run reads the same rows."""
        self._ended = True

    @contextmanager
    def _step(self, failure: str) -> Iterator[None]:
        """Refuses to go on after a step has failed. Steps can nest, since a generator of rows may read or append."""
        if self._session.process != os.getpid():
            raise TidewaterError(ErrorCode.BAD_REQUEST, _OF_ONE_PROCESS)
        with self._lock:
            if fault := "it has ended" if self._ended else self._failure:
                raise TidewaterError(ErrorCode.BAD_REQUEST, f"this run of {self} cannot go on: {fault}. Run it again")
            try:
                yield
            except BaseException:
                self._failure = failure
                raise

    def __str__(self) -> str:
        return f"job {self._state.name}"

    def __reduce__(self) -> NoReturn:
        raise TypeError(_OF_ONE_PROCESS)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, _: object) -> None:
        if self._ended or self._session.process != os.getpid():
            return
        if error is None:
            self.commit()
            return
        self.abandon()
        # `sys.exit(0)` says that all went well, which is untrue if it leaves out rows.
        appended = self._parts or any(writer.rows for writer in self._own.values())
        if isinstance(error, SystemExit) and not error.code and appended:
            why = f"rows were appended to {self}, and sys.exit left them uncommitted: call commit or abandon first"
            raise TidewaterError(ErrorCode.BAD_REQUEST, why)


# Receipts that have waited longer for the opening are taken again, since they expire.
_LONGEST_OPENING = 10.0
_NAME_A_NAMESPACE = "listing all jobs needs a token that may read every namespace (*). Name a namespace"
_OF_ONE_PROCESS = "a job's run belongs to the process that opened it: have others call stage, and append their parts"
