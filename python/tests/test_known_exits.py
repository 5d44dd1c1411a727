"""Jobs that end well without their rows, none of which was acknowledged."""

from pathlib import Path
from uuid import uuid4

import pytest
from conftest import Cluster, known
from test_exits import FREEZE, PRELUDE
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
