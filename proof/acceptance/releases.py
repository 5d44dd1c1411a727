"""Builds of other releases than this checkout's. Run this file to make the last one's ahead of the tests."""

import fcntl
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import CLEAN_ENV, ROOT

LAST_RELEASE = "7fb5a260"
NEXT_LEVEL = Path(__file__).with_name("next-level.patch")


def last_release() -> Path:
    """A built checkout of it, which is made once and shared by every suite."""
    folder = ROOT / "target/releases" / LAST_RELEASE
    folder.parent.mkdir(parents=True, exist_ok=True)
    with folder.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "target/lib/tidewater.jar").exists():
            archive = subprocess.run(["git", "archive", LAST_RELEASE], cwd=ROOT, capture_output=True, check=False)
            if archive.returncode:
                pytest.skip("the last release is built from the repository's history, which this checkout lacks")
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
            subprocess.run(["tar", "-xm", "-C", folder], input=archive.stdout, check=True)
            subprocess.run([folder / "scripts/build"], env={**CLEAN_ENV, "TIDEWATER_SKIP_CACHES": "1"}, check=True)
    return folder


def jdk_tool(name: str) -> Path:
    return Path(subprocess.check_output([ROOT / "scripts/find-jdk"], env=CLEAN_ENV, text=True).strip()) / "bin" / name


def next_release(folder: Path) -> Path:
    """This checkout's build, laid out as a tarball, with a level added in the way that proof/fixtures describes."""
    sources, classes, lib = folder / "product/core/src/main/java", folder / "classes", folder / "lib"
    shutil.copytree(ROOT / sources.relative_to(folder), sources)
    shutil.copytree(ROOT / "target/lib", lib, ignore=shutil.ignore_patterns("*.aot"))
    shutil.copytree(ROOT / "scripts", folder / "scripts")
    shutil.copy(ROOT / "tidewater", folder)
    # Outside a repository, so that the patch's paths start at this folder.
    alone = {**CLEAN_ENV, "GIT_CEILING_DIRECTORIES": str(folder.parent)}
    subprocess.run(["git", "apply", "--unidiff-zero", NEXT_LEVEL], cwd=folder, env=alone, check=True)
    jars = os.pathsep.join(map(str, lib.glob("*.jar")))
    subprocess.run([jdk_tool("javac"), "-cp", jars, "-d", classes, *sources.rglob("*.java")], check=True)
    subprocess.run([jdk_tool("jar"), "uf", *lib.glob("tidewater-core-*.jar"), "-C", classes, "."], check=True)
    return folder


if __name__ == "__main__":
    print(last_release())
