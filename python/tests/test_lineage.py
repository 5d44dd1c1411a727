"""A client stays with the cluster that it met first, whatever comes to listen at its nodes' addresses."""

import asyncio
import json
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from random import Random
from typing import Any

import pytest
from fake_clock import FakeClockLoop

from tidewater import ErrorCode, TidewaterError
from tidewater._net import _wire
from tidewater._net._links import Links
from tidewater._net._protocol import Health, Message
from tidewater._net._router import Router
from tidewater._net._wire import Kind

DROP: Message = {"op": "drop_table"}


@dataclass
class Node:
    """A process, and the one socket that is open to it."""

    address: str
    cluster: str
    runs: dict[str, str]
    store_reachable: bool = True
    knows_token: bool = True
    names_runs: bool = True
    calls: list[str] = field(default_factory=list)
    outgoing: asyncio.Queue[bytes] = field(default_factory=asyncio.Queue)

    def greet(self) -> None:
        routes = {"routes": [], "nodes": list(self.runs), "runs": list(self.runs.values()), "cluster": self.cluster}
        if not self.names_runs:
            del routes["runs"], routes["cluster"]
        self.say(Kind.HELLO, 0, {"node": self.address, "allowance": 0, "routes": routes})

    def say(self, kind: Kind, number: int, body: Message) -> None:
        self.outgoing.put_nowait(b"".join(_wire.frame(kind, number, json.dumps(body).encode())))

    async def send(self, message: bytes) -> None:
        for kind, number, body in _wire.Reader().feed(message):
            if kind == Kind.CALL:
                self.calls.append(json.loads(body)["op"])
                nodes = [
                    {"address": address, "run": run, "store_reachable": self.store_reachable}
                    for address, run in self.runs.items()
                ]
                self.say(Kind.REPLY, number, {"result": "status", "nodes": nodes})

    async def receive(self) -> bytes:
        if message := await self.outgoing.get():
            return message
        raise TidewaterError(ErrorCode.UNAVAILABLE, "reset")

    async def abort(self) -> None:
        pass


class Network:
    """It starts with a cluster of the nodes a and b."""

    def __init__(self) -> None:
        self.links = Links(self.dial)
        self.links.watcher = self
        self.nodes = {address: Node(address, "ours", {"a": "a1", "b": "b1"}) for address in "ab"}
        self.down: set[str] = set()
        self.dialled: list[str] = []

    async def dial(self, address: str, accepted: object) -> Node:
        self.dialled.append(address)
        if address in self.down:
            raise TidewaterError(ErrorCode.UNAVAILABLE, "refused") from ConnectionRefusedError()
        if not self.nodes[address].knows_token:
            raise TidewaterError(ErrorCode.UNAUTHENTICATED, "this node does not know the token")
        self.nodes[address].greet()
        return self.nodes[address]

    async def replace(self, node: Node) -> Node:
        self.nodes[node.address].outgoing.put_nowait(b"")
        self.nodes[node.address] = node
        await asyncio.sleep(0.01)
        return node

    def changed(self, address: str, health: Health) -> None:
        pass

    def met_stranger(self, address: str) -> None:
        pass

    def learned(self, greeter: str | None, routes: Message) -> None:
        pass


def after_meeting_a(story: Callable[[Network], Coroutine[Any, Any, None]]) -> Callable[[], None]:
    async def whole() -> None:
        network = Network()
        await network.links.send("a", DROP)
        await story(network)
        network.links.close(TidewaterError(ErrorCode.UNAVAILABLE, "closed"))

    def test() -> None:
        with asyncio.Runner(loop_factory=FakeClockLoop) as runner:
            runner.run(whole())

    return test


@after_meeting_a
async def test_another_cluster_gets_no_call_even_when_no_member_is_left(network: Network) -> None:
    stranger = await network.replace(Node("a", "theirs", {"a": "x1"}))
    await network.replace(Node("b", "theirs", {"b": "x2"}))
    with pytest.raises(TidewaterError, match="another cluster"):
        await network.links.send("a", DROP)
    assert not stranger.calls


@after_meeting_a
async def test_a_node_that_names_no_runs_gets_no_call_and_the_error_says_why(network: Network) -> None:
    outdated = await network.replace(Node("a", "ours", {"a": "a1"}, names_runs=False))
    with pytest.raises(TidewaterError, match="upgrade the nodes first"):
        await network.links.send("a", DROP)
    assert not outdated.calls


@after_meeting_a
async def test_a_copy_gets_no_call_while_a_member_runs(network: Network) -> None:
    copy = await network.replace(Node("a", "ours", {"a": "x1"}))
    with pytest.raises(TidewaterError, match="a copy of the store"):
        await network.links.send("a", DROP)
    assert not copy.calls


@after_meeting_a
async def test_a_restarted_node_is_used_once_a_member_counts_it(network: Network) -> None:
    restarted = await network.replace(Node("a", "ours", {"a": "a2"}))
    network.nodes["b"].runs["a"] = "a2"
    await network.links.send("a", DROP)
    assert restarted.calls == ["drop_table"]


@after_meeting_a
async def test_a_member_that_is_cut_from_its_store_keeps_nobody_out(network: Network) -> None:
    restarted = await network.replace(Node("a", "ours", {"a": "a2"}))
    network.nodes["b"].store_reachable = False
    await network.links.send("a", DROP)
    assert restarted.calls == ["drop_table"]


@after_meeting_a
async def test_a_client_follows_a_restart_of_every_node(network: Network) -> None:
    restarted = [await network.replace(Node(address, "ours", {"a": "a2", "b": "b2"})) for address in "ab"]
    await asyncio.wait_for(asyncio.gather(*(network.links.send(address, DROP) for address in "ab")), 1)
    assert all("drop_table" in node.calls for node in restarted)


async def refused_once_by_b(network: Network) -> None:
    network.down.add("b")
    with pytest.raises(TidewaterError, match="refused"):
        await network.links.send("b", DROP)
    network.down.clear()
    network.dialled.clear()


@after_meeting_a
async def test_nobody_is_asked_about_nodes_that_all_refused_and_now_have_new_runs(network: Network) -> None:
    await refused_once_by_b(network)
    for address in "ab":
        await network.replace(Node(address, "ours", {"a": "a2", "b": "b2"}))
    await network.links.send("a", DROP)
    assert network.dialled == ["a"]


@after_meeting_a
async def test_a_member_that_once_refused_still_keeps_out_a_copy_that_does_not_list_it(network: Network) -> None:
    await refused_once_by_b(network)
    await network.replace(Node("a", "ours", {"a": "x1"}))
    with pytest.raises(TidewaterError, match="a copy of the store"):
        await network.links.send("a", DROP)


@after_meeting_a
async def test_a_call_fails_once_only_another_cluster_has_answered_for_the_connect_timeout(network: Network) -> None:
    router = Router(["a"], network.links, Random(1), 30)
    await router.call({"op": "status"})
    for address in "ab":
        await network.replace(Node(address, "theirs", {address: "x1"}))

    call = router.call({"op": "status"})

    await asyncio.sleep(29)
    assert not call.done()
    with pytest.raises(TidewaterError, match="another cluster"):
        await asyncio.wait_for(call, 2)


async def code_of_a_call(network: Network, address: str) -> ErrorCode:
    with pytest.raises(TidewaterError) as raised:
        await network.links.send(address, DROP)
    return raised.value.code


@after_meeting_a
async def test_a_token_that_one_address_refuses_is_in_doubt_only_after_half_a_minute(network: Network) -> None:
    await network.replace(Node("a", "theirs", {}, knows_token=False))
    for _ in range(15):
        assert await code_of_a_call(network, "a") is ErrorCode.UNAVAILABLE
        await asyncio.sleep(2.01)

    assert await code_of_a_call(network, "a") is ErrorCode.UNAUTHENTICATED
    await asyncio.sleep(60)
    assert await code_of_a_call(network, "a") is ErrorCode.UNAVAILABLE


@after_meeting_a
async def test_one_that_every_node_refuses_is_wrong_at_once(network: Network) -> None:
    for address in "ab":
        await network.replace(Node(address, "ours", {}, knows_token=False))

    await code_of_a_call(network, "a")

    assert await code_of_a_call(network, "b") is ErrorCode.UNAUTHENTICATED
