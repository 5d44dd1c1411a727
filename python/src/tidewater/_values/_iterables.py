"""Bounds the reading of a job's objects, any of which may be endless, vast or hold itself."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sized
from dataclasses import dataclass
from datetime import date
from numbers import Number
from typing import Any, Self
from uuid import UUID

import pyarrow as pa

from tidewater._optional import if_imported

from .._unbroken import mapped

# About as many as one batch can hold.
MOST_VALUES = 15_000_000

# What has no length must be read to be counted, so it may give only a million items, or as much text as a batch holds.
_COST_OF_A_LAZY_ITEM = 15
_BYTES_FOR_A_VALUE = 3

# No schema is nested this deep.
_DEEPEST = 100

_FAMILIAR = (str, bytes, Number, date, UUID, Iterable, type(None), pa.Scalar)


@dataclass(frozen=True)
class Lazy:
    """A job's iterable, whose items are changed as they are read."""

    source: Iterable[Any]
    change: Callable[[Any], Any]

    def __iter__(self) -> Iterator[Any]:
        return mapped(self.change, self.source)


@dataclass(frozen=True)
class Foreign:
    """Stands for a value that no column holds, which a node then refuses by row and column."""

    kind: str
    text: str

    @classmethod
    def of(cls, value: Any, why: str = "") -> Self:
        own = value.source if isinstance(value, Lazy) else value
        return cls(f"Python {type(own).__name__}{why}", "..." if isinstance(own, Collection) else str(own)[:100])


class TooMuchError(Exception):
    """Its argument ends a phrase about the value."""


class Allowance:
    """What is left to be read of one value, with everything inside it."""

    def __init__(self, *, may_be_lazy: bool = True) -> None:
        self._may_be_lazy = may_be_lazy
        self._left = MOST_VALUES

    def spend(self, values: int, depth: int) -> None:
        self._left -= values
        if depth > _DEEPEST:
            raise TooMuchError(" with endless nesting")
        if self._left < 0:
            raise TooMuchError(" of so many values")

    def items_of(self, values: Iterable[Any], depth: int) -> Iterable[Any]:
        if not isinstance(values, Sized):
            return self._lazily(values, depth)
        if (numpy := if_imported("numpy")) and isinstance(values, numpy.ndarray) and values.size > self._left:
            # Its length counts only its first dimension.
            self.spend(values.size, depth)
        try:
            self.spend(len(values), depth)
        except OverflowError:
            self.spend(MOST_VALUES + 1, depth)
        # A range is no more written out than a generator is.
        return self._lazily(values, depth) if isinstance(values, range) else values

    def _lazily(self, values: Iterable[Any], depth: int) -> Iterator[Any]:
        if not self._may_be_lazy:
            raise TooMuchError("")
        self.spend(0, depth)
        for item in values:
            if not _is_familiar(item):
                raise TooMuchError(f" of {type(item).__name__}")
            text = len(item) if isinstance(item, str | bytes) else 0
            self.spend(max(_COST_OF_A_LAZY_ITEM, text // _BYTES_FOR_A_VALUE), depth)
            yield item


def _is_familiar(value: Any) -> bool:
    """False only for what no column holds."""
    return isinstance(value, _FAMILIAR) or type(value).__module__.partition(".")[0] in ("numpy", "pandas")


def named_values(value: Any) -> Iterable[tuple[Any, Any]] | None:
    """The pairs of whatever gives its values by name, or None."""
    if isinstance(value, Mapping):
        return value.items()
    if isinstance(value, tuple) and hasattr(value, "_asdict"):
        return dict(value._asdict()).items()
    if hasattr(value, "index") and (pandas := if_imported("pandas")) and isinstance(value, pandas.Series):
        labels = getattr(value.index, "categories", value.index)
        return list(value.items()) if labels.inferred_type == "string" else None
    return None


Walk = Callable[[Any, Allowance, int], Any]


class Cells:
    """Walks each value of a row with an allowance of its own. An iterator for a flat column is not read."""

    def __init__(self, schema: pa.Schema) -> None:
        self._flat = {field.name.lower() for field in schema if not field.type.num_fields}

    def walked(self, walk: Walk, name: Any, value: Any) -> Any:
        may_be_lazy = not (isinstance(name, str) and name.strip().lower() in self._flat)
        try:
            return walk(value, Allowance(may_be_lazy=may_be_lazy), 1)
        except TooMuchError as why:
            return walk(Foreign.of(value, str(why)), Allowance(), 1)
