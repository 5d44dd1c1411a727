"""The Python client and the CLI against two nodes that serve only HTTPS and want tokens."""

import os
import re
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

from harness import CLEAN_ENV, ROOT, SPARK_ENV, Cluster, answers, free_port, iceberg_jars, store_variables, wait_until

TOKEN = "admin-0123456789abcdef"
WRITER = "writer-0123456789abcdef"


class Secured(Cluster):
    def __init__(self, folder: Path) -> None:
        self.log = folder / "nodes.log"


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Secured]:
    folder = tmp_path_factory.mktemp("tls")
    authority = trustme.CA()
    authority.cert_pem.write_to_path(folder / "ca.pem")
    issued = authority.issue_cert("127.0.0.1")
    issued.cert_chain_pems[0].write_to_path(folder / "node.pem")
    issued.private_key_pem.write_to_path(folder / "node.key")
    (folder / "tokens").write_text(
        f"node * node-0123456789abcdef\nadmin * {TOKEN} name=ada\nwrite web {WRITER} name=loader\n"
    )
    store, *nodes = (f"127.0.0.1:{free_port()}" for _ in range(3))
    cluster = Secured(folder)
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
        log = running.enter_context(cluster.log.open("a"))
        for index, node in enumerate(nodes):
            command = ["node", "--store", "s3://tidewater/tls", "--listen", node, "--dir", folder / f"node-{index}"]
            running.callback(running.enter_context(cluster.spawn(*command, *flags, stderr=log)).kill)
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


def test_a_writer_can_only_bring_columns_and_the_log_says_who_asked(secured: Secured) -> None:
    secured.run("table", "create", "web.drift", "--columns", "id long")
    secured.run("table", "auto-columns", "web.drift", "on")

    with tidewater.connect(secured.env["TIDEWATER_URL"], token=WRITER, ca_file=secured.env["TIDEWATER_CA_FILE"]) as tw:
        with tw.stream("web.drift", "job") as stream:
            stream.append([{"id": 1, "url": "/"}])
        for forbidden in (
            lambda: tw.drop_column("web.drift", "url\nforged"),
            lambda: tw.rename_column("web.drift", "url", "page"),
            lambda: tw.add_column("web.drift", "more", "long"),
            lambda: tw.set_auto_columns("web.drift", False),
        ):
            with pytest.raises(TidewaterError, match="forbidden"):
                forbidden()
    secured.run("table", "drop", "web.drift", "--yes")

    log = secured.log.read_text()
    for name, deed in [
        ("ada", "turn auto columns on for web.drift: done"),
        ("loader", r"give web.drift the columns \(url string\): done"),
        ("loader", "drop column url forged of web.drift: forbidden"),
        ("ada", "drop table web.drift with id .*: done"),
    ]:
        assert re.search(rf"{name} \(token \w{{8}}\) at 127.0.0.1 asked to {deed}", log), log
    assert "0123456789abcdef" not in log


def test_every_example_runs(secured: Cluster, tmp_path: Path) -> None:
    secured.run("table", "create", "web.clicks", "--columns", "id long not null, url string, at timestamptz")
    [trust] = re.findall(r"secured cluster.*?```sh\n(.*?)```", (ROOT / "examples/README.md").read_text(), re.DOTALL)
    spark = f"spark-submit --master local[2] --jars '{iceberg_jars()}'"
    script = f"""{trust}
        python $E/ingest.py web.clicks
        "$({ROOT}/scripts/find-jdk)/bin/java" -cp '{ROOT}/product/cli/target/lib/*' $E/Ingest.java web.clicks
        for engine in pyiceberg polars duckdb; do python $E/read_with_$engine.py web.clicks; done
        python $E/follow_with_pyiceberg.py web.clicks position
        {spark} $E/read_with_spark.py web.clicks
        {spark} $E/follow_with_spark.py web.clicks copy
    """
    paths = {
        "PATH": f"{sys.prefix}/bin:{os.environ['PATH']}",
        "PYTHONPATH": f"{ROOT}/python/src",
        "E": f"{ROOT}/examples",
    }
    env = CLEAN_ENV | secured.env | SPARK_ENV | paths | {"TIDEWATER_TOKEN": WRITER}
    env = {name: value for name, value in env.items() if not name.endswith("_CA_BUNDLE")}

    printed = subprocess.check_output(["bash", "-euc", script], cwd=tmp_path, env=env, text=True)

    assert re.findall(r"(\w+) read 10100 ", printed) == ["PyIceberg", "Polars", "DuckDB", "PyIceberg", "Spark"]
    assert list((tmp_path / "copy/rows/first").glob("*.parquet"))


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
