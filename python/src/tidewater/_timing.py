"""When the client acts, in seconds. The values are the Java client's, and docs/connection.md gives their reasons."""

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


async def together(steps: Iterable[Awaitable[T]]) -> list[T]:
    """Every step's value, in order. The first failure cancels the others."""
    futures = [asyncio.ensure_future(step) for step in steps]
    try:
        return await asyncio.gather(*futures)
    finally:
        for future in futures:
            future.cancel()
