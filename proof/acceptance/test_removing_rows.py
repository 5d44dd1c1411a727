"""Deletes and retention on real processes: the manual's recipes, under writers, down to the last byte in the bucket."""

import re
import subprocess
import threading
import urllib.request
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from xml.etree import ElementTree

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tidewater

from conftest import running
from harness import CLEAN_ENV, JDK_17, ROOT, DevCluster, wait_until

HASTY = ("history=2s", "retention=1s", "pack-interval=200ms", "pack-retention=200ms", "sweep-interval=200ms")
ZSTD_FRAME = re.compile(re.escape(b"\x28\xb5\x2f\xfd"))
COLUMNS = pa.schema({"id": pa.int64(), "customer": pa.string(), "at": pa.timestamp("us", "UTC")})
JAVA = """
import io.tidewater.api.table.Retention;
import io.tidewater.client.Tidewater;
import java.time.Duration;

public class Recipe {
    public static void main(String[] arguments) {
        try (var tidewater = Tidewater.connect(System.getenv("TIDEWATER_URL"))) {
            %s
        }
    }
}
"""


@pytest.fixture(scope="module")
def hasty(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("hasty"), *HASTY))


@pytest.fixture
def tw(hasty: DevCluster) -> Iterator[tidewater.Client]:
    with tidewater.connect(hasty.env["TIDEWATER_URL"]) as client:
        yield client


def follow_recipes(section: str, cluster: DevCluster, tw: tidewater.Client, folder: Path) -> str:
    page = (ROOT / "docs/removing-rows.md").read_text().split(f"## {section}\n")[1].split("\n## ")[0]
    recipes = dict(re.findall(r"```(\w+)\n(.*?)```", page, re.DOTALL))
    env = {**CLEAN_ENV, **cluster.env, "NODE": cluster.env["TIDEWATER_URL"].split(",")[0]}
    printed = subprocess.check_output(["bash", "-euc", recipes["sh"]], cwd=ROOT, env=env, text=True)
    exec(recipes["python"], {"tw": tw, "tidewater": tidewater, "timedelta": timedelta})  # noqa: S102
    [jar] = (ROOT / "product/client/target").glob("tidewater-client-*-shaded.jar")
    (folder / "Recipe.java").write_text(JAVA % recipes["java"])
    subprocess.run([JDK_17 / "bin/java", "-cp", jar, folder / "Recipe.java"], env=env, check=True)
    return printed


def ids(rows: pa.Table) -> list[int]:
    return sorted(rows["id"].to_pylist())


def holders_of(secret: str, cluster: DevCluster) -> list[str]:
    """The objects, and files on nodes' disks, that hold the text in any form that Tidewater writes."""
    bucket, prefix = cluster.env["TIDEWATER_STORE"].removeprefix("s3://").split("/", 1)
    url = f"{cluster.env['AWS_ENDPOINT_URL']}/{bucket}"
    listing = ElementTree.fromstring(urllib.request.urlopen(f"{url}?list-type=2&prefix={prefix}/").read())
    assert listing.findtext("{*}IsTruncated") == "false"
    places = [f"{url}/{key.text}" for key in listing.findall(".//{*}Key")]
    places += [file.as_uri() for file in cluster.directory.glob("node*/**/*") if file.is_file()]
    return [place for place in places if secret.encode() in contents_of(place)]


def contents_of(place: str) -> bytes:
    try:
        stored: bytes = urllib.request.urlopen(place).read()
    except OSError:
        return b""
    if place.endswith(".parquet"):
        return stored + str(pq.read_table(pa.BufferReader(stored)).to_pylist()).encode()
    return stored + b"".join(unzipped(stored[frame.start() :]) for frame in ZSTD_FRAME.finditer(stored))


def unzipped(frame: bytes) -> bytes:
    stream, found = pa.CompressedInputStream(pa.BufferReader(frame), "zstd"), b""
    try:
        while piece := stream.read(1):
            found += piece
    except OSError:
        pass
    return found


def test_the_recipes_for_deleting_while_a_writer_runs(hasty: DevCluster, tw: tidewater.Client, tmp_path: Path) -> None:
    tw.create_table("shop.orders", COLUMNS, tablets=3, partition_by="bucket(2, id)")
    for number, customer in enumerate(["ann", "ann", "bob", "bob", "bob", None]):
        with tw.stream("shop.orders", f"job-{number}") as job:
            job.append([{"id": number, "customer": customer}], cursor="done")
    before = tw.list_streams("shop.orders")
    stop = threading.Event()
    written: list[int] = []

    def write() -> None:
        with tw.stream("shop.orders", "live") as live:
            while not stop.is_set():
                written.append(100 + len(written))
                live.append([{"id": written[-1], "customer": "eve"}])
                live.flush()
                tw.checkpoint("shop.orders")

    writer = threading.Thread(target=write)
    writer.start()
    try:
        refused = hasty.run("delete", "shop.orders", "--where", "id >= 0", expect=1)
        printed = follow_recipes("Deleting", hasty, tw, tmp_path)
    finally:
        stop.set()
        writer.join()

    assert "--yes" in refused.stderr.decode()
    assert printed == 'Would delete 2 rows from shop.orders.\nDeleted 2 rows from shop.orders.\n{"rows":1}'
    assert ids(hasty.scan("shop.orders")) == ids(hasty.read_through_catalog("shop.orders")) == [5, *written]
    assert tw.list_streams("shop.orders")[:-1] == before


def test_the_recipes_for_retention(hasty: DevCluster, tw: tidewater.Client, tmp_path: Path) -> None:
    ages = [timedelta(hours=1), timedelta(hours=20), timedelta(days=3), timedelta(days=20), timedelta(days=50)]
    kept = {"ledger": 5, "sales": 4, "carts": 3, "visits": 2, "sessions": 1}
    for name in kept:
        tw.create_table(f"shop.{name}", COLUMNS)
    if "shop.orders" not in tw.list_tables():
        tw.create_table("shop.orders", COLUMNS)

    printed = follow_recipes("Retention", hasty, tw, tmp_path)
    for name in kept:
        with tw.stream(f"shop.{name}", "job") as job:
            job.append([{"id": number, "at": datetime.now(UTC) - age} for number, age in enumerate(ages)])
    tw.checkpoint([f"shop.{name}" for name in kept])

    assert "shop.orders keeps rows for 30d, by at, as its namespace does." in printed
    wait_until(lambda: all(tw.scan(f"shop.{name}").count() <= rows for name, rows in kept.items()), "rows to expire")
    for name, rows in kept.items():
        assert ids(hasty.read_through_catalog(f"shop.{name}")) == list(range(rows))
    assert tw.set_retention("shop.carts", None) == tidewater.Retention(timedelta(days=30), "at")
    assert tw.set_retention("shop", None) == tw.retention("shop.carts") == tidewater.Retention()


def test_a_retention_that_could_be_misread_is_refused_before_it_is_offered(
    hasty: DevCluster, tw: tidewater.Client
) -> None:
    tw.create_table("care.ful", COLUMNS)
    for keep, by, status, cause in [
        ("6M", "at", 2, b"months or minutes"),
        ("180d", "time", 1, b'no column "time"'),
        ("180d", "id", 1, b"is a long"),
    ]:
        refused = hasty.run("retention", "set", "care.ful", "--keep", keep, "--by", by, "--dry-run", expect=status)
        assert cause in refused.stderr


def test_every_copy_leaves_an_idle_cluster_and_it_verifies(hasty: DevCluster, tw: tidewater.Client) -> None:
    secret = "zq7@erase.me"
    tw.create_table("crm.people", COLUMNS, tablets=2, partition_by="customer")
    with tw.stream("crm.people", "job") as job:
        for number in range(3):
            job.append([{"id": number, "customer": secret}, {"id": 10 + number, "customer": "bob"}])
            job.flush()
            if number == 0:
                tw.checkpoint("crm.people")
            if number == 1:
                wait_until(lambda: any(".pack" in place for place in holders_of(secret, hasty)), "a pack")

    assert tw.delete("crm.people", f"customer = '{secret}'") == 3

    assert holders_of(secret, hasty)
    wait_until(lambda: not holders_of(secret, hasty), "the last copy to go")
    assert ids(hasty.read_through_catalog("crm.people")) == [10, 11, 12]
    hasty.stop_nodes()
    hasty.run("verify")
