"""A checkpoint, a seal and a scan come after the batches that their client has queued."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from uuid import uuid4

import pyarrow as pa
import pytest

import tidewater
from tidewater import Client, ErrorCode, Stream, TidewaterError, _client

ROW = [{"id": 1}]
COUNTS: dict[str, Callable[[Client, str], int]] = {
    "checkpoint": lambda tw, table: tw.checkpoint(table).scan().count(),
    "checkpoint of a list": lambda tw, table: tw.checkpoint([table])[0].scan().count(),
    "seal": lambda tw, table: tw.finish(tw.seal(table)).scan().count(),
    "count": lambda tw, table: tw.scan(table).count(),
    "scan": lambda tw, table: pa.table(tw.scan(table)).num_rows,
}
each_read = pytest.mark.parametrize("count", COUNTS.values(), ids=COUNTS)


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"own.t{uuid4().hex}", {"id": "int64"}).name


@contextmanager
def held_back(stream: Stream) -> Iterator[None]:
    """The stream sends nothing, while the client's other calls go through."""
    pipeline = stream._outbox._pipeline
    send = pipeline._send_what_may
    vars(pipeline)["_send_what_may"] = lambda: None
    try:
        yield
    finally:
        del vars(pipeline)["_send_what_may"]
        stream._outbox.loop.post(send)


def fenced(tw: Client, table: str) -> Stream:
    stream = tw.stream(table, "job")
    tw.stream(table, "job")
    return stream


@each_read
def test_a_read_has_the_rows_just_appended(tw: Client, table: str, count: Callable[[Client, str], int]) -> None:
    with tw.stream(table, "job") as stream, ThreadPoolExecutor() as threads:
        with held_back(stream):
            stream.append(ROW * 3)
            counted = threads.submit(count, tw, table)
            tw.describe_table(table)
            tw.describe_table(table)

        assert counted.result() == 3


def test_the_modules_own_functions_wait_too(table: str, monkeypatch: pytest.MonkeyPatch) -> None:
    # Another file's tests may have used the shared client with their own cluster.
    monkeypatch.setattr(_client._shared, "_current", None)
    with tidewater.stream(table, "job") as stream, held_back(stream), pytest.raises(TimeoutError):
        stream.append(ROW)
        tidewater.checkpoint(table, timeout=0.5)

    assert tidewater.scan(table).count() == 1
    _client._shared._session().close(flush=True)


def test_other_tables_and_fixed_versions_do_not_wait(tw: Client, table: str) -> None:
    other, receipt = tw.create_table(f"own.t{uuid4().hex}", {"id": "int64"}).name, tw.checkpoint(table)

    with tw.stream(table, "job") as stream, held_back(stream):
        stream.append(ROW)

        assert tw.checkpoint(other).scan().count() == tw.scan(other).count() == 0
        assert receipt.scan().count() == tw.scan(table, base_only=True).count() == 0


@each_read
def test_a_lost_batch_raises_once(tw: Client, table: str, count: Callable[[Client, str], int]) -> None:
    fenced(tw, table).append(ROW)

    with pytest.raises(TidewaterError, match=r'rows of stream "job" .* may not be stored') as raised:
        count(tw, table)

    assert raised.value.code == ErrorCode.STREAM_FENCED
    assert count(tw, table) == 0


def test_a_failure_that_the_job_has_heard_of_does_not_count(tw: Client, table: str) -> None:
    with pytest.raises(TidewaterError):
        fenced(tw, table).append(ROW).result()

    assert tw.checkpoint(table).scan().count() == 0


def test_nor_does_a_stream_that_is_abandoned_during_the_wait(tw: Client, table: str) -> None:
    stream = tw.stream(table, "job")
    with ThreadPoolExecutor() as threads, held_back(stream):
        stream.append(ROW)
        receipt = threads.submit(tw.checkpoint, table)
        tw.describe_table(table)

        stream.abandon()

        assert receipt.result().scan().count() == 0


def test_a_wait_that_times_out_has_told_the_job_nothing(table: str) -> None:
    client = tidewater.connect()
    stream = fenced(client, table)
    with held_back(stream), pytest.raises(TimeoutError):
        stream.append(ROW)
        client.checkpoint(table, timeout=0.1)

    with pytest.raises(TidewaterError, match="fenced"):
        client.close()
