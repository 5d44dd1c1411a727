"""Puts a Tidewater cluster under load, records what its clients see, and checks the record against the promises."""

import argparse
import os
import signal
import sys
from contextlib import closing
from pathlib import Path

from history_check.judge.report import report
from history_check.load.client import ROUTES, Client
from history_check.load.wire import Wire
from history_check.load.workload import Load, OwnStore, Terms, Workload
from history_check.record import Recorder, read_record


def add_load_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seconds", type=float, default=60, help="length of the load (60)")
    parser.add_argument("--splits", type=int, default=4, help="shards to split, which cannot be undone (4)")
    parser.add_argument("--ballast", action="store_true", help="also write a few megabytes a second")
    parser.add_argument("--flood", type=int, default=0, metavar="N", help="also write N times 14,000 rows a second")
    parser.add_argument("--break-tables", action="store_true", help="each flood ruins a table of its own in the store")
    parser.add_argument("--erasure", action="store_true", help="wait for removed rows to leave the store's data files")
    parser.add_argument("--most-wait", type=float, metavar="SECONDS", help="how long work may wait with no fault on")


def load_in(options: argparse.Namespace, merges_soon: bool) -> Load:
    return Load(
        options.seconds,
        options.splits,
        options.ballast,
        options.flood,
        options.break_tables,
        merges_soon,
        options.erasure,
    )


def main() -> int:
    parser = argparse.ArgumentParser(prog="proof/history/check", description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--url", help="every node's advertised URL, separated by commas")
    source.add_argument("--again", type=Path, metavar="RECORD", help="check a saved record, without a cluster")
    parser.add_argument("--token-file", type=Path, help="holds an admin token; or set TIDEWATER_TOKEN")
    parser.add_argument("--ca-file", help="PEM certificates to trust for https")
    parser.add_argument("--record", type=Path, default=Path("history.jsonl.gz"), help="default: %(default)s")
    add_load_options(parser)
    parser.add_argument(
        "--faults", type=Path, help="read at the end: a line for each, as BEGAN ENDED NAME in Unix time"
    )
    parser.add_argument("--settle", type=float, default=120, help="seconds that work may take after the load (120)")
    parser.add_argument("--merges-soon", action="store_true", help="merge-age is well below --settle, so wait for it")
    parser.add_argument(
        "--clock-error", type=float, default=0.1, help="most seconds between this clock and the store's (0.1)"
    )
    parser.add_argument(
        "--snapshot-time-error", type=float, default=0.1, help="give 5 if nodes' clocks are wrong (0.1)"
    )
    parser.add_argument("--history", type=float, default=7 * 3600, help="the nodes' setting, in seconds (7 hours)")
    parser.add_argument("--store", help="s3://BUCKET/PREFIX of a cluster with no other tables: it must end up empty")
    parser.add_argument("--retention", type=float, default=3600, help="with --store, the nodes' in seconds (3600)")
    options = parser.parse_args()

    try:
        if not options.again:
            _record(options)
        events = read_record(options.again or options.record)
    except (OSError, EOFError, ValueError) as failure:
        print(f"error: {failure}", file=sys.stderr)
        return 2
    return 0 if report(events) else 1


def _record(options: argparse.Namespace) -> None:
    nodes = [url.strip().rstrip("/") for url in options.url.split(",")]
    if not all(node.startswith(("http://", "https://")) for node in nodes):
        raise ValueError("each --url must start with http:// or https://")
    token = options.token_file.read_text().strip() if options.token_file else os.environ.get("TIDEWATER_TOKEN")
    store = OwnStore(options.store, options.retention) if options.store else None
    wire = Wire(nodes, token, options.ca_file)
    with closing(Recorder(options.record)) as recorder:
        client = Client(wire, recorder)
        replies = (client.attempt(ROUTES, at=node) for node in nodes)
        if not any((reply := each)["result"] == "routes" for each in replies):
            raise ValueError(f"no node serves this client: {reply.get('message')}")
        signal.signal(signal.SIGTERM, lambda *_: client.stopping.set())
        terms = Terms(options.clock_error, options.snapshot_time_error, options.history, options.most_wait)
        Workload(client, load_in(options, options.merges_soon), store).run(options.settle, terms)
        for line in options.faults.read_text().splitlines() if options.faults else []:
            began, ended, name = line.split(maxsplit=2)
            recorder.add_span("fault", float(began), float(ended), {"fault": name})
