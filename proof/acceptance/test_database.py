"""The recipe of docs/databases.md keeps Iceberg tables equal to PostgreSQL's, or stops and says why."""

import json
import math
import os
import random
import re
import shutil
import signal
import time
from collections.abc import Iterator
from datetime import date, datetime
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any
from uuid import UUID

import pytest
import tidewater
from tidewater import TidewaterError

from conftest import running
from harness import ROOT, SERVERS, DevCluster, answers, wait_until
from kafka_cluster import Kafka, ask_worker
from known import known, the_fault
from postgres import Postgres
from test_kafka import await_failure

MANUAL = (ROOT / "docs/databases.md").read_text()
[PUBLICATION, WHOLE_ROWS, SNAPSHOT] = re.findall(r"```sql\n(.*?)```", MANUAL, re.DOTALL)
LARGE = "(select string_agg(md5(n::text), '') from generate_series(1, 400) n)"

# Each column of `orders`, with a value and what a reader of the copy must find for it.
TYPES: dict[str, tuple[str, Any]] = {
    "small smallint": ("-7", -7),
    "price numeric(10,2)": ("19.90", Decimal("19.90")),
    "exact numeric": ("0.000000000000000000001", "0.000000000000000000001"),
    "ratio double precision": ("'-0'", -0.0),
    "weight real": ("'-Infinity'", -math.inf),
    "scores float8[]": ("array[0.1, 'Infinity'::float8]", [0.1, math.inf]),
    "paid boolean default true": ("null", None),
    "born date": ("'1969-07-20'", date(1969, 7, 20)),
    "seen timestamp": ("'2026-03-04 10:00:00.123456'", datetime.fromisoformat("2026-03-04T10:00:00.123456")),
    "due timestamp(0)": ("'1901-01-01 00:00:01'", datetime.fromisoformat("1901-01-01T00:00:01")),
    "sent timestamptz": ("'2026-03-04 12:00:00.5+02'", datetime.fromisoformat("2026-03-04T10:00:00.5Z")),
    "opens time": ("'13:05:00.25'", "13:05:00.250000"),
    "lasts interval": ("'1 month 2 days'", "P0Y1M2DT0H0M0S"),
    "token uuid": (f"'{UUID(int=7)}'", UUID(int=7)),
    "extra jsonb": ("""'{"a": [1, 12345678901234567890]}'""", '{"a": [1, 12345678901234567890]}'),
    "photo bytea": (r"'\x00ff'", b"\x00\xff"),
    "tags text[]": ("array['a', null]", ["a", None]),
    "days date[]": ("array['2026-03-04'::date]", [date(2026, 3, 4)]),
    "host inet": ("'10.0.0.1'", "10.0.0.1"),
    "state mood": ("'glad'", "glad"),
}


class Copy:
    def __init__(self, postgres: Postgres, kafka: Kafka, dev: DevCluster, client: tidewater.Client):
        self.postgres, self.kafka, self.dev, self.client = postgres, kafka, dev, client
        self.random = random.Random(1)
        self.next_id = 1000
        shutil.copy(ROOT / "connectors/kafka/target/plugin/tidewater-kafka.jar", kafka.plugins)
        shutil.copytree(SERVERS / "debezium-connector-postgres", kafka.plugins / "debezium")
        postgres.run(PUBLICATION)
        self.worker = kafka.start_worker("first")

    def submit(self, name: str, more: dict[str, object], called: str | None = None) -> None:
        [text] = re.findall(rf"/connectors/{name}/config .*? -d '(.*?)'\n```", MANUAL, re.DOTALL)
        text = text.replace("5432", str(self.postgres.port)).replace("127.0.0.1:9092", self.kafka.address)
        settings = json.loads(text.replace("http://127.0.0.1:7400", self.dev.env["TIDEWATER_URL"])) | more
        ask_worker(self.worker, "PUT", f"/connectors/{called or name}/config", settings)

    def follow(self, table: str, more: dict[str, object]) -> None:
        """By a connector of its own, so that it stops alone."""
        self.submit("shop", {"topics.regex": f"pg.public.{table}", "tasks.max": 1} | more, table)

    def change(self) -> None:
        """Few keys, so that most changes meet an earlier one of their row."""
        script = []
        for _ in range(60):
            key, self.next_id = self.random.randrange(200), self.next_id + 1
            item = f"(order_id, day) = ({key % 9}, date '2026-01-01' + {key % 5})"
            script += self.random.choices(
                [
                    f"insert into orders (id, n) values ({key}, 0) on conflict (id) do update set n = orders.n + 1",
                    f"update orders set n = {self.next_id} where id between {key} and {key + 5}",
                    f"update orders set id = {self.next_id} where id = {key}",
                    f"delete from orders where id = {key}",
                    f"begin; delete from orders where id < {key}; rollback",
                    f"insert into items values ({key % 9}, date '2026-01-01' + {key % 5}, 0) on conflict do nothing",
                    f"update items set n = {self.next_id} where {item}",
                    f"delete from items where {item}",
                ],
                k=3,
            )
        self.postgres.run(";\n".join(script))

    def await_equal(self, table: str, columns: str) -> None:
        """Reads through the Iceberg catalog, with PyIceberg."""
        query = f"select coalesce(json_agg(json_build_array({columns})), '[]') from {table}"
        expected = sorted(map(json.dumps, json.loads(self.postgres.run(query))))
        found: list[str] = []

        def is_equal() -> bool:
            time.sleep(0.5)
            try:
                self.client.checkpoint(f"shop.{table}")
            except TidewaterError as error:
                assert error.code == "no_such_table", error
                return False
            rows = self.dev.read_through_catalog(f"shop.{table}").to_pylist()
            found[:] = sorted(json.dumps([row.get(name) for name in columns.split(", ")], default=str) for row in rows)
            return found == expected

        try:
            wait_until(is_equal, f"the copy of {table}")
        finally:
            assert found == expected, ask_worker(self.worker, "GET", "/connectors?expand=status")

    def restart(self, connector: str) -> None:
        ask_worker(self.worker, "POST", f"/connectors/{connector}/restart?includeTasks=true")


@pytest.fixture
def copy(dev: DevCluster, tmp_path: Path) -> Iterator[Copy]:
    for postgres in running(Postgres(tmp_path)):
        for kafka in running(Kafka(tmp_path / "kafka")):
            with tidewater.connect(dev.env["TIDEWATER_URL"]) as client:
                yield Copy(postgres, kafka, dev, client)


def test_the_copy_equals_the_database_through_changes_and_kills(copy: Copy) -> None:
    names = [column.split()[0] for column in TYPES]
    values = ", ".join(value for value, _ in TYPES.values())
    copy.postgres.run(f"""
        create type mood as enum ('glad', 'sad');
        create table orders (id serial primary key, n int, body text, old text, {", ".join(TYPES)});
        {WHOLE_ROWS}
        create table items (order_id int, day date, n int not null, primary key (order_id, day));
        insert into orders (id, n, body, old) select n, n, {LARGE}, 'x' from generate_series(0, 199, 10) n;
        insert into orders (id, {", ".join(names)}) values (-1, {values});
        insert into items values (1, '2026-01-02', 0);
        create table parts (id numeric primary key, n int, twice int generated always as (2 * n) stored)
            partition by range (id);
        create table low partition of parts for values from (0) to (10);
        create table high partition of parts default;
        insert into parts values (1, 1), (2, 2), (3, 3)""")
    copy.submit("postgres", {"topic.creation.default.partitions": 3, "table.exclude.list": "public.low,public.high"})
    checked: dict[str, object] = {"tidewater.accept.keys.of": "pg.public.items,pg.public.parts"}
    copy.submit("shop", checked)

    def check(columns: str) -> None:
        copy.await_equal("orders", f"id, n, body, paid, {columns}")
        copy.await_equal("items", "order_id, day, n")

    check("old")
    copy.postgres.run(f"insert into orders (id, {', '.join(names)}) values (-2, {values})")
    copy.change()
    check("old")
    copy.postgres.run("update parts set id = 11.5, n = 5 where id = 1; delete from parts where id = 2")
    copy.await_equal("parts", "n, twice")
    assert not re.search("shop.(low|high|signals)", copy.dev.run("table", "list").stdout.decode())
    # One row came by the snapshot, and one from the database's log.
    typed = copy.dev.read_through_catalog("shop.orders").sort_by("id").slice(0, 2).select(names).to_pylist()
    assert typed == [{name: found for name, (_, found) in zip(names, TYPES.values(), strict=True)}] * 2
    assert str(typed[0]["ratio"]) == "-0.0"
    copy.postgres.run("update orders set ratio = 'NaN' where id = -1")
    wait_until(lambda: copy.client.scan("shop.orders", where="ratio = 'NaN'").to_arrow().num_rows, "a NaN")

    # Once Debezium has saved an offset beyond its snapshot, it does not take another.
    def has_saved_offset() -> bool:
        offsets = ask_worker(copy.worker, "GET", "/connectors/postgres/offsets")["offsets"]
        return bool(offsets) and "snapshot" not in offsets[0]["offset"]

    wait_until(has_saved_offset, "Debezium to save its offset")
    copy.submit("shop", checked | {"tidewater.accept.column.changes": "*"})
    copy.postgres.run("alter table orders add note text, alter n type bigint")
    copy.postgres.run("update orders set note = 'new', n = 5000000000 where id % 3 = 0; alter table orders drop old")
    copy.change()
    time.sleep(1)
    copy.kafka.processes["first"].kill()
    copy.change()
    copy.worker = copy.kafka.start_worker("second")
    check("note")

    # One of them owns each table.
    for number, url in enumerate(copy.dev.env["TIDEWATER_URL"].split(",")):
        copy.change()
        time.sleep(0.5)
        os.kill(copy.dev.pids()[f"node-{number}"], signal.SIGKILL)
        copy.change()
        wait_until(partial(answers, f"{url}/readyz"), "the node to come back")
    check("note")

    for method, step in [("PUT", "stop"), ("DELETE", "offsets"), ("PUT", "resume")]:
        ask_worker(copy.worker, method, f"/connectors/shop/{step}")
    copy.change()
    check("note")


def test_what_would_make_a_copy_differ_stops_it_until_the_manuals_remedy(copy: Copy) -> None:
    large = {
        "text": LARGE,
        "bytea": f"{LARGE}::bytea",
        "jsonb": f"to_jsonb({LARGE})",
        "text[]": f"array[{LARGE}]",
        "int[]": "(select array_agg(hashtext(n::text)) from generate_series(1, 4000) n)",
        # Debezium sends a null for these, and no placeholder.
        "float8[]": "(select array_agg(random()) from generate_series(1, 4000))",
        "varbit": f"('x' || {LARGE})::varbit",
        "uuid[]": "(select array_agg(md5(n::text)::uuid) from generate_series(1, 1000) n)",
    }
    stops = {
        "truncated": ("truncate truncated; insert into truncated values (2, 2)", "was truncated"),
        "filled": ("alter table filled add m int default 5; insert into filled values (2, 2, null)", "add-column"),
        "renamed": ("alter table renamed rename n to m; insert into renamed values (2, 2)", "rename-column"),
        "keyless": ("alter table keyless drop constraint keyless_pkey; insert into keyless values (2, 2)", "no key"),
    }
    script = []
    for table in stops:
        script += [f"create table {table} (id int primary key, n int)", f"insert into {table} values (1, 1)"]
    for number, (kind, value) in enumerate(large.items()):
        table = f"large{number}"
        script += [f"create table {table} (id int primary key, n int, body {kind})"]
        script += [f"insert into {table} values (1, 1, {value})"]
        stops[table] = (f"update {table} set n = 2", "REPLICA IDENTITY FULL")
    copy.postgres.run(";\n".join(script))
    # With the recipe's mode, Debezium would stop before the sink could.
    copy.submit("postgres", {"event.converting.failure.handling.mode": "warn"})
    # No word lifts these stops.
    words: dict[str, object] = {"tidewater.accept.keys.of": "*", "tidewater.accept.column.changes": "*"}
    for table in stops:
        copy.follow(table, words)
    for table in stops:
        copy.await_equal(table, "id, n")

    copy.postgres.run(";\n".join(change for change, _ in stops.values()))
    for table, (_, message) in stops.items():
        await_failure(copy.worker, table, message)
        assert copy.client.scan(f"shop.{table}", columns=["id", "n"]).to_arrow().to_pylist() == [{"id": 1, "n": 1}]

    def snapshot(table: str) -> None:
        copy.postgres.run(SNAPSHOT.replace("orders", table))

    copy.dev.run("table", "add-column", "shop.filled", "m", "long")
    copy.restart("filled")
    snapshot("filled")
    copy.await_equal("filled", "id, n, m")

    copy.dev.run("table", "rename-column", "shop.renamed", "n", "m")
    copy.restart("renamed")
    copy.await_equal("renamed", "id, m")

    copy.client.delete("shop.truncated", "id is not null")
    ask_worker(copy.worker, "PUT", "/connectors/truncated/stop")
    past = {"partition": {"kafka_topic": "pg.public.truncated", "kafka_partition": 0}, "offset": {"kafka_offset": 2}}
    ask_worker(copy.worker, "PATCH", "/connectors/truncated/offsets", {"offsets": [past]})
    ask_worker(copy.worker, "PUT", "/connectors/truncated/resume")
    copy.await_equal("truncated", "id, n")

    copy.postgres.run(WHOLE_ROWS.replace("orders", "large0"))
    for connector in ("postgres", "large0"):
        ask_worker(copy.worker, "PUT", f"/connectors/{connector}/stop")
    wait_until(lambda: "t" not in copy.postgres.run("select active from pg_replication_slots"), "Debezium to stop")
    copy.kafka.ask("delete", "pg.public.large0")
    copy.dev.run("table", "drop", "shop.large0", "--yes")
    for connector in ("postgres", "large0"):
        ask_worker(copy.worker, "PUT", f"/connectors/{connector}/resume")
    snapshot("large0")
    copy.await_equal("large0", "id, n, body")
    copy.postgres.run("update large0 set n = 3")
    copy.await_equal("large0", "id, n, body")


def test_events_that_leave_a_doubt_stop_the_copy_before_it_differs(copy: Copy) -> None:
    identity, shared, columns = "REPLICA IDENTITY FULL", "key is DEFERRABLE", "columns have changed"
    take = "set constraints all deferred; insert into T values (1, 12)"
    swap = "alter table T rename n to x; alter table T rename m to n; alter table T rename x to m"
    stops = {
        "index_delete": ("delete from T where id = 1", identity),
        "index_key": ("update T set id = 2 where id = 1", identity),
        "index_code": ("update T set code = 12 where id = 1", identity),
        "deferred": ("update T set id = id + 1", shared),
        "deferred_insert": (f"begin; {take}; delete from T where code = 11; commit", shared),
        "filled": ("alter table T add tags text[] default '{a}'; insert into T values (2, 12)", columns),
        "padded": ("alter table T alter word type char(5); insert into T values (2, 12)", columns),
        "doubled": ("alter table T alter n type bigint using 2 * n; insert into T values (2, 12)", columns),
        "swapped": (f"{swap}; insert into T values (2, 12)", columns),
        # Its new row goes to a partition that has had no event.
        "spread": ("alter table T add tags text[] default '{a}'; insert into T values (2, 12)", columns),
    }
    script = []
    for table in stops:
        key = "id int primary key deferrable" if table.startswith("deferred") else "id int primary key"
        kind = f"using index {table}_code_key" if table.startswith("index") else "full"
        script += [
            f"create table {table} ({key}, code int not null unique, n int, m int, word char(3))",
            f"alter table {table} replica identity {kind}",
            f"insert into {table} values (0, 10, 1, 2, 'a'), (1, 11, 3, 4, 'b')",
        ]
    copy.postgres.run(";\n".join(script))
    copy.kafka.ask("create", "pg.public.spread", 16)
    copy.submit("postgres", {})
    for table in stops:
        copy.follow(table, {})
    for table in stops:
        copy.await_equal(table, "id, code")

    copy.postgres.run(";\n".join(change.replace("T", table) for table, (change, _) in stops.items()))
    for table, (_, message) in stops.items():
        await_failure(copy.worker, table, message)
        codes = copy.client.scan(f"shop.{table}").to_arrow().sort_by("id")["code"].to_pylist()
        # Under a deferred key, one row has taken another's key, and would have been deleted next.
        assert codes == {"deferred": [10], "deferred_insert": [10, 12]}.get(table, [10, 11]), table

    status = str(ask_worker(copy.worker, "GET", "/connectors/filled/status"))
    [code, setting] = re.findall(r"add (\S+-\w+) to (\S+)", status)[0]
    copy.follow("filled", {setting: code})
    copy.postgres.run("update filled set id = id")
    copy.await_equal("filled", "id, code, tags")

    copy.follow("filled", {setting: "*"})
    copy.postgres.run("alter table filled drop tags; insert into filled values (3, 13)")
    copy.postgres.run("alter table filled add tags text[]; insert into filled values (4, 14)")
    await_failure(copy.worker, "filled", "added it again")

    copy.postgres.run("create table prices (id int primary key, price numeric); insert into prices values (1, 'NaN')")
    await_failure(copy.worker, "postgres", "public.prices.price")


@known("PostgreSQL sends no changes for some tables that Debezium's snapshot reads, and none for a table's new name")
def test_copies_of_tables_that_the_manual_rules_out_are_right(copy: Copy) -> None:
    columns = "(id int primary key, n int)"
    tables = ("low", "unlogged", "parent", "replaced")
    copy.postgres.run(f"""
        create table orders {columns} partition by range (id);
        create table low partition of orders default;
        create unlogged table unlogged {columns};
        create table parent {columns};
        create table child {columns} inherits (parent);
        create table replaced {columns};
        create table draft {columns}""")
    for table in ("low", "unlogged", "child", "replaced", "draft"):
        copy.postgres.run(f"insert into {table} values (1, 1)")
    copy.submit("postgres", {})
    copy.submit("shop", {"tidewater.accept.keys.of": "*"})
    for table in tables:
        copy.await_equal(table, "id, n")

    copy.postgres.run(";".join(f"update {table} set n = 2" for table in ("low", "unlogged", "parent", "draft")))
    # Debezium looks a key up by the table's name, so it must be past that update.
    copy.await_equal("draft", "id, n")
    copy.postgres.run("alter table replaced rename to former; alter table draft rename to replaced")
    copy.postgres.run("insert into replaced values (2, 2)")
    copy.await_equal("replaced", "id")
    copy.await_equal("orders", "id, n")

    wrong = [table for table in tables if copy.client.scan(f"shop.{table}", where="n = 1").count()]
    with the_fault():
        assert not wrong, wrong
