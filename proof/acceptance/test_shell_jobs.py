"""A job that is made of commands stores and reads what it meant, whatever happens between two of them."""

import gzip
import json
import re
import shlex
from collections.abc import Iterator
from itertools import count
from pathlib import Path

import pytest

from conftest import running
from harness import Cluster, DevCluster

NUMBERS = count()
FIRST_ROWS = [(1, 4, 5), (2, 5, 6)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("cluster")))


@pytest.fixture
def table(cluster: Cluster) -> str:
    name = f"shell.t{next(NUMBERS)}"
    cluster.run("table", "create", name, "--columns", "id long, day int, shipped int")
    cluster.run("append", name, "-", "--format", "csv", stdin=b"id,day,shipped\n1,4,5\n2,5,6\n")
    return name


def stored(cluster: Cluster, table: str) -> list[tuple]:
    return sorted(tuple(row.values()) for row in cluster.scan(table).to_pylist())


def opened(cluster: Cluster, table: str) -> str:
    return cluster.json("transaction", "open", table, "job")["handle"]


def commit(cluster: Cluster, table: str, handle: str, rows: list[dict], *flags: str, expect: int = 0) -> str:
    """Gives the next handle, or else what the command said."""
    words = [
        "transaction",
        "commit",
        table,
        "job",
        "--command",
        "cat",
        "--format",
        "jsonl",
        "--handle",
        handle,
        "--json",
        *flags,
    ]
    done = cluster.run(*words, stdin="".join(f"{json.dumps(row)}\n" for row in rows).encode(), expect=expect)
    return (done.stdout + done.stderr).decode() if expect else json.loads(done.stdout)["handle"]


def pass_the_name_on(cluster: Cluster, table: str) -> None:
    cluster.run("table", "rename-column", table, "day", "ordered")
    cluster.run("table", "rename-column", table, "shipped", "day")


def test_commits_keep_the_names_of_their_opening(cluster: Cluster, table: str) -> None:
    handle = opened(cluster, table)
    pass_the_name_on(cluster, table)

    asking = ["transaction", "commit", table, "job", "--no-rows", "--handle", handle, "--replace", "day = 4"]
    asked = cluster.run(*asking, "--dry-run")
    assert b"replace 1 row " in asked.stdout + asked.stderr

    handle = commit(cluster, table, handle, [{"id": 3, "day": 5}], "--replace", "id >= 2", "--yes")
    commit(cluster, table, handle, [{"id": 4, "day": 7, "shipped": 8}])
    assert stored(cluster, table) == [(1, 4, 5), (3, 5, None), (4, 7, 8)]


def test_a_commit_that_knew_a_dropped_column_does_not_fill_its_namesake(cluster: Cluster, table: str) -> None:
    handle = opened(cluster, table)
    cluster.run("table", "drop-column", table, "shipped", "--yes")
    cluster.run("table", "add-column", table, "shipped", "int")

    assert "schema_conflict" in commit(cluster, table, handle, [{"id": 3, "shipped": 9}], expect=1)
    assert cluster.count(table) == 2


def test_an_empty_input_empties_no_day_unless_that_is_asked_for(cluster: Cluster, table: str) -> None:
    handle = opened(cluster, table)
    replace = ["--replace", "day = 5", "--yes"]
    words = ["transaction", "commit", table, "job", "--handle", handle, *replace]
    part = cluster.json("transaction", "stage", table, "--command", "true", "--format", "jsonl")["part"]

    assert "--allow-empty" in commit(cluster, table, handle, [], *replace, expect=1)
    assert b"--allow-empty" in cluster.run(*words, "--command", "echo id,day", "--format", "csv", expect=1).stderr
    assert b"--allow-empty" in cluster.run(*words, "--part", part, expect=1).stderr
    assert stored(cluster, table) == FIRST_ROWS

    cluster.run(*words, "--no-rows")
    assert stored(cluster, table) == FIRST_ROWS[:1]


@pytest.mark.parametrize("name", ["b.arrow", "b.FEATHER", "b.parquet", "b.csv", "b.jsonl", "000000_0", "b.jsonl.gz"])
def test_nor_does_a_file_that_was_never_written_take_its_share(
    cluster: Cluster, table: str, tmp_path: Path, name: str
) -> None:
    (tmp_path / "a.csv").write_text("id,day\n50,5\n")
    (tmp_path / "none.csv").write_text("id,day\n")
    (tmp_path / name).write_bytes(gzip.compress(b"") if name.endswith(".gz") else b"\n" if name == "b.jsonl" else b"")
    words = ["transaction", "commit", table, "job", str(tmp_path), "--handle", opened(cluster, table)]
    words += ["--replace", "day = 5", "--yes"]

    assert f"{name} has no rows" in cluster.run(*words, expect=1).stderr.decode()
    assert stored(cluster, table) == FIRST_ROWS

    assert b"Committed 1 row" in cluster.run(*words, "--allow-empty").stdout


def test_nor_does_a_producer_that_dies_between_rows(cluster: Cluster, table: str) -> None:
    row = """echo '{"id": 50, "day": 5}'"""
    words = ["transaction", "commit", table, "job", "--format", "jsonl", "--cursor", "done"]
    words += ["--handle", opened(cluster, table), "--replace", "day = 5", "--yes"]

    assert b"--command" in cluster.run(*words, "-", stdin=b'{"id": 50, "day": 5}\n', expect=1).stderr
    for death in (f"{row}; kill -9 $$", f"({row}; exit 3) | cat"):
        assert b"the command exited with" in cluster.run(*words, "--command", death, expect=1).stderr
    assert stored(cluster, table) == FIRST_ROWS
    assert b"Committed 1 row" in cluster.run(*words, "--command", row).stdout


@pytest.mark.parametrize("name", ["b.arrow", "b.parquet", "b.jsonl"])
def test_no_part_or_cursor_passes_over_a_file_that_was_never_written(
    cluster: Cluster, table: str, tmp_path: Path, name: str
) -> None:
    (tmp_path / "a.csv").write_text("id,day\n50,5\n")
    (tmp_path / name).touch()
    (tmp_path / "none.csv").write_text("id,day\n")
    stage = ["transaction", "stage", table, str(tmp_path)]
    store = ["transaction", "commit", table, "job", str(tmp_path), "--handle", opened(cluster, table)]

    for words in (stage, store):
        assert f"{name} has no rows" in cluster.run(*words, expect=1).stderr.decode()

    (tmp_path / name).unlink()
    assert cluster.json(*stage)["rows"] == cluster.json(*store)["rows"] == 1


def test_a_follower_hears_of_every_replacement_whose_rows_it_gets(cluster: Cluster, table: str) -> None:
    def position_in(said: bytes) -> str:
        return re.findall(r"position:? (\d+-\w+)", said.decode())[-1]

    follow = ["scan", table, "--since", position_in(cluster.run("scan", table, "--since", "start").stderr)]
    follow += ["--columns", "id", "--format", "csv"]
    handle = commit(cluster, table, opened(cluster, table), [{"id": 40, "day": 4}], "--replace", "day = 4", "--yes")
    refusal = cluster.run(*follow, expect=1).stderr.decode()
    commit(cluster, table, handle, [{"id": 50, "day": 5}], "--replace", "day = 5", "--yes")

    assert "day = 4" in refusal
    assert "position: " not in refusal
    advised = cluster.run(*shlex.split(re.findall(r"tidewater (scan .*)", refusal)[0]))
    assert advised.stdout.split() == [b"id", b"40"]
    assert b"day = 5" in cluster.run("scan", table, "--since", position_in(refusal.encode()), expect=1).stderr

    unpinned = cluster.run(*follow, "--include-replacements")
    assert sorted(unpinned.stdout.split()) == [b"40", b"50", b"id"]
    assert b"day = 5" in unpinned.stderr


@pytest.mark.parametrize("flags", [[], ["--atomic"]])
def test_a_folder_under_a_former_name_is_refused(
    cluster: Cluster, table: str, tmp_path: Path, flags: list[str]
) -> None:
    cluster.run("table", "rename-column", table, "day", "ordered")
    folder = tmp_path / "Day=7"
    folder.mkdir()

    (folder / "part.csv").write_text("id\n3\n")
    assert b"renamed" in cluster.run("append", table, tmp_path, *flags, expect=1).stderr
    (folder / "part.csv").write_text("id,ordered\n3,7\n")
    cluster.run("append", table, tmp_path, *flags)
    assert stored(cluster, table) == [*FIRST_ROWS, (3, 7, None)]


@pytest.mark.parametrize("name", ["ordered", "added"])
def test_so_is_one_under_a_name_that_came_after_the_handle(
    cluster: Cluster, table: str, tmp_path: Path, name: str
) -> None:
    handle = opened(cluster, table)
    cluster.run("table", "rename-column", table, "day", "ordered")
    cluster.run("table", "add-column", table, "added", "int")
    (tmp_path / f"{name}=7").mkdir()
    (tmp_path / f"{name}=7/part.csv").write_text("id\n3\n")
    words = ["transaction", "commit", table, "job", str(tmp_path), "--handle"]

    assert b"open the transaction again" in cluster.run(*words, handle, expect=1).stderr
    cluster.run(*words, opened(cluster, table))
    assert cluster.count(table, "--where", f"{name} = 7") == cluster.count(table, "--where", "id = 3") == 1


def test_but_the_repeat_of_a_stored_commit_is_confirmed(cluster: Cluster, table: str, tmp_path: Path) -> None:
    (tmp_path / "ordered=7").mkdir()
    (tmp_path / "ordered=7/part.csv").write_text("id\n3\n")
    words = ["transaction", "commit", table, "job", str(tmp_path), "--handle", opened(cluster, table)]
    words += ["--ignore-folder", "ordered"]
    first = cluster.json(*words)
    cluster.run("table", "rename-column", table, "day", "ordered")

    assert cluster.json(*words) == first
    assert cluster.count(table, "--where", "id = 3") == 1
