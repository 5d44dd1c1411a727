"""Notes what a client reads of the tables on which it has transactions open.

A replacement is then checked against that, so that it removes no row which its job never saw.
"""

import threading
from dataclasses import dataclass, replace
from weakref import WeakSet


@dataclass(frozen=True)
class Read:
    """A receipt that the client has used. `position` is None if it was given only the pinned name.

    A `glance` is a count or a scan with a limit, such as a job makes to report its progress.
    """

    pinned_name: str
    position: str | None
    glance: bool = False

    def is_older_than(self, other: "Read") -> bool:
        if self.position is None or other.position is None:
            return False
        return int(self.position.partition("-")[0]) < int(other.position.partition("-")[0])


@dataclass(eq=False)
class Watch:
    """The read that a transaction's next commit rests on. It is `fresh` if it was made since the last commit."""

    table: str
    read: Read | None = None
    fresh: bool = False

    def for_commit(self) -> str | None:
        """Until the job reads again, it still works from the same rows."""
        self.fresh = False
        return None if self.read is None else self.read.pinned_name

    def wants(self, glance: bool) -> bool:
        """A glance never takes the place of a whole read, whose rows the job may still be working from."""
        if self.read is None:
            return True
        return not self.fresh if glance == self.read.glance else self.read.glance

    def note(self, read: Read) -> None:
        """Of the reads between two commits, the one with the oldest receipt counts."""
        if self.read is not None and self.fresh:
            oldest = read if read.is_older_than(self.read) else self.read
            self.read = replace(oldest, glance=read.glance and self.read.glance)
        elif self.wants(read.glance):
            self.read, self.fresh = read, True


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

    def note(self, table: str, read: Read) -> None:
        """The client has scanned this receipt, or has taken it and may give it to another engine."""
        with self._lock:
            for watch in self._watches_of(table):
                watch.note(read)

    def needs_receipt(self, table: str, glance: bool) -> bool:
        """Whether a scan of the live table, which has no receipt, needs one from just before it."""
        return any(watch.wants(glance) for watch in self._watches_of(table))

    def _watches_of(self, table: str) -> list[Watch]:
        with self._lock:
            return [watch for watch in self._watches if watch.table == table]
