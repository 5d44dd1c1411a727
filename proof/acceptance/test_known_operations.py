"""Open bugs that an operator meets."""

import subprocess

from frail import FrailCluster
from harness import CLEAN_ENV, LAUNCHER
from known import known, the_fault


@known("N43: native libraries are unpacked at every start")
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
    is_ready = node.stdout.readline().startswith(b"ready")
    with the_fault():
        assert is_ready or "Cannot unpack" not in frail.log()
    assert is_ready
