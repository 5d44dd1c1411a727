"""A real PostgreSQL on loopback, with logical replication."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from harness import CLEAN_ENV, PATIENCE_S, SERVERS, free_port, wait_for_start


class Postgres:
    def __init__(self, directory: Path):
        self.directory = directory
        self.port = free_port()
        # It refuses to run as root, and another user may be unable to reach the checkout or pytest's folders.
        self.user = "nobody" if os.getuid() == 0 else None
        self.home = Path(tempfile.mkdtemp(prefix="postgres-"))
        self.process: subprocess.Popen | None = None

    def start(self) -> None:
        others = shutil.ignore_patterns("python3*", "*.a", "man", "doc", "terminfo")
        for folder in ("bin", "lib", "share"):
            shutil.copytree(SERVERS / folder, self.home / folder, symlinks=True, ignore=others)
        if self.user:
            shutil.chown(self.home, self.user)
        data, log = self.home / "data", self.directory / "postgres.log"
        with log.open("w") as output:
            how: dict = {"user": self.user, "cwd": self.home, "env": CLEAN_ENV, "stdout": output, "stderr": output}
            first = ["--auth=trust", "--username=postgres", "--encoding=UTF8", "--no-locale", "--no-sync"]
            subprocess.run([self.home / "bin/initdb", *first, data], check=True, **how)
            settings = [f"--port={self.port}", "--listen_addresses=127.0.0.1", "--unix_socket_directories="]
            self.process = subprocess.Popen(
                [self.home / "bin/postgres", "-D", data, "--wal_level=logical", "--fsync=off", *settings], **how
            )
        wait_for_start([self.process], lambda: "ready to accept connections" in log.read_text(), "PostgreSQL", log)

    def run(self, script: str) -> str:
        """Each statement is a transaction of its own."""
        address = f"host=127.0.0.1 port={self.port} user=postgres options=-cTimeZone=UTC"
        command = [str(SERVERS / "bin/psql"), "-XAtq", "--set=ON_ERROR_STOP=1", address]
        return subprocess.run(command, input=script, stdout=subprocess.PIPE, text=True, check=True).stdout

    def stop(self) -> None:
        if self.process:
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait(PATIENCE_S)
        shutil.rmtree(self.home)
