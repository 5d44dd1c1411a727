"""The rows since a position, from each interface, and what a restore does to positions."""

import json
import re
import urllib.request
import uuid

import pyarrow as pa
import pytest
import tidewater

from frail import FrailCluster
from harness import ROOT, wait_until
from repairs import post, shards_of, stop_nodes
from test_backup import NEW, VAULT, connect, serve

CLICKS = "web.clicks"
IDS = pa.schema({"id": pa.int64()})


def produce(tw: tidewater.Client, end: int) -> tidewater.Receipt:
    """Sends the ids below `end` that the table lacks."""
    with tw.stream(CLICKS, "producer") as stream:
        stream.append([{"id": n} for n in range(stream.next_offset, end)])
    return tw.checkpoint(CLICKS)


def ids(scan: tidewater.Scan) -> list[int]:
    return sorted(scan.to_arrow()["id"].to_pylist())


def assert_refused(scan: tidewater.Scan, why: str) -> None:
    with pytest.raises(tidewater.TidewaterError, match=why) as refusal:
        scan.to_arrow()
    assert refusal.value.code == "bad_position"


def test_every_interface_gives_the_rows_since_a_position(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as tw:
        tw.create_table(CLICKS, IDS)
        receipts = [tw.checkpoint(CLICKS), *(produce(tw, end) for end in range(10, 180, 10))]
        frail.run("shard", "split", shards_of(frail, CLICKS)[0], "--yes")
        tw.add_column(CLICKS, "url", pa.string())
        wait_until(
            lambda: not re.search("-f5[1357]-", tw.checkpoint(CLICKS).metadata_location), "every file to be rewritten"
        )
        last = produce(tw, 200)

        for n, earlier in enumerate(receipts):
            assert ids(last.scan(since=earlier.position)) == list(range(10 * n, 200))
        position = receipts[3].position
        assert last.scan(since=None).count() == 200
        assert last.scan(since=position).count() == 170
        assert ids(tw.scan(last.pinned_name, where="id < 32", since=position)) == [30, 31]
        assert ids(receipts[5].scan(since=position)) == list(range(30, 50))
        nothing = last.scan(since=last.position).to_arrow()
        assert (nothing.num_rows, nothing.column_names) == (0, ["id", "url"])

        def over_http(query: str) -> tuple[str, list[int]]:
            url = f"{frail.urls[0]}/v1/tables/{answer['pinned_name']}/scan?{query}"
            with urllib.request.urlopen(url, json.dumps({"since": position, "format": "arrow"}).encode()) as response:
                return response.headers["Tidewater-Resume"], pa.ipc.open_stream(response).read_all()["id"].to_pylist()

        answer = post(frail, f"{CLICKS}/checkpoint")
        assert answer["position"] == last.position
        token, whole = over_http("resume=start")
        assert sorted(whole) == list(range(30, 200))
        assert over_http(f"resume={token}&skip=45")[1] == whole[45:]
        assert "needs a receipt" in post(frail, f"{CLICKS}/scan", b'{"since": "start"}')["message"]

        line = frail.json("checkpoint", CLICKS)
        assert line["position"] == last.position
        with tw.stream(CLICKS, "producer") as stream:
            stream.append([{"id": 200}])
        assert frail.count(line["pinned_name"], "--since", "start") == 200
        printed = frail.run("scan", CLICKS, "--since", last.position, "--columns", "id", "--format", "jsonl")
        assert json.loads(printed.stdout) == {"id": 200}
        assert re.findall("position: (.*)", printed.stderr.decode()) == [tw.checkpoint(CLICKS).position]
        assert b"position: " not in frail.run("scan", CLICKS, "--since", "start", "--limit", "1").stderr

        assert_refused(receipts[2].scan(since=position), "later than this receipt")

        # Each interface also tells what a checkpoint took, if it had rows to merge.
        assert last.work is not None and last.work.files == 1 and last.work.bytes > 0
        assert line["work"] is None and "work" not in answer
        with tw.stream(CLICKS, "producer") as stream:
            stream.append([{"id": 201}])
        assert post(frail, f"{CLICKS}/checkpoint")["work"]["files"] == 1
        with tw.stream(CLICKS, "producer") as stream:
            stream.append([{"id": 202}])
        assert re.search(rb"queued for \d+ ms, .* ms: 1 file, ", frail.run("checkpoint", CLICKS).stdout)
        assert_refused(last.scan(since=""), "must be a receipt's position")
        tw.drop_table(CLICKS)
        tw.create_table(CLICKS, IDS)
        assert_refused(produce(tw, 10).scan(since=receipts[0].position), "another table")


def copy_new_clicks(tw: tidewater.Client, output: str) -> None:
    with tw.transaction(output, "sessionize") as out:
        receipt = tw.checkpoint(CLICKS)
        out.append(receipt.scan(since=out.cursor).to_polars())
        out.commit(cursor=receipt.position)


def test_a_restore_names_the_jobs_that_are_ahead_and_the_manual_recovers_them(frail: FrailCluster) -> None:
    frail.start_nodes()
    level, rebuilt, kept = outputs = "web.level", "web.rebuilt", "web.visits"
    with connect(frail) as tw:
        for table in (CLICKS, *outputs, "web.empty"):
            tw.create_table(table, IDS)
        empty = tw.checkpoint("web.empty").position
        saved = produce(tw, 10).position
        copy_new_clicks(tw, level)

        # The outputs are as a backup finds them if it copies them one commit after their input.
        undone = "2-" + saved.removeprefix("1-")
        for table in (rebuilt, kept):
            with tw.transaction(table, "sessionize") as out:
                out.append([{"id": n} for n in range(20)])
                out.commit(cursor=undone)
        for name, cursor in {"two inputs": json.dumps([empty, undone]), "no position": str(uuid.UUID(int=1))}.items():
            with tw.stream(level, name) as stream:
                stream.append([], cursor=cursor)
        frail.run("backup", "--to", VAULT)
        assert produce(tw, 20).position == undone
    stop_nodes(frail)

    ahead = frail.json("restore", "--from", VAULT, "--store", NEW)["cursors_ahead"]
    assert [(each["table"], each["kind"], each["name"]) for each in ahead] == [
        (level, "stream", "two inputs"),
        (rebuilt, "transaction", "sessionize"),
        (kept, "transaction", "sessionize"),
    ]
    said = frail.run("restore", "--from", VAULT, "--store", NEW).stdout.decode()
    assert said.count(f"is at {undone} of {CLICKS}, which is restored up to {saved}") == 3
    serve(frail, NEW)

    with connect(frail) as tw:
        assert tw.checkpoint("web.empty").scan(since=empty).count() == 0
        for end in (10, 15, 25, 30):
            receipt = produce(tw, end)
            assert ids(receipt.scan(since=saved)) == list(range(10, end))
            assert_refused(receipt.scan(since=undone), "has undone it")

        tw.drop_table(rebuilt)
        tw.create_table(rebuilt, IDS)
        section = (ROOT / "docs/batch-jobs.md").read_text().partition("## After a restore")[2]
        recovery = re.findall("(?s)```python\n(.*?)```", section)[0]
        names = {"tidewater": tw, "transform": lambda rows: rows, "restored": ahead[2]["input_position"]}
        for _ in range(2):
            exec(recovery, names)  # noqa: S102 - the manual's own code

        produce(tw, 40)
        for table in outputs:
            copy_new_clicks(tw, table)
            assert ids(tw.scan(table)) == list(range(40))
