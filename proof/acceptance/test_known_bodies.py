"""Open bugs in reading large requests."""

import urllib.request
from contextlib import suppress

import pytest

from frail import FrailCluster
from harness import PATIENCE_S, answers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Base64 in JSON is held as text before it is decoded")
def test_a_small_node_outlives_a_json_call_full_of_rows(frail: FrailCluster):
    frail.heap_mib = 256
    frail.start_nodes()
    body = b'{"calls": [{"rows": "%b", "op": "append"}]}' % (b"A" * (63 << 20))

    with suppress(OSError):
        urllib.request.urlopen(f"{frail.urls[0]}/v1/calls", body, PATIENCE_S).close()

    assert answers(f"{frail.urls[0]}/readyz")
