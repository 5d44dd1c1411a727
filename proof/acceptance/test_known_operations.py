"""Open bugs that an operator meets."""

import subprocess

import pytest

from frail import FrailCluster
from harness import PATIENCE_S
from test_buckets import fill
from test_known_buckets import move_some_to_an_added_bucket


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N43: a node needs to write to its cache disk")
def test_a_node_starts_though_it_cannot_write_to_its_disk(frail: FrailCluster):
    """A file in the folder's place refuses every write, as a full or read-only disk does."""
    for node in range(len(frail.urls)):
        (frail.directory / str(node)).touch()

    frail.start_nodes()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost record looks like one that is not read yet")
def test_verify_names_the_lost_record_of_an_added_bucket(frail: FrailCluster):
    fill(frail)
    move_some_to_an_added_bucket(frail)
    frail.kill_nodes()
    frail.on_object("DELETE", "buckets/1")

    verify = frail.spawn("verify", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    assert b"buckets/1" in verify.communicate(timeout=PATIENCE_S)[0]
