"""Python only logs what escapes from a callback, a finalizer, an exit handler or a thread."""

from pathlib import Path
from uuid import uuid4

import pytest
from test_exits import run

from tidewater import Client


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"logged.t{uuid4().hex}", {"id": "int64"}).name


REFUSALS = """
import contextlib, weakref
client, ROW = tidewater.connect(), [dict(id=9)]
stream, closed = client.stream(TABLE, "job"), client.stream(TABLE, "closed")
closed.close()
def in_callback(call):
    attached = threading.Event()
    client._session().post(attached.wait)
    stream.append(ROW).add_done_callback(lambda _: call())
    attached.set()
def append_and_handle():
    with contextlib.suppress(tidewater.TidewaterError): closed.append(ROW)
"""


@pytest.mark.parametrize(
    ("end", "status"),
    [
        ("in_callback(lambda: closed.append(ROW))", 1),
        ("in_callback(lambda: (time.sleep(0.5), closed.append(ROW))); os._exit(0)", 1),
        ("in_callback(lambda: stream.append([dict(id='must be converted')]))", 1),
        ("done = stream.append(ROW); done.result(); done.add_done_callback(lambda _: closed.append(ROW))", 1),
        ("weakref.finalize(set(), closed.append, ROW)", 1),
        ("atexit.register(stream.append, [dict(id='bad')])", 1),
        ("early.append(lambda: closed.append(ROW))", 1),
        ("in_callback(append_and_handle)", 0),
        ("in_callback(lambda: (stream.append(ROW), 1 / 0))", 0),
        ("closed.abandon(); in_callback(lambda: closed.append(ROW))", 0),
        ("try: closed.append(ROW)\nexcept Exception: weakref.finalize(set(), lambda: 1 / 0)", 0),
    ],
)
def test_a_refused_append_that_is_only_logged_fails_the_process(
    table: str, tmp_path: Path, end: str, status: int
) -> None:
    done = run(REFUSALS + end, tmp_path, table)

    assert (done.returncode, "may not be stored" in done.stderr) == (status, bool(status)), done.stderr


FAILED = """
import weakref
from concurrent import futures
stream = tidewater.stream(TABLE, "job")
tidewater.stream(TABLE, "job")
failed = stream.append([dict(id=9)])
futures.wait([failed])
def close_and_raise(wrap):
    try: stream.close()
    except tidewater.TidewaterError as error: kept = error
    raise wrap(kept) from (kept if wrap is OSError else None)
"""


@pytest.mark.parametrize(
    ("end", "status"),
    [
        ("weakref.finalize(set(), close_and_raise, OSError)", 1),
        ("weakref.finalize(set(), close_and_raise, lambda error: ExceptionGroup('sinks', [error]))", 1),
        ("failed.add_done_callback(lambda _: stream.flush())", 1),
        ("failed.exception(); failed.add_done_callback(lambda done: done.result())", 0),
    ],
)
def test_so_does_a_failure_of_the_stream(table: str, tmp_path: Path, end: str, status: int) -> None:
    done = run(FAILED + end, tmp_path, table)

    assert (done.returncode, "may not be stored" in done.stderr) == (status, bool(status)), done.stderr


THREADS = """
import contextlib
stream, rival = tidewater.stream(TABLE, "job"), tidewater.stream(TABLE, "job")
def work(before_dying=lambda: None):
    try:
        with stream: stream.append([dict(id=9)]).result()
    finally: before_dying()
def in_thread(call, *arguments):
    thread = threading.Thread(target=call, args=arguments)
    thread.start()
    thread.join()
def handle():
    with contextlib.suppress(tidewater.TidewaterError): stream.flush()
def reopen():
    tidewater.stream(TABLE, "job").cursor
"""


@pytest.mark.parametrize(
    "end",
    [
        "in_thread(work); reopen()",
        "in_thread(work, reopen)",
        "in_thread(work); handle()",
        "in_thread(work, handle)",
        "in_thread(work, stream.abandon)",
        "usual = threading.excepthook; threading.excepthook = lambda ended: usual(ended); in_thread(work)",
        "in_thread(rival.append, [dict(id='bad')]); rival.append([dict(id=1)]).result(); rival.abandon()",
        # A watchdog has replaced the worker, which wakes later.
        "rival.cursor; rival.append([dict(id=9)]).result(); in_thread(work)",
        # A thread goes on appending after its client has closed.
        "with tidewater.connect() as tw: late = tw.stream(TABLE, 'late')\nin_thread(late.append, [dict(id=1)])",
        # The worker hands its error over before it dies.
        "errors = []; in_thread(work, lambda: errors.append(sys.exception())); assert errors[0].code",
    ],
)
def test_but_a_job_may_outlive_a_thread_that_failed(table: str, tmp_path: Path, end: str) -> None:
    done = run(THREADS + end, tmp_path, table)

    assert (done.returncode, "may not be stored" in done.stderr) == (0, False), done.stderr


WORKERS = """
import asyncio
from concurrent.futures import ThreadPoolExecutor
pool = ThreadPoolExecutor(4)
async def task(): work()
async def unawaited(): await asyncio.wait([asyncio.create_task(task())])
async def awaited(begin):
    with contextlib.suppress(Exception): await asyncio.ensure_future(begin())
def share(): stream.append([dict(id=9)]).result()
"""


@pytest.mark.parametrize(
    ("end", "status"),
    [
        ("in_thread(work)", 1),
        ("in_thread(work); os._exit(0)", 1),
        # The next piece of work opens the stream too, and knows nothing of the loss.
        ("in_thread(work)\nwith tidewater.stream(TABLE, 'job') as next_piece: next_piece.append([dict(id=1)])", 1),
        ("asyncio.run(unawaited())", 1),
        ("pool.submit(work)", 1),
        ("for _ in range(200): pool.submit(share)", 1),
        ("in_thread(share); in_thread(share)", 1),
        ("in_thread(share); in_thread(handle)", 0),
        ("with contextlib.suppress(Exception): pool.submit(work).result()", 0),
        ("print(pool.submit(work).exception())", 0),
        ("print([pool.submit(work).exception()])", 0),
        ("asyncio.run(awaited(task))", 0),
        ("asyncio.run(awaited(lambda: asyncio.to_thread(work)))", 0),
        ("all = [pool.submit(share) for _ in range(200)]; pool.shutdown(); print(all[0].exception())", 0),
    ],
)
def test_an_error_that_only_ends_a_worker_fails_the_job(table: str, tmp_path: Path, end: str, status: int) -> None:
    done = run(THREADS + WORKERS + end, tmp_path, table)

    assert (done.returncode, "may not be stored" in done.stderr) == (status, bool(status)), done.stderr


MORE_WORKERS = """
import gc, logging, pickle
from multiprocessing.pool import ThreadPool
kept = []
def in_thread_pool(look=lambda result: None, **named):
    with ThreadPool(2) as threads:
        result = threads.apply_async(work, **named)
        result.wait()
        look(result)
def catch(call):
    with contextlib.suppress(tidewater.TidewaterError): call()
def append(): return asyncio.wrap_future(stream.append([dict(id=9)]))
async def wrapped(): await append()
async def gathered(): await asyncio.gather(append(), append())
async def threaded(): await asyncio.to_thread(share)
async def careful():
    with contextlib.suppress(tidewater.TidewaterError): await asyncio.gather(append(), append())
async def wait_for(begin, count):
    kept.extend(asyncio.ensure_future(begin()) for _ in range(count))
    await asyncio.wait(kept)
def leave(begin, count=1): asyncio.run(wait_for(begin, count))
def forget():
    kept.clear()
    gc.collect()
def with_callback(call):
    attached = threading.Event()
    pool.submit(lambda: (attached.wait(), work())).add_done_callback(call)
    attached.set()
async def ask_one():
    stream._outbox.loop.post((queued := threading.Event()).wait)
    both = [append(), append()]
    queued.set()
    await asyncio.wait(both)
    both[0].exception()
async def in_loop(call, *arguments):
    asyncio.get_running_loop().call_soon(call, *arguments)
    await asyncio.sleep(0)
def close_two():
    with tidewater.connect() as tw:
        streams = [tw.stream(TABLE, name) for name in "abab"]
        for fenced in streams[:2]: fenced.append([dict(id=9)])
def keep():
    try: work()
    except tidewater.TidewaterError as error: kept.append(error)
def log_and_raise():
    try: work()
    except tidewater.TidewaterError:
        logging.exception("failed")
        raise
"""


@pytest.mark.parametrize(
    ("end", "status"),
    [
        ("in_thread_pool()", 1),
        ("in_thread_pool(lambda result: catch(result.get))", 0),
        ("in_thread_pool(error_callback=print)", 0),
        ("leave(wrapped)", 1),
        ("leave(wrapped); forget()", 1),
        ("leave(gathered)", 1),
        ("leave(careful)", 0),
        ("leave(ask_one)", 0),
        ("asyncio.run(in_loop(work))", 1),
        ("logging.disable(); asyncio.run(in_loop(work))", 1),
        ("asyncio.run(in_loop(catch, work))", 0),
        ("leave(task); forget()", 1),
        ("pool.submit(close_two)", 1),
        ("pool.submit(catch, close_two)", 0),
        ("leave(threaded, 200)", 1),
        ("logging.disable(); leave(threaded, 200); forget()", 1),
        ("leave(threaded, 200); catch(kept[100].result); forget()", 0),
        ("leave(lambda: asyncio.to_thread(work)); forget()", 1),
        ("leave(lambda: asyncio.get_running_loop().run_in_executor(None, work)); forget()", 1),
        ("asyncio.run(awaited(wrapped))", 0),
        ("with_callback(lambda done: done.exception().code)", 0),
        ("with_callback(lambda done: catch(done.result))", 0),
        ("with_callback(lambda done: done.result())", 1),
        ("pool.submit(log_and_raise)", 1),
        ("in_thread(keep); gc.freeze()", 0),
        ("kept.append(pool.submit(work)); pool.shutdown(); gc.freeze()", 1),
        ("all = [pool.submit(share) for _ in range(200)]; pool.shutdown(); catch(all[50].result)", 0),
        ("assert pickle.loads(pickle.dumps(pool.submit(work).exception())).code == 'stream_fenced'", 0),
    ],
)
def test_whatever_kind_of_worker_it_is(table: str, tmp_path: Path, end: str, status: int) -> None:
    done = run(THREADS + WORKERS + MORE_WORKERS + end, tmp_path, table)

    assert (done.returncode, "may not be stored" in done.stderr) == (status, bool(status)), done.stderr
