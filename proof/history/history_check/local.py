"""Runs the history check against a cluster on this machine, while killing, freezing, stopping and wiping its nodes."""

import argparse
import importlib.util
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import closing, nullcontext
from dataclasses import replace
from pathlib import Path

from history_check.cli import add_load_options, load_in
from history_check.clouds import Cloud
from history_check.cluster import Cluster, Shape
from history_check.crowding import recording_crowds
from history_check.faults import AFTER_A_CALM, ONLY_BY_NAME, QUICK, Faults
from history_check.judge.report import report
from history_check.load.client import Client
from history_check.load.wire import Wire
from history_check.load.workload import OwnStore, Terms, Workload
from history_check.record import Recorder, read_record
from history_check.vault import LocalVault

CHECKOUT = Path(__file__).resolve().parents[3]
SETTLE_SECONDS = 120
QUICK_CLEAN_UP = ["pack-interval=1s", "pack-retention=2s", "merge-age=4s", "sweep-interval=1s"]
QUICK_HISTORY_SECONDS = 20


def main() -> int:
    options = _options()
    folder = Path(tempfile.mkdtemp(prefix="tidewater-history-"))
    record = folder / "history.jsonl.gz"
    quick = not options.default_settings
    settings = [*QUICK_CLEAN_UP, f"retention={options.retention}s"] if quick else []
    history_seconds = QUICK_HISTORY_SECONDS if quick else 7 * 3600
    old_build = options.upgrade_from or options.roll_from
    if old_build:
        sys.path.insert(0, str(old_build / "python" / "src"))
    from_first_release = bool(options.upgrade_from) and _is_first_release(options.upgrade_from)
    if from_first_release:
        history_seconds = 0  # release 0.1 has no such setting, and expires snapshots by their number
    else:
        settings.append(f"history={history_seconds}s")
        settings += ["merges-per-version=6"] if quick else []  # so that look-ups meet merges without a version
    if quick and not options.upgrade_from:
        settings.append("rewrite-wait=1s")  # or a schema change would take half of --most-wait
    if quick and not options.flood:
        settings.append("workers=3")  # so that checkpoints queue
    shape = Shape(
        options.nodes,
        options.buckets,
        options.tls,
        options.blob_profile,
        options.heap,
        settings + options.set,
        Cloud(options.cloud),
    )
    cluster = Cluster(
        folder, shape, options.build, old_build or options.build, bool(options.roll_from), from_first_release
    )
    os.environ.update(cluster.variables("client"))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with cluster.running(), closing(Recorder(record)) as recorder:
        client = Client(Wire(cluster.urls, cluster.token, cluster.ca_file), recorder)
        client.leisure = options.leisure
        stages = options.nodes + 2 if options.roll_from else 2
        upgrade_after = options.seconds / stages if old_build else None
        faults = Faults(client, cluster, options.longest_freeze, upgrade_after, options.every_fault, options.fault)
        if not faults.await_service(SETTLE_SECONDS):
            raise SystemExit(f"error: the cluster did not start: see its logs in {folder}")
        print(f"The cluster is at {','.join(cluster.urls)}, its store at {cluster.endpoint}.", file=sys.stderr)
        can_empty = quick and not options.skip_deletion and importlib.util.find_spec("pyiceberg")
        store = (
            OwnStore(f"{cluster.store},{cluster.added_bucket}", options.retention, cluster.late_writes)
            if can_empty
            else None
        )
        terms = Terms(0.1, 0.1, history_seconds, options.most_wait, from_first_release, options.busy_machine)
        load = replace(
            load_in(options, merges_soon=quick),
            until_stopped=bool(options.every_fault or options.roll_from),
            batch_jobs=not options.upgrade_from,
            prunes=not options.upgrade_from,
            keys=not (options.upgrade_from or options.roll_from),
            several_outputs=not (options.upgrade_from or options.roll_from),
            vault=LocalVault(cluster) if options.backups else None,
        )
        try:
            with recording_crowds(recorder) if options.busy_machine else nullcontext():
                Workload(client, load, store).run(SETTLE_SECONDS, terms, faults.start)
        finally:
            faults.stop()
    # A reader's process can wait for ever as it exits, once its store is gone.
    for child in multiprocessing.active_children():
        child.kill()
    passed = report(read_record(record))
    if passed and not options.keep:
        shutil.rmtree(folder)
    else:
        print(f"The record, logs and bucket are in {folder}")
    return 0 if passed else 1


def _is_first_release(build: Path) -> bool:
    return b"--history" not in subprocess.check_output([build / "tidewater", "node", "--help"])


def _part(text: str) -> slice:
    part, parts = map(int, text.split("/"))
    if not 1 <= part <= parts:
        raise ValueError(text)
    return slice(part - 1, None, parts)


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="proof/history/check-local", description=__doc__)
    add_load_options(parser)
    parser.add_argument(
        "--every-fault",
        nargs="?",
        const="1/1",
        type=_part,
        metavar="PART/PARTS",
        help="the load lasts until it has met each kind of fault, or each in one part of the list",
    )
    parser.add_argument(
        "--fault",
        action="append",
        default=[],
        choices=sorted({*QUICK, *AFTER_A_CALM, *ONLY_BY_NAME}),
        help="only these, in turn",
    )
    parser.add_argument("--backups", action="store_true", help="also back up and restore, again and again")
    parser.add_argument("--busy-machine", action="store_true", help="time with no core to spare is no part of a wait")
    parser.add_argument("--nodes", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--heap", default="2g", help="each process's largest (2g)")
    parser.add_argument(
        "--tls", action="store_true", help="tokens, and TLS to the nodes, between them and to the store"
    )
    parser.add_argument("--buckets", type=int, default=1, help="default: %(default)s")
    parser.add_argument(
        "--cloud", choices=["s3", "azure", "google"], default="s3", help="azure runs on Azurite, with fewer faults"
    )
    parser.add_argument("--leisure", type=float, default=1, metavar="N", help="clients pause N times as long")
    parser.add_argument("--blob-profile", default="none", help="none, s3, s3-strict or s3-bad")
    parser.add_argument("--build", type=Path, default=CHECKOUT, help="another checkout, or an unpacked tarball")
    older = parser.add_mutually_exclusive_group()
    older.add_argument(
        "--roll-from",
        type=Path,
        metavar="CHECKOUT",
        help="its nodes are replaced one by one, and its Python client runs throughout",
    )
    older.add_argument(
        "--upgrade-from",
        type=Path,
        metavar="CHECKOUT",
        help="its nodes run until halfway, its Python client throughout",
    )
    parser.add_argument("--longest-freeze", type=float, default=15, metavar="SECONDS", help="default: %(default)s")
    parser.add_argument("--retention", type=int, default=8, metavar="SECONDS", help="default: %(default)s")
    parser.add_argument("--default-settings", action="store_true", help="keep the usual waiting periods and workers")
    parser.add_argument("--skip-deletion", action="store_true", help="do not wait for an empty bucket at the end")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for every node")
    parser.add_argument("--keep", action="store_true", help="keep the record, logs and bucket even if the run passes")
    options = parser.parse_args()
    if options.cloud != "s3" and (options.tls or options.erasure or options.break_tables):
        parser.error("--tls, --erasure and --break-tables need --cloud s3")
    return options
