"""What a job with several outputs commits, and what it refuses."""

import importlib
import sys
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from threading import Event
from types import SimpleNamespace
from typing import Any

import duckdb
import pytest

import tidewater
from tidewater import ErrorCode, JobOutput, TidewaterError
from tidewater._read._scan import Reading

NODES = 1


@dataclass
class Pipeline:
    tw: tidewater.Client
    namespace: str

    def __getitem__(self, table: str) -> str:
        return f"{self.namespace}.{table}"

    def send(self, table: str, *ids: int) -> None:
        with self.tw.stream(self[table], "feed") as stream:
            stream.append([{"id": each} for each in ids])

    def open(self) -> tidewater.Job:
        return self.tw.job("copy", inputs=[self["a"], self["b"]])

    def copy(self, job: tidewater.Job, inputs: str = "ab") -> None:
        for source in inputs:
            for output in "xy":
                job.append(self[output], job.new_rows(self[source]))

    def run(self, inputs: str = "ab") -> None:
        with self.open() as job:
            self.copy(job, inputs)

    def outputs(self) -> list[list[int]]:
        return [sorted(self.tw.scan(self[table]).to_arrow()["id"].to_pylist()) for table in "xy"]


@pytest.fixture
def line(tw: tidewater.Client) -> Pipeline:
    line = Pipeline(tw, f"n{uuid.uuid4().hex}")
    for table in "abxy":
        tw.create_table(line[table], {"id": "int64"})
    line.send("a", 1)
    line.send("b", 2)
    return line


def test_an_input_that_a_run_does_not_read_keeps_its_rows_for_the_next(line: Pipeline) -> None:
    line.run("a")
    assert line.outputs() == [[1], [1]]
    line.run()
    line.run()
    assert line.outputs() == [[1, 2], [1, 2]]
    [state] = line.tw.list_jobs(line.namespace)
    assert (state.name, state.commits, state.outputs[line["x"]]) == (line["copy"], 3, JobOutput(2, 2, False))
    assert state in line.tw.list_jobs()
    assert line.tw.list_tables(line.namespace) == [line[table] for table in "abxy"]


def test_a_run_that_goes_wrong_stores_nothing(line: Pipeline) -> None:
    with pytest.raises(ZeroDivisionError), line.open() as job:
        line.copy(job)
        raise ZeroDivisionError
    with pytest.raises(TidewaterError, match="an append has failed"), line.open() as job:
        line.copy(job)
        with pytest.raises(TidewaterError, match="id"):
            job.append(line["y"], [{"id": "no number"}])
    with pytest.raises(TidewaterError, match=r"sys\.exit"), line.open() as job:
        line.copy(job)
        sys.exit(0)
    with pytest.raises(TidewaterError) as refusal, line.open() as job:
        line.copy(job)
        line.open().abandon()
    assert refusal.value.code is ErrorCode.TRANSACTION_FENCED
    assert line.outputs() == [[], []]
    line.run()
    assert line.outputs() == [[1, 2], [1, 2]]


@pytest.mark.parametrize("way", ["to_arrow", "to_duckdb", "count"])
def test_a_read_that_failed_does_not_count_though_the_job_caught_its_error(line: Pipeline, way: str) -> None:
    line.run()
    with line.tw.transaction(line["a"], "erase") as out:
        out.commit(replace="id = 1")
    line.send("a", 3)
    with (
        pytest.raises(TidewaterError, match=f"reading {line['a']} has failed"),
        line.open() as job,
        pytest.raises(TidewaterError, match="rows_replaced"),
    ):
        getattr(job.new_rows(line["a"]), way)()
    with line.open() as job:
        with pytest.raises(TidewaterError, match="rows_replaced"):
            getattr(job.new_rows(line["a"]), way)()
        job.append(line["x"], job.new_rows(line["a"], include_replacements=True))
    assert line.outputs()[0] == [1, 2, 3]


def test_a_read_that_broke_off_counts_only_once_it_is_repeated(line: Pipeline, monkeypatch: pytest.MonkeyPatch) -> None:
    def break_off(_: object) -> Iterator[object]:
        raise TidewaterError(ErrorCode.CORRUPT, "a damaged file")
        yield

    def read_in_vain(job: tidewater.Job) -> tidewater.Scan:
        rows = job.new_rows(line["a"])
        with monkeypatch.context() as patch, pytest.raises(TidewaterError, match="damaged"):
            patch.setattr(Reading, "__iter__", break_off)
            rows.to_arrow()
        return rows

    with pytest.raises(TidewaterError, match="has failed"), line.open() as job:
        assert read_in_vain(job).count() == 1
    with line.open() as job:
        job.append(line["x"], read_in_vain(job))
    assert line.outputs() == [[1], []]


def fail_in_duckdb(rows: tidewater.Scan) -> None:
    with pytest.raises(duckdb.Error):
        rows.to_duckdb().project("error('no')").fetchall()


@pytest.mark.parametrize("use", [id, tidewater.Scan.count, tidewater.Scan.to_reader, fail_in_duckdb])
def test_a_run_cannot_commit_past_rows_that_it_has_not_read(
    line: Pipeline, use: Callable[[tidewater.Scan], object]
) -> None:
    with pytest.raises(TidewaterError, match="mark_read"), line.open() as job:
        use(job.new_rows(line["a"]))
    with line.open() as job:
        job.append(line["x"], job.new_rows(line["a"]).to_duckdb())
        job.new_rows(line["b"])
        job.mark_read(line["b"])
    with line.open() as job:
        job.new_rows(line["a"])
    line.run()
    assert line.outputs() == [[1], []]


@pytest.mark.parametrize("other", [lambda: [{"id": 7}], lambda: duckdb.sql("select 7::bigint as id")])
def test_a_run_cannot_commit_past_a_failed_query_by_appending_something_else(
    line: Pipeline, other: Callable[[], Any]
) -> None:
    with pytest.raises(TidewaterError, match="mark_read"), line.open() as job:
        fail_in_duckdb(job.new_rows(line["a"]))
        job.append(line["x"], other())


@pytest.mark.parametrize(
    ("query", "result"),
    [("select count(*) as id from new", [1]), ("select id from new where id < -5", []), ("from new", [1])],
)
def test_a_query_that_the_job_appends_has_read_its_sources(line: Pipeline, query: str, result: list[int]) -> None:
    with line.open() as job:
        new = job.new_rows(line["a"], ["id"]).to_duckdb()
        new.fetchall()
        job.append(line["x"], duckdb.sql(query))
    with line.open() as job:
        assert job.new_rows(line["a"]).count() == 0
    assert line.outputs()[0] == result


def test_an_append_waits_for_another_threads_import_of_duckdb(
    line: Pipeline, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    gate = SimpleNamespace(reached=Event(), opened=Event())
    monkeypatch.setitem(sys.modules, "gate", gate)
    monkeypatch.delitem(sys.modules, "duckdb")
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "duckdb.py").write_text("import gate\ngate.reached.set()\ngate.opened.wait()\nDuckDBPyRelation = set\n")
    with line.open() as job, ThreadPoolExecutor(2) as threads:
        threads.submit(importlib.import_module, "duckdb")
        gate.reached.wait()
        appended = threads.submit(job.append, line["x"], [{"id": 7}])
        wait([appended], timeout=0.2)  # gives a failure its chance
        gate.opened.set()
        appended.result()
    assert line.outputs() == [[7], []]


def test_a_count_with_another_filter_needs_a_mark_which_may_come_first(line: Pipeline) -> None:
    with pytest.raises(TidewaterError, match="that pass id > 0"), line.open() as job:
        job.append(line["x"], job.new_rows(line["a"]))
        job.new_rows(line["a"], where="id > 0").count()
    with line.open() as job:
        job.mark_read(line["a"])
        job.append(line["x"], job.new_rows(line["a"]))
        job.new_rows(line["a"], where="id > 0").count()
    assert line.outputs() == [[1], []]


def test_an_input_misspelt_in_capitals_does_not_keep_its_namespace_from_having_jobs(line: Pipeline) -> None:
    with pytest.raises(TidewaterError, match="no table"):
        line.tw.job("copy", inputs=[line["a"].capitalize()])
    line.run()
    assert line.outputs() == [[1, 2], [1, 2]]


def test_parts_of_other_tasks_and_a_change_of_columns_go_through(line: Pipeline) -> None:
    with line.open() as job:
        line.copy(job)
        job.append_parts(line["x"], [line.tw.stage(line["x"], [{"id": 7}]), line.tw.stage(line["x"], [])])
        line.tw.add_column(line["y"], "note", "string")
    assert line.outputs() == [[1, 2, 7], [1, 2]]


def test_tables_that_were_made_again_stop_the_job_until_it_forgets_them(line: Pipeline) -> None:
    line.run()
    for table, code in (("y", ErrorCode.OUTPUT_CHANGED), ("a", ErrorCode.BAD_POSITION)):
        line.tw.drop_table(line[table])
        line.tw.create_table(line[table], {"id": "int64"})
        line.send("a", 3 if table == "y" else 4)
        with pytest.raises(TidewaterError) as refusal:
            line.run()
        assert refusal.value.code is code
        line.tw.forget_job_table(line["copy"], line[table])
        line.run()
    assert line.outputs() == [[1, 2, 3, 4], [3, 4]]


def test_a_job_reads_everything_again_only_once_it_is_deleted(line: Pipeline) -> None:
    line.run()
    with (
        pytest.raises(TidewaterError, match=f"open it as {line['copy']}"),
        line.tw.job("elsewhere.copy", inputs=[line["a"]]) as job,
    ):
        line.copy(job, "a")
    line.tw.drop_table(f"_jobs.{line.namespace}")
    with pytest.raises(TidewaterError, match="transaction delete"):
        line.run()
    for table in "xy":
        line.tw.delete_transaction(line[table], f"tidewater-job:{line['copy']}")
    line.run()
    line.tw.delete_job(line["copy"])
    line.run("a")
    assert line.outputs() == [[1, 1, 1, 2, 2]] * 2
    with pytest.raises(TidewaterError, match="there is no job"):
        line.tw.delete_job(line["other"])
    with pytest.raises(TidewaterError, match="a job's own transaction"):
        line.tw.transaction(line["x"], f"tidewater-job:{line['copy']}")
