"""Flink stores each row once, through kills, restores and changes of parallelism."""

import os
import signal
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pytest
import tidewater

from conftest import running
from engines import ENGINES_JAR, EVERY_TYPE, FULL_ROW, NULL_ROW, QUICK_JVM, ids_of, recipe, rows_of
from flink_cluster import Flink, JobFailed
from harness import CLEAN_ENV, JDK_17, PATIENCE_S, SecuredCluster, wait_until
from releases import LAST, release

# The tests take every checkpoint but the last themselves.
CHECKPOINTS: dict[str, object] = {
    "execution.checkpointing.interval": "1000 h",
    "execution.checkpointing.min-pause": "0 s",
}

# A counted input takes 0.1 s for a row until it is hurried, so it outlasts any wait.
COUNT = 10_000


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


@pytest.mark.parametrize("rewinds", [False, True])
def test_a_job_that_may_rewind_leaves_no_older_savepoint_restorable(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path, rewinds: bool
) -> None:
    table = f"web.rewound_{rewinds:d}"
    secured.create(table, "id long not null")
    options = {"url": secured.env["TIDEWATER_URL"], "table": table}
    clicks = Clicks(flink, client, table, tmp_path)

    def run_from(saved: str | None, allow_rewind: str = "false") -> str:
        job = clicks.start(1, saved, options=options | {"allow-rewind": allow_rewind})
        clicks.send()
        return flink.save(job, "stop")["location"]

    first = run_from(None)
    overtaken = run_from(first) if rewinds else first
    latest = run_from(first, allow_rewind="true")

    with pytest.raises(JobFailed, match="set the option allow-rewind"):
        flink.wait_for(clicks.start(1, overtaken, options=options), "RUNNING")
    run_from(latest)
    assert set(clicks.stored()) == set(range(clicks.sent))


def test_a_job_that_may_rewind_does_not_take_a_rivals_commit_for_its_own(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.rivals", "id long not null")
    options = {"url": secured.env["TIDEWATER_URL"], "table": "web.rivals"}
    clicks = Clicks(flink, client, "web.rivals", tmp_path)
    first = clicks.start(1, options=options)
    saved = flink.save(first, "savepoints")["location"]
    clicks.send()
    clicks.forget_marks()
    second = clicks.start(1, saved, options=options | {"allow-rewind": "true"})
    clicks.wait_for_rereading(2)
    flink.wait_for(second, "RUNNING")
    clicks.store(first)
    flink.cancel(first)

    flink.save(second, "stop")

    with pytest.raises(JobFailed):
        flink.wait_for(second, "FINISHED")
    clicks.check()


def test_a_column_is_dropped_and_added_again_while_few_rows_await_a_checkpoint(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.readded", "id long, other int")
    options = {"url": secured.env["TIDEWATER_URL"], "table": "web.readded"}
    clicks = Clicks(flink, client, "web.readded", tmp_path)
    job = clicks.start(1, restarts=1, options=options, count=COUNT)
    wait_until((clicks.marks / "1").exists, "the first row")
    secured.run("table", "drop-column", "web.readded", "id", "--yes")
    secured.run("table", "add-column", "web.readded", "id", "long")

    (clicks.marks / "hurry").touch()
    flink.wait_for(job, "FINISHED")

    assert client.scan("web.readded").to_arrow()["id"].null_count == 0
    assert clicks.stored() == list(range(COUNT))


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_running_job_carries_on_through_a_rename(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path, fails_over: bool
) -> None:
    table = f"web.renamed_{fails_over:d}"
    secured.create(table, "id long")
    clicks = Clicks(flink, client, table, tmp_path)
    job = clicks.start(
        1, restarts=10 * fails_over, options={"url": secured.env["TIDEWATER_URL"], "table": table}, count=COUNT
    )
    wait_until((clicks.marks / "1").exists, "the first row")
    client.rename_column(table, "id", "number")
    flink.save(job, "checkpoints")
    if fails_over:
        flink.processes["worker"].kill()
        flink.start_worker()

    (clicks.marks / "hurry").touch()
    flink.wait_for(job, "FINISHED")

    assert sorted(client.scan(table).to_arrow()["number"].to_pylist()) == list(range(COUNT))


def test_a_running_job_sees_a_widening_that_follows_a_drop(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.widened", "id int, fax string")
    clicks = Clicks(flink, client, "web.widened", tmp_path)
    options = {"url": secured.env["TIDEWATER_URL"], "table": "web.widened"}
    job = clicks.start(1, options=options, count=COUNT, last_id=2**40)
    wait_until((clicks.marks / "1").exists, "the first row")
    secured.run("table", "drop-column", "web.widened", "fax", "--yes")
    secured.run("table", "widen-column", "web.widened", "id", "long")
    flink.save(job, "checkpoints")

    (clicks.marks / "hurry").touch()
    flink.wait_for(job, "FINISHED")

    assert clicks.stored() == [*range(COUNT - 1), 2**40]


def test_a_row_that_needs_the_newest_schema_is_made_once(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.numbered", "id int, fax string")
    clicks = Clicks(flink, client, "web.numbered", tmp_path)
    options = {"url": secured.env["TIDEWATER_URL"], "table": "web.numbered"}
    job = clicks.start(1, options=options, count=COUNT, last_id=2**40, last_id_step=1)
    wait_until((clicks.marks / "1").exists, "the first row")
    secured.run("table", "drop-column", "web.numbered", "fax", "--yes")
    secured.run("table", "widen-column", "web.numbered", "id", "long")
    flink.save(job, "checkpoints")

    (clicks.marks / "hurry").touch()
    flink.wait_for(job, "FINISHED")

    *others, last = clicks.stored()
    assert others == list(range(COUNT - 1))
    assert last == 2**40


def test_a_job_that_the_last_release_submitted_runs_on_this_ones_jar(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.upgraded", "id long not null")
    clicks = Clicks(flink, client, "web.upgraded", tmp_path)
    options = {"url": secured.env["TIDEWATER_URL"], "table": "web.upgraded", "allow-rewind": "true"}
    restarts = {"restart-strategy.type": "fixed-delay", "restart-strategy.fixed-delay.attempts": 100}
    old = flink.start_client_of(release(LAST))
    job = flink.submit(CHECKPOINTS | restarts, old, folder=clicks.folder, marks=clicks.marks, options=options)
    clicks.send()
    clicks.store(job)
    assert "null" not in client.list_transactions("web.upgraded")[0].name

    flink.processes["worker"].kill()
    flink.start_worker()

    clicks.send()
    clicks.store(job)
    flink.cancel(job)


def run_on_old_flink(
    version: str, secured: SecuredCluster, folder: Path, runs: int = 1
) -> subprocess.CompletedProcess[str]:
    """See Bounded.java."""
    secured.create(f"web.bounded_{runs}", "id long not null")
    own = Path(__file__).with_name("old-flink")
    jars = f"{(own / f'target/class-path-{version}').read_text()}:{ENGINES_JAR}:{folder}"
    subprocess.run([JDK_17 / "bin/javac", "-proc:none", "-cp", jars, "-d", folder, own / "Bounded.java"], check=True)
    java = [str(JDK_17 / "bin/java"), "-Xmx768m", *QUICK_JVM, f"-Djava.io.tmpdir={folder}", "-cp", jars]
    env = CLEAN_ENV | secured.access | {"TIDEWATER_URL": secured.env["TIDEWATER_URL"]}
    command = [*java, "Bounded", f"web.bounded_{runs}", str(COUNT), folder.as_uri(), str(runs)]
    return subprocess.run(command, env=env, capture_output=True, text=True, timeout=2 * PATIENCE_S, check=False)


def test_a_job_without_checkpoints_stores_the_rows_that_follow_its_savepoints(
    client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    done = run_on_old_flink("1.20.2", secured, tmp_path)

    assert done.returncode == 0, done.stderr
    assert ids_of(client, "web.bounded_1") == list(range(COUNT))


def test_a_graph_that_is_run_twice_is_two_jobs(
    client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    """Flink 2 gives a graph only one id, and so one run."""
    done = run_on_old_flink("1.20.2", secured, tmp_path, runs=2)

    assert done.returncode == 0, done.stderr
    assert ids_of(client, "web.bounded_2") == sorted(2 * list(range(COUNT)))


def test_a_release_that_could_commit_nothing_is_refused(secured: SecuredCluster, tmp_path: Path) -> None:
    assert "needs Flink 1.20.1 or later" in run_on_old_flink("1.20.0", secured, tmp_path).stderr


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
    "settings",
    [
        {},
        {"execution.checkpointing.interval": "1 s"},
        {"execution.runtime-mode": "batch"},
        {"execution.runtime-mode": "batch", **CHECKPOINTS},
    ],
    ids=str,
)
def test_the_sql_recipe_stores_its_rows_when_the_input_ends(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, settings: dict[str, object]
) -> None:
    secured.create("web.visits", "id long not null, url string")
    before = ids_of(client, "web.visits")

    flink.wait_for(flink.submit(settings, sql=aimed(recipe("sql"), secured)), "FINISHED")

    assert ids_of(client, "web.visits") == sorted([*before, 1, 2])


def totals_sql(secured: SecuredCluster, table: str, source: str) -> str:
    """Counts each URL's clicks. A URL's row goes at every third click, and comes back at the next."""
    return f"""
        CREATE TABLE lines (line STRING) WITH ('connector' = 'filesystem', 'format' = 'raw', {source});
        CREATE TABLE totals (id BIGINT, clicks BIGINT, url STRING, PRIMARY KEY (id) NOT ENFORCED) WITH (
          'connector' = 'tidewater', 'url' = '{secured.env["TIDEWATER_URL"]}', 'table' = '{table}');
        INSERT INTO totals
          SELECT MOD(CAST(SPLIT_INDEX(line, ' ', 0) AS BIGINT), 7), COUNT(*), MAX(SPLIT_INDEX(line, ' ', 1)) FROM lines
          GROUP BY MOD(CAST(SPLIT_INDEX(line, ' ', 0) AS BIGINT), 7) HAVING MOD(COUNT(*), 3) <> 0"""


def test_an_upsert_changelog_leaves_each_keys_last_row_through_a_failover_and_rescaling(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.totals", "id long, clicks long, url string", "--key", "id")
    sql = totals_sql(secured, "web.totals", f"'path' = '{tmp_path}', 'source.monitor-interval' = '100 ms'")
    restarts = {"restart-strategy.type": "fixed-delay", "restart-strategy.fixed-delay.attempts": 100}
    settings = restarts | {"execution.checkpointing.interval": "300 ms"}
    sent: list[int] = []

    def send(count: int, url_length: int) -> None:
        ids = range(len(sent), len(sent) + count)
        (tmp_path / ".new").write_text("".join(f"{n} {'/' * url_length}\n" for n in ids))
        (tmp_path / ".new").rename(tmp_path / str(len(sent)))
        sent.extend(ids)

    def check() -> None:
        expected = {key: count for key, count in Counter(n % 7 for n in sent).items() if count % 3}
        wait_until(lambda: {row["id"]: row["clicks"] for row in rows_of(client, "web.totals")} == expected, "totals")
        assert len(rows_of(client, "web.totals")) == len(expected)

    job = flink.submit(settings, sql=sql)
    send(100, 1)
    check()

    # These are too large to be carried, so they are staged.
    send(101, 100_000)
    flink.processes["worker"].kill()
    os.kill(secured.pids()["node-0"], signal.SIGKILL)
    send(9, 1)
    flink.start_worker()
    check()

    send(10, 1)
    saved = flink.save(job, "stop")["location"]
    send(12, 1)
    job = flink.submit(settings | {"parallelism.default": 3, "execution.state-recovery.path": saved}, sql=sql)
    check()
    flink.cancel(job)


@pytest.mark.parametrize(
    ("name", "flags", "words"),
    [
        ("keyless", [], "needs a key"),
        ("first", ["--key", "id", "--keep", "first"], "needs a key"),
        ("other", ["--key", "url"], "declares the key id"),
    ],
)
def test_a_changelog_is_refused_by_a_table_that_would_not_follow_it(
    flink: Flink, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path, name: str, flags: list, words: str
) -> None:
    secured.create(f"totals.{name}", "id long, clicks long, url string", *flags)
    (tmp_path / "lines").write_text("1 /\n1 /\n")
    with pytest.raises(JobFailed, match=words):
        job = flink.submit(CHECKPOINTS, sql=totals_sql(secured, f"totals.{name}", f"'path' = '{tmp_path}'"))
        flink.wait_for(job, "FINISHED")
    assert rows_of(client, f"totals.{name}") == []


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


def test_checkpoints_that_could_repeat_rows_are_refused(flink: Flink, secured: SecuredCluster) -> None:
    settings = CHECKPOINTS | {"execution.checkpointing.mode": "AT_LEAST_ONCE"}
    with pytest.raises(JobFailed, match="set execution.checkpointing.mode to EXACTLY_ONCE"):
        flink.submit(settings, sql=aimed(recipe("sql"), secured))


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
        ("id BIGINT, seen TIMESTAMP(9)", "(1, TIMESTAMP '2027-01-05 10:00:00.123456789')", {}, 'column "seen": .*nano'),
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
    secured.create("web.strict", "id long not null, url string, seen timestamp")

    with pytest.raises(JobFailed, match=words):
        insert(flink, secured, "web.strict", columns, f"INSERT INTO t VALUES {rows}", **options)

    assert ids_of(client, "web.strict") == []
