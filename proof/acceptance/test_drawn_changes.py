"""Every kind of change to a table, in a drawn order and while nodes die, against a model. `--seed` draws another."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from http.client import HTTPException
from itertools import count
from typing import Any

import pyarrow as pa
import pytest
import tidewater

from frail import FrailCluster, StoreRequest, behave
from harness import PATIENCE_S, wait_until
from repairs import stop_nodes
from test_backup import connect
from test_removing_rows import ORDERS, Shop, ids

DEPLOYED_JVM = True

Row = dict[str, Any]

# Every age is weeks from every retention, so neither the clock nor a day's grace decides what expires.
AGES_IN_DAYS = [1, 60, 120]
KEPT_DAYS = [30, 90]
TIMES = ["placed", "paid"]
SWEEPS = "--sweep-interval=500ms"


class ChangingShop(Shop):
    """The model knows a column by its first name, as the table does by its id. `days` says which rows are left."""

    def __init__(self, tw: tidewater.Client, cluster: FrailCluster, seed: int):
        super().__init__(tw)
        self.cluster = cluster
        self.dice.seed(seed)
        self.serial = count()
        self.odd_seconds = count()
        self.now = datetime.now(UTC)
        self.names = {column: column for column in ["id", "day", *TIMES, "note"]}
        self.written: dict[int, Row] = {}
        self.partitioning: dict[str, str] = {}
        self.ever_partitioned: set[str] = set()
        self.order: dict[str, str] = {}
        self.retention: tidewater.Retention | None = None
        self.may_be_gone: set[int] = set()
        self.must_go: set[int] = set()
        self.retained_in_epoch = 0
        self.replacements = 0
        self.positions: list[tuple[str, int, int]] = []
        for column in TIMES:
            tw.add_column(ORDERS, column, pa.timestamp("us", "UTC"))
        tw.add_column(ORDERS, "note", "string")
        tw.gain_columns(ORDERS)
        self.old_writer = tw.stream(ORDERS, "old-till")
        self.old_names = dict(self.names)

    def value(self, column: str) -> object:
        if self.dice.random() < 0.2:
            return None
        if column in TIMES:
            return self.now - timedelta(days=self.dice.choice(AGES_IN_DAYS))
        return f"{self.dice.randrange(3)} of {column}"

    def rows(self, days: list[int], names: dict[str, str] | None = None) -> list[Row]:
        names = names or self.names
        made = [{column: self.value(column) for column in names} | row for row in super().rows(days)]
        self.written |= dict(enumerate(made, self.next_id - len(made)))
        return [{names[column]: value for column, value in row.items()} for row in made]

    def expected(self, first_id: int = 0) -> list[Row]:
        left = [self.written[n] for n in sorted(self.days) if n >= first_id]
        return [{name: row.get(column) for column, name in self.names.items()} for row in left]

    def expired(self) -> set[int]:
        if not self.retention:
            return set()
        column, edge = self.retention.column, self.now - self.retention.keep
        return {n for n in self.days if (self.written[n][column] or self.now) < edge}

    def terms(self, patterns: dict[str, str]) -> list[str]:
        return [pattern.format(self.names[column]) for column, pattern in patterns.items()]

    def home(self) -> dict[str, Any]:
        """The first tablet, whose owner makes the table's changes."""
        view: dict[str, Any] = {}

        def is_served() -> bool:
            with suppress(OSError, HTTPException):  # the node that is asked may be the one that dies
                view.update(self.cluster.call({"op": "read_tablet", "table": ORDERS, "tablet": 0}))
            return view.get("result") == "tablet"

        wait_until(is_served, "the table to have an owner")
        return view

    def append_under_old_names(self) -> None:
        self.old_writer.append(self.rows(list(range(5)), self.old_names)).result(PATIENCE_S)

    def bring_column(self) -> None:
        column = f"brought_{next(self.serial)}"
        self.names[column] = column
        rows = self.rows(list(range(5)))
        # Nulls alone bring no column.
        rows[-1][column] = self.written[self.next_id - 1][column] = "first"
        with self.tw.stream(ORDERS, f"till-{self.dice.randrange(6)}") as stream:
            stream.append(rows)

    def rename(self, column: str, to: str) -> None:
        self.tw.rename_column(ORDERS, self.names[column], to)
        self.names[column] = to

    def rename_column(self) -> None:
        self.rename(self.dice.choice(list(self.names)[1:]), f"renamed_{next(self.serial)}")

    def swap_names_of_times(self) -> None:
        placed, paid = self.names["placed"], self.names["paid"]
        self.rename("placed", f"renamed_{next(self.serial)}")
        self.rename("paid", placed)
        self.rename("placed", paid)

    def drop_column(self) -> None:
        needed = {"id", "day", *TIMES, *self.ever_partitioned, *self.order}
        if needed == set(self.names):
            self.bring_column()
        column = self.dice.choice([column for column in self.names if column not in needed])
        self.tw.drop_column(ORDERS, self.names.pop(column))

    def partition(self) -> None:
        patterns = {"id": "bucket(2, {})", "day": "truncate(2, {})", "placed": "day({})", "paid": "month({})"}
        columns = self.dice.sample(list(self.names), self.dice.choice([0, 1, 1, 2]))
        self.partitioning = {column: patterns.get(column, "{}") for column in columns}
        self.ever_partitioned.update(columns)
        self.tw.partition_by(ORDERS, self.terms(self.partitioning))

    def sort(self) -> None:
        columns = self.dice.sample(list(self.names), self.dice.choice([0, 1, 1, 2]))
        self.order = {column: self.dice.choice(["{}", "{} desc"]) for column in columns}
        self.tw.sort_by(ORDERS, self.terms(self.order))

    def set_retention(self, column: str, days: int) -> None:
        """No two are the same, since only a change has the table checked at once."""
        self.retention = tidewater.Retention(column, timedelta(days, next(self.odd_seconds)))
        self.must_go = self.expired()
        self.retained_in_epoch = self.home()["epoch"]
        self.tw.set_retention(ORDERS, self.names[column], self.retention.keep)

    def retain(self) -> None:
        """It does not wait, so rows expire during the changes that follow."""
        self.set_retention(self.dice.choice(TIMES), self.dice.choice(KEPT_DAYS))

    def end_retention(self) -> None:
        """Once the rows have gone that were too old when it was set."""

        def have_gone() -> bool:
            # A change of node can skip a check, and the next is hours away.
            if self.retention and self.home()["epoch"] != self.retained_in_epoch:
                self.set_retention(self.retention.column, self.retention.keep.days)
            return self.must_go.isdisjoint(ids(self.tw.scan(ORDERS, ["id"]).to_arrow()))

        wait_until(have_gone, "the old rows to expire")
        self.tw.clear_retention(ORDERS)
        self.retention = None

    def delete(self) -> None:
        certain = self.days.keys() - self.may_be_gone
        day, most = self.forget_a_day()
        least = len(certain - self.days.keys())
        assert least <= self.tw.delete(ORDERS, f"{self.names['day']} = {day}").rows <= most

    def replace(self) -> None:
        day, _ = self.forget_a_day()
        self.replacements += 1
        with self.tw.transaction(ORDERS, "daily") as out:
            out.append(self.rows([day] * self.dice.randrange(3)))
            out.commit(replace=f"{self.names['day']} = {day}")

    def follow(self) -> None:
        """Checkpoints, and reads since the last position and since a drawn one."""
        receipt = self.tw.checkpoint(ORDERS)
        self.compare(receipt.to_arrow())
        earlier = [self.positions[-1], self.dice.choice(self.positions)] if self.positions else []
        for position, first_id, replacements in earlier:
            if replaced := replacements < self.replacements:
                with pytest.raises(tidewater.TidewaterError) as refusal:
                    receipt.scan(since=position).to_arrow()
                assert refusal.value.code == "rows_replaced"
            new = receipt.scan(since=position, include_replacements=replaced).to_arrow()
            assert new.sort_by("id").to_pylist() == self.expected(first_id)
        self.positions.append((receipt.position, self.next_id, self.replacements))

    def compare(self, rows: pa.Table) -> None:
        """An expired row may be missing, and then it must never come back."""
        for n in (self.may_be_gone | self.expired()) - set(ids(rows)):
            self.days.pop(n, None)
        self.may_be_gone = self.expired()
        assert rows.column_names == list(self.names.values())
        assert rows.sort_by("id").to_pylist() == self.expected()

    def check(self) -> None:
        self.compare(self.tw.scan(ORDERS).to_arrow())
        table, kept = self.tw.describe_table(ORDERS), self.retention
        assert (table.partition_by, table.sort_by) == (self.terms(self.partitioning), self.terms(self.order))
        assert table.retention == (kept and tidewater.Retention(self.names[kept.column], kept.keep))


def kill_the_owner_during(change: Callable[[], None], shop: ChangingShop) -> None:
    """It dies with its next write to the log on the wire, which lands or is lost. If there is none, it dies after."""
    frail, home = shop.cluster, shop.home()
    (victim,) = (number for number, url in enumerate(frail.urls) if url.endswith(home["owner"]))
    node, fate = frail.nodes[victim], shop.dice.choice([None, 503])

    def strike(request: StoreRequest) -> int | None:
        if request.method != "PUT" or f"/shards/{home['shard']}/log/" not in request.path:
            return None
        frail.proxy.mischief = behave
        node.kill()
        print(f"  node {victim} dies, and its write", "is lost" if fate else "lands")
        return fate

    frail.proxy.mischief = strike
    with ThreadPoolExecutor() as threads:
        under_way = threads.submit(change)
        wait_until(lambda: node.poll() is not None or under_way.done(), "the change to reach the log")
        frail.proxy.mischief = behave
        node.kill()
        node.wait()
        frail.start_node(victim, SWEEPS)
        under_way.result(PATIENCE_S)


def test_drawn_changes_of_every_kind_outlive_killed_nodes(frail: FrailCluster, pytestconfig: pytest.Config) -> None:
    frail.start_nodes(SWEEPS)
    with connect(frail) as tw:
        shop = ChangingShop(tw, frail, pytestconfig.getoption("seed"))
        shop.append()
        shop.follow()
        changes = [shop.delete, shop.replace, shop.retain, shop.partition, shop.sort]
        changes += [shop.bring_column, shop.rename_column, shop.swap_names_of_times, shop.drop_column]
        traffic = [shop.append, shop.append_under_old_names, shop.follow]
        # A shuffled deck, so that every seed has each change, both with a kill and without.
        deck = [(step, False) for step in [*changes, shop.end_retention] * 3 + traffic * 8]
        deck += [(step, True) for step in [*changes, shop.follow]]
        shop.dice.shuffle(deck)
        for step, kills in [*deck, (shop.end_retention, False), (shop.follow, False)]:
            print(f"{step.__name__} on {len(shop.days)} rows, {len(shop.may_be_gone)} of them expired")
            if kills:
                kill_the_owner_during(step, shop)
            else:
                step()
            shop.check()
        shop.compare(frail.read_through_catalog(ORDERS))
    stop_nodes(frail)
    assert frail.json("verify")["faults"] == []
