"""Tables as the load knows them, and the calls that create, change and drop them."""

import random
import uuid
import zlib
from dataclasses import dataclass, field

from history_check.load.client import Client
from history_check.load.columns import new_column, wider_type
from history_check.load.rows import FIRST_FIELDS
from history_check.record import Json, outcome

MOST_COLUMNS = 12


@dataclass
class Table:
    name: str
    tablets: int
    partition_by: list[str] = field(default_factory=list)
    most_noise_bytes: int = 0  # if set, each row's text is up to this much that cannot be compressed
    gains_columns: bool = False
    primary_key: Json | None = None
    id: str = field(default_factory=lambda: str(uuid.uuid4()))
    schemas: list[Json] = field(default_factory=lambda: [{"type": "struct", "fields": FIRST_FIELDS}])

    def request(self, op: str, **fields: object) -> Json:
        return {"op": op, "table": self.name, "table_id": self.id, **fields}

    def creation(self) -> Json:
        layout = {"tablets": self.tablets, "partition_by": self.partition_by}
        key = {"primary_key": self.primary_key} if self.primary_key else {}
        return self.request("create_table", schema=self.schemas[0], **layout, **key)

    def tablet_of(self, stream: str) -> int:
        mixed = zlib.crc32(stream.encode())
        mixed = ((mixed ^ (mixed >> 16)) * 0x85EBCA6B) % 2**32
        mixed = ((mixed ^ (mixed >> 13)) * 0xC2B2AE35) % 2**32
        return (mixed ^ (mixed >> 16)) % self.tablets


def with_more_columns(table: Table, count: int) -> Table:
    """For a table that is not yet created."""
    fields = list(FIRST_FIELDS)
    for _ in range(count):
        fields.append(new_column(fields))
    table.schemas = [{"type": "struct", "fields": fields}]
    return table


def create(client: Client, table: Table) -> Table:
    reply = client.call(table.creation())
    if outcome(reply) != "table":
        raise RuntimeError(f"cannot create {table.name}: {reply}")
    if table.gains_columns:
        change = {"kind": "gain_columns", "on": True}
        client.call(table.request("change_table", from_schema_id=0, from_revision=0, change=change))
    return table


def describe(client: Client, table: Table) -> Json:
    return client.call({"op": "describe_table", "table": table.name})


def change_schema(client: Client, table: Table) -> None:
    """Widens a column or adds one."""
    known = table.schemas
    fields = [dict(column) for column in known[-1]["fields"]]
    narrow = [column for column in fields if wider_type(column)]
    note = {}
    if narrow and random.random() < 0.5:
        column = random.choice(narrow)
        note["widens"] = column["type"]
        column["type"] = wider_type(column)
    elif len(fields) < MOST_COLUMNS:
        fields.append(new_column(fields))
    else:
        return
    schema = {"type": "struct", "fields": fields}
    client.call(table.request("alter_table", from_schema_id=len(known) - 1, schema=schema), note)
    definition = describe(client, table).get("definition")
    if definition and definition["id"] == table.id:
        table.schemas = definition["schemas"]
