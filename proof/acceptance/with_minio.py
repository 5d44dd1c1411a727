"""Runs a command beside a fresh MinIO, whose URL it gets in TEST_MINIO_URL. The Java integration tests then use it."""

import os
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from harness import admit_unsigned_requests, free_port, start_minio


def main(command: list[str]) -> int:
    address = f"127.0.0.1:{free_port()}"
    with TemporaryDirectory() as directory, start_minio(Path(directory) / "minio", address) as minio:
        try:
            admit_unsigned_requests(address)
            return subprocess.call(command, env={**os.environ, "TEST_MINIO_URL": f"http://{address}"})
        finally:
            minio.kill()


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
