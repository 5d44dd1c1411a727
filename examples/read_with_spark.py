"""Checkpoints a table, and reads exactly that version in Spark 4.1, which needs JAVA_HOME to be a JDK 17.

usage: spark-submit --jars ICEBERG_JARS read_with_spark.py TABLE

The jars are org.apache.iceberg's iceberg-spark-runtime-4.1_2.13 and iceberg-aws-bundle.
"""

import sys

import tidewater
from pyspark.sql import DataFrame, SparkSession

from catalog_settings import catalog_settings


def start_spark() -> SparkSession:
    settings = {
        # Receipts, and whatever has been merged so far.
        "spark.sql.catalog.tidewater": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.tidewater.type": "rest",
        # Every acknowledged row, with no Tidewater client: `select * from fresh.web.clicks`.
        "spark.sql.catalog.fresh": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.fresh.type": "rest",
        "spark.sql.catalog.fresh.warehouse": "fresh",
        "spark.sql.catalog.fresh.cache-enabled": "false",
    }
    for catalog in ("tidewater", "fresh"):
        settings |= {f"spark.sql.catalog.{catalog}.{name}": value for name, value in catalog_settings().items()}
    return SparkSession.builder.config(map=dict(settings)).getOrCreate()


def pinned(spark: SparkSession, receipt: tidewater.Receipt) -> DataFrame:
    namespace, name = receipt.pinned_name.split(".", 1)
    return spark.table(f"tidewater.`{namespace}`.`{name}`")


if __name__ == "__main__":
    rows = pinned(start_spark(), tidewater.checkpoint(sys.argv[1]))
    print(f"Spark read {rows.count()} rows")
