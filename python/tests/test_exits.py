"""Whatever a script does with threads, forks and exits, its rows are stored or it fails loudly, and it never hangs."""

import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import textwrap
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from uuid import uuid4

import pytest
from conftest import Cluster

import tidewater
from tidewater import Client

PRELUDE = """
import atexit, multiprocessing, os, signal, sys, threading, time
early = []
atexit.register(lambda: [handler() for handler in early])
import tidewater
TABLE = sys.argv[1]

def write(name="job", open=tidewater.stream):
    stream = open(TABLE, str(name))
    for number in range(3):
        acknowledged = stream.append([{"id": str(number)}])
    return stream

def task(name):
    write(name)
"""

# Each script, and how many of its streams must have all three rows.
STORED = {
    "never closed": ("stream = write()", 1),
    "dropped": ("write()", 1),
    "sys.exit": ("write(); sys.exit(0)", 1),
    "os._exit": ("write(); os._exit(0)", 1),
    "os._exit with a status that wraps to 0": ("write(); os._exit(256)", 1),
    "os._exit with a status of NumPy's": ("import numpy; write(); os._exit(numpy.uint8(0))", 1),
    "exec": ("write(); os.execlp('true', 'true')", 1),
    "only the client closed": ("with tidewater.connect() as tw: write(open=tw.stream)", 1),
    "thread outlives main": (
        """
        os.environ["TIDEWATER_URL"] = os.environ["TIDEWATER_URL"].replace("127.0.0.1", "localhost")
        threading.Thread(target=lambda: (threading.main_thread().join(), write())).start()
        """,
        1,
    ),
    "exit handlers": ("write(); early.append(lambda: write('after')); atexit.register(write, 'before')", 3),
    "first used by an exit handler": (
        """
        os.environ["TIDEWATER_URL"] = os.environ["TIDEWATER_URL"].replace("127.0.0.1", "localhost")
        early.append(write)
        """,
        1,
    ),
    "fork inside a block": (
        """
        with write() as stream:
            if not os.fork():
                write("child")
                try:
                    stream.flush()
                except tidewater.TidewaterError:
                    sys.exit(0)
                sys.exit(2)
            assert os.wait()[1] == 0
        """,
        2,
    ),
    "fork and os._exit": ("write()\nif not os.fork(): write('child'); os._exit(0)\nassert os.wait()[1] == 0", 2),
    "forks while threads work": (
        """
        def scan():
            while True:
                tidewater.scan(TABLE).count()
        threading.Thread(target=scan, daemon=True).start()
        for name in range(5):
            if not os.fork():
                write(name)
                os._exit(0)
            assert os.wait()[1] == 0
        """,
        5,
    ),
    **{
        f"{method} process and pool": (
            f"""
            if __name__ == "__main__":
                context = multiprocessing.get_context("{method}")
                context.Process(target=task, args=["alone"]).start()
                with context.Pool(2) as pool:
                    pool.map(task, range(2))
            """,
            3,
        )
        for method in ("fork", "spawn")
    },
    "a callback that waits": (
        """
        stream, told = tidewater.stream(TABLE, "job"), threading.Event()
        def wait_for_more(_):
            try:
                stream.append([{"id": 1}, {"id": 2}]).result()
            except RuntimeError:
                pass
            told.set()
        stream.append([{"id": 0}]).add_done_callback(wait_for_more)
        told.wait()
        """,
        1,
    ),
}

FREEZE = """
stream = tidewater.connect(connect_timeout=2).stream(TABLE, "job")
for pid in sys.argv[2:]:
    os.kill(int(pid), signal.SIGSTOP)
stream.append([{"id": 1}])
"""

# Each script, and what it must say.
LOUD = {
    "fenced and never closed": ("stream = write(); stream.flush(); write(); stream.append([{'id': 9}])", "fenced"),
    "fenced and only the client closed": (
        """
        with tidewater.connect() as tw:
            stream = write(open=tw.stream)
            stream.flush()
            write()
            stream.append([{"id": 9}])
        """,
        "fenced",
    ),
    "from a finalizer": (
        """
        class Late:
            def __del__(self):
                self.stream.append([{"id": 9}])
        late = Late()
        late.stream = write()
        """,
        "stopped its threads",
    ),
    "the cluster is frozen": (FREEZE, "may not be stored"),
    "exec while frozen": (FREEZE + "os.execve(sys.executable, [sys.executable, '-V'], {})", "may not be stored"),
    "interrupted while frozen": (FREEZE + "raise KeyboardInterrupt", "KeyboardInterrupt"),
}


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"exits.t{uuid4().hex}", {"id": "int64"}).name


def run(script: str, directory: Path, *arguments: str, prelude: str = PRELUDE) -> subprocess.CompletedProcess[str]:
    (directory / "job.py").write_text(prelude + textwrap.dedent(script))
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-W", "ignore::DeprecationWarning", str(directory / "job.py"), *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120, check=False)


@pytest.mark.parametrize("name", STORED)
def test_rows_are_stored(tw: Client, table: str, tmp_path: Path, name: str) -> None:
    script, streams = STORED[name]

    done = run(script, tmp_path, table)

    assert (done.returncode, done.stderr) == (0, "")
    assert sorted(tw.scan(table).to_arrow()["id"].to_pylist()) == sorted([0, 1, 2] * streams)


@pytest.mark.parametrize("start", ["threading.Thread(target=work).start()", "atexit.register(work)"])
def test_the_client_is_first_imported_after_the_main_thread_has_ended(
    tw: Client, table: str, tmp_path: Path, start: str
) -> None:
    script = f"""
        import atexit, sys, threading
        def work():
            if threading.current_thread() is not threading.main_thread():
                threading.main_thread().join()
            import tidewater
            stream = tidewater.stream(sys.argv[1], "job")
            for number in range(3):
                stream.append([{{"id": str(number)}}])
        {start}
        """

    done = run(script, tmp_path, table, prelude="")

    assert (done.returncode, done.stderr) == (0, "")
    assert sorted(tw.scan(table).to_arrow()["id"].to_pylist()) == [0, 1, 2]


def ids_of(receipt: tidewater.Receipt) -> list[int]:
    return list(receipt.to_arrow()["id"].to_pylist())


def test_receipts_and_tickets_pass_between_processes_without_the_token(cluster: Cluster, table: str) -> None:
    with tidewater.connect(cluster.urls[0], token="a-secret") as tw:
        with tw.stream(table, "job") as stream:
            stream.append([{"id": 7}])
        ticket = pickle.loads(pickle.dumps(tw.seal(table)))
        receipt = tw.finish(ticket)

    assert b"a-secret" not in pickle.dumps(receipt)
    assert pickle.loads(pickle.dumps(receipt)) == receipt
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as workers:
        assert workers.submit(ids_of, receipt).result() == [7]


@pytest.mark.parametrize("name", LOUD)
def test_lost_rows_fail_the_process(cluster: Cluster, table: str, tmp_path: Path, name: str) -> None:
    script, complaint = LOUD[name]
    nodes = [file.read_text().strip() for file in cluster.directory.glob("node-*.pid")]
    try:
        done = run(script, tmp_path, table, *nodes)
    finally:
        for node in nodes:
            os.kill(int(node), signal.SIGCONT)

    assert done.returncode != 0 and complaint in done.stderr, done.stderr
