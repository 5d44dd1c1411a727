"""Starts each table's writers, administrators and readers."""

import random
from collections.abc import Callable, Collection
from functools import partial

from history_check.load.actors import Actors
from history_check.load.client import Client
from history_check.load.pruning import admins, marked, writers
from history_check.load.pruning.readers import Readers
from history_check.load.pruning.retention import Keeper
from history_check.load.pruning.subject import Subject
from history_check.load.tables import Table
from history_check.load.versions import VersionReader


class Pruning:
    def __init__(self, client: Client, namespace: str, versions: VersionReader) -> None:
        self._client = client
        self.tables = [
            Table(f"{namespace}.pruned", 1, schemas=[marked.SCHEMA]),
            Table(f"{namespace}.wide_pruned", 3, ["tag"], schemas=[marked.SCHEMA]),
        ]
        subjects = (Subject(client, table) for table in self.tables)
        self._teams = [(each, Readers(each, versions), Keeper(each)) for each in subjects]

    def start(self, actors: Actors) -> None:
        for subject, readers, keeper in self._teams:
            name = subject.table.name
            for index in range(subject.table.tablets):
                actors.repeat(f"writing to {name}", 1, 0, partial(writers.stream, subject, f"stream-{index}"))
            for job in ("job", "rival"):
                actors.repeat(f"replacing rows of {name}", 1, 8, partial(writers.transact, subject, job))
            actors.repeat(f"deleting from {name}", 2, 8, partial(admins.delete, subject))
            actors.repeat(f"changing {name}", 1, 10, keeper.change_the_table)
            actors.repeat(f"reading {name}", 1, 1, partial(self._client.impatiently, _read, readers))

    def conclude(self, actors: Actors) -> None:
        for subject, readers, keeper in self._teams:
            actors.start(f"the last read of {subject.table.name}", partial(self._conclude, readers, keeper))

    def _conclude(self, readers: Readers, keeper: Keeper) -> None:
        keeper.await_expiry()
        self._client.insist(readers.scan)

    def await_erasure(self, actors: Actors, store: str, late_writes: Callable[[], Collection[str]]) -> None:
        for subject, readers, _ in self._teams:
            actors.start(
                f"erasing rows of {subject.table.name}",
                partial(readers.await_erasure, store, subject.streamed, late_writes),
            )


def _read(_: Client, readers: Readers) -> None:
    draw = random.random()
    if draw < 0.25:
        readers.read_a_receipt(3)
    elif draw < 0.5:
        readers.tally()
    else:
        readers.scan(base_only=draw < 0.6)
