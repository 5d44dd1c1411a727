"""The commands keep their conventions: results on stdout, one meaning for each exit code, and safe reruns."""

import gzip
import json
import os
import re
import signal
import subprocess
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import CLEAN_ENV, ROOT, is_running, wait_until

ROWS = [{"id": 1, "name": "tea, green"}, {"id": 2, "name": None}]


def numbers(path, count):
    pq.write_table(pa.table({"id": pa.array(range(count))}), path, row_group_size=100_000)
    return path


@pytest.mark.parametrize("form", ["csv", "jsonl", "parquet", "arrow"])
def test_what_scan_writes_append_reads_from_a_gzipped_file_or_a_pipe(cluster, tmp_path, form):
    source, copy = f"source.{form}", f"copy.{form}"
    cluster.run("table", "create", source, "--columns", "id long, name string")
    cluster.run("append", source, "-", "--format", "jsonl", stdin="\n".join(map(json.dumps, ROWS)).encode())
    written = cluster.run("scan", source, "--format", form).stdout
    file = tmp_path / f"rows.{form}.gz"
    file.write_bytes(gzip.compress(written))

    cluster.run("table", "create", copy, "--like", file)
    cluster.run("append", copy, file)
    cluster.run("append", copy, "-", "--format", form, stdin=written)

    assert cluster.scan(copy).sort_by("id").to_pylist() == [ROWS[0], ROWS[0], ROWS[1], ROWS[1]]
    assert cluster.json("stream", "list", copy) == []


def test_a_scan_to_parquet_keeps_the_dots_in_names(cluster):
    row = {"user.name": "ada", "s": {"a.b": 1}}
    cluster.run("table", "create", "source.dotted", "--columns", '"user.name" string, s struct<"a.b": long>')
    cluster.run("append", "source.dotted", "-", "--format", "jsonl", stdin=json.dumps(row).encode())

    written = cluster.run("scan", "source.dotted", "--format", "parquet").stdout

    assert pq.read_table(pa.BufferReader(written)).to_pylist() == [row]


def test_a_killed_append_resumes_and_every_row_lands_once(cluster, tmp_path):
    total = 10_000_000
    file = numbers(tmp_path / "numbers.parquet", total)
    cluster.run("table", "create", "load.numbers", "--like", file)
    load = cluster.spawn("append", "load.numbers", file, "--stream", "monday")
    # It is frozen during each look, so that it cannot finish between the look and the kill.
    while cluster.stored_rows("load.numbers") == 0:
        assert load.poll() is None
        load.send_signal(signal.SIGCONT)
        time.sleep(0.02)
        load.send_signal(signal.SIGSTOP)
    load.kill()
    load.wait()

    resumed = cluster.json("append", "load.numbers", file, "--stream", "monday")
    again = cluster.json("append", "load.numbers", file, "--stream", "monday")

    assert 0 < resumed["rows_already_stored"] < total == resumed["rows"] + resumed["rows_already_stored"]
    assert again["rows"] == 0
    assert cluster.scan("load.numbers").sort_by("id")["id"].equals(pq.read_table(file)["id"])


def test_another_file_is_not_mistaken_for_a_resume(cluster, tmp_path):
    file = tmp_path / "day.csv"
    file.write_text("id\n1\n")
    cluster.run("table", "create", "load.days", "--like", file)
    cluster.run("append", "load.days", file, "--stream", "daily")
    file.write_text("id\n2\n3\n")

    assert b"different file" in cluster.run("append", "load.days", file, "--stream", "daily", expect=1).stderr
    assert cluster.count("load.days") == 1

    cluster.run("stream", "delete", "load.days", "daily", "--yes")
    cluster.run("append", "load.days", file, "--stream", "daily")
    assert cluster.count("load.days") == 3


def test_a_spreadsheets_export_loads_with_flags_that_a_resume_must_repeat(cluster, tmp_path):
    file = tmp_path / "export.csv"
    file.write_bytes("Umsatz\r\nOrt;Tag;Betrag\r\nKöln;01.02.2024;1.234,5\r\n".encode("cp1252"))
    flags = ["--skip-lines", 1, "--encoding", "windows-1252", "--decimal-mark", "comma", "--date-order"]
    cluster.run("table", "create", "load.export", "--like", file, *flags, "dmy")
    cluster.run("append", "load.export", file, "--stream", "once", *flags, "dmy")

    cluster.run("append", "load.export", file, "--stream", "once", *flags, "mdy", expect=1)
    assert cluster.json("scan", "load.export") == {"Ort": "Köln", "Tag": "2024-02-01", "Betrag": 1234.5}


@pytest.mark.parametrize("codec", ["snappy", "gzip", "zstd", "lz4"])
def test_commands_carry_the_decoders_of_every_parquet_encoding(cluster, tmp_path, codec):
    rows = pa.table({"a": [1, 2], "b": ["x", "xy"], "c": ["y", "z"], "d": [0.5, 1.5], "e": [True, False]})
    encodings = ["DELTA_BINARY_PACKED", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY", "BYTE_STREAM_SPLIT", "RLE"]
    file = tmp_path / "part-0000"
    by_column = dict(zip(rows.column_names, encodings, strict=True))
    pq.write_table(rows, file, compression=codec, use_dictionary=False, column_encoding=by_column)

    cluster.run("table", "create", f"load.{codec}", "--like", file)
    cluster.run("append", f"load.{codec}", file)

    assert cluster.scan(f"load.{codec}").equals(rows)


def test_a_file_with_one_bad_row_appends_nothing(cluster, tmp_path):
    file = tmp_path / "late.csv"
    file.write_text("id\n" + "1\n" * 2_000_000 + "oops\n")
    cluster.run("table", "create", "load.strict", "--columns", "id long")

    error = json.loads(cluster.run("append", "load.strict", file, "--json", expect=1).stderr)

    assert error["code"] == "bad_rows" and "2000002" in error["message"].replace(",", "") and "oops" in error["message"]
    assert cluster.count("load.strict") == 0


def test_a_saved_ticket_covers_only_what_came_before_it(cluster):
    cluster.run("table", "create", "hand.steps", "--columns", "id long", "--tablets", 3)
    cluster.run("append", "hand.steps", "-", "--format", "csv", stdin=b"id\n1\n")
    ticket = cluster.run("seal", "hand.steps").stdout
    cluster.run("append", "hand.steps", "-", "--format", "csv", stdin=b"id\n2\n")
    cluster.run("compact", "hand.steps")

    resumed = cluster.run("checkpoint", "--resume", "-", "--json", stdin=ticket)

    assert b"was sealed at" in resumed.stderr
    assert cluster.read_receipt(json.loads(resumed.stdout)).to_pylist() == [{"id": 1}]
    assert cluster.json("manifest", "hand.steps")["unmerged_rows"] == 1


def test_a_mistyped_table_gets_a_suggestion_and_a_drop_needs_a_yes(cluster):
    cluster.run("table", "create", "shop.orders", "--columns", "id long")
    for command in (["scan"], ["checkpoint"], ["status"], ["manifest"], ["table", "drop"]):
        failed = cluster.run(*command, "shop.ordres", expect=1)
        assert (failed.stdout, b'Did you mean "shop.orders"?' in failed.stderr) == (b"", True)

    cluster.run("table", "drop", "shop.orders", expect=1)
    cluster.run("table", "drop", "shop.orders", "--dry-run")
    assert cluster.json("table", "list", "shop") == [{"table": "shop.orders"}]
    cluster.run("table", "drop", "shop.orders", "--yes")
    assert cluster.json("table", "list", "shop") == []


def test_a_closed_pipe_ends_a_scan_quietly(cluster, tmp_path):
    file = numbers(tmp_path / "numbers.parquet", 500_000)
    cluster.run("table", "create", "pipe.numbers", "--like", file)
    cluster.run("append", "pipe.numbers", file)

    scan = cluster.spawn("scan", "pipe.numbers", "--format", "csv", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert scan.stdout.readline().strip() == b"id"
    scan.stdout.close()

    assert (scan.stderr.read(), scan.wait()) == (b"", 0)


def test_the_examples_in_help_run_as_pasted(cluster, tmp_path):
    def examples(*command):
        text = cluster.run(*command, "--help").stdout.decode()
        yield from text.partition("\nExamples:\n")[2].partition("\n\n")[0].splitlines()
        for name in re.findall(r"^  ([a-z-]+) ", text.partition("\nCommands:\n")[2], re.MULTILINE):
            yield from examples(*command, name)

    needs_other_servers = re.compile(r"tidewater (dev|node|blob|demo|bench|verify|catalog)\b")
    script = "\n".join(line for line in examples() if not needs_other_servers.search(line))
    env = CLEAN_ENV | cluster.env | {"PATH": f"{ROOT}{os.pathsep}{os.environ['PATH']}"}

    done = subprocess.run(
        ["bash", "-euxo", "pipefail", "-c", script], cwd=tmp_path, env=env, capture_output=True, check=False
    )

    assert done.returncode == 0, done.stderr.decode()
    assert cluster.count("web.clicks") == 3


def test_a_stalled_store_gives_75_and_an_unhealthy_status_and_then_recovers(dev):
    dev.run("table", "create", "slow.rows", "--columns", "id long")
    dev.run("append", "slow.rows", "-", "--format", "csv", stdin=b"id\n1\n")
    os.kill(dev.pids()["blob"], signal.SIGSTOP)

    assert b"slow.rows is " in dev.run("checkpoint", "slow.rows", "--timeout", "1s", expect=75).stderr
    assert dev.run("status", "slow.rows", expect=1).stdout.startswith(b"unhealthy")

    os.kill(dev.pids()["blob"], signal.SIGCONT)
    assert dev.read_receipt(dev.json("checkpoint", "slow.rows")).num_rows == 1


def test_dev_restarts_a_dead_node_and_stops_everything_on_sigint(dev):
    dead = dev.pids()["node-1"]
    os.kill(dead, signal.SIGKILL)
    wait_until(lambda: dev.pids()["node-1"] != dead, "the node to be started again")
    dev.run("table", "create", "after.restart", "--columns", "id long")
    children = dev.pids().values()

    dev.process.send_signal(signal.SIGINT)

    assert dev.process.wait() == 130
    assert not any(map(is_running, children))


def test_even_a_frozen_node_does_not_outlive_dev(dev):
    frozen = dev.pids()["node-0"]
    os.kill(frozen, signal.SIGSTOP)
    dev.kill()
    assert not is_running(frozen)
