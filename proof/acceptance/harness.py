"""Real Tidewater processes, driven only through the command line."""

import json
import os
import re
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from xml.etree import ElementTree

import pyarrow as pa
import trustme
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import ServiceUnavailableError
from pyiceberg.table import StaticTable, Table

from ports import free_port

ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = str(ROOT / "tidewater")
SERVERS = ROOT / ".tools/servers"  # scripts/test installs servers.yml there
VERSION = ElementTree.parse(ROOT / "pom.xml").findtext("{*}version")
CLIENT_JAR = ROOT / f"product/client/target/tidewater-client-{VERSION}-shaded.jar"
PATIENCE_S = 180

MINIO = os.environ.get("MINIO_BINARY") or shutil.which("minio")
KEY_ID, SECRET = "acceptance", "not-a-secret"

CLOUD_VARIABLES = ("TIDEWATER_", "AWS_", "AZURE_", "MSAL_", "GOOGLE_", "STORAGE_EMULATOR_")

# Nothing that this shell knows of a real cluster or account reaches a test.
CLEAN_ENV = {key: value for key, value in os.environ.items() if not key.startswith(CLOUD_VARIABLES)}

# A reader that overlooks its key then fails, and does not ask the machine for an identity.
CLEAN_ENV |= {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AZURE_TOKEN_CREDENTIALS": "EnvironmentCredential",
    "NO_GCE_CHECK": "true",
}

# A node that lives for 20 s spends most of its processor time in the optimizing compiler, so most tests run without it.
# A file that sets DEPLOYED_JVM runs with the flags that users have, as the scenarios and the history check always do.
# The count of processors keeps its threads few, so that many clusters can run side by side.
SHORT_LIVED_JVM = "-XX:TieredStopAtLevel=1 -XX:-AOTReplayTraining -XX:ActiveProcessorCount=8"

# A table falls due at any point of the merge age, and tests assert which rows are unmerged.
NO_MERGES_BY_AGE = "100000h"

# The Python environment holds a JDK 17, which Spark needs and the Java client must run on.
JDK_17 = Path(sys.prefix) / "lib" / "jvm"
SPARK_ENV = {"JAVA_HOME": str(JDK_17), "SPARK_LOCAL_IP": "127.0.0.1", "PYSPARK_PYTHON": sys.executable}


def iceberg_jars() -> str:
    return f"{sys.prefix}/iceberg/*.jar"


def load_when_ready(catalog: RestCatalog, table: str) -> Table:
    """On a busy machine, a rewrite may outlast the catalog's wait for it."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return catalog.load_table(table)
        except ServiceUnavailableError as refusal:
            if "being written again" not in str(refusal) or time.monotonic() > deadline:
                raise


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)


def wait_for_start(processes: list[subprocess.Popen], ready: Callable[[], object], what: str, *logs: Path) -> None:
    """Fails as soon as one of the processes ends. Without `logs`, they write to the test's own output."""

    def all_run_and_are_ready() -> object:
        for process in processes:
            if process.poll() is not None:
                words = "".join(log.read_text()[-4000:] for log in logs)
                raise AssertionError(f"{what} ended with status {process.returncode} while starting\n{words}")
        return ready()

    wait_until(all_run_and_are_ready, what)


def answers(url: str, trust: ssl.SSLContext | None = None) -> bool:
    try:
        with urllib.request.urlopen(url, timeout=2, context=trust):
            return True
    except OSError:
        return False


def store_variables(address: str) -> dict[str, str]:
    return {
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_ACCESS_KEY_ID": KEY_ID,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
    }


def start_minio(directory: Path, address: str) -> subprocess.Popen:
    """It has one bucket, `lake`."""
    assert MINIO, "MinIO is not installed"
    (directory / "lake").mkdir(parents=True, exist_ok=True)
    settings = {"MINIO_ROOT_USER": KEY_ID, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_BROWSER": "off", "MINIO_UPDATE": "off"}
    # Left to itself MinIO asks the system for its console's port, even with the console off, and may get `address`.
    addresses = ["--address", address, "--console-address", f"127.0.0.1:{free_port()}"]
    log = directory.with_name(f"{directory.name}.log")
    with log.open("ab") as output:
        command = [MINIO, "server", "--quiet", *addresses, str(directory)]
        minio = subprocess.Popen(command, env={**CLEAN_ENV, **settings}, stdout=output, stderr=output)
    wait_for_start([minio], lambda: answers(f"http://{address}/minio/health/cluster"), "MinIO", log)
    return minio


def admit_unsigned_requests(address: str) -> None:
    """So that a test can reach into MinIO's bucket as it does into the blob service. Signatures are still checked."""
    objects = ["arn:aws:s3:::lake", "arn:aws:s3:::lake/*"]
    grant = {"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": objects}
    policy = json.dumps({"Version": "2012-10-17", "Statement": [grant]})
    signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{KEY_ID}:{SECRET}"]
    put = ["-X", "PUT", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--data", policy]
    subprocess.run(["curl", "-fsS", "--retry", "8", *signed, *put, f"http://{address}/lake?policy="], check=True)


def is_running(pid: int) -> bool:
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True, text=True, check=False)
    return state.stdout.strip()[:1] not in ("", "Z")


class Cluster:
    """What a user with `env` in their shell can do."""

    env: dict[str, str]

    def spawn(self, *arguments: object, **streams) -> subprocess.Popen:
        return subprocess.Popen([LAUNCHER, *map(str, arguments)], env={**CLEAN_ENV, **self.env}, **streams)

    def run(self, *arguments: object, stdin: bytes = b"", expect: int = 0) -> subprocess.CompletedProcess:
        command = [LAUNCHER, *map(str, arguments)]
        done = subprocess.run(
            command, env={**CLEAN_ENV, **self.env}, input=stdin, capture_output=True, timeout=PATIENCE_S, check=False
        )
        assert done.returncode == expect, f"{arguments}: {done.stderr.decode()}"
        return done

    def json(self, *arguments: object):
        return json.loads(self.run(*arguments, "--json").stdout)

    def count(self, table: str, *flags: str) -> int:
        return int(self.run("scan", table, "--count", *flags).stdout)

    def scan(self, table: str, *flags: str) -> pa.Table:
        return pa.ipc.open_stream(self.run("scan", table, "--format", "arrow", *flags).stdout).read_all()

    def stored_rows(self, table: str, node: str | None = None) -> int:
        """Over HTTP, which is quick enough to ask in a loop."""
        with urllib.request.urlopen(f"{node or self._node()}/v1/tables/{table}/streams") as response:
            return sum(stream["next_offset"] for stream in json.load(response)["streams"])

    def metric(self, name: str) -> float:
        """Summed over the nodes."""
        urls = self.env["TIDEWATER_URL"].split(",")
        pages = [urllib.request.urlopen(f"{url}/metrics", timeout=PATIENCE_S).read().decode() for url in urls]
        values = re.findall(rf"^{name}(?:{{.*}})? (\S+)$", "".join(pages), re.MULTILINE)
        assert values, f"there is no metric {name}"
        return sum(map(float, values))

    def read_through_catalog(self, table: str) -> pa.Table:
        catalog = RestCatalog("tidewater", uri=f"{self._node()}/iceberg", **self._store())
        return load_when_ready(catalog, table).scan().to_arrow()

    def read_receipt(self, receipt: dict) -> pa.Table:
        """PyIceberg misreads older files only when it filters them, so this also reads a version that is withheld."""
        location = receipt["metadata_location"].removeprefix("checkpoint-again://")
        table = StaticTable.from_metadata(location, self._store())
        return table.scan(snapshot_id=receipt["snapshot_id"]).to_arrow()

    def _node(self) -> str:
        return self.env["TIDEWATER_URL"].split(",")[0]

    def _store(self) -> dict[str, str]:
        return {
            "s3.endpoint": self.env["AWS_ENDPOINT_URL"],
            "s3.access-key-id": self.env["AWS_ACCESS_KEY_ID"],
            "s3.secret-access-key": self.env["AWS_SECRET_ACCESS_KEY"],
            "s3.region": self.env["AWS_REGION"],
        }


class DevCluster(Cluster):
    """`tidewater dev`, on the blob service."""

    def __init__(self, directory: Path, *settings: str):
        self.directory = directory
        self.settings = [f"merge-age={NO_MERGES_BY_AGE}", *settings]
        self.flags: list[object] = []
        self.env = {}

    def start(self) -> None:
        settings = [f"--set={setting}" for setting in self.settings]
        self._serve("dev", "--dir", self.directory, "--port", 0, *self.flags, *settings)
        words = shlex.split((self.directory / "env").read_text())
        self.env = dict(word.split("=", 1) for word in words if word != "export")

    def pids(self) -> dict[str, int]:
        return {file.stem: int(file.read_text()) for file in self.directory.glob("*.pid")}

    def kill(self) -> None:
        """SIGKILL for `dev` alone: its children must follow by themselves."""
        children = self.pids().values()
        self.process.kill()
        self.process.wait()
        wait_until(lambda: not any(map(is_running, children)), "the children of dev to die")

    def stop_nodes(self) -> None:
        """Leaves only the store running, by starting it alone."""
        self.stop()
        endpoint = self.env["AWS_ENDPOINT_URL"]
        listen = endpoint.removeprefix("http://")
        self._serve("blob", "--dir", self.directory / "blob", "--listen", listen)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait(PATIENCE_S)

    def _serve(self, *arguments: object) -> None:
        self.process = self.spawn(*arguments, stdout=subprocess.PIPE)
        assert self.process.stdout and self.process.stdout.readline().startswith(b"ready")


class SecuredCluster(DevCluster):
    """One node, with TLS and tokens."""

    TOKEN = "admin-0123456789abcdef"

    def __init__(self, directory: Path):
        authority = trustme.CA()
        issued = authority.issue_cert("127.0.0.1")
        files = {
            "tls-ca": authority.cert_pem.bytes(),
            "tls-cert": issued.cert_chain_pems[0].bytes(),
            "tls-key": issued.private_key_pem.bytes(),
            "tokens-file": f"node * node-0123456789abcdef\nadmin * {self.TOKEN}\n".encode(),
        }
        for name, content in files.items():
            (directory / name).write_bytes(content)
        super().__init__(directory / "dev", *(f"{name}={directory / name}" for name in files))
        self.flags = ["--nodes", 1]
        self.ca_file = str(directory / "tls-ca")
        self.access = {"TIDEWATER_TOKEN": self.TOKEN, "TIDEWATER_CA_FILE": self.ca_file}

    def start(self) -> None:
        super().start()
        self.env |= self.access

    def create(self, table: str, columns: str, *flags: str) -> None:
        self.run("table", "create", table, "--columns", columns, "--if-not-exists", *flags)


class MinioCluster(Cluster):
    """Two `tidewater node` processes, started by hand on a MinIO bucket."""

    def __init__(self, directory: Path):
        self.directory = directory
        self.store_address = f"127.0.0.1:{free_port()}"
        self.node_addresses = [f"127.0.0.1:{free_port()}" for _ in range(2)]
        self.store: subprocess.Popen | None = None
        self.nodes: list[subprocess.Popen] = []
        self.env = {
            "TIDEWATER_URL": ",".join(f"http://{address}" for address in self.node_addresses),
            "TIDEWATER_STORE": "s3://lake/acceptance",
            "TIDEWATER_MERGE_AGE": NO_MERGES_BY_AGE,
            **store_variables(self.store_address),
        }

    def start(self) -> None:
        self.store = start_minio(self.directory / "minio", self.store_address)
        self.nodes = [
            self.spawn("node", "--listen", address, "--dir", self.directory / f"node-{index}")
            for index, address in enumerate(self.node_addresses)
        ]
        urls = [f"http://{address}/readyz" for address in self.node_addresses]
        wait_for_start(self.nodes, lambda: all(map(answers, urls)), "a node")

    def kill(self) -> None:
        _end([*self.nodes, *filter(None, [self.store])], signal.SIGKILL)

    def stop_nodes(self) -> None:
        _end(self.nodes, signal.SIGTERM)

    stop = kill


def _end(processes: list[subprocess.Popen], how: signal.Signals) -> None:
    for process in processes:
        process.send_signal(how)
    for process in processes:
        process.wait(PATIENCE_S)
