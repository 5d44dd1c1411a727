"""Turns whatever a job appends into rows that a node will accept.

The value rules live in the nodes. Values that are already of their columns' types need none, and all others are sent to
a node as they are, to be converted or rejected. That happens before a batch gets its offset: renumbering the batches
behind a refused one would give one offset two meanings, and a late copy of the first could then be stored.
"""

import re
from collections import Counter, deque
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import date
from decimal import Decimal
from functools import cache, cached_property
from itertools import chain
from math import inf, isnan
from numbers import Real
from typing import Any, NamedTuple, Protocol, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from .._errors import ErrorCode, TidewaterError
from .._net._protocol import Message
from .._unbroken import mapped, unbroken
from . import _frames, _objects, _schema, _tagged
from ._batches import PART_BYTES, check_size, divide, stream_of
from ._iterables import Cells, named_values
from ._lookahead import Lookahead, sample_of
from ._native import Encoder

_CONVERSIONS_AT_ONCE = 4
_DICTS_AT_A_TIME = 5000
_MOST_NARROWER_FITTERS = 64

# A node holds the nulls that it fills in, which the size of a batch does not count.
_MOST_VALUES_LEFT_OUT = 500_000

# An append is checked whole before any of it is queued, and a generator may never end.
_MOST_ROWS_FROM_AN_ITERABLE = 10_000_000
_MOST_BYTES_FROM_AN_ITERABLE = 4 << 30

_UNNAMED_INDEX = re.compile(r"__index_level_\d+__")
_OF_EACH_KIND = {type(value): value for value in (True, 1, 1.0, Decimal(1), b"", date(2000, 1, 1))}


class ArrowStream(Protocol):
    """An Arrow table or record batch, a pandas or Polars frame, or anything else that exports Arrow."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Rows: TypeAlias = ArrowStream | Iterable[Mapping[str, Any]]
OnRejected: TypeAlias = Callable[[Mapping[str, Any], TidewaterError], None]

# Starts a `convert_rows` call with these fields, and gives a function that waits for its reply.
Convert: TypeAlias = Callable[[Message], Callable[[], Message]]

# Some rows of the input, as Arrow or tagged, and the number that each has there.
_Piece: TypeAlias = tuple[pa.Table | list[Any], Sequence[int]]

# Gives tagged rows of the same append that come after a piece.
_Following: TypeAlias = Callable[[], Iterable[Any]]


def schema_of(like: Any) -> pa.Schema:
    """The columns of a frame or table, or of anything that `pyarrow.schema` takes."""
    if _frames.is_frame_of("pandas", like):
        columns = _frames.with_named_index(like).items()
        return pa.schema([(str(name), _type_of_series(series)) for name, series in columns])
    if _frames.is_series_of_objects(like):
        raise TypeError("a Series of objects has no columns: give a frame, such as pandas.DataFrame(list(series))")
    if hasattr(like, "__arrow_c_stream__"):
        given = pa.RecordBatchReader.from_stream(like).schema
        return pa.schema([field for field in given if not _UNNAMED_INDEX.fullmatch(field.name)])
    return pa.schema(like)


def _type_of_series(series: Any) -> pa.DataType:
    """Objects of mixed kinds or shapes are text, which holds a dict or a list as JSON."""
    try:
        arrow = pa.Schema.from_pandas(series.to_frame("column"), preserve_index=False).types[0]
    except (pa.ArrowException, OverflowError):
        if series.dtype != object:
            raise
        return pa.string()
    has_no_fields = _frames.holds(arrow, lambda part: pa.types.is_struct(part) and not part.num_fields)
    return pa.string() if has_no_fields else arrow


class _Level(NamedTuple):
    """A level of a Series' index, and what its column is called now."""

    name: str
    column: str
    values: Any

    def is_among(self, names: Iterable[Any]) -> bool:
        own = (self.name.strip().lower(), self.column.strip().lower())
        return any(str(name).strip().lower() in own for name in names)

    def is_copied_in(self, series: Any) -> bool:
        """Whether each row holds its value under another name, so that nothing is lost without this level."""
        return all(
            any(
                isinstance(own, str | Real) and own == value and not self.is_among([name])
                for name, own in named_values(row) or ()
            )
            for part in (slice(1), slice(1, None))
            for row, value in zip(
                _frames.objects_of(series.iloc[part]), _frames.objects_of_pandas(self.values.iloc[part]), strict=True
            )
        )


class Writer(Protocol):
    """Whose rows are fitted. `fitter` is that of its newest schema, and `gains` whether its table gains columns."""

    fitter: "Fitter"
    gains: bool
    cuts_nanoseconds: bool

    def bring(self, columns: Message) -> "Fitter": ...

    def gains_now(self) -> bool: ...

    def has_place_now(self, name: str) -> bool: ...

    def column_for(self, name: str) -> str | None: ...


class Fitter:
    """Fits rows to one schema. `later_id` is that schema's id, unless the writer was opened in it. Thread-safe."""

    def __init__(
        self,
        schema: pa.Schema,
        convert: Convert,
        on_rejected: OnRejected | None,
        writer: Writer | None = None,
        later_id: int | None = None,
    ) -> None:
        self.schema = schema
        self.later_id = later_id
        self._writer = writer
        self._convert = convert
        self._on_rejected = on_rejected
        self._narrower: dict[frozenset[str], Fitter] = {}

    @property
    def latest(self) -> "Fitter":
        return self if self._writer is None else self._writer.fitter

    @cached_property
    def encoder(self) -> Encoder:
        return Encoder(self.schema)

    # A stream of exact dicts needs none of these, and they take 20 ms for a thousand columns.
    @cached_property
    def _packers(self) -> dict[str, _objects.Packer]:
        return {field.name: _objects.Packer(field) for field in self.schema}

    @cached_property
    def _names(self) -> frozenset[str]:
        return frozenset(self.schema.names)

    @cached_property
    def _cells(self) -> Cells:
        return Cells(self.schema)

    @cached_property
    def _with_doubles(self) -> pa.Schema:
        return _schema.with_doubles(self.schema)

    @cached_property
    def _conversion(self) -> Message:
        """Only the table's owner rounds to a float, since the column may be a double by now."""
        return {"schema": _schema.from_arrow(self.schema), "unrounded": True}

    def narrowed_to(self, rows: Any) -> "Fitter":
        """A fitter of only the columns that a small input names. A node makes the others null."""
        named = _names_in(rows, _MOST_VALUES_LEFT_OUT // len(self._names))
        if not named or not named <= self._names or 2 * len(named) > len(self._names):
            return self
        if (fitter := self._narrower.get(named)) is None:
            kept = pa.schema([field for field in self.schema if field.name in named or not field.nullable])
            fitter = Fitter(kept, self._convert, self._on_rejected, self._writer, self.later_id)
            if len(self._narrower) >= _MOST_NARROWER_FITTERS:
                self._narrower.clear()
            self._narrower[named] = fitter
        return fitter

    def fit(self, rows: Any, rest: Lookahead | None = None) -> pa.Table:
        """The rows that fit, in order. They are in this schema or a later one, or in that with doubles for floats.

        If `rows` is an iterable of only the first rows of an append, the `rest` have a say in new columns' types.
        """
        rejected: dict[int, str] = {}
        row_at: Callable[[int], Any]
        if _frames.is_empty_series(rows):
            rows = []
        levels = list(self._levels_to_keep(rows))
        if _frames.is_series_of_objects(rows):
            # Arrow would guess one type for each key, and force every value into it.
            rows = _with_levels(self._rows_in(rows), levels)
        elif levels:
            rows = self._structs_with_levels(rows, levels)
        if _frames.is_frame_of("polars", rows) and any(mapped(_frames.is_beyond_arrow, rows.dtypes)):
            if len(rows):
                self._check_columns(rows.columns, [_sample_of_polars(series) for series in rows])
            dicts = _frames.dicts_of_polars(rows)
            parts, row_at = self._row_by_row(dicts, _frames.typed_columns_of(rows), rejected), dicts.__getitem__
        elif _frames.is_frame_of("pandas", rows):
            if kind := _frames.unnamed_data_in_index(rows):
                why = f"the frame's index has no name, and holds {kind} values that would be lost"
                how = "name it with rename_axis(), or leave it out with reset_index(drop=True)"
                raise TidewaterError(ErrorCode.BAD_ROWS, f"{why}: {how}")
            frame = _frames.with_named_index(rows)
            parts, row_at = self._from_pandas(frame, rejected), lambda at: frame.iloc[[at]].to_dict("records")[0]
        elif _frames.exports_arrow(rows):
            table = _frames.table_of(rows)
            parts, row_at = self._from_arrow(table, rejected, declared=True), lambda at: _row_of(table, at)
        elif hasattr(rows, "collect"):
            raise TypeError("append takes rows, not a query: collect() it first")
        elif isinstance(rows, Mapping | str | bytes):
            raise TypeError("append takes a table, a frame or a list of dicts: write [row], or pyarrow.table(columns)")
        elif isinstance(rows, list | tuple):
            # A handler may change the job's list.
            listed = list(rows)
            parts, row_at = self._from_dicts(listed, rejected), listed.__getitem__
        else:
            taken: list[tuple[Any, Any]] = []
            parts = self._from_dicts(self._copies(rows, taken), rejected, _MOST_BYTES_FROM_AN_ITERABLE, rest)
            row_at = lambda at: _objects.own_unless_changed(*taken[at], self._cells)  # noqa: E731
        if self._on_rejected is not None:
            for number in sorted(rejected):
                self._on_rejected(row_at(number), _refusal(number, rejected[number]))
        if not parts:
            return pa.Table.from_batches([], self.schema)
        return self._united(parts)

    def moved_here(self, fitted: pa.Table) -> pa.Table:
        """Rows of any of the writer's schemas, in this one. It refuses a value under a name that is no more."""
        if fitted.schema in (self.schema, self._with_doubles):
            return fitted
        gone = [name for name in set(fitted.column_names) - self._names if fitted[name].null_count == len(fitted)]
        return Fitter(self.schema, self._convert, None).fit(fitted.drop_columns(gone))

    def _united(self, tables: list[pa.Table]) -> pa.Table:
        """Some may have brought new columns."""
        if (latest := self.latest).later_id == self.later_id:
            return self.joined(tables)
        return latest.joined(list(mapped(latest.moved_here, tables)))

    def joined(self, tables: list[pa.Table]) -> pa.Table:
        if len(tables) > 1 and any(table.schema != tables[0].schema for table in tables):
            wide = self._with_doubles
            tables = [
                pa.Table.from_arrays([_as_type(each[at], kind) for at, kind in enumerate(wide.types)], schema=wide)
                for each in tables
            ]
        return tables[0] if len(tables) == 1 else pa.concat_tables(tables)

    def _rows_in(self, series: Any) -> list[Any]:
        """A pandas Series may itself be a row, whose cells must not be set aside as rows."""
        items = _frames.objects_of(series)
        are_rows = [named_values(item) is not None for item in items if item is not None]
        if hasattr(series, "index") and not all(are_rows):
            names = [label for label in series.index if isinstance(label, str)]
            if not any(are_rows) or any(mapped(self._has, names)):
                raise TypeError("append takes rows, and this Series holds the cells of one row: give row.to_dict()")
        return items

    def _structs_with_levels(self, series: Any, levels: list[_Level]) -> pa.Table | list[Any]:
        table = _frames.table_of(series)
        for level in levels:
            if not level.is_among(table.column_names):
                if (column := self._from_series(level.name, level.values)) is None:
                    return _with_levels(_frames.objects_of(series), levels)
                table = table.append_column(level.name, column)
        return table

    def _levels_to_keep(self, rows: Any) -> Iterator[_Level]:
        """`groupby` names a key such as a month after the column that it came from, which takes no such value."""
        for name, values in _frames.named_levels_of(rows).items():
            if (field := _field_called(name, self.schema)) is not None:
                level = _Level(name, field.name, values)
                if not (_may_be_derived(values, field.type) or level.is_copied_in(rows)) or self._takes_any(
                    field, values
                ):
                    yield level
            elif self._writer is not None and (column := self._writer.column_for(name.strip().lower())):
                yield _Level(name, column, values)

    def _takes_any(self, field: pa.Field, values: Any) -> bool:
        some = [{field.name: value} for value in _frames.objects_of_pandas(values.dropna())]
        return len(Fitter(pa.schema([field]), self._convert, lambda *_: None).fit(some)) > 0

    def _row_by_row(
        self, rows: list[dict[str, Any]], typed: dict[str, Any], rejected: dict[int, str], *, declared: bool = True
    ) -> list[pa.Table]:
        """Rows that were made from these columns, among others. Text that was declared so is judged as Arrow first."""
        refused = self._losing_zeros(rows, typed) if declared else {}
        if refused and self._on_rejected is None:
            raise _refusal(*min(refused.items()))
        rows = self._with_singles(rows, {name: column.type for name, column in typed.items()})
        parts = self._from_dicts([None if at in refused else row for at, row in enumerate(rows)], rejected)
        rejected |= refused
        return parts

    def _losing_zeros(self, rows: list[dict[str, Any]], typed: dict[str, Any]) -> dict[int, str]:
        """Each text is judged alone. The rows are judged for all else, since they may bring fields or fill a map."""
        texts: dict[pa.Field, list[tuple[int, str]]] = {}
        for name, column in typed.items():
            field = _field_called(name, self.schema)
            if field is not None and _frames.holds(field.type, _is_number) and _frames.has_text(column.type):
                for at, row in enumerate(rows):
                    for place, text in _texts_in(row.get(name), field.type):
                        texts.setdefault(pa.field(field.name, place), []).append((at, text))
        refused: dict[int, str] = {}
        for field, found in texts.items():
            if _frames.holds(field.type, _is_number):
                bad: dict[int, str] = {}
                alone = Fitter(pa.schema([field]), self._convert, lambda *_: None)
                try:
                    alone._from_arrow(pa.table({field.name: [text for _, text in found]}), bad, declared=True)
                except TidewaterError as refusal:
                    if refusal.code is not ErrorCode.BAD_ROWS:
                        raise
                refused |= {found[at][0]: why for at, why in bad.items() if "leading zeros" in why}
        return refused

    def _copies(self, rows: Iterable[Any], taken: list[tuple[Any, Any]]) -> Iterator[Any]:
        """Each row as it is when it is given. For a handler, `taken` gets the job's own object beside it."""
        has_had_a_row = False
        for number, row in enumerate(rows):
            copy = _objects.row_as_it_is_now(row, self._cells)
            has_had_a_row |= isinstance(copy, dict)
            if number >= _DICTS_AT_A_TIME and not has_had_a_row:
                raise TypeError(f"append takes rows, and this {type(rows).__name__} gives {type(row).__name__}")
            if number >= _MOST_ROWS_FROM_AN_ITERABLE:
                raise _endless(f"{_MOST_ROWS_FROM_AN_ITERABLE:,} rows")
            if self._on_rejected is not None:
                taken.append((row, copy))
            yield copy

    def _from_dicts(
        self, rows: Iterable[Any], rejected: dict[int, str], most_bytes: float = inf, rest: Lookahead | None = None
    ) -> list[pa.Table]:
        packed: list[tuple[pa.Table, int, list[int]]] = []
        left = Lookahead(rows)
        under_way: deque[list[Any]] = deque(maxlen=_CONVERSIONS_AT_ONCE)

        def following() -> Iterable[Any]:
            return chain(*under_way, left.tagged(self._cells), () if rest is None else rest.tagged(self._cells))

        @unbroken
        def inexact() -> Generator[_Piece]:
            start, size = 0, 0
            while some := left.take(_DICTS_AT_A_TIME):
                table, others = _objects.pack(some, list(self._packers.values()), self.schema)
                if others:
                    under_way.append([_tagged.tag(some[at], self._cells) for at in others])
                    yield under_way[-1], [start + at for at in others]
                elif table.schema != self.schema:
                    others = list(range(len(some)))
                    yield table, range(start, start + len(some))
                packed.append((table, start, others))
                start, size = start + len(some), size + table.get_total_buffer_size()
                if size > most_bytes:
                    raise _endless(f"{_MOST_BYTES_FROM_AN_ITERABLE >> 30} GiB")

        converted = iter(self._converted(inexact(), rejected, following))
        return [
            self._merged(table, next(converted), others, [at for at in others if start + at not in rejected])
            if others
            else table
            for table, start, others in packed
        ]

    def _from_arrow(self, given: pa.Table, rejected: dict[int, str], *, declared: bool = False) -> list[pa.Table]:
        if not given.num_rows:
            return []
        self._check_ranges(given.schema)
        _refuse_broken_columns(given)
        for level, name in _frames.unlike_namesakes(given).items():
            if not self._has(level):
                why = "the frame's index has this name too, and other values; rename one of them"
                raise TidewaterError(ErrorCode.BAD_ROWS, f'column "{name}": {why}')
        if self._writer is not None and self._writer.gains and pa.null() in given.schema.types:
            given = given.select([at for at, field in enumerate(given.schema) if self._tells_a_type(field)] or [0])
        table = _frames.sliceable(given)
        if table is None:
            self._check_columns(given.column_names, [_sample_of_arrow(column) for column in given.columns])
            typed = dict(zip(given.column_names, given.columns, strict=True))
            return self._row_by_row(given.to_pylist(), typed, rejected, declared=declared)
        # A check costs as much for each column of a part as for thousands of its rows.
        if (whole := _frames.as_table(table, self.schema)) is not None:
            return [whole]
        parts: list[pa.Table | None] = []

        def inexact() -> Iterator[_Piece]:
            start = 0
            for part in divide(table):
                parts.append(None if part is table else _frames.as_table(part, self.schema))
                if parts[-1] is None:
                    cuts = self._writer is not None and self._writer.cuts_nanoseconds
                    exact = part if cuts else _frames.with_nanoseconds_as_text(part)
                    if exact is not part:
                        self._check_columns(part.column_names, [_first_value(column) for column in part.columns])
                    yield exact, range(start, start + part.num_rows)
                start += part.num_rows

        converted = iter(self._converted(inexact(), rejected, declared=declared))
        return [next(converted) if part is None else part for part in parts]

    def _tells_a_type(self, field: pa.Field) -> bool:
        return field.type != pa.null() or self._has(field.name)

    def _has(self, name: str) -> bool:
        return name in self._names or any(name.strip().lower() == own.strip().lower() for own in self._names)

    def _check_ranges(self, given: pa.Schema) -> None:
        """The note outlives a sort, so the values that it stands for could land beside the wrong rows."""
        present = {name.strip().lower() for name in given.names}
        absent = {name.lower() for name in self.schema.names} - present
        try:
            noted = _frames.noted_ranges(given)
        except ValueError:
            if not absent and not (self._writer is not None and self._writer.gains):
                return
            why = "what pandas noted in the Arrow table is damaged, and may stand for a column that it lacks"
            raise TidewaterError(ErrorCode.BAD_ROWS, f"{why}: if not, use replace_schema_metadata()") from None
        for name in noted:
            plain = name.strip().lower()
            if plain in absent or (plain not in present and self._writer and self._writer.has_place_now(plain)):
                why = f'"{name}" is a pandas index of which the Arrow table has only a note, and would be null'
                how = "append the frame itself, or make the table with preserve_index=True"
                raise TidewaterError(ErrorCode.BAD_ROWS, f"{why}: {how}")

    def _from_pandas(self, frame: Any, rejected: dict[int, str]) -> list[pa.Table]:
        if not len(frame):
            return []
        if not len(frame.columns):
            raise TidewaterError(ErrorCode.BAD_ROWS, "the input has rows but no columns")
        names, series = [str(name) for name in frame.columns], [column for _, column in frame.items()]
        columns = [self._from_series(name, each) for name, each in zip(names, series, strict=True)]
        if all(column is not None for column in columns):
            return self._from_arrow(pa.Table.from_arrays(columns, names), rejected)
        objects = list(mapped(_frames.objects_of_pandas, series))
        pairs = zip(columns, objects, strict=True)
        self._check_columns(
            names, [_sample_of(each) if exact is None else _sample_of_arrow(exact) for exact, each in pairs]
        )
        rows = [dict(zip(names, row, strict=True)) for row in zip(*objects, strict=True)]
        types = {name: exact.type for name, exact in zip(names, columns, strict=True) if exact is not None}
        return self._from_dicts(self._with_singles(rows, types), rejected)

    def _with_singles(self, rows: list[dict[str, Any]], given: dict[str, pa.DataType]) -> list[dict[str, Any]]:
        """Changes rows that were made from columns of these types. Only a decimal tells a float from its double."""
        with_decimals = {field.name.lower() for field in self.schema if _frames.holds(field.type, pa.types.is_decimal)}
        for name, arrow in given.items():
            if name.strip().lower() in with_decimals and _frames.holds(arrow, _frames.is_single):
                for row in rows:
                    row[name] = _frames.with_singles(row[name], arrow)
        return rows

    def _from_series(self, name: str, series: Any) -> pa.Array | pa.ChunkedArray | None:
        """None for objects that are not exact. Arrow would guess one type for them all, and force each into it."""
        categories = getattr(series.dtype, "categories", None)
        dtype = (series if categories is None else categories).dtype
        # Arrow would end each of NumPy's bytes of a fixed width at its first zero.
        if getattr(dtype, "char", None) not in ("O", "S"):
            with suppress(pa.ArrowException, TypeError, ValueError):
                return pa.array(series)
        if name not in self._packers:
            return None
        column, others = self._packers[name].pack(_frames.objects_of_pandas(series))
        return None if others else column

    def _check_columns(self, names: list[str], samples: list[pa.Array | pa.ChunkedArray]) -> None:
        """What is wrong with a whole column must refuse a frame, even one that then travels row by row."""
        for name, count in Counter(names).items():
            if count > 1:
                raise TidewaterError(ErrorCode.BAD_ROWS, f'column "{name}": the name appears twice')
        with_maps = {field.name.lower() for field in self.schema if _frames.holds(field.type, pa.types.is_map)}
        # In a row a struct is a dict, which a map takes.
        samples = [
            pa.nulls(1)
            if name.strip().lower() in with_maps and _frames.holds(sample.type, pa.types.is_struct)
            else sample
            for name, sample in zip(names, samples, strict=True)
        ]
        table = pa.Table.from_arrays(samples, names)
        # These say too little to give a new column its type, which its rows will.
        vague = [at for at, field in enumerate(table.schema) if _is_vague(field.type) and not self._has(field.name)]
        if vague and self._writer is not None and self._writer.gains_now():
            table = table.select([at for at in range(len(names)) if at not in vague])
        if table.num_columns:
            call = {"rows": stream_of(table), "set_aside": True, "find_columns": self._writer is not None}
            if "new_columns" in (reply := self._convert(self._conversion | call)()):
                self._for_columns(reply["new_columns"])._check_columns(names, samples)

    def _for_columns(self, columns: Message) -> "Fitter":
        """One of a schema that has them, or else one that refuses them."""
        assert self._writer is not None
        later = self._writer.bring(columns)
        return later if later.later_id != self.later_id else Fitter(self.schema, self._convert, self._on_rejected)

    def _judged_by(self, tagged_rows: Iterable[Any], first: Message) -> Message:
        """The new columns of all these rows, of which a node has seen only the `first` few."""
        assert self._writer is not None
        if not (self._writer.gains or self._writer.gains_now()):
            return first
        named = {field["name"].lower() for field in first["fields"]}
        sample = sample_of(tagged_rows, cache(lambda name: name.strip().lower() in named or not self._has(name)))
        call = {"tagged": True, "set_aside": False, "rows": sample, "find_columns": True}
        columns: Message = self._convert(self._conversion | call)().get("new_columns", first)
        return columns

    def _converted(
        self,
        pieces: Iterator[_Piece],
        rejected: dict[int, str],
        following: _Following = tuple,
        *,
        declared: bool = False,
    ) -> list[pa.Table]:
        """A table for each piece. The next pieces are prepared while a node works."""
        under_way: deque[Callable[[], pa.Table]] = deque()
        tables = []
        for piece in pieces:
            under_way.append(self._start(piece, rejected, following, declared=declared))
            if len(under_way) == _CONVERSIONS_AT_ONCE:
                tables.append(under_way.popleft()())
        return tables + [finish() for finish in under_way]

    def _start(
        self, piece: _Piece, rejected: dict[int, str], following: _Following, *, declared: bool
    ) -> Callable[[], pa.Table]:
        rows, numbers = piece

        def in_halves() -> pa.Table:
            half = len(numbers) // 2
            halves = iter([(rows[:half], numbers[:half]), (rows[half:], numbers[half:])])
            return self._united(self._converted(halves, rejected, following, declared=declared))

        tagged = isinstance(rows, list)
        encoded = _tagged.dumps(rows) if tagged else stream_of(rows)
        if len(encoded) > 2 * PART_BYTES and len(numbers) > 1:
            return in_halves
        check_size(len(encoded), 1)
        fields = {"tagged": tagged, "set_aside": self._on_rejected is not None, "rows": encoded}
        if declared:
            fields["declared"] = True
        wait = self._convert(self._conversion | fields | {"find_columns": self._writer is not None})

        def finish() -> pa.Table:
            try:
                reply = wait()
            except TidewaterError as refusal:
                if refusal.code is ErrorCode.LIMIT_EXCEEDED and len(numbers) > 1:
                    return in_halves()
                raise
            if "new_columns" in reply:
                later, columns = self.latest, reply["new_columns"]
                if later.later_id == self.later_id:
                    later = self._for_columns(self._judged_by(chain(rows, following()), columns) if tagged else columns)
                return later._start(piece, rejected, following, declared=declared)()
            for bad in reply["rejected"]:
                if self._on_rejected is None:
                    raise _refusal(numbers[bad["row"]], bad["message"])
                rejected[numbers[bad["row"]]] = bad["message"]
            table = pa.ipc.open_stream(reply["rows"]).read_all()
            if table.schema in (self.schema, self._with_doubles):
                return table
            has_floats = any(_frames.holds(arrow, pa.types.is_float32) for arrow in table.schema.types)
            return table.cast(self.schema if has_floats else self._with_doubles)

        return finish

    def _merged(self, packed: pa.Table, converted: pa.Table, stand_ins: list[int], accepted: list[int]) -> pa.Table:
        """The packed rows, with each stand-in replaced by its converted row or left out."""
        if len(stand_ins) == packed.num_rows:
            return converted
        sources: list[int | None] = list(range(packed.num_rows))
        for at in stand_ins:
            sources[at] = None
        if accepted and self.latest.later_id != self.later_id:
            # The rows will be fitted again, and a required column would refuse a stand-in's null.
            sound = min(set(range(packed.num_rows)).difference(stand_ins))
            packed = packed.take(pc.fill_null(pa.array(sources, pa.int32()), sound))
        for source, at in enumerate(accepted, packed.num_rows):
            sources[at] = source
        both = self._united([packed, converted]) if accepted else packed
        return both.take(pc.drop_null(pa.array(sources, pa.int32())))


def _names_in(rows: Any, most_rows: int) -> frozenset[Any]:
    """Every name that the input gives a value for, or none if that cannot be told at a glance."""
    is_pandas, is_polars = _frames.is_frame_of("pandas", rows), _frames.is_frame_of("polars", rows)
    if not (is_pandas or is_polars or isinstance(rows, list | pa.Table | pa.RecordBatch)) or len(rows) > most_rows:
        return frozenset()
    if isinstance(rows, list):
        return frozenset().union(*rows) if all(type(row) is dict for row in rows) else frozenset()
    if is_pandas:
        return frozenset([*rows.columns, *(name for name in rows.index.names if name is not None)])
    # What pandas notes in an Arrow table may stand for a column.
    return frozenset(rows.columns if is_polars else () if rows.schema.metadata else rows.schema.names)


def _may_be_derived(values: Any, column: pa.DataType) -> bool:
    """Categories and truth values may come from any column, and all but whole times from a column of times."""
    if str(values.dtype) == "category" or values.dtype.kind == "b":
        return True
    return pa.types.is_temporal(column) and not any(mapped(_is_whole_time, values.dropna()))


def _is_whole_time(value: Any) -> bool:
    """Whether it may name a day, unlike `2024-01`, `13:20:00` or a span. Spreadsheets count days, with a fraction."""
    if isinstance(value, Real):
        number = abs(float(value))
        return number >= 1e7 or (number >= 1e4 and not number.is_integer())
    if not isinstance(value, str):
        return hasattr(value, "hour")
    if re.fullmatch(r"\d{4}-\d\d-\d\d/\d{4}-\d\d-\d\d|[(\[].*,.*[)\]]", value):
        return False
    day, clocks = re.subn(r"\d\d?:\d\d(:\d\d([.,]\d+)?)?", " ", value)
    may_name_a_month = any(len(word) > 2 and word.lower() != "week" for word in re.findall(r"[^\W\d]+", day))
    return len(re.findall(r"\d+", day)) + may_name_a_month + bool(clocks) >= 3 or re.search(r"\d{8}", day) is not None


def _with_levels(rows: list[Any], levels: list[_Level]) -> list[Any]:
    """Gives each row the values of a Series' index, unless it has its own for those columns."""
    for level in levels:
        for at, value in enumerate(_frames.objects_of_pandas(level.values)):
            if (given := named_values(rows[at])) is not None:
                pairs = list(given)
                if not level.is_among(name for name, _ in pairs):
                    rows[at] = _frames.mapping_of([*pairs, (level.name, value)])
    return rows


def _is_number(arrow: pa.DataType) -> bool:
    return bool(pa.types.is_integer(arrow) or pa.types.is_floating(arrow) or pa.types.is_decimal(arrow))


def _field_called(name: str, fields: pa.Schema | pa.StructType) -> pa.Field | None:
    if (exact := fields.get_field_index(name)) >= 0:
        return fields.field(exact)
    return next((field for field in fields if field.name.strip().lower() == name.strip().lower()), None)


def _texts_in(value: Any, place: pa.DataType) -> Iterator[tuple[pa.DataType, str]]:
    """Each with the type of the place that it would fill."""
    inner: Iterable[tuple[Any, pa.DataType]] = ()
    if isinstance(value, str):
        yield place, value
    elif isinstance(value, dict) and pa.types.is_map(place):
        inner = [(item, place.item_type) for item in value.values()]
    elif isinstance(value, dict) and pa.types.is_struct(place):
        inner = [(item, field.type) for name, item in value.items() if (field := _field_called(str(name), place))]
    elif isinstance(value, tuple) and pa.types.is_struct(place):
        inner = zip(value, [field.type for field in place], strict=False)
    elif isinstance(value, list) and place.num_fields and not pa.types.is_struct(place):
        inner = [(item, place.field(0).type) for item in value]
    for item, kind in inner:
        yield from _texts_in(item, kind)


def _is_vague(sample: pa.DataType) -> bool:
    return sample in (pa.null(), pa.int64(), pa.decimal128(1, 0))


def _as_type(column: pa.ChunkedArray, arrow: pa.DataType) -> pa.ChunkedArray | pa.Array:
    if column.type == arrow:
        return column
    return pa.nulls(len(column), arrow) if column.null_count == len(column) else column.cast(arrow)


def _endless(limit: str) -> TidewaterError:
    why = f"one append takes at most {limit} from a generator or other iterable"
    return TidewaterError(ErrorCode.LIMIT_EXCEEDED, f"{why}: append a part at a time, as itertools.batched gives them")


def _refusal(number: int, message: str) -> TidewaterError:
    return TidewaterError(ErrorCode.BAD_ROWS, f"row {number + 1}, {message}")


def _refuse_broken_columns(table: pa.Table) -> None:
    """Older Polars exports some slices of structs with wrong offsets, at which Arrow aborts the process."""
    for at, field in enumerate(table.schema):
        if field.type.num_fields:
            try:
                table.column(at).validate()
            except pa.ArrowInvalid as broken:
                why = f"its Arrow data is not valid, so upgrade the library that made it ({broken})"
                raise TidewaterError(ErrorCode.BAD_ROWS, f'column "{field.name}": {why}') from None


def _first_value(column: pa.Array | pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    return column.slice(max(0, pc.index(column.is_valid(), True).as_py()), 1)


def _sample_of_arrow(column: pa.Array | pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    """One value of a column's kind, or a null if a node could not read that from Arrow."""
    readable = _frames.sliceable(pa.table([column], ["column"]))
    return pa.nulls(1) if readable is None or not len(column) else _first_value(readable.column(0))


def _sample_of_polars(series: Any) -> pa.Array | pa.ChunkedArray:
    if _frames.is_beyond_arrow(series.dtype):
        return _sample_of(series.to_list())
    return _sample_of_arrow(series.drop_nulls().head(1).to_arrow())


def _sample_of(values: list[Any]) -> pa.Array:
    """Objects are of one kind only if they are all of one plain class. Any others are judged row by row."""
    classes = {type(value) for value in values if not (isinstance(value, float) and isnan(value))} - {type(None)}
    return pa.array([_OF_EACH_KIND.get(classes.pop()) if len(classes) == 1 else None])


def _row_of(table: pa.Table, at: int) -> Mapping[str, Any]:
    def shown(scalar: pa.Scalar) -> Any:
        try:
            return scalar.as_py()
        except (ValueError, OverflowError):
            return scalar

    return {name: shown(column[at]) for name, column in zip(table.column_names, table.columns, strict=True)}
