"""Marks the test of a fault that is still open. Only that fault may fail it, and not its set-up."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


class KnownFault(AssertionError):
    pass


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=KnownFault, reason=reason)


@contextmanager
def the_fault() -> Iterator[None]:
    """Around the assertion that the fault breaks. The harness asserts too, so call it outside."""
    try:
        yield
    except AssertionError as failure:
        raise KnownFault(failure) from failure
