"""Shows a node the rows that are still to come, so that a new column's type does not hang on its first values."""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from itertools import islice
from math import inf
from typing import Any

from .._unbroken import unbroken
from . import _objects, _tagged
from ._iterables import Cells

_MOST_ROWS = 1_000_000
_ROWS_AT_A_TIME = 20
_END = object()

# It goes to the node in one call.
_MOST_SAMPLE_BYTES = 24 << 20


class Lookahead:
    """Gives each of a job's rows once. `most_bytes` bounds those that are read before their turn."""

    def __init__(self, rows: Iterable[Any], most_bytes: float = inf) -> None:
        self._unread = iter(rows)
        self._read: deque[Any] = deque()
        self._most_bytes = most_bytes

    def __iter__(self) -> Iterator[Any]:
        """It is a generator, since a signal handler's StopIteration in a `__next__` would pass for the end.

        In Python 3.13 so would one at the end of a loop that has a condition.
        """
        while True:
            if (row := self._read.popleft() if self._read else next(self._unread, _END)) is _END:
                return
            yield row

    def take(self, count: int) -> list[Any]:
        """Faster than a row at a time."""
        return list(islice(self if self._read else self._unread, count))

    @unbroken
    def tagged(self, cells: Cells) -> Generator[Any]:
        """The rows to come, which are still given afterwards."""
        rows, size = islice(self._copies(cells), _MOST_ROWS), 0
        while size < self._most_bytes and (some := [_tagged.tag(row, cells) for row in islice(rows, _ROWS_AT_A_TIME)]):
            size += len(_tagged.dumps(some))
            yield from some

    def _copies(self, cells: Cells) -> Iterator[Any]:
        yield from list(self._read)
        for row in self._unread:
            self._read.append(_objects.row_as_it_is_now(row, cells))
            yield self._read[-1]


def sample_of(tagged_rows: Iterable[Any], is_wanted: Callable[[str], bool]) -> bytes:
    """As many of the rows as one call takes, with only the wanted columns."""
    rows = (isinstance(row, dict) and {name: row[name] for name in row if is_wanted(name)} for row in tagged_rows)
    parts: list[bytes] = []
    size = 0
    while some := list(islice(filter(None, rows), _ROWS_AT_A_TIME)):
        part = _tagged.dumps(some)[1:-1]
        if (size := size + len(part)) > _MOST_SAMPLE_BYTES:
            break
        parts.append(part)
    return b"[" + b",".join(parts) + b"]"
