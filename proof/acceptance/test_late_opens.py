"""An open over HTTP that lay in a paused node's socket, and whose sender has given up, fences nobody."""

import json
import signal
import time
from contextlib import closing
from http.client import HTTPConnection

from frail import FrailCluster, StoreRequest
from repairs import TABLE, Writer, create, signal_nodes

# Far longer than a woken node needs to see that a connection is closed.
SLOW_WRITE_S = 1


def slow_log(request: StoreRequest) -> None:
    if request.method == "PUT" and "/log/" in request.path:
        time.sleep(SLOW_WRITE_S)


def test_by_either_route_and_through_either_node(frail: FrailCluster) -> None:
    frail.start_nodes("--failure-timeout=30s")
    create(frail)
    live = Writer(frail)
    table_id = frail.call({"op": "describe_table", "table": TABLE})["definition"]["id"]
    call = {"op": "open_stream", "table": TABLE, "table_id": table_id, "tablet": 0, "stream": "job", "epoch": 0}
    frail.proxy.mischief = slow_log

    signal_nodes(frail, signal.SIGSTOP)
    for url in frail.urls:
        calls = json.dumps({"calls": [{**call, "writer": url}]})
        for path, body in [(f"/v1/tables/{TABLE}/streams/job/open", ""), ("/v1/calls", calls)]:
            with closing(HTTPConnection(url.removeprefix("http://"))) as connection:
                connection.request("POST", path, body, {"Content-Type": "application/json"})
    signal_nodes(frail, signal.SIGCONT)

    # Each append takes two log writes in a row, so together they outlast the opens.
    for note in "abcd":
        live.append(note)
