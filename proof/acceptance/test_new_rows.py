"""The recipes for reading only the new rows, run as the README and docs/new-rows.md print them."""

import json
import re
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from itertools import count
from pathlib import Path

import pytest
import tidewater

from conftest import running
from harness import CLEAN_ENV, JDK_17, PATIENCE_S, ROOT, DevCluster

# Runs a job, and sends itself SIGKILL before the nth line of its own, or of its own and the client's on any thread.
KILLED_AT_A_LINE = """
import itertools, os, signal, sys, threading, polars, tidewater
job, traced, fatal = sys.argv[1], tuple(sys.argv[2].split(",")), int(sys.argv[3])
lines = itertools.count(1)

def trace(frame, event, _):
    if not frame.f_code.co_filename.startswith(traced):
        return None
    if event == "line" and next(lines) == fatal:
        os.kill(os.getpid(), signal.SIGKILL)
    return trace

def read_from(cursor):
    for page in range(int(cursor or 0), 2):
        yield [{"url": "/ingested"}], str(page + 1)

threading.settrace(trace)
sys.settrace(trace)
exec(compile(job, "README", "exec"), {"partition": os.getpid(), "read_from": read_from})
print(next(lines))
"""


def recipes(page: str, language: str) -> list[str]:
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("dev"), "history=1s"))


@pytest.fixture
def client(dev: DevCluster) -> Iterator[tidewater.Client]:
    with tidewater.connect(dev.env["TIDEWATER_URL"]) as client:
        client.create_table("web.clicks", {"url": "string"}, tablets=2)
        client.create_table("web.views", {"url": "string", "views": "int64"})
        yield client
        client.drop_table("web.clicks")
        client.drop_table("web.views")


def click(client: tidewater.Client, *urls: str) -> None:
    with client.stream("web.clicks", urls[0]) as stream:
        stream.append([{"url": url} for url in urls])


def run(dev: DevCluster, *command: object, cwd: Path | None = None) -> subprocess.CompletedProcess[str]:
    tables = dev.env["TIDEWATER_URL"].split(",")[0] + "/v1/tables"
    path = f"{ROOT}:{sys.prefix}/bin:{CLEAN_ENV['PATH']}"
    env = CLEAN_ENV | dev.env | {"PATH": path, "PYTHONPATH": str(ROOT / "python/src"), "T": tables}
    words = list(map(str, command))
    return subprocess.run(words, cwd=cwd, env=env, capture_output=True, text=True, timeout=PATIENCE_S, check=False)


def succeed(dev: DevCluster, *command: object, cwd: Path | None = None) -> str:
    done = run(dev, *command, cwd=cwd)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_the_readmes_job_processes_each_row_once_though_killed_at_any_line(
    dev: DevCluster, client: tidewater.Client
) -> None:
    [job] = recipes("README.md", "python")
    [quoted] = recipes("docs/new-rows.md", "python")
    assert quoted in job
    runs = count()

    def is_killed(traced: str, line: int) -> bool:
        click(client, *[f"/{next(runs)}"] * 3)
        done = run(dev, sys.executable, "-c", KILLED_AT_A_LINE, job, traced, line)
        assert done.returncode in (0, -signal.SIGKILL), done.stderr
        return done.returncode != 0

    own_lines = next(line for line in count(1) if not is_killed("README", line))
    everything = f"README,{ROOT / 'python/src'}"
    all_lines = int(succeed(dev, sys.executable, "-c", KILLED_AT_A_LINE, job, everything, 0))
    kills = sum(is_killed(everything, all_lines * step // 16 + 1) for step in range(16))
    assert not is_killed("README", 0)

    views: Counter[str] = Counter()
    for row in client.scan("web.views").to_arrow().to_pylist():
        views[row["url"]] += row["views"]
    assert own_lines > 10 and kills > 0
    assert views == Counter(client.scan("web.clicks").to_arrow()["url"].to_pylist())


def test_a_job_that_was_away_gets_only_the_new_rows(dev: DevCluster, client: tidewater.Client) -> None:
    click(client, "/old", "/old")
    earlier = client.checkpoint("web.clicks")
    urls: list[str] = []
    client.add_column("web.clicks", "late", "int")
    dev.run("shard", "split", dev.json("manifest", "web.clicks")["tablets"][0]["shard"], "--yes")

    def snapshots() -> set[int]:
        return {snapshot.snapshot_id for snapshot in dev.catalog().load_table("web.clicks").snapshots()}

    while earlier.snapshot_id in snapshots():
        urls.append(f"/{len(urls)}")
        click(client, urls[-1])
        receipt = client.checkpoint("web.clicks")

    new = receipt.scan(since=earlier).to_arrow()
    assert dev.catalog().load_table("web.clicks").inspect.files().num_rows < len(urls)
    assert (sorted(new["url"].to_pylist()), new.column_names) == (sorted(urls), ["url", "late"])
    assert receipt.scan(since=earlier.position).count() == len(urls)
    assert receipt.scan("url", where="url in ('/old', '/3')", since=earlier).to_arrow().to_pylist() == [{"url": "/3"}]
    with pytest.raises(tidewater.TidewaterError, match="another table") as refusal:
        client.checkpoint("web.views").scan(since=earlier).to_arrow()
    assert refusal.value.code == tidewater.ErrorCode.BAD_POSITION


def test_the_shell_recipe_killed_before_each_line(dev: DevCluster, client: tidewater.Client, tmp_path: Path) -> None:
    lines = recipes("docs/new-rows.md", "sh")[0].splitlines()
    ends = [len(lines), *range(3, len(lines) + 1), len(lines)]

    for number, end in enumerate(ends):
        click(client, f"/{number}")
        succeed(dev, "bash", "-ec", "\n".join(lines[:end]), cwd=tmp_path)

    read = [file.read_text().split()[1:] for file in sorted(tmp_path.glob("done/*/rows.csv"))]
    assert list(map(sorted, read)) == [["/0"], ["/1", "/2", "/3", "/4"], ["/5"]]


def test_the_http_recipe(dev: DevCluster, client: tidewater.Client) -> None:
    recipe = recipes("docs/new-rows.md", "sh")[1]
    click(client, "/first")
    more = """echo '{"url": "/second"}' | tidewater append web.clicks - --format jsonl >&2\n"""

    printed = succeed(dev, "bash", "-ec", recipe + more + recipe + recipe)

    assert [json.loads(line) for line in printed.splitlines()] == [{"url": "/first"}, {"url": "/second"}]


def test_the_java_recipe(dev: DevCluster, client: tidewater.Client, tmp_path: Path) -> None:
    [jar] = (ROOT / "product/client/target").glob("tidewater-client-*-shaded.jar")
    [recipe] = recipes("docs/new-rows.md", "java")
    (tmp_path / "Job.java").write_text(
        "import io.tidewater.api.checkpoint.Receipt; import io.tidewater.client.Tidewater; import java.util.*;"
        "class Job { public static void main(String[] urls) {"
        f"try (var tidewater = Tidewater.connect(urls[0])) {{ {recipe} }} }} }}"
    )

    for urls in (["/a"] * 2, ["/b"] * 5):
        click(client, *urls)
        succeed(dev, JDK_17 / "bin/java", "-cp", jar, tmp_path / "Job.java", dev.env["TIDEWATER_URL"])

    assert sorted(client.scan("web.views").to_arrow()["views"].to_pylist()) == [2, 5]


def test_the_command_takes_a_position_or_says_what_is_wrong(
    dev: DevCluster, client: tidewater.Client, tmp_path: Path
) -> None:
    click(client, "/a", "/a")
    first = dev.run("scan", "web.clicks", "--since", "start", "--count")
    position = first.stderr.decode().split()[-1]
    receipt = dev.run("checkpoint", "web.views", "web.clicks", "--json").stdout
    click(client, "/b")
    saved = tmp_path / "position"
    saved.write_text(f"{position}\r\n")

    assert first.stdout == b"2\n"
    assert dev.count("web.clicks", "--since", position) == dev.count("web.clicks", "--since", str(saved)) == 1
    assert dev.run("scan", "web.clicks", "--receipt", "-", "--count", stdin=receipt).stdout == b"2\n"
    assert dev.run("scan", "web.clicks", "--since", "start", "--limit", 1).stderr == b""
    for wrong, reason in [("", "no receipt"), (position[:-1], "is not what"), (f"9{position}", "later than")]:
        saved.write_text(wrong)
        assert reason in dev.run("scan", "web.clicks", "--since", saved, expect=1).stderr.decode()
    of_release_0_1 = re.sub(rb',\s*"position":\s*"[^"]*"', b"", receipt)
    assert dev.run("scan", "web.clicks", "--receipt", "-", "--count", stdin=of_release_0_1).stdout == b"2\n"
    assert b"has no position" in dev.run("scan", "web.clicks", "--since", "-", stdin=of_release_0_1, expect=1).stderr
    assert b"neither a position nor a file" in dev.run("scan", "web.clicks", "--since", "", expect=1).stderr
