"""A test cluster gets ports of its own, and one that cannot start says why."""

import socket
import subprocess
import sys
from pathlib import Path

import pytest

from harness import MINIO, free_port, start_minio


def test_two_processes_are_never_given_one_port():
    script = "from ports import free_port; print(*(free_port() for _ in range(400)))"
    ours = {free_port() for _ in range(400)}
    theirs = subprocess.check_output([sys.executable, "-c", script], cwd=Path(__file__).parent).split()

    assert len(ours | set(map(int, theirs))) == 800


@pytest.mark.skipif(not MINIO, reason="MinIO is not installed")
def test_a_store_that_cannot_start_fails_the_test_with_its_own_words(tmp_path):
    port = free_port()
    with socket.create_server(("127.0.0.1", port)), pytest.raises(AssertionError, match=r"(?s)MinIO ended.*in use"):
        start_minio(tmp_path / "minio", f"127.0.0.1:{port}")
