"""Reads proof/values/cases.jsonl, and writes each input in every form that can express it."""

import base64
import json
import math
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import UUID

import numpy as np
import pandas as pd
import pyarrow as pa

REFUSED = ["refused"]


class InexpressibleError(Exception):
    """A form cannot hold the input."""


class Entries(dict[Any, Any]):
    """A map, as opposed to a struct."""


def _time(text: str) -> datetime:
    has_nanoseconds = len(text.partition(".")[2]) == 9
    return pd.Timestamp(text) if has_nanoseconds else datetime.fromisoformat(text)


_SCALARS: dict[str, Callable[[str], Any]] = {
    "decimal": Decimal,
    "float": np.float32,
    "binary": base64.b64decode,
    "uuid": UUID,
    "date": date.fromisoformat,
    "timestamp": _time,
    "timestamptz": _time,
}


def untagged(value: Any, map_class: type = dict) -> Any:
    match value:
        case dict():
            return {name: untagged(item, map_class) for name, item in value.items()}
        case ["list", *items]:
            return [untagged(item, map_class) for item in items]
        case ["map", *items]:
            parts = [untagged(item, map_class) for item in items]
            return map_class(zip(parts[::2], parts[1::2], strict=True))
        case [tag, text]:
            return _SCALARS[tag](text)
    return value


@dataclass(frozen=True)
class Case:
    number: int
    given: Any
    type: str
    stored: Any
    only: str = ""

    @property
    def column(self) -> str:
        return f"c{self.number}"

    def is_for(self, form: str) -> bool:
        return {
            "": True,
            "typed": form not in ("csv", "jsonl"),
            "not csv": form != "csv",
            "text": form in ("csv", "jsonl"),
            "objects": form in ("dicts", "pandas objects"),
            "columns": form in ("arrow", "parquet"),
        }[self.only] and not (form.startswith("pandas") and isinstance(self.given, float) and math.isnan(self.given))

    def as_arrow(self) -> pa.Array:
        try:
            return _arrow(untagged(self.given, Entries))
        except (pa.ArrowException, OverflowError):
            raise InexpressibleError from None

    def as_json(self) -> str:
        return _json(untagged(self.given))

    def as_cell(self) -> str:
        text = self.given if isinstance(self.given, str) else self.as_json()
        return "" if self.given is None else '"' + text.replace('"', '""') + '"'


def _arrow(value: Any) -> pa.Array:
    if isinstance(value, Entries):
        return pa.MapArray.from_arrays([0, len(value)], pa.array(value.keys()), pa.array(value.values()))
    if isinstance(value, UUID):
        return pa.array([value.bytes], pa.uuid())
    if isinstance(value, pd.Timestamp):
        return pa.array([value], pa.timestamp("ns"))
    if type(value) is int and abs(value) > 2**63 - (value > 0):
        return pa.array([value], pa.uint64() if 0 < value < 2**64 else pa.decimal128(38))
    return pa.array([value])


def _json(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ",".join(f"{json.dumps(str(name))}:{_json(item)}" for name, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ",".join(map(_json, value)) + "]"
    if isinstance(value, bytes | UUID | date | np.float32):
        raise InexpressibleError
    return str(value) if isinstance(value, Decimal) else json.dumps(value)


_LINES = (Path(__file__).parents[2] / "proof/values/cases.jsonl").read_text().splitlines()
CASES = [Case(number, *json.loads(line)) for number, line in enumerate(_LINES, 1)]
