"""Streams and transactions that keep the schema that they opened with, while columns change under them."""

import base64
import json
import random
import uuid
from collections.abc import Callable
from functools import partial
from urllib.parse import urlencode

from history_check.load.pruning import marked
from history_check.load.pruning.subject import Subject
from history_check.record import Json, outcome

Send = Callable[[], Json]


def stream(subject: Subject, name: str) -> None:
    """Writes until it is refused, or chooses to open again. It repeats old batches, whose rows may have gone."""
    client, table = subject.client, subject.table
    schemas = subject.describe()["schemas"]
    place = {"tablet": table.tablet_of(name), "stream": name}
    writer = uuid.uuid4().hex
    opened = client.call(table.request("open_stream", **place, writer=writer, epoch=0))["stream"]
    offset, sent = opened["next_offset"], list[Send]()
    while client.pause(1.5) and random.random() > 0.03:
        rows = marked.draw_rows(random.randint(1, 6))
        call = table.request("append", **place, token=opened["token"], offset=offset, sequence=len(sent) + 1)
        encoded = base64.b64encode(marked.encode(rows, schemas[-1])).decode()
        body = {"calls": [call | {"schema_id": len(schemas) - 1, "format": "jsonl", "rows": encoded}]}
        request = table.request("append", sender=writer, number=rows[0]["id"])
        sent.append(partial(client.fetch, "put_copy", request, "/v1/calls", body, _only_reply))
        if (
            outcome(_put(subject, sent[-1], rows=rows, way="call", schema_id=len(schemas) - 1, picked=None))
            != "appended"
        ):
            return
        offset += len(rows)
        subject.streamed.update(row["id"] for row in rows)
        if random.random() < 0.2:
            client.spawn(random.choice(sent))
    asked = client.recorder.now()
    listing = client.call(table.request("list_streams", tablet=place["tablet"]))
    client.recorder.add("listed_stream", asked, table.request("list_streams", stream=name, offset=offset), listing)


def transact(subject: Subject, name: str) -> None:
    """Most commits replace rows. It repeats each later, which must remove no more."""
    client = subject.client
    schemas = subject.describe()["schemas"]
    reply = client.insist(subject.post("hold", f"transactions/{name}/open", {}, "opened"))
    if subject.describe()["schemas"] != schemas:
        return  # it may have opened with either
    holder = uuid.uuid4().hex
    while "handle" in reply and client.pause(4) and random.random() > 0.15:
        tag = random.randrange(marked.TAGS)
        rows = marked.draw_rows(random.randint(1, 4), tag)
        picked = {"tag": tag, "first": rows[0]["id"] - random.randrange(300), "last": rows[-1]["id"] + 300}
        replace = picked if random.random() < 0.7 else None
        given = {"handle": reply["handle"]} | ({"replace": marked.where(replace)} if replace else {})
        route = f"transactions/{name}/commit"
        notes, stage = {"sender": holder, "number": rows[0]["id"]}, None
        if random.random() < 0.5:
            way, known = "handle", schemas
            send = subject.post(
                "put_copy", f"{route}?{urlencode(given)}", marked.encode(rows, known[-1]), "appended", **notes
            )
        else:
            way, known = "part", subject.describe()["schemas"]
            if random.random() < 0.3:
                part = client.insist(subject.post("put_part", "parts", marked.encode(rows, known[-1]), "part")).get(
                    "part"
                )
            else:
                part, stage = _own_part(subject, rows, known)
                client.insist(stage)
            if subject.describe()["schemas"] != known:
                continue
            send = subject.post("put_copy", f"{route}-parts", given | {"parts": [part]}, "appended", **notes)
        reply = _put(subject, send, rows=rows, way=way, schema_id=len(known) - 1, picked=replace)
        if outcome(reply) == "appended" and random.random() < 0.3 and client.pause(3):
            client.spawn(send)
        if outcome(reply) == "appended" and stage and client.pause(3):
            client.insist(stage)
            again = {"handle": reply["handle"], "parts": [part]}
            client.insist(subject.post("recommit", f"{route}-parts", again, "appended"))


def _own_part(subject: Subject, rows: list[Json], schemas: list[Json]) -> tuple[str, Send]:
    """Its name, and what stages it. Its id is the sender's, so a copy can come after its commit."""
    part, encoded = str(uuid.uuid4()), base64.b64encode(marked.encode(rows, schemas[-1])).decode()
    call = subject.table.request("append", purpose="part", tablet=0, stream=part, token=0, offset=0, sequence=0)
    body = {"calls": [call | {"schema_id": len(schemas) - 1, "format": "jsonl", "rows": encoded}]}
    return f"{part}.1", partial(
        subject.client.fetch, "part_copy", subject.table.request("append"), "/v1/calls", body, _only_reply
    )


def _put(subject: Subject, send: Send, **notes: object) -> Json:
    recorder = subject.client.recorder
    event = recorder.begin("put", subject.table.request("put", **notes), "")
    recorder.finish(event, reply := subject.client.insist(send))
    return reply


def _only_reply(content: bytes) -> Json:
    return dict(json.loads(content)["replies"][0])
