"""Nodes whose certificate, token or disk is not as it should be."""

import itertools
import json
import re
import socket
import ssl
import subprocess
import urllib.error
import urllib.request
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import trustme

from frail import SETTINGS, FrailCluster
from harness import CLEAN_ENV, LAUNCHER, PATIENCE_S, answers, free_port, wait_until

TOKEN = "admin-0123456789abcdef"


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


def test_commands_leave_address_randomisation_on():
    options = Path(LAUNCHER).parent / "product/cli/src/main/client.options"

    assert "-XX:ArchiveRelocationMode=0" not in options.read_text()


def test_a_node_whose_certificate_names_another_host_does_not_become_ready(frail: FrailCluster):
    flags, trust = certify(frail, "elsewhere.example")

    frail.launch_nodes(*flags)

    wait_until(lambda: not frail.nodes_are_alive() or is_ready(frail, trust), "a verdict")
    assert not frail.nodes_are_alive(), "it is ready"
    assert "tls-cert is not for this node's address" in frail.log()


def test_a_node_whose_key_is_not_its_certificates_does_not_start(frail: FrailCluster):
    flags, _ = certify(frail, "127.0.0.1")
    trustme.CA().issue_cert("127.0.0.1").private_key_pem.write_to_path(frail.directory / "key.pem")

    frail.launch_nodes(*flags)

    wait_until(lambda: not frail.nodes_are_alive() or "Listening at" in frail.log(), "a verdict")
    assert "tls-key is not the key of" in frail.log()


def test_a_certificate_for_a_name_serves_for_its_absolute_form(frail: FrailCluster):
    flags, trust = certify(frail, "node.example")
    hosts = frail.directory / "hosts"
    hosts.write_text("127.0.0.1 localhost node.example.\n")
    frail.env["JAVA_TOOL_OPTIONS"] = f"-Djdk.net.hosts.file={hosts}"

    frail.launch_nodes(*flags, "--advertise", f"node.example.:{urlsplit(frail.urls[0]).port}")

    wait_until(lambda: not frail.nodes_are_alive() or is_ready(frail, trust), "a verdict")
    assert frail.nodes_are_alive(), frail.log()


def start_one_of_three_with_another_token(frail: FrailCluster) -> None:
    frail.urls.append(f"http://127.0.0.1:{free_port()}")
    frail.env["TIDEWATER_TOKEN"] = TOKEN
    for number, url in enumerate(frail.urls):
        tokens = frail.directory / f"tokens-{number}"
        tokens.write_text(f"node * node-{number // 2}-0123456789abcdef\nadmin * {TOKEN}\n")
        flags = ["--listen", url.removeprefix("http://"), "--dir", frail.directory / str(number)]
        frail.nodes.append(frail.launch("node", *flags, "--tokens-file", tokens, *SETTINGS))
        wait_until(partial(answers, f"{url}/{'readyz' if number < 2 else 'healthz'}"), "a node")


def test_a_node_that_its_peers_refuse_is_neither_ready_nor_healthy(frail: FrailCluster):
    start_one_of_three_with_another_token(frail)

    def is_reported() -> bool:
        assert not answers(f"{frail.urls[2]}/readyz")
        told = frail.status()
        assert "is handing its shards over" not in told
        return bool(
            re.search(f"(?s)^unhealthy.*other nodes has made no progress on {frail.urls[2]}.*`node` token", told)
        )

    wait_until(is_reported, "the status to name the node")


def test_a_good_token_is_never_called_unknown(frail: FrailCluster):
    start_one_of_three_with_another_token(frail)

    def is_refused_for_now(number: int) -> bool:
        """Some tables' homes are at the other nodes, for which the call waits."""
        body = json.dumps({"table": f"shop.t{number}", "columns": "id long"}).encode()
        headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
        try:
            urllib.request.urlopen(
                urllib.request.Request(f"{frail.urls[2]}/v1/tables", body, headers), timeout=5
            ).close()
        except urllib.error.HTTPError as error:
            assert error.code != 401, error.read()
        except TimeoutError:
            return True
        return False

    numbers = itertools.count()
    for _ in range(2):
        wait_until(lambda: is_refused_for_now(next(numbers)), "a call for another node")


def test_a_node_starts_though_it_cannot_write_to_its_disk(frail: FrailCluster):
    """A file in the folder's place refuses every write, as a full or read-only disk does."""
    for node in range(len(frail.urls)):
        (frail.directory / str(node)).touch()

    frail.start_nodes()


def test_a_node_starts_though_its_temporary_folder_takes_no_writes(frail: FrailCluster):
    (frail.directory / "full").touch()
    options = {"TIDEWATER_JAVA_OPTS": f"-Xmx256m -Djava.io.tmpdir={frail.directory / 'full'}"}
    flags = ["--listen", frail.urls[0].removeprefix("http://"), "--dir", str(frail.directory / "0")]

    with (frail.directory / "node.log").open("wb") as log:
        node = subprocess.Popen(
            [LAUNCHER, "node", *flags], env={**CLEAN_ENV, **frail.env, **options}, stdout=subprocess.PIPE, stderr=log
        )
    frail.nodes.append(node)

    assert node.stdout is not None
    assert node.stdout.readline().startswith(b"ready"), frail.log()
    assert "libnetty_transport_native_epoll" in Path(f"/proc/{node.pid}/maps").read_text()


def test_a_node_that_cannot_unpack_its_libraries_exits_and_says_why(frail: FrailCluster):
    (frail.directory / "full").touch()
    options = {"TIDEWATER_JAVA_OPTS": f"-Xmx256m -Djava.io.tmpdir={frail.directory / 'full'}"}
    flags = ["--listen", frail.urls[0].removeprefix("http://"), "--dir", str(frail.directory / "full")]

    node = subprocess.run(
        [LAUNCHER, "node", *flags],
        env={**CLEAN_ENV, **frail.env, **options},
        capture_output=True,
        timeout=PATIENCE_S,
        check=False,
    )

    assert node.returncode == 1
    assert re.search(b"error: .*zstd", node.stderr), node.stderr
