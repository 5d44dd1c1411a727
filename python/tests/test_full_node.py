"""One stream against a node that often has no room."""

import asyncio
import json
from collections.abc import Callable
from pathlib import Path
from random import Random

import pytest
from fake_clock import FakeClockLoop

from tidewater import TidewaterError
from tidewater._pipeline import Pipeline
from tidewater._protocol import Message
from tidewater._router import Router

FIXTURES = json.loads((Path(__file__).parents[2] / "proof/protocol-scenarios/fixtures.json").read_text())


class Node:
    """Takes batches of one row, also from requests that the client has given up."""

    def __init__(self, is_full: Callable[[], bool], delay: Callable[[], float]) -> None:
        self.is_full = is_full
        self.delay = delay
        self.next_offset = 100
        self.request_sizes: list[int] = []

    async def send(self, address: str, calls: list[Message]) -> list[Message]:
        match calls[0]:
            case {"op": "routes", "doubted": []}:
                route = {"shard": "all", "start": 0, "end": 2**32, "address": address}
                return [{"result": "routes", "routes": [route], "nodes": [address]}]
            case {"op": "routes"}:
                await asyncio.Event().wait()
            case {"op": "describe_table"}:
                return [FIXTURES["table"]]
            case {"op": "open_stream"}:
                return [FIXTURES["opened_at_100"]]
        self.request_sizes.append(len(calls))
        return await asyncio.shield(self.store(calls))

    async def store(self, calls: list[Message]) -> list[Message]:
        await asyncio.sleep(self.delay())
        return [self.answer(call["offset"]) for call in calls]

    def answer(self, offset: int) -> Message:
        if self.is_full():
            return {"result": "error", "code": "busy", "message": "full"}
        if offset > self.next_offset:
            return {"result": "error", "code": "offset_gap", "message": "gap"}
        self.next_offset = max(self.next_offset, offset + 1)
        return {"result": "appended", "next_offset": offset + 1}


def write(node: Node, sizes: list[int], pause: float) -> list[int | TidewaterError]:
    """Each batch's number or failure, in the order in which they were reported."""
    outcomes: asyncio.Queue[int | TidewaterError] = asyncio.Queue()

    def reporter(number: int) -> Callable[[int | TidewaterError], None]:
        return lambda outcome: outcomes.put_nowait(number if isinstance(outcome, int) else outcome)

    async def run() -> list[int | TidewaterError]:
        pipeline = await Pipeline.open(Router(["http://a"], node, Random(1), None), "web.clicks", "job", 0)
        for number, size in enumerate(sizes):
            pipeline.submit(memoryview(bytes(size)), 1, None, reporter(number))
            await asyncio.sleep(pause)
        async with asyncio.timeout(3600):
            return [await outcomes.get() for _ in sizes]

    with asyncio.Runner(loop_factory=FakeClockLoop) as runner:
        return runner.run(run())


def test_a_full_node_is_sent_one_large_batch_and_then_as_much_more_as_it_has_taken() -> None:
    refusals = iter([True] * 8)
    node = Node(lambda: next(refusals, False), lambda: 0.01)

    assert write(node, [900_000] * 8, pause=0) == list(range(8))
    assert node.request_sizes == [8, 1, 2, 4, 1]


@pytest.mark.parametrize("seed", range(20))
def test_every_batch_gets_through_a_node_that_is_often_full_and_answers_in_any_order(seed: int) -> None:
    random = Random(seed)
    node = Node(lambda: random.random() < 0.25, lambda: random.uniform(0, 0.2))

    assert write(node, [random.randrange(600_000) for _ in range(100)], pause=0.02) == list(range(100))
    assert node.next_offset == 200
