"""Only settling a lost batch lets a process exit with 0. Each case has a stream of its own, so one process runs all."""

from pathlib import Path
from uuid import uuid4

import pytest
from test_exits import run

from tidewater import Client

NODES = 1

JOB = """
import asyncio, code, contextlib, weakref
from concurrent.futures import ThreadPoolExecutor, wait
ROW = [dict(id=9)]
ELSEWHERE = os.environ["TIDEWATER_URL"].replace("127.0.0.1", "localhost")
class Job:
    def __init__(self, name):
        self.name, self.client, self.table = name, tidewater.connect(), TABLE
        self.stream = self.open()
    def open(self): return self.client.stream(self.table, self.name)
    def on_dropped_table(self):
        self.table = self.client.create_table(f"{TABLE}_{len(self.name)}", dict(id="int64")).name
        self.client.gain_columns(self.table)
        self.stream = self.open()
        self.client.drop_table(self.table)
        return self.stream
    def remade(self, client):
        assert self.on_dropped_table().append(ROW).exception().code == "no_such_table"
        client.create_table(self.table, dict(id="int64"))
        return client.stream(self.table, self.name)
    def fenced(self):
        self.open()
        return self.stream.append(ROW)
    def lose(self):
        assert self.fenced().exception().code == "stream_fenced"
        return self
    def closed(self):
        self.stream.close()
        return self.stream
    def in_callback(self, call):
        attached, other = threading.Event(), self.client.stream(TABLE, "other " + self.name)
        self.client._session().post(attached.wait)
        other.append(ROW).add_done_callback(lambda _: call())
        attached.set()
def catch(call, *arguments):
    with contextlib.suppress(tidewater.TidewaterError): call(*arguments)
def in_thread(call):
    (thread := threading.Thread(target=call)).start()
    thread.join()
def once_ending(call):
    while not tidewater._write._exits.is_ending(): time.sleep(0.01)
    time.sleep(0.2)
    call()
def while_handling_a_bad_row(stream, call):
    try: stream.append([dict(id="bad")])
    except tidewater.TidewaterError: call()
def closing(stream):
    with stream: yield
async def gathered(future): await asyncio.gather(asyncio.wrap_future(future), return_exceptions=True)
"""

LOST = {
    "never looks": "job.fenced()",
    "catches the error": "job.lose(); catch(job.stream.close); catch(job.client.close)",
    "sees it only in a callback": "job.fenced().add_done_callback(lambda done: done.result())",
    "waits for the first exception": "wait([job.fenced()], return_when='FIRST_EXCEPTION')",
    "closes in a generator that is dropped": "job.fenced(); next(closing(job.stream))",
    "ends a thread": "in_thread(job.fenced().result)",
    "leaves it in a pool": "wait([ThreadPoolExecutor().submit(job.fenced().result)])",
    "gathers and ignores it": "asyncio.run(gathered(job.fenced()))",
    "outlives a Ctrl-C": "job.fenced(); code.InteractiveInterpreter().runsource('raise KeyboardInterrupt')",
    "closes in a finalizer": "job.fenced(); weakref.finalize(set(), job.stream.close)",
    "closes in an exit handler": "job.fenced(); atexit.register(job.client.close)",
    "appends in the last exit handler": "job.open(); early.append(lambda s=job.stream: catch(s.append, ROW))",
    "appends to a closed stream": "catch(job.closed().append, ROW)",
    "does so in a callback": "job.in_callback(lambda s=job.closed(): s.append(ROW))",
    "does so in a slow callback": "job.in_callback(lambda s=job.closed(): once_ending(lambda: s.append(ROW)))",
    "has a row refused in a callback": "job.in_callback(lambda s=job.stream: s.append([dict(id='to convert')]))",
    "has one refused in a finalizer": "weakref.finalize(set(), job.stream.append, [dict(id='bad')])",
    "has one refused in an exit handler": "atexit.register(job.stream.append, [dict(id='bad')])",
    "has values to convert after its client closed": "job.client.close(); catch(job.stream.append, [dict(id='5')])",
    "brings a column to a dropped table": "catch(job.on_dropped_table().append, [dict(id=1, new=2)])",
    "resumes a namesake at another address": "job.remade(tidewater.connect(ELSEWHERE)).cursor",
    "only reopens": "job.lose().open()",
    "reads the old cursor": "job.lose().stream.cursor",
    "reads the cursor of another stream": "job.lose().client.stream(TABLE, 'another').cursor",
    "reads the cursor after appending": "later = job.lose().open(); later.append(ROW).result(); later.cursor",
    "appends after a rival has resumed": "job.open().cursor; job.stream.append(ROW)",
    "appends again after resuming": "job.lose().open().cursor; catch(job.stream.append, ROW)",
}

NOT_LOST = {
    "abandons": "job.lose().stream.abandon()",
    "abandons first": "job.stream.abandon(); catch(job.stream.append, ROW)",
    "abandons in the last exit handler": "early.insert(0, job.lose().stream.abandon)",
    "abandons and closes": "job.lose().stream.abandon(); job.stream.close()",
    "resumes in a new table": "job.remade(tidewater.connect()).cursor",
    "reads the cursor": "job.lose().open().cursor",
    "reads the offset in another client": "Job(job.lose().name).stream.next_offset",
    "resumes while the batch is under way": "later = job.open(); job.stream.append(ROW); later.cursor",
    "catches a bad row": "catch(job.stream.append, [dict(id='bad')])",
    "has a finalizer fail meanwhile": "while_handling_a_bad_row(job.stream, lambda: weakref.finalize(set(), abs))",
    "has a callback that fails later": "job.in_callback(lambda s=job.stream: (s.append(ROW), 1 / 0))",
}


def script_of(cases: dict[str, str]) -> str:
    return JOB + "".join(f"job = Job({name!r}); {story}\n" for name, story in cases.items())


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"losses.t{uuid4().hex}", {"id": "int64"}).name


@pytest.mark.parametrize("end", ["", "os._exit(0)"])
def test_every_loss_that_is_not_settled_is_named_and_fails_the_process(table: str, tmp_path: Path, end: str) -> None:
    cases = {name: story for name, story in (LOST | NOT_LOST).items() if not (end and "exit handler" in name)}

    done = run(script_of(cases) + end, tmp_path, table)

    named = [name for name in cases if f'tidewater: rows of stream "{name}"' in done.stderr]
    assert (done.returncode, named) == (1, [name for name in cases if name in LOST]), done.stderr
    assert "abandon()" in done.stderr


def test_a_job_that_settles_its_losses_exits_with_zero(table: str, tmp_path: Path) -> None:
    done = run(script_of(NOT_LOST), tmp_path, table)

    assert (done.returncode, "may not be stored" in done.stderr) == (0, False), done.stderr
