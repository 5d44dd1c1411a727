"""Three ways to reach the cluster: plain HTTP, the Python client, and the Java client in the command line."""

import json
import os
import random
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import tidewater

from history_check.load.apart import failed
from history_check.load.client import Client
from history_check.load.tables import Table, describe
from history_check.record import JAVA_CLIENT, PYTHON_CLIENT, Json

HTTP = "plain HTTP"


class CommandError(Exception):
    def __init__(self, stderr: str) -> None:
        super().__init__(stderr)
        last = stderr.strip().rpartition("\n")[2]
        self.code = json.loads(last)["code"] if last.startswith("{") else "internal"


@dataclass
class Clients:
    http: Client
    python: tidewater.Client
    launcher: Path | None = None

    def draw(self, python_method: str) -> str:
        """An older Python client may lack the method. A command starts a JVM, so it is drawn less often."""
        weights = [3, 3 * hasattr(self.python, python_method), bool(self.launcher)]
        return random.choices([HTTP, PYTHON_CLIENT, JAVA_CLIENT], weights)[0]

    def command(self, *arguments: str, given: bytes = b"") -> bytes:
        wire = self.http.wire
        access = {
            "TIDEWATER_URL": ",".join(wire.nodes),
            "TIDEWATER_TOKEN": wire.token,
            "TIDEWATER_CA_FILE": wire.ca_file,
        }
        variables = os.environ | {name: value for name, value in access.items() if value}
        run = subprocess.run(
            [str(self.launcher), *arguments, "--json"], input=given, capture_output=True, env=variables
        )
        if run.returncode:
            raise CommandError(run.stderr.decode())
        return run.stdout

    def record(self, kind: str, request: Json, way: str, step: Callable[[], Json]) -> Json:
        event = self.http.recorder.begin(kind, request, way)
        self.http.recorder.finish(event, reply := self.attempt(step))
        return reply

    def attempt(self, step: Callable[[], Json]) -> Json:
        try:
            return step()
        except (tidewater.TidewaterError, CommandError) as failure:
            return failed(failure)

    def schemas(self, table: Table) -> list[Json]:
        return list(describe(self.http, table)["definition"]["schemas"])
