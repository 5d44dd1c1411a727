"""What a check yields: one item for each case, None if it holds and otherwise the evidence."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator

from history_check.judge.frontier import Frontier
from history_check.record import Event

Cases = Iterator[str | None]


def never_falls(what: str, seen: Iterable[tuple[Hashable, Event, int]]) -> Cases:
    """For each key, a later event gives a number at least as high."""
    by_key: dict[Hashable, list[tuple[Event, int]]] = defaultdict(list)
    for key, event, number in seen:
        by_key[key].append((event, number))
    for key, numbers in by_key.items():
        highest = Frontier(((event.done, number) for event, number in numbers), max)
        for event, number in numbers:
            earlier = highest.before(event.sent)
            yield f"{event} gave {what} {number} after {earlier}, for {key}" if number < earlier else None


def never_differs(what: str, seen: Iterable[tuple[Hashable, Event, object]]) -> Cases:
    """For each key, every event gives the same value."""
    first: dict[Hashable, tuple[Event, object]] = {}
    for key, event, value in seen:
        other, expected = first.setdefault(key, (event, value))
        yield f"{what} of {key} is {value} in {event}, but {expected} in {other}" if value != expected else None
