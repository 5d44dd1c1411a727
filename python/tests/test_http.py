"""The blocking client against a handwritten node that misbehaves."""

import asyncio
import json
import socket
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from aiohttp import web

import tidewater
from tidewater import ErrorCode, TidewaterError
from tidewater._net import _wire
from tidewater._net._protocol import Message
from tidewater._net._wire import Kind

FIXTURES = json.loads((Path(__file__).parents[2] / "proof/protocol-scenarios/fixtures.json").read_text())


class Node:
    """Opens streams and seals, but never answers an append or a watch."""

    def __init__(self, port: int) -> None:
        self.url = f"http://127.0.0.1:{port}"
        self.scans: list[tuple[int, bytes]] = []
        self.scan_queries: list[str] = []
        self.tokens: set[str | None] = set()
        route = {"shard": "all", "start": 0, "end": 2**32, "address": self.url}
        self.routes = {"result": "routes", "routes": [route], "nodes": [self.url], "runs": ["run"], "cluster": "ours"}

    async def connect(self, request: web.Request) -> web.StreamResponse:
        self.tokens.add(request.headers.get("Authorization"))
        if "Bearer wrong" in self.tokens:
            refusal = {"result": "error", "code": "unauthenticated", "message": "the token is unknown"}
            return web.json_response(refusal, status=401)
        opened, reader = web.WebSocketResponse(), _wire.Reader()
        await opened.prepare(request)

        async def say(kind: Kind, number: int, body: Message) -> None:
            await opened.send_bytes(b"".join(_wire.frame(kind, number, json.dumps(body).encode())))

        await say(Kind.HELLO, 0, {"node": self.url, "allowance": 1 << 20, "routes": self.routes})
        fixtures = {"describe_table": "table", "open_stream": "opened_at_100", "seal": "sealed_7"}
        replies = {op: FIXTURES[name] for op, name in fixtures.items()} | {"routes": self.routes}
        async for message in opened:
            for kind, number, body in reader.feed(message.data):
                if kind == Kind.CALL and (op := json.loads(body)["op"]) in replies:
                    await say(Kind.REPLY, number, replies[op])
        return opened

    async def scan(self, request: web.Request) -> web.Response:
        self.tokens.add(request.headers.get("Authorization"))
        self.scan_queries.append(request.query_string)
        status, body = self.scans.pop(0)
        return web.Response(status=status, body=body, headers={"Tidewater-Resume": "T"})


@pytest.fixture
def node() -> Iterator[Node]:
    with socket.create_server(("127.0.0.1", 0)) as listening, asyncio.Runner() as runner:
        served, loop = Node(listening.getsockname()[1]), runner.get_loop()
        application = web.Application()
        application.add_routes([web.get("/v1/connect", served.connect), web.post("/v1/tables/{_}/scan", served.scan)])
        server = web.AppRunner(application)
        runner.run(server.setup())
        runner.run(web.SockSite(server, listening).start())
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        yield served
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        runner.run(server.cleanup())


END_BYTES = 13


def frame(kind: bytes, payload: bytes) -> bytes:
    return kind + len(payload).to_bytes(4) + payload


def arrow_stream(*batches: list[int]) -> bytes:
    schema = pa.schema({"id": "int64"})
    messages = [schema, *(pa.record_batch({"id": ids}, schema) for ids in batches)]
    return (
        frame(b"S", b'{"type": "struct", "fields": [{"id": 1, "name": "id", "required": false, "type": "long"}]}')
        + b"".join(frame(b"A", message.serialize().to_pybytes()) for message in messages)
        + frame(b"E", sum(map(len, batches)).to_bytes(8))
    )


def test_a_refused_connection_gives_the_nodes_own_reason(node: Node) -> None:
    with tidewater.connect(node.url, token="wrong") as tw, pytest.raises(TidewaterError, match="token is unknown"):
        tw.describe_table("web.clicks")


def test_a_scan_outlasts_a_proxys_error(node: Node) -> None:
    node.scans = [(502, b"<html>Bad Gateway</html>"), (200, arrow_stream([], [1, 2]))]
    with tidewater.connect(node.url, token="secret") as tw:
        assert tw.scan("web.clicks").to_polars()["id"].to_list() == [1, 2]
    assert node.tokens == {"Bearer secret"}


def test_a_scan_that_is_cut_anywhere_carries_on(node: Node) -> None:
    unmerged, base = [1], [[2, 3], [4]]
    whole = arrow_stream(unmerged, [], *base)
    with tidewater.connect(node.url) as tw:
        for length in range(0, len(whole), 4):
            # How many of the base table's batches have arrived whole, if the marker has.
            done = [count for count in range(3) if len(arrow_stream(unmerged, [], *base[:count])) - END_BYTES <= length]
            node.scans = [(200, whole[:length]), (200, arrow_stream(*base[done[-1] :]) if done else whole)]

            assert tw.scan("web.clicks").to_arrow()["id"].to_pylist() == [2, 3, 4, 1]
            resumed = f"resume=T&skip={[0, 2, 3][done[-1]]}" if done else "resume=start"
            assert node.scan_queries[-1] == resumed + "&files=store"


@pytest.mark.parametrize(("code", "said"), [("corrupt", "damaged"), ("unavailable", "unreadable")])
def test_a_scan_that_its_node_always_ends_raises(node: Node, code: str, said: str) -> None:
    failure = frame(b"X", json.dumps({"result": "error", "code": code, "message": said}).encode())
    node.scans = [(200, arrow_stream([1], [], [2])[:-END_BYTES]), *[(200, arrow_stream()[:-END_BYTES] + failure)] * 6]
    with tidewater.connect(node.url) as tw, pytest.raises(TidewaterError, match=said):
        tw.scan("web.clicks").to_arrow()


def test_a_limit_covers_both_parts_of_a_scan(node: Node) -> None:
    node.scans = [(200, arrow_stream([1, 2], [], [3, 4]))]
    with tidewater.connect(node.url) as tw:
        assert tw.scan("web.clicks", limit=3).to_arrow()["id"].to_pylist() == [3, 4, 1]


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
    with socket.create_server(("127.0.0.1", 0)) as stopped:
        url = f"http://127.0.0.1:{stopped.getsockname()[1]}"
    with tidewater.connect(url, connect_timeout=0.3) as tw, pytest.raises(TidewaterError) as raised:
        tw.describe_table("web.clicks")

    assert raised.value.code == ErrorCode.UNAVAILABLE
    assert raised.value.message.startswith(f"no node answered in 0.3 s at {url}")
