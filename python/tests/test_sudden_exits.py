"""Ends of a process that run no exit handler, or whose exit status nobody reads."""

import os
import pickle
import signal
from pathlib import Path
from uuid import uuid4

import pytest
from conftest import Cluster
from test_exits import FREEZE, PRELUDE, run

from tidewater import Client


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"exits.t{uuid4().hex}", {"id": "int64"}).name


def run_on_frozen_nodes(cluster: Cluster, script: str, directory: Path, table: str, prelude: str = PRELUDE) -> str:
    nodes = [file.read_text().strip() for file in cluster.directory.glob("node-*.pid")]
    try:
        done = run(script, directory, table, *nodes, prelude=prelude)
    finally:
        for node in nodes:
            os.kill(int(node), signal.SIGCONT)
    return f"{done.stderr}exit {done.returncode}"


def test_a_task_of_a_process_pool_executor_hears_of_its_lost_rows(table: str, tmp_path: Path) -> None:
    script = """
        from concurrent.futures import ProcessPoolExecutor
        def fenced():
            stream = tidewater.stream(TABLE, "job")
            tidewater.stream(TABLE, "job")
            stream.append([{"id": 9}])
        if __name__ == "__main__":
            with ProcessPoolExecutor(1) as pool:
                pool.submit(fenced).result()
        """

    done = run(script, tmp_path, table)

    assert done.returncode != 0 and "fenced" in done.stderr


def test_so_does_a_task_of_spark(table: str, tmp_path: Path) -> None:
    """Spark sets this context in a worker for each task, and kills the worker once the job has succeeded."""
    script = """
        import pyspark
        pyspark.TaskContext._getOrCreate()
        stream = tidewater.stream(TABLE, "job")
        tidewater.stream(TABLE, "job")
        stream.append([{"id": 9}])
        print("the task has succeeded")
        """

    done = run(script, tmp_path, table)

    assert "succeeded" not in done.stdout and "fenced" in done.stderr


def test_a_job_that_catches_ctrl_c_and_reads_its_cursor_anew_ends_well(table: str, tmp_path: Path) -> None:
    script = """
        try:
            with write():
                raise KeyboardInterrupt
        except KeyboardInterrupt:
            tidewater.stream(TABLE, "job").cursor
        """

    done = run(script, tmp_path, table)

    assert (done.returncode, done.stderr) == (0, "")


CHAIN = """
from tidewater._write._exits import is_ending
def append_next(_):
    if stream.next_offset < LAST:
        stream.append([{"id": 1}]).add_done_callback(append_next)
def thaw():
    while not is_ending():
        time.sleep(0.01)
    for pid in sys.argv[2:]:
        os.kill(int(pid), signal.SIGCONT)
stream = tidewater.connect(connect_timeout=PATIENCE).stream(TABLE, "job")
for pid in sys.argv[2:]:
    os.kill(int(pid), signal.SIGSTOP)
append_next(None)
threading.Thread(target=thaw, daemon=True).start()
"""


def test_what_callbacks_append_during_the_exit_is_stored(
    cluster: Cluster, tw: Client, table: str, tmp_path: Path
) -> None:
    said = run_on_frozen_nodes(cluster, "LAST, PATIENCE = 5, 60" + CHAIN, tmp_path, table)

    assert (said, tw.scan(table).count()) == ("exit 0", 5)


def test_but_callbacks_that_never_stop_cannot_keep_the_process(cluster: Cluster, table: str, tmp_path: Path) -> None:
    said = run_on_frozen_nodes(cluster, "LAST, PATIENCE = 10**9, 2" + CHAIN, tmp_path, table)

    assert "may not be stored" in said and said.endswith("exit 1"), said


AUDITED = """
from tidewater._write import _exits
def until_the_exit():
    while not _exits.is_ending():
        time.sleep(0.01)
def signal_nodes(number):
    for pid in sys.argv[2:]:
        os.kill(int(pid), number)
stream, audit = tidewater.stream(TABLE, "job"), tidewater.stream(TABLE, "audit")
signal_nodes(signal.SIGSTOP)
stream.append([{"id": 1}]).add_done_callback(lambda _: (meanwhile(), audit.append([{"id": 2}])))
"""
BEFORE_THE_AUDIT = {
    "its stream is closed": """
def meanwhile():
    until_the_exit()
    time.sleep(0.5)
signal_nodes(signal.SIGCONT)
stream.close()
""",
    "the backlog takes an hour": """
import types
_exits.time = clock = types.SimpleNamespace(monotonic=lambda: 0)
def meanwhile():
    clock.monotonic = lambda: 3600
threading.Thread(target=lambda: (until_the_exit(), signal_nodes(signal.SIGCONT)), daemon=True).start()
""",
}


@pytest.mark.parametrize("case", BEFORE_THE_AUDIT)
def test_one_callbacks_append_is_stored_though(
    cluster: Cluster, tw: Client, table: str, tmp_path: Path, case: str
) -> None:
    said = run_on_frozen_nodes(cluster, AUDITED + BEFORE_THE_AUDIT[case], tmp_path, table)

    assert (said, tw.scan(table).count()) == ("exit 0", 2)


ENDS = {
    "posix._exit": "import posix; posix._exit(0)",
    "posix.execv": "import posix; posix.execv(sys.executable, [sys.executable, '-V'])",
    "Ctrl-C is caught outside": "try:\n  with stream: raise KeyboardInterrupt\nexcept KeyboardInterrupt: pass",
    "a handler exits during the last wait": (
        "signal.signal(signal.SIGALRM, lambda *_: sys.exit(0))\natexit.register(signal.alarm, 1)"
    ),
}


@pytest.mark.parametrize("name", ENDS)
def test_rows_that_are_not_stored_fail_the_process(cluster: Cluster, table: str, tmp_path: Path, name: str) -> None:
    said = run_on_frozen_nodes(cluster, FREEZE + ENDS[name], tmp_path, table)

    assert "stored at least up to offset 0" in said and said.endswith("exit 1"), said


def test_an_exit_handlers_close_does_not_wait_for_a_failed_stream(table: str, tmp_path: Path) -> None:
    script = """
        client = tidewater.connect(connect_timeout=3600)
        stream = client.stream(TABLE, "job")
        client.stream(TABLE, "job")
        client._session().post(lambda: stream.append([dict(id=9)]))
        atexit.register(client.close)
        """

    done = run(script, tmp_path, table)

    assert done.returncode == 1 and "opened by another writer" in done.stderr, done.stderr


def test_the_wrapped_exec_functions_pass_for_the_originals() -> None:
    assert pickle.loads(pickle.dumps(os.execv)) is os.execv
    assert (os.execve in os.supports_fd) == any(each.__name__ == "execve" for each in os.supports_fd)


@pytest.mark.parametrize(("name", "call"), [("_exit", "end(0)"), ("execv", "end('/bin/true', ['true'])")])
def test_an_end_that_was_imported_first_waits_too(
    cluster: Cluster, table: str, tmp_path: Path, name: str, call: str
) -> None:
    said = run_on_frozen_nodes(cluster, FREEZE + call, tmp_path, table, f"from os import {name} as end\n{PRELUDE}")

    assert "may not be stored" in said and said.endswith("exit 1"), said
