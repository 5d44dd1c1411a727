"""A cluster on this machine, started as docs/operations.md says. Whatever dies is started again."""

import os
import secrets
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from history_check.ports import free_port

HOST = "127.0.0.1"
STORE = "blob"
ADDED_BUCKET = "s3://lake-added/history"


@dataclass
class Shape:
    nodes: int
    buckets: int
    tls: bool
    blob_profile: str
    heap: str
    settings: list[str]


class Cluster:
    def __init__(self, folder: Path, shape: Shape, build: Path, node_build: Path, rolls: bool) -> None:
        """A build is a checkout or an unpacked tarball. Nodes run `node_build` until they are upgraded."""
        self.folder = folder
        self.rolls = rolls
        self.nodes = [f"node-{index}" for index in range(shape.nodes)]
        self._builds = {STORE: build} | dict.fromkeys(self.nodes, node_build)
        self.store = ",".join(f"s3://lake-{index}/history" for index in range(shape.buckets))
        self.token = secrets.token_hex(16) if shape.tls else None
        self.ca_file = str(folder / "ca.pem") if shape.tls else None
        store_port, store_tls_port, *ports = (free_port() for _ in range(2 + shape.nodes))
        self.urls = [f"{'https' if shape.tls else 'http'}://{HOST}:{port}" for port in ports]
        self.endpoint = f"http://{HOST}:{store_port}"
        self._build, self._heap = build, shape.heap
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._has_added = False
        self._restarting = threading.Lock()
        self._closed = threading.Event()

        store = ["blob", f"--listen={HOST}:{store_port}", f"--profile={shape.blob_profile}"]
        last_given = {each.partition("=")[0]: f"--{each}" for each in shape.settings}
        node = ["node", f"--store={self.store}", *last_given.values()]
        if shape.tls:
            keys = self._write_credentials()
            store += [f"--tls-listen={HOST}:{store_tls_port}", *keys]
            node += [f"--tokens-file={folder / 'tokens'}", f"--tls-ca={self.ca_file}", *keys]
        # Release 0.1 does not read AWS_CA_BUNDLE.
        secure_store = shape.tls and (rolls or node_build == build)
        node.append(f"--endpoint={f'https://{HOST}:{store_tls_port}' if secure_store else self.endpoint}")
        self._commands = {STORE: store} | {
            name: [*node, f"--listen={HOST}:{port}"] for name, port in zip(self.nodes, ports, strict=True)
        }

    def variables(self, key_id: str) -> dict[str, str]:
        keys = {"AWS_ACCESS_KEY_ID": key_id, "AWS_SECRET_ACCESS_KEY": "unused", "AWS_REGION": "us-east-1"}
        return keys | {"AWS_ENDPOINT_URL": self.endpoint, "AWS_EC2_METADATA_DISABLED": "true"}

    @contextmanager
    def running(self) -> Iterator[None]:
        for build in set(self._builds.values()):  # a checkout builds itself when it is first run
            subprocess.run([build / "tidewater", "blob", "--help"], check=True, stdout=subprocess.DEVNULL)
        self._processes = {name: self._start(name) for name in self._commands}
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

    def add_bucket(self) -> None:
        command = [str(self._build / "tidewater"), "bucket", "add", "--yes", ADDED_BUCKET, f"--store={self.store}"]
        if (self.rolls or not self.old_nodes()) and not self._has_added:
            self._has_added = True
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL, env=os.environ | self.variables("client"))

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

    def _start(self, name: str) -> "subprocess.Popen[bytes]":
        launcher = self._builds[name] / "tidewater"
        variables = self.variables(name) | {"TIDEWATER_JAVA_OPTS": f"-Xms256m -Xmx{self._heap}"}
        if self.ca_file:
            variables["AWS_CA_BUNDLE"] = self.ca_file
        command = [str(launcher), *self._commands[name], f"--dir={self.folder / name}"]
        with (self.folder / f"{name}.log").open("a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | variables)

    def _write_credentials(self) -> list[str]:
        import trustme
        from cryptography.hazmat.primitives.serialization import (
            Encoding,
            NoEncryption,
            PrivateFormat,
            load_pem_private_key,
        )

        authority = trustme.CA()
        issued = authority.issue_cert(HOST)
        authority.cert_pem.write_to_path(self.folder / "ca.pem")
        issued.cert_chain_pems[0].write_to_path(self.folder / "cert.pem")
        key = load_pem_private_key(issued.private_key_pem.bytes(), None)
        (self.folder / "key.pem").write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        (self.folder / "tokens").write_text(f"node * {secrets.token_hex(16)}\nadmin * {self.token}\n")
        return [f"--tls-cert={self.folder / 'cert.pem'}", f"--tls-key={self.folder / 'key.pem'}"]
