"""Arrow's format cannot carry a failure, so a node cuts the response. The native format says what was wrong."""

import io
import json
import struct

from ._errors import TidewaterError

_HEAD = struct.Struct(">ci")
_ERROR, _END = b"X", b"E"


def raise_failure_in(response: io.BufferedReader, most_bytes: int) -> bool:
    """Reads about so many bytes of a native response, and says whether that was all of it, and sound."""
    while most_bytes > 0:
        try:
            kind, length = _HEAD.unpack(response.read(_HEAD.size))
            payload = response.read(length)
        except TidewaterError:
            return False
        if kind == _ERROR:
            raise TidewaterError.from_reply(json.loads(payload))
        if kind == _END:
            return True
        most_bytes -= length
    return False
