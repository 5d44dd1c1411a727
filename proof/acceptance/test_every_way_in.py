"""The same named row goes in by every way, across every two changes of columns. All store it alike, or refuse it.

The seed draws the values, the order of the ways, and whether a table gains columns.
"""

import json
import random
import struct
import subprocess
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import product
from pathlib import Path
from uuid import uuid4

import pyarrow as pa
import pytest
import tidewater

from conftest import running
from harness import CLEAN_ENV, CLIENT_JAR, JDK_17, Cluster, DevCluster

DEPLOYED_JVM = True

CHANGES = ["add", "widen", "rename", "swap", "drop", "replace"]

# Sends a row, and gives "ok" or an error's code.
Send = Callable[[dict], str]


@dataclass(eq=False)
class Column:
    type: str


class Table:
    """A table, and a model of which column has which name."""

    def __init__(self, client: tidewater.Client, gains: bool):
        self.client = client
        self.name = client.create_table(f"ways.t{uuid4().hex}", {"id": "int64", "a": "float", "b": "double"}).name
        self.columns = {"id": Column("long"), "a": Column("float"), "b": Column("double")}
        if gains:
            client.gain_columns(self.name)

    def change(self, kind: str) -> None:
        first, fresh = min(set(self.columns) - {"id"}), f"c{uuid4().hex}"
        if kind == "widen":
            self.client.widen_column(self.name, first, "double")
            self.columns[first].type = "double"
        if kind in ("rename", "swap"):
            self._rename(first, fresh)
        if kind == "swap" and "b" in self.columns:
            self._rename("b", first)
            self._rename(fresh, "b")
        if kind in ("drop", "replace"):
            self.client.drop_column(self.name, first)
            del self.columns[first]
        if kind in ("add", "replace"):
            self.client.add_column(self.name, name := fresh if kind == "add" else first, "double")
            self.columns[name] = Column("double")

    def _rename(self, old: str, new: str) -> None:
        self.client.rename_column(self.name, old, new)
        self.columns[new] = self.columns.pop(old)

    def verdict(self, known: dict[str, Column]) -> str:
        """For a writer that was opened when the names were these."""
        if not {"a", "b"} <= set(known):
            return "bad_rows"
        replaced = any(name in self.columns and old not in self.columns.values() for name, old in known.items())
        return "schema_conflict" if replaced else "ok"

    def as_stored(self, row: dict, known: dict[str, Column]) -> dict:
        given = {known[name]: value for name, value in row.items()}
        return {
            name: struct.unpack("f", struct.pack("f", given[own]))[0] if own.type == "float" else given.get(own)
            for name, own in self.columns.items()
        }


@dataclass
class Ways:
    """Each way opens a writer of a table."""

    cluster: Cluster
    client: tidewater.Client
    jvm: subprocess.Popen

    def python(self, atomic: bool, shaped: Callable, table: str) -> Send:
        writer = (self.client.transaction if atomic else self.client.stream)(table, uuid4().hex)

        def send(row: dict) -> str:
            try:
                with writer:
                    writer.append(shaped([row]))
                    if isinstance(writer, tidewater.Transaction):
                        writer.commit()
            except tidewater.TidewaterError as refusal:
                return str(refusal.code.value)
            return "ok"

        return send

    def java(self, way: str, table: str) -> Send:
        def ask(*words: object) -> str:
            assert self.jvm.stdout
            print(*words, file=self.jvm.stdin, flush=True)
            return self.jvm.stdout.readline().strip().lower()

        assert ask("open", way, table) == "ok"
        return lambda row: ask("send", way, table, *row.values())

    def http(self, writer: str, action: str, table: str) -> Send:
        handle = self._post(f"{table}/{writer}/open")["handle"]
        return lambda row: self._post(f"{table}/{writer}/{action}handle={handle}", row).get("code", "ok")

    def post(self, table: str) -> Send:
        return lambda row: self._post(f"{table}/rows", row).get("code", "ok")

    def shell_commit(self, table: str) -> Send:
        handle = self.cluster.json("transaction", "open", table, "shell")["handle"]
        return partial(self._pipe, ["transaction", "commit", table, "shell", "--handle", handle, "--command", "cat"])

    def load(self, table: str) -> Send:
        return partial(self._pipe, ["append", table, "-"])

    def _post(self, path: str, row: dict | None = None) -> dict:
        url = f"{self.cluster.env['TIDEWATER_URL'].split(',')[0]}/v1/tables/{path}"
        try:
            return json.load(urllib.request.urlopen(url, json.dumps(row).encode() if row else b""))
        except urllib.error.HTTPError as refusal:
            return json.load(refusal)

    def _pipe(self, words: list[str], row: dict) -> str:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
        command = self.cluster.spawn(*words, "--format", "csv", "--json", text=True, **pipes)
        said = command.communicate(f"{','.join(row)}\n{','.join(map(str, row.values()))}\n")[1]
        return json.loads(said[said.index("{") :].splitlines()[0])["code"] if command.returncode else "ok"

    def with_an_opening(self) -> dict[str, Callable[[str], Send]]:
        return {
            "Python dicts": partial(self.python, False, list),
            "Python Arrow": partial(self.python, True, pa.Table.from_pylist),
            "Python generator": partial(self.python, True, iter),
            **{f"Java {way}": partial(self.java, way) for way in ("maps", "batch", "transaction")},
            "HTTP stream": partial(self.http, "streams/http", "append?offset=0&"),
            "HTTP commit": partial(self.http, "transactions/http", "commit?"),
            "shell commit": self.shell_commit,
        }


@pytest.fixture(scope="module")
def ways(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ways]:
    for cluster in running(DevCluster(tmp_path_factory.mktemp("cluster"))):
        command = [JDK_17 / "bin/java", "-cp", CLIENT_JAR, Path(__file__).parent / "jobs/NamedWriters.java"]
        with (
            tidewater.connect(cluster.env["TIDEWATER_URL"]) as client,
            subprocess.Popen(
                list(map(str, command)),
                env=CLEAN_ENV | cluster.env,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            ) as jvm,
        ):
            yield Ways(cluster, client, jvm)


@pytest.mark.parametrize("opened_after", [0, 1, 2])
@pytest.mark.parametrize("changes", list(product(CHANGES, repeat=2)), ids="+".join)
def test_all_agree(ways: Ways, pytestconfig: pytest.Config, changes: tuple[str, str], opened_after: int) -> None:
    dice = random.Random(f"{pytestconfig.getoption('seed')} {changes} {opened_after}")
    table = Table(ways.client, gains=dice.random() < 0.5)
    first = dict(table.columns)
    openers = ways.with_an_opening() | ({"post": ways.post, "load": ways.load} if opened_after == 2 else {})

    for change in changes[:opened_after]:
        table.change(change)
    known, writers = dict(table.columns), [(way, opener(table.name)) for way, opener in openers.items()]
    for change in changes[opened_after:]:
        table.change(change)

    values, expected = {"a": dice.random(), "b": dice.random()}, []
    for number, (way, send) in enumerate(dice.sample(writers, len(writers))):
        # This batch is in the table's first schema, whose names may have moved before the opening.
        outdated = way == "Java batch" and not first.items() <= known.items()
        verdict = "bad_rows" if outdated else table.verdict(known)
        row = {"id": number} | values
        assert send(row) == verdict, way
        if verdict == "ok":
            expected.append(table.as_stored(row, known))

    assert ways.client.scan(table.name).to_arrow().sort_by("id").to_pylist() == expected
