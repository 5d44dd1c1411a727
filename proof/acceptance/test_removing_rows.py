"""Deletes and replacements on real nodes: from the command line, while nodes die, and down to the last copy."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pytest
import tidewater

from frail import BUCKET, FrailCluster, StoreRequest
from harness import PATIENCE_S, wait_until
from repairs import stop_nodes
from test_backup import NEW, VAULT, connect, serve
from test_backup import refusal as refused

ORDERS = "shop.orders"


def ids(rows: pa.Table) -> list[int]:
    return sorted(rows["id"].to_pylist())


class Shop:
    """A table, and the day of each id that it should hold."""

    def __init__(self, tw: tidewater.Client):
        self.tw = tw
        self.dice = random.Random(1)
        self.days: dict[int, int] = {}
        self.next_id = 0
        tw.create_table(ORDERS, pa.schema({"id": pa.int64(), "day": pa.int32()}), tablets=3)

    def rows(self, days: list[int]) -> list[dict[str, int]]:
        made = dict(enumerate(days, self.next_id))
        self.next_id += len(days)
        self.days |= made
        return [{"id": n, "day": day} for n, day in made.items()]

    def append(self) -> None:
        with self.tw.stream(ORDERS, f"till-{self.dice.randrange(6)}") as stream:
            stream.append(self.rows(list(range(5))))

    def checkpoint(self) -> None:
        self.tw.checkpoint(ORDERS)

    def forget_a_day(self) -> tuple[int, int]:
        day, before = self.dice.randrange(5), len(self.days)
        self.days = {n: other for n, other in self.days.items() if other != day}
        return day, before - len(self.days)

    def delete(self) -> None:
        day, count = self.forget_a_day()
        assert self.tw.delete(ORDERS, f"day = {day}").rows == count

    def replace(self) -> None:
        day, _ = self.forget_a_day()
        with self.tw.transaction(ORDERS, "daily") as out:
            out.append(self.rows([day] * self.dice.randrange(3)))
            out.commit(replace=f"day = {day}")


def test_drawn_changes_outlive_killed_nodes_and_a_restore(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as tw, ThreadPoolExecutor() as threads:
        shop = Shop(tw)
        shop.append()
        position = tw.checkpoint(ORDERS).position
        for victim, interrupted in enumerate([shop.delete, shop.replace]):
            for change in shop.dice.choices(
                [shop.append, shop.checkpoint, shop.delete, shop.replace], [3, 1, 1, 1], k=20
            ):
                change()
                assert ids(tw.scan(ORDERS).to_arrow()) == sorted(shop.days)
            shop.append()
            under_way = threads.submit(interrupted)
            frail.nodes[victim].kill()
            frail.nodes[victim].wait()
            frail.start_node(victim)
            under_way.result(PATIENCE_S)
        assert ids(frail.read_through_catalog(ORDERS)) == sorted(shop.days)

        shop.append()
        last = f"id >= {shop.next_id - 2}"
        assert frail.json("delete", ORDERS, "--where", last, "--dry-run")["rows"] == 2
        assert (
            b"delete 2 rows from shop.orders, add --yes"
            in frail.run("delete", ORDERS, "--where", last, expect=1).stderr
        )
        handle = frail.json("transaction", "open", ORDERS, "shell")["handle"]
        commit = [
            *f"transaction commit {ORDERS} shell --command cat --format jsonl --handle {handle} --replace".split(),
            last,
        ]
        row = json.dumps({"id": shop.next_id}).encode() + b"\n"
        assert b"Would replace 2 rows" in frail.run(*commit, "--dry-run", stdin=row).stdout
        frail.run(*commit, stdin=row, expect=1)
        frail.run(*commit, "--yes", stdin=row)
        deleted = frail.json("delete", ORDERS, "--where", last, "--yes")
        assert deleted["rows"] == 1
        # Here the packs go last, after a merge-age of 100,000 hours.
        assert round((datetime.fromisoformat(deleted["gone_by"]) - datetime.now(UTC)) / timedelta(hours=1)) == 100_000
        assert all(op in frail.log() for op in ('"op":"begin_delete"', '"replace":"id >= ?"'))
        assert last not in frail.log()
        left = sorted(shop.days)[:-2]
        frail.run("backup", "--to", VAULT)
    stop_nodes(frail)
    assert frail.json("verify")["faults"] == []

    frail.run("restore", "--from", VAULT, "--store", NEW)
    serve(frail, NEW)
    with connect(frail) as tw:
        receipt = tw.checkpoint(ORDERS)
        assert ids(receipt.to_arrow()) == left
        with pytest.raises(tidewater.TidewaterError, match=last) as refusal:
            receipt.scan(since=position).to_arrow()
        assert refusal.value.code == "rows_replaced"
        later = [n for n in left if n >= 5]
        assert ids(receipt.scan(since=position, include_replacements=True).to_arrow()) == later
        assert frail.count(receipt.pinned_name, "--since", position, "--include-replacements") == len(later)
        assert tw.delete(ORDERS, "id >= 0").rows == len(left)


def test_the_last_copy_leaves_an_idle_table_and_damage_fails_a_delete(frail: FrailCluster) -> None:
    """Random bytes survive compression as they are."""
    secret = random.Random(1).randbytes(4000)
    frail.start_nodes(
        *(f"--{name}=2s" for name in ("history", "retention", "pack-retention", "pack-interval")),
        "--sweep-interval=500ms",
    )

    def copies() -> list[str]:
        requests = {key: StoreRequest("GET", f"{BUCKET}/frail/{key}", {}, b"") for key in frail.keys("")}
        return [key for key, request in requests.items() if secret[:12] in frail.proxy.ask_store(request)[2]]

    with connect(frail) as tw:
        tw.create_table(ORDERS, pa.schema({"customer": pa.binary()}), partition_by=["truncate(12, customer)"])
        with tw.stream(ORDERS, "till") as stream:
            stream.append([{"customer": secret}, {"customer": b"bob"}]).result()
            wait_until(lambda: any(key.endswith(".pack") for key in copies()), "the rows to be packed")
            tw.checkpoint(ORDERS)
            assert any(key.endswith(".parquet") for key in copies())
            stream.append([{"customer": secret}])

        assert tw.delete(ORDERS, "customer != X'626f62'").rows == 2

        wait_until(lambda: not copies(), "the last copy to go")
        assert frail.read_through_catalog(ORDERS).to_pylist() == [{"customer": b"bob"}]

        (key,) = frail.keys("parquet$")
        frail.on_object("PUT", key, b"damaged")
        with pytest.raises(tidewater.TidewaterError, match=key) as refusal:
            tw.delete(ORDERS, "customer in (X'626f62', X'6379')")
        assert refusal.value.code == "corrupt"

        assert frail.json("table", "give-up-file", ORDERS, key, "--yes")["rows"] == 1
        wait_until(lambda: key not in frail.keys("parquet$"), "the damaged file to go")
        assert frail.count(ORDERS) == 0
        assert "has no data file" in refused(frail, "table", "give-up-file", ORDERS, key, "--yes")
