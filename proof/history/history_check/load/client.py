"""A deliberately awkward client: it picks stale owners, sends copies, and never hangs up on a slow request."""

import base64
import itertools
import json
import queue
import random
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from urllib.parse import urlencode

from history_check.load.carpool import Call, Carpool
from history_check.load.wire import Wire
from history_check.record import UNKNOWN_OUTCOMES, Json, Recorder, outcome

PATIENCE_SECONDS = 1.5
READ_PATIENCE_SECONDS = 4.0
ROUTES = {"op": "routes", "doubted": [], "wait_millis": 0}


class Client:
    def __init__(self, wire: Wire, recorder: Recorder) -> None:
        self.wire = wire
        self.recorder = recorder
        self.leisure = 1.0  # how many times longer its pauses are, for a store that takes few requests
        self.stopping = threading.Event()
        self.carpool = Carpool(self._send_gathered)
        self._owners: dict[tuple[str, int], list[str]] = defaultdict(list)
        self._requests = itertools.count(1)

    def pause(self, most_seconds: float) -> bool:
        """Waits a random while, and says whether the load goes on."""
        return not self.stopping.wait(random.uniform(0, most_seconds * self.leisure))

    def spawn(self, work: Callable[[], object]) -> threading.Thread:
        def guarded() -> None:
            try:
                work()
            except Exception:  # noqa: BLE001 - recorded, and it fails the check
                self.recorder.note("crash", trace=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def call(self, request: Json, note: Json | None = None) -> Json:
        """Sends copies until one has a definite outcome. `note` is recorded with the request, and not sent."""
        sent = self.recorder.now()
        replies: queue.SimpleQueue[Json] = queue.SimpleQueue()
        copies = 0
        while True:
            for _ in range(2 if random.random() < 0.05 else 1):
                self.spawn(lambda: replies.put(self.attempt(request, note)))
                copies += 1
            try:
                reply = replies.get(timeout=PATIENCE_SECONDS)
            except queue.Empty:
                continue
            if outcome(reply) not in UNKNOWN_OUTCOMES:
                if copies > 1:
                    self.recorder.add("retried", sent, {"op": request["op"], "copies": copies}, {})
                return reply
            time.sleep(random.uniform(0, min(0.3, 0.01 * copies)))

    def attempt(self, request: Json, note: Json | None = None, at: str | None = None) -> Json:
        """Sends one copy: direct to `at`, or else by a route drawn at random."""
        calls = [(request, note or {})]
        if isinstance(request.get("token"), str):
            return self._append_by_handle(request, note or {}, at or random.choice(self.wire.nodes))
        if at:
            return self._send(calls, at, direct=True)[0]
        if request["op"] == "append" and random.random() < 0.3:
            return self.carpool.ride(calls)[0]
        return self._send(calls, *self._draw_route(self._owners_of(request)))[0]

    def _append_by_handle(self, request: Json, note: Json, node: str) -> Json:
        """A stream that was opened by its table route has a handle in place of a token, and must use that route."""
        given = {key: request[key] for key in ("offset", "sequence", "cursor") if request[key] is not None}
        query = urlencode(given | {"handle": request["token"]})
        path = f"/v1/tables/{request['table']}/streams/{request['stream']}/append?{query}"
        event = self.recorder.begin("append", _without_rows(request) | note, node)
        reply = self.wire.send(node, path, base64.b64decode(request["rows"]), json.loads)
        self.recorder.finish(event, reply)
        return reply

    def _send_gathered(self, calls: list[Call]) -> list[Json]:
        together = {"together": next(self._requests)}
        placed = [(request, note | together | {"place": place}) for place, (request, note) in enumerate(calls)]
        return self._send(placed, random.choice(self.wire.nodes), direct=random.random() < 0.2)

    def _send(self, calls: list[Call], node: str, direct: bool) -> list[Json]:
        events = [self.recorder.begin(each["op"], _without_rows(each) | note, node, direct) for each, note in calls]
        body = {"calls": [request for request, _ in calls]}
        routing = {"Tidewater-Routing": "direct"} if direct else {}
        answer = self.wire.send(node, "/v1/calls", body, partial(_replies, len(calls)), routing)
        replies: list[Json] = answer.get("replies") or [answer] * len(calls)
        for (request, _), event, reply in zip(calls, events, replies, strict=True):
            self.recorder.finish(event, reply)
            owner, owners = (reply.get("route") or {}).get("address") or reply.get("owner"), self._owners_of(request)
            if owner in self.wire.nodes and owners[-1:] != [owner]:
                owners.append(owner)
        return replies

    def _owners_of(self, request: Json) -> list[str]:
        return self._owners[request.get("table", ""), request.get("tablet", 0)]

    def _draw_route(self, owners: list[str]) -> tuple[str, bool]:
        draw = random.random()
        if draw < 0.5 and owners:
            return (owners[-1] if draw < 0.35 else owners[-2:][0]), True
        return random.choice(self.wire.nodes), draw < 0.6

    def fetch(
        self,
        kind: str,
        request: Json,
        path: str,
        body: Json | bytes | None,
        parse: Callable[[bytes], Json],
        headers: Json | None = None,
    ) -> Json:
        """Tries a route other than the calls once, through any node."""
        node = random.choice(self.wire.nodes)
        event = self.recorder.begin(kind, request, node)
        reply = self.wire.send(node, path, body, parse, headers)
        self.recorder.finish(event, reply)
        return reply

    def insist(self, read: Callable[[], Json]) -> Json:
        """Repeats a read until it has a definite outcome, without sitting out a node that is gone."""
        replies: queue.SimpleQueue[Json] = queue.SimpleQueue()
        while True:
            self.spawn(lambda: replies.put(read()))
            with suppress(queue.Empty):
                if outcome(reply := replies.get(timeout=READ_PATIENCE_SECONDS)) not in UNKNOWN_OUTCOMES:
                    return reply
                time.sleep(0.2)

    def impatiently(self, read: Callable[..., object], *arguments: object) -> None:
        """Calls `read(client, *arguments)`, and moves on if it is slow. Its reply is still recorded when it comes."""
        self.spawn(partial(read, self, *arguments)).join(READ_PATIENCE_SECONDS)


def _without_rows(request: Json) -> Json:
    return {key: value for key, value in request.items() if key != "rows"}


def _replies(calls: int, content: bytes) -> Json:
    replies = [dict(reply) for reply in json.loads(content)["replies"]]
    if len(replies) != calls:
        raise ValueError(f"{len(replies)} replies to {calls} calls")
    return {"replies": replies}
