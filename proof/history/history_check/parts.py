"""What the load and the judge agree on about the tables that lose rows and columns."""

from typing import Any

from history_check.record import Json

KEEP_SECONDS = 12
# A row's part is its place in the batch, modulo 4. This is how old its time is when it is made; the last part has none.
AGES_SECONDS = [0, 8, 30, None]
PARTS = len(AGES_SECONDS)
FIXED_FIELDS: list[Json] = [
    {"id": 1, "name": "batch", "required": True, "type": "long"},
    {"id": 2, "name": "place", "required": True, "type": "long"},
    {"id": 3, "name": "part", "required": True, "type": "long"},
    {"id": 4, "name": "at", "required": False, "type": "timestamptz"},
]


def value_columns(schema: Json) -> dict[str, int]:
    """The names and ids of the columns that are added, renamed and dropped."""
    return {each["name"]: each["id"] for each in schema["fields"][len(FIXED_FIELDS) :]}


def weight_of(field: Any) -> Any:
    """Of an id or an array of them. A sum of weights stands for a set of fields."""
    return field**3
