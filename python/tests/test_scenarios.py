"""Plays the scenarios that the Java and Python clients share, on a clock that skips every wait."""

import asyncio
import json
import math
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

import pyarrow as pa
import pytest
from fake_clock import FakeClockLoop

from tidewater import ErrorCode, Stream, Ticket, TidewaterError, _schema
from tidewater._batches import stream_of
from tidewater._checkpoint import Checkpoints
from tidewater._fitting import Fitter
from tidewater._outbox import Outbox
from tidewater._pipeline import Pipeline
from tidewater._protocol import Message
from tidewater._router import Router
from tidewater._tables import Tables
from tidewater._timing import now, together

DIRECTORY = Path(__file__).parents[2] / "proof/protocol-scenarios"
SEEDS = 20


def matches(expected: Any, actual: Any) -> bool:
    """Whether `actual` has everything that `expected` names."""
    if isinstance(expected, dict):
        return isinstance(actual, dict) and all(matches(value, actual.get(key)) for key, value in expected.items())
    if isinstance(expected, list):
        return isinstance(actual, list) and len(expected) == len(actual) and all(map(matches, expected, actual))
    return bool(expected == actual)


class ScriptedNodes:
    def __init__(self, script: list[Message]) -> None:
        self.script = script
        self.taken: Counter[int] = Counter()
        self.abandoned: set[int] = set()
        self.unexpected: list[str] = []

    async def send(self, address: str, calls: list[Message]) -> list[Message]:
        millis = round(now() * 1000)
        for index, step in enumerate(self.script):
            if (
                step["to"] == address
                and self.taken[index] < step.get("up_to", 1)
                and step.get("from_ms", 0) <= millis <= step.get("by_ms", math.inf)
                and matches(step["calls"], calls)
            ):
                self.taken[index] += 1
                try:
                    return await self.answer(step)
                except asyncio.CancelledError:
                    self.abandoned.add(index)
                    raise
        self.unexpected.append(f"{millis} ms, to {address}: {calls}")
        return await self.answer({"fault": "silence"})

    @staticmethod
    async def answer(step: Message) -> list[Message]:
        await asyncio.sleep(step["at_ms"] / 1000 - now() if "at_ms" in step else step.get("after_ms", 0) / 1000)
        match step.get("fault"):
            case "silence":
                await asyncio.Event().wait()
            case "refused" | "broken":
                raise TidewaterError(ErrorCode.UNAVAILABLE, step["fault"])
            case "unauthenticated":
                raise TidewaterError(ErrorCode.UNAUTHENTICATED, "unknown token")
        return list(step["replies"])

    def assert_followed(self) -> None:
        assert self.unexpected == []
        for index, step in enumerate(self.script):
            assert "up_to" in step or self.taken[index] == 1, step
            assert "abandoned" not in step or index in self.abandoned, step


class ThisLoop:
    patience = 0.0

    def post(self, task: Callable[[], None]) -> None:
        task()

    def check_may_wait(self) -> None:
        raise AssertionError("the script has ended, and the stream still waits")


def reject_all(call: Message) -> Callable[[], Message]:
    """Stands in for a conversion, which the scripts leave out because Java needs none. It gets only bad rows."""
    rejected = [{"row": row, "message": "a value is required"} for row in range(len(json.loads(call["rows"])))]
    no_rows = stream_of(pa.schema([pa.field("id", pa.int64(), False)]).empty_table())
    return lambda: {"rejected": rejected, "rows": no_rows}


async def write(router: Router, what: Message) -> Message:
    rejected: list[object] = []
    pipeline = await Pipeline.open(router, what["table"], what["name"], what.get("epoch", 0))
    on_rejected = (lambda row, _: rejected.append(row)) if "set_aside" in what else None
    stream = Stream(Outbox(pipeline, ThisLoop(), 1 << 20), Fitter(pipeline.table.schema, reject_all, on_rejected))
    appended = []
    for batch in what["batches"]:
        if "after_ms" in batch:
            await asyncio.sleep(batch["after_ms"] / 1000)
        rows = [{"id": 1}] * batch["rows"] + [{}] * batch.get("bad_rows", 0)
        appended.append(stream.append(rows, cursor=batch.get("cursor")))
    await asyncio.gather(*map(asyncio.wrap_future, appended), return_exceptions=True)
    return {"next_offset": stream.flush(), "cursor": stream.cursor, "rejected": len(rejected)}


async def perform(router: Router, action: Message) -> object:
    match action:
        case {"checkpoint": tables}:
            return await together(map(Checkpoints(router).checkpoint, tables))
        case {"finish": ticket}:
            return await Checkpoints(router).finish(Ticket(**ticket))
        case {"add_column": {"table": table, "name": name, "type": kind}}:
            return (await Tables(router).alter(table, lambda old: _schema.with_column(old, name, kind))).schema.names
        case {"stream": what}:
            return await write(router, what)
    raise AssertionError(f"unknown action {action}")


async def play(scenario: Message, seed: int) -> None:
    nodes = ScriptedNodes(scenario["script"])
    connect_timeout = scenario["connect_timeout_ms"] / 1000 if "connect_timeout_ms" in scenario else None
    outcome = asyncio.create_task(
        perform(Router(scenario["seeds"], nodes, Random(seed), connect_timeout), scenario["do"])
    )
    await asyncio.wait([outcome], timeout=scenario.get("by_ms", 3_600_000) / 1000 + 0.0005)
    await asyncio.sleep(0.0001)

    nodes.assert_followed()
    assert outcome.done()
    if "error" in scenario:
        with pytest.raises(TidewaterError) as raised:
            outcome.result()
        assert raised.value.code == scenario["error"]
    else:
        assert matches(scenario["result"], outcome.result()), outcome.result()
    await asyncio.sleep(60)
    assert asyncio.all_tasks() == {asyncio.current_task()}, "the client falls silent"


@pytest.mark.parametrize("seed", range(SEEDS))
@pytest.mark.parametrize("file", sorted((DIRECTORY / "scripts").iterdir()), ids=lambda file: file.stem)
def test_follows_the_script(file: Path, seed: int) -> None:
    text = file.read_text()
    for name, fixture in json.loads((DIRECTORY / "fixtures.json").read_text()).items():
        text = text.replace(f'"${name}"', json.dumps(fixture))
    with asyncio.Runner(loop_factory=FakeClockLoop) as runner:
        runner.run(play(json.loads(text), seed))
