"""When a node may say that it cannot tell a repeat from another write: "Repeats" in docs/guarantees.md."""

from collections import defaultdict
from math import inf

from history_check.judge.cases import Cases
from history_check.judge.facts import Batch, Facts
from history_check.record import UNKNOWN_OUTCOMES, Event

BATCHES_REMEMBERED = 8192


def repeats_are_confirmed(facts: Facts) -> Cases:
    yield from _of_batches(facts)
    yield from _of_pruned_tables(facts)
    yield from _of_rules(facts)


def _of_batches(facts: Facts) -> Cases:
    claims, copies = defaultdict(list), defaultdict(list)
    for event in facts.of("read_tablet", "tablet"):
        claims[event.request["table_id"], event.request["tablet"]].append(event)
    for event in facts.of("append"):
        copies[event.request.get("writer")].append(event)
    for event in facts.of("append"):
        if event.outcome == "appended":
            yield None
        elif event.outcome == "commit_forgotten" and not event.request["spoiled"]:
            request = event.request
            batch = facts.table_of(event).batches[request["batch"]]
            later = (each for each in copies[request.get("writer")] if each.request["batch"] > request["batch"])
            if batch.sent < facts.upgraded:
                yield None  # an earlier release does not confirm a repeat once the columns have changed
            elif not any(each.sent < event.done for each in later):
                yield f"{event}, its writer's last batch, got {event.reply}"
            elif _may_be_forgotten(facts, batch, event, claims[request["table_id"], request["tablet"]]):
                yield None
            else:
                yield f"{event} got {event.reply} from the owner that stored {batch}, first sent at {batch.sent:.3f}"


def _may_be_forgotten(facts: Facts, batch: Batch, copy: Event, claims: list[Event]) -> bool:
    if not batch.request["count"] and copy.sent < batch.acknowledged:
        return True  # a cursor that a later batch has overtaken is never stored
    before = {_claim(each) for each in claims if each.done < batch.sent}
    if not any(_claim(each) in before for each in claims if each.sent > copy.done):
        return True
    batches = (each for table in facts.tables.values() for each in table.batches.values())
    since = sum(batch.sent < each.acknowledged and each.sent < copy.done and not each.refused for each in batches)
    return since > BATCHES_REMEMBERED or _met_a_widened_float(facts, copy)


def _claim(event: Event) -> tuple[str, int]:
    return event.reply["shard"], event.reply["epoch"]


def _met_a_widened_float(facts: Facts, copy: Event) -> bool:
    """docs/known-issues.md. Only a batch that names no schema can be read in two."""
    return isinstance(copy.request["token"], str) and any(
        change.request["table_id"] == copy.request["table_id"]
        and change.request.get("widens") == "float"
        and change.sent < copy.done
        for change in facts.of("alter_table")
    )


def _of_pruned_tables(facts: Facts) -> Cases:
    copies = facts.of("put_copy")
    for event in facts.of("put_copy", "commit_forgotten"):
        own = [each for each in copies if each.request["sender"] == event.request["sender"]]
        followed = any(each.request["number"] > event.request["number"] and each.sent < event.done for each in own)
        is_old = any(each.request == event.request and each.sent < facts.upgraded for each in own)
        yield None if followed or is_old else f"{event}, its sender's last, got {event.reply}"


def _of_rules(facts: Facts) -> Cases:
    for kind, owner, what in [
        ("change_table", "table_id", "change"),
        ("set_default_retention", "namespace", "retention"),
    ]:
        changes = facts.of(kind)
        for event in facts.of(kind, "commit_forgotten"):
            overtaken = any(
                other.request[owner] == event.request[owner]
                and other.request[what] != event.request[what]
                and other.sent < event.done
                and _revision_after(other) > event.request["from_revision"]
                for other in changes
            )
            yield None if overtaken else f"{event} got {event.reply}, though no rule had changed"


def _revision_after(change: Event) -> float:
    """The highest that this copy may have made."""
    if change.outcome in UNKNOWN_OUTCOMES:
        return inf
    return float(change.reply.get("definition", change.reply).get("rules", {}).get("revision", 0))


def rules_stay_as_set(facts: Facts) -> Cases:
    """Each rule has one administrator, whose earlier requests must never undo its last."""
    for event in facts.of("rule"):
        yield (
            None
            if event.reply["value"] == event.request["value"]
            else f"{event} found {event.reply}, not {event.request}"
        )


def parts_are_committed_once(facts: Facts) -> Cases:
    for event in facts.of("recommit"):
        yield f"{event} committed a part again" if event.outcome == "appended" else None
