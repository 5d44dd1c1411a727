"""A column's type may be given by any of its names."""

from uuid import uuid4

import pyarrow as pa
import pytest

from tidewater import Client, TidewaterError
from tidewater._net._protocol import Message
from tidewater._tables import Tables
from tidewater._values import _schema

NODES = 1


@pytest.mark.parametrize(
    ("name", "wanted"),
    [("text", pa.string()), ("BIGINT", pa.int64()), (" bool", pa.bool_()), ("numeric(9)", pa.decimal128(9, 0))],
)
def test_a_column_is_added_though_a_rival_gets_in_first(
    tw: Client, monkeypatch: pytest.MonkeyPatch, name: str, wanted: pa.DataType
) -> None:
    table = tw.create_table(f"names.t{uuid4().hex}", {"id": "int64"}).name
    describe = Tables.definition

    async def overtaken(tables: Tables, table: str) -> Message:
        monkeypatch.undo()
        definition = await describe(tables, table)
        await tables.alter(table, lambda old: _schema.with_column(old, "theirs", "long"))
        return definition

    monkeypatch.setattr(Tables, "definition", overtaken)
    schema = tw.add_column(table, "mine", name).schema

    assert schema.names == ["id", "theirs", "mine"]
    assert schema.field("mine").type == wanted


def test_the_names_that_create_a_table_also_change_it(tw: Client) -> None:
    names = ["int32", "float32", "utf8", "timestamp[us]"]
    made = tw.create_table(f"names.t{uuid4().hex}", {f"c{n}": name for n, name in enumerate(names)})

    for n, name in enumerate(names):
        assert tw.add_column(made.name, f"added{n}", name).schema.types[-1] == made.schema.types[n]
    assert tw.widen_column(made.name, "added0", "int64").schema.field("added0").type == pa.int64()


def test_a_nested_type_is_refused_as_text(tw: Client) -> None:
    table = tw.create_table(f"names.t{uuid4().hex}", {"id": "int64"}).name

    with pytest.raises(TidewaterError, match="as an Arrow type"):
        tw.add_column(table, "tags", "list<string>")


def test_a_schema_may_be_text_as_on_the_command_line(tw: Client) -> None:
    columns = 'id long not null, "page url" string, tags list<struct<at timestamptz>>'

    table = tw.create_table("names.text", columns, partition_by=["bucket(2, id)"])

    tags = pa.list_(pa.field("element", pa.struct({"at": pa.timestamp("us", "UTC")})))
    assert table.schema == pa.schema([pa.field("id", pa.int64(), False), ("page url", pa.string()), ("tags", tags)])


@pytest.mark.parametrize(("columns", "why"), [("id lung", "lung"), ("", "expected"), ("a int, A int", "twice")])
def test_a_mistake_in_that_text_is_named(tw: Client, columns: str, why: str) -> None:
    with pytest.raises(TidewaterError, match=why) as refusal:
        tw.create_table("names.mistaken", columns)

    assert refusal.value.code == "bad_request"
