"""Ends of a process at which nobody would hear that rows were lost."""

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


def test_a_job_that_catches_ctrl_c_and_reopens_its_stream_ends_well(table: str, tmp_path: Path) -> None:
    script = """
        try:
            with write():
                raise KeyboardInterrupt
        except KeyboardInterrupt:
            write()
        """

    done = run(script, tmp_path, table)

    assert (done.returncode, done.stderr) == (0, "")


def test_a_failure_that_only_a_callback_saw_fails_the_process(table: str, tmp_path: Path) -> None:
    script = """
        stream, seen = tidewater.stream(TABLE, "job"), threading.Event()
        tidewater.stream(TABLE, "job")
        acknowledged = stream.append([{"id": 9}])
        acknowledged.add_done_callback(lambda done: print(done.result()))
        acknowledged.add_done_callback(lambda _: seen.set())
        seen.wait()
        """

    done = run(script, tmp_path, table)

    assert done.returncode == 1 and "may not be stored" in done.stderr


@pytest.mark.parametrize(("look", "status"), [("pass", 1), ("acknowledged.exception()", 0)])
def test_a_wait_for_the_first_exception_tells_nothing(table: str, tmp_path: Path, look: str, status: int) -> None:
    script = f"""
        from concurrent.futures import FIRST_EXCEPTION, Future, wait
        stream = tidewater.stream(TABLE, "job")
        tidewater.stream(TABLE, "job")
        acknowledged = stream.append([dict(id=9)])
        wait([acknowledged])
        wait([acknowledged, Future()], return_when=FIRST_EXCEPTION)
        {look}
        """

    done = run(script, tmp_path, table)

    assert (done.returncode, "may not be stored" in done.stderr) == (status, bool(status))


@pytest.mark.parametrize(
    ("look", "status"),
    [("pass", 1), ("wrapped.exception()", 0), ("await asyncio.gather(wrapped, return_exceptions=True)", 0)],
)
def test_asyncio_tells_only_a_job_that_looks(table: str, tmp_path: Path, look: str, status: int) -> None:
    script = f"""
        import asyncio
        async def main():
            stream = tidewater.stream(TABLE, "job")
            tidewater.stream(TABLE, "job")
            wrapped = asyncio.wrap_future(stream.append([dict(id=9)]))
            await asyncio.wait([wrapped])
            {look}
        asyncio.run(main())
        """

    done = run(script, tmp_path, table)

    assert (done.returncode, "may not be stored" in done.stderr) == (status, bool(status))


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


@pytest.mark.parametrize(
    ("handlers", "status"),
    [
        ("atexit.register(client.close)", 1),
        ("atexit.register(stream.close)", 1),
        ("atexit.register(acknowledged.result)", 1),
        ("atexit.register(stream.abandon); atexit.register(stream.close)", 0),
        ("acknowledged.exception(); atexit.register(stream.close)", 0),
        ("acknowledged.exception(); late = fenced(); early.append(lambda: late.append([{'id': 9}]))", 1),
    ],
)
def test_what_an_exit_handler_raises_tells_nobody(table: str, tmp_path: Path, handlers: str, status: int) -> None:
    script = f"""
        client = tidewater.connect()
        def fenced():
            stream = client.stream(TABLE, "job")
            client.stream(TABLE, "job")
            return stream
        stream = fenced()
        acknowledged = stream.append([dict(id=9)])
        {handlers}
        """

    done = run(script, tmp_path, table)

    assert (done.returncode, "may not be stored" in done.stderr) == (status, bool(status)), done.stderr


FINALIZERS = """
import contextlib, weakref
client = tidewater.connect()
stream = client.stream(TABLE, "job")
client.stream(TABLE, "job")
acknowledged = stream.append([dict(id=9)])
class Sink:
    def __init__(self, close): self.close = close
    def __del__(self): self.close()
def generator():
    with stream: yield
def flush_and_close():
    with stream: stream.flush()
def close_and_handle():
    with contextlib.suppress(tidewater.TidewaterError): stream.close()
"""


@pytest.mark.parametrize(
    ("end", "status"),
    [
        ("Sink(client.close)", 1),
        ("Sink(acknowledged.result)", 1),
        ("Sink(flush_and_close)", 1),
        ("weakref.finalize(Sink(int), stream.close)", 1),
        ("next(generator())", 1),
        ("Sink(close_and_handle)", 0),
        ("Sink(stream.close); stream.abandon()", 0),
        ("acknowledged.exception(); Sink(acknowledged.result)", 0),
        ("try: stream.flush()\nexcept tidewater.TidewaterError: Sink(stream.close)", 0),
    ],
)
def test_nor_does_what_a_finalizer_raises(table: str, tmp_path: Path, end: str, status: int) -> None:
    done = run(FINALIZERS + end, tmp_path, table)

    assert (done.returncode, "may not be stored" in done.stderr) == (status, bool(status)), done.stderr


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
