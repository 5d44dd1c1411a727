"""How long work waits while no fault is on. The manual gives no bound, so the run's terms must."""

from collections import defaultdict
from collections.abc import Iterator

from history_check.judge.cases import Cases
from history_check.judge.facts import Facts
from history_check.record import PYTHON_CLIENT, Event


def waits_end_with_the_fault(facts: Facts) -> Cases:
    if most := facts.of("start")[0].request["most_wait_seconds"]:
        for _, event, wait in sorted(_calm_waits(facts), key=lambda each: -each[2]):
            yield f"{event} {event.request.get('op')} waited {wait:.1f} s with no fault on" if wait > most else None


def describe_waits(facts: Facts) -> str:
    by_kind = defaultdict(list)
    for kind, _, wait in _calm_waits(facts):
        by_kind[kind].append(wait)
    return "; ".join(
        f"{kind} {' / '.join(f'{sorted(waits)[int(share * (len(waits) - 1))]:.1f}' for share in (0.5, 0.99, 1))} s"
        for kind, waits in by_kind.items()
    )


def _calm_waits(facts: Facts) -> Iterator[tuple[str, Event, float]]:
    """For each piece of work that a client saw through, its longest stretch with no fault on, less its crowded time."""
    faults = sorted((fault.sent, fault.done) for fault in facts.of("fault"))
    crowds = facts.of("crowded")

    def roomy_seconds(began: float, ended: float) -> float:
        return ended - began - sum(max(0, min(ended, each.done) - max(began, each.sent)) for each in crowds)

    work = {
        "calls sent again": facts.of("retried"),
        "the Python client's appends": [each for each in facts.of("append", "appended") if each.node == PYTHON_CLIENT],
        # A resumed ticket's time begins at its seal, however long it was then left alone.
        "checkpoints": [each for each in facts.of("checkpoint", "progress") if not each.request["resumed"]],
    }
    for kind, events in work.items():
        for event in events:
            longest, calm_since = 0.0, event.sent
            for began, ended in faults:
                if began < event.done and ended > calm_since:
                    longest, calm_since = max(longest, roomy_seconds(calm_since, began)), ended
            if (longest := max(longest, roomy_seconds(calm_since, event.done))) > 0:
                yield kind, event, longest
