"""Promise 6, for a job with several outputs. Each output row has an input row's id, and names the run that made it."""

from collections import Counter

from history_check.judge.cases import Cases
from history_check.judge.facts import Facts
from history_check.record import NO_REPLY, Event

# A run may be fenced or killed. Its receipts may expire while it is frozen, and later runs make its outcome unknown.
ENDINGS = {"done", "transaction_fenced", "commit_forgotten", "no_such_table", NO_REPLY}


def jobs_reach_every_output_once(facts: Facts) -> Cases:
    runs = {event.request["run"]: event for event in facts.of("job_run")}
    reads = [(event, dict(event.reply["rows"])) for event in facts.of("job_output", "rows")]
    made_by = {each: run for _, held in reads for each, run in held.items()}
    sizes = Counter(made_by.values())
    fed = {each for event in facts.of("job_feed") for each in event.request["ids"]}
    for run in runs.values():
        yield None if run.outcome in ENDINGS else f"{run} got {run.reply}"
    for read, held in reads:
        counts = Counter(held.values())
        if len(held) < len(read.reply["rows"]) or not held.keys() <= fed:
            yield f"{read} holds an id twice, or one that nobody sent"
        elif any(made_by[each] != run for each, run in held.items()):
            yield f"{read} has an id from another run than a later read has"
        elif torn := [run for run in counts if counts[run] != sizes[run]]:
            yield f"{read} holds a part of {runs[torn[0]]}"
        elif fenced := [run for run in counts if runs[run].outcome == "transaction_fenced"]:
            yield f"{read} holds {runs[fenced[0]]}, which was fenced"
        else:
            missing = _due(facts, reads, read) - held.keys()
            yield f"{read} lacks the ids {sorted(missing)[:10]}" if missing else None


def outputs_keep_in_step(facts: Facts) -> Cases:
    """An output loses no run, is at most one behind another, and has every earlier run once the job is opened again."""
    reads = [(event, {run for _, run in event.reply["rows"]}) for event in facts.of("job_output", "rows")]
    for read, held in reads:
        earlier = [(event, runs) for event, runs in reads if event.done < read.sent]
        own = {run for event, runs in earlier if event.request["table"] == read.request["table"] for run in runs}
        if own - held:
            yield f"{read} lacks a run that an earlier read of it held"
        elif len(behind := {run for _, runs in earlier for run in runs} - held) > 1:
            yield f"{read} is {len(behind)} runs behind another output"
        else:
            missing = _passed_by_opening(facts, read) - {each for each, _ in read.reply["rows"]}
            yield f"{read} lacks the ids {sorted(missing)[:10]}, which the job had passed" if missing else None


def _passed_by_opening(facts: Facts, read: Event) -> set[int]:
    """The ids that the last opening before this read did not find new, although they had been fed."""
    openings = [event for event in facts.of("job_open") if event.done < read.sent]
    return {each for last in openings[-1:] for each in _fed_before(facts, last.sent) - set(last.reply["new"])}


def _fed_before(facts: Facts, time: float) -> set[int]:
    return {each for event in facts.of("job_feed", "done") if event.done < time for each in event.request["ids"]}


def _due(facts: Facts, reads: list[tuple[Event, dict[int, str]]], read: Event) -> set[int]:
    """A run that succeeded has covered all that was fed, or that any output showed, before it began."""
    began = max((run.sent for run in facts.of("job_run", "done") if run.done < read.sent), default=0)
    return _fed_before(facts, began).union(*(held for earlier, held in reads if earlier.done < began))
