"""Opens the WebSockets that carry calls, and the requests that carry scans."""

import asyncio
import io
import json
import re
import socket
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from urllib.parse import urlsplit

import aiohttp

from .._errors import ErrorCode, TidewaterError
from ._token import Token

READ_BYTES = 1 << 20

_CODE_OF_STATUS = {
    401: ErrorCode.UNAUTHENTICATED,
    403: ErrorCode.FORBIDDEN,
    408: ErrorCode.UNAVAILABLE,
    413: ErrorCode.LIMIT_EXCEEDED,
    429: ErrorCode.BUSY,
}
_PROBE_AFTER_SECONDS = 3
_ACCEPTED_WITHIN_SECONDS = 4

# The newest version that this client speaks. A node of 0.4 ignores it, and speaks version 1.
_PROTOCOL = {"Tidewater-Protocol": "2"}

# The sockets of the dial that this task is making. aiohttp tells nothing between a connection and its handshake.
_DIALLED: ContextVar[list[socket.socket]] = ContextVar("dialled")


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
    _DIALLED.get([]).append(opened)
    return opened


def _tell_if_connected(sockets: list[socket.socket], accepted: Callable[[], None]) -> None:
    for each in sockets:
        with suppress(OSError):
            each.getpeername()
            accepted()


class WebSocket:
    def __init__(self, address: str, opened: aiohttp.ClientWebSocketResponse) -> None:
        self._address = address
        self._opened = opened

    async def send(self, message: bytes) -> None:
        with connection_faults(self._address):
            await self._opened.send_bytes(message)

    async def receive(self) -> bytes:
        with connection_faults(self._address):
            message = await self._opened.receive()
            if message.type is not aiohttp.WSMsgType.BINARY:
                raise ConnectionResetError(self._opened.exception() or "it was closed")
            return bytes(message.data)

    async def abort(self) -> None:
        """A polite close would first send whatever is queued, however slowly."""
        with suppress(OSError):
            if (raw := self._opened.get_extra_info("socket")) is not None:
                raw.shutdown(socket.SHUT_RDWR)
        await self._opened.close()


def parse_zone(zone: str | None) -> str | None:
    if zone and not re.fullmatch(r"[A-Za-z0-9._-]{1,63}", zone):
        spelling = "up to 63 letters, digits, dots, dashes and underscores, such as us-east-1a"
        raise TidewaterError(ErrorCode.BAD_REQUEST, f'"{zone}" is no zone: write {spelling}')
    return zone or None


class Http:
    def __init__(self, token: Token, ca_file: str | None, zone: str | None = None) -> None:
        self.headers_for: Callable[[str], dict[str, str]] = lambda _: {}
        self._token = token
        headers = {"Content-Type": "application/json"} | ({"Tidewater-Zone": zone} if zone else {})
        # A request must never queue for a connection, because those ahead of it may stay open for good.
        tls = ssl.create_default_context(cafile=ca_file) if ca_file else True
        connector = aiohttp.TCPConnector(limit=0, ssl=tls, socket_factory=_probing_socket)
        self._session = aiohttp.ClientSession(
            connector=connector, headers=headers, timeout=aiohttp.ClientTimeout(), read_bufsize=READ_BYTES
        )

    async def dial(self, address: str, accepted: Callable[[], None] = lambda: None) -> WebSocket:
        sockets: list[socket.socket] = []
        _DIALLED.set(sockets)
        look = asyncio.get_running_loop().call_later(_ACCEPTED_WITHIN_SECONDS, _tell_if_connected, sockets, accepted)
        try:
            return await self._upgrade(address)
        finally:
            look.cancel()

    async def _upgrade(self, address: str) -> WebSocket:
        url = f"{address}/v1/connect?encoding=json"
        with connection_faults(address):
            try:
                headers = _PROTOCOL | self._token.headers()
                return WebSocket(address, await self._session.ws_connect(url, headers=headers, max_msg_size=0))
            except aiohttp.WSServerHandshakeError as refused:
                if refused.status not in (401, 403):
                    raise _refusal(address, refused.status, b"") from None
            # The library drops the body of a refused upgrade, which says what is wrong with the token.
            async with self._session.get(url, headers=self._token.headers(), allow_redirects=False) as response:
                if response.status == 400:
                    raise TidewaterError(ErrorCode.UNAVAILABLE, f"{address} has only just learnt of the token")
                raise _refusal(address, response.status, await response.read())

    async def post(self, address: str, path: str, body: bytes) -> aiohttp.ClientResponse:
        """Returns a successful response as soon as it begins. The caller closes it."""
        headers = self.headers_for(address) | self._token.headers()
        with connection_faults(address):
            response = await self._session.post(
                address + path, data=io.BytesIO(body), headers=headers, allow_redirects=False
            )
            if response.status == 200:
                return response
            async with response:
                raise _refusal(address, response.status, await response.read())

    async def close(self) -> None:
        await self._session.close()


def _refusal(address: str, status: int, body: bytes) -> TidewaterError:
    """A node explains a refusal in the body. Anything else comes from a proxy, or from some other server."""
    with suppress(KeyError, TypeError, ValueError):
        reply = json.loads(body)
        if reply["result"] == "error":
            return TidewaterError.from_reply(reply)
    usual = ErrorCode.UNAVAILABLE if status >= 500 else ErrorCode.BAD_REQUEST
    message = f"{address} answered HTTP {status}, not as a Tidewater node of this version"
    return TidewaterError(_CODE_OF_STATUS.get(status, usual), message)
