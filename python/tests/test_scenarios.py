"""Plays the scenarios that the Java and Python clients share, on a clock that skips every wait."""

import asyncio
import json
import math
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

import pyarrow as pa
import pytest
from fake_clock import FakeClockLoop

from tidewater import ErrorCode, Stream, Ticket, TidewaterError
from tidewater._net._protocol import Health, Message, Watcher
from tidewater._net._router import Router
from tidewater._net._timing import now, together
from tidewater._read._checkpoint import Checkpoints
from tidewater._tables import Tables
from tidewater._values import _schema
from tidewater._values._batches import stream_of
from tidewater._values._fitting import Fitter
from tidewater._write._outbox import Lost, Outbox, Queued
from tidewater._write._pipeline import Pipeline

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
    watcher: Watcher

    def __init__(self, scenario: Message) -> None:
        self.loop = asyncio.get_running_loop()
        self.script: list[Message] = scenario["script"]
        self.greetings: Message = dict(scenario["hello"])
        self.dialled: set[str] = set()
        self.taken: defaultdict[int, list[asyncio.Future[Message]]] = defaultdict(list)
        self.unexpected: list[str] = []
        for event in scenario.get("events", []):
            self.loop.call_at(event["at_ms"] / 1000, self.happen, event)

    def happen(self, event: Message) -> None:
        if "routes" in event:
            self.greetings[event["node"]] = event["routes"]
        if event["node"] in self.dialled and "routes" in event:
            self.watcher.learned(None, event["routes"])
        elif event["node"] in self.dialled:
            self.watcher.changed(event["node"], Health[event["health"].upper()])

    def send(self, address: str, call: Message) -> asyncio.Future[Message]:
        millis, reply = round(now() * 1000), self.loop.create_future()
        for index, step in enumerate(self.script):
            if (
                step["to"] == address
                and len(self.taken[index]) < step.get("up_to", 1)
                and step.get("from_ms", 0) <= millis <= step.get("by_ms", math.inf)
                and matches(step["call"], call)
            ):
                self.taken[index].append(reply)
                if step.get("fault") not in ("refused", "unauthenticated") and address not in self.dialled:
                    self.dialled.add(address)
                    self.loop.call_soon(self.greet, address)
                due = step["at_ms"] / 1000 if "at_ms" in step else now() + step.get("after_ms", 0) / 1000
                self.loop.call_at(due, self.answer, address, step, reply)
                return reply
        self.unexpected.append(f"{millis} ms, to {address}: {call}")
        return reply

    def greet(self, address: str) -> None:
        if address in self.greetings:
            self.watcher.learned(address, self.greetings[address])
            self.watcher.changed(address, Health.UP)

    def answer(self, address: str, step: Message, reply: asyncio.Future[Message]) -> None:
        fault = step.get("fault")
        if fault == "broken":
            self.dialled.discard(address)
            self.watcher.changed(address, Health.CLOSED)
        if fault is None and not reply.done():
            reply.set_result(step["reply"])
        elif fault not in (None, "silence") and not reply.done():
            code = ErrorCode.UNAUTHENTICATED if fault == "unauthenticated" else ErrorCode.UNAVAILABLE
            reply.set_exception(TidewaterError(code, str(fault)))

    def assert_followed(self) -> None:
        assert self.unexpected == []
        for index, step in enumerate(self.script):
            assert "up_to" in step or len(self.taken[index]) == 1, step
            assert "abandoned" not in step or self.taken[index][0].cancelled(), step


class ThisLoop:
    patience = 0.0
    seeds = frozenset[str]()

    def post(self, task: Callable[[], None]) -> None:
        task()

    def await_callbacks(self, seconds: float) -> None:
        pass

    def in_callback(self) -> bool:
        return False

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
    loop = ThisLoop()
    stream = Stream(Outbox(pipeline, loop, 1 << 20), Fitter(pipeline.table.schema, reject_all, on_rejected))
    appended = []
    for batch in what["batches"]:
        if "after_ms" in batch:
            await asyncio.sleep(batch["after_ms"] / 1000)
        rows = [{"id": 1}] * batch["rows"] + [{}] * batch.get("bad_rows", 0)
        appended.append(stream.append(rows, cursor=batch.get("cursor")))
    if "then_checkpoint" in what:
        if "abandon_after_ms" in what:
            asyncio.get_running_loop().call_later(what["abandon_after_ms"] / 1000, stream.abandon)
        try:
            await Queued(loop, [what["then_checkpoint"]]).stored()
        except Lost as lost:
            raise lost.report() from None
        return await Checkpoints(router).checkpoint(what["then_checkpoint"])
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
    nodes = ScriptedNodes(scenario)
    connect_timeout = scenario["connect_timeout_ms"] / 1000 if "connect_timeout_ms" in scenario else None
    outcome = asyncio.create_task(
        perform(Router(scenario["seeds"], nodes, Random(seed), connect_timeout, scenario.get("zone")), scenario["do"])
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
@pytest.mark.parametrize("file", sorted((DIRECTORY / "calls").iterdir()), ids=lambda file: file.stem)
def test_follows_the_script(file: Path, seed: int) -> None:
    text = file.read_text()
    for name, fixture in json.loads((DIRECTORY / "fixtures.json").read_text()).items():
        text = text.replace(f'"${name}"', json.dumps(fixture))
    with asyncio.Runner(loop_factory=FakeClockLoop) as runner:
        runner.run(play(json.loads(text), seed))
