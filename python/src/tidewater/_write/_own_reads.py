"""Notes what a client reads of the tables on which it has transactions open.

A replacement is then checked against that, so that it removes no row which its job never saw.
"""

import threading
from dataclasses import dataclass, field, replace
from weakref import WeakSet


@dataclass(frozen=True)
class Read:
    """A receipt that the client has used. `position` is None if it was given only the pinned name.

    A `glance` is a count or a scan with a limit, such as a job makes to report its progress. A receipt that
    was `taken_now` is no older than any that was used before.
    """

    pinned_name: str
    position: str | None
    glance: bool = False
    taken_now: bool = False


@dataclass(eq=False)
class Oldest:
    """The oldest of some reads. It is `in_doubt` if one is known only by its name, and so cannot be placed."""

    read: Read | None = None
    in_doubt: bool = False

    def note(self, read: Read) -> None:
        if self.read is None:
            self.read = read
        elif read.pinned_name == self.read.pinned_name:
            return
        elif read.position is None or self.read.position is None:
            self.in_doubt |= not read.taken_now
        elif number_in(read.position) < number_in(self.read.position):
            self.read = read


def number_in(position: str) -> int:
    return 0 if position == "start" else int(position.partition("-")[0])


@dataclass(eq=False)
class Watch:
    """What one transaction has read.

    Nothing says which read a commit was made from, so the oldest counts. The exception is a filter that the transaction
    has replaced already. Earlier reads show rows that are gone, so the oldest read since that commit counts.
    """

    table: str
    _ever: Oldest = field(default_factory=Oldest)
    _since_replacing: dict[str, Oldest] = field(default_factory=dict)
    _positions: dict[str, str] = field(default_factory=dict)
    _has_whole_read: bool = False

    def for_replacing(self, where: str) -> Oldest:
        since = self._since_replacing.get(where)
        return self._ever if since is None or since.read is None else since

    def replaced(self, where: str) -> None:
        self._since_replacing[where] = Oldest()

    def wants(self, glance: bool) -> bool:
        return any(oldest.read is None for oldest in self._affected_by(glance))

    def note(self, read: Read) -> None:
        if read.position is None:
            read = replace(read, position=self._positions.get(read.pinned_name))
        else:
            self._positions[read.pinned_name] = read.position
        for oldest in self._affected_by(read.glance):
            oldest.note(read)
        self._has_whole_read |= not read.glance

    def _affected_by(self, glance: bool) -> list[Oldest]:
        """A glance never takes the place of a whole read, whose rows the job may still be working from."""
        return [self._ever] if glance and self._has_whole_read else [self._ever, *self._since_replacing.values()]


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
