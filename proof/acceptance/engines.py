"""What the tests of Spark and Flink share."""

import re
from datetime import UTC, date, datetime
from decimal import Decimal
from typing import Any
from uuid import UUID

import tidewater

from harness import ROOT

ENGINES_JAR = ROOT / "connectors/engines/target/plugin/tidewater-engines.jar"

# These JVMs are too short-lived to repay the optimizing compiler.
QUICK_JVM = ["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]

EVERY_TYPE = """id long not null, flag boolean, n int, ratio float, score double, price decimal(9,2), total decimal(30,4),
    born date, wall timestamp, seen timestamptz, url string, body binary, ref uuid, tags list<string not null>,
    labels map<string, long>, place struct<city string not null, level int>, stops list<struct<x double>>, absent string"""

FULL_ROW = {
    "id": 1,
    "flag": True,
    "n": -3,
    "ratio": 0.5,
    "score": 1e100,
    "price": Decimal("19.99"),
    "total": Decimal("-12345678901234567890.1234"),
    "born": date(2027, 1, 5),
    "wall": datetime(1969, 12, 31, 23, 59, 59, 999999),
    "seen": datetime(2027, 1, 5, 12, 0, 0, 123456, tzinfo=UTC),
    "url": "/søk",
    "body": b"\x00\xff",
    "ref": UUID("123e4567-e89b-12d3-a456-426614174000"),
    "tags": ["a", "b"],
    "labels": [("x", None)],
    "place": {"city": "Oslo", "level": None},
    "stops": [{"x": 1.5}, None],
    "absent": None,
}
NULL_ROW = dict.fromkeys(FULL_ROW) | {"id": 2}


def recipe(language: str) -> str:
    [code] = re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs/engines.md").read_text(), re.DOTALL)
    return code


def rows_of(client: tidewater.Client, table: str) -> list[dict[str, Any]]:
    return sorted(client.scan(table).to_arrow().to_pylist(), key=lambda row: row["id"])


def ids_of(client: tidewater.Client, table: str) -> list[int]:
    return sorted(client.scan(table, columns=["id"]).to_arrow()["id"].to_pylist())
