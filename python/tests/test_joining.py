"""A stream that is behind sends its waiting batches as one."""

import asyncio
from collections.abc import Callable
from random import Random
from typing import Any

import pyarrow as pa
import pytest
from fake_clock import FakeClockLoop
from test_full_node import Node
from test_native import draw, draw_field

from tidewater import ErrorCode, TidewaterError
from tidewater._net._protocol import Message
from tidewater._net._router import Router
from tidewater._values._batches import Batch, encode
from tidewater._values._native import Encoder
from tidewater._write._joining import can_join, join
from tidewater._write._outbox import Outbox
from tidewater._write._pipeline import Pipeline

BAD = -1


@pytest.mark.parametrize("seed", range(200))
def test_joined_native_batches_are_the_bytes_of_all_their_rows(seed: int) -> None:
    random = Random(seed)
    schema = pa.schema([draw_field(random, f"c{at}", 3) for at in range(4)])
    encoder = Encoder(schema)
    parts = [
        [{field.name: draw(random, field) for field in schema} for _ in range(random.choice([0, 1, 3, 9]))]
        for _ in range(5)
    ]
    batches = [batch for part in parts if (batch := encoder.encode(part)) is not None]

    assert len(batches) == len(parts)
    whole = encoder.encode([row for part in parts for row in part])
    assert whole is not None
    assert join(batches) == whole._replace(source=join(batches).source)
    assert join([batch._replace(source=None) for batch in batches]) == whole._replace(source=None)


def test_rows_that_the_job_changes_once_they_are_queued_are_joined_as_they_were() -> None:
    encoder = Encoder(pa.schema({"n": pa.int64(), "tags": pa.list_(pa.int64())}))
    flat: dict[str, Any] = {"n": 1}
    nested: dict[str, Any] = {"tags": [1]}
    for row in (flat, nested):
        first, twice = encoder.encode([row]), encoder.encode([row, row])
        assert first is not None and twice is not None
        row["n"] = 2
        row.get("tags", []).append(2)

        assert join([first, first]).rows == twice.rows


class HeldLoop:
    """Runs what is posted only when a test says so, as if the job's thread held the interpreter meanwhile."""

    patience = 1.0
    seeds = frozenset({"a"})

    def __init__(self) -> None:
        self.posted: list[Callable[[], None]] = []

    def post(self, task: Callable[[], None]) -> None:
        self.posted.append(task)

    def in_callback(self) -> bool:
        return False

    def await_callbacks(self, seconds: float) -> None: ...

    def check_may_wait(self) -> None: ...


def test_small_batches_that_were_queued_together_go_as_one_without_waiting() -> None:
    encoder, sent = Encoder(pa.schema({"n": pa.int64()})), list[Message]()

    class Recorder(Node):
        async def reply_to(self, call: Message) -> Message:
            if call["op"] != "append":
                return await super().reply_to(call)
            sent.append(call)
            return {"result": "appended", "next_offset": call["offset"] + call["rows"][0]}

    async def run() -> list[int]:
        router = Router(["a"], Recorder(lambda: False, lambda: 0), Random(1), None)
        outbox = Outbox(await Pipeline.open(router, "web.clicks", "job", 0), loop := HeldLoop(), 1 << 20)
        batches = [batch for n in range(3) if (batch := encoder.encode([{"n": n}]))]
        futures = [outbox.put(batch, f"after {n}") for n, batch in enumerate(batches)]
        for task in loop.posted:
            task()
        await asyncio.sleep(0.1)
        return [future.result(0) for future in futures]

    with asyncio.Runner(loop_factory=FakeClockLoop) as runner:
        assert runner.run(run()) == [101, 102, 103]
    whole = encoder.encode([{"n": 0}, {"n": 1}, {"n": 2}])
    assert whole is not None
    assert [(call["rows"], call["cursor"]) for call in sent] == [(whole.rows, "after 2")]


def numbers(*values: int, name: str = "n") -> Batch:
    return next(encode(pa.table({name: pa.array(values, pa.int64())}), divisible=False))


def test_only_batches_of_the_same_columns_and_format_are_joined() -> None:
    native = Encoder(pa.schema({"n": pa.int64()})).encode([{"n": 1}])

    assert native is not None
    assert not can_join(numbers(1), native)
    assert not can_join(numbers(1), numbers(1, name="other"))
    assert can_join(native, numbers())


class SlowNode(Node):
    def __init__(self, seconds: float) -> None:
        super().__init__(lambda: False, lambda: seconds)
        self.stored: list[tuple[list[int], str | None]] = []
        self.in_order = asyncio.Lock()

    async def reply_to(self, call: Message) -> Message:
        if call["op"] != "append":
            return await super().reply_to(call)
        async with self.in_order:
            await asyncio.sleep(self.delay())
        values = pa.ipc.open_stream(call["rows"]).read_all()["n"].to_pylist()
        if BAD in values:
            return {"result": "error", "code": "bad_rows", "message": f"row {values.index(BAD)}"}
        if call["offset"] != self.next_offset:
            return {"result": "error", "code": "offset_gap", "message": "gap"}
        self.stored.append((values, call["cursor"]))
        self.next_offset += len(values)
        return {"result": "appended", "next_offset": self.next_offset}


def write_each_second(node: Node, batches: list[tuple[list[int], str | None]]) -> list[int | TidewaterError]:
    outcomes: asyncio.Queue[int | TidewaterError] = asyncio.Queue()

    async def run() -> list[int | TidewaterError]:
        pipeline = await Pipeline.open(Router(["a"], node, Random(1), None), "web.clicks", "job", 0)
        for values, cursor in batches:
            pipeline.submit(numbers(*values), cursor, outcomes.put_nowait)
            await asyncio.sleep(1)
        async with asyncio.timeout(3600):
            return [await outcomes.get() for _ in batches]

    with asyncio.Runner(loop_factory=FakeClockLoop) as runner:
        return runner.run(run())


BATCHES: list[tuple[list[int], str | None]] = [([1], "a"), ([2], "b"), ([3], "c"), ([], "d"), ([4, 5], None)]


def test_a_node_that_keeps_up_gets_each_batch_as_it_comes() -> None:
    write_each_second(node := SlowNode(0.3), BATCHES)

    assert node.stored == BATCHES


def test_a_backlog_goes_as_one_with_its_last_cursor_and_each_batch_gets_its_own_offset() -> None:
    assert write_each_second(node := SlowNode(10), BATCHES) == [101, 102, 103, 103, 105]
    assert node.stored == [([1], "a"), ([2], "b"), ([3, 4, 5], "d")]


def test_a_bad_batch_takes_no_earlier_one_with_it() -> None:
    outcomes = write_each_second(node := SlowNode(10), [*BATCHES, ([BAD], "e"), ([6], "f")])

    assert outcomes[:5] == [101, 102, 103, 103, 105]
    failures = [(each.code, each.message) for each in outcomes if isinstance(each, TidewaterError)]
    assert failures == [(ErrorCode.BAD_ROWS, "row 0")] * 2
    assert node.stored[-1] == ([4, 5], "d")


def test_millions_of_nearly_empty_rows_are_joined() -> None:
    batch = Encoder(pa.schema({"n": pa.int64()})).encode([{"n": None}] * 256)

    assert batch is not None
    assert bytes(join([batch] * 8192).rows) == b"\x80\x80\x80\x01" + b"\1" + b"\xff" * (1 << 18)


def test_batches_that_cannot_be_joined_are_sent_singly(monkeypatch: pytest.MonkeyPatch) -> None:
    def run_out_of_memory(_: object) -> Batch:
        raise MemoryError

    monkeypatch.setattr("tidewater._write._pipeline.join", run_out_of_memory)
    node = SlowNode(10)

    assert write_each_second(node, BATCHES) == [101, 102, 103, 103, 105]
    assert [values for values, _ in node.stored] == [values for values, _ in BATCHES]


def test_a_batch_that_cannot_be_sent_fails_with_those_behind_it(monkeypatch: pytest.MonkeyPatch) -> None:
    send = Router.call

    def send_only_the_first(router: Router, call: Message, *_: object) -> asyncio.Future[Message]:
        if call.get("sequence", 0) > 1:
            raise MemoryError
        return send(router, call)

    monkeypatch.setattr(Router, "call", send_only_the_first)
    first, *others = write_each_second(SlowNode(10), BATCHES)

    assert first == 101
    assert [isinstance(each, TidewaterError) and "MemoryError" in str(each) for each in others] == [True] * 4
