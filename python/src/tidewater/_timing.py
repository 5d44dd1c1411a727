"""When the client acts, in seconds. The values are the Java client's, and docs/java-client.md gives their reasons."""

import asyncio
import math
from collections.abc import Awaitable, Iterable
from dataclasses import dataclass
from random import Random
from typing import TypeVar

T = TypeVar("T")

DOUBT_AFTER = 0.7
REQUEST_TIMEOUT = 10.0
APPEND_LINGER = 0.002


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


class Patience:
    """Stretches a client's waits while answers are slow.

    Silence is a sign of a frozen node only if answers have been quick. In an overloaded cluster, every client that
    acted on it would add requests and connections, and keep it overloaded.
    """

    _HALF_LIFE = 5.0
    _MOST_STRETCH = 8.0

    def __init__(self) -> None:
        self._slowest = 0.0
        self._noted_at = now()

    def answered(self, delay: float) -> None:
        self._slowest, self._noted_at = max(self._faded(), delay), now()

    def stretch(self, usual: float) -> float:
        """Longer by the factor that puts doubt at twice the slowest recent answer."""
        return usual * min(max(1.0, 2 * self._faded() / DOUBT_AFTER), self._MOST_STRETCH)

    def _faded(self) -> float:
        return self._slowest * math.pow(0.5, (now() - self._noted_at) / self._HALF_LIFE)


def now() -> float:
    return asyncio.get_running_loop().time()


async def together(steps: Iterable[Awaitable[T]]) -> list[T]:
    """Every step's value, in order. The first failure cancels the others."""
    futures = [asyncio.ensure_future(step) for step in steps]
    try:
        return await asyncio.gather(*futures)
    finally:
        for future in futures:
            future.cancel()
