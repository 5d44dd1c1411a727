"""Closing a client waits for what its callbacks append meanwhile, or raises."""

import threading
from collections.abc import Callable
from uuid import uuid4

import pytest

import tidewater
from tidewater import Client, ErrorCode, Stream, TidewaterError

ROW = [{"id": 1}]


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"closing.t{uuid4().hex}", {"id": "int64"}).name


def after_a_batch(client: Client, stream: Stream, callback: Callable[[], object]) -> None:
    """The client's thread is held until the callback is attached, so it never runs on the caller's."""
    attached = threading.Event()

    def hold() -> None:
        attached.wait()

    client._session().post(hold)
    stream.append(ROW).add_done_callback(lambda _: callback())
    attached.set()


def chain(client: Client, streams: list[Stream], length: int) -> None:
    """Each batch is appended by the callback of the one before, to the streams in turn."""

    def append(number: int) -> None:
        if number < length:
            streams[number % len(streams)].append(ROW).add_done_callback(lambda _: append(number + 1))

    after_a_batch(client, streams[0], lambda: append(1))


@pytest.mark.parametrize("streams", [1, 2])
def test_a_chain_of_callbacks_is_stored(tw: Client, table: str, streams: int) -> None:
    with tidewater.connect(connect_timeout=300) as client:
        chain(client, [client.stream(table, f"job{number}") for number in range(streams)], 5)

    assert tw.scan(table).count() == 5


def test_so_is_what_the_callback_of_a_failed_batch_appends(tw: Client, table: str) -> None:
    client = tidewater.connect()
    fenced, spare = client.stream(table, "job"), client.stream(table, "spare")
    tw.stream(table, "job")
    after_a_batch(client, fenced, lambda: spare.append(ROW))

    with pytest.raises(TidewaterError, match="fenced"):
        client.close()

    assert tw.scan(table).count() == 1


def test_every_failed_stream_is_named(tw: Client, table: str) -> None:
    client = tidewater.connect()
    for name in ("orders", "audit"):
        fenced = client.stream(table, name)
        tw.stream(table, name)
        fenced.append(ROW)

    with pytest.raises(TidewaterError) as raised:
        client.close()

    assert raised.value.code == ErrorCode.STREAM_FENCED
    assert all(f'rows of stream "{name}" of {table} may not be' in str(raised.value) for name in ("orders", "audit"))


def test_the_failure_of_a_callbacks_batch_is_raised(tw: Client, table: str) -> None:
    client = tidewater.connect()
    first, fenced = client.stream(table, "job"), client.stream(table, "audit")
    tw.stream(table, "audit")
    after_a_batch(client, first, lambda: fenced.append(ROW))

    with pytest.raises(TidewaterError) as raised:
        client.close()

    assert raised.value.code == ErrorCode.STREAM_FENCED


def test_so_is_the_refusal_of_its_append(table: str) -> None:
    client = tidewater.connect()
    first, closed = client.stream(table, "job"), client.stream(table, "audit")
    closed.close()
    after_a_batch(client, first, lambda: closed.append(ROW))

    with pytest.raises(TidewaterError, match="the stream is closed"):
        client.close()


def test_callbacks_that_never_stop_are_cut_off_with_an_error(table: str) -> None:
    client = tidewater.connect()
    chain(client, [client.stream(table, "job")], 10**9)
    client._session().patience = 1

    with pytest.raises(TidewaterError) as raised:
        client.close()

    assert raised.value.code == ErrorCode.UNAVAILABLE
