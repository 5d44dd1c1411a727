"""Copies every row of a table once: those that it has at the first run as a batch, and later ones as a stream.

usage: spark-submit --jars ICEBERG_JARS follow_with_spark.py TABLE FOLDER
"""

import sys
from pathlib import Path

from pyspark.sql import SparkSession

from read_with_spark import start_spark


def save(path: Path, text: str) -> None:
    """In one step, so that a kill cannot leave half of it."""
    draft = path.with_suffix(".new")
    draft.write_text(text)
    draft.replace(path)


def require_same_table(spark: SparkSession, table: str, saved: Path) -> None:
    """Spark would take a table that was dropped and filled again, or restored, for more rows of the old one."""
    table_id = spark.sql(f"show tblproperties {table} ('tidewater.table-id')").collect()[0].value
    if not saved.exists():
        save(saved, table_id)
    if saved.read_text() != table_id:
        raise LookupError(f"{table} was made again since {saved.parent} was begun: start again in an empty folder")


def follow(spark: SparkSession, table: str, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    require_same_table(spark, table, folder / "table-id")
    start = folder / "start"
    if not start.exists():
        snapshots = spark.sql(f"select snapshot_id, unix_millis(committed_at) millis from {table}.snapshots")
        newest = snapshots.orderBy("millis", ascending=False).first()
        if newest is None:
            return
        whole = spark.read.option("versionAsOf", newest.snapshot_id).table(table)
        whole.write.parquet(str(folder / "rows" / "first"), mode="overwrite")
        # No two snapshots of a table have the same time.
        save(start, str(newest.millis + 1))
    later = spark.readStream.format("iceberg").option("stream-from-timestamp", start.read_text()).load(table)
    # Once it has loaded the table, the stream notices another by itself.
    require_same_table(spark, table, folder / "table-id")
    # With availableNow, Iceberg looks up the query's first snapshot at every start, and that one expires.
    sink = later.writeStream.trigger(once=True).option("checkpointLocation", str(folder / "state"))
    sink.start(str(folder / "rows" / "later"), "parquet").awaitTermination()


if __name__ == "__main__":
    follow(start_spark(), f"tidewater.{sys.argv[1]}", Path(sys.argv[2]))
