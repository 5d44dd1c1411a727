"""Parts of the load that have a process, a Python client and a record of their own.

Processes on one machine share the monotonic clock, so their records are simply joined.
"""

import multiprocessing
import os
import signal
import threading
from collections.abc import Callable
from contextlib import closing
from multiprocessing.synchronize import Event as Signal
from pathlib import Path

import tidewater

from history_check.load.client import Client
from history_check.load.jobs import Access
from history_check.load.wire import Wire
from history_check.record import Json, Recorder

Part = Callable[[Client, tidewater.Client, Signal], bool]  # runs until the signal, and says whether its work finished


def run(client: Client, name: str, part: Part) -> None:
    """Runs the part until the client's load stops, and then adds its record to the client's."""
    context = multiprocessing.get_context("spawn")
    stopping, record = context.Event(), client.recorder.path.with_name(f"{name}.jsonl.gz")
    arguments = (Access.of(client.wire), part, record, client.recorder.origin, stopping)
    process = context.Process(target=_main, args=arguments)
    process.start()
    client.stopping.wait()
    stopping.set()
    process.join()
    client.recorder.absorb(record)


def failed(failure: BaseException) -> Json:
    return {"result": "error", "code": getattr(failure, "code", "internal"), "message": str(failure)}


def _main(access: Access, part: Part, record: Path, origin: float, stopping: Signal) -> None:
    def work() -> None:
        library = tidewater.connect(access.url, token=access.token, ca_file=access.ca_file, connect_timeout=120)
        if part(client, library, stopping):
            library.close()
            finished.set()

    finished = threading.Event()
    with closing(Recorder(record, origin)) as recorder:
        client = Client(Wire(access.url.split(","), access.token, access.ca_file), recorder)
        client.spawn(work).join()
    if not finished.is_set():  # the record says why, and work that hangs must not keep the process
        for each in multiprocessing.active_children():
            each.kill()
        os.kill(os.getpid(), signal.SIGKILL)
