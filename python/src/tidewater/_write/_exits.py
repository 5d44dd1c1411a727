"""Waits for open streams when the process ends, and makes it exit with status 1 if a loss is not settled."""

import atexit
import functools
import importlib
import operator
import os
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from types import ModuleType
from typing import NoReturn

from tidewater._optional import if_imported

from .._errors import TidewaterError, errors_in
from ._outbox import Outbox

_exit = os._exit
_ending = _flushing = False
_from_callbacks: list[Outbox] = []


def in_pool_worker() -> bool:
    """A pool kills its workers when it is done, or ignores their exit status, so a failure at exit would be missed."""
    if (spark := if_imported("pyspark")) and spark.TaskContext.get() is not None:
        return True
    multiprocessing = if_imported("multiprocessing")
    if multiprocessing is None:
        return False
    process = multiprocessing.current_process()
    # An executor's workers, and joblib's, are no daemons. Only what they run tells them from a plain `Process`.
    return bool(process.daemon) or getattr(getattr(process, "_target", None), "__name__", "") == "_process_worker"


def is_ending() -> bool:
    """Whether the last chance to flush has passed."""
    return _ending


def _wrap_sudden_ends() -> None:
    """Neither `os._exit`, by which forked children end, nor an exec runs handlers. Other execs call these two.

    Any module that has imported one of them already is given its wrapper too.
    """
    wrappers: dict[int, Callable[..., NoReturn]] = {id(_exit): _exit_once_stored}
    for execute in (os.execv, os.execve):
        wrappers[id(execute)] = _once_stored(execute)
        if execute in os.supports_fd:
            os.supports_fd.add(wrappers[id(execute)])
    for name, module in sys.modules.copy().items():
        if issubclass(type(module), ModuleType) and name != __name__:
            # Asking a lazy module for its names would load it.
            names = ModuleType.__getattribute__(module, "__dict__")
            names.update({key: wrappers[id(value)] for key, value in names.copy().items() if id(value) in wrappers})


def _exit_once_stored(status: int) -> NoReturn:
    # Only the low byte is kept, so the 256 of a failed `os.system` ends well too.
    if operator.index(status) % 256 == 0:
        _begin_ending()
        _fail_if_lost()
    _exit(status)


def _once_stored(execute: Callable[..., NoReturn]) -> Callable[..., NoReturn]:
    """The process goes on if the program is not found, so it is not yet ending."""

    @functools.wraps(execute)
    def flush_and_execute(*arguments: object, **named: object) -> NoReturn:
        _flush()
        _fail_if_lost()
        execute(*arguments, **named)

    return flush_and_execute


def _watch_finalizers() -> None:
    """What escapes from `__del__`, a `weakref.finalize` or a dropped generator goes only to this hook."""
    usual = sys.unraisablehook

    def note(unraisable: "sys.UnraisableHookArgs") -> None:
        for error in errors_in(unraisable.exc_value, besides=sys.exception()):
            Outbox.fail_if_refusal(error)
        usual(unraisable)

    sys.unraisablehook = note


def _begin_ending() -> None:
    global _ending, _flushing
    _flushing = _ending = True
    _flush()


def note_append_in_callback(outbox: Outbox) -> None:
    """A callback cannot wait for what it appends, so a last flush that is under way goes round again."""
    if _flushing or _ending:
        _from_callbacks.append(outbox)
        if _ending and not _flushing:
            _fail_for_callback()


def _flush() -> None:
    global _flushing
    _flushing = True
    _flush_once()
    began = time.monotonic()
    while _from_callbacks and time.monotonic() - began < _from_callbacks[0].loop.patience:
        _from_callbacks.clear()
        _flush_once()
    _flushing = False
    if _from_callbacks:
        _fail_for_callback()


def _fail_for_callback() -> NoReturn:
    fail(_from_callbacks[0].loss("a callback went on appending at the exit"))


def _flush_once() -> None:
    for outbox in Outbox.unsettled():
        try:
            # The outbox keeps its failure.
            with suppress(TidewaterError):
                outbox.flush(outbox.loop.patience)
            outbox.loop.await_callbacks(outbox.loop.patience)
        except BaseException as failure:
            # A signal handler may raise anything, and Python would print that and keep the exit status.
            why = str(failure) if isinstance(failure, RuntimeError) else "interrupted"
            fail(*(each.loss(str(each.lost_by or why)) for each in Outbox.unsettled() or [outbox]))


def _fail_if_lost() -> None:
    if losses := [outbox.loss(str(cause)) for outbox in Outbox.unsettled() if (cause := outbox.lost_by)]:
        fail(*losses, "a job that has dealt with such a loss calls the stream's abandon(), and may then exit with 0")


def fail(*reasons: str) -> NoReturn:
    """An exception can no longer change the exit status."""
    with suppress(Exception):
        sys.stdout.flush()
    with suppress(Exception):
        print(*(f"tidewater: {reason}" for reason in reasons), sep="\n", file=sys.stderr, flush=True)
    _exit(1)


class _ExitHandler:
    def __call__(self) -> None:
        """It runs once every thread but the daemons has ended."""
        if not _ends_by_ctrl_c():
            _begin_ending()

    def __del__(self) -> None:
        """Python drops its exit handlers once all have run, so failing here cuts none short and misses no loss.

        If another exit handler imported the client, this one was never called. Threads still run at this point.
        """
        if Outbox.unsettled() and not _ends_by_ctrl_c():
            _begin_ending()
            _fail_if_lost()


def _ends_by_ctrl_c() -> bool:
    """Ctrl-C must work while the cluster is down, and has its own exit status."""
    last = getattr(sys, "last_value", None)
    if not isinstance(last, KeyboardInterrupt) or hasattr(sys, "ps1"):
        return False
    # An interpreter that the program embeds records its errors there too. Those never reached the outermost frame.
    return last.__traceback__ is None or last.__traceback__.tb_frame.f_back is None


def _import_thread_pools() -> None:
    """pyarrow imports pandas on demand, and pandas imports these, which Python refuses once the main thread has ended.

    The import only asks for a hook to be run at that moment. If the moment has passed, the hook is run at once.
    """
    try:
        importlib.import_module("concurrent.futures.thread")
    except RuntimeError:
        names = vars(threading)
        register, names["_register_atexit"] = names["_register_atexit"], lambda hook: hook()
        try:
            importlib.import_module("concurrent.futures.thread")
        finally:
            names["_register_atexit"] = register


_import_thread_pools()
_wrap_sudden_ends()
_watch_finalizers()
atexit.register(_ExitHandler())

if hasattr(os, "register_at_fork"):
    # The parent answers for its own batches.
    os.register_at_fork(after_in_child=Outbox.disown_all)
