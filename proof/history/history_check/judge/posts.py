"""What an `Idempotency-Key` promises: docs/posting-rows.md.

A post is also one of its table's batches, so the other checks find one that is lost, torn or stored twice.
"""

from collections import defaultdict
from math import inf

from history_check.judge.cases import Cases
from history_check.judge.facts import Batch, Facts


def keys_hold_one_post(facts: Facts) -> Cases:
    """The rows that a key holds get the same answer each time, and any others get `key_reused`."""
    for table in facts.tables.values():
        by_key: dict[str, list[Batch]] = defaultdict(list)
        for batch in table.batches.values():
            if key := batch.request.get("key"):
                by_key[key].append(batch)
        for key, posts in by_key.items():
            stored = [each for each in posts if each.acknowledged < inf or each.bit & table.ever_read]
            yield f"the key {key} holds both {stored[0]} and {stored[1]}" if len(stored) > 1 else None
            for post in posts:
                yield from _answers(post, min((each.sent for each in stored if each is not post), default=inf))


def _answers(post: Batch, taken: float) -> Cases:
    for copy in post.copies:
        if copy.outcome == "key_reused":
            yield f"{copy} was refused, though its key held no other rows" if copy.done < taken else None
        elif copy.outcome == "appended":
            right = copy.reply["rows"] == post.request["count"] and not post.request["spoiled"]
            yield None if right else f"{copy} got {copy.reply} for {post}"
