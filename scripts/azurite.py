"""Runs Azurite, Microsoft's emulator of Azure Blob Storage, on loopback and in memory. scripts/test installs it.

usage: python scripts/azurite.py PORT CONTAINER...

It prints `ready` once the containers exist. The account is `tidewater`, and its key is `bm90LWEtc2VjcmV0`.
If AZURITE_PEM names a file with a key and its certificate, it serves HTTPS, and also takes bearer tokens.
SSL_CERT_FILE must then trust that certificate.
"""

import base64
import hmac
import os
import sys
import time
import urllib.request
from email.utils import formatdate
from pathlib import Path

TOOLS = Path(__file__).resolve().parents[1] / ".tools/azurite"
ACCOUNT, KEY = "tidewater", "bm90LWEtc2VjcmV0"
START_SECONDS = 120
PEM = os.environ.get("AZURITE_PEM")


def create(port: int, container: str) -> None:
    headers = {"x-ms-date": formatdate(usegmt=True), "x-ms-version": "2026-02-06"}
    named = [f"{name}:{value}" for name, value in headers.items()]
    signed = "\n".join(
        [
            "PUT",
            *[""] * 11,
            *named,
            f"/{ACCOUNT}/{ACCOUNT}/{container}",
            "restype:container",
        ]
    )
    signature = base64.b64encode(
        hmac.digest(base64.b64decode(KEY), signed.encode(), "sha256")
    ).decode()
    headers["Authorization"] = f"SharedKey {ACCOUNT}:{signature}"
    url = f"{'https' if PEM else 'http'}://127.0.0.1:{port}/{ACCOUNT}/{container}?restype=container"
    urllib.request.urlopen(
        urllib.request.Request(url, headers=headers, method="PUT"),
        timeout=START_SECONDS,
    ).close()


def create_once_up(port: int, containers: list[str], azurite: int) -> None:
    deadline = time.monotonic() + START_SECONDS
    while containers:
        try:
            create(port, containers[-1])
            containers.pop()
        except OSError:
            if time.monotonic() > deadline or os.getppid() != azurite:
                raise
            time.sleep(0.1)
    print("ready", flush=True)


def main(port: int, containers: list[str]) -> None:
    """This process becomes Azurite, so that a signal to it reaches the emulator."""
    azurite = os.getpid()
    if os.fork() == 0:
        create_once_up(port, containers, azurite)
        return
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    node = str(TOOLS / "bin/node")
    flags = [
        "--blobHost",
        "127.0.0.1",
        "--blobPort",
        str(port),
        "--inMemoryPersistence",
        "--silent",
    ]
    # Stock readers may ask for a later version of the API than it knows.
    flags += ["--disableTelemetry", "--skipApiVersionCheck"]
    flags += ["--cert", PEM, "--key", PEM, "--oauth", "basic"] if PEM else []
    program = str(TOOLS / "node_modules/azurite/dist/src/blob/main.js")
    os.execve(
        node,
        [node, program, *flags],
        os.environ | {"AZURITE_ACCOUNTS": f"{ACCOUNT}:{KEY}"},
    )


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2:])
