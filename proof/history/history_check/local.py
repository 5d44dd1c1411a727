"""Runs the history check against `tidewater dev` while killing, freezing, stopping and wiping its processes."""

import argparse
import importlib.util
import os
import shlex
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from history_check.faults import Faults
from history_check.judge.report import report
from history_check.load.client import Client
from history_check.load.wire import Wire
from history_check.load.workload import OwnStore, Terms, Workload
from history_check.record import Recorder, read_record

TIDEWATER = str(Path(__file__).resolve().parents[3] / "tidewater")
SETTLE_SECONDS = 120
QUICK_CLEAN_UP = ["pack-interval=1s", "pack-retention=2s", "merge-age=4s", "sweep-interval=1s"]
FEW_WORKERS = "workers=3"  # so that checkpoints queue, and passes copy pages


def main() -> int:
    parser = argparse.ArgumentParser(prog="proof/history/check-local", description=__doc__)
    parser.add_argument("--seconds", type=float, default=60, help="length of the load (60)")
    parser.add_argument("--nodes", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--splits", type=int, default=4, help="shards to split (4)")
    parser.add_argument("--port", default="0", help="as for tidewater dev; by default, free ports")
    parser.add_argument("--blob-profile", default="none", help="none, s3 or s3-bad")
    parser.add_argument("--longest-freeze", type=float, default=15, metavar="SECONDS", help="default: %(default)s")
    parser.add_argument("--retention", type=int, default=8, metavar="SECONDS", help="default: %(default)s")
    parser.add_argument("--default-settings", action="store_true", help="keep the usual waiting periods and workers")
    parser.add_argument("--ballast", action="store_true", help="also write a few megabytes a second")
    parser.add_argument("--skip-deletion", action="store_true", help="do not wait for an empty bucket at the end")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for every node")
    parser.add_argument("--keep", action="store_true", help="keep the record, logs and bucket even if the run passes")
    options = parser.parse_args()

    folder = Path(tempfile.mkdtemp(prefix="tidewater-history-"))
    record = folder / "history.jsonl.gz"
    history = 7 * 3600 if options.default_settings else 20
    quick = [*QUICK_CLEAN_UP, f"retention={options.retention}s", f"history={history}s"]
    settings = ([] if options.default_settings else [*quick, FEW_WORKERS]) + options.set
    flags = ["--nodes", str(options.nodes), "--port", options.port, "--blob-profile", options.blob_profile]
    flags += [f"--set={each}" for each in settings]
    with _dev_cluster(folder, flags), closing(Recorder(record)) as recorder:
        client = Client(Wire(os.environ["TIDEWATER_URL"].split(","), None, None), recorder)
        faults = Faults(client, folder, options.longest_freeze)
        can_empty = not (options.default_settings or options.skip_deletion) and importlib.util.find_spec("pyiceberg")
        store = OwnStore(os.environ["TIDEWATER_STORE"], options.retention) if can_empty else None
        workload = Workload(client, options.splits, store, options.ballast, not options.default_settings)
        try:
            workload.run(options.seconds, SETTLE_SECONDS, Terms(0.1, history), faults.start)
        finally:
            faults.stop()
    passed = report(read_record(record))
    if passed and not options.keep:
        shutil.rmtree(folder)
    else:
        print(f"The record, logs and bucket are in {folder}")
    return 0 if passed else 1


@contextmanager
def _dev_cluster(folder: Path, flags: list[str]) -> Iterator[None]:
    """Starts the cluster, and puts its variables in this process's environment."""
    command = [TIDEWATER, "dev", "--dir", str(folder), *flags]
    with (folder / "dev.log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as dev:
        try:
            while "ready at" not in (output := (folder / "dev.log").read_text()):
                if dev.poll() is not None:
                    raise SystemExit(f"error: tidewater dev did not start:\n{output}")
                time.sleep(0.1)
            words = shlex.split((folder / "env").read_text())
            os.environ.update(dict(word.split("=", 1) for word in words if "=" in word))
            yield
        finally:
            dev.terminate()
