"""Flink stores each row once, through kills, restores and changes of parallelism."""

import os
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
import tidewater

from conftest import running
from engines import EVERY_TYPE, FULL_ROW, NULL_ROW, ids_of, recipe, rows_of
from flink_cluster import Flink, JobFailed
from harness import SecuredCluster, wait_until

# The tests take every checkpoint but the last themselves.
CHECKPOINTS: dict[str, object] = {
    "execution.checkpointing.interval": "1000 h",
    "execution.checkpointing.min-pause": "0 s",
}


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecuredCluster]:
    yield from running(SecuredCluster(tmp_path_factory.mktemp("secured")))


@pytest.fixture(scope="module")
def client(secured: SecuredCluster) -> Iterator[tidewater.Client]:
    with tidewater.connect(secured.env["TIDEWATER_URL"], token=secured.TOKEN, ca_file=secured.ca_file) as client:
        yield client


@pytest.fixture(scope="module")
def flink(secured: SecuredCluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Flink]:
    yield from running(Flink(tmp_path_factory.mktemp("flink"), secured.access, aimed(recipe("java"), secured)))


def aimed(code: str, secured: SecuredCluster) -> str:
    return code.replace("http://127.0.0.1:7400", secured.env["TIDEWATER_URL"])


class Clicks:
    """Numbered clicks in files, and the jobs that read them."""

    def __init__(self, flink: Flink, client: tidewater.Client, table: str, directory: Path):
        self.flink = flink
        self.client = client
        self.table = table
        self.folder, self.marks = directory / "clicks", directory / "marks"
        self.folder.mkdir()
        self.marks.mkdir()
        self.sent = 0

    def start(self, parallelism: int, saved: str | None = None, restarts: int = 0, **job: object) -> str:
        settings = CHECKPOINTS | {"parallelism.default": parallelism}
        if saved:
            settings["execution.state-recovery.path"] = saved
        if restarts:
            settings |= {"restart-strategy.type": "fixed-delay", "restart-strategy.fixed-delay.attempts": restarts}
        return self.flink.submit(settings, folder=self.folder, marks=self.marks, **job)

    def send(self) -> None:
        """Returns once a job has read a file whose rows are carried, and one with so many that it has begun to stage them."""
        for length in (1, 100_000):
            urls = ["/" * length] * 99 + ["/last"]
            file = self.folder / f".{self.sent}"
            file.write_text("".join(f"{self.sent + n} {url}\n" for n, url in enumerate(urls)))
            file.rename(self.folder / str(self.sent))
            self.sent += len(urls)
            wait_until((self.marks / str(self.sent - 1)).exists, "the job to read a file")

    def stored(self) -> list[int]:
        return ids_of(self.client, self.table)

    def store(self, job: str) -> None:
        assert "failureCause" not in self.flink.save(job, "checkpoints")
        self.check()

    def check(self) -> None:
        wait_until(lambda: len(set(self.stored())) == self.sent, f"{self.sent} clicks")
        assert self.stored() == list(range(self.sent))

    def forget_marks(self) -> None:
        for mark in self.marks.iterdir():
            mark.unlink()

    def wait_for_rereading(self, files: int) -> None:
        wait_until(lambda: len(list(self.marks.iterdir())) == files, "files to be read again")


def test_the_recipe_through_kills_restores_and_rescaling(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.clicks", "id long not null, url string")
    clicks = Clicks(flink, client, "web.clicks", tmp_path)
    job = clicks.start(2, restarts=100)
    clicks.send()
    assert clicks.stored() == []
    clicks.store(job)

    # The checkpoint that is restored holds a commit that is stored already, and later rows are staged.
    clicks.send()
    flink.processes["worker"].kill()
    os.kill(secured.pids()["node-0"], signal.SIGKILL)
    clicks.forget_marks()
    flink.start_worker()
    clicks.wait_for_rereading(2)
    clicks.store(job)

    # Flink commits nothing for a savepoint, so this one holds a commit that is not stored.
    clicks.send()
    saved = flink.save(job, "savepoints")["location"]
    flink.cancel(job)
    assert len(clicks.stored()) == clicks.sent - 200
    job = clicks.start(3, saved)
    clicks.check()
    clicks.send()
    clicks.store(job)

    clicks.send()
    saved = flink.ask(f"/jobs/{job}/checkpoints")["latest"]["completed"]["external_path"]
    flink.cancel(job)
    clicks.forget_marks()
    job = clicks.start(1, saved)
    clicks.wait_for_rereading(2)
    saved = flink.save(job, "stop")["location"]
    clicks.check()

    job = clicks.start(2, saved)
    clicks.send()
    clicks.store(job)

    # As if the table had been restored from a backup that is older than the job.
    [transaction] = client.list_transactions("web.clicks")
    client.delete_transaction("web.clicks", transaction.name)
    clicks.send()
    flink.save(job, "checkpoints")
    with pytest.raises(JobFailed, match="web.clicks lacks the rows of earlier checkpoints"):
        flink.wait_for(job, "FINISHED")


def test_a_savepoint_is_continued_once_unless_the_job_may_rewind(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.forks", "id long not null")
    options = {"url": secured.env["TIDEWATER_URL"], "table": "web.forks"}
    clicks = Clicks(flink, client, "web.forks", tmp_path)
    first = clicks.start(1, options=options)
    clicks.send()
    saved = flink.save(first, "savepoints")["location"]
    clicks.send()
    clicks.forget_marks()
    rival = clicks.start(1, saved, options=options)
    clicks.wait_for_rereading(2)
    clicks.store(first)
    flink.cancel(first)

    flink.save(rival, "checkpoints")
    with pytest.raises(JobFailed, match="web.forks has other rows in the place of this checkpoint's"):
        flink.wait_for(rival, "FINISHED")
    with pytest.raises(JobFailed, match="web.forks has rows from later checkpoints"):
        flink.wait_for(clicks.start(1, saved, options=options), "FINISHED")
    clicks.check()

    clicks.forget_marks()
    rewound = clicks.start(1, saved, options=options | {"allow-rewind": "true"})
    clicks.wait_for_rereading(2)
    flink.save(rewound, "stop")
    assert clicks.stored() == sorted([*range(400), *range(200, 400)])


def test_a_savepoint_whose_commit_a_failover_has_replaced(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.replaced", "id long not null")
    options = {"url": secured.env["TIDEWATER_URL"], "table": "web.replaced"}
    clicks = Clicks(flink, client, "web.replaced", tmp_path)
    job = clicks.start(1, restarts=100, options=options)
    clicks.send()
    saved = flink.save(job, "savepoints")["location"]

    # A failover does not go by a savepoint, so the same job gives that commit's number to more rows.
    flink.processes["worker"].kill()
    clicks.forget_marks()
    flink.start_worker()
    clicks.wait_for_rereading(2)
    clicks.send()
    clicks.store(job)
    flink.cancel(job)

    job = clicks.start(1, saved, options=options)
    with pytest.raises(JobFailed, match="web.replaced has other rows in the place of this checkpoint's"):
        flink.wait_for(job, "FINISHED")
    clicks.check()


def test_columns_change_while_a_savepoint_holds_rows(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.changed", "id int not null, note string")
    options = {"url": secured.env["TIDEWATER_URL"], "table": "web.changed"}
    clicks = Clicks(flink, client, "web.changed", tmp_path)
    job = clicks.start(1, options=options)
    clicks.send()
    saved = flink.save(job, "savepoints")["location"]
    flink.cancel(job)

    secured.run("table", "widen-column", "web.changed", "id", "long")
    secured.run("table", "drop-column", "web.changed", "note", "--yes")
    secured.run("table", "add-column", "web.changed", "note", "int")

    flink.save(clicks.start(1, saved, options=options), "stop")
    clicks.check()


@pytest.mark.parametrize(
    "settings", [{}, {"execution.checkpointing.interval": "1 s"}, {"execution.runtime-mode": "batch"}], ids=str
)
def test_the_sql_recipe_stores_its_rows_when_the_input_ends(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, settings: dict[str, object]
) -> None:
    secured.create("web.visits", "id long not null, url string")
    before = ids_of(client, "web.visits")

    flink.wait_for(flink.submit(settings, sql=aimed(recipe("sql"), secured)), "FINISHED")

    assert ids_of(client, "web.visits") == sorted([*before, 1, 2])


def test_a_job_whose_rows_would_never_be_committed_is_refused(
    flink: Flink, secured: SecuredCluster, tmp_path: Path
) -> None:
    with pytest.raises(JobFailed, match="turn on checkpoints"):
        flink.submit({}, folder=tmp_path, marks=tmp_path)
    with pytest.raises(JobFailed, match="turn on checkpoints"):
        flink.submit({}, folder=tmp_path, marks=tmp_path, legacy=True)

    no_last_checkpoint = CHECKPOINTS | {"execution.checkpointing.checkpoints-after-tasks-finish": False}
    with pytest.raises(JobFailed, match="turn on .*checkpoints-after-tasks-finish"):
        flink.submit(no_last_checkpoint, sql=aimed(recipe("sql"), secured))


def insert(flink: Flink, secured: SecuredCluster, table: str, columns: str, rows: str, **more: str) -> None:
    options = {"connector": "tidewater", "url": secured.env["TIDEWATER_URL"], "table": table, **more}
    spelt = ", ".join(f"'{name}' = '{value}'" for name, value in options.items())
    script = f"CREATE TABLE t ({columns}) WITH ({spelt}); {rows}"
    flink.wait_for(flink.submit({"table.local-time-zone": "Asia/Tokyo"}, sql=script), "FINISHED")


def test_every_type_by_name(flink: Flink, client: tidewater.Client, secured: SecuredCluster) -> None:
    secured.create("web.types", EVERY_TYPE)
    columns = """place ROW<`LEVEL` INT, city STRING>, ID BIGINT, flag BOOLEAN, n TINYINT, ratio FLOAT, score DOUBLE,
        price DECIMAL(9,2), total DECIMAL(24,4), born DATE, wall TIMESTAMP(6), seen TIMESTAMP_LTZ(6), url STRING,
        body BYTES, `ref` STRING, tags ARRAY<STRING>, labels MAP<STRING, INT>, stops ARRAY<ROW<x FLOAT>>"""
    full = """INSERT INTO t SELECT ROW(CAST(NULL AS INT), 'Oslo'), 1, TRUE, CAST(-3 AS TINYINT), 0.5, 1e100, 19.99,
        CAST('-12345678901234567890.1234' AS DECIMAL(24,4)), DATE '2027-01-05', TIMESTAMP '1969-12-31 23:59:59.999999',
        CAST(TIMESTAMP '2027-01-05 21:00:00.123456' AS TIMESTAMP_LTZ(6)), '/søk', x'00ff',
        '123e4567-e89b-12d3-a456-426614174000', ARRAY['a', 'b'], MAP['x', CAST(NULL AS INT)],
        ARRAY[ROW(CAST(1.5 AS FLOAT)), CAST(NULL AS ROW<x FLOAT>)]"""

    insert(flink, secured, "web.types", columns, full)
    insert(flink, secured, "web.types", columns, "INSERT INTO t (ID) VALUES (2)")

    assert rows_of(client, "web.types") == [FULL_ROW, NULL_ROW]


@pytest.mark.parametrize(
    ("columns", "rows", "options", "words"),
    [
        ("id BIGINT, other INT", "(1, 2)", {}, 'column "other": the table has no such column'),
        ("id BIGINT, url TIME", "(1, TIME '10:00:00')", {}, 'column "url": no column holds the type TIME'),
        ("id BIGINT", "(1), (CAST(NULL AS INT))", {}, 'column "id": a value is required'),
        ("id BIGINT", "(1)", {"tokn": "x"}, 'there is no option "tokn"'),
        ("id BIGINT", "(1)", {"token": "wrong-0123456789abcdef"}, "TidewaterException: .*token"),
    ],
)
def test_what_does_not_fit_stores_nothing(
    flink: Flink,
    client: tidewater.Client,
    secured: SecuredCluster,
    columns: str,
    rows: str,
    options: dict[str, str],
    words: str,
) -> None:
    secured.create("web.strict", "id long not null, url string")

    with pytest.raises(JobFailed, match=words):
        insert(flink, secured, "web.strict", columns, f"INSERT INTO t VALUES {rows}", **options)

    assert ids_of(client, "web.strict") == []
