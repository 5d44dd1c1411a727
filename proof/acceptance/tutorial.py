"""Follows docs/tutorial.md, and checks that each step prints what the page shows."""

import os
import re
import subprocess
import sys
from pathlib import Path

from harness import CLEAN_ENV, ROOT, DevCluster

SEPARATOR = "--- next step"


def run(*command: object, cwd: Path, env: dict[str, str]) -> str:
    done = subprocess.run(
        list(map(str, command)),
        cwd=cwd,
        env={**CLEAN_ENV, **env},
        capture_output=True,
        text=True,
        timeout=900,
        check=False,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def follow_the_tutorial(dev: DevCluster, tmp_path: Path, keys: dict[str, str]) -> None:
    """`keys` are those that the user has for a store of their own."""
    tutorial = (ROOT / "docs/tutorial.md").read_text()
    start, *steps = re.findall(r"```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?", tutorial, re.DOTALL)
    assert start == ("./tidewater dev\n", ""), "the fixture does this step, on free ports"
    (tmp_path / ".tidewater").symlink_to(dev.directory)
    for name in ("tidewater", "examples", "python"):
        (tmp_path / name).symlink_to(ROOT / name)
    # pip installs the client, and finds the other packages in this environment instead of an index.
    run(sys.executable, "-m", "venv", "--system-site-packages", ".venv", cwd=tmp_path, env={})
    offline = {"PIP_NO_INDEX": "1", "PIP_NO_BUILD_ISOLATION": "0", "PATH": f"{tmp_path}/.venv/bin:{os.environ['PATH']}"}

    script = f"echo {SEPARATOR}\n".join(commands for commands, _ in steps)
    printed = run("bash", "-euo", "pipefail", "-c", script, cwd=tmp_path, env=offline | keys).split(f"{SEPARATOR}\n")

    for (commands, shown), actual in zip(steps, printed, strict=True):
        pattern = ".*".join(map(re.escape, (shown or "…\n").replace("\n…\n", "…\n").split("…\n")))
        assert re.fullmatch(pattern, actual, re.DOTALL), f"{commands}printed:\n{actual}"
    [quoted] = re.findall(r"```python\n(.*?)```", tutorial, re.DOTALL)
    assert quoted in (ROOT / "examples/ingest.py").read_text()
