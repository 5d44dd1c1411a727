"""Requests that look like repeats and are not, and repeats that look like other requests."""

import base64
import json
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from typing import Any
from urllib.error import HTTPError

from frail import FrailCluster, StoreRequest
from harness import LAUNCHER, wait_until
from releases import LAST, release
from repairs import TABLE, Writer, create, post
from test_backup import connect

REFUSALS = ["offset_overlap", "commit_conflict", "key_reused"]


def frame_of(payload: bytes) -> bytes:
    """A row whose value ends in its own CRC-32C."""
    crc = 0xFFFFFFFF
    for byte in payload:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    frame = payload + (crc ^ 0xFFFFFFFF).to_bytes(4, "little")
    return json.dumps({"frame": base64.b64encode(frame).decode()}).encode()


def sender_to_fixed_places(frail: FrailCluster) -> Callable[[bytes], list[str | None]]:
    """It gives the error codes of an append, a commit and a post."""
    frail.run("table", "create", TABLE, "--columns", "frame binary")
    job, handle = Writer(frail), post(frail, f"{TABLE}/transactions/job/open")["handle"]

    def under_a_key(row: bytes) -> dict[str, Any]:
        headers = {"Idempotency-Key": "k", "Content-Type": "application/json"}
        request = urllib.request.Request(f"{frail.urls[0]}/v1/tables/{TABLE}/rows", row, headers)
        try:
            return json.load(urllib.request.urlopen(request))
        except HTTPError as refusal:
            return json.load(refusal)

    return lambda row: [
        post(frail, f"{job.path}/append?handle={job.handle}&offset=0", row).get("code"),
        post(frail, f"{TABLE}/transactions/job/commit?handle={handle}", row).get("code"),
        under_a_key(row).get("code"),
    ]


def test_values_with_equal_checksums_are_told_apart(frail: FrailCluster) -> None:
    frail.start_nodes()
    send = sender_to_fixed_places(frail)

    assert send(frame_of(b"one")) == send(frame_of(b"one")) == [None] * 3
    assert send(frame_of(b"two")) == REFUSALS


def test_a_replacement_is_repeated_through_a_node_of_the_other_release(frail: FrailCluster) -> None:
    frail.launcher = str(release(LAST) / "tidewater")
    frail.start_nodes()
    frail.run("table", "create", TABLE, "--columns", "day int, amount float")
    with connect(frail) as client:
        client.widen_column(TABLE, "amount", "float64")
    frail.stop_node(0)
    frail.launcher = LAUNCHER
    frail.start_node(0)
    handle = post(frail, f"{TABLE}/transactions/job/open")["handle"]
    path, row = f"{TABLE}/transactions/job/commit?handle={handle}&replace=day%3D1", b'{"day": 1, "amount": 0.1}'
    assert post(frail, path, row)["commits"] == 1

    assert json.load(urllib.request.urlopen(f"{frail.urls[1]}/v1/tables/{path}", row))["commits"] == 1


def test_a_refused_replacement_does_not_decide_how_the_next_is_read(frail: FrailCluster) -> None:
    frail.start_nodes()
    frail.run("table", "create", TABLE, "--columns", "day int, amount float, zip string")
    row = {"day": 1, "amount": 1234567.89, "zip": "00501"}

    def replace(handle: str, day: int) -> dict[str, Any]:
        path = f"{TABLE}/transactions/job/commit?handle={handle}&replace=day%3D{day}"
        return post(frail, path, json.dumps(row).encode())

    with connect(frail) as client:
        first = post(frail, f"{TABLE}/transactions/job/open")["handle"]
        assert "code" in replace(first, 2)
        client.widen_column(TABLE, "amount", "float64")
        second = replace(first, 1)["handle"]
        assert client.scan(TABLE).to_arrow().to_pylist() == [row]

        assert "code" in replace(second, 2)
        client.drop_column(TABLE, "zip")
        client.add_column(TABLE, "zip", "string")
        assert replace(second, 1).get("code") == "schema_conflict"
        assert replace(first, 1).get("handle") == second


def test_a_repeat_without_rows_does_not_move_the_cursor_back(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    job = Writer(frail)

    replies = [post(frail, f"{job.path}/append?handle={job.handle}&offset=0&sequence=1&cursor={to}") for to in "abba"]

    assert [reply.get("code") for reply in replies] == [None, None, None, "commit_forgotten"]
    assert post(frail, f"{job.path}/open")["cursor"] == "b"


def test_nor_do_repeats_of_several_in_their_order(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    job = Writer(frail)

    for offset, cursor, rows in [(0, "z", b""), (0, "row", b'{"note": "x"}'), (1, "a", b""), (1, "b", b"")] * 2:
        post(frail, f"{job.path}/append?handle={job.handle}&offset={offset}&sequence=1&cursor={cursor}", rows)

    assert post(frail, f"{job.path}/open")["cursor"] == "b"


def test_nor_does_one_that_comes_while_the_next_cursor_is_being_logged(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    job, logging, release_it = Writer(frail), Event(), Event()

    def save(cursor: str) -> str | None:
        return post(frail, f"{job.path}/append?handle={job.handle}&offset=0&sequence=1&cursor={cursor}").get("code")

    def hold(request: StoreRequest) -> None:
        if b"page-2B" in request.body:
            logging.set()
            release_it.wait(5)

    # Java gives these two cursors the same hash code.
    assert save("page-1a") is None
    frail.proxy.mischief = hold
    with ThreadPoolExecutor() as threads:
        second = threads.submit(save, "page-2B")
        wait_until(lambda: logging.is_set() or second.done(), "the second cursor to be sent")
        repeated = save("page-1a")
        release_it.set()

    assert (second.result(), repeated) == (None, "commit_forgotten")


def test_a_recent_batch_is_confirmed_after_a_float_is_widened(frail: FrailCluster) -> None:
    frail.start_nodes()
    frail.run("table", "create", TABLE, "--columns", "ratio float")
    job = Writer(frail)

    def append(offset: int) -> dict[str, Any]:
        return post(frail, f"{job.path}/append?handle={job.handle}&offset={offset}", b'{"ratio": 0.1}')

    assert [append(0)["next_offset"], append(1)["next_offset"]] == [1, 2]
    with connect(frail) as client:
        client.widen_column(TABLE, "ratio", "float64")
    assert append(2)["next_offset"] == 3

    assert append(1).get("next_offset") == 2
