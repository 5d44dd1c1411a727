"""Open bugs that an operator meets."""

import subprocess

import pytest

from frail import FrailCluster
from harness import CLEAN_ENV, LAUNCHER


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N43: native libraries are unpacked at every start")
def test_a_node_starts_though_its_temporary_folder_takes_no_writes(frail: FrailCluster):
    (frail.directory / "full").touch()
    options = {"TIDEWATER_JAVA_OPTS": f"-Xmx256m -Djava.io.tmpdir={frail.directory / 'full'}"}
    flags = ["--listen", frail.urls[0].removeprefix("http://"), "--dir", str(frail.directory / "0")]

    node = subprocess.Popen(
        [LAUNCHER, "node", *flags], env={**CLEAN_ENV, **frail.env, **options}, stdout=subprocess.PIPE
    )
    frail.nodes.append(node)

    assert node.stdout is not None
    assert node.stdout.readline().startswith(b"ready")
