"""Tells whether a stream's failure has got any further than the threads and tasks that it ended."""

import asyncio
import threading
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any
from weakref import WeakValueDictionary

from ._errors import TidewaterError, errors_in

# Each keeps the frames that it has passed through.
_MOST_ERRORS = 64


@dataclass
class Namesakes:
    """The writers that this process has opened on one stream, which are numbered from 1."""

    opened: int = 0
    # The newest that the job has asked where to resume.
    resumed: int = 0


_namesakes: WeakValueDictionary[str, Namesakes] = WeakValueDictionary()


def namesakes_of(stream: str) -> Namesakes:
    return _namesakes.setdefault(stream, Namesakes())


def _current_task() -> asyncio.Task[Any] | None:
    try:
        return asyncio.current_task()
    except RuntimeError:
        return None


def in_worker() -> bool:
    """Whether an error that nobody catches here would leave the exit status alone."""
    return threading.get_ident() != threading.main_thread().ident or _current_task() is not None


@dataclass
class _Raised:
    error: TidewaterError
    thread: int = field(default_factory=threading.get_native_id)
    task: asyncio.Task[Any] | None = field(default_factory=_current_task)

    def ended_its_worker(self) -> list[BaseException]:
        """If so, the errors that went with it. A traceback begins where its error was last caught."""
        trace = self.error.__traceback__
        caught_in = trace and trace.tb_frame.f_globals.get("__name__")
        only_printed = caught_in == "threading" and threading.excepthook is threading.__excepthook__
        if only_printed or caught_in == "concurrent.futures.thread":
            return errors_in(self.error, besides=None)
        # This is the mark by which asyncio itself reports an exception that was never retrieved.
        if self.task is not None and self.task._log_traceback:
            return errors_in(self.task._exception, besides=None)
        return []


class RaisedInWorkers:
    """The errors by which workers were told of one stream's failure."""

    def __init__(self, namesakes: Namesakes, number: int) -> None:
        self._namesakes = namesakes
        self._number = number
        self._opened = namesakes.opened
        self._raised: list[_Raised] = []
        self._heard = False

    def add(self, error: TidewaterError) -> None:
        error._readers.clear()
        self._raised.append(_Raised(error))
        if len(self._raised) > _MOST_ERRORS:
            # Another live thread's error may still be on its way to whatever catches it.
            others = {thread.native_id for thread in threading.enumerate()} - {threading.get_native_id()}
            for oldest in [each for each in self._raised[:-_MOST_ERRORS] if each.thread not in others]:
                if oldest.error is not error:
                    if self._is_heard([oldest]):
                        self._heard = True
                    with suppress(ValueError):
                        self._raised.remove(oldest)

    def is_heard(self) -> bool:
        """Whether the job has caught one, or read it on another thread, or gone on with a later writer."""
        moved_on = self._namesakes.opened > self._opened or self._namesakes.resumed > self._number
        return moved_on or self._is_heard(self._raised.copy())

    def _is_heard(self, some: list[_Raised]) -> bool:
        lost = {id(error) for each in self._raised + some for error in each.ended_its_worker()}
        return self._heard or any(id(each.error) not in lost or each.error._readers - {each.thread} for each in some)
