"""Carries calls as JSON over HTTP/1.1."""

import base64
import io
import json
import socket
import ssl
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

import aiohttp

from ._errors import ErrorCode, TidewaterError
from ._protocol import Message

READ_BYTES = 1 << 20

_CODE_OF_STATUS = {
    401: ErrorCode.UNAUTHENTICATED,
    403: ErrorCode.FORBIDDEN,
    408: ErrorCode.UNAVAILABLE,
    413: ErrorCode.LIMIT_EXCEEDED,
    429: ErrorCode.BUSY,
}
_PROBE_AFTER_SECONDS = 3


def parse_url(text: str) -> str:
    """A node's address as nodes spell it."""
    try:
        url = urlsplit(text.strip() if "://" in text else f"http://{text.strip()}")
        if url.scheme in ("http", "https") and url.hostname and url.port != 0:
            return url.geturl().rstrip("/")
    except ValueError:
        pass
    raise TidewaterError(ErrorCode.BAD_REQUEST, f'"{text}" is not a node\'s URL: write http://host:port')


@contextmanager
def connection_faults(address: str) -> Iterator[None]:
    """Gives what goes wrong on the wire a code, which decides whether it is retried."""
    try:
        yield
    except aiohttp.ClientConnectorCertificateError as untrusted:
        message = f"the certificate of {address} is not trusted: {untrusted.certificate_error}"
        raise TidewaterError(ErrorCode.UNAUTHENTICATED, message) from untrusted
    except (aiohttp.ClientError, OSError) as broken:
        raise TidewaterError(ErrorCode.UNAVAILABLE, f"the connection to {address} failed: {broken}") from broken


def _probing_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """One lost reset would strand a request until its timeout. A probe draws another."""
    opened = socket.socket(*address[:3])
    opened.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in ("TCP_KEEPIDLE", "TCP_KEEPINTVL"):
        if hasattr(socket, option):
            opened.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), _PROBE_AFTER_SECONDS)
    return opened


class HttpTransport:
    def __init__(self, token: str | None, ca_file: str | None) -> None:
        headers = {"Content-Type": "application/json", "Tidewater-Routing": "direct"}
        if token:
            headers["Authorization"] = f"Bearer {token}"
        # A request must never queue for a connection, because the one ahead of it may be a long poll.
        tls = ssl.create_default_context(cafile=ca_file) if ca_file else True
        connector = aiohttp.TCPConnector(limit=0, ssl=tls, socket_factory=_probing_socket)
        self._session = aiohttp.ClientSession(
            connector=connector, headers=headers, timeout=aiohttp.ClientTimeout(), read_bufsize=READ_BYTES
        )

    async def send(self, address: str, calls: list[Message]) -> list[Message]:
        response = await self.post(address, "/v1/calls", b"".join(_envelope(calls)))
        async with response:
            with connection_faults(address):
                body = await response.read()
        try:
            return [_with_rows(dict(reply)) for reply in json.loads(body)["replies"]]
        except (KeyError, TypeError, ValueError):
            raise TidewaterError(ErrorCode.UNAVAILABLE, f"{address} sent a response that is not Tidewater's") from None

    async def post(self, address: str, path: str, body: bytes) -> aiohttp.ClientResponse:
        """Returns a successful response as soon as it begins. The caller closes it."""
        with connection_faults(address):
            response = await self._session.post(address + path, data=io.BytesIO(body), allow_redirects=False)
            if response.status == 200:
                return response
            async with response:
                raise _refusal(address, response, await response.read())

    async def close(self) -> None:
        await self._session.close()


def _with_rows(reply: Message) -> Message:
    return reply | {"rows": base64.b64decode(reply["rows"])} if "rows" in reply else reply


def _envelope(calls: list[Message]) -> Iterator[bytes]:
    """Rows go around the JSON encoder, which would take three times as long over them as Base64 does."""
    yield b'{"calls":['
    for index, call in enumerate(calls):
        fields = json.dumps({key: value for key, value in call.items() if key != "rows"}).encode()
        yield (b"," if index else b"") + fields.removesuffix(b"}")
        if "rows" in call:
            yield from (b',"rows":"', base64.b64encode(call["rows"]), b'"')
        yield b"}"
    yield b"]}"


def _refusal(address: str, response: aiohttp.ClientResponse, body: bytes) -> TidewaterError:
    """A node explains a refusal in the body. Anything else comes from a proxy, or from some other server."""
    with suppress(KeyError, TypeError, ValueError):
        reply = json.loads(body)
        if reply["result"] == "error":
            return TidewaterError.from_reply(reply)
    usual = ErrorCode.UNAVAILABLE if response.status >= 500 else ErrorCode.BAD_REQUEST
    message = f"{address} answered HTTP {response.status} {response.reason}, not as a Tidewater node"
    return TidewaterError(_CODE_OF_STATUS.get(response.status, usual), message)
