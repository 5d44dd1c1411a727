"""Nodes with little memory, on a store that a test can make misbehave."""

import base64
import http.client
import json
import re
import select
import socket
import subprocess
import threading
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from harness import (
    CLEAN_ENV,
    LAUNCHER,
    PATIENCE_S,
    Cluster,
    admit_unsigned_requests,
    answers,
    free_port,
    start_minio,
    store_variables,
    wait_for_start,
    wait_until,
)

HEAP_MIB = 384
BUCKET = "/lake"
SETTINGS = [
    *("--row-memory", "32MiB", "--request-memory", "32MiB", "--metadata-memory", "8MiB"),
    *("--shards", "4", "--shards-per-node", "2", "--merge-age", "100000h"),
]


@dataclass
class StoreRequest:
    method: str
    path: str
    headers: dict[str, str]
    body: bytes

    def uploads(self, suffix: str) -> bool:
        return self.method == "PUT" and self.path.endswith(suffix)

    def stored_version(self) -> int:
        """The format version of what it stores, or 0 if that has no envelope."""
        return self.body[3] if self.method == "PUT" and self.body.startswith(b"TW") else 0


# It may wait, or change the request. If it gives a status, the store never sees the request.
Mischief = Callable[[StoreRequest], int | None]


def position_in(key: str) -> int:
    """Of a log object or a snapshot."""
    return int(key.rpartition("/")[2].partition("-")[0])


def behave(_: StoreRequest) -> None:
    return None


class StoreProxy(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, store_port: int):
        super().__init__(("127.0.0.1", 0), _Relay)
        self.store_port = store_port
        self.mischief: Mischief = behave
        self._connections: set[Any] = set()
        self.relaying: set[_Relay] = set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def get_request(self) -> tuple[socket.socket, Any]:
        connection, sender = super().get_request()
        self._connections.add(connection)
        return connection, sender

    def close_request(self, request: Any) -> None:
        self._connections.discard(request)
        super().close_request(request)

    def refusal_of(self, request: StoreRequest, connection: socket.socket) -> int | None:
        """Nobody waits for a request while mischief holds it."""
        if (mischief := self.mischief) is behave:
            return None
        self._connections.discard(connection)
        refusal = mischief(request)
        self._connections.add(connection)
        return refusal

    def finish_relaying(self) -> None:
        """Waits for the requests that are under way, which may change the store after their sender has been paused."""
        under_way = self.relaying.copy()
        wait_until(lambda: under_way.isdisjoint(self.relaying.copy()), "the store to answer what it was sent")

    def has_served_the_dead(self) -> bool:
        """A connection whose sender has ended is readable until its last request is answered, and it is closed here."""
        readable = select.poll()
        for connection in (self.socket, *self._connections.copy()):
            with suppress(ValueError):  # it has just been closed
                readable.register(connection, select.POLLIN)
        return not readable.poll(0)

    def ask_store(self, request: StoreRequest) -> tuple[int, dict[str, str], bytes]:
        with closing(http.client.HTTPConnection("127.0.0.1", self.store_port, PATIENCE_S)) as store:
            store.request(request.method, request.path, request.body, request.headers)
            response = store.getresponse()
            return response.status, {key.lower(): value for key, value in response.getheaders()}, response.read()


class _Relay(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: StoreProxy

    def handle(self) -> None:
        # A node hangs up on a request that it has given up on.
        with suppress(OSError, http.client.HTTPException):
            super().handle()

    def relay(self) -> None:
        length = int(self.headers.get("content-length", 0))
        headers = {key.lower(): value for key, value in self.headers.items()}
        request = StoreRequest(self.command, self.path, headers, self.rfile.read(length))
        if len(request.body) < length:
            raise ConnectionResetError
        self.server.relaying.add(self)
        try:
            refusal = self.server.refusal_of(request, self.connection)
            status, headers, body = (refusal, {}, b"") if refusal else self.server.ask_store(request)
        finally:
            self.server.relaying.discard(self)
        self.send_response_only(status)
        headers.pop("transfer-encoding", None)
        for key, value in {"content-length": str(len(body)), **headers}.items():
            self.send_header(key, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay


class FrailCluster(Cluster):
    """Nothing restarts a node here, so one that runs out of memory stays dead."""

    def __init__(self, directory: Path, on_minio: bool):
        self.directory = directory
        self.on_minio = on_minio
        self.heap_mib = HEAP_MIB
        self.launcher = LAUNCHER
        self.nodes: list[subprocess.Popen] = []
        self.urls = [f"http://127.0.0.1:{free_port()}" for _ in range(2)]
        self.proxy = StoreProxy(free_port())
        self.env = {
            "TIDEWATER_URL": ",".join(self.urls),
            "TIDEWATER_STORE": f"s3:/{BUCKET}/frail",
            **store_variables(f"127.0.0.1:{self.proxy.server_port}"),
        }

    def start(self) -> None:
        address = f"127.0.0.1:{self.proxy.store_port}"
        if self.on_minio:
            self.store = start_minio(self.directory / "minio", address)
            admit_unsigned_requests(address)
        else:
            self.store = self.launch("blob", "--dir", self.directory / "blob", "--listen", address)
            stats = f"http://{address}/_admin/stats"
            wait_for_start([self.store], lambda: answers(stats), "the store", self.directory / "blob.log")

    def launch_nodes(self, *flags: str) -> None:
        self.nodes = [self.launch_node(number, *flags) for number in range(len(self.urls))]

    def launch_node(self, number: int, *flags: str) -> subprocess.Popen:
        place = ["--listen", self.urls[number].removeprefix("http://"), "--dir", self.directory / str(number)]
        return self.launch("node", *place, *SETTINGS, *flags)

    def start_node(self, number: int, *flags: str) -> None:
        """In place of one that has ended."""
        node = self.nodes[number] = self.launch_node(number, *flags)
        wait_for_start([node], lambda: answers(f"{self.urls[number]}/readyz"), "a node", self.directory / "node.log")

    def stop_node(self, number: int) -> None:
        self.nodes[number].terminate()
        self.nodes[number].wait(PATIENCE_S)

    def start_nodes(self, *flags: str) -> None:
        self.launch_nodes(*flags)
        ready = [f"{url}/readyz" for url in self.urls]
        wait_for_start(self.nodes, lambda: all(map(answers, ready)), "a node", self.directory / "node.log")
        wait_until(lambda: self.call({"op": "status"})["settled"], "the shards to be shared out")

    def kill_nodes(self) -> None:
        for node in self.nodes:
            node.kill()
        self.await_end_of_nodes()

    def await_end_of_nodes(self) -> None:
        """Their last writes are still on their way, and would change the store under a test that damages or copies it."""
        for node in self.nodes:
            node.wait()
        wait_until(self.proxy.has_served_the_dead, "the nodes' last requests")

    def stop(self) -> None:
        self.proxy.mischief = behave
        for process in [*self.nodes, *([self.store] if hasattr(self, "store") else [])]:
            process.kill()
            process.wait()
        self.proxy.shutdown()
        self.proxy.server_close()

    def nodes_are_alive(self) -> bool:
        return all(node.poll() is None for node in self.nodes)

    def log(self) -> str:
        return (self.directory / "node.log").read_text()

    def status(self, *table: str) -> str:
        output, _ = self.spawn("status", *table, stdout=subprocess.PIPE).communicate(timeout=PATIENCE_S)
        return output.decode()

    def await_status(self, words: str, *table: str) -> None:
        wait_until(lambda: re.search(words, self.status(*table)), f"the status to say: {words}")

    def call(self, call: dict[str, Any]) -> dict[str, Any]:
        return self.calls(self.urls[0], [call], {})[0]

    def call_owner(self, calls: list[dict[str, Any]], timeout: float = PATIENCE_S) -> list[dict[str, Any]]:
        """As a client library sends them: no node retries a refusal on the sender's behalf."""
        for url in self.urls:
            replies = self.calls(url, calls, {"Tidewater-Routing": "direct"}, timeout)
            if replies[0].get("code") != "moved":
                break
        return replies

    def calls(
        self, url: str, calls: list[dict[str, Any]], headers: dict[str, str], timeout: float = PATIENCE_S
    ) -> list[dict[str, Any]]:
        body = json.dumps({"calls": calls}).encode()
        request = urllib.request.Request(f"{url}/v1/calls", body, {"Content-Type": "application/json", **headers})
        try:
            return json.load(urllib.request.urlopen(request, timeout=timeout))["replies"]
        except urllib.error.HTTPError as refusal:
            return [json.load(refusal)] * len(calls)

    def first_append(self, table: str, row_format: str, rows: bytes) -> dict[str, Any]:
        """Opens a stream, and gives the call that would append its first batch."""
        table_id = self.call({"op": "describe_table", "table": table})["definition"]["id"]
        stream = {"table": table, "table_id": table_id, "tablet": 0, "stream": str(uuid.uuid4())}
        token = self.call({"op": "open_stream", **stream, "writer": "test", "epoch": 0})["stream"]["token"]
        place = {"token": token, "offset": 0, "sequence": 1, "schema_id": 0}
        return {"op": "append", **stream, **place, "format": row_format, "rows": base64.b64encode(rows).decode()}

    def keys(self, pattern: str) -> list[str]:
        """Those that match, without the cluster's prefix."""
        listing = self.proxy.ask_store(StoreRequest("GET", f"{BUCKET}?list-type=2", {}, b""))[2].decode()
        return [key for key in re.findall("<Key>frail/(.*?)</Key>", listing) if re.search(pattern, key)]

    def on_object(self, method: str, key: str, body: bytes = b"") -> bytes:
        status, _, answer = self.proxy.ask_store(StoreRequest(method, f"{BUCKET}/frail/{key}", {}, body))
        assert status < 300, answer
        return answer

    def launch(self, role: str, *arguments: object) -> subprocess.Popen:
        # The count of processors fixes the size of the pools, and so how many requests are decoded at once.
        usual = CLEAN_ENV.get("TIDEWATER_JAVA_OPTS", "")
        options = {"TIDEWATER_JAVA_OPTS": f"{usual} -Xmx{self.heap_mib}m -XX:ActiveProcessorCount=8"}
        with (self.directory / f"{role}.log").open("ab") as log:
            command = [self.launcher, role, *map(str, arguments)]
            return subprocess.Popen(command, env={**CLEAN_ENV, **self.env, **options}, stdout=log, stderr=log)
