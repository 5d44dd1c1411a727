"""Filters on the fields of structs, over rows that are merged and rows that are not."""

import pyarrow as pa

from tidewater import Client

NODES = 1

USER = pa.struct([("id", pa.int64()), ("name", pa.string())])


def numbers(tw: Client, table: str, where: str | None = None) -> list[int]:
    return sorted(tw.scan(table, columns=["n"], where=where).to_arrow()["n"].to_pylist())


def test_a_user_is_found_replaced_and_erased_by_a_field(tw: Client) -> None:
    table = "nested.users"
    tw.create_table(table, pa.schema([("n", pa.int64()), pa.field("user", USER, nullable=False)]))
    with tw.stream(table, "job") as stream:
        stream.append([{"n": 0, "user": {"id": 7}}, {"n": 1, "user": {"id": 8}}, {"n": 2, "user": {}}])
    tw.checkpoint(table)
    tw.add_column(table, "user.age", pa.int32())
    with tw.stream(table, "job") as stream:
        stream.append([{"n": 3, "user": {"id": 7, "age": 30}}])

    assert numbers(tw, table, "user.id = 7") == [0, 3]
    assert numbers(tw, table, "user.age is null") == [0, 1, 2]
    assert tw.scan(table, where="user.age > 1").to_arrow()["user"].to_pylist() == [{"id": 7, "name": None, "age": 30}]

    tw.allow_replace(table)
    with tw.transaction(table, "fix") as out:
        tw.rename_column(table, "user", "person")
        out.commit(replace="user.id = 8")
    assert numbers(tw, table) == [0, 2, 3]

    tw.delete(table, "person.id = 7")
    assert numbers(tw, table) == [2]
