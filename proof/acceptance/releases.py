"""Builds the last release from the repository's history. Run this file to build it ahead of the tests."""

import fcntl
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import CLEAN_ENV, ROOT

# Release 0.4, the only one whose nodes and clients run beside this one's. proof/fixtures stands for those before it.
LAST = "1e1de1ee"


def release(commit: str) -> Path:
    """A built checkout of it, which is made once and shared by every suite."""
    folder = ROOT / "target/releases" / commit
    folder.parent.mkdir(parents=True, exist_ok=True)
    with folder.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "target/lib/tidewater.jar").exists():
            archive = subprocess.run(["git", "archive", commit], cwd=ROOT, capture_output=True, check=False)
            if archive.returncode:
                pytest.skip("an earlier release is built from the repository's history, which this checkout lacks")
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
            subprocess.run(["tar", "-xm", "-C", folder], input=archive.stdout, check=True)
            subprocess.run(
                [folder / "scripts/build"], env={**CLEAN_ENV, "TIDEWATER_SKIP_CACHES": "1"}, stdout=2, check=True
            )
    return folder


# Without these flags the Java client refuses to start on the JDK that builds it.
SAFE_JVM = ["-XX:+UnlockDiagnosticVMOptions", "-XX:-ReduceAllocationMerges"]


def jdk_tool(name: str) -> Path:
    return Path(subprocess.check_output([ROOT / "scripts/find-jdk"], env=CLEAN_ENV, text=True).strip()) / "bin" / name


if __name__ == "__main__":
    print(release(LAST))
