"""Plain HTTP to the nodes."""

import http.client
import json
import re
import ssl
from collections import deque
from collections.abc import Callable
from urllib.parse import urlsplit

from history_check.record import MALFORMED, NO_REPLY, Json

# Long enough for a request to sit out a frozen node's pause and hear what it says on waking.
TIMEOUT_SECONDS = 60

WITHHELD = "checkpoint-again://"
_WITHHELD_LOCATION = re.compile(rf'("metadata_location"\s*:\s*"){WITHHELD}'.encode())


class Wire:
    def __init__(self, nodes: list[str], token: str | None, ca_file: str | None) -> None:
        self.nodes = nodes
        self.token = token
        self.ca_file = ca_file
        self._headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
        self._tls = ssl.create_default_context(cafile=ca_file)
        self._idle: dict[str, deque[http.client.HTTPConnection]] = {node: deque() for node in nodes}

    def send(
        self,
        node: str,
        path: str,
        body: Json | bytes | None,
        parse: Callable[[bytes], Json],
        headers: Json | None = None,
    ) -> Json:
        """POSTs `body`, or GETs without one. Every failure comes back as a reply."""
        headers = self._headers | (headers or {})
        connection = self._connection(node)
        try:
            connection.request(
                "GET" if body is None else "POST", path, None if body is None else _encode(body), headers
            )
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as failure:
            connection.close()
            return {"result": NO_REPLY, "message": type(failure).__name__}
        self._idle[node].append(connection)
        try:
            # The judges know a version by its plain location.
            content = _WITHHELD_LOCATION.sub(rb'"withheld":true,\1', content)
            return parse(content) if response.status == 200 else _error(json.loads(content))
        except (ValueError, LookupError, TypeError, AttributeError):
            return {"result": MALFORMED, "message": f"{response.status} {content[:200]!r}"}

    def _connection(self, node: str) -> http.client.HTTPConnection:
        try:
            return self._idle[node].pop()
        except IndexError:
            url = urlsplit(node)
            if url.scheme == "https":
                return http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_SECONDS, context=self._tls)
            return http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_SECONDS)


def _encode(body: Json | bytes) -> bytes:
    if isinstance(body, bytes):
        return body
    return json.dumps(body).encode() if body else b""


def _error(body: Json) -> Json:
    """Gives the catalog's errors, which have Iceberg's form, the form of the others."""
    if "error" not in body:
        return body | {"result": "error", "code": body["code"]}
    codes = {404: "no_such_table", 429: "busy", 500: "internal", 503: "unavailable"}
    status = body["error"]["code"]
    return {"result": "error", "code": codes.get(status, f"http_{status}"), "message": body["error"]["message"]}
