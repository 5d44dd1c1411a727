"""The actors that make up the load, and the quiet ending that shows what was really stored."""

import random
import sys
import time
import uuid
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from history_check.load import checkpoints, library, reads, rules, tables
from history_check.load.actors import Actors
from history_check.load.backups import Drill, Vault
from history_check.load.checkpoints import Ticket
from history_check.load.client import ROUTES, Client
from history_check.load.keyed import KeyedTables
from history_check.load.posts import Poster
from history_check.load.pruning.run import Pruning
from history_check.load.rows import next_batch_id
from history_check.load.several_outputs import SeveralOutputs
from history_check.load.tables import Table
from history_check.load.transactions import ByLibrary, ByRoutes, run_job
from history_check.load.versions import VersionReader
from history_check.load.writer import RouteWriter, Writer
from history_check.record import Json, outcome

# docs/architecture.md: what a former owner uploads late is found when its epoch is looked at again.
RETENTIONS_TO_CLEAN_UP = 24
CROWD = 12
BALLAST_TABLETS = 8
BALLAST_ROW_BYTES = 100_000


@dataclass
class OwnStore:
    """The store of a cluster that holds nothing else, and so must be empty in the end."""

    url: str
    retention_seconds: float
    # What it stored after the last sweep for it, and when, given whether the tables have been dropped.
    late_writes: Callable[[bool], dict[str, float]] = lambda _: {}


@dataclass
class Terms:
    """What the judge must be told about the cluster."""

    clock_error_seconds: float  # between the check's clock and the store's
    snapshot_time_error_seconds: float
    history_seconds: float
    most_wait_seconds: float | None
    upgraded: bool = False
    busy_machine: bool = False  # it may hold a request up for any time, with no fault on


@dataclass
class Load:
    seconds: float
    splits: int
    ballast: bool
    floods: int
    breaks_tables: bool
    merges_soon: bool  # the nodes' `merge-age` is short enough to wait for
    erasure: bool  # and so is their `history`
    until_stopped: bool = False  # `seconds` then only paces the splits
    batch_jobs: bool = True  # an older build has no positions, transactions or posts
    prunes: bool = True  # nor can it remove rows or columns
    several_outputs: bool = True  # nor run a job with several outputs
    keys: bool = True  # nor make a table with a primary key
    vault: Vault | None = None


class Workload:
    def __init__(self, client: Client, load: Load, store: OwnStore | None) -> None:
        self._load = load
        self._store = store
        self._client = client
        self._splits = load.splits
        self._versions = VersionReader(client)
        if store and not self._versions.available:
            raise ValueError("listing the store needs PyIceberg and the AWS_* keys")
        self._namespace = f"history_{uuid.uuid4().hex[:8]}"
        self._busy = [
            self._table("single", 1),
            self._table("other", 1),
            self._table("pair", 2, ["part"]),
            self._table("hashed", 1, ["bucket(2, batch)", "truncate(32, place)"]),
            self._table("wide", 5),
        ]
        for table in self._busy[1:3]:
            table.gains_columns = load.batch_jobs
        self._ruled = [Table(f"{self._namespace}.ruled", 2, schemas=[rules.SCHEMA])] if load.prunes else []
        # Never checkpointed under load, so its rows live in the log, in packs and in background merges.
        self._unhurried = self._table("unhurried", 3)
        # Checkpointed only all at once, which makes passes copy pages from packs.
        self._crowd = [
            tables.with_more_columns(self._table(f"crowd_{index}", 1 + index % 2), 4) for index in range(CROWD)
        ]
        # Looked up only once it is seen to have put a version off.
        self._unread = self._table("unread", 1)
        # Written only by batch jobs.
        self._outputs = [self._table("output", 1), self._table("wide_output", 3, ["part"])] if load.batch_jobs else []
        self._pruning = Pruning(client, self._namespace, self._versions) if load.prunes else None
        self._several = SeveralOutputs(client, f"{self._namespace}_job") if load.several_outputs else None
        self._pruned = self._pruning.tables if self._pruning else []
        self._keys = KeyedTables(client, self._namespace, self._versions) if load.keys else None
        self._keyed = self._keys.tables if self._keys else []
        self._poster = Poster(client, [*self._busy, self._unhurried])
        self._large_job = ByLibrary(client)
        self._recycled = self._table("recycled", 2)
        self._abandoned = self._table("abandoned", 2)
        self._saved: deque[Ticket] = deque(maxlen=50)
        self._receipts: list[Json] = []
        self._followed: dict[str, list[Json]] = {}
        self._actors = Actors(client)

    def run(
        self,
        settle_seconds: float,
        terms: Terms,
        loaded: Callable[[], None] = lambda: None,
    ) -> None:
        """Faults must end with the load. `loaded` is called once the tables exist."""
        client = self._client
        client.recorder.note(
            "start",
            at_millis=(time.time() - client.recorder.now()) * 1000,
            namespace=self._namespace,
            reader=self._versions.describe(),
            **vars(terms),
        )
        for table in [*self._all(), *self._pruned, *self._keyed, *self._ruled]:
            self._actors.start(f"creating {table.name}", partial(tables.create, client, table))
        if self._several:
            self._actors.start("creating a job's tables", self._several.create)
        if not self._actors.settle(settle_seconds):
            return
        self._start_actors()
        slow = self._start_slow_actors(settle_seconds)
        print("The load has begun.", file=sys.stderr)
        loaded()
        client.stopping.wait(None if self._load.until_stopped else self._load.seconds)
        client.stopping.set()
        print("The load has ended. Waiting for its work to finish.", file=sys.stderr)
        self._actors.settle(settle_seconds)
        for table in self._all():
            self._actors.start(f"the last reads of {table.name}", partial(self._conclude, table))
        if self._pruning:
            self._pruning.conclude(self._actors)
        if self._keys:
            self._keys.conclude(self._actors)
        if self._several:
            self._actors.start("the last run of a job", self._several.conclude)
        self._actors.start("a merge that nobody waits for", self._walk_away)
        if self._actors.settle(settle_seconds) & slow.settle(3 * settle_seconds):
            if self._pruning and self._store and self._load.erasure:
                self._pruning.await_erasure(self._actors, self._store.url, partial(self._store.late_writes, False))
                self._actors.settle(RETENTIONS_TO_CLEAN_UP * self._store.retention_seconds + settle_seconds)
            self._actors.start("dropping the tables", self._drop_all)
            if self._actors.settle(settle_seconds) and self._store:
                self._await_empty(self._store, settle_seconds)
        client.recorder.note("end")

    def _table(self, name: str, tablets: int, partition_by: list[str] | None = None) -> Table:
        return Table(f"{self._namespace}.{name}", tablets, partition_by or [])

    def _all(self) -> list[Table]:
        return [*self._heavily_written(), *self._crowd, self._unread, *self._outputs]

    def _heavily_written(self) -> list[Table]:
        return [*self._busy, self._unhurried, self._recycled]

    def _draw_any(self) -> Table:
        return random.choice(self._crowd if random.random() < 0.3 else self._heavily_written())

    def _draw_checkpointed(self) -> Table:
        return random.choice([*self._busy, self._recycled])

    def _start_slow_actors(self, settle_seconds: float) -> Actors:
        slow = Actors(self._client)
        for index in range(self._load.floods):
            from history_check.load import flood  # it needs Arrow and the Python client

            namespace, breaks = f"{self._namespace}_flood_{index}", self._load.breaks_tables
            slow.start("a flood", partial(flood.run, self._client, flood.Plan(namespace, breaks, settle_seconds)))
        if self._load.vault:
            lasting = [table for table in self._all() if table.name != self._recycled.name]
            drill = Drill(
                self._client, self._load.vault, self._poster, self._busy[-1], lasting, self._pruned, self._keyed
            )
            slow.repeat("backups and restores", 1, 10, drill.run)
        return slow

    def _start_actors(self) -> None:
        for table in self._heavily_written():
            self._start_writers(table)
        for table in [*self._crowd, self._unread]:
            for index in range(table.tablets):
                self._actors.start(f"writing to {table.name}", Writer(self._client, table, f"stream-{index}", 1.5).run)
        self._actors.repeat("bursts of checkpoints", 1, 12, self._burst)
        self._actors.repeat("counting passes", 1, 0.5, partial(self._client.impatiently, reads.count_passes))
        self._actors.repeat("checkpoints", 8, 0.3, self._checkpoint)
        self._actors.repeat("resumed checkpoints", 1, 0.5, self._resume)
        self._actors.repeat("scans", 4, 0.6, self._scan)
        self._actors.repeat("counts", 4, 0.1, self._count)
        self._actors.repeat("look-ups", 2, 0.4, partial(self._client.impatiently, self._look_up))
        self._actors.repeat("reads after merges", 1, 4, partial(reads.read_after_a_merge, self._client, self._unread))
        self._actors.repeat("asking every node who owns a tablet", 1, 0.2, self._ask_owners)
        self._actors.repeat("asking for a tablet's claim", 1, 0.1, self._ask_for_a_claim)
        self._actors.repeat("schema changes", 1, 2, self._change_schema)
        self._actors.repeat("rival creations", 1, 6, self._contest_a_name)
        self._actors.repeat("dropping and creating", 1, 10, self._recycle)
        self._actors.repeat("splits", 1, 1.5 * self._load.seconds / (self._splits + 1), self._split)
        self._actors.repeat("asking for the routes", 1, 0.5, partial(self._client.impatiently, Client.attempt, ROUTES))
        self._actors.repeat("reading receipts", 2, 0.3, self._read_receipt)
        self._actors.repeat("checkpoints by the table routes", 2, 1, self._checkpoint_by_route)
        self._actors.repeat("listings", 1, 0.5, partial(self._client.impatiently, reads.list_tables, self._namespace))
        self._actors.repeat("scans with a limit", 1, 1, self._sample)
        self._actors.repeat("asking for the placer", 1, 2, partial(self._client.impatiently, reads.find_placer))
        if self._load.batch_jobs:
            self._start_batch_jobs()
            self._actors.repeat("posts", 3, 0.5, self._poster.post)
        if self._pruning:
            self._pruning.start(self._actors)
        if self._keys:
            self._keys.start(self._actors)
        if self._several:
            self._several.start(self._actors)
        for table in self._ruled:
            for steward in rules.stewards(self._client, table, f"{self._namespace}_ruled"):
                self._actors.repeat("changing a rule", 1, 3, steward.step)
        if self._load.ballast:
            self._actors.repeat("ballast", 1, 0, self._carry_ballast)
        if library.is_installed():
            feed = library.Feed(self._client, [self._busy[-1], *self._crowd[:3]])
            self._actors.start("a job that writes with the Python client", partial(feed.copy, 0.2))
            self._actors.start("its rival", partial(feed.copy, 4))
            self._actors.start(
                "a job that checkpoints with it", partial(library.checkpoint_and_read, self._client, self._busy)
            )

    def _start_batch_jobs(self) -> None:
        client = self._client
        self._actors.repeat("reading the new rows", 1, 1, self._read_new_rows)
        self._actors.repeat("reading the jobs' output", 1, 0.4, self._read_output)
        for output, pauses in zip(self._outputs, [(0.5, 20), (20, 0.5)], strict=True):
            source = random.choice(self._busy)
            first = ByLibrary(client) if library.is_installed() else ByRoutes(client)
            self._actors.repeat("a batch job", 1, pauses[0], partial(run_job, client, first, source, output))
            second = partial(run_job, client, ByRoutes(client), source, output)
            self._actors.repeat("a batch job's second copy", 1, pauses[1], second)

    def _read_output(self) -> None:
        table, draw = random.choice(self._outputs), random.random()
        if draw < 0.1:
            self._checkpoint_and_read(table)
        elif draw < 0.3:
            self._client.impatiently(reads.look_up, table.name, False)
        elif draw < 0.5:
            self._client.impatiently(reads.count, table)
        else:
            self._client.impatiently(reads.scan, table.name, draw < 0.65)

    def _start_writers(self, table: Table) -> None:
        for index in range(table.tablets + 2):
            self._actors.start(f"writing to {table.name}", Writer(self._client, table, f"stream-{index}", 0.3).run)
        # Named after the table's id, since a late open may reach the next table of this name.
        self._actors.start(
            f"writing to {table.name} by its routes", RouteWriter(self._client, table, table.id, 0.3).run
        )

    def _at_once(self, steps: list[Callable[[], object]]) -> None:
        for thread in [self._client.spawn(step) for step in steps]:
            thread.join()

    def _checkpoint(self) -> None:
        client = self._client
        ticket = checkpoints.seal(client, self._draw_checkpointed(), trigger=random.random() < 0.8, give_up=0.03)
        if not ticket:
            return
        self._saved.append(ticket)
        draw = random.random()
        if draw < 0.05:
            checkpoints.forge(client, ticket)
        elif draw < 0.15:
            client.call(ticket.table.request("compact", tablet=random.randrange(ticket.table.tablets)))
        elif draw > 0.25 and (receipt := checkpoints.finish(client, ticket)):
            self._receipts.append(receipt)

    def _burst(self) -> None:
        self._at_once([partial(self._checkpoint_and_read, table) for table in self._crowd])

    def _checkpoint_and_read(self, table: Table) -> None:
        ticket = checkpoints.seal(self._client, table)
        if ticket and (receipt := checkpoints.finish(self._client, ticket)):
            self._read_version(receipt)

    def _checkpoint_by_route(self) -> None:
        checkpoint = random.choice([checkpoints.in_one_request, checkpoints.in_two_requests])
        if receipt := checkpoint(self._client, random.choice(self._busy)).get("receipt"):
            self._receipts.append(receipt)

    def _resume(self) -> None:
        if self._saved and (receipt := checkpoints.finish(self._client, random.choice(self._saved), resumed=True)):
            self._receipts.append(receipt)

    def _scan(self) -> None:
        if random.random() < 0.2:
            table = random.choice([*self._busy, self._unhurried, random.choice(self._crowd)])
            newest = next_batch_id()
            first = random.randrange(newest)
            self._client.impatiently(reads.scan_between, table.name, first, first + random.randrange(newest))
        else:
            self._client.impatiently(reads.scan, self._draw_any().name, random.random() < 0.3)

    def _sample(self) -> None:
        table = random.choice([*self._busy, self._unhurried, random.choice(self._crowd)])
        self._client.impatiently(reads.sample, table, random.choice([1, 20, 500]))

    def _carry_ballast(self) -> None:
        """Makes shards hold megabytes of rows. The table is dropped while it can still be read whole."""
        client = self._client
        table = tables.create(client, Table(f"{self._namespace}.ballast", BALLAST_TABLETS, [], BALLAST_ROW_BYTES))
        for index in range(2 * table.tablets):
            self._actors.start(f"writing to {table.name}", Writer(client, table, f"stream-{index}", 0.3).run)
        end = time.monotonic() + 25
        if self._load.batch_jobs and library.is_installed():
            run_job(client, self._large_job, self._busy[0], table)
        while time.monotonic() < end and client.pause(3):
            newest = next_batch_id()
            client.impatiently(reads.scan_between, table.name, newest - 500, newest)
        client.insist(partial(reads.scan, client, table.name, False))
        self._checkpoint_and_read(table)
        client.call(table.request("drop_table"))

    def _count(self) -> None:
        self._client.impatiently(reads.count, random.choice([*self._busy, self._unhurried]))

    def _look_up(self, client: Client) -> None:
        fresh = random.random() < 0.4
        table = self._draw_checkpointed() if fresh else self._draw_any()
        reply = reads.look_up(client, table.name, fresh)
        if outcome(reply) == "version" and self._versions.available and random.random() < 0.15:
            self._versions.read(reply | {"table": table.name})

    def _read_receipt(self) -> None:
        """Reads the newest receipt, any receipt, or the one that is closest to expiring."""
        soon = (time.time() + 1.5) * 1000
        readable = [receipt for receipt in self._receipts if receipt["readable_until_millis"] > soon]
        if readable:
            receipt = random.choice([readable[-1], readable[-1], random.choice(readable), readable[0]])
            self._client.spawn(partial(reads.look_up_pinned, self._client, receipt))
            self._read_version(receipt)

    def _read_new_rows(self) -> None:
        """Reads a busy table's newest receipt since any earlier one that it has read."""
        table = random.choice(self._busy)
        receipts = [receipt for receipt in self._receipts if receipt["table_id"] == table.id]
        if receipts:
            newest = max(receipts, key=lambda receipt: sum(receipt["published"]))
            self._read_version(newest)
            followed = self._followed.setdefault(table.id, [])
            followed.append(newest)
            self._client.impatiently(reads.scan_since, newest, random.choice(followed))

    def _read_version(self, receipt: Json) -> None:
        if self._versions.available and random.random() < 0.7:
            self._versions.read(receipt)
        else:
            self._client.impatiently(reads.scan_pinned, receipt)

    def _ask_owners(self) -> None:
        table = random.choice(self._busy)
        request = table.request("read_tablet", tablet=random.randrange(table.tablets))
        for node in self._client.wire.nodes:
            self._client.spawn(partial(self._client.attempt, request, at=node))

    def _ask_for_a_claim(self) -> None:
        table = self._draw_any()
        self._client.impatiently(Client.attempt, table.request("read_tablet", tablet=random.randrange(table.tablets)))

    def _recycle(self) -> None:
        old = self._recycled
        ticket = checkpoints.seal(self._client, old)
        self._client.call(old.request("drop_table"))
        self._client.spawn(partial(self._client.attempt, old.creation()))  # a copy that was held up until now
        self._recycled = tables.create(self._client, self._table("recycled", random.randint(1, 3)))
        self._start_writers(self._recycled)
        if ticket:
            checkpoints.finish(self._client, ticket, resumed=True)

    def _change_schema(self) -> None:
        self._at_once([partial(tables.change_schema, self._client, self._draw_any())] * random.choice([1, 2]))

    def _contest_a_name(self) -> None:
        """Rivals create one name at once. The winner is used and dropped, and the others try again."""
        client = self._client
        rivals = [self._table("contested", tablets) for tablets in (1, 2, 3)]
        winners: list[Table] = []

        def contend(table: Table) -> None:
            if outcome(client.call(table.creation())) == "table":
                winners.append(table)

        while rivals:
            self._at_once([partial(contend, table) for table in rivals])
            if not winners:
                raise RuntimeError(f"none of {len(rivals)} rivals could create {rivals[0].name}")
            while winners:
                rivals.remove(table := winners.pop())
                Writer(client, table, "stream", 0).write_once()
                client.insist(partial(reads.scan, client, table.name, False))
                client.call(table.request("drop_table"))

    def _split(self) -> None:
        if self._splits > 0:
            self._splits -= 1
            table = random.choice([*self._busy, self._unhurried])
            shard = self._client.call(table.request("read_tablet", tablet=random.randrange(table.tablets)))["shard"]
            for route in self._client.call(ROUTES)["routes"]:
                if route["shard"] == shard:
                    self._client.call({"op": "split_shard", "position": route["start"], "shard": shard})

    def _conclude(self, table: Table) -> None:
        client = self._client
        client.insist(partial(reads.scan, client, table.name, False))
        if table is self._unhurried and self._load.merges_soon:
            self._await_background_merges(table)
        ticket = checkpoints.seal(client, table)
        receipt = ticket and checkpoints.finish(client, ticket)
        if not receipt:
            raise RuntimeError(f"the last checkpoint of {table.name} was refused")
        client.insist(partial(reads.scan, client, table.name, True))
        client.insist(partial(reads.scan, client, table.name, False))
        client.insist(partial(reads.look_up, client, table.name, False))
        if self._versions.available:
            client.insist(partial(self._versions.read, receipt))

    def _await_background_merges(self, table: Table) -> None:
        """Nothing ever seals this table, and its rows must reach the base table all the same."""
        stored = self._client.insist(partial(reads.count, self._client, table))["count"]
        while _rows_in(self._client.insist(partial(reads.scan, self._client, table.name, True))) < stored:
            time.sleep(1)

    def _walk_away(self) -> None:
        """Seals and never watches: the merge must be published all the same."""
        client = self._client
        table = tables.create(client, self._abandoned)
        for index in range(4):
            Writer(client, table, f"stream-{index}", 0).write_once()
        ticket = checkpoints.seal(client, table)
        if not ticket:
            raise RuntimeError(f"the seal of {table.name} was refused")
        while not ticket.is_covered_by((reply := tables.describe(client, table)).get("receipt")):
            time.sleep(0.2)
        checkpoints.record_checkpoint(client, ticket, reply, resumed=True)
        client.insist(partial(reads.scan, client, table.name, True))

    def _drop_all(self) -> None:
        if self._several:
            self._several.drop()
        for table in [*self._all(), *self._pruned, *self._keyed, *self._ruled, self._abandoned]:
            self._client.call(table.request("drop_table"))

    def _await_empty(self, store: OwnStore, spare_seconds: float) -> None:
        deadline = time.monotonic() + RETENTIONS_TO_CLEAN_UP * store.retention_seconds + spare_seconds
        print("Waiting for the dropped tables' objects to be deleted.", file=sys.stderr)
        sent = self._client.recorder.now()
        while True:
            found = set(self._versions.list_objects(store.url))
            late = {key: at for key, at in store.late_writes(True).items() if key in found}
            if found == late.keys() or time.monotonic() > deadline:
                break
            time.sleep(2)
        reply = {"result": "keys", "keys": sorted(found - late.keys()), "late": late}
        self._client.recorder.add("leftovers", sent, {}, reply)


def _rows_in(scan: Json) -> int:
    return sum(rows for _, rows, _, _ in scan["batches"])
