"""The tutorial, the commands that take a store, and stock readers, on Azurite and on the stand-in for Google's store."""

import json
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import pytest
import tidewater
from adlfs import AzureBlobFileSystem

from conftest import running
from harness import SPARK_ENV, Cluster, answers, iceberg_jars, wait_for_start
from other_clouds import AZURE_HOST, AZURE_KEY, Azurite, CloudCluster, azure_cluster, google_cluster, on_azure
from ports import free_port
from tutorial import follow_the_tutorial, run

IDS = list(range(60_000))

SPARK_JOB = """
import json, sys
from pyspark.sql import SparkSession

builder = SparkSession.builder.master("local[2]").config("spark.ui.enabled", "false")
for catalog, properties in json.loads(sys.argv[1]).items():
    builder.config(f"spark.sql.catalog.{catalog}", "org.apache.iceberg.spark.SparkCatalog")
    for name, value in properties.items():
        builder.config(f"spark.sql.catalog.{catalog}.{name}", value)
both = "azure.shop.orders join google.shop.orders using (id, note)"
print(*builder.getOrCreate().sql(f"select count(*), sum(id) from {both}").first())
"""


@pytest.fixture(scope="module")
def azurite() -> Iterator[Azurite]:
    emulator = Azurite()
    yield emulator
    emulator.stop()


def with_orders(cluster: CloudCluster) -> Iterator[CloudCluster]:
    for started in running(cluster):
        with tidewater.connect(started.env["TIDEWATER_URL"]) as tw:
            tw.create_table("shop.orders", {"id": "int64", "note": "string"})
            with tw.stream("shop.orders", "job") as stream:
                stream.append([{"id": each, "note": str(each**5)} for each in IDS])
            tw.checkpoint("shop.orders")
        yield started


@pytest.fixture(scope="module")
def azure(azurite: Azurite, tmp_path_factory: pytest.TempPathFactory) -> Iterator[CloudCluster]:
    yield from with_orders(azure_cluster(tmp_path_factory.mktemp("azure"), azurite, "dev"))


@pytest.fixture(scope="module")
def google(tmp_path_factory: pytest.TempPathFactory) -> Iterator[CloudCluster]:
    yield from with_orders(google_cluster(tmp_path_factory.mktemp("google")))


@pytest.fixture(params=["azure", "google"])
def cloud(request: pytest.FixtureRequest) -> CloudCluster:
    return request.getfixturevalue(request.param)


def user(*variables: dict[str, str]) -> Cluster:
    shell = Cluster()
    shell.env = {name: value for each in variables for name, value in each.items() if "TIDEWATER" not in name}
    return shell


def test_the_tutorial(cloud: CloudCluster, tmp_path: Path) -> None:
    """It kills a node, and reads with PyIceberg, Polars and DuckDB."""
    follow_the_tutorial(cloud, tmp_path, cloud.keys)


def test_spark_joins_tables_on_both_clouds(azure: CloudCluster, google: CloudCluster, tmp_path: Path) -> None:
    def catalog_of(cluster: CloudCluster) -> dict[str, str]:
        return {"type": "rest", "uri": cluster.env["TIDEWATER_URL"].split(",")[0] + "/iceberg"}

    key = {"adls.auth.shared-key.account.name": "tidewater", "adls.auth.shared-key.account.key": AZURE_KEY}
    token = {"gcs.oauth2.token": "spark", "gcs.project-id": "none"}
    catalogs = {"azure": catalog_of(azure) | key, "google": catalog_of(google) | token}
    libraries = (Path(__file__).with_name("clouds") / "target/class-path").read_text()  # scripts/test fetches them
    jars = ",".join([iceberg_jars(), *libraries.split(":")])
    env = SPARK_ENV | {"PYSPARK_SUBMIT_ARGS": f"--jars {jars} pyspark-shell"}

    printed = run(sys.executable, "-c", SPARK_JOB, json.dumps(catalogs), cwd=tmp_path, env=env)

    assert printed.split()[-2:] == [str(len(IDS)), str(sum(IDS))]


@pytest.mark.parametrize("files", ["store", "node"])
def test_a_scan_gets_the_files(cloud: CloudCluster, files: Literal["store", "node"]) -> None:
    with tidewater.connect(cloud.env["TIDEWATER_URL"], files=files) as tw:
        assert sorted(tw.scan("shop.orders").to_arrow()["id"].to_pylist()) == IDS


def test_on_azure_a_scan_gives_urls_that_need_no_key(azure: CloudCluster, azurite: Azurite) -> None:
    node = azure.env["TIDEWATER_URL"].split(",")[0]
    with urllib.request.urlopen(f"{node}/v1/tables/shop.orders/scan", b'{"format": "files"}') as answer:
        [url] = [line["url"] for line in map(json.loads, answer) if "url" in line]

    assert url.startswith(azurite.endpoint)
    with urllib.request.urlopen(url) as file:
        assert file.read(4) == b"PAR1"


def test_the_commands_that_take_a_store(cloud: CloudCluster) -> None:
    store = cloud.env["TIDEWATER_STORE"]
    second = store.replace("//lake", "//second")

    assert cloud.json("bucket", "add", second, "--yes") == [store, second]
    assert b"sound" in cloud.run("verify").stdout
    assert f"{store}/objects/tables/".encode() in cloud.run("table", "locations").stdout
    assert b"No shard's log has lost anything" in cloud.run("accept-loss", "--dry-run").stdout


def test_a_bucket_is_tested_while_its_cluster_runs_and_a_faulty_store_fails(google: CloudCluster) -> None:
    passed = google.json("bucket", "test", google.env["TIDEWATER_STORE"])
    assert [check["check"] for check in passed["checks"] if check["verdict"] != "passed"] == ["signed URLs"]

    # The profile changes only the requests that are made in S3's way.
    admin = google.env["STORAGE_EMULATOR_HOST"] + "/_admin/profile/"
    urllib.request.urlopen(urllib.request.Request(admin + "not-atomic", method="PUT")).close()
    try:
        assert b"is not atomic" in google.run("bucket", "test", "s3://faulty", expect=1).stdout
    finally:
        urllib.request.urlopen(urllib.request.Request(admin + "none", method="PUT")).close()


def test_a_backup_goes_round_all_three_clouds(azure: CloudCluster, google: CloudCluster, tmp_path: Path) -> None:
    """Each command takes its cluster's endpoint from a flag, which must not be used for the other cloud."""
    shell = user(azure.env, google.env)
    blob = google.env["STORAGE_EMULATOR_HOST"]
    ends = {"abfss": azure.env["TIDEWATER_ENDPOINT"], "gs": blob, "s3": blob}

    def at(store: str) -> list[str]:
        return ["--store", store, "--endpoint", ends[store.partition(":")[0]]]

    cluster = azure.env["TIDEWATER_STORE"]
    for backup, restored in [
        ("gs://vault/one", "s3://vault/two"),
        (on_azure("vault", "three"), "gs://vault/four"),
        ("s3://vault/five", on_azure("vault", "six")),
    ]:
        shell.run("backup", *at(cluster), "--to", backup)
        assert shell.json("restore", *at(restored), "--from", backup)["finished"]
        cluster = restored

    address = f"127.0.0.1:{free_port()}"
    with shell.spawn("node", *at(cluster), "--listen", address, "--dir", tmp_path) as node:
        try:
            wait_for_start([node], lambda: answers(f"http://{address}/readyz"), "the restored node")
            with tidewater.connect(f"http://{address}") as tw:
                assert sorted(tw.scan("shop.orders").to_arrow()["id"].to_pylist()) == IDS
                assert tw.checkpoint("shop.orders").metadata_location.startswith(cluster)
            assert b"sound" in shell.run("verify", *at(cluster)).stdout
        finally:
            node.kill()


@pytest.mark.parametrize(
    ("store", "variables", "words"),
    [
        (on_azure("misspelt", "a"), {}, "ContainerNotFound"),
        (on_azure("lake", "refused"), {"AZURE_STORAGE_KEY": "d3Jvbmc="}, "Storage Blob Data Contributor"),
        (on_azure("lake", "refused"), {"AZURE_STORAGE_KEY": "not a key"}, "AZURE_STORAGE_KEY is not"),
        (on_azure("lake", "refused"), {"AZURE_STORAGE_KEY": ""}, "a managed identity is not used"),
        (f"abfss://lake@other{AZURE_HOST}/a", {}, "is not that of the account othertidewater"),
        ("abfss://lake/a", {}, "abfss://CONTAINER@ACCOUNT.dfs.core.windows.net/PREFIX"),
        ("gs://lake/refused", {}, "the machine's service account is not used"),
        (on_azure("lake", "refused") + ",gs://lake/refused", {}, "different kinds of store"),
    ],
)
def test_a_node_refuses_a_wrong_store_and_says_why(
    azurite: Azurite, tmp_path: Path, store: str, variables: dict[str, str], words: str
) -> None:
    shell = user(azurite.variables, variables)
    flags = ["--store", store, "--endpoint", azurite.endpoint, "--listen", "127.0.0.1:0", "--dir", tmp_path]

    with shell.spawn("node", *flags, stderr=subprocess.PIPE, text=True) as node:
        said = node.communicate(timeout=120)[1]

    assert node.returncode != 0 and words in said, said
    access = f"AccountName=tidewater;AccountKey={AZURE_KEY};BlobEndpoint={azurite.endpoint}"
    assert not AzureBlobFileSystem(connection_string=access, skip_instance_cache=True).find("lake/refused")
