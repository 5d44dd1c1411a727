"""One connection's credits and the watch on it, against a handwritten socket and on a clock that skips every wait."""

import asyncio
import json
from collections.abc import Callable, Coroutine
from typing import Any

import pytest
from fake_clock import FakeClockLoop

from tidewater import TidewaterError
from tidewater._net import _wire
from tidewater._net._links import Links
from tidewater._net._protocol import Health, Message
from tidewater._net._timing import now
from tidewater._net._wire import Kind

ALLOWANCE = 1000


class Node:
    """Both the socket and the watcher."""

    def __init__(self) -> None:
        self.links = Links(self.dial)
        self.links.watcher = self
        self.dials = 0
        self.frames: list[tuple[int, int, bytes]] = []
        self.health: list[tuple[str, Health]] = []

    async def dial(self, address: str, accepted: object) -> "Node":
        self.dials += 1
        self.reader, self.outgoing = _wire.Reader(), asyncio.Queue[bytes]()
        routes = {"nodes": ["a"], "runs": ["a1"], "cluster": "ours"}
        self.say(Kind.HELLO, 0, json.dumps({"node": "a", "allowance": ALLOWANCE, "routes": routes}).encode())
        return self

    async def send(self, message: bytes) -> None:
        assert len(message) <= _wire.MESSAGE_BYTES
        self.frames += self.reader.feed(message)

    async def receive(self) -> bytes:
        return await self.outgoing.get()

    async def abort(self) -> None:
        pass

    def changed(self, address: str, health: Health) -> None:
        self.health.append((address, health))

    def met_stranger(self, address: str) -> None:
        pass

    def learned(self, greeter: str | None, routes: Message) -> None:
        pass

    def say(self, kind: Kind, number: int, body: bytes = b"") -> None:
        whole = b"".join(_wire.frame(kind, number, body))
        self.outgoing.put_nowait(whole[:5])
        self.outgoing.put_nowait(whole[5:])

    def append(self, stream: str, size: int, form: str = "arrow") -> asyncio.Future[Message]:
        place = {"table": "web.clicks", "table_id": "t1", "tablet": 0, "stream": stream, "token": 1, "schema_id": 0}
        return self.links.send(
            "a",
            {"op": "append", **place, "offset": 0, "sequence": 1, "cursor": None, "format": form, "rows": bytes(size)},
        )

    async def heard(self) -> list[tuple[int, int]]:
        """The kind and id of each frame since the last look, but for bindings and pings."""
        await asyncio.sleep(0.01)
        frames, self.frames = self.frames, []
        return [(kind, number) for kind, number, _ in frames if kind not in (Kind.BIND, Kind.PING)]

    async def keep_alive_until(self, reply: asyncio.Future[Message], *, pings: bool, seconds: int = 100) -> None:
        while not reply.done() and now() < seconds:
            await asyncio.sleep(0.3)
            self.say(Kind.ALIVE, int(pings and any(kind == Kind.PING for kind, _, _ in self.frames)))
            self.frames.clear()


def on_a_fake_clock(story: Callable[[Node], Coroutine[Any, Any, None]]) -> Callable[[], None]:
    def test() -> None:
        with asyncio.Runner(loop_factory=FakeClockLoop) as runner:
            runner.run(story(Node()))

    return test


@on_a_fake_clock
async def test_a_stream_waits_for_credit_in_order_and_holds_up_no_other(node: Node) -> None:
    large, _ = node.append("slow", 600_000), node.append("slow", 1, "native")
    node.append("other", ALLOWANCE)
    assert await node.heard() == [(Kind.ASK, 1), (Kind.ASK, 2), (Kind.APPEND, 3)]

    node.say(Kind.GO, 2)
    assert await node.heard() == []
    node.say(Kind.GO, 1)
    assert await node.heard() == [(Kind.APPEND, 1), (Kind.APPEND, 2)]
    node.say(Kind.APPENDED, 1, (7).to_bytes(8))
    assert (await large)["next_offset"] == 7


@on_a_fake_clock
async def test_the_allowance_comes_back_with_a_reply_or_a_cancel(node: Node) -> None:
    first = node.append("job", ALLOWANCE)
    assert await node.heard() == [(Kind.APPEND, 1)]
    first.cancel()
    assert await node.heard() == [(Kind.CANCEL, 1)]
    second = node.append("job", ALLOWANCE)
    node.say(Kind.APPENDED, 2, bytes(8))
    await second
    node.append("job", ALLOWANCE)
    node.append("job", 1)

    assert await node.heard() == [(Kind.APPEND, 2), (Kind.APPEND, 3), (Kind.ASK, 4)]


@on_a_fake_clock
async def test_the_node_may_raise_and_lower_the_allowance(node: Node) -> None:
    node.append("job", 1)
    await node.heard()
    node.say(Kind.ALLOWANCE, 0, (3 * ALLOWANCE).to_bytes(4))
    await node.heard()
    node.append("job", 2 * ALLOWANCE)
    node.say(Kind.ALLOWANCE, 0, ALLOWANCE.to_bytes(4))
    assert await node.heard() == [(Kind.APPEND, 2)]
    node.append("job", 1)

    assert await node.heard() == [(Kind.ASK, 3)]


@on_a_fake_clock
async def test_more_streams_than_numbers_each_use_their_own_binding(node: Node) -> None:
    names = [str(number) for number in range(_wire.STREAM_NUMBERS + 5)] * 2
    for name in names:
        node.append(name, 0)
    await asyncio.sleep(0.01)

    bound, used = {}, []
    for kind, number, body in node.frames:
        if kind == Kind.BIND:
            bound[number] = json.loads(body)["stream"]
        else:
            used.append(bound[int.from_bytes(body[:2])])
    assert used == names and max(bound) < _wire.STREAM_NUMBERS


@on_a_fake_clock
async def test_a_late_answer_opens_no_other_connection_even_under_another_name(node: Node) -> None:
    late = node.links.send("seed", {"op": "status"})
    await node.heard()
    await node.keep_alive_until(late, pings=True)
    node.links.send("a", {"op": "status"})

    assert await node.heard() == [(Kind.CALL, 2)]
    assert (node.dials, node.health) == (1, [("seed", Health.UP), ("a", Health.UP)])


@on_a_fake_clock
async def test_a_call_that_a_live_node_has_lost_ends_with_a_retry_signal(node: Node) -> None:
    lost = node.append("job", ALLOWANCE)
    held = node.links.send("a", {"op": "routes", "wait_millis": 60_000})
    await node.keep_alive_until(lost, pings=True, seconds=240)

    assert now() >= 120
    assert lost.result()["code"] == "unavailable"
    assert not held.done()
    node.append("job", ALLOWANCE)
    assert await node.heard() == [(Kind.APPEND, 3)]
    assert node.dials == 1


@on_a_fake_clock
async def test_a_lost_ask_ends_while_another_stream_gets_credit(node: Node) -> None:
    lost = node.append("lost", ALLOWANCE + 1)
    busy = [node.append("busy", ALLOWANCE + 1) for _ in range(12)]

    for turn, append in enumerate(busy):
        await node.keep_alive_until(append, pings=True, seconds=25 * (turn + 1))
        node.say(Kind.GO, turn + 2)
        node.say(Kind.APPENDED, turn + 2, (7).to_bytes(8))
        assert (await append)["next_offset"] == 7

    assert lost.done()
    assert lost.result()["code"] == "unavailable"


@on_a_fake_clock
async def test_a_frozen_node_is_silent_and_then_dropped(node: Node) -> None:
    with pytest.raises(TidewaterError, match="did not answer"):
        await node.append("job", 1)

    assert [health for _, health in node.health] == [Health.UP, Health.SILENT, Health.CLOSED]
    assert round(now()) == 6


@on_a_fake_clock
async def test_a_node_that_asks_for_patience_is_left_alone_for_that_long(node: Node) -> None:
    node.append("job", 1)
    await node.heard()
    node.say(Kind.PATIENCE, 0, (3000).to_bytes(4))
    await asyncio.sleep(2.8)
    assert (node.frames, [health for _, health in node.health]) == ([], [Health.UP])

    await asyncio.sleep(0.4)
    assert node.health[-1] == ("a", Health.SILENT)


@on_a_fake_clock
async def test_a_connection_that_crawls_is_called_slow_and_kept(node: Node) -> None:
    reply = node.append("job", 1)
    await node.keep_alive_until(reply, pings=False)

    assert not reply.done()
    assert (node.dials, [health for _, health in node.health]) == (1, [Health.UP, Health.SLOW])


@on_a_fake_clock
async def test_of_the_connections_that_are_long_unused_the_newest_is_kept(node: Node) -> None:
    sockets = {"a": node, "b": Node(), "c": Node()}
    node.links = Links(lambda address, accepted: sockets[address].dial(address, accepted))
    node.links.watcher = node
    late = node.append("job", 1)
    for other in "bc":
        question = node.links.send(other, {"op": "status"})
        await asyncio.sleep(0.1)
        sockets[other].say(Kind.REPLY, 1, b'{"result": "done"}')
        await question

    await node.keep_alive_until(late, pings=True)

    assert [address for address, health in node.health if health is Health.CLOSED] == ["b"]


@pytest.mark.parametrize(("more", "result"), [({"next_offset": 5}, "appended"), ({}, "error")])
def test_a_forgotten_batch_counts_as_stored_only_if_its_own_token_filled_its_place(
    more: dict[str, int], result: str
) -> None:
    error = {"result": "error", "code": "commit_forgotten", "message": "cannot tell"} | more

    assert _wire.reply_in(Kind.REPLY, json.dumps(error).encode())["result"] == result
