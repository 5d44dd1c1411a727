"""However a load ends, it has stored exactly the rows given, or says what it stored and how to go on."""

import gzip
import json
import os
import re
import shlex
import signal
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from pathlib import Path
from subprocess import PIPE

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from conftest import running
from harness import CLEAN_ENV, LAUNCHER, PATIENCE_S, Cluster, DevCluster, wait_until

MIB = 1 << 20
NUMBERS = count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("cluster")))


def create(cluster: Cluster, columns: str = "id long") -> str:
    table = f"ends.t{next(NUMBERS)}"
    cluster.run("table", "create", table, "--columns", columns)
    return table


def ids(cluster: Cluster, table: str) -> list[int]:
    return sorted(cluster.scan(table)["id"].to_pylist())


def save(file: Path, numbers: list[int]) -> None:
    if file.suffix == ".csv":
        file.write_text("id\n" + "".join(f"{n}\n" for n in numbers))
    else:
        pq.write_table(pa.table({"id": numbers}), file, compression="none")


def resume(cluster: Cluster, said: bytes) -> None:
    line = re.search(r"To resume: tidewater (.*)", said.decode())
    assert line, said
    cluster.run(*shlex.split(line[1]))


@pytest.mark.parametrize(
    ("name", "changed", "stored"),
    [("b.csv", [3], []), ("b.csv", [3, 4, 9], []), ("b.csv", [4, 9], [1, 2]), ("b.parquet", [4, 9], [1, 2])],
)
def test_a_file_that_changes_after_its_check_is_not_sent(
    cluster: Cluster, tmp_path: Path, name: str, changed: list[int], stored: list[int]
) -> None:
    table = create(cluster)
    first, second, last = tmp_path / "a.csv", tmp_path / name, tmp_path / "c.csv"
    save(first, [1, 2])
    save(second, [3, 4])
    before = second.stat()
    os.mkfifo(last)
    command = ["append", table, first, second, last, "--stream", "backfill"]
    load = cluster.spawn(*command, stderr=PIPE)
    # The load opens the pipe once it has checked the files before it.
    with last.open("w") as pipe:
        save(second, changed)
        os.utime(second, ns=(before.st_atime_ns, before.st_mtime_ns))
        pipe.write("id\n5\n")
    said = load.communicate(timeout=PATIENCE_S)[1]

    assert load.returncode == 1 and f"{name} changed".encode() in said
    assert set(ids(cluster, table)) <= set(stored)
    save(second, [3, 4])
    last.unlink()
    save(last, [5])
    cluster.run(*command)
    assert ids(cluster, table) == [1, 2, 3, 4, 5]


def test_a_gzip_file_that_is_cut_between_its_members_appends_nothing(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster), tmp_path / "rows.jsonl.gz"
    one, two = (gzip.compress(b'{"id": %d}\n' % n) for n in (1, 2))

    file.write_bytes(one + two[:7])
    assert b"cut short or damaged" in cluster.run("append", table, file, expect=1).stderr
    file.write_bytes(one + two)
    cluster.run("append", table, file)

    assert ids(cluster, table) == [1, 2]


def test_a_gzip_header_may_have_any_extra_field(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster), tmp_path / "rows.jsonl.gz"
    plain = gzip.compress(b'{"id": 1}\n')
    file.write_bytes(2 * (plain[:3] + b"\x04" + plain[4:10] + b"\x05\x00hello" + plain[10:]))

    cluster.run("append", table, file)

    assert ids(cluster, table) == [1, 1]


def test_an_arrow_stream_that_is_cut_between_its_messages_appends_nothing(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster), tmp_path / "rows.arrows"
    rows = pa.table({"id": [1]})

    with pa.OSFile(str(file), "wb") as out, pa.ipc.new_stream(out, rows.schema) as writer:
        writer.write(rows)
        assert b"no end marker" in cluster.run("append", table, file, expect=1).stderr
        writer.write(rows)
    cluster.run("append", table, file)

    assert ids(cluster, table) == [1, 1]


@pytest.mark.parametrize(("form", "counts"), [("arrow", (1, 3)), ("arrow", (3, 0)), ("parquet", (3, 3))])
def test_files_with_footers_that_were_joined_append_nothing(
    cluster: Cluster, tmp_path: Path, form: str, counts: tuple[int, int]
) -> None:
    table, file = create(cluster), tmp_path / f"rows.{form}"
    schema, parts = pa.schema({"id": pa.int64()}), []
    for rows in counts:
        with (pq.ParquetWriter if form == "parquet" else pa.ipc.new_file)(str(file), schema) as writer:
            writer.write_table(pa.table({"id": range(rows)}, schema))
        parts.append(file.read_bytes())
    file.write_bytes(b"".join(parts))

    assert b"several files" in cluster.run("append", table, file, expect=1).stderr
    assert ids(cluster, table) == []


def test_a_load_that_cannot_print_its_result_can_be_resumed(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster), tmp_path / "rows.csv"
    save(file, [1, 2])

    with open("/dev/full", "wb") as full:
        load = cluster.spawn("append", table, file, stdout=full, stderr=PIPE)
    said = load.communicate(timeout=PATIENCE_S)[1]

    assert load.returncode == 1 and b"Stored: 2 of 2 rows" in said
    resume(cluster, said)
    assert ids(cluster, table) == [1, 2]


def test_a_load_that_is_stopped_after_its_last_batch_can_be_resumed(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster), tmp_path / "rows.csv"
    save(file, [1, 2])
    # A pipe that is full holds the load as it prints its result.
    reading, writing = os.pipe()
    os.set_blocking(writing, False)
    with suppress(BlockingIOError):
        while True:
            os.write(writing, bytes(4096))
    os.set_blocking(writing, True)
    load = cluster.spawn("append", table, file, stdout=writing, stderr=PIPE)
    wait_until(lambda: cluster.count(table) == 2, "the rows")

    load.terminate()
    said = load.communicate(timeout=PATIENCE_S)[1]
    os.close(reading)
    os.close(writing)

    assert load.returncode == 128 + signal.SIGTERM
    resume(cluster, said)
    assert ids(cluster, table) == [1, 2]


def piping(cluster: Cluster, table: str) -> subprocess.Popen:
    """A load that has stored its first batch, and waits for the rest of its second."""
    load = cluster.spawn("append", table, "-", "--format", "csv", stdin=PIPE, stderr=PIPE)
    assert load.stdin
    load.stdin.write(b"id,text\n" + b"".join(b"%d,%s\n" % (n, b"x" * 1000) for n in range(6000)))
    load.stdin.flush()
    wait_until(lambda: cluster.stored_rows(table), "a batch")
    return load


def number_after(words: str, said: bytes) -> int:
    found = re.search(words + r" ([\d,]*\d)", said.decode())
    assert found, said
    return int(found[1].replace(",", ""))


def test_a_piped_load_that_is_stopped_says_what_it_stored(cluster: Cluster) -> None:
    table = create(cluster, "id long, text string")
    load = piping(cluster, table)

    load.terminate()

    assert load.wait(PATIENCE_S) == 128 + signal.SIGTERM
    said, stored = load.communicate()[1], ids(cluster, table)
    # It waits only so long to hear of a batch, and then gives bounds.
    most = number_after("at most" if b"at most" in said else "the first", said)
    assert stored == list(range(len(stored))) and number_after("the first", said) <= len(stored) <= most


def test_so_does_one_whose_stream_is_taken_away(cluster: Cluster) -> None:
    table = create(cluster, "id long, text string")
    load = piping(cluster, table)
    cluster.run("stream", "delete", table, cluster.json("stream", "list", table)[0]["stream"], "--yes")

    said = load.communicate(timeout=PATIENCE_S)[1]

    assert load.returncode == 1
    assert number_after("the first", said) <= cluster.count(table) <= number_after("at most", said)


@pytest.mark.parametrize("large", [32 * MIB - 100, 33 * MIB])
def test_a_very_large_row_loads_or_keeps_its_file_out(cluster: Cluster, tmp_path: Path, large: int) -> None:
    table = create(cluster, "a string, b string")
    rows = [{"a": "x" * 1000}] * 7500 + [{"a": "x" * (large // 2), "b": "y" * (large // 2)}, {"a": "z"}]
    file = tmp_path / "rows.jsonl"
    file.write_text("\n".join(map(json.dumps, rows)))

    if large < 32 * MIB:
        cluster.run("append", table, file)
        assert cluster.count(table) == len(rows)
    else:
        assert b"row 7501 is too large" in cluster.run("append", table, file, expect=1).stderr
        assert cluster.count(table) == 0


def test_a_long_folder_value_does_not_swell_a_batch_past_the_limit(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, "id long, tag string"), tmp_path / f"tag={'t' * 200}" / "rows.csv"
    file.parent.mkdir()
    save(file, list(range(250_000)))

    cluster.run("append", table, file)

    assert cluster.count(table) == 250_000


def test_a_load_that_began_without_its_folders_resumes_if_they_change_no_row(cluster: Cluster, tmp_path: Path) -> None:
    table, folder = create(cluster, "id long, dt date"), tmp_path / "dt=2026-09-01"
    folder.mkdir()
    for name, text in {"own.csv": "id,dt\n1,2026-09-01\n", "bare.csv": "id\n2\n"}.items():
        (tmp_path / name).write_text(text)
        cluster.run("append", table, tmp_path / name, "--stream", name)
        (tmp_path / name).rename(folder / name)

    assert cluster.json("append", table, folder / "own.csv", "--stream", "own.csv")["rows"] == 0
    refused = cluster.run("append", table, folder / "bare.csv", "--stream", "bare.csv", expect=1)
    assert b"out of those folders" in refused.stderr


def test_copies_of_gzipped_parquet_files_do_not_pile_up(cluster: Cluster, tmp_path: Path) -> None:
    table, temporary, last = create(cluster), tmp_path / "tmp", tmp_path / "last.csv"
    temporary.mkdir()
    files = [tmp_path / f"{n}.parquet.gz" for n in range(3)]
    for n, file in enumerate(files):
        save(file, [n])
        file.write_bytes(gzip.compress(file.read_bytes()))
    os.mkfifo(last)
    env = CLEAN_ENV | cluster.env | {"TIDEWATER_JAVA_OPTS": f"-Djava.io.tmpdir={temporary}"}
    load = subprocess.Popen([LAUNCHER, "append", table, *files, last], env=env)

    with last.open("w") as pipe:
        copies = [copy for copy in temporary.glob("tidewater*") if copy.stat().st_size]
        pipe.write("id\n3\n")

    assert (load.wait(PATIENCE_S), copies, ids(cluster, table)) == (0, [], [0, 1, 2, 3])


def into_closed_pipe(cluster: Cluster, *arguments: object, **variables: str) -> subprocess.CompletedProcess:
    reading, writing = os.pipe()
    os.close(reading)
    with open(writing, "wb") as pipe:
        command, env = [LAUNCHER, *map(str, arguments)], CLEAN_ENV | cluster.env | variables
        return subprocess.run(command, env=env, stdout=pipe, stderr=PIPE, timeout=PATIENCE_S, check=False)


def test_a_closed_pipe_does_not_change_a_verdict(cluster: Cluster) -> None:
    table = create(cluster)

    assert into_closed_pipe(cluster, "checkpoint", table).returncode == 0
    failed = into_closed_pipe(cluster, "checkpoint", table, "ends.missing")
    assert failed.returncode == 1 and b"ends.missing" in failed.stderr
    assert into_closed_pipe(cluster, "seal", table).returncode == 1
    assert into_closed_pipe(cluster, "status", "--watch").returncode in (0, 1)


@pytest.mark.parametrize("form", ["table", "csv", "jsonl", "parquet", "arrow"])
def test_a_closed_pipe_ends_a_scan_quietly_in_any_language(cluster: Cluster, form: str) -> None:
    table = create(cluster)
    cluster.run("append", table, "-", "--format", "csv", stdin=b"id\n" + b"1234567\n" * 50_000)

    scan = into_closed_pipe(cluster, "scan", table, "--format", form, LANGUAGE="de")

    assert (scan.returncode, scan.stderr) == (0, b"")


def test_a_gzip_file_that_is_cut_to_nothing_appends_nothing(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster)
    (tmp_path / "a.jsonl.gz").write_bytes(gzip.compress(b'{"id":1}\n'))
    (tmp_path / "b.jsonl.gz").touch()

    load = cluster.spawn("append", table, tmp_path, stderr=PIPE)
    _, said = load.communicate(timeout=PATIENCE_S)

    assert b"b.jsonl.gz: the compressed input is cut short" in said
    assert load.returncode
    assert ids(cluster, table) == []
    (tmp_path / "b.jsonl.gz").write_bytes(gzip.compress(b""))
    (tmp_path / "c.jsonl").touch()
    cluster.run("append", table, tmp_path)
    assert ids(cluster, table) == [1]
