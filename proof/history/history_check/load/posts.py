"""Plain POSTs, as docs/posting-rows.md describes them."""

import gzip
import json
import random
import uuid
from dataclasses import dataclass
from functools import partial

from history_check.load.client import Client
from history_check.load.columns import draw_value
from history_check.load.rows import describe_batch, make_rows, next_batch_id
from history_check.load.tables import Table
from history_check.load.wire import Wire
from history_check.record import Json, outcome

# Few enough that they are all well within `key-retention`.
REPEATED = 30
BROUGHT = [("amount", "long"), ("text", "string"), ("flag", "boolean")]
BATCHES_FOR_A_COLUMN = 1500
MOST_BROUGHT = 8  # docs/columns.md: more than 10 would have to wait


@dataclass
class Post:
    request: Json  # what the record keeps
    rows: list[Json]

    def send(self, wire: Wire, node: str) -> Json:
        """Each copy has a form of its own."""
        lines = "".join(json.dumps(row) + "\n" for row in self.rows)
        body = random.choice([lines, json.dumps(self.rows)]).encode()
        key = {"Idempotency-Key": self.request["key"]} if self.request["key"] else {}
        path = f"/v1/tables/{self.request['table']}/rows"
        return wire.send(node, path, random.choice([body, gzip.compress(body)]), _posted, key)


class Poster:
    def __init__(self, client: Client, tables: list[Table]) -> None:
        self._client = client
        self._tables = tables
        self.acknowledged: list[Post] = []

    def post(self) -> None:
        client, draw = self._client, random.random()
        under_one_key = partial(_new_post, random.choice(self._tables), uuid.uuid4().hex)
        if draw < 0.1:
            self._abandon(_new_post(random.choice(self._tables), None))
        elif draw < 0.3 and self.acknowledged:
            self._abandon(random.choice(self.acknowledged))
        elif draw < 0.4:
            self._deliver(under_one_key(spoil=True))
            self._deliver(under_one_key())
        else:
            post = under_one_key()
            rival = client.spawn(partial(self._compete, random.choice([post, under_one_key()])))
            self._deliver(post)
            rival.join()

    def _compete(self, post: Post) -> None:
        self._client.pause(random.choice([0, 0, 2]))
        self._deliver(post)

    def _abandon(self, post: Post) -> None:
        self._client.impatiently(lambda _: self._attempt(post))

    def _deliver(self, post: Post) -> None:
        if outcome(self._client.insist(partial(self._attempt, post))) == "appended":
            self.acknowledged = [*self.acknowledged[-REPEATED:], post]

    def _attempt(self, post: Post) -> Json:
        recorder, wire = self._client.recorder, self._client.wire
        event = recorder.begin("post", post.request, random.choice(wire.nodes))
        recorder.finish(event, reply := post.send(wire, event.node))
        return reply


def _new_post(table: Table, key: str | None, spoil: bool = False) -> Post:
    """In the record it is the one batch of a stream of its own."""
    batch = next_batch_id()
    rows = make_rows(batch, random.choice([1, 2, 5]), table.schemas[-1])
    brought = _bring_columns(batch, rows) if table.gains_columns else []
    if spoil:
        rows[-1]["part"] = None
    place = {"stream": f"post-{batch}", "life": 0, "token": None, "offset": 0}
    return Post(table.request("post", key=key, brings=brought, **place, **describe_batch(batch, rows, spoil)), rows)


def _bring_columns(batch: int, rows: list[Json]) -> list[str]:
    """Posts of about one time bring the same new column, as rivals."""
    number = min(batch // BATCHES_FOR_A_COLUMN, MOST_BROUGHT - 1)
    kind, type_name = BROUGHT[number % len(BROUGHT)]
    name = f"{kind}_brought{number}"
    for row in random.sample(rows, random.randint(1, len(rows))):
        row[name] = draw_value({"name": name, "type": type_name})
    return [name]


def _posted(content: bytes) -> Json:
    return {"result": "appended", "rows": json.loads(content)["rows"]}
