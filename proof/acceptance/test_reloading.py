"""Tokens, certificates and authorities are replaced under nodes that keep running."""

import ssl
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
import tidewater
import trustme
from tidewater import Client, TidewaterError

from harness import Cluster, answers, free_port, store_variables, wait_until

OLD, NEW, SPARE = (f"{name}-0123456789abcdef" for name in ("old", "new", "spare"))


class Secured(Cluster):
    def __init__(self, folder: Path, running: ExitStack):
        self.folder, self.running = folder, running
        store = f"127.0.0.1:{free_port()}"
        self.env = store_variables(store)
        blob = running.enter_context(
            self.spawn("blob", "--dir", folder / "blob", "--listen", store, stdout=subprocess.PIPE)
        )
        running.callback(blob.kill)
        assert blob.stdout and blob.stdout.readline().startswith(b"ready")
        self.certify()
        self.admit("first", OLD)
        self.url = self.start_node("a")

    def certify(self) -> None:
        """By an authority that nothing has trusted before."""
        authority = trustme.CA()
        issued = authority.issue_cert("127.0.0.1")
        authority.cert_pem.write_to_path(self.folder / "tls-ca")
        issued.cert_chain_pems[0].write_to_path(self.folder / "tls-cert")
        issued.private_key_pem.write_to_path(self.folder / "tls-key")

    def admit(self, node: str, *admins: str) -> None:
        lines = [f"node * {node}-0123456789abcdef", *(f"admin * {token}" for token in admins)]
        (self.folder / "tokens-file").write_text("\n".join(lines))

    def start_node(self, name: str) -> str:
        address = f"127.0.0.1:{free_port()}"
        flags = [f"--{file}={self.folder / file}" for file in ("tls-cert", "tls-key", "tls-ca", "tokens-file")]
        command = ["node", "--store", "s3://tidewater/reload", "--listen", address, "--dir", self.folder / name, *flags]
        log = self.running.enter_context((self.folder / f"{name}.log").open("w"))
        self.running.callback(self.running.enter_context(self.spawn(*command, stderr=log)).kill)
        trust = ssl.create_default_context(cafile=self.folder / "tls-ca")
        wait_until(lambda: answers(f"https://{address}/readyz", trust), f"node {name}")
        return f"https://{address}"

    def client(self, token: str, url: str | None = None) -> Client:
        return tidewater.connect(url or self.url, token=token, ca_file=self.folder / "tls-ca")

    def await_log(self, words: str, file: str) -> None:
        line = f"{words} [{self.folder / file}"
        wait_until(lambda: line in (self.folder / "a.log").read_text(), line)


@pytest.fixture
def secured(tmp_path: Path) -> Iterator[Secured]:
    with ExitStack() as running:
        yield Secured(tmp_path, running)


def is_refused(client: Client) -> bool:
    try:
        client.list_tables()
    except TidewaterError as error:
        assert "does not know the token" in str(error)
        return True
    return False


def test_bad_files_change_nothing_and_a_removed_token_loses_its_open_connection(secured: Secured) -> None:
    (secured.folder / "tokens-file").write_text(f"admin * {SPARE}")
    trustme.CA().issue_cert("127.0.0.1").private_key_pem.write_to_path(secured.folder / "tls-key")
    secured.await_log("Cannot reload", "tokens-file")
    secured.await_log("Cannot reload", "tls-cert")

    with secured.client(OLD) as old, secured.client(NEW) as new, secured.client(SPARE) as spare:
        assert is_refused(spare)
        assert not is_refused(old)

        secured.admit("first", NEW)

        wait_until(lambda: is_refused(old), "the old token to be refused")
        assert not is_refused(new)


def test_a_node_that_has_replaced_everything_works_with_one_that_never_knew_the_old(secured: Secured) -> None:
    secured.certify()
    secured.admit("second", NEW)
    for file in ("tokens-file", "tls-ca", "tls-cert"):
        secured.await_log("Reloaded", file)

    # It is ready only once each of the two has reached the other.
    other = secured.start_node("b")

    with secured.client(NEW) as tw, secured.client(NEW, other) as through_other:
        tw.create_table("renewed.rows", {"id": "int64"}, tablets=4)
        with tw.stream("renewed.rows", "job") as stream:
            stream.append([{"id": 7}])
        assert through_other.checkpoint("renewed.rows").to_arrow().to_pylist() == [{"id": 7}]
