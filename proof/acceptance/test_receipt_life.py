"""A receipt reads until its time, and is called expired only when that is known."""

import json
import re
import time
import urllib.error
import urllib.request

import tidewater

from frail import FrailCluster
from harness import PATIENCE_S, wait_until


def post(frail: FrailCluster, path: str, body: bytes = b"") -> tuple[int, dict]:
    try:
        with urllib.request.urlopen(f"{frail.urls[0]}/v1/tables/{path}", body, PATIENCE_S) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as refusal:
        return refusal.code, json.load(refusal)


def checkpoint_a_row(frail: FrailCluster) -> str:
    """Gives the receipt's pinned name."""
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client, client.stream("shop.orders", "job") as stream:
        stream.append([{"id": 1}])
    key = post(frail, "shop.orders/checkpoint")[1]["metadata_location"].rpartition("objects/")[2]
    return "shop.orders@" + key.removesuffix(".metadata.json").replace("/", "~")


def start(frail: FrailCluster, *flags: str) -> str:
    frail.start_nodes(*flags)
    frail.run("table", "create", "shop.orders", "--columns", "id long")
    return checkpoint_a_row(frail)


def count(frail: FrailCluster, pinned: str) -> tuple[int, dict]:
    return post(frail, f"{pinned}/scan", b'{"count": true}')


def test_a_receipt_outlives_a_shorter_retention(frail: FrailCluster):
    pinned = start(frail, "--retention", "1h")
    frail.kill_nodes()
    filed_before = set(frail.keys("^trash/"))
    frail.start_nodes("--retention", "1s", "--sweep-interval", "200ms")
    later = checkpoint_a_row(frail)
    checkpoint_a_row(frail)

    def is_filed_for_much_later() -> bool:
        due_millis = [int(key.split("/")[2].partition("-")[0]) for key in set(frail.keys("^trash/")) - filed_before]
        return max(due_millis, default=0) > (time.time() + 600) * 1000

    wait_until(lambda: is_filed_for_much_later() or count(frail, later)[0] == 404, "old versions to be dealt with")
    assert count(frail, pinned) == (200, {"count": 1})


def test_a_node_that_cannot_learn_of_added_buckets_calls_no_receipt_expired(frail: FrailCluster):
    in_second_bucket = re.sub(r"(tables~\w+)-0~", r"\1-1~", start(frail))
    assert count(frail, in_second_bucket)[1]["code"] == "no_such_table"

    frail.proxy.mischief = lambda request: 403 if request.path.endswith("/buckets/1") else None

    assert count(frail, in_second_bucket)[1]["code"] == "unavailable"
