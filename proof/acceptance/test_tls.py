"""The Python client and the CLI against two nodes that serve only HTTPS and want tokens."""

import shutil
import ssl
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
import tidewater
import trustme
from tidewater import TidewaterError

from harness import (
    CLIENT_JAR,
    JDK_17,
    ROOT,
    SPARK_ENV,
    Cluster,
    answers,
    free_port,
    iceberg_jars,
    store_variables,
    wait_until,
)
from tutorial import run

TOKEN = "admin-0123456789abcdef"


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("tls")
    authority = trustme.CA()
    authority.cert_pem.write_to_path(folder / "ca.pem")
    issued = authority.issue_cert("127.0.0.1")
    issued.cert_chain_pems[0].write_to_path(folder / "node.pem")
    issued.private_key_pem.write_to_path(folder / "node.key")
    (folder / "tokens").write_text(f"node * node-0123456789abcdef\nadmin * {TOKEN}\n")
    store, *nodes = (f"127.0.0.1:{free_port()}" for _ in range(3))
    cluster = Cluster()
    cluster.env = {
        "TIDEWATER_URL": ",".join(f"https://{node}" for node in nodes),
        "TIDEWATER_TOKEN": TOKEN,
        "TIDEWATER_CA_FILE": str(folder / "ca.pem"),
        **store_variables(store),
    }
    files = {"--tls-cert": "node.pem", "--tls-key": "node.key", "--tls-ca": "ca.pem", "--tokens-file": "tokens"}
    flags = [f"{flag}={folder / name}" for flag, name in files.items()]
    trust = ssl.create_default_context(cafile=folder / "ca.pem")
    with ExitStack() as running:
        blob = running.enter_context(
            cluster.spawn("blob", "--dir", folder / "blob", "--listen", store, stdout=subprocess.PIPE)
        )
        running.callback(blob.kill)
        assert blob.stdout and blob.stdout.readline().startswith(b"ready")
        for index, node in enumerate(nodes):
            command = ["node", "--store", "s3://tidewater/tls", "--listen", node, "--dir", folder / f"node-{index}"]
            running.callback(running.enter_context(cluster.spawn(*command, *flags)).kill)
        wait_until(lambda: all(answers(f"https://{node}/readyz", trust) for node in nodes), "the nodes")
        yield cluster


def test_both_clients_write_checkpoint_and_read(secured: Cluster) -> None:
    with tidewater.connect(secured.env["TIDEWATER_URL"], token=TOKEN, ca_file=secured.env["TIDEWATER_CA_FILE"]) as tw:
        tw.create_table("safe.rows", {"id": "int64"}, tablets=4)
        for number in range(8):
            with tw.stream("safe.rows", f"job-{number}") as stream:
                stream.append([{"id": number}])
        secured.run("append", "safe.rows", "-", "--format", "csv", stdin=b"id\n8\n")

        assert sorted(tw.checkpoint("safe.rows").to_arrow()["id"].to_pylist()) == list(range(9))
    assert secured.count("safe.rows") == 9


def test_the_examples_need_only_the_variables(secured: Cluster, tmp_path: Path) -> None:
    def example(*command: object) -> str:
        # PyIceberg would prefer these two to its own setting.
        env = {"PYTHONPATH": str(ROOT / "python/src"), "REQUESTS_CA_BUNDLE": "", "CURL_CA_BUNDLE": ""}
        return run(*command, cwd=ROOT / "examples", env=secured.env | SPARK_ENV | env)

    trust = shutil.copyfile(JDK_17 / "lib/security/cacerts", tmp_path / "trust")
    keytool = [JDK_17 / "bin/keytool", "-importcert", "-noprompt", "-keystore", trust, "-storepass", "changeit"]
    example(*keytool, "-file", secured.env["TIDEWATER_CA_FILE"])
    spark = [Path(sys.prefix) / "bin/spark-submit", "--master", "local[2]", "--jars", iceberg_jars()]
    spark += ["--driver-java-options", f"-Djavax.net.ssl.trustStore={trust}"]
    secured.run("table", "create", "web.clicks", "--columns", "id long not null, url string")

    example(JDK_17 / "bin/java", "-cp", CLIENT_JAR, "Ingest.java", "web.clicks")

    assert "read 100 rows" in example(sys.executable, "read_with_pyiceberg.py", "web.clicks")
    assert "read 100 new rows" in example(sys.executable, "follow_with_pyiceberg.py", "web.clicks", tmp_path / "saved")
    assert "read 100 rows" in example(*spark, "read_with_spark.py", "web.clicks")


@pytest.mark.parametrize(
    ("spelling", "token", "trusted", "cause"),
    [
        ("https://127.0.0.1", TOKEN, False, "not trusted"),
        ("https://localhost", TOKEN, True, "mismatch"),
        ("https://127.0.0.1", "mistyped", True, "token"),
    ],
)
def test_a_mistake_fails_at_once_with_its_cause(
    secured: Cluster, spelling: str, token: str, trusted: bool, cause: str
) -> None:
    url = secured.env["TIDEWATER_URL"].replace("https://127.0.0.1", spelling)
    ca_file = secured.env["TIDEWATER_CA_FILE"] if trusted else None

    with (
        tidewater.connect(url, token=token, ca_file=ca_file) as tw,
        pytest.raises(TidewaterError, match=f"{cause}.*unauthenticated"),
    ):
        tw.list_tables()
