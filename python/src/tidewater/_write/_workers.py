"""Tells whether a stream's failure has got any further than the threads and tasks that it ended."""

import asyncio
import gc
import logging
import sys
import threading
from dataclasses import dataclass
from traceback import walk_stack
from types import FrameType
from weakref import WeakValueDictionary

from .._errors import TidewaterError, errors_in

_RUNNERS = ("asyncio.events", "concurrent.futures.thread", "concurrent.futures._base", "multiprocessing.pool")


@dataclass
class Namesakes:
    """The writers that this process has opened on one stream, which are numbered from 1."""

    opened: int = 0
    # The newest that the job has asked where to resume.
    resumed: int = 0


_namesakes: WeakValueDictionary[str, Namesakes] = WeakValueDictionary()


def namesakes_of(stream: str) -> Namesakes:
    return _namesakes.setdefault(stream, Namesakes())


def in_worker() -> bool:
    """Whether an error that nobody catches here would leave the exit status alone."""
    try:
        return threading.get_ident() != threading.main_thread().ident or asyncio.get_running_loop().is_running()
    except RuntimeError:
        return False


class RaisedInWorkers:
    """What has become of the errors by which workers were told of one stream's failure.

    Each is judged once it can go no further: when it is collected, or at the exit.
    """

    def __init__(self, namesakes: Namesakes, number: int) -> None:
        self._namesakes = namesakes
        self._number = number
        self.unjudged = self.caught = 0
        self.read = self.dropped = self.any_judged = False

    def add(self, error: TidewaterError) -> None:
        if error._watcher is None:
            error._watcher = _Fate(self)

    def is_heard(self) -> bool:
        """Whether the job is known to have caught one, or read one, or asked a later writer where to resume."""
        if self.read or self._namesakes.resumed > self._number:
            return True
        return self.any_judged and not self.unjudged and (self.caught > 0 or not self.dropped)


class _Fate:
    """One error's. It was dropped if Python caught it last, and not the job. One that was never raised is neither."""

    def __init__(self, raised: RaisedInWorkers) -> None:
        self._raised = raised
        self._thread = threading.get_native_id()
        self._judged = self._caught = self._dropped = False
        raised.unjudged += 1

    def note_look(self, error: TidewaterError) -> None:
        """A worker that logs its error on the way out has not dealt with it."""
        if any(_is_pythons_report(frame) for frame, _ in walk_stack(sys._getframe())):
            self.drop(error)
        elif threading.get_native_id() != self._thread or _ended_its_worker(error):
            self._raised.read = True

    def judge(self, error: TidewaterError) -> None:
        if self._judged:
            return
        self._judged = True
        if _ended_its_worker(error):
            _drop(error)
        elif error.__traceback__ is not None and not self._dropped:
            self._caught = True
            self._raised.caught += 1
        self._raised.unjudged -= 1
        self._raised.any_judged = True

    def drop(self, error: TidewaterError) -> None:
        """An error that seemed caught may yet turn out to have gone with another, or with a task."""
        if error.__traceback__ is not None:
            self._raised.caught -= self._caught
            self._caught = False
            self._dropped = self._raised.dropped = True


def _drop(raised: BaseException | None) -> None:
    for error in errors_in(raised, besides=None):
        if isinstance(error, TidewaterError) and isinstance(error._watcher, _Fate):
            error._watcher.drop(error)


def _ended_its_worker(error: BaseException) -> bool:
    """A traceback begins where its error was last caught."""
    caught_in = error.__traceback__ and error.__traceback__.tb_frame.f_globals.get("__name__")
    return caught_in in _RUNNERS or (caught_in == "threading" and threading.excepthook is threading.__excepthook__)


def _is_pythons_report(frame: FrameType) -> bool:
    """Whether it prints an error that has ended a thread, a task or a callback. uvloop shows only in the logger."""
    if frame.f_code is logging.Logger.handle.__code__:
        return frame.f_locals["self"].name in ("asyncio", "concurrent.futures")
    if frame.f_globals is vars(threading) and frame.f_code.co_name == "invoke_excepthook":
        return threading.excepthook is threading.__excepthook__
    return frame.f_code is asyncio.BaseEventLoop.call_exception_handler.__code__


def judge_living_errors() -> None:
    """For the exit. Only the collector knows the futures of asyncio's that an error has reached."""
    gc.unfreeze()
    for each in gc.get_objects():
        if issubclass(type(each), TidewaterError) and each._watcher is not None:
            each._watcher.judge(each)
        # This is the mark by which asyncio itself reports an exception that was never retrieved.
        elif issubclass(type(each), asyncio.Future) and each._log_traceback:
            _drop(each._exception)
