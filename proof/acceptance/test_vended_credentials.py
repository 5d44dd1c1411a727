"""Engines that have only a token get keys from the catalog. MinIO's STS issues them, and MinIO enforces their limits."""

import json
import os
import re
import subprocess
import threading
import urllib.error
import urllib.request
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import pytest
import tidewater
from pyarrow.fs import FileSelector, S3FileSystem
from pyiceberg.catalog.rest import RestCatalog
from pyspark.sql import SparkSession
from tidewater import Client

from conftest import running
from harness import KEY_ID, SECRET, SPARK_ENV, Cluster, MinioCluster, iceberg_jars
from test_trino import RECIPE, trino_with

ADMIN, READER = "admin-0123456789abcdef", "reader-0123456789abcdef"
ROLE = "arn:minio:iam:::role/readers"
IDS = {"shop.few": [1, 2, 3], "shop.many": list(range(50_000)), "payroll.secret": [7]}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("cluster")
    (folder / "tokens").write_text(f"node * node-0123456789abcdef\nadmin * {ADMIN}\nread shop {READER}\n")
    minio = MinioCluster(folder)
    minio.env |= {"TIDEWATER_TOKENS_FILE": str(folder / "tokens"), "TIDEWATER_READER_ROLE": ROLE}
    yield from running(minio)


@pytest.fixture(scope="module")
def tw(cluster: Cluster) -> Iterator[Client]:
    with tidewater.connect(cluster.env["TIDEWATER_URL"], token=ADMIN) as client:
        yield client


@pytest.fixture(scope="module")
def catalog_url(cluster: Cluster, tw: Client) -> Iterator[str]:
    for table, ids in IDS.items():
        tw.create_table(table, {"id": "int64"})
        with tw.stream(table, "job") as stream:
            stream.append([{"id": each} for each in ids])
        tw.checkpoint(table)
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        for name, value in (SPARK_ENV | {"AWS_EC2_METADATA_DISABLED": "true", "AWS_REGION": "us-east-1"}).items():
            patch.setenv(name, value)
        patch.setenv("AWS_ENDPOINT_URL_S3", cluster.env["AWS_ENDPOINT_URL"])
        patch.setenv("PYSPARK_SUBMIT_ARGS", f"--master local[2] --jars {iceberg_jars()} pyspark-shell")
        yield cluster.env["TIDEWATER_URL"].split(",")[0] + "/iceberg"


def ask(catalog_url: str, table: str, route: str = "", delegation: str = "vended-credentials") -> dict[str, Any]:
    namespace, name = table.split(".", 1)
    headers = {"Authorization": f"Bearer {READER}", "X-Iceberg-Access-Delegation": delegation}
    request = urllib.request.Request(f"{catalog_url}/v1/namespaces/{namespace}/tables/{name}{route}", headers=headers)
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def test_pyiceberg_reads_two_tables_by_turns(catalog_url: str) -> None:
    catalog = RestCatalog("keyless", uri=catalog_url, token=READER)
    tables = {name: catalog.load_table(name) for name in ("shop.few", "shop.many")}

    for name in [*tables, *tables]:
        assert sorted(tables[name].scan().to_arrow()["id"].to_pylist()) == IDS[name]


def test_spark_joins_a_table_with_a_receipt_and_renews_its_keys(catalog_url: str, tw: Client) -> None:
    asking = {"token": READER, "header.X-Iceberg-Access-Delegation": "vended-credentials"}
    builder = SparkSession.builder.config("spark.sql.catalog.tw", "org.apache.iceberg.spark.SparkCatalog")
    for name, value in {"type": "rest", "uri": catalog_url, **asking}.items():
        builder.config(f"spark.sql.catalog.tw.{name}", value)
    pinned = tw.checkpoint("shop.many").pinned_name.split(".", 1)[1]

    with builder.getOrCreate() as spark:
        joined = spark.sql(f"select id from tw.shop.few join tw.shop.`{pinned}` using (id) order by id")
        assert [row.id for row in joined.collect()] == IDS["shop.few"]

        # Iceberg's own provider, as it stands when its keys have run out.
        jvm: Any = spark._jvm
        iceberg = jvm.org.apache.iceberg
        table = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, "tw.shop.few")
        settings = jvm.java.util.HashMap(table.io().properties())
        given = settings.put("s3.access-key-id", "expired")
        settings.put("s3.session-token-expires-at-ms", "0")
        provider = iceberg.aws.AwsClientProperties(settings).credentialsProvider(None, None, None)
        assert provider.resolveCredentials().accessKeyId() == given


def test_trino_joins_two_tables(cluster: Cluster, catalog_url: str, tmp_path: Path) -> None:
    [shown] = re.findall(r"```properties\n(.*?)```", RECIPE, re.DOTALL)
    ours = re.sub(r"(?m)^s3\.aws-.*\n", "", shown).replace("${ENV:AWS_REGION}", "us-east-1")
    ours = ours.replace("http://127.0.0.1:7400/iceberg", catalog_url)
    ours = ours.replace("http://127.0.0.1:7499", cluster.env["AWS_ENDPOINT_URL"])
    for setting in ("vended-credentials-enabled=true", "security=OAUTH2", f"oauth2.token={READER}"):
        ours += f"iceberg.rest-catalog.{setting}\n"
    (tmp_path / "tidewater.properties").write_text(ours)

    for sql in trino_with([tmp_path / "tidewater.properties"], tmp_path):
        assert sql("select id from tidewater.shop.few join tidewater.shop.many using (id) order by id") == [
            [1],
            [2],
            [3],
        ]


@pytest.mark.parametrize("route", ["", "/credentials"])
def test_the_keys_read_one_table_and_do_nothing_else(
    cluster: Cluster, catalog_url: str, tw: Client, route: str
) -> None:
    [grant] = ask(catalog_url, "shop.few", route)["storage-credentials"]
    keys = {name: grant["config"][f"s3.{name}"] for name in ("access-key-id", "secret-access-key", "session-token")}
    place = {"endpoint_override": cluster.env["AWS_ENDPOINT_URL"], "region": "us-east-1"}
    files = S3FileSystem(
        access_key=keys["access-key-id"],
        secret_key=keys["secret-access-key"],
        session_token=keys["session-token"],
        **place,
    )
    own, *others = (tw.checkpoint(table).metadata_location.removeprefix("s3://") for table in IDS)

    assert f"s3://{own}".startswith(grant["prefix"])
    assert files.open_input_stream(own).read().startswith(b"{")
    for key in [*others, "lake/acceptance/identity"]:
        with pytest.raises(OSError, match="ACCESS_DENIED"):
            files.open_input_stream(key)
    with pytest.raises(OSError, match="ACCESS_DENIED"):
        files.get_file_info(FileSelector("lake/acceptance"))
    with pytest.raises(OSError, match="ACCESS_DENIED"):
        files.delete_file(own)
    with pytest.raises(OSError, match="ACCESS_DENIED"), files.open_output_stream(own) as ruined:
        ruined.write(b"ruined")
    assert S3FileSystem(access_key=KEY_ID, secret_key=SECRET, **place).open_input_stream(own).read().startswith(b"{")


def test_keys_go_only_to_a_reader_that_asks_and_may_read_the_table(catalog_url: str, tw: Client) -> None:
    others_version = tw.checkpoint("payroll.secret").pinned_name.partition("@")[2]

    assert "access-key" not in json.dumps(ask(catalog_url, "shop.few", delegation="remote-signing"))
    for table, route, status in [
        ("payroll.secret", "", 403),
        ("payroll.secret", "/credentials", 403),
        (f"shop.few@{others_version}", "", 404),
        ("shop.missing", "/credentials", 404),
    ]:
        with pytest.raises(urllib.error.HTTPError) as refusal:
            ask(catalog_url, table, route)
        with refusal.value:
            assert refusal.value.code == status


class CarelessSts(BaseHTTPRequestHandler):
    """It refuses the role `denied`. Otherwise it is a store that gives keys, and then lets them read anything."""

    def do_POST(self) -> None:
        asked = self.rfile.read(int(self.headers["Content-Length"]))
        keys = "<AccessKeyId>a</AccessKeyId><SecretAccessKey>b</SecretAccessKey><SessionToken>c</SessionToken>"
        result = f"<AssumeRoleResult><Credentials>{keys}</Credentials></AssumeRoleResult>"
        if b"denied" in asked:
            self.answer(403, "<ErrorResponse><Error><Code>AccessDenied</Code></Error></ErrorResponse>")
        else:
            self.answer(200, f"<AssumeRoleResponse>{result}</AssumeRoleResponse>")

    def do_GET(self) -> None:
        self.answer(404, "<Error><Code>NoSuchKey</Code></Error>")

    def answer(self, status: int, body: str) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())


@pytest.mark.parametrize(
    ("store", "role", "words"),
    [
        ("s3://lake/refused", "arn:minio:iam:::role/denied", "sts:AssumeRole"),
        ("s3://lake/refused", ROLE, "ignores session policies"),
        ("s3://lake/refused", "readers", "must be a role's ARN"),
        ("gs://lake/refused", ROLE, "needs a store on S3"),
    ],
)
def test_a_node_does_not_start_unless_it_gets_limited_keys(
    cluster: Cluster, tmp_path: Path, store: str, role: str, words: str
) -> None:
    shell = Cluster()
    shell.env = cluster.env | {"GOOGLE_OAUTH_ACCESS_TOKEN": "unused"}
    with HTTPServer(("127.0.0.1", 0), CarelessSts) as sts:
        threading.Thread(target=sts.serve_forever, daemon=True).start()
        flags = ["--store", store, "--endpoint", f"http://127.0.0.1:{sts.server_port}", "--reader-role", role]
        place = ["--listen", "127.0.0.1:0", "--dir", tmp_path]
        with shell.spawn("node", *flags, *place, stderr=subprocess.PIPE, text=True) as node:
            said = node.communicate(timeout=120)[1]
        sts.shutdown()

    assert node.returncode != 0 and words in said, said
