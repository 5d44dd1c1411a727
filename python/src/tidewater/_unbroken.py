"""A signal handler may raise StopIteration, which must not pass for the end of any rows."""

from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing
from functools import wraps
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")
R = TypeVar("R")


def mapped(function: Callable[[T], R], items: Iterable[T]) -> Iterator[R]:
    """For a function that is written in Python, in which a handler may run. `map` would end there, and this raises."""
    for item in items:
        yield function(item)


def unbroken(generate: Callable[P, Generator[T]]) -> Callable[P, Generator[T]]:
    """A generator makes a RuntimeError of it, but in Python 3.13 not at the end of a loop that has a condition."""

    @wraps(generate)
    def to_its_end(*arguments: P.args, **named: P.kwargs) -> Generator[T]:
        with closing(generate(*arguments, **named)) as items:
            while True:
                try:
                    item = next(items)
                except StopIteration as end:
                    # A true end comes from no frame.
                    if end.__traceback__ is not None and end.__traceback__.tb_next is not None:
                        raise
                    return
                yield item

    return to_its_end
