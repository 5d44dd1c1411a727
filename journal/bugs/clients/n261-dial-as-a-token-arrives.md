# N261: A Python client got `bad_request` if its token arrived while it dialled

**Found by** the new test of [N110](../server/n110-removed-token-keeps-its-requests.md), which failed once with "this route is for a WebSocket's upgrade".

**Cause.** The HTTP library drops the body of a refused upgrade, so the client asks again with a plain request to learn the reason. If the node had reloaded its tokens in between, that request was admitted, and then refused for being plain.

**Fix.** That answer now counts as `unavailable`, so the client dials again. It costs nothing.

**Test.** `test_new_token.py`, seen failing first.
