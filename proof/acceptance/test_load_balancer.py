"""Clients that reach only nginx, set up as the manual says, while nodes are killed.

The nodes listen on 127.0.0.2 and advertise `localhost`, which only they resolve to that address. For a client the same
name and port lead to nothing, or to a socket that drops every packet.
"""

import json
import re
import socket
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pytest
import tidewater

from frail import FrailCluster
from harness import CLEAN_ENV, LAUNCHER, PATIENCE_S, ROOT, answers, wait_for_start, wait_until
from ports import free_port
from releases import SAFE_JVM, jdk_tool

NGINX = Path(sys.prefix) / "sbin/nginx"

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs a second loopback address")


class BalancedCluster(FrailCluster):
    def __init__(self, directory: Path):
        super().__init__(directory, on_minio=False)
        self.ports = [free_port() for _ in range(3)]
        self.urls = [f"http://127.0.0.2:{port}" for port in self.ports]
        self.url = self.env["TIDEWATER_URL"] = f"http://127.0.0.1:{free_port()}"
        (directory / "hosts").write_text(f"127.0.0.2 localhost\n127.0.0.1 {socket.gethostname()}\n")

    def launch_node(self, number: int, *flags: str) -> subprocess.Popen:
        port = self.ports[number]
        place = [f"--listen=127.0.0.2:{port}", f"--advertise=http://localhost:{port}", f"--dir={number}"]
        options = {"TIDEWATER_JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1 -Djdk.net.hosts.file=hosts"}
        with (self.directory / "node.log").open("ab") as log:
            env = CLEAN_ENV | self.env | options
            return subprocess.Popen([LAUNCHER, "node", *place], cwd=self.directory, env=env, stdout=log, stderr=log)

    def launch_nginx(self) -> subprocess.Popen:
        recipe = (ROOT / "packaging/nginx.conf").read_text()
        recipe = re.sub(r"10\.0\.0\.(\d):7400", lambda node: f"127.0.0.2:{self.ports[int(node[1]) - 1]}", recipe)
        recipe = recipe.replace("listen 7400", f"listen {self.url.removeprefix('http://')}")
        scratch = "".join(f"{use}_temp_path scratch;" for use in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        alone = f"user {self.directory.owner()} {self.directory.group()}; daemon off; master_process off; pid pid;"
        (self.directory / "nginx.conf").write_text(f"{alone} events {{}} http {{ access_log off; {scratch} {recipe} }}")
        return subprocess.Popen([NGINX, "-p", self.directory, "-c", "nginx.conf", "-e", "nginx.log"])

    def post(self, path: str, body: bytes = b"") -> bytes:
        with urllib.request.urlopen(f"{self.url}/v1/tables/{path}", body, PATIENCE_S) as response:
            return response.read()


@pytest.fixture(scope="module")
def balanced(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BalancedCluster]:
    cluster = BalancedCluster(tmp_path_factory.mktemp("balanced"))
    with ExitStack() as running:
        running.callback(cluster.stop)
        cluster.start()
        cluster.start_nodes()
        nginx = running.enter_context(cluster.launch_nginx())
        running.callback(nginx.kill)
        wait_for_start([nginx], lambda: answers(f"{cluster.url}/readyz"), "nginx", cluster.directory / "nginx.log")
        yield cluster


@pytest.fixture(params=["refused", "swallowed"])
def wall(request: pytest.FixtureRequest, balanced: BalancedCluster) -> Iterator[str]:
    """The kernel drops what is sent to a port whose queue of connections is full."""
    with ExitStack() as sockets:
        for port in balanced.ports if request.param == "swallowed" else []:
            sockets.enter_context(socket.create_server(("127.0.0.1", port), backlog=0))
            sockets.enter_context(socket.create_connection(("127.0.0.1", port)))
        with pytest.raises(TimeoutError if request.param == "swallowed" else ConnectionRefusedError):
            socket.create_connection(("127.0.0.1", balanced.ports[0]), timeout=0.3)
        yield request.param


def ids_in(rows: pa.Table) -> list[int]:
    return sorted(rows["id"].to_pylist())


def test_both_clients_write_checkpoint_and_read_while_each_node_is_killed(balanced: BalancedCluster, wall: str) -> None:
    ours, loaded, written = f"{wall}.python", f"{wall}.java", 0
    with tidewater.connect(balanced.url) as client, ExitStack() as running:
        client.create_table(ours, pa.schema({"id": "int64"}), tablets=4)
        client.create_table(loaded, pa.schema({"id": "int64"}))
        streams = [running.enter_context(client.stream(ours, f"job-{number}")) for number in range(8)]
        job = [
            jdk_tool("java"),
            *SAFE_JVM,
            "-cp",
            ROOT / "target/lib/tidewater.jar",
            ROOT / "proof/acceptance/jobs/AppendIds.java",
        ]
        loader = subprocess.Popen([*map(str, job), balanced.url, loaded], env=CLEAN_ENV, stdin=subprocess.PIPE)
        running.callback(loader.kill)

        def write() -> None:
            nonlocal written
            assert loader.stdin
            for stream in streams * 20:
                stream.append([{"id": written}])
                loader.stdin.write(b"%d\n" % written)
                written += 1
            loader.stdin.flush()

        write()
        wait_until(lambda: balanced.stored_rows(loaded) == written, "the loader to connect")
        for number in range(len(balanced.nodes)):
            write()
            balanced.nodes[number].kill()
            balanced.nodes[number].wait()
            write()
            assert ids_in(client.checkpoint(ours).to_arrow()) == list(range(written))
            wait_until(lambda: client.scan(loaded).count() == client.scan(ours).count(), "the loader's rows")
            balanced.start_node(number)
        loader.communicate(timeout=PATIENCE_S)

    assert loader.returncode == 0
    assert ids_in(balanced.scan(loaded)) == list(range(written))
    balanced.run("checkpoint", loaded)
    assert ids_in(balanced.scan(loaded, "--base-only")) == list(range(written))


def test_a_large_stream_gets_through(balanced: BalancedCluster, wall: str) -> None:
    table, rows = f"{wall}.large", pa.table({"id": range(400_000)})
    with tidewater.connect(balanced.url) as client:
        client.create_table(table, rows.schema, tablets=4)
        for number in range(4):
            with client.stream(table, f"job-{number}") as stream:
                stream.append(rows)

        assert client.checkpoint(table).to_arrow().num_rows == 4 * len(rows)


def test_plain_http_needs_no_two_requests_to_reach_one_node(balanced: BalancedCluster) -> None:
    with tidewater.connect(balanced.url) as client:
        client.create_table("plain.rows", pa.schema({"id": "int64"}))
    handle = json.loads(balanced.post("plain.rows/streams/job/open"))["handle"]
    for offset in range(6):
        balanced.post(f"plain.rows/streams/job/append?handle={handle}&offset={offset}", b'{"id": %d}' % offset)
    balanced.post("plain.rows/checkpoint")

    assert sorted(json.loads(row)["id"] for row in balanced.post("plain.rows/scan", b"{}").splitlines()) == [*range(6)]
    assert ids_in(balanced.read_through_catalog("plain.rows")) == [*range(6)]
