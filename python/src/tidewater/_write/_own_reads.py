"""Notes what a client reads of the tables on which it has transactions open.

A replacement is then checked against that, so that it removes no row which its job never saw.
"""

import threading
from dataclasses import dataclass
from weakref import WeakSet


@dataclass(eq=False)
class Watch:
    """`first` is the pinned name of the first receipt that the client has used since a transaction's last commit."""

    table: str
    first: str | None = None
    earlier: str | None = None

    def for_commit(self) -> str | None:
        """The receipt that a commit rests on. Without a new one, the job still works from the last."""
        self.earlier, self.first = self.first or self.earlier, None
        return self.earlier


class OwnReads:
    """Thread-safe."""

    def __init__(self) -> None:
        self._watches: WeakSet[Watch] = WeakSet()
        self._lock = threading.RLock()

    def watch(self, table: str) -> Watch:
        with self._lock:
            self._watches.add(watch := Watch(table))
            return watch

    def end(self, watch: Watch) -> None:
        with self._lock:
            self._watches.discard(watch)

    def note(self, table: str, pinned_name: str) -> None:
        """The client has scanned this receipt, or has taken it and may give it to another engine."""
        for watch in self._watches_of(table):
            watch.first = watch.first or pinned_name

    def needs_receipt(self, table: str) -> bool:
        """Whether a scan of the live table, which has no receipt, needs one from just before it."""
        return any(watch.first is None for watch in self._watches_of(table))

    def _watches_of(self, table: str) -> list[Watch]:
        with self._lock:
            return [watch for watch in self._watches if watch.table == table]
