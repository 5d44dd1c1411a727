"""One stream against a node that often has no room."""

import asyncio
import json
from collections.abc import Callable
from pathlib import Path
from random import Random

import pytest
from fake_clock import FakeClockLoop

from tidewater import TidewaterError
from tidewater._net._protocol import Message, Watcher
from tidewater._net._router import Router
from tidewater._values._batches import Batch
from tidewater._write._pipeline import Pipeline

FIXTURES = json.loads((Path(__file__).parents[2] / "proof/protocol-scenarios/fixtures.json").read_text())


class Node:
    """Takes batches of one row, also those that the client has given up."""

    watcher: Watcher

    def __init__(self, is_full: Callable[[], bool], delay: Callable[[], float]) -> None:
        self.is_full = is_full
        self.delay = delay
        self.next_offset = 100

    def send(self, address: str, call: Message) -> asyncio.Future[Message]:
        return asyncio.shield(self.reply_to(call))

    async def reply_to(self, call: Message) -> Message:
        if call["op"] == "append":
            await asyncio.sleep(self.delay())
            return self.answer(call["offset"])
        return dict(
            FIXTURES[{"routes": "all_on_a", "describe_table": "table", "open_stream": "opened_at_100"}[call["op"]]]
        )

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
        pipeline = await Pipeline.open(Router(["a"], node, Random(1), None), "web.clicks", "job", 0)
        for number, size in enumerate(sizes):
            pipeline.submit(Batch(bytes(size), 1), None, reporter(number))
            await asyncio.sleep(pause)
        async with asyncio.timeout(3600):
            return [await outcomes.get() for _ in sizes]

    with asyncio.Runner(loop_factory=FakeClockLoop) as runner:
        return runner.run(run())


@pytest.mark.parametrize("seed", range(20))
def test_every_batch_gets_through_a_node_that_is_often_full_and_answers_in_any_order(seed: int) -> None:
    random = Random(seed)
    node = Node(lambda: random.random() < 0.25, lambda: random.uniform(0, 0.2))

    assert write(node, [random.randrange(600_000) for _ in range(100)], pause=0.02) == list(range(100))
    assert node.next_offset == 200
