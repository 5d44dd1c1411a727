"""Starts the writers, readers and administrators of five tables."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Event as Signal
from pathlib import Path

import tidewater

from history_check.load import tables
from history_check.load.actors import Actors
from history_check.load.client import Client
from history_check.load.pruning import admins, marked
from history_check.load.pruning.clients import Clients
from history_check.load.pruning.readers import Readers
from history_check.load.pruning.writers import Writers
from history_check.load.tables import Table
from history_check.record import outcome


@dataclass
class Plan:
    namespace: str
    heavy: bool
    launcher: Path | None
    settle_seconds: float
    store: str | None  # if it is to be searched for the rows that have gone
    erasure_seconds: float
    sweep_seconds: float


def prune(plan: Plan, client: Client, library: tidewater.Client, stopping: Signal) -> bool:
    return Pruning(Clients(client, library), plan).run(stopping)


class Pruning:
    def __init__(self, clients: Clients, plan: Plan) -> None:
        self._clients = clients
        self._plan = plan
        self._slowness = 1 if plan.heavy else 4
        self._actors = Actors(clients.http)
        self._threads = ThreadPoolExecutor(100)  # Arrow must not meet short-lived threads
        self._aging = Table(f"{plan.namespace}.aging", 2, ["hour(at)"])
        self._following = Table(f"{plan.namespace}_aging.following", 1)
        self._exempt = Table(f"{plan.namespace}_aging.exempt", 1)
        plain = [Table(f"{plan.namespace}.single", 1), Table(f"{plan.namespace}.parted", 3, ["part"])]
        self._readers = [
            (each, Readers(clients, each)) for each in [*plain, self._aging, self._following, self._exempt]
        ]

    def run(self, stopping: Signal) -> bool:
        client, actors = self._clients.http, self._actors
        for table, readers in self._readers:
            table.schemas = [marked.SCHEMA]
            actors.start(f"starting on {table.name}", partial(self._start, table, readers))
        actors.start("starting to prune", self._start_admins)
        stopping.wait()
        client.stopping.set()
        if not actors.settle(self._plan.settle_seconds):
            return False
        for table, readers in self._readers:
            actors.start(f"the last reads of {table.name}", partial(self._in_the_pool, self._conclude, table, readers))
        return actors.settle(self._plan.settle_seconds + self._plan.erasure_seconds)

    def _start(self, table: Table, readers: Readers) -> None:
        tables.create(self._clients.http, table)
        writers = Writers(self._clients, table, 400 if self._plan.heavy else 20, 0.6 * self._slowness)
        for index in range(table.tablets):
            self._repeat(f"writing to {table.name}", 0, partial(writers.by_calls, f"stream-{index}"))
        self._repeat(f"writing to {table.name} with the Python client", 0, writers.by_the_library)
        self._repeat(f"scanning {table.name}", 4, readers.scan)
        self._repeat(f"reading receipts of {table.name}", 1, partial(readers.read_a_receipt, 3))

    def _start_admins(self) -> None:
        """In an upgrade, they wait for the new nodes, and so work on what the old ones wrote."""
        clients = self._clients
        for table, _ in self._readers:
            while outcome(clients.http.call({"op": "read_retention", "subject": table.name})) != "kept":
                if not clients.http.pause(1):
                    return
            clients.launcher = self._plan.launcher  # it needs new nodes
            self._repeat(f"deleting from {table.name}", 4, partial(admins.delete, clients, table))
            self._repeat(f"changing the columns of {table.name}", 5, partial(admins.change_a_column, clients, table))
        admins.set_retention(clients, self._exempt.name, {})
        for subject, table in [(self._aging.name, self._aging), (f"{self._plan.namespace}_aging", self._following)]:
            step = partial(admins.keep_for_a_while, clients, subject, table, self._plan.sweep_seconds)
            self._actors.repeat(f"the retention of {subject}", 1, 15, step)

    def _repeat(self, name: str, pause_seconds: float, step: Callable[[], object]) -> None:
        self._actors.repeat(name, 1, pause_seconds * self._slowness, partial(self._in_the_pool, step))

    def _in_the_pool(self, step: Callable[..., object], *arguments: object) -> None:
        self._threads.submit(step, *arguments).result()

    def _conclude(self, table: Table, readers: Readers) -> None:
        while outcome(last := readers.read_a_receipt(0)) != "survey" or outcome(readers.scan()) != "survey":
            pass
        if self._plan.store:
            readers.await_erasure(self._plan.store, last, self._plan.erasure_seconds)
        self._clients.schemas(table)
        self._clients.http.call(table.request("drop_table"))
