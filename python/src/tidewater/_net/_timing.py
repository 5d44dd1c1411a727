"""When the client acts, in seconds. The values are the Java client's, whose protocol.routing gives the reasons."""

import asyncio
from collections.abc import Awaitable, Iterable
from dataclasses import dataclass
from random import Random
from typing import TypeVar

T = TypeVar("T")


@dataclass(frozen=True)
class Backoff:
    """Pauses that double from `first` up to `cap`, each drawn from the upper half of its range."""

    first: float
    cap: float

    def after(self, failures: int, random: Random) -> float:
        ceiling = min(self.cap, self.first * (1 << min(failures - 1, 20)))
        return random.uniform(ceiling / 2, ceiling)


RETRY = Backoff(0.1, 2.0)

# Keeps a node that answers long polls at once from being asked in a tight loop.
AFTER_EARLY_REPLY = Backoff(0.02, 1.0)


def now() -> float:
    return asyncio.get_running_loop().time()


class TokenBucket:
    """Allows something a few times at once, and from then on once in each period."""

    def __init__(self, most: int, period: float) -> None:
        self._most = most
        self._period = period
        self._full_at = now()

    @property
    def has_any(self) -> bool:
        return self._full_at - now() <= (self._most - 1) * self._period

    @property
    def is_full(self) -> bool:
        return self._full_at <= now()

    def take(self) -> bool:
        """Returns whether there was one to take."""
        if left := self.has_any:
            self._full_at = max(self._full_at, now()) + self._period
        return left

    def give_back(self) -> None:
        self._full_at -= self._period


async def together(steps: Iterable[Awaitable[T]]) -> list[T]:
    """Every step's value, in order. The first failure cancels the others."""
    futures = [asyncio.ensure_future(step) for step in steps]
    try:
        return await asyncio.gather(*futures)
    finally:
        for future in futures:
            future.cancel()
