"""Real processes, started by `tidewater dev` for each file, since some tests freeze or kill them."""

import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlopen

import pytest

import tidewater
from tidewater._write._outbox import Outbox

LAUNCHER = Path(__file__).parents[2] / "tidewater"


def known(reason: str) -> pytest.MarkDecorator:
    """Marks the test of a fault that is still open. It calls `pytest.fail` for that fault, and no `assert` may fail."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def pytest_sessionfinish() -> None:
    """Many tests lose batches on purpose, which would fail pytest's own exit."""
    Outbox.disown_all()


@dataclass
class Cluster:
    directory: Path
    urls: list[str]

    def rows_that_were(self, way: str) -> int:
        """Of all scans so far: decoded, copied or linked."""
        name, total = f"tidewater_scan_rows_{way}_total ".encode(), 0
        for url in self.urls:
            with urlopen(f"{url}/metrics") as lines:
                total += next(int(float(line[len(name) :])) for line in lines if line.startswith(name))
        return total


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """Three nodes, unless the file sets `NODES`. One that is only about values needs a single node."""
    nodes = getattr(request.module, "NODES", 3)
    directory = tmp_path_factory.mktemp("dev")
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith(("TIDEWATER_", "AWS_"))]:
            patch.delenv(name)
        # A short-lived node would spend most of its processor time in the optimizing compiler.
        patch.setenv("TIDEWATER_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:-AOTReplayTraining -XX:ActiveProcessorCount=8")
        command = [str(LAUNCHER), "dev", "--dir", str(directory), "--port", "0", "--nodes", str(nodes)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev:
            try:
                assert dev.stdout and any(line.startswith("ready") for line in dev.stdout)
                urls = (directory / "env").read_text().partition("TIDEWATER_URL=")[2].split()[0].strip("'\"")
                patch.setenv("TIDEWATER_URL", urls)
                yield Cluster(directory, urls.split(","))
            finally:
                dev.terminate()


@pytest.fixture
def tw(cluster: Cluster) -> Iterator[tidewater.Client]:
    with tidewater.connect() as client:
        yield client


@pytest.fixture
def of_rows(cluster: Cluster) -> Iterator[tidewater.Client]:
    """A client for which the nodes decode every file."""
    with tidewater.connect(files="off") as client:
        yield client
