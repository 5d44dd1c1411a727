"""A column that a load brings has one type, however its rows are ordered and divided among files."""

from collections.abc import Iterator
from datetime import date
from decimal import Decimal
from itertools import count
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from conftest import running
from harness import Cluster, DevCluster

NUMBERS = count()
ID = 2**60 + 1


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("cluster")))


def gaining(cluster: Cluster) -> str:
    table = f"gained.t{next(NUMBERS)}"
    cluster.run("table", "create", table, "--columns", "id long")
    cluster.run("table", "gain-columns", table, "on")
    return table


def save(path: Path, content: str | pa.Array) -> Path:
    if isinstance(content, str):
        path.write_text(content)
    elif path.suffix == ".parquet":
        pq.write_table(pa.table({"x": content}), path)
    else:
        with pa.ipc.new_file(path, pa.schema({"x": content.type})) as writer:
            writer.write_table(pa.table({"x": content}))
    return path


CASES: dict[str, tuple[dict, list]] = {
    "declared ids": ({"a.parquet": pa.array([ID]), "b.arrow": pa.array([0.5])}, [ID, Decimal("0.5")]),
    "spelt ids": ({"a.csv": f"x\n{ID}\n", "b.jsonl": '{"x": 0.5}\n'}, [ID, Decimal("0.5")]),
    "amounts": ({"a.jsonl": '{"x": 7.000000000000000003}\n', "b.csv": "x\n2\n"}, [Decimal("7.000000000000000003"), 2]),
    "empty cells": ({"a.csv": "id,x\n1,\n", "b.csv": "id,x\n", "c.csv": "id,x\n2,NA\n3,1.5\n"}, [None, 1.5]),
    "null type": ({"a.parquet": pa.nulls(1), "b.csv": "x\n2026-01-05\n"}, [None, date(2026, 1, 5)]),
    "typed nulls": ({"a.parquet": pa.nulls(1, pa.float64()), "b.parquet": pa.array([ID])}, [None, ID]),
    "empty lists": ({"a.arrow": pa.array([[]]), "b.arrow": pa.nulls(1), "c.arrow": pa.array([[1]])}, [[], None, [1]]),
}


@pytest.mark.parametrize("case", CASES)
def test_all_files_decide_a_type(cluster: Cluster, tmp_path: Path, case: str) -> None:
    contents, expected = CASES[case]
    files = [save(tmp_path / name, content) for name, content in contents.items()]
    types = set()
    for order in (files, files[::-1]):
        cluster.run("append", table := gaining(cluster), *order)
        column = cluster.scan(table)["x"]
        types.add(column.type)
        assert all(value in expected for value in column.to_pylist())
        assert all(value in column.to_pylist() for value in expected)
    assert len(types) == 1


def test_a_later_load_is_refused_rather_than_rounded(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run("append", table := gaining(cluster), save(tmp_path / "first.csv", "x\n0.5\n"))
    assert (
        b"would be rounded" in cluster.run("append", table, save(tmp_path / "ids.csv", f"x\n{ID}\n"), expect=1).stderr
    )
    assert cluster.count(table, "--where", f"x < {ID}") == cluster.count(table) == 1


class Shapes(pa.ExtensionType):
    def __init__(self) -> None:
        super().__init__(pa.binary(), "geoarrow.wkb")

    def __arrow_ext_serialize__(self) -> bytes:
        return b"{}"

    @classmethod
    def __arrow_ext_deserialize__(cls, storage_type: pa.DataType, serialized: bytes) -> "Shapes":
        return cls()


@pytest.mark.parametrize("name", ["shapes.arrow", "shapes.parquet"])
def test_bytes_of_an_unknown_type_are_refused_by_name(cluster: Cluster, tmp_path: Path, name: str) -> None:
    point = bytes.fromhex("0101000000") + bytes(16)
    path = save(tmp_path / name, Shapes().wrap_array(pa.array([point])))
    said = cluster.run("append", gaining(cluster), path, expect=1).stderr.decode().replace('"', "")
    assert "column x" in said
    assert ("GEOMETRY" if name.endswith("parquet") else "geoarrow.wkb") in said
