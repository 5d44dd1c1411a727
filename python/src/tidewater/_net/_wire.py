"""The frames of docs/connection.md, as bytes."""

import json
import operator
import struct
from collections.abc import Iterator
from enum import IntEnum
from itertools import chain
from typing import TypeAlias

from ._protocol import Message

MESSAGE_BYTES = 256 << 10
STREAM_NUMBERS = 1024

# A frame's parts, so that rows need not be copied to stand behind their header.
Frame: TypeAlias = list[bytes | memoryview]

_HEADER = struct.Struct(">IBi")
_APPEND = struct.Struct(">Hqqi")
_ASK = struct.Struct(">HI")
_LENGTH = struct.Struct(">I")


class Kind(IntEnum):
    CALL = 1
    BIND = 2
    APPEND = 3
    ASK = 4
    CANCEL = 5
    PING = 6
    CALL_WITH_ROWS = 7
    HELLO = 16
    REPLY = 17
    APPENDED = 18
    GO = 19
    ROUTES = 20
    ALIVE = 21
    REPLY_WITH_ROWS = 22
    ALLOWANCE = 23
    PATIENCE = 24


def frame(kind: Kind, number: int, head: bytes = b"", rows: bytes | memoryview = b"") -> Frame:
    return [_HEADER.pack(len(head) + len(rows), kind, number) + head, rows]


def call(number: int, fields: Message) -> Frame:
    if "rows" not in fields:
        return frame(Kind.CALL, number, as_json(fields))
    head = as_json(fields | {"rows": ""})
    return frame(Kind.CALL_WITH_ROWS, number, _LENGTH.pack(len(head)) + head, fields["rows"])


def bind(stream: int, append: Message) -> Frame:
    return frame(Kind.BIND, stream, as_json(append | {"offset": 0, "sequence": 0, "cursor": None, "rows": ""}))


def append(number: int, stream: int, fields: Message) -> Frame:
    cursor = None if fields["cursor"] is None else fields["cursor"].encode()
    head = _APPEND.pack(stream, fields["offset"], fields["sequence"], -1 if cursor is None else len(cursor))
    return frame(Kind.APPEND, number, head + (cursor or b""), fields["rows"])


def ask(number: int, stream: int, size: int) -> Frame:
    return frame(Kind.ASK, number, _ASK.pack(stream, size))


def reply_in(kind: int, body: bytes) -> Message:
    if kind == Kind.APPENDED:
        return {"result": "appended", "next_offset": int.from_bytes(body)}
    if kind == Kind.REPLY_WITH_ROWS:
        end = _LENGTH.size + int.from_bytes(body[: _LENGTH.size])
        return dict(json.loads(body[_LENGTH.size : end]), rows=memoryview(body)[end:])
    reply = dict(json.loads(body))
    if reply.get("code") == "commit_forgotten" and "next_offset" in reply:
        # The batch's place was filled under its own token, and this client never sends other rows to a used place.
        return {"result": "appended", "next_offset": reply["next_offset"]}
    return reply


def messages(frames: list[Frame]) -> Iterator[bytes]:
    """Small frames share a message, and a large one spans several."""
    parts: list[bytes | memoryview] = []
    room = MESSAGE_BYTES
    for part in chain.from_iterable(frames):
        while len(part) >= room:
            part = memoryview(part)
            yield b"".join([*parts, part[:room]])
            part, parts, room = part[room:], [], MESSAGE_BYTES
        parts.append(part)
        room -= len(part)
    if room < MESSAGE_BYTES:
        yield b"".join(parts)


class Reader:
    def __init__(self) -> None:
        self._buffer = bytearray()

    def feed(self, message: bytes) -> list[tuple[int, int, bytes]]:
        """The kind, id and body of each frame that this message completes."""
        self._buffer += message
        frames, start = [], 0
        with memoryview(self._buffer) as view:
            while len(view) - start >= _HEADER.size:
                length, kind, number = _HEADER.unpack_from(view, start)
                end = start + _HEADER.size + length
                if end > len(view):
                    break
                frames.append((kind, number, bytes(view[end - length : end])))
                start = end
        del self._buffer[:start]
        return frames


def as_json(fields: Message) -> bytes:
    """An integer may be of any class, such as NumPy's. What JSON cannot spell raises."""
    return json.dumps(fields, separators=(",", ":"), allow_nan=False, default=operator.index).encode()
