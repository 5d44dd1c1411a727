"""Open bugs of nodes with certificates and tokens."""

import json
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import trustme

from frail import SETTINGS, FrailCluster
from harness import LAUNCHER, PATIENCE_S, answers, free_port, wait_until

TOKEN = "admin-0123456789abcdef"


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def certify(frail: FrailCluster, host: str) -> tuple[list[str], ssl.SSLContext]:
    """Gives a node's flags, and a client that trusts it under any name, as a load balancer's probe does."""
    authority = trustme.CA()
    issued = authority.issue_cert(host)
    files = {"cert": issued.cert_chain_pems[0], "key": issued.private_key_pem, "ca": authority.cert_pem}
    for name, pem in files.items():
        pem.write_to_path(frail.directory / f"{name}.pem")
    trust = ssl.create_default_context(cafile=frail.directory / "ca.pem")
    trust.check_hostname = False
    frail.urls = frail.urls[:1]
    return [f"--tls-{name}={frail.directory / name}.pem" for name in files], trust


def is_ready(frail: FrailCluster, trust: ssl.SSLContext) -> bool:
    return answers(f"{frail.urls[0].replace('http', 'https')}/readyz", trust)


@known("K28: the key of session tickets follows from the private key alone")
def test_the_private_key_alone_does_not_open_an_earlier_session_ticket(frail: FrailCluster):
    flags, trust = certify(frail, "127.0.0.1")
    session = None
    for store in ("first", "unrelated"):
        frail.env["TIDEWATER_STORE"] = f"s3://lake/{store}"
        frail.launch_nodes(*flags)
        wait_until(lambda: is_ready(frail, trust), "the node")
        plain = socket.create_connection(("127.0.0.1", urlsplit(frail.urls[0]).port), PATIENCE_S)
        with trust.wrap_socket(plain, session=session) as secure:
            secure.sendall(b"GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
            secure.recv(1)
            assert not secure.session_reused
            session = secure.session
        frail.kill_nodes()


@known("K28: a command maps its start-up cache at a fixed address")
def test_commands_leave_address_randomisation_on():
    options = Path(LAUNCHER).parent / "product/cli/src/main/client.options"

    assert "-XX:ArchiveRelocationMode=0" not in options.read_text()


@known("a node does not check its certificate against its own address")
def test_a_node_whose_certificate_names_another_host_does_not_become_ready(frail: FrailCluster):
    flags, trust = certify(frail, "elsewhere.example")

    frail.launch_nodes(*flags)

    wait_until(lambda: not frail.nodes_are_alive() or is_ready(frail, trust), "a verdict")
    assert not frail.nodes_are_alive(), "it is ready"


def start_one_of_three_with_another_token(frail: FrailCluster) -> None:
    frail.urls.append(f"http://127.0.0.1:{free_port()}")
    frail.env["TIDEWATER_TOKEN"] = TOKEN
    for number, url in enumerate(frail.urls):
        tokens = frail.directory / f"tokens-{number}"
        tokens.write_text(f"node * node-{number // 2}-0123456789abcdef\nadmin * {TOKEN}\n")
        flags = ["--listen", url.removeprefix("http://"), "--dir", frail.directory / str(number)]
        frail.nodes.append(frail.launch("node", *flags, "--tokens-file", tokens, *SETTINGS))
    wait_until(lambda: all(answers(f"{url}/healthz") for url in frail.urls), "the nodes")


@known("a node that is cut from its peers is reported as one that is stopping")
def test_status_is_not_healthy_while_a_node_is_cut_from_its_peers(frail: FrailCluster):
    start_one_of_three_with_another_token(frail)

    end = time.monotonic() + PATIENCE_S
    while time.monotonic() < end:
        with frail.spawn("status", stdout=subprocess.PIPE) as status:
            told = status.communicate()[0].decode()
        assert "is handing its shards over" not in told, told


@known("a peer's refusal of a node is passed on to the node's client")
def test_a_good_token_is_never_called_unknown(frail: FrailCluster):
    start_one_of_three_with_another_token(frail)

    end = time.monotonic() + PATIENCE_S
    number = 0
    while time.monotonic() < end:
        number += 1
        body = json.dumps({"table": f"shop.t{number}", "columns": "id long"}).encode()
        headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
        try:
            urllib.request.urlopen(
                urllib.request.Request(f"{frail.urls[2]}/v1/tables", body, headers), timeout=5
            ).close()
        except urllib.error.HTTPError as error:
            assert error.code != 401, error.read()
        except OSError:
            continue
