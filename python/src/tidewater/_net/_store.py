"""A client's way to the store, by signed URLs alone. It sends no token, and has no keys."""

import asyncio
import os
import ssl
import time
from collections.abc import Iterable
from typing import Literal, TypeAlias, cast, get_args

import aiohttp
from yarl import URL

from .._errors import ErrorCode, TidewaterError
from ._http import READ_BYTES
from ._timing import together

FileSource: TypeAlias = Literal["store", "node", "off"]

_CONNECT_TIMEOUT = 3.0
_LONGEST_SILENCE = 10.0
_LEFT_ALONE = 1800.0
_REQUESTS_AT_ONCE = 16


def parse_source(text: str) -> FileSource:
    if text.lower() not in get_args(FileSource):
        raise TidewaterError(ErrorCode.BAD_REQUEST, f'files must be store, node or off, not "{text}"')
    return cast(FileSource, text.lower())


class Unfetched(Exception):
    """It names no URL, since that would let anyone read the file."""


class Store:
    """Its coroutines run on the session's loop."""

    def __init__(self, chosen: FileSource, ca_file: str | None) -> None:
        self._chosen = chosen
        self._ca_file = ca_file
        self._try_again = float("-inf")
        self._turns = asyncio.Semaphore(_REQUESTS_AT_ONCE)
        self._http: aiohttp.ClientSession | None = None
        self._tls: ssl.SSLContext | None = None

    @property
    def source(self) -> FileSource:
        """Where a scan that begins now gets its files."""
        return "node" if self._chosen == "store" and time.monotonic() < self._try_again else self._chosen

    def leave_alone(self) -> None:
        self._try_again = time.monotonic() + _LEFT_ALONE

    async def fill(self, url: str, ranges: Iterable[tuple[int, memoryview]]) -> None:
        """Fills each buffer with the object's bytes from its offset on."""
        try:
            await together(self._read(URL(url, encoded=True), offset, into) for offset, into in ranges)
        except (aiohttp.ClientError, OSError, ValueError) as failure:
            raise Unfetched(type(failure).__name__) from None

    async def _read(self, url: URL, offset: int, into: memoryview) -> None:
        if self._http is None:
            timeout = aiohttp.ClientTimeout(connect=_CONNECT_TIMEOUT, sock_read=_LONGEST_SILENCE)
            self._http = aiohttp.ClientSession(timeout=timeout, read_bufsize=READ_BYTES, auto_decompress=False)
        span = f"{offset}-{offset + len(into) - 1}"
        headers = {"Range": f"bytes={span}", "Accept-Encoding": "identity"}
        tls = self._trust() if url.scheme == "https" else True
        async with self._turns, self._http.get(url, headers=headers, ssl=tls, allow_redirects=False) as response:
            if response.status != 206 or not response.headers.get("Content-Range", "").startswith(f"bytes {span}/"):
                raise Unfetched(f"the store answered {response.status}, and not with the range")
            at = 0
            async for chunk, _ in response.content.iter_chunks():
                into[at : at + len(chunk)] = chunk
                at += len(chunk)
            if at < len(into):
                raise Unfetched("the store's answer was cut short")

    def _trust(self) -> ssl.SSLContext:
        """A cluster's own authority may have certified its store too, and a public one usually has."""
        if self._tls is None:
            tls = ssl.create_default_context()
            for file in filter(None, [self._ca_file, os.environ.get("AWS_CA_BUNDLE")]):
                tls.load_verify_locations(file)
            self._tls = tls
        return self._tls

    async def close(self) -> None:
        if self._http is not None:
            await self._http.close()
