"""One release writes a log of drawn calls, many of which it refuses. The other must replay it to the same state."""

import base64
import json
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import pytest
import tidewater

from frail import FrailCluster
from harness import LAUNCHER
from releases import LAST, release
from repairs import NO_PACKS, stop_nodes

TABLES = 24
STEPS = 40
NAMES = ["city", "city ", "CITY", "town"]


class Story:
    """Its writers keep their tokens and schemas, and now and then send to a place that is used or too far on."""

    def __init__(self, cluster: FrailCluster, client: tidewater.Client, number: int):
        self.cluster, self.client, self.draw = cluster, client, random.Random(number)
        self.table = f"drawn.t{number}"
        client.create_table(self.table, {"id": "int32", "price": "float32", "city": "string", "city ": "string"})
        self.tablet = {"table": self.table, "table_id": self.definition()["id"], "tablet": 0}
        self.writers: list[dict[str, Any]] = []
        self.outcomes: Counter[str] = Counter()

    def definition(self) -> dict[str, Any]:
        return self.cluster.call({"op": "describe_table", "table": self.table})["definition"]

    def tell(self) -> None:
        self.open_stream(0)
        self.open_transaction(0)
        steps = [self.write, self.change, self.open_stream, self.open_transaction, self.delete_stream]
        for number, step in enumerate(self.draw.choices(steps, [24, 10, 2, 2, 1], k=STEPS), 1):
            with suppress(tidewater.TidewaterError):
                step(number)

    def newest_schema(self) -> int:
        return len(self.definition()["schemas"]) - 1

    def open_stream(self, number: int) -> None:
        name = self.draw.choice("ab")
        call = {"op": "open_stream", **self.tablet, "stream": name, "writer": f"writer-{number}", "epoch": 0}
        opened = self.cluster.call(call)["stream"]
        place = {"token": opened["token"], "offset": opened["next_offset"], "sequence": 1}
        self.writers.append({"stream": name, "schema_id": self.newest_schema(), **place})

    def open_transaction(self, number: int) -> None:
        call = {"op": "open_transaction", "table": self.table, "name": self.draw.choice("ab"), "token": number + 1}
        held = self.cluster.call({**call, "replaces": 0})["transaction"]
        held = self.cluster.call({**call, "replaces": held["token"]})["transaction"]
        place = {"token": held["token"], "offset": 0, "sequence": held["commits"] + 1}
        self.writers.append({"purpose": "commit", "stream": held["name"], "schema_id": self.newest_schema(), **place})

    def delete_stream(self, _: int) -> None:
        self.client.delete_stream(self.table, self.draw.choice("ab"))

    def change(self, _: int) -> None:
        one, other = self.draw.sample(NAMES, 2)
        match self.draw.randrange(7):
            case 0 | 1:
                self.client.drop_column(self.table, one)
            case 2 | 3:
                self.client.rename_column(self.table, one, other)
            case 4:
                self.client.add_column(self.table, one, "string")
            case 5:
                self.client.widen_column(self.table, "price", "float64")
            case 6:
                self.client.partition_by(self.table, [f"bucket({self.draw.randint(2, 3)}, id)"])

    def write(self, number: int) -> None:
        writer = self.draw.choice(self.writers)
        rows = self.draw.choices([{"id": number, "price": 0.1}, {"id": number}, {}], k=self.draw.randint(0, 2))
        body = base64.b64encode("".join(f"{json.dumps(row)}\n" for row in rows).encode()).decode()
        call = {"op": "append", **self.tablet, **writer, "cursor": str(number), "format": "jsonl", "rows": body}
        place = "sequence" if "purpose" in writer else "offset"
        slip = self.draw.choice([-1, 1, 0, 0, 0, 0])
        call[place] += slip
        if self.draw.random() < 0.15:
            call |= {"purpose": "post", "token": 0, "offset": 0, "cursor": self.draw.choice("abcd")}
        reply = self.cluster.call(call)
        self.outcomes[reply.get("code", "stored")] += 1
        if "code" not in reply and not slip and call.get("purpose") != "post":
            writer["sequence"] += 1
            writer["offset"] += len(rows) * (place == "offset")

    def state(self, client: tidewater.Client) -> dict[str, Any]:
        streams = self.cluster.call({"op": "list_streams", **self.tablet})["streams"]
        return {
            "schemas": self.definition()["schemas"],
            "streams": [(each["name"], each["next_offset"], each.get("cursor")) for each in streams],
            "transactions": self.cluster.call({"op": "list_transactions", "table": self.table})["transactions"],
            "rows": sorted(map(repr, client.scan(self.table).to_arrow().to_pylist())),
        }


@pytest.mark.parametrize("writer", ["old", "new"])
def test_both_releases_replay_a_drawn_log_alike(frail: FrailCluster, writer: str) -> None:
    old = str(release(LAST) / "tidewater")
    frail.launcher = old
    del frail.urls[1]
    frail.start_nodes(*NO_PACKS)

    def hand_over(launcher: str) -> None:
        stop_nodes(frail)
        frail.launcher = launcher
        # The level must not rise.
        frail.start_nodes(*NO_PACKS, "--failure-timeout=1m")

    if writer == "new":
        hand_over(LAUNCHER)
    with tidewater.connect(frail.urls[0]) as client, ThreadPoolExecutor(8) as threads:
        stories = [Story(frail, client, number) for number in range(TABLES)]
        list(threads.map(Story.tell, stories))
        written = [story.state(client) for story in stories]
    outcomes = sum((story.outcomes for story in stories), Counter[str]())
    assert {"stored", "offset_gap", "stream_fenced", "commit_conflict", "key_reused", "schema_conflict"} <= {*outcomes}

    hand_over(LAUNCHER if writer == "old" else old)

    with tidewater.connect(frail.urls[0]) as client:
        for story, state in zip(stories, written, strict=True):
            assert story.state(client) == state, story.table
