"""A cluster of the last release takes this one a node at a time, under load and faults, while old clients carry on."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from frail import FrailCluster
from harness import CLEAN_ENV, LAUNCHER, ROOT, wait_until
from known import known, the_fault
from repairs import TABLE, Writer, create, post, stop_nodes
from test_buckets import TWO, assert_nodes_start_without, fill

LAST_RELEASE = "81eacd9e"


@pytest.fixture(scope="module")
def last_release(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("last-release")
    archive = subprocess.run(["git", "archive", LAST_RELEASE], cwd=ROOT, capture_output=True, check=False)
    if archive.returncode:
        pytest.skip("the last release is built from the repository's history, which this checkout lacks")
    subprocess.run(["tar", "-x", "-C", folder], input=archive.stdout, check=True)
    subprocess.run([folder / "scripts/build"], env={**CLEAN_ENV, "TIDEWATER_SKIP_CACHES": "1"}, check=True)
    return folder


def test_the_history_check_holds_through_a_rolling_upgrade(last_release: Path) -> None:
    options = ["--roll-from", str(last_release), "--seconds", "80", "--buckets", "2", "--skip-deletion"]
    subprocess.run([sys.executable, ROOT / "proof/history/check-local", *options], env=CLEAN_ENV, check=True)


@known("N46: the last release leaves no copy of `cluster`")
def test_the_first_new_nodes_start_while_the_first_bucket_is_down(frail: FrailCluster, last_release: Path) -> None:
    frail.launcher = str(last_release / "tidewater")
    fill(frail, TWO)
    stop_nodes(frail)

    frail.launcher = LAUNCHER
    try:
        assert_nodes_start_without(frail, "first")
    finally:
        with the_fault():
            assert frail.nodes_are_alive() or "cannot use the store s3://lake/frail/" not in frail.log()


@known("the last release refuses a field that it does not know")
def test_a_new_ticket_is_taken_after_going_back(frail: FrailCluster, last_release: Path) -> None:
    frail.start_nodes()
    create(frail)
    Writer(frail).append("sealed")
    wait_until(lambda: "origin" in post(frail, f"{TABLE}/seal"), "a ticket with an origin")
    ticket = post(frail, f"{TABLE}/seal")
    stop_nodes(frail)

    frail.launcher = str(last_release / "tidewater")
    frail.start_nodes()

    reply = post(frail, f"{TABLE}/checkpoint", json.dumps(ticket).encode())

    with the_fault():
        assert '"origin" is not one of the fields' not in reply.get("message", "")
    assert "metadata_location" in reply
