"""Tokens, certificates and authorities are replaced under nodes that keep running."""

import json
import re
import socket
import ssl
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack
from datetime import UTC, datetime
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from random import Random
from unittest.mock import patch

import pytest
import tidewater
import trustme
from tidewater import Client, TidewaterError

from harness import Cluster, answers, free_port, store_variables, wait_until
from known import known, the_fault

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
        (self.folder / "tokens-file").write_text("\n".join(lines) + "\n")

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
        wait_until(lambda: line in self.log(), line)

    def await_refusal(self, reason: str) -> None:
        wait_until(lambda: re.search(f"Reloaded|{reason}", self.log()), reason)
        assert "Reloaded" not in self.log()

    def log(self) -> str:
        return (self.folder / "a.log").read_text()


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
    (secured.folder / "tokens-file").write_text(f"admin * {SPARE}\n")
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

    def nodes_known_to(url: str) -> int:
        """Each node asks the other for its part of the status, which need not be healthy while shards move."""
        request = urllib.request.Request(f"{url}/v1/status", headers={"Authorization": f"Bearer {NEW}"})
        trust = ssl.create_default_context(cafile=secured.folder / "tls-ca")
        with urllib.request.urlopen(request, context=trust) as status:
            return len(json.load(status)["nodes"])

    wait_until(lambda: nodes_known_to(secured.url) == nodes_known_to(other) == 2, "each node to reach its peer")

    with secured.client(NEW) as tw, secured.client(NEW, other) as through_other:
        tw.create_table("renewed.rows", {"id": "int64"}, tablets=4)
        with tw.stream("renewed.rows", "job") as stream:
            stream.append([{"id": 7}])
        assert through_other.checkpoint("renewed.rows").to_arrow().to_pylist() == [{"id": 7}]


@pytest.mark.parametrize("rights", ["", f"read other {OLD}"], ids=["removed", "lowered"])
def test_a_token_that_loses_its_rights_loses_the_requests_that_it_has_begun(secured: Secured, rights: str) -> None:
    trust = ssl.create_default_context(cafile=secured.folder / "tls-ca")

    def begin(token: str, route: str, body: bytes) -> HTTPSConnection:
        """Sends all but the body, and waits until the node has admitted the request."""
        connection = HTTPSConnection(secured.url.removeprefix("https://"), context=trust, timeout=120)
        secured.running.callback(connection.close)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", "Expect": "100-continue"}
        connection.request("POST", f"/v1/tables/web.notes/{route}", None, headers | {"Content-Length": str(len(body))})
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        assert connection.sock.recv(100).startswith(b"HTTP/1.1 100")
        return connection

    secured.admit("first", OLD, NEW)
    with secured.client(NEW) as tw, secured.client(SPARE) as spare:
        wait_until(lambda: not is_refused(tw), "the second token")
        tw.create_table("web.notes", {"id": "int64", "note": "string"})
        with tw.stream("web.notes", "job") as stream:
            stream.append([{"id": number, "note": "x" * 1000} for number in range(40_000)])
        bodies = {"rows": b'[{"id": -1}]', "delete": b'{"where": "id >= 0"}', "scan": b'{"format": "csv"}'}
        begun = {route: begin(OLD, route, body) for route, body in bodies.items()}
        sound, reading = begin(NEW, "rows", bodies["rows"]), begin(OLD, "scan", bodies["scan"])
        reading.send(bodies["scan"])
        paused = reading.getresponse()

        lines = ["node * first-0123456789abcdef", f"admin * {NEW}", f"admin * {SPARE}", rights]
        (secured.folder / "tokens-file").write_text("\n".join(lines) + "\n")
        wait_until(lambda: not is_refused(spare), "the changed tokens")

        for route, connection in begun.items():
            with pytest.raises((OSError, HTTPException)):
                connection.send(bodies[route])
                connection.getresponse()
        with pytest.raises((OSError, HTTPException)):
            paused.read()
        sound.send(bodies["rows"])
        assert json.load(sound.getresponse())["rows"] == 1
        assert tw.scan("web.notes").count() == 40_001


def test_an_emptied_file_of_authorities_keeps_no_client_out(secured: Secured) -> None:
    authorities = secured.folder / "tls-ca"
    (kept := secured.folder / "clients-ca").write_bytes(authorities.read_bytes())
    authorities.write_text("")
    secured.await_log("Cannot reload", "tls-ca")

    with tidewater.connect(secured.url, token=OLD, ca_file=kept) as tw:
        assert tw.list_tables() == []


def test_an_expired_certificate_is_neither_taken_up_nor_started_with(secured: Secured) -> None:
    expired = trustme.CA().issue_cert("127.0.0.1", not_after=datetime(2001, 2, 3, tzinfo=UTC))
    expired.cert_chain_pems[0].write_to_path(secured.folder / "tls-cert")
    expired.private_key_pem.write_to_path(secured.folder / "tls-key")

    secured.await_refusal("tls-cert expired at 2001-02-03")

    with secured.client(OLD) as tw:
        assert tw.list_tables() == []
    flags = [f"--{file}={secured.folder / file}" for file in ("tls-cert", "tls-key", "dir")]
    command = ["node", "--store", "s3://tidewater/alone", "--listen", f"127.0.0.1:{free_port()}", *flags]
    assert b"tls-cert expired at 2001-02-03" in secured.run(*command, expect=1).stderr


def test_a_tokens_file_that_stops_within_a_token_changes_nothing(secured: Secured) -> None:
    tokens = secured.folder / "tokens-file"
    tokens.write_text(tokens.read_text()[:-3])

    secured.await_refusal("ends within a line")

    with secured.client(OLD) as whole, secured.client(OLD[:-2]) as part:
        assert not is_refused(whole)
        assert is_refused(part)


def test_a_tokens_file_that_is_still_being_written_changes_nothing(secured: Secured) -> None:
    path = secured.folder / "tokens-file"
    first_line = path.read_text().splitlines()[0]
    with secured.client(OLD) as old, secured.client(NEW) as new:
        with path.open("w") as unfinished:
            print(first_line, file=unfinished, flush=True)
            secured.await_refusal("is still being written")
            assert not is_refused(old)
            print(f"admin * {NEW}", file=unfinished)

        wait_until(lambda: not is_refused(new), "the finished file to be taken up")


def test_running_jobs_move_to_the_token_that_their_file_holds(
    secured: Secured, monkeypatch: pytest.MonkeyPatch
) -> None:
    (token_file := secured.folder / "job.token").write_text(OLD)
    monkeypatch.setenv("TIDEWATER_TOKEN_FILE", str(token_file))
    with tidewater.connect(secured.url, ca_file=secured.folder / "tls-ca") as job, secured.client(OLD) as old:
        job.create_table("web.notes", {"id": "int64"})
        with job.stream("web.notes", "job") as stream:
            stream.append([{"id": 1}])
            stream.flush()

            token_file.write_text(NEW)
            secured.admit("first", NEW)
            wait_until(lambda: is_refused(old), "the old token to be refused")
            stream.append([{"id": 2}])

        token_file.unlink()
        assert job.scan("web.notes").count() == 2


@known("The store checks a signed URL, and knows nothing of tokens")
def test_a_signed_url_ends_with_its_token(secured: Secured) -> None:
    trust = ssl.create_default_context(cafile=secured.folder / "tls-ca")
    with secured.client(OLD) as tw:
        tw.create_table("web.notes", {"note": "string"})
        with tw.stream("web.notes", "job") as stream:
            stream.append([{"note": Random(number).randbytes(1000).hex()} for number in range(5000)])
        tw.checkpoint("web.notes")
        headers = {"Authorization": f"Bearer {OLD}", "Content-Type": "application/json"}
        scan = urllib.request.Request(f"{secured.url}/v1/tables/web.notes/scan", b'{"format": "files"}', headers)
        with urllib.request.urlopen(scan, context=trust) as lines:
            url = next(line["url"] for line in map(json.loads, lines) if "url" in line)
        assert answers(url)

        secured.admit("first", NEW)
        wait_until(lambda: is_refused(tw), "the old token to be refused")

    still_works = answers(url)
    with the_fault():
        assert not still_works


def test_a_chain_with_an_expired_authority_is_not_taken_up(secured: Secured) -> None:
    with patch("trustme.DEFAULT_EXPIRY", datetime(2001, 2, 3, tzinfo=UTC)):
        authority = trustme.CA().create_child_ca()
    issued = authority.issue_cert("127.0.0.1")
    (secured.folder / "tls-cert").write_bytes(b"".join(pem.bytes() for pem in issued.cert_chain_pems))
    issued.private_key_pem.write_to_path(secured.folder / "tls-key")

    secured.await_refusal("expired at 2001-02-03")


def test_an_earlier_tokens_file_without_a_last_newline_is_taken_again(secured: Secured) -> None:
    tokens = secured.folder / "tokens-file"
    first = tokens.read_text().rstrip()
    other = "another-token-of-some-length"

    def put_in_place(text: str, reloads: int) -> None:
        (secured.folder / "next").write_text(text)
        (secured.folder / "next").rename(tokens)
        wait_until(lambda: len(re.findall("Reloaded|within a line", secured.log())) >= reloads, "the node to judge it")

    put_in_place(first.replace(OLD, other), 1)
    put_in_place(first, 2)

    with secured.client(other) as revoked, secured.client(OLD) as restored:
        assert (is_refused(revoked), is_refused(restored)) == (True, False)


def test_a_tokens_file_that_stops_within_a_new_token_admits_no_part_of_it(secured: Secured) -> None:
    with (secured.folder / "tokens-file").open("a") as tokens:
        tokens.write(f"admin * {NEW[:-2]}")

    secured.await_refusal("ends within a line")

    with secured.client(NEW[:-2]) as part:
        assert is_refused(part)
