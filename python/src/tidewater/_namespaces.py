"""Reads and changes namespaces' rules, and works on all of a namespace's tables."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from datetime import timedelta
from typing import Self, TypeVar

from ._errors import ErrorCode, TidewaterError
from ._net._protocol import Message
from ._net._router import Router
from ._net._timing import together
from ._tables import Retention, Tables

T = TypeVar("T")

_TABLES_AT_ONCE = 2000
_TIME_TYPES = ("date", "timestamp", "timestamptz")


@dataclass(frozen=True)
class Namespace:
    """A namespace's rules. The rates are its limit, where it has one."""

    name: str
    rows_per_second: int | None
    bytes_per_second: int | None
    default_retention: Retention | None
    publishes_every_merge: bool = False

    @classmethod
    def from_rules(cls, rules: Message) -> Self:
        limit = rules.get("limit") or {}
        usual = rules.get("retention")
        retention = Retention(usual["column"], timedelta(milliseconds=usual["keep_millis"])) if usual else None
        rates = limit.get("rows_per_second"), limit.get("bytes_per_second")
        return cls(rules["namespace"], *rates, retention, rules.get("publishes_every_merge", False))


@dataclass(frozen=True)
class Namespaces:
    router: Router

    async def describe(self, namespace: str) -> Namespace:
        return Namespace.from_rules(await self._call(namespace, {"op": "describe_namespace"}))

    async def change(self, namespace: str, call: Message) -> Namespace:
        read = await self._call(namespace, {"op": "describe_namespace"})
        return Namespace.from_rules(await self._call(namespace, call | {"from_revision": read["revision"]}))

    async def apply_retention(self, namespace: str, overwrite: bool, dry_run: bool) -> dict[str, bool]:
        """The tables that were due for the default, and whether each has got it."""
        usual, tables = (await self.describe(namespace)).default_retention, Tables(self.router)
        if usual is None:
            raise TidewaterError(ErrorCode.BAD_REQUEST, f"namespace {namespace} has no default retention")

        async def apply(name: str) -> tuple[str, bool] | None:
            read = await tables.definition(name)
            times = {
                field["name"].lower(): field["name"]
                for field in read["schemas"][-1]["fields"]
                if field["type"] in _TIME_TYPES
            }
            column, own = times.get(usual.column.lower()), Retention.of_table(read)
            if column is None or (own and not overwrite):
                return None
            # It may have another change under way even so. Setting what it has waits for that.
            has_it = own == replace(usual, column=column)
            try:
                await tables.change_as_read(read, {"kind": "set_retention", "retention": usual.to_message()}, dry_run)
            except TidewaterError as refusal:
                if refusal.code not in (ErrorCode.COMMIT_FORGOTTEN, ErrorCode.SCHEMA_CONFLICT):
                    raise
                # Its retention or its column has changed since it was read.
                return await apply(name) if has_it else (name, False)
            return None if has_it else (name, True)

        return dict(filter(None, await for_each(await self.tables(namespace), apply)))

    async def tables(self, namespace: str) -> list[str]:
        """A namespace without tables is an error, since it is likely misspelt."""
        if not isinstance(namespace, str):
            raise TypeError("namespace must be a str")
        names = await Tables(self.router).names(namespace)
        if not names:
            raise TidewaterError(ErrorCode.NO_SUCH_TABLE, f"namespace {namespace} has no tables")
        return names

    async def _call(self, namespace: str, call: Message) -> Message:
        rules: Message = (await self.router.call(call | {"namespace": namespace, "position": 0}))["rules"]
        return rules


async def for_each(tables: list[str], work: Callable[[str], Awaitable[T]]) -> list[T]:
    """The results in order, without those of tables that have been dropped."""

    async def unless_dropped(table: str) -> list[T]:
        try:
            return [await work(table)]
        except TidewaterError as refusal:
            if refusal.code != ErrorCode.NO_SUCH_TABLE:
                raise
            return []

    results: list[T] = []
    for first in range(0, len(tables), _TABLES_AT_ONCE):
        for result in await together(map(unless_dropped, tables[first : first + _TABLES_AT_ONCE])):
            results += result
    return results
