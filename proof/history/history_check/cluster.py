"""A cluster on this machine, started as docs/operations.md says. Whatever dies is started again.

Nodes reach each other and each bucket through relays. They advertise `localhost`, which leads a client straight to
the node. In each node's own hosts file, that name leads to its relays.
"""

import atexit
import os
import secrets
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from history_check.clocks import wrong_clock
from history_check.clouds import Cloud
from history_check.late_writes import LOG_THE_TRAIL, late_writes
from history_check.ports import free_port

HOST = "127.0.0.1"
ADVERTISED = "localhost"
RELAY = Path(__file__).with_name("relay.py")
STORE = "blob"
AZURITE = Path(__file__).resolve().parents[3] / "scripts/azurite.py"


@dataclass
class Shape:
    nodes: int
    buckets: int
    tls: bool
    blob_profile: str
    heap: str
    settings: list[str]
    cloud: Cloud


@dataclass
class Quirks:
    """How one node differs from the others."""

    settings: list[str] = field(default_factory=list)
    clock_error_seconds: int = 0


def link(caller: str, called: str) -> str:
    return f"{caller}-to-{called}"


_LONGEST_FOLLOWING_S = 120


class Cluster:
    def __init__(
        self, folder: Path, shape: Shape, build: Path, node_build: Path, rolls: bool, first_release: bool
    ) -> None:
        """A build is a checkout or an unpacked tarball. Nodes run `node_build` until they are upgraded."""
        self.folder = folder
        self.rolls = rolls
        self.nodes = [f"node-{index}" for index in range(shape.nodes)]
        self._builds = {STORE: build} | dict.fromkeys(self.nodes, node_build)
        self.cloud = shape.cloud
        self._bucket_names = [f"lake-{index}" for index in range(shape.buckets)]
        self.store = ",".join(self.cloud.url(name, "history") for name in self._bucket_names)
        self.added_bucket = self.cloud.url("lake-added", "history")
        self.token = secrets.token_hex(16) if shape.tls else None
        self.ca_file = str(folder / "ca.pem") if shape.tls else None
        self._ports = {name: free_port() for name in self.nodes}
        self.urls = [f"{'https' if shape.tls else 'http'}://{ADVERTISED}:{port}" for port in self._ports.values()]
        store_port, store_tls_port = free_port(), free_port()
        self._store_port = store_port
        self.endpoint = self.cloud.endpoint(f"http://{HOST}:{store_port}")
        self.buckets = [f"bucket-{index}" for index in range(shape.buckets)]
        self.quirks = {name: Quirks() for name in self.nodes}
        self._build, self._heap, self._settings = build, shape.heap, shape.settings
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._has_added = False
        self._restarting = threading.Lock()
        self._closed = threading.Event()

        self.blob_profile = shape.blob_profile
        self._store_flags = [f"--listen={HOST}:{store_port}", f"--profile={shape.blob_profile}"]
        self._security: list[str] = []
        if shape.tls:
            keys = self._write_credentials()
            self._store_flags += [f"--tls-listen={HOST}:{store_tls_port}", *keys]
            self._security = [f"--tokens-file={folder / 'tokens'}", f"--tls-ca={self.ca_file}", *keys]
        # Release 0.1 does not read AWS_CA_BUNDLE.
        secure_store = shape.tls and not first_release
        self._relays = {bucket: (HOST, free_port(), STORE) for bucket in self.buckets}
        scheme = "https" if secure_store else "http"
        origins = [f"{scheme}://{host}:{port}" for host, port, _ in self._relays.values()]
        self.endpoints = ",".join(map(self.cloud.endpoint, origins))
        self._lead_to(STORE, store_tls_port if secure_store else store_port)
        for index, (name, port) in enumerate(self._ports.items()):
            relays_host = f"127.0.1.{index + 1}"
            (folder / f"{name}.hosts").write_text(f"{relays_host} {ADVERTISED}\n")
            self._relays |= {link(name, peer): (relays_host, self._ports[peer], peer) for peer in self.nodes}
            self._lead_to(name, port)

    def variables(self, key_id: str) -> dict[str, str]:
        return self.cloud.variables(key_id, self.endpoint)

    @contextmanager
    def running(self) -> Iterator[None]:
        for build in set(self._builds.values()):  # a checkout builds itself when it is first run
            subprocess.run([build / "tidewater", "blob", "--help"], check=True, stdout=subprocess.DEVNULL)
        self._processes = {name: self._start(name) for name in (*self._relays, STORE, *self.nodes)}
        threading.Thread(target=self._supervise, daemon=True).start()
        try:
            yield
        finally:
            self._closed.set()
            with self.down(signal.SIGKILL, list(self._processes)):
                pass

    def send(self, name: str, sign: signal.Signals) -> None:
        self._processes[name].send_signal(sign)

    @contextmanager
    def down(self, sign: signal.Signals, names: list[str]) -> Iterator[None]:
        """These processes have ended when the block begins, and start again only after it."""
        with self._restarting:
            for name in names:
                self.send(name, sign)
            for name in names:
                self._processes[name].wait()
            yield

    @contextmanager
    def impostor(self, node: str, store: str, copy: Path | None) -> Iterator[str]:
        """Kills `node`, and has its peers find another cluster's node at its address. Gives that one's own URL.

        With `copy`, that cluster's store is a blob service on this folder.
        """
        port, store_port = free_port(), free_port()
        endpoint = f"http://{HOST}:{store_port}" if copy else self.endpoint
        place = [f"store={store}", f"endpoint={endpoint}", f"listen={HOST}:{port}"]
        if copy:
            place.append(f"bucket-moved={endpoint}")
        started = [self._launch_tidewater(f"impostor-{port}", self._build, self._node_arguments(node, place))]
        try:
            if copy:
                started.append(
                    self._launch_tidewater(copy.name, self._build, ["blob", f"--listen={HOST}:{store_port}"])
                )
            with self.down(signal.SIGKILL, [node]):
                self._lead_to(node, port)
                yield f"{'https' if self.ca_file else 'http'}://{HOST}:{port}"
        finally:
            self._lead_to(node, self._ports[node])
            for process in started:
                process.kill()
                process.wait()

    @contextmanager
    def another(self, store: str) -> Iterator[str]:
        """Runs the one node of another cluster in the same blob service, with default settings. Gives its URL."""
        address = f"{HOST}:{free_port()}"
        place = [f"--store={store}", f"--endpoint={self.endpoint}", f"--listen={address}", f"--advertise={address}"]
        process = self._launch_tidewater(store.rpartition("/")[2], self._build, ["node", *place, *self._security])
        atexit.register(process.kill)  # a run that fails does not wait for its threads
        try:
            yield f"{'https' if self.ca_file else 'http'}://{address}"
        finally:
            process.kill()
            process.wait()

    def command(self, arguments: list[str], killed_after: float | None = None) -> None:
        variables = os.environ | self._java_variables("client")
        command = [str(self._build / "tidewater"), *arguments]
        subprocess.check_output(command, stderr=subprocess.STDOUT, text=True, env=variables, timeout=killed_after)

    def command_until(self, arguments: list[str], is_enough: Callable[[str], bool], killed_after: float | None) -> None:
        """For a command that never ends by itself. It is killed at the line of its output that is enough."""
        variables = os.environ | self._java_variables("client")
        command = [str(self._build / "tidewater"), *arguments]
        patience = killed_after or _LONGEST_FOLLOWING_S
        output = ""
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=variables
        ) as run:
            timer = threading.Timer(patience, run.kill)
            timer.start()
            try:
                for line in run.stdout or ():
                    output += line
                    if is_enough(line):
                        return
                run.wait()
            finally:
                timer.cancel()
                run.kill()
        if run.returncode < 0:
            raise subprocess.TimeoutExpired(command, patience)
        raise subprocess.CalledProcessError(run.returncode, command, output)

    def add_bucket(self) -> None:
        if (self.rolls or not self.old_nodes()) and not self._has_added:
            self._has_added = True
            self.command(["bucket", "add", "--yes", self.added_bucket, f"--store={self.store}"])

    def late_writes(self, tables_dropped: bool) -> dict[str, float]:
        with (self.folder / f"{STORE}.log").open() as trail:
            return late_writes(trail, tables_dropped)

    def has_raised_its_level(self) -> bool:
        return any(b"is now at level" in (self.folder / f"{name}.log").read_bytes() for name in self.nodes)

    def old_nodes(self) -> list[str]:
        return [name for name in self.nodes if self._builds[name] != self._build]

    def upgrade(self, names: list[str]) -> None:
        self._builds |= dict.fromkeys(names, self._build)

    def _supervise(self) -> None:
        while not self._closed.wait(0.2):
            with self._restarting:
                for name, process in self._processes.items():
                    if process.poll() is not None and not self._closed.is_set():
                        self._processes[name] = self._start(name)

    def _lead_to(self, name: str, port: int) -> None:
        draft = self.folder / "draft.port"
        draft.write_text(str(port))
        draft.replace(self.folder / f"{name}.port")

    def _start(self, name: str) -> "subprocess.Popen[bytes]":
        if name in self._relays:
            host, port, called = self._relays[name]
            return self._launch(name, [sys.executable, "-I", RELAY, host, port, self.folder / f"{called}.port"], {})
        if name == STORE and self.cloud.is_azure:
            containers = [*self._bucket_names, "lake-added", "vault"]
            return self._launch(name, [sys.executable, AZURITE, self._store_port, *containers], {})
        if name == STORE:
            return self._launch_tidewater(name, self._build, ["blob", *self._store_flags], LOG_THE_TRAIL)
        quirks = self.quirks[name]
        place = [f"store={self.store}", f"endpoint={self.endpoints}", f"listen={HOST}:{self._ports[name]}"]
        arguments = self._node_arguments(name, place + quirks.settings)
        hosts = f"-Djdk.net.hosts.file={self.folder / f'{name}.hosts'}"
        return self._launch_tidewater(name, self._builds[name], arguments, hosts, quirks.clock_error_seconds)

    def _node_arguments(self, advertised: str, settings: list[str]) -> list[str]:
        given = [*self._settings, f"advertise={ADVERTISED}:{self._ports[advertised]}", *settings]
        last_given = {each.partition("=")[0]: f"--{each}" for each in given}
        return ["node", *last_given.values(), *self._security]

    def _java_variables(self, name: str, java_options: str = "") -> dict[str, str]:
        variables = self.variables(name) | {"TIDEWATER_JAVA_OPTS": f"-Xms256m -Xmx{self._heap} {java_options}"}
        return variables | ({"AWS_CA_BUNDLE": self.ca_file} if self.ca_file else {})

    def _launch_tidewater(
        self, name: str, build: Path, arguments: list[str], java_options: str = "", clock_error_seconds: int = 0
    ) -> "subprocess.Popen[bytes]":
        variables = self._java_variables(name, java_options)
        if clock_error_seconds:
            variables |= wrong_clock(clock_error_seconds)
        return self._launch(name, [build / "tidewater", *arguments, f"--dir={self.folder / name}"], variables)

    def _launch(self, name: str, command: list[object], variables: dict[str, str]) -> "subprocess.Popen[bytes]":
        with (self.folder / f"{name}.log").open("a") as log:
            return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=os.environ | variables)

    def _write_credentials(self) -> list[str]:
        import trustme
        from cryptography.hazmat.primitives.serialization import (
            Encoding,
            NoEncryption,
            PrivateFormat,
            load_pem_private_key,
        )

        authority = trustme.CA()
        issued = authority.issue_cert(HOST, ADVERTISED)
        authority.cert_pem.write_to_path(self.folder / "ca.pem")
        issued.cert_chain_pems[0].write_to_path(self.folder / "cert.pem")
        key = load_pem_private_key(issued.private_key_pem.bytes(), None)
        (self.folder / "key.pem").write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        (self.folder / "tokens").write_text(f"node * {secrets.token_hex(16)}\nadmin * {self.token}\n")
        return [f"--tls-cert={self.folder / 'cert.pem'}", f"--tls-key={self.folder / 'key.pem'}"]
