import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from tidewater._write._outbox import Outbox

from frail import FrailCluster
from harness import CLEAN_ENV, LAUNCHER, MINIO, SHORT_LIVED_JVM, DevCluster, MinioCluster


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--minio", action="store_true", help="use MinIO in the tests that take one store for a run")
    parser.addoption("--seed", type=int, default=1, help="what test_drawn_changes.py draws from")


def pytest_sessionfinish() -> None:
    """Many tests lose batches on purpose, which would fail pytest's own exit."""
    Outbox.disown_all()


@pytest.fixture(scope="session", autouse=True)
def built():
    subprocess.run([LAUNCHER, "--version"], check=True)


@pytest.fixture(scope="module", autouse=True)
def jvm_flags(request: pytest.FixtureRequest) -> None:
    CLEAN_ENV["TIDEWATER_JAVA_OPTS"] = "" if getattr(request.module, "DEPLOYED_JVM", False) else SHORT_LIVED_JVM


def running(cluster):
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()
        for log in sorted(cluster.directory.glob("*.log")):
            print(f"--- {log.name}", *log.read_text().splitlines()[-40:], sep="\n")


@pytest.fixture
def dev(tmp_path):
    """A cluster that the test may break."""
    yield from running(DevCluster(tmp_path / "dev"))


def on_minio(directory: Path) -> MinioCluster:
    if not MINIO:
        pytest.skip("MinIO is not installed")
    return MinioCluster(directory)


@pytest.fixture(scope="module", params=[DevCluster, on_minio], ids=["blob", "minio"])
def cluster(request, tmp_path_factory):
    """A cluster that a file's tests share, each with tables of its own."""
    yield from running(request.param(tmp_path_factory.mktemp("cluster")))


@pytest.fixture
def minio(tmp_path):
    yield from running(on_minio(tmp_path))


@pytest.fixture
def frail(tmp_path, pytestconfig):
    """Only its store is running: the test starts the nodes."""
    yield from running(FrailCluster(tmp_path, pytestconfig.getoption("minio")))


@pytest.fixture
def elsewhere(tmp_path: Path) -> Iterator[FrailCluster]:
    """A second store, with a bucket of the same name."""
    other = FrailCluster(tmp_path / "elsewhere", on_minio=False)
    other.directory.mkdir()
    try:
        other.start()
        yield other
    finally:
        other.stop()
