"""Writes Python's values as JSON in which none loses its class or a digit, for a node to convert."""

import base64
import json
import uuid
from collections.abc import Callable, Iterable
from datetime import date, datetime
from decimal import Decimal
from typing import Any

import pyarrow as pa

from tidewater._optional import if_imported

from ._frames import Single, items_of
from ._iterables import Allowance, Cells, Foreign, named_values

_AS_THEY_ARE = frozenset({str, float, bool, type(None)})
_LONG = range(-(2**63), 2**63)

_LONGEST_NAME = 10_000

# A node would cut a timestamp to microseconds, and refuses a tag that it does not know.
_TOO_FINE = "timestamp with nanoseconds"


def tag(row: Any, cells: Cells) -> Any:
    """It uses up any iterator among the row's values, so it must be done only once. What is no row becomes null."""
    pairs = named_values(row.as_py() if isinstance(row, pa.Scalar) else row)
    if pairs is None:
        return None
    tagged = [(key, item if type(item) in _AS_THEY_ARE else cells.walked(_tagged, key, item)) for key, item in pairs]
    return _named(tagged, lambda key: cells.walked(_tagged, None, key))


def _named(pairs: list[tuple[Any, Any]], tag_key: Callable[[Any], Any]) -> Any:
    # A MultiDict may give a key twice, which a node refuses in a map.
    if all(type(key) is str and len(key) < _LONGEST_NAME for key, _ in pairs) and len(named := dict(pairs)) == len(
        pairs
    ):
        return named
    return ["map", *(part for key, item in pairs for part in (tag_key(key), item))]


def dumps(tagged_rows: list[Any]) -> bytes:
    text = json.dumps(tagged_rows, separators=(",", ":"), ensure_ascii=False, check_circular=False)
    # Half a surrogate pair becomes JSON's own escape, so that a node can refuse its row.
    return text.encode(errors="backslashreplace")


def _tagged(value: Any, allowance: Allowance, depth: int) -> Any:
    kind = type(value)
    if kind in _AS_THEY_ARE or (kind is int and value in _LONG):
        return value
    if kind is list:
        return _listed(value, allowance, depth)
    # Arrow's structs and maps are mappings too, even when they are null.
    if isinstance(value, pa.Scalar):
        return _tagged(value.as_py(), allowance, depth + 1)
    if (pairs := named_values(value)) is not None:
        allowance.spend(len(value), depth)
        tagged = [(key, _tagged(item, allowance, depth + 1)) for key, item in pairs]
        return _named(tagged, lambda key: _tagged(key, allowance, depth + 1))
    return _other(value, allowance, depth)


def _listed(values: Iterable[Any], allowance: Allowance, depth: int) -> Any:
    return ["list", *(_tagged(item, allowance, depth + 1) for item in allowance.items_of(values, depth))]


def _other(value: Any, allowance: Allowance, depth: int) -> Any:
    if (pandas := if_imported("pandas")) and (value is pandas.NaT or value is pandas.NA):
        return None
    if pandas and isinstance(value, pandas.Timestamp) and value.tzinfo is not None:
        # pandas garbles the text of a time that has nanoseconds and an offset with seconds.
        value = value.tz_convert("UTC")
    if isinstance(value, datetime) and getattr(value, "nanosecond", 0) > 0:
        return [_TOO_FINE, value.isoformat()]
    if isinstance(value, datetime):
        return ["timestamp" if value.utcoffset() is None else "timestamptz", value.isoformat()]
    if isinstance(value, date):
        return ["date", value.isoformat()]
    if isinstance(value, Single):
        return ["float", repr(value)]
    if isinstance(value, str | float):
        return value
    if isinstance(value, int | Decimal):
        exact = Decimal(value)
        return ["decimal", str(exact)] if exact.is_finite() else float("nan" if exact.is_nan() else exact)
    if isinstance(value, bytes | bytearray | memoryview):
        return ["binary", base64.b64encode(bytes(value)).decode()]
    if isinstance(value, uuid.UUID):
        return ["uuid", str(value)]
    if (numpy := if_imported("numpy")) and isinstance(value, numpy.generic | numpy.ndarray) and not value.ndim:
        return None if value is numpy.ma.masked else _from_numpy(numpy, value[()], allowance, depth)
    # A frame would give the names of its columns.
    if isinstance(value, Iterable) and not hasattr(value, "columns"):
        return _listed(items_of(value), allowance, depth)
    foreign = value if isinstance(value, Foreign) else Foreign.of(value)
    return [foreign.kind, foreign.text]


def _from_numpy(numpy: Any, value: Any, allowance: Allowance, depth: int) -> Any:
    """`item()` would turn a time of nanoseconds into an integer, and give a 32-bit float digits that it never had."""
    if isinstance(value, numpy.datetime64 | numpy.timedelta64) and numpy.isnat(value):
        return None
    if isinstance(value, numpy.datetime64):
        if numpy.datetime_data(value.dtype)[0] in ("Y", "M", "W", "D"):
            return ["date", str(numpy.datetime_as_string(value, "D"))]
        micros = value.astype("datetime64[us]")
        return ["timestamp", str(micros)] if micros == value else [_TOO_FINE, str(value)]
    if isinstance(value, numpy.timedelta64 | numpy.void | numpy.complexfloating):
        return [f"NumPy {type(value).__name__}", str(value)[:100]]
    if isinstance(value, numpy.float16 | numpy.float32):
        return ["float", repr(float(value))]
    if isinstance(value, numpy.longdouble):
        return _other(Decimal(str(value)), allowance, depth)
    allowance.spend(1, depth)
    return _tagged(value.item() if isinstance(value, numpy.generic) else value, allowance, depth + 1)
