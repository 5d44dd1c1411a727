"""Jobs that end well without their rows, none of which was acknowledged."""

from pathlib import Path
from uuid import uuid4

import pytest
from conftest import Cluster, known
from test_exits import FREEZE, PRELUDE, run
from test_logged_errors import THREADS
from test_unheard_exits import run_on_frozen_nodes

from tidewater import Client

NODES = 1
IN_TASK = """
async def in_task():
    async def task(): work()
    await asyncio.wait([asyncio.create_task(task())])
asyncio.run(in_task())
"""


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"known.t{uuid4().hex}", {"id": "int64"}).name


@known("An error that ends a thread, or lies in a task's or a pool's future, counts as heard")
@pytest.mark.parametrize(
    "end", ["in_thread(work)", IN_TASK, "ThreadPoolExecutor().submit(work)"], ids=["thread", "task", "pool"]
)
def test_the_error_of_work_that_nobody_waits_for_fails_the_job(table: str, tmp_path: Path, end: str) -> None:
    done = run("import asyncio\nfrom concurrent.futures import ThreadPoolExecutor\n" + THREADS + end, tmp_path, table)

    if done.returncode == 0:
        pytest.fail("the job ended well without its rows")
    assert "may not be stored" in done.stderr, done.stderr


@known("Nothing runs in an _exit that was bound before the import")
def test_so_does_an_exit_that_was_bound_before_the_import(cluster: Cluster, table: str, tmp_path: Path) -> None:
    said = run_on_frozen_nodes(cluster, FREEZE + "_exit(0)", tmp_path, table, "from os import _exit\n" + PRELUDE)

    if said.endswith("exit 0"):
        pytest.fail("the job ended well without its rows")
    assert said.endswith("exit 1"), said
