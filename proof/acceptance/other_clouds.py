"""`tidewater dev` on Azurite, and on the blob service as a stand-in for Google Cloud Storage."""

import subprocess
import sys
from pathlib import Path

from harness import CLEAN_ENV, ROOT, DevCluster
from ports import free_port

AZURE_HOST, AZURE_KEY = "tidewater.dfs.core.windows.net", "bm90LWEtc2VjcmV0"


class Azurite:
    """It has the containers `lake`, `second` and `vault`."""

    def __init__(self, tls: dict[str, str] | None = None) -> None:
        """`tls` has the variables with which scripts/azurite.py serves HTTPS."""
        port = free_port()
        command = [sys.executable, str(ROOT / "scripts/azurite.py"), str(port), "lake", "second", "vault"]
        self.process = subprocess.Popen(command, env={**CLEAN_ENV, **(tls or {})}, stdout=subprocess.PIPE)
        assert self.process.stdout and self.process.stdout.readline() == b"ready\n", "Azurite did not start"
        self.endpoint = f"{'https' if tls else 'http'}://127.0.0.1:{port}/tidewater"
        self.variables = {"AZURE_STORAGE_SERVICE_ENDPOINT": self.endpoint, "AZURE_STORAGE_KEY": AZURE_KEY}

    def stop(self) -> None:
        self.process.kill()
        self.process.communicate()


def on_azure(container: str, prefix: str) -> str:
    return f"abfss://{container}@{AZURE_HOST}/{prefix}"


class CloudCluster(DevCluster):
    """`keys` are the variables that the user brings, and that the file `env` therefore lacks."""

    def __init__(self, directory: Path, keys: dict[str, str], *settings: str):
        super().__init__(directory, *settings)
        self.keys = keys
        self.env = keys

    def start(self) -> None:
        super().start()
        self.env |= self.keys


def azure_cluster(directory: Path, azurite: Azurite, prefix: str) -> CloudCluster:
    store = on_azure("lake", prefix)
    return CloudCluster(directory, azurite.variables, f"store={store}", f"endpoint={azurite.endpoint}")


def google_cluster(directory: Path) -> CloudCluster:
    return CloudCluster(directory, {}, "store=gs://lake/dev")
