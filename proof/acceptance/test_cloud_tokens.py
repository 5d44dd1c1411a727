"""A command signs in at a mock of each cloud's token service, and passes every check of `bucket test` with its token.

Each store has an explicit endpoint, and each token service is named, so no library asks any other host.
"""

import base64
import json
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import trustme
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from harness import CLEAN_ENV, JDK_17, Cluster, answers, wait_for_start
from other_clouds import Azurite, on_azure
from ports import free_port

TENANT = "00000000-0000-0000-0000-000000000001"


@contextmanager
def token_service(token: str, tls: ssl.SSLContext | None) -> Iterator[str]:
    class Issuer(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            body = json.dumps({"token_type": "Bearer", "expires_in": 3600, "access_token": token}).encode()
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Issuer) as server:
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()


def passes_every_check(store: str, endpoint: str, variables: dict[str, str]) -> None:
    shell = Cluster()
    shell.env = variables
    done = shell.run("bucket", "test", store, "--endpoint", endpoint, "--json")

    assert {check["verdict"] for check in json.loads(done.stdout)["checks"]} == {"passed"}
    assert not done.stderr, done.stderr.decode()


def entra_token() -> str:
    """Azurite checks these claims, and not the signature."""
    now = int(time.time())
    claims = {"aud": "https://storage.azure.com", "iss": f"https://sts.windows.net/{TENANT}/", "oid": TENANT}
    parts = [{"alg": "none"}, claims | {"tid": TENANT, "iat": now - 60, "nbf": now - 60, "exp": now + 3600}]
    return ".".join(base64.urlsafe_b64encode(json.dumps(part).encode()).decode().rstrip("=") for part in parts) + ".x"


def test_on_azure_a_token_also_gets_the_key_that_signs_urls(tmp_path: Path) -> None:
    authority, tls = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    issued = authority.issue_cert("127.0.0.1")
    issued.configure_cert(tls)
    pem, ca, trust = (str(tmp_path / name) for name in ("server.pem", "ca.pem", "trust"))
    issued.private_key_and_cert_chain_pem.write_to_path(pem)
    authority.cert_pem.write_to_path(ca)
    keytool = [JDK_17 / "bin/keytool", "-importcert", "-noprompt", "-keystore", trust, "-storepass", "changeit"]
    subprocess.run([*map(str, keytool), "-file", ca], check=True)
    trusting = f" -Djavax.net.ssl.trustStore={trust} -Djavax.net.ssl.trustStorePassword=changeit"

    azurite = Azurite({"AZURITE_PEM": pem, "SSL_CERT_FILE": ca})
    try:
        with token_service(entra_token(), tls) as entra:
            application = {"AZURE_TENANT_ID": TENANT, "AZURE_CLIENT_ID": "app", "AZURE_CLIENT_SECRET": "hush"}
            java = {"AZURE_AUTHORITY_HOST": entra, "TIDEWATER_JAVA_OPTS": CLEAN_ENV["TIDEWATER_JAVA_OPTS"] + trusting}
            passes_every_check(on_azure("lake", "tokens"), azurite.endpoint, application | java)
    finally:
        azurite.stop()


def test_on_google_a_service_account_signs_in_and_signs_urls(tmp_path: Path) -> None:
    key = rsa.generate_private_key(65537, 2048).private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    account = {"type": "service_account", "client_id": "1", "client_email": "node@project.test", "private_key_id": "1"}
    shell, address = Cluster(), f"127.0.0.1:{free_port()}"
    shell.env = {}

    with token_service("token", None) as oauth, shell.spawn("blob", "--dir", tmp_path, "--listen", address) as blob:
        try:
            wait_for_start([blob], lambda: answers(f"http://{address}/_admin/stats"), "the blob service")
            file = tmp_path / "account.json"
            file.write_text(json.dumps(account | {"private_key": key.decode(), "token_uri": oauth}))
            passes_every_check("gs://lake/tokens", f"http://{address}", {"GOOGLE_APPLICATION_CREDENTIALS": str(file)})
        finally:
            blob.kill()
