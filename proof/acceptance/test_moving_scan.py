"""A scan that the command line has begun outlives a planned stop of its node."""

import os
import signal
import subprocess
from functools import partial
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq

from harness import PATIENCE_S, DevCluster, is_running, wait_until

ROWS = 50_000


def has_ended(pid: int) -> bool:
    return not is_running(pid)


def test_a_scan_carries_on_through_a_rolling_restart(dev: DevCluster, tmp_path: Path) -> None:
    file = tmp_path / "rows.parquet"
    pq.write_table(
        pa.table({"id": range(ROWS), "padding": [Random(id).randbytes(500).hex() for id in range(ROWS)]}), file
    )
    dev.run("table", "create", "big.rows", "--like", file)
    dev.run("append", "big.rows", file)
    dev.run("checkpoint", "big.rows")
    # By signed URLs, the scan would have all that it needs of the node before the first stop.
    dev.env["TIDEWATER_FILES"] = "node"
    one_node = dev.env["TIDEWATER_URL"].split(",")[0]
    scan = dev.spawn("scan", "big.rows", "--format", "csv", "--url", one_node, stdout=subprocess.PIPE)
    assert scan.stdout and scan.stdout.readline() == b"id,padding\n"

    for name, pid in dev.pids().items():
        if name.startswith("node"):
            os.kill(pid, signal.SIGTERM)
            wait_until(partial(has_ended, pid), f"{name} to stop")

    assert sorted(int(line.partition(b",")[0]) for line in scan.stdout) == list(range(ROWS))
    assert scan.wait(PATIENCE_S) == 0
