"""The blocking client against a handwritten node that misbehaves."""

import json
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest

import tidewater
from tidewater import ErrorCode, TidewaterError

FIXTURES = json.loads((Path(__file__).parents[2] / "proof/protocol-scenarios/fixtures.json").read_text())


class Node(ThreadingHTTPServer):
    """Opens streams and seals, but never answers an append or a watch."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.scans: list[tuple[int, bytes]] = []
        self.tokens: set[str] = set()
        self.stopping = threading.Event()

    def reply_to(self, call: dict[str, Any]) -> Any:
        if call["op"] == "routes" and not call["doubted"]:
            route = {"shard": "all", "start": 0, "end": 2**32, "address": self.url}
            return {"result": "routes", "routes": [route], "nodes": [self.url]}
        fixture = {"describe_table": "table", "open_stream": "opened_at_100", "seal": "sealed_7"}.get(call["op"])
        return FIXTURES[fixture] if fixture else self.stopping.wait()


class Handler(BaseHTTPRequestHandler):
    server: Node

    def do_POST(self) -> None:
        self.server.tokens.add(self.headers["Authorization"])
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path == "/v1/calls":
            status, body = 200, json.dumps({"replies": list(map(self.server.reply_to, request["calls"]))}).encode()
        else:
            status, body = self.server.scans.pop(0)
        if not self.server.stopping.is_set():
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)


@pytest.fixture
def node() -> Iterator[Node]:
    with Node() as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.stopping.set()
        server.shutdown()


def arrow_stream() -> bytes:
    batch = pa.record_batch({"id": [1, 2]})
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, batch.schema) as writer:
        writer.write_batch(batch)
    return bytes(sink.getvalue())


def test_a_scan_outlasts_a_proxys_error(node: Node) -> None:
    node.scans = [(502, b"<html>Bad Gateway</html>"), (200, arrow_stream())]
    with tidewater.connect(node.url, token="secret") as tw:
        assert tw.scan("web.clicks").to_polars()["id"].to_list() == [1, 2]
    assert node.tokens == {"Bearer secret"}


def test_a_scan_that_is_cut_anywhere_raises(node: Node) -> None:
    whole = arrow_stream()
    with tidewater.connect(node.url) as tw:
        for length in range(0, len(whole), 4):
            node.scans = [(200, whole[:length])]
            with pytest.raises(TidewaterError, match="cut off"):
                tw.scan("web.clicks").to_arrow()


def test_a_full_buffer_blocks_until_closing_the_client_fails_the_stream(node: Node) -> None:
    with ThreadPoolExecutor() as threads:
        with pytest.raises(TidewaterError, match="acknowledged"), tidewater.connect(node.url, connect_timeout=2) as tw:
            stream = tw.stream("web.clicks", "job", buffer_bytes=1)
            first = stream.append([{"id": 1}])
            second = threads.submit(stream.append, [{"id": 2}])
            with pytest.raises(TimeoutError):
                second.result(0.2)

        assert isinstance(first.exception(), TidewaterError)
        assert isinstance(second.exception(), TidewaterError)
    with pytest.raises(TidewaterError, match="acknowledged"):
        stream.close()


def test_a_checkpoint_stops_waiting_only_when_given_a_timeout(node: Node) -> None:
    with tidewater.connect(node.url) as tw, pytest.raises(TimeoutError):
        tw.checkpoint("web.clicks", timeout=0.2)


def test_a_stopped_node_is_named_when_the_connect_timeout_ends() -> None:
    with Node() as stopped:
        url = stopped.url
    with tidewater.connect(url, connect_timeout=0.3) as tw, pytest.raises(TidewaterError) as raised:
        tw.describe_table("web.clicks")

    assert raised.value.code == ErrorCode.UNAVAILABLE
    assert raised.value.message.startswith(f"no node answered in 0.3 s at {url}")
