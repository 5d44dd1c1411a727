"""The recipe of docs/trino.md reads a table and writes its result to another catalog, and Trino can harm no table."""

import json
import random
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
import tidewater
from tidewater import Client

from conftest import running
from harness import CLEAN_ENV, ROOT, DevCluster

FOLDER = Path(__file__).with_name("trino")
RECIPE = (ROOT / "docs/trino.md").read_text()
JAVA_FLAGS = [
    "-Xmx1g",
    "-XX:TieredStopAtLevel=1",
    "-Xlog:disable",
    "-Djdk.attach.allowAttachSelf=true",
    "--add-modules=jdk.incubator.vector",
    "--enable-native-access=ALL-UNNAMED",
    "--sun-misc-unsafe-memory-access=allow",
]

Sql = Callable[[str], Any]


class RefusedError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    dev = DevCluster(tmp_path_factory.mktemp("cluster"))
    dev.flags = ["--nodes", 1]
    yield from running(dev)


@pytest.fixture(scope="module")
def tw(cluster: DevCluster) -> Iterator[Client]:
    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as client:
        yield client


def write_catalogs(cluster: DevCluster, folder: Path, other: str) -> list[Path]:
    """The manual's catalog with this cluster's addresses, and an Iceberg catalog for results in the same store."""
    [shown] = re.findall(r"```properties\n(.*?)```", RECIPE, re.DOTALL)
    ours = shown.replace("http://127.0.0.1:7400", cluster.env["TIDEWATER_URL"])
    ours = ours.replace("http://127.0.0.1:7499", cluster.env["AWS_ENDPOINT_URL"])
    ours = re.sub(r"\$\{ENV:(\w+)}", lambda variable: cluster.env[variable[1]], ours)
    results = re.sub(r"(?m)^iceberg\..*\n", "", ours) + other
    (folder / "tidewater.properties").write_text(ours + "iceberg.remove-orphan-files.min-retention=0s\n")
    (folder / "results.properties").write_text(results)
    return sorted(folder.glob("*.properties"))


@pytest.fixture(scope="module")
def sql(cluster: DevCluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Sql]:
    other = "iceberg.catalog.type=testing_file_metastore\nhive.metastore.catalog.dir=s3://results/warehouse\n"
    with start_trino(cluster, tmp_path_factory.mktemp("trino"), other) as run:
        yield run


@contextmanager
def start_trino(cluster: DevCluster, folder: Path, other: str) -> Iterator[Sql]:
    """`other` says where the catalog `results` keeps its tables."""
    yield from trino_with(write_catalogs(cluster, folder, other), folder)


def trino_with(catalogs: list[Path], folder: Path) -> Iterator[Sql]:
    jars = (FOLDER / "target/class-path").read_text()  # scripts/test fetches them
    java = Path(subprocess.check_output([ROOT / "scripts/find-jdk"], text=True).strip(), "bin/java")
    command = [java, *JAVA_FLAGS, f"-Djava.io.tmpdir={folder}", "-cp", jars, FOLDER / "Server.java"]
    with subprocess.Popen(
        [str(word) for word in (*command, *catalogs)],
        env=CLEAN_ENV | {"AWS_EC2_METADATA_DISABLED": "true"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as trino:

        def run(statement: str) -> Any:
            assert trino.stdout
            print(" ".join(statement.split()), file=trino.stdin, flush=True)
            answer = json.loads(trino.stdout.readline())
            if "error" in answer:
                raise RefusedError(answer["error"])
            return answer["rows"]

        try:
            yield run
        finally:
            trino.kill()


def test_the_recipe_reads_every_acknowledged_row_and_stores_its_result_elsewhere(tw: Client, sql: Sql) -> None:
    tw.create_table("web.clicks", {"id": "int64", "url": "string"})
    with tw.stream("web.clicks", "job") as stream:
        stream.append([{"id": 1, "url": "/a"}, {"id": 2, "url": "/b"}, {"id": 3, "url": "/a"}])

    [statements] = re.findall(r"```sql\n(.*?);\n```", RECIPE, re.DOTALL)
    *_, last = map(sql, statements.split(";"))

    assert last == [["/a", 2], ["/b", 1]]
    with pytest.raises(RefusedError):
        sql("insert into tidewater.web.clicks values (4, '/c')")
    assert tw.scan("web.clicks").count() == 3


def test_a_name_with_capitals_is_read_across_an_added_column(tw: Client, sql: Sql) -> None:
    tw.create_table("Shop.Orders", {"id": "int64"})
    with tw.stream("Shop.Orders", "old") as stream:
        stream.append([{"id": 1}])
    tw.checkpoint("Shop.Orders")
    tw.add_column("Shop.Orders", "status", "string")
    with tw.stream("Shop.Orders", "new") as stream:
        stream.append([{"id": 2, "status": "late"}])

    assert sql("select id from tidewater.shop.orders where status != 'ok'") == [[2]]
    assert sql("select id from tidewater.shop.orders where status is null") == [[1]]


def test_removing_orphan_files_leaves_history_receipts_and_staged_parts(tw: Client, sql: Sql) -> None:
    tw.create_table("web.kept", {"id": "int64"})
    receipts = []
    with tw.stream("web.kept", "job") as stream:
        for number in range(30):
            stream.append([{"id": number}])
            receipts.append(tw.checkpoint("web.kept"))
    part = tw.stage("web.kept", [{"id": 30}])
    # The store dates its objects to the second, and only those from before the call count as orphans.
    time.sleep(2)

    removed = dict(sql("alter table tidewater.web.kept execute remove_orphan_files(retention_threshold => '0s')"))

    assert removed["deleted_files_count"] == 0
    with tw.transaction("web.kept", "load") as transaction:
        transaction.commit(parts=[part])
    assert (receipts[0].to_arrow().num_rows, tw.scan("web.kept").count()) == (1, 31)


@pytest.mark.parametrize("rule", [{}, {"version_column": "n"}, {"keep": "first"}], ids=["last", "highest", "first"])
def test_a_table_with_a_key_has_one_row_for_each(tw: Client, sql: Sql, rule: dict[str, Any]) -> None:
    name = f"keyed.by_{next(iter(rule), 'order')}"
    tw.create_table(name, "id long, n long", key="id", **rule)
    draw, standing = random.Random(name), dict[int, dict[str, int]]()
    for _ in range(5):
        rows = [{"id": draw.randrange(500), "n": draw.randrange(9)} for _ in range(300)]
        for row in rows:
            if "keep" not in rule and draw.random() < 0.2:
                row["_delete"] = True
            old = standing.get(row["id"])
            if old is None or not rule or ("version_column" in rule and row["n"] >= old["n"]):
                standing[row["id"]] = row
        with tw.stream(name, "job") as stream:
            stream.append(rows)

        expected = sorted([row["id"], row["n"]] for row in standing.values() if "_delete" not in row)
        assert sql(f"select id, n from tidewater.{name} order by id") == expected
        assert sql(f"select count(*) from tidewater.{name}") == [[len(expected)]]
        assert sql(f"select id, n from tidewater.{name} where n = 3 order by id") == [e for e in expected if e[1] == 3]
