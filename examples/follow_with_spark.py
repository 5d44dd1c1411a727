"""Copies every row of a table once: those that it has at the first run as a batch, and later ones as a stream.

usage: spark-submit --jars ICEBERG_JARS follow_with_spark.py TABLE FOLDER
"""

import sys
from pathlib import Path

from pyspark.sql import SparkSession

from read_with_spark import start_spark


def follow(spark: SparkSession, table: str, folder: Path) -> None:
    start = folder / "start"
    if not start.exists():
        snapshots = spark.sql(f"select snapshot_id, unix_millis(committed_at) millis from {table}.snapshots")
        newest = snapshots.orderBy("millis", ascending=False).first()
        if newest is None:
            return
        whole = spark.read.option("versionAsOf", newest.snapshot_id).table(table)
        whole.write.parquet(str(folder / "rows" / "first"), mode="overwrite")
        # No two snapshots of a table have the same time.
        start.write_text(str(newest.millis + 1))
    later = spark.readStream.format("iceberg").option("stream-from-timestamp", start.read_text()).load(table)
    sink = later.writeStream.trigger(availableNow=True).option("checkpointLocation", str(folder / "state"))
    sink.start(str(folder / "rows" / "later"), "parquet").awaitTermination()


if __name__ == "__main__":
    follow(start_spark(), f"tidewater.{sys.argv[1]}", Path(sys.argv[2]))
