"""Makes the rows that delete keys."""

from collections.abc import Iterable, Mapping
from typing import Any, TypeAlias

import pyarrow as pa

from .._errors import ErrorCode, TidewaterError
from .._tables import Table
from .._values import _frames
from .._values._fitting import ArrowStream, Rows
from .._values._iterables import named_values

Keys: TypeAlias = ArrowStream | Iterable[Any]

_DELETE = "_delete"


def markers(table: Table, keys: Any) -> Rows:
    """A table that deletes no keys is refused, since it would store them as rows."""
    if not table.key or table.keep == "first":
        what = "keeps each key's first row" if table.key else "has no primary key"
        why = f"{table.name} {what}, so a writer cannot delete keys. Delete its rows by a filter"
        raise TidewaterError(ErrorCode.BAD_REQUEST, why)
    if _frames.is_frame_of("pandas", keys):
        return keys.assign(**{_DELETE: True})  # type: ignore[no-any-return]
    names = table.key + ([table.version_column] if table.version_column else [])
    if len(names) == 1 and _is_column_of_integers(keys):
        keys = pa.table({names[0]: keys})
    if isinstance(keys, pa.Array | pa.ChunkedArray):
        keys = keys.to_pylist()
    elif _frames.is_frame_of("polars", keys) or (_frames.exports_arrow(keys) and not hasattr(keys, "to_list")):
        rows = _frames.table_of(keys)
        rows = rows.drop_columns([name for name in rows.column_names if name == _DELETE])
        return rows.append_column(_DELETE, pa.repeat(True, rows.num_rows))  # type: ignore[no-any-return]
    if isinstance(keys, Mapping | str | bytes) or not isinstance(keys, Iterable):
        raise TypeError("delete_keys takes a frame or a list of keys: write [key]")
    return [_named(key, names) | {_DELETE: True} for key in keys]


def _is_column_of_integers(keys: Any) -> bool:
    """Those of NumPy or pandas, whose items would each need converting."""
    return getattr(getattr(keys, "dtype", None), "kind", None) in ("i", "u") and keys.ndim == 1


def _named(key: Any, names: list[str]) -> dict[str, Any]:
    if (pairs := named_values(key)) is not None:
        return dict(pairs)
    values = key if isinstance(key, tuple | list) else (key,)
    if len(values) != len(names):
        raise TidewaterError(ErrorCode.BAD_ROWS, f"deleting {key!r:.100} needs a value for each of {', '.join(names)}")
    return dict(zip(names, values, strict=True))
