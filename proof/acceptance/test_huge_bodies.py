"""A body that is far larger than anything that its route could use is refused, and a small node lives on."""

import json
import urllib.error
import urllib.request

from frail import FrailCluster
from harness import PATIENCE_S

MIB = 1 << 20


def send(url: str, body: str, method: str = "POST") -> str:
    request = urllib.request.Request(url, body.encode(), method=method)
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as answer:
            return str(answer.read().decode())
    except urllib.error.HTTPError as refusal:
        return refusal.read().decode()


def test_huge_texts_and_lists_are_refused(frail: FrailCluster) -> None:
    frail.heap_mib = 256
    frail.start_nodes()
    frail.run("table", "create", "hard.small", "--columns", "id long")
    tables, calls = f"{frail.urls[0]}/v1/tables", f"{frail.urls[0]}/v1/calls"
    empty_fields = '{"type": "struct", "fields": [' + ",".join(["{}"] * 990_000) + "]}"
    create = '{"calls": [{"op": "create_table", "table": "hard.huge", "table_id": "a", "tablets": 1, "schema": %s}]}'

    for mebibytes in (63, 17):
        text = json.dumps("c long, " * (mebibytes * MIB // 8))
        for url, method, body in [
            (tables, "POST", '{"table": "hard.huge", "columns": %s}'),
            (tables, "POST", '{"rows": %s}'),
            (f"{tables}/hard.small", "PATCH", '{"add_column": "more", "type": %s}'),
            (f"{tables}/hard.small/scan", "POST", '{"where": %s}'),
            (f"{tables}/hard.small/checkpoint", "POST", '{"table": %s}'),
            (calls, "POST", create),
        ]:
            assert "limit_exceeded" in send(url, body % text, method), (url, mebibytes)
    assert "bad_request" in send(tables, '{"table": "hard.huge", "schema": ' + empty_fields + "}")
    assert "bad_request" in send(calls, create % empty_fields)
    assert frail.nodes_are_alive()


def test_a_json_call_full_of_rows_is_refused(frail: FrailCluster) -> None:
    frail.heap_mib = 256
    frail.start_nodes()
    frail.run("table", "create", "hard.small", "--columns", "id long")
    append = frail.first_append("hard.small", "native", bytes(47 * MIB))

    assert frail.call_owner([append])[0]["code"] == "limit_exceeded"
    # Whatever comes before "op" is kept until the kind of call is known.
    assert frail.call({"rows": append["rows"], "op": "append"})["code"] == "bad_request"
    assert frail.nodes_are_alive()


def test_a_small_node_stores_or_refuses_rows_that_decode_to_much_of_its_heap(frail: FrailCluster) -> None:
    frail.heap_mib = 256
    frail.urls = frail.urls[:1]
    frail.start_nodes()
    frail.run("table", "create", "hard.long", "--columns", "a long, b long, c long")
    table = f"{frail.urls[0]}/v1/tables/hard.long"
    line, too_many, enough = '{"a":1}\n', 4_600_000, 1_500_000

    def append(rows: int) -> str:
        return json.dumps(frail.call_owner([frail.first_append("hard.long", "jsonl", line.encode() * rows)]))

    for store in (append, lambda rows: send(f"{table}/rows", line * rows)):
        assert "limit_exceeded" in store(too_many)
        assert str(enough) in store(enough)

    assert "metadata_location" in send(f"{table}/checkpoint", "")
    assert json.loads(send(f"{table}/stats", "", "GET"))["rows"] == 2 * enough


def test_the_longest_list_of_columns_is_taken(frail: FrailCluster) -> None:
    frail.start_nodes()
    columns = ", ".join(f"{f'c{n}':_<255} timestamptz not null" for n in range(10_000))

    answer = send(f"{frail.urls[0]}/v1/tables", json.dumps({"table": "hard.wide", "columns": columns}))

    assert len(json.loads(answer)["definition"]["schemas"][0]["fields"]) == 10_000
