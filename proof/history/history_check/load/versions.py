"""Reads versions of base tables as a stock reader does: PyIceberg, straight from the store."""

import importlib.metadata
import importlib.util
import multiprocessing
import random
from collections.abc import Callable, Collection
from concurrent.futures import ProcessPoolExecutor
from typing import Any

from history_check.load import bucket
from history_check.load.client import Client
from history_check.load.rows import summarize
from history_check.record import NO_REPLY, OLD_FILES, UNREADABLE, Json

Summarizer = Callable[[Any], list[list[int]]]  # of an Arrow table
NEVER_SENT = {"long": 0, "string": "'never'", "date": "'2999-01-01'", "timestamp": "'2999-01-01T00:00:00'"}
NEARLY = 1e-10  # a double can tell it from nothing beside the load's values, and a float cannot

MISSING = ("RESOURCE_NOT_FOUND", "NO_SUCH_KEY", "BlobNotFound", "google::cloud::Status(NOT_FOUND")


def _by_row(rows: Any) -> list[list[int]]:
    return summarize(rows.to_pylist())


class VersionReader:
    def __init__(self, client: Client, summarizer: Summarizer = _by_row, processes: int = 2) -> None:
        self._summarizer = summarizer
        self._client = client
        self._properties = bucket.iceberg_properties() if importlib.util.find_spec("pyiceberg") else None
        # In other processes, so that Arrow neither slows the load nor meets its short-lived threads.
        self._pool = ProcessPoolExecutor(processes, multiprocessing.get_context("spawn"))

    @property
    def available(self) -> bool:
        return self._properties is not None

    def describe(self) -> str:
        if self.available:
            return f"PyIceberg {importlib.metadata.version('pyiceberg')}, straight from the store"
        return "scans of pinned names, since PyIceberg or the AWS_* keys are missing"

    def read(self, version: Json) -> Json:
        """Reads a receipt's version, or one that the catalog gave."""
        sent = self._client.recorder.now()
        reply = self._pool.submit(
            _rows, version["metadata_location"], self._properties or {}, self._summarizer
        ).result()
        request = {key: version.get(key) for key in ("table", "table_id", "metadata_location", "readable_until_millis")}
        self._client.recorder.add("version", sent, request, reply)
        return reply

    def survey(self, receipt: Json, surveyor: Callable[[list[Json]], Json]) -> Json:
        """Records nothing."""
        return self._pool.submit(_survey, receipt["metadata_location"], self._properties or {}, surveyor).result()

    def ids_in_files(self, store: str, folders: str, spared: Collection[str]) -> set[int]:
        """Of every data file in the folders whose names start so, whether or not a version reaches it."""
        keys = [key for key in self.list_objects(store) if f"/tables/{folders}" in key and key.endswith(".parquet")]
        return self._pool.submit(
            bucket.ids_in, [key for key in keys if key not in spared], self._properties or {}
        ).result()

    def close(self) -> None:
        self._pool.shutdown()

    def list_objects(self, store: str) -> list[str]:
        return [
            key
            for each in store.split(",")
            for key in self._pool.submit(bucket.table_objects, each, self._properties or {}).result()
        ]


def _rows(location: str, properties: dict[str, str], summarizer: Summarizer) -> Json:
    from pyiceberg.table import StaticTable

    try:
        table = StaticTable.from_metadata(location, properties)
        rows = table.scan().to_arrow()
        batch = random.choice(rows["batch"]).as_py() if len(rows) else 0
        picked = table.scan(f"batch = {batch}").to_arrow()
        misread = _misreading(table, rows)
    except Exception as failure:  # noqa: BLE001 - recorded, and judged by its kind
        return _failed(failure)
    filtered = {"picked": batch, "picked_batches": summarizer(picked), "misread": misread}
    return {"result": "rows", "batches": summarizer(rows)} | filtered


def _misreading(table: Any, rows: Any) -> str | None:
    return _misreading_of_widened(table, rows) or _misreading_of_added(table, rows)


def _misreading_of_widened(table: Any, rows: Any) -> str | None:
    """PyIceberg rounds a filter's values to a file's narrower type, so a small range around a float misses it."""
    types = {(each.field_id, str(each.field_type)) for schema in table.schemas().values() for each in schema.fields}
    for column in table.schema().fields:
        if str(column.field_type) == "double" and (column.field_id, "float") in types:
            # The load sends eighths to a float, and almost never to a double.
            floats = [
                each for each in rows[column.name].to_pylist() if each and abs(each) <= 1000 and each * 8 % 1 == 0
            ]
            if floats:
                value = random.choice(floats)
                near = f"{column.name} > {value - NEARLY:.12f} and {column.name} < {value + NEARLY:.12f}"
                found, wanted = len(table.scan(near, (column.name,)).to_arrow()), floats.count(value)
                if found != wanted:
                    return f"{near} gave {found} rows, not {wanted}"
    return None


def _misreading_of_added(table: Any, rows: Any) -> str | None:
    """Filters an added column as docs/readers.md says to, which must pass no row of a file that lacks the column."""
    first = {field.field_id for field in table.schemas()[min(table.schemas())].fields}
    added = [
        each for each in table.schema().fields if each.field_id not in first and str(each.field_type) in NEVER_SENT
    ]
    if not added or (not OLD_FILES.search(table.metadata_location) and random.random() < 0.5):
        return None
    name = added[-1].name
    where = f"{name} != {NEVER_SENT[str(added[-1].field_type)]} and {name} is not null"
    found, wanted = len(table.scan(where, ("batch", name)).to_arrow()), len(rows) - rows[name].null_count
    return None if found == wanted else f"{where} gave {found} rows, not {wanted}"


def _survey(location: str, properties: dict[str, str], surveyor: Callable[[list[Json]], Json]) -> Json:
    from pyiceberg.table import StaticTable

    try:
        rows = StaticTable.from_metadata(location, properties).scan().to_arrow()
    except Exception as failure:  # noqa: BLE001 - recorded, and judged by its kind
        return _failed(failure)
    return surveyor(rows.to_pylist())


def _failed(failure: Exception) -> Json:
    return {"result": _kind_of(failure), "message": repr(failure)[:300]}


def _kind_of(failure: Exception) -> str:
    """Arrow raises OSError both for a store that fails and for a damaged file, so only the text tells them apart."""
    text = str(failure)
    if isinstance(failure, FileNotFoundError) or any(code in text for code in MISSING):
        return "missing_file"
    return NO_REPLY if "AWS Error" in text else UNREADABLE
