"""Engines that have no keys read through the catalog from MinIO, which checks every signature."""

import os
import urllib.error
import urllib.request
from collections.abc import Iterator

import pytest
import tidewater
from pyiceberg.catalog.rest import RestCatalog
from pyspark.sql import SparkSession
from tidewater import Client

from conftest import running
from harness import SPARK_ENV, Cluster, MinioCluster, iceberg_jars

SIGNING = {"header.X-Iceberg-Access-Delegation": "remote-signing"}
IDS = {"keyless.few": [1, 2, 3], "keyless.many": list(range(50_000))}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from running(MinioCluster(tmp_path_factory.mktemp("cluster")))


@pytest.fixture(scope="module")
def tw(cluster: Cluster) -> Iterator[Client]:
    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as client:
        yield client


@pytest.fixture(scope="module")
def catalog_url(cluster: Cluster, tw: Client) -> Iterator[str]:
    for table, ids in IDS.items():
        tw.create_table(table, {"id": "int64"})
        write(tw, table, ids)
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        for name, value in (SPARK_ENV | {"AWS_EC2_METADATA_DISABLED": "true"}).items():
            patch.setenv(name, value)
        patch.setenv("AWS_ENDPOINT_URL_S3", cluster.env["AWS_ENDPOINT_URL"])
        patch.setenv("PYSPARK_SUBMIT_ARGS", f"--master local[2] --jars {iceberg_jars()} pyspark-shell")
        yield cluster.env["TIDEWATER_URL"].split(",")[0] + "/iceberg"


def write(tw: Client, table: str, ids: list[int]) -> None:
    with tw.stream(table, "job") as stream:
        stream.append([{"id": each} for each in ids])
    tw.checkpoint(table)


def test_pyiceberg_reads_two_tables_by_turns(catalog_url: str) -> None:
    catalog = RestCatalog("keyless", uri=catalog_url, **SIGNING)
    tables = {name: catalog.load_table(name) for name in IDS}

    for name in [*IDS, *IDS]:
        assert sorted(tables[name].scan().to_arrow()["id"].to_pylist()) == IDS[name]


def test_spark_joins_a_table_with_a_receipt(catalog_url: str, tw: Client) -> None:
    properties = {"type": "rest", "uri": catalog_url, "warehouse": "fresh", **SIGNING}
    builder = SparkSession.builder.config("spark.sql.catalog.tw", "org.apache.iceberg.spark.SparkCatalog")
    for name, value in properties.items():
        builder.config(f"spark.sql.catalog.tw.{name}", value)
    pinned = tw.checkpoint("keyless.many").pinned_name.split(".", 1)[1]

    with builder.getOrCreate() as spark:
        joined = spark.sql(f"select id from tw.keyless.few join tw.keyless.`{pinned}` using (id) order by id")

        assert [row.id for row in joined.collect()] == IDS["keyless.few"]


def test_a_load_is_not_sent_again_until_the_table_changes(catalog_url: str, tw: Client) -> None:
    def load(query: str = "", **headers: str) -> tuple[int, str]:
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        request = urllib.request.Request(f"{catalog_url}/v1/namespaces/tagged/tables/t{query}", headers=named)
        try:
            with urllib.request.urlopen(request) as response:
                return response.status, response.headers["ETag"]
        except urllib.error.HTTPError as error:
            with error:
                return error.code, error.headers["ETag"]

    tw.create_table("tagged.t", {"id": "int64"})
    write(tw, "tagged.t", [1])
    _, tag = load()

    assert load(If_None_Match=tag) == (304, tag)
    assert load("?snapshots=refs", If_None_Match=tag)[0] == 200
    assert load(If_None_Match=tag, X_Iceberg_Access_Delegation="remote-signing")[0] == 200
    write(tw, "tagged.t", [2])
    status, later = load(If_None_Match=tag)
    assert (status, later != tag) == (200, True)
