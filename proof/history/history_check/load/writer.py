"""One stream's succession of writers."""

import base64
import itertools
import json
import random
import time
import uuid
from dataclasses import dataclass
from functools import partial

from history_check.load.carpool import Call
from history_check.load.client import PATIENCE_SECONDS, Client
from history_check.load.rows import describe_batch, make_rows, next_batch_id
from history_check.load.tables import Table
from history_check.record import Json, outcome


@dataclass
class Session:
    """What one open gave. `life` counts the stream's deletions, each of which starts its offsets again."""

    writer: str
    life: int
    token: int | str  # or a handle
    offset: int
    sequence: int = 0


class Writer:
    def __init__(self, client: Client, table: Table, stream: str, pause_seconds: float) -> None:
        self._client = client
        self._table = table
        self._stream = stream
        self._pause_seconds = pause_seconds
        self._counts_epochs = random.random() < 0.5
        self._epochs = itertools.count(1) if self._counts_epochs else itertools.repeat(0)
        self._life = 0
        self._sent: list[Call] = []
        self._opens: list[Json] = []

    def run(self) -> None:
        """Writes until the load stops or the table is dropped, then settles the stream with a last open."""
        session = self._open(self._life)
        while session and self._client.pause(self._pause_seconds):
            session = self._step(session)
        self._open(self._life)

    def write_once(self) -> None:
        if session := self._open(self._life):
            self._deliver(self._next(session, 3))

    def _step(self, session: Session) -> Session | None:
        draw = random.random()
        if draw < 0.08:
            return self._replace(session)
        if draw < 0.09:
            return self._delete(session)
        if draw < 0.11:
            self._client.call(*self._spoiled(session))
        elif draw < 0.2 and self._sent:
            self._client.spawn(partial(self._client.attempt, *random.choice(self._sent[-20:])))
        elif 0.2 <= draw < 0.22:
            self._list(session)
        elif 0.22 <= draw < 0.24 and self._counts_epochs:
            self._open_in_vain("outdated_open", self._request("open_stream", writer=uuid.uuid4().hex[:12], epoch=0))
        elif 0.24 <= draw < 0.27 and len(self._opens) > 1:
            self._open_in_vain("late_open", random.choice(self._opens[:-1]))
        elif not (self._write_or_give_up(session) if draw > 0.75 else self._write(session)):
            return self._open(self._life)
        return session

    def _write(self, session: Session) -> bool:
        """Sends up to three batches at once: in one request, or apart so that they overtake each other."""
        outcomes: list[str] = []
        appends = [self._next(session, _draw_size()) for _ in range(random.choice([1, 1, 2, 3]))]
        if len(appends) > 1 and random.random() < 0.5 and self._write_together(appends):
            return True

        def deliver(append: Call) -> None:
            outcomes.append(self._deliver(append))

        for thread in [self._client.spawn(partial(deliver, append)) for append in appends]:
            thread.join()
        return set(outcomes) == {"appended"}

    def _write_or_give_up(self, session: Session) -> bool:
        """Sends one copy and no other, so that a refusal, however late it comes, must mean that nothing was stored."""
        replies: list[Json] = []
        append = self._next(session, _draw_size())
        self._client.spawn(lambda: replies.append(self._client.attempt(*append))).join(random.uniform(0.3, 1))
        return [outcome(reply) for reply in replies] == ["appended"]

    def _write_together(self, appends: list[Call]) -> bool:
        replies: list[Json] = []
        self._client.spawn(lambda: replies.extend(self._client.carpool.ride(appends))).join(PATIENCE_SECONDS)
        return {outcome(reply) for reply in replies} == {"appended"}

    def _deliver(self, append: Call) -> str:
        # A gap closes once the earlier batch, which another thread is sending, is stored.
        while (result := outcome(self._client.call(*append))) == "offset_gap":
            time.sleep(0.1)
        return result

    def _replace(self, old: Session) -> Session | None:
        """Opens the stream while the old writer has batches in flight, and lets that writer carry on as a zombie."""
        for _ in range(random.randrange(3)):
            self._client.spawn(partial(self._client.attempt, *self._next(old, _draw_size())))
        time.sleep(random.uniform(0, random.choice([0.03, 0.2])))
        new = self._open(self._life)
        if new:
            self._haunt(old, new)
        return new

    def _haunt(self, old: Session, new: Session) -> None:
        """Offers a batch under the old token, at the very offset that the stream expects, to every node."""
        old.offset = new.offset
        append = self._next(old, 2)
        for node in self._client.wire.nodes:
            self._client.spawn(partial(self._client.attempt, *append, at=node))

    def _list(self, session: Session) -> None:
        """Every batch of the session is acknowledged, so the stream's offset is known."""
        sent = self._client.recorder.now()
        reply = self._client.call(self._table.request("list_streams", tablet=self._table.tablet_of(self._stream)))
        self._client.recorder.add("listed_stream", sent, self._request("list_streams", offset=session.offset), reply)

    def _open_in_vain(self, kind: str, request: Json) -> None:
        """Only the first answer is judged: a late copy may find the stream deleted."""
        sent = self._client.recorder.now()
        self._client.recorder.add(kind, sent, request, self._client.call(request, {"life": -1}))

    def _delete(self, old: Session) -> Session | None:
        session = self._open(self._life)
        while session and outcome(self._client.call(self._request("delete_stream", token=session.token))) != "done":
            session = self._open(life=-1)  # whether that deletion happened is unknown, so this open proves nothing
        self._life += 1
        new = self._open(self._life)
        if new:
            self._haunt(old, new)
        return new

    def _open(self, life: int) -> Session | None:
        while True:
            writer = uuid.uuid4().hex[:12]
            request = self._request("open_stream", writer=writer, epoch=next(self._epochs))
            reply = self._client.call(request, {"life": life})
            if outcome(reply) == "opened":
                stream = reply["stream"]
                self._opens = [*self._opens[-3:], request]
                self._client.recorder.note("session", writer=writer, stream=stream)
                return Session(writer, life, stream["token"], stream["next_offset"])
            if outcome(reply) != "stream_fenced":
                return None

    def _next(self, session: Session, count: int) -> Call:
        append = self._append(session, count, spoil=False)
        session.offset += count
        session.sequence += 1
        self._sent = [*self._sent[-20:], append]
        return append

    def _spoiled(self, session: Session) -> Call:
        return self._append(session, 3, spoil=True)

    def _append(self, session: Session, count: int, spoil: bool) -> Call:
        batch = next_batch_id()
        schemas = self._table.schemas
        schema_id = random.choice([len(schemas) - 1, random.randrange(len(schemas))])
        rows = make_rows(batch, count, schemas[schema_id])
        if self._table.most_noise_bytes:
            for row in rows:
                row["text"] = base64.b64encode(
                    random.randbytes(random.randrange(self._table.most_noise_bytes))
                ).decode()
        if spoil:
            rows[-1]["part"] = None
        request = self._request(
            "append",
            token=session.token,
            offset=session.offset,
            sequence=session.sequence + 1,
            schema_id=schema_id,
            cursor=f"cursor-{batch}" if count == 0 or random.random() < 0.5 else None,
            format="jsonl",
            rows=base64.b64encode("".join(json.dumps(row) + "\n" for row in rows).encode()).decode(),
        )
        return request, describe_batch(batch, rows, spoil) | {"writer": session.writer, "life": session.life}

    def _request(self, op: str, **fields: object) -> Json:
        return self._table.request(op, tablet=self._table.tablet_of(self._stream), stream=self._stream, **fields)


class RouteWriter(Writer):
    """Opens and appends by the table routes, as a script with `curl` would."""

    def _step(self, session: Session) -> Session | None:
        draw = random.random()
        if draw < 0.08:
            return self._replace(session)
        if draw < 0.2 and self._sent:
            self._client.spawn(partial(self._client.attempt, *random.choice(self._sent)))
        elif not (self._write_or_give_up(session) if draw > 0.6 else self._write(session)):
            return self._open(self._life)
        return session

    def _write_together(self, appends: list[Call]) -> bool:
        return False

    def _open(self, life: int) -> Session | None:
        """The route takes no table id, so an open counts only if the table is still there afterwards."""
        client, table = self._client, self._table
        sent = client.recorder.now()
        path = f"/v1/tables/{table.name}/streams/{self._stream}/open"
        copy = partial(client.fetch, "route_open", {"table": table.name, "stream": self._stream}, path, {}, _opened)
        while outcome(reply := client.insist(copy)) == "stream_fenced":
            pass  # each copy is a writer of its own, and another has overtaken this one
        if outcome(reply) != "opened" or outcome(client.call(table.request("read_tablet", tablet=0))) != "tablet":
            return None
        writer, stream = uuid.uuid4().hex[:12], reply["stream"]
        client.recorder.add("open_stream", sent, self._request("open_stream", writer=writer, life=life), reply)
        client.recorder.note("session", writer=writer, stream=stream)
        return Session(writer, life, stream["handle"], stream["next_offset"])


def _opened(content: bytes) -> Json:
    return {"result": "opened", "stream": json.loads(content)}


def _draw_size() -> int:
    return random.choices([0, 1, 2, 5, 40], weights=[10, 40, 30, 18, 2])[0]
