"""A cluster of the last release takes this one a node at a time, under load and faults, while old clients carry on."""

import subprocess
import sys

import pytest

from harness import CLEAN_ENV, ROOT

LAST_RELEASE = "81eacd9e"


def test_the_history_check_holds_through_a_rolling_upgrade(tmp_path):
    archive = subprocess.run(["git", "archive", LAST_RELEASE], cwd=ROOT, capture_output=True, check=False)
    if archive.returncode:
        pytest.skip("the last release is built from the repository's history, which this checkout lacks")
    subprocess.run(["tar", "-x", "-C", tmp_path], input=archive.stdout, check=True)
    subprocess.run([tmp_path / "scripts/build"], env={**CLEAN_ENV, "TIDEWATER_SKIP_CACHES": "1"}, check=True)

    options = ["--roll-from", tmp_path, "--seconds", "80", "--buckets", "2", "--skip-deletion"]
    subprocess.run([sys.executable, ROOT / "proof/history/check-local", *options], env=CLEAN_ENV, check=True)
