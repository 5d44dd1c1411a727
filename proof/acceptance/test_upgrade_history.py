"""Every promise holds through the upgrade, under load and faults, for release 0.2's Python client."""

import subprocess
import sys

from harness import CLEAN_ENV, ROOT
from releases import FORMAT_2, release


def test_the_history_check_holds_through_the_upgrade() -> None:
    options = ["--upgrade-from", str(release(FORMAT_2)), "--seconds", "80", "--buckets", "2", "--skip-deletion"]
    subprocess.run([sys.executable, ROOT / "proof/history/check-local", *options], env=CLEAN_ENV, check=True)
