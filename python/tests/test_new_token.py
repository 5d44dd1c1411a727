"""A token that a node learns of while a client dials."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tidewater import ErrorCode, TidewaterError
from tidewater._net._http import Http
from tidewater._net._token import Token


def test_a_dial_is_to_be_tried_again_if_its_refusal_has_ended() -> None:
    replies = [(401, "unauthenticated"), (400, "bad_request")]

    async def answer(_: web.BaseRequest) -> web.Response:
        status, code = replies.pop(0)
        return web.json_response({"result": "error", "code": code, "message": "no"}, status=status)

    async def dial() -> None:
        async with RawTestServer(answer, host="127.0.0.1") as node:
            http = Http(Token("a-new-token"), None)
            try:
                await http.dial(f"http://127.0.0.1:{node.port}")
            finally:
                await http.close()

    with pytest.raises(TidewaterError) as raised:
        asyncio.run(dial())

    assert raised.value.code is ErrorCode.UNAVAILABLE
