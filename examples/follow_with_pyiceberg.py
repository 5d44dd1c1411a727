"""Reads the rows that a table has gained since the last run, and every row the first time.

usage: python follow_with_pyiceberg.py TABLE POSITION_FILE
"""

import sys
from pathlib import Path

import pyarrow as pa
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.expressions import AlwaysTrue
from pyiceberg.io.pyarrow import ArrowScan
from pyiceberg.table import FileScanTask, Table
from pyiceberg.table.snapshots import Operation

from catalog_settings import pyiceberg_settings


def rows_since(table: Table, position: int | None) -> tuple[pa.Table, int | None]:
    """The rows after that snapshot, and the snapshot to give next time."""
    newest = table.metadata.current_snapshot_id
    if position is None:
        return table.scan().to_arrow(), newest
    last = table.snapshot_by_id(position)
    if last is None:
        raise LookupError(
            f"snapshot {position} has expired, or the table was made again: start again from the whole table"
        )
    later = [each for each in table.snapshots() if (each.sequence_number or 0) > (last.sequence_number or 0)]
    if any(snapshot.summary and snapshot.summary["tidewater.replacement"] for snapshot in later):
        raise LookupError(f"rows were replaced after snapshot {position}: start again from the whole table")
    added = [
        FileScanTask(entry.data_file)
        for snapshot in later
        # Compaction's snapshots hold the same rows in other files.
        if snapshot.summary and snapshot.summary.operation == Operation.APPEND
        for manifest in snapshot.manifests(table.io)
        if manifest.added_snapshot_id == snapshot.snapshot_id
        for entry in manifest.fetch_manifest_entry(table.io)
    ]
    return ArrowScan(table.metadata, table.io, table.schema(), AlwaysTrue()).to_table(added), newest


if __name__ == "__main__":
    saved = Path(sys.argv[2])
    loaded = RestCatalog("tidewater", **pyiceberg_settings()).load_table(sys.argv[1])
    rows, reached = rows_since(loaded, int(saved.read_text()) if saved.exists() else None)
    print(f"PyIceberg read {rows.num_rows} new rows")
    if reached is not None:
        draft = saved.with_name(saved.name + ".new")
        draft.write_text(str(reached))
        # In one step, so that a kill cannot leave half a position.
        draft.replace(saved)
