"""`tidewater catalog sync` keeps tables registered in a stand-in for AWS Glue, where stock readers find them."""

import json
import subprocess
import threading
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from tidewater import Client

import test_trino
from conftest import running
from harness import CLEAN_ENV, PATIENCE_S, SERVERS, DevCluster, answers, free_port, wait_for_start, wait_until

cluster, tw = test_trino.cluster, test_trino.tw


class Glue:
    """`moto`, behind a door that adds what it lacks: Glue refuses an update whose VersionId is not the entry's."""

    def __init__(self, directory: Path):
        self.directory = directory
        self.moto = f"http://127.0.0.1:{free_port()}"
        self.lock = threading.Lock()
        # Is given each action of the command before Glue is, and may name an error to answer with.
        self.intercept: Callable[[str], str | None] = lambda _: None
        glue = self

        class Door(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                status, reply = glue.answer(self.headers["X-Amz-Target"].split(".")[1], request)
                body = json.dumps(reply).encode()
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        self.door = ThreadingHTTPServer(("127.0.0.1", 0), Door)
        self.url = f"http://127.0.0.1:{self.door.server_port}"

    def start(self) -> None:
        log = self.directory / "moto.log"
        command = [str(SERVERS / "bin/python"), "-m", "moto.server", "-H", "127.0.0.1", "-p", self.moto.split(":")[2]]
        with log.open("w") as output:
            self.process = subprocess.Popen(command, env=CLEAN_ENV, stdout=output, stderr=output)
        threading.Thread(target=self.door.serve_forever, daemon=True).start()
        wait_for_start([self.process], lambda: answers(f"{self.moto}/moto-api/data.json"), "moto", log)

    def stop(self) -> None:
        self.door.shutdown()
        self.process.kill()
        self.process.wait()

    def answer(self, action: str, request: dict) -> tuple[int, Any]:
        if error := self.intercept(action):
            return 400, {"__type": error, "Message": f"the test answers {error}"}
        with self.lock:
            if action == "UpdateTable":
                assert request["SkipArchive"]
                name = {"DatabaseName": request["DatabaseName"], "Name": request["TableInput"]["Name"]}
                if self.ask("GetTable", name)[1]["Table"]["VersionId"] != request["VersionId"]:
                    return 400, {"__type": "ConcurrentModificationException"}
            return self.ask(action, request)

    def ask(self, action: str, request: dict) -> tuple[int, Any]:
        headers = {
            "X-Amz-Target": f"AWSGlue.{action}",
            "Content-Type": "application/x-amz-json-1.1",
            "Authorization": "AWS4-HMAC-SHA256 Credential=dummy/20270101/us-east-1/glue/aws4_request, Signature=0",
        }
        try:
            call = urllib.request.Request(self.moto, json.dumps(request).encode(), headers)
            with urllib.request.urlopen(call, timeout=PATIENCE_S) as response:
                return 200, json.loads(response.read() or "{}")
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)

    def entries(self, database: str) -> dict[str, Any]:
        return {
            each["Name"]: each for each in self.ask("GetTables", {"DatabaseName": database})[1].get("TableList", [])
        }

    def locations(self, database: str) -> dict[str, str | None]:
        return {name: each["Parameters"].get("metadata_location") for name, each in self.entries(database).items()}


@pytest.fixture(scope="module")
def started(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Glue]:
    yield from running(Glue(tmp_path_factory.mktemp("glue")))


@pytest.fixture
def glue(started: Glue, cluster: DevCluster) -> Glue:
    started.intercept = lambda _: None
    cluster.env |= {"AWS_ENDPOINT_URL_GLUE": started.url, "AWS_EC2_METADATA_DISABLED": "true"}
    return started


def commit(tw: Client, table: str, **row: object) -> str:
    with tw.stream(table, "job") as stream:
        stream.append([row])
    return tw.checkpoint(table).metadata_location


def sync(cluster: DevCluster, *arguments: str, expect: int = 0) -> dict[str, str]:
    lines = cluster.run("catalog", "sync", *arguments, "--once", "--json", expect=expect).stdout.splitlines()
    return {change["table"]: change.get("reason") or change["outcome"] for change in map(json.loads, lines)}


def test_trino_reads_what_is_registered_through_commits_and_new_columns(
    cluster: DevCluster, tw: Client, glue: Glue, tmp_path: Path
) -> None:
    tw.create_table("Shop.Orders", "id long, at timestamptz, items list<struct<price decimal(9,2)>>", key=["id"])
    tw.create_table("Shop.empty", "id long")
    commit(tw, "Shop.Orders", id=1)
    assert sync(cluster, "Shop") == {"Shop.Orders": "registered", "Shop.empty": "registered"}
    assert sync(cluster, "Shop") == {}

    access = {"region": "us-east-1", "endpoint-url": glue.url, "aws-access-key": "a", "aws-secret-key": "b"}
    settings = "".join(f"hive.metastore.glue.{name}={value}\n" for name, value in access.items())
    with test_trino.start_trino(cluster, tmp_path, f"iceberg.catalog.type=glue\n{settings}") as sql:
        assert sql("select id from results.shop.orders") == [[1]]
        assert sql("select count(*) from results.shop.empty") == [[0]]

        tw.add_column("Shop.Orders", "note", "string")
        commit(tw, "Shop.Orders", id=1, note="new")
        assert sync(cluster, "Shop") == {"Shop.Orders": "updated"}
        assert sql("select id, note from results.shop.orders") == [[1, "new"]]

    columns = glue.entries("shop")["orders"]["StorageDescriptor"]["Columns"]
    assert [column["Type"] for column in columns[:3]] == ["bigint", "timestamp", "array<struct<price:decimal(9,2)>>"]


def test_only_the_entry_of_a_dropped_table_goes_and_no_file(cluster: DevCluster, tw: Client, glue: Glue) -> None:
    for name in ("gone", "taken", "Twin"):
        tw.create_table(f"own.{name}", "id long")
    commit(tw, "own.gone", id=1)
    receipt = cluster.json("checkpoint", "own.gone")
    glue.ask("CreateDatabase", {"DatabaseInput": {"Name": "tw_own"}})
    for name in ("taken", "foreign"):
        glue.ask("CreateTable", {"DatabaseName": "tw_own", "TableInput": {"Name": name, "Parameters": {}}})
    assert "did not register" in sync(cluster, "own", "--prefix", "tw_", expect=1)["own.taken"]

    for name in ("gone", "taken", "Twin"):
        tw.drop_table(f"own.{name}")
    tw.create_table("own.twin", "id long")
    changes = sync(cluster, "own", "--prefix", "tw_", expect=1)

    assert changes == {"own.gone": "removed", "own.Twin": "removed", "own.twin": "Glue's tw_own.twin is own.Twin"}
    assert sync(cluster, "own", "--prefix", "tw_") == {"own.twin": "registered"}
    assert glue.locations("tw_own").keys() == {"taken", "foreign", "twin"}
    assert glue.locations("tw_own")["taken"] is None
    assert cluster.read_receipt(receipt).num_rows == 1


@pytest.mark.parametrize("action", ["CreateTable", "UpdateTable"])
def test_a_copy_that_was_paused_does_not_bring_an_older_version_back(
    cluster: DevCluster, tw: Client, glue: Glue, action: str
) -> None:
    namespace = action.lower()
    tw.create_table(f"{namespace}.t", "id long")
    if action == "UpdateTable":
        sync(cluster, namespace)
    commit(tw, f"{namespace}.t", id=1)
    newest = []

    def overtake(asked: str) -> None:
        if asked == action:
            glue.intercept = lambda _: None
            newest.append(commit(tw, f"{namespace}.t", id=2))
            sync(cluster, namespace)

    glue.intercept = overtake
    assert sync(cluster, namespace) == {}
    assert glue.locations(namespace) == {"t": newest[0]}


def test_it_goes_on_through_a_kill_and_an_outage_of_glue(cluster: DevCluster, tw: Client, glue: Glue) -> None:
    names = [f"t{number}" for number in range(12)]
    for name in names:
        tw.create_table(f"busy.{name}", "id long")

    def catch_up() -> None:
        wanted = {name: commit(tw, f"busy.{name}", id=1) for name in names}
        wait_until(lambda: glue.locations("busy") == wanted, "the entries")

    first, second = (cluster.spawn("catalog", "sync", "busy", "--every", "1s") for _ in range(2))
    try:
        wait_until(lambda: glue.locations("busy"), "a first entry")
        first.kill()
        catch_up()
        catch_up()

        refused: list[str] = []
        glue.intercept = lambda action: refused.append(action) or "InvalidInputException"  # type: ignore[func-returns-value]
        wait_until(lambda: len(refused) > 1, "two rounds to fail")
        glue.intercept = lambda _: None
        catch_up()
    finally:
        for process in (first, second):
            process.kill()
            process.wait()


def test_a_wrong_name_right_or_address_is_refused_at_once(cluster: DevCluster, tw: Client, glue: Glue) -> None:
    def refusal(*arguments: str, expect: int = 1) -> str:
        return cluster.run("catalog", "sync", *arguments, expect=expect).stderr.decode()

    tw.create_table("right.t", "id long")
    assert "namespace rihgt has no tables" in refusal("rihgt")
    assert "must be a URL" in refusal("right", "--glue-endpoint", "glue")
    assert "cannot use Glue" in refusal("right", "--glue-endpoint", f"http://127.0.0.1:{free_port()}")
    assert "Set --every" in refusal("right", "--every", "2h")
    glue.intercept = lambda action: "AccessDeniedException" if action == "CreateTable" else None
    assert "AccessDeniedException" in refusal("right")
    assert glue.locations("right") == {}
    assert glue.ask("GetDatabase", {"Name": "rihgt"})[0] == 400
