"""Plain posts land once through a kill and restores, and the recipe of docs/posting-rows.md prints what it says."""

import http.client
import json
import os
import re
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate
from itertools import count, cycle
from pathlib import Path

import pytest
import tidewater

import repairs
from frail import FrailCluster, StoreRequest
from harness import CLEAN_ENV, PATIENCE_S, ROOT, wait_until
from repairs import stop_nodes

TABLE, VAULT, NEW = "shop.hooks", "s3://lake/vault", "s3://lake/new"
ROWS_EACH = 3
TABLETS = 16  # So that every shard, and so each node, has one.


def status_of_post(url: str, key: int, first_id: int, table: str = TABLE) -> int | None:
    body = json.dumps([{"id": first_id + i} for i in range(ROWS_EACH)]).encode()
    request = urllib.request.Request(f"{url}/v1/tables/{table}/rows", body, {"Idempotency-Key": f"hook-{key}"})
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as response:
            return response.status
    except urllib.error.HTTPError as refusal:
        return refusal.code
    except (OSError, http.client.HTTPException):
        return None


def post(urls: list[str], key: int, first_id: int, table: str = TABLE) -> int | None:
    """Repeats it at one node after another, until the answer is final."""
    nodes = cycle(urls[key % len(urls) :] + urls)
    statuses: list[int | None] = []

    def is_answered() -> bool:
        statuses.append(status_of_post(next(nodes), key, first_id, table))
        return statuses[-1] not in (None, 429, 503)

    wait_until(is_answered, "a post's answer")
    return statuses[-1]


def run_the_recipe(frail: FrailCluster, folder: Path) -> None:
    page = (ROOT / "docs/posting-rows.md").read_text()
    [(recipe, shown)] = re.findall(r"```sh\n(.*?)```\n\n```text\n(.*?)```", page, re.DOTALL)
    env = {**CLEAN_ENV, **frail.env, "PATH": f"{ROOT}:{os.environ['PATH']}"}
    for script in (recipe, recipe[recipe.index("curl") :]):
        printed = subprocess.check_output(["bash", "-euc", script], cwd=folder, env=env, text=True)
        assert printed.splitlines()[-1] == shown.strip()
    assert sorted(frail.scan("shop.orders")["item"].to_pylist()) == ["jam", "tea"]


def post_through_a_kill(frail: FrailCluster) -> int:
    """Gives the number of keys that were used."""
    keys, ended = count(), threading.Event()
    statuses: list[int | None] = []

    def keep_posting() -> None:
        while not ended.is_set():
            key = next(keys)
            statuses.append(post(frail.urls, key, key * ROWS_EACH))

    with ThreadPoolExecutor(8) as pool:
        senders = [pool.submit(keep_posting) for _ in range(8)]
        try:
            wait_until(lambda: len(statuses) >= 40, "posts before the kill")
            frail.nodes[0].kill()
            before = len(statuses)
            wait_until(lambda: len(statuses) >= before + 40, "posts after the kill")
        finally:
            ended.set()
    for sender in senders:
        sender.result()
    assert set(statuses) == {200}
    return len(statuses)


def assert_repeats_add_nothing(frail: FrailCluster, keys: int, table: str) -> None:
    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(lambda key: post(frail.urls, key, key * ROWS_EACH, table), range(keys))) == {200}
    assert post(frail.urls, 0, -100, table) == 422
    assert sorted(frail.scan(table)["id"].to_pylist()) == list(range(keys * ROWS_EACH))


def test_posts_land_once_through_a_kill_and_restores(frail: FrailCluster, tmp_path: Path) -> None:
    frail.start_nodes()
    run_the_recipe(frail, tmp_path)

    frail.run("table", "create", TABLE, "--columns", "gone string, id long", "--tablets", TABLETS)
    frail.run("table", "drop-column", TABLE, "gone", "--yes")
    keys = post_through_a_kill(frail)
    assert_repeats_add_nothing(frail, keys, TABLE)

    frail.run("backup", "--to", VAULT)
    frail.run("restore", "--from", VAULT, "--table", TABLE, "--as", "shop.copy")
    assert_repeats_add_nothing(frail, keys, "shop.copy")

    stop_nodes(frail)
    frail.run("restore", "--from", VAULT, "--store", NEW)
    frail.env["TIDEWATER_STORE"] = NEW
    frail.start_nodes()
    assert_repeats_add_nothing(frail, keys, TABLE)


def answer_to(frail: FrailCluster, table: str, key: str, row: dict[str, float]) -> str:
    body = json.dumps([row]).encode()
    request = urllib.request.Request(f"{frail.urls[0]}/v1/tables/{table}/rows", body, {"Idempotency-Key": key})
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE_S):
            return "stored"
    except urllib.error.HTTPError as refusal:
        return refusal.read().decode()


def test_a_repeat_from_before_a_change_and_a_restore_is_known(frail: FrailCluster) -> None:
    frail.start_nodes()
    frail.run("table", "create", TABLE, "--columns", "price float, old int")
    posts: dict[str, dict[str, float]] = {"exact": {"price": 0.5}, "rounded": {"price": 0.1}, "renamed": {"old": 1}}
    assert {answer_to(frail, TABLE, key, row) for key, row in posts.items()} == {"stored"}
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        client.widen_column(TABLE, "price", "double")
        client.rename_column(TABLE, "old", "new")
    assert answer_to(frail, TABLE, "later", {"price": 0.2}) == "stored"
    frail.run("backup", "--to", VAULT)
    frail.run("restore", "--from", VAULT, "--table", TABLE, "--as", "shop.copy")

    for key, row in posts.items():
        assert answer_to(frail, "shop.copy", key, row) == "stored"
    assert "already has other rows" in answer_to(frail, "shop.copy", "rounded", {"price": 0.3})
    assert "already has other rows" in answer_to(frail, "shop.copy", "later", {"price": 0.3})
    assert frail.scan("shop.copy").num_rows == 4


def test_a_new_post_is_taken_though_the_stores_last_date_was_far_behind(
    frail: FrailCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    ask = frail.proxy.ask_store
    error, listings = 0, Counter[int]()

    def tell(request: StoreRequest) -> tuple[int, dict[str, str], bytes]:
        status, headers, body = ask(request)
        listings[told := error] += "list-type" in request.path
        return status, headers | {"date": formatdate(time.time() + told, usegmt=True)}, body

    def have_the_node_hear(seconds: int) -> None:
        nonlocal error
        error, before = seconds, listings[seconds]
        wait_until(lambda: listings[seconds] > before + 10, "listings, which tell the time")

    def mend_during_the_look_up(request: StoreRequest) -> None:
        if error and request.method == "PUT" and "/log/" in request.path:
            have_the_node_hear(0)

    monkeypatch.setattr(frail.proxy, "ask_store", tell)
    del frail.urls[1]
    frail.start_nodes("--sweep-interval=100ms")
    frail.run("table", "create", TABLE, "--columns", "id long")
    have_the_node_hear(0)
    time.sleep(2)  # It notes the time once a second, and must have noted a right one.
    have_the_node_hear(-480)
    frail.proxy.mischief = mend_during_the_look_up

    assert repairs.post(frail, f"{TABLE}/rows", b'{"id": 1}') == {"rows": 1}


def test_new_posts_are_taken_though_one_buckets_clock_is_ahead(
    frail: FrailCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    ask = frail.proxy.ask_store

    def ahead(request: StoreRequest) -> tuple[int, dict[str, str], bytes]:
        status, headers, body = ask(request)
        return status, headers | {"date": formatdate(time.time() + 480 * ("second" in request.path), usegmt=True)}, body

    monkeypatch.setattr(frail.proxy, "ask_store", ahead)
    frail.env["TIDEWATER_STORE"] = "s3://lake/first,s3://lake/second"
    frail.start_nodes()
    frail.run("table", "create", TABLE, "--columns", "id long", "--tablets", str(TABLETS))

    replies = [repairs.post(frail, f"{TABLE}/rows", b'{"id": 1}') for _ in range(TABLETS)]

    assert [reply.get("code") for reply in replies] == [None] * TABLETS
