"""Administrators who each keep one rule, beside the others' changes, and whose old requests arrive again and again."""

import random
from collections.abc import Callable
from dataclasses import dataclass

from history_check.load import tables
from history_check.load.client import Client
from history_check.load.tables import Table
from history_check.record import Json, outcome

SCHEMA = {"type": "struct", "fields": [{"id": 1, "name": "at", "required": False, "type": "timestamptz"}]}
KEEP_MILLIS = [None, 86_400_000, 172_800_000]


@dataclass
class Rule:
    name: str
    values: list[object]
    read: Callable[[], Json]  # all the rules of its table or namespace
    change: Callable[[object], Json]

    def value_in(self, rules: Json) -> object:
        value = rules.get(self.name)
        return value["keep_millis"] if isinstance(value, dict) else value


class Steward:
    def __init__(self, client: Client, rule: Rule) -> None:
        self._client, self._rule = client, rule
        self._value = rule.values[0]
        self._sent: list[Json] = []

    def step(self) -> None:
        client, rule = self._client, self._rule
        self._value = random.choice([each for each in rule.values if each != self._value])
        while True:
            self._sent = [*self._sent[-5:], rule.change(self._value) | {"from_revision": rule.read()["revision"]}]
            if outcome(client.call(self._sent[-1])) not in ("commit_forgotten", "schema_conflict"):
                break
        client.call(random.choice(self._sent))
        sent = client.recorder.now()
        found = rule.value_in(rule.read())
        client.recorder.add("rule", sent, {"rule": rule.name, "value": self._value}, {"value": found})


def stewards(client: Client, table: Table, namespace: str) -> list[Steward]:
    def of_the_table() -> Json:
        return dict(tables.describe(client, table)["definition"]["rules"])

    def of_the_namespace() -> Json:
        return dict(client.call({"op": "describe_namespace", "namespace": namespace})["rules"])

    def change(kind: str, **fields: object) -> Json:
        return table.request("change_table", from_schema_id=0, change={"kind": kind, **fields})

    def set_default(keep: object) -> Json:
        return {"op": "set_default_retention", "namespace": namespace, "retention": _retention(keep)}

    rules = [
        Rule("writers_may_replace", [False, True], of_the_table, lambda on: change("allow_replace", allowed=on)),
        Rule("gains_columns", [False, True], of_the_table, lambda on: change("gain_columns", on=on)),
        Rule(
            "retention", [*KEEP_MILLIS], of_the_table, lambda keep: change("set_retention", retention=_retention(keep))
        ),
        Rule("retention", [*KEEP_MILLIS], of_the_namespace, set_default),
    ]
    return [Steward(client, rule) for rule in rules]


def _retention(keep_millis: object) -> Json | None:
    return {"column": "at", "keep_millis": keep_millis} if keep_millis else None
