from bisect import bisect_left
from collections.abc import Callable, Iterable
from itertools import accumulate


class Frontier:
    """What was known by each instant: the join of all values whose replies had arrived by then."""

    def __init__(self, learnt: Iterable[tuple[float, int]], join: Callable[[int, int], int]) -> None:
        ordered = sorted(learnt, key=lambda each: each[0])
        self._times = [time for time, _ in ordered]
        self._joined = list(accumulate((value for _, value in ordered), join, initial=0))

    def before(self, time: float) -> int:
        return self._joined[bisect_left(self._times, time)]
