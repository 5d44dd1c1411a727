"""Jobs that end well without their rows, none of which was acknowledged."""

from pathlib import Path
from uuid import uuid4

import pytest
from conftest import Cluster, known
from test_exits import FREEZE, PRELUDE, run
from test_unheard_exits import run_on_frozen_nodes

from tidewater import Client

NODES = 1


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"known.t{uuid4().hex}", {"id": "int64"}).name


@known("Nothing runs in an _exit that a job has kept in an object since before the import")
def test_an_exit_that_cannot_be_wrapped_fails_the_job(cluster: Cluster, table: str, tmp_path: Path) -> None:
    prelude = "import os; ends = [os._exit]\n" + PRELUDE
    said = run_on_frozen_nodes(cluster, FREEZE + "ends[0](0)", tmp_path, table, prelude)

    if said.endswith("exit 0"):
        pytest.fail("the job ended well without its rows")
    assert said.endswith("exit 1"), said


AWAITING = """
import asyncio
stream, rival = tidewater.stream(TABLE, "job"), tidewater.stream(TABLE, "job")
async def task(): await asyncio.wrap_future(stream.append([dict(id=9)]))
async def main(): await asyncio.wait([asyncio.create_task(task())])
asyncio.run(main())
"""


@known("N512: a failure counts as heard once a task has awaited it, even if it only ends that task")
def test_an_awaited_failure_that_only_ends_its_task_fails_the_job(table: str, tmp_path: Path) -> None:
    done = run(AWAITING, tmp_path, table)

    assert "fenced" in done.stderr
    if done.returncode == 0:
        pytest.fail("the job ended well without its rows")
