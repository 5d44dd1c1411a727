"""What the tests of lost logs and of restores do to a cluster."""

import json
import shutil
import signal
import subprocess
import urllib.error
import urllib.request
from typing import Any

from frail import FrailCluster
from harness import PATIENCE_S, wait_until

TABLE = "kept.notes"
NO_PACKS = ("--pack-interval", "1000d")


def post(cluster: FrailCluster, path: str, body: bytes = b"", patience: float = PATIENCE_S) -> dict[str, Any]:
    """The reply, or the error."""
    request = urllib.request.Request(f"{cluster.urls[0]}/v1/tables/{path}", body, method="POST")
    try:
        return json.load(urllib.request.urlopen(request, timeout=patience))
    except urllib.error.HTTPError as refusal:
        return json.load(refusal)


class Writer:
    """One open of one stream."""

    def __init__(self, cluster: FrailCluster, stream: str = "job", table: str = TABLE):
        self.cluster = cluster
        self.path = f"{table}/streams/{stream}"
        opened = post(cluster, f"{self.path}/open")
        assert "handle" in opened, opened
        self.handle, self.offset = opened["handle"], opened["next_offset"]

    def attempt(self, note: str, patience: float = PATIENCE_S) -> dict[str, Any]:
        row = json.dumps({"note": note}).encode()
        return post(self.cluster, f"{self.path}/append?handle={self.handle}&offset={self.offset}", row, patience)

    def append(self, note: str) -> None:
        reply = self.attempt(note)
        assert "code" not in reply, reply
        self.offset += 1


def create(cluster: FrailCluster, *flags: str, table: str = TABLE) -> list[str]:
    """Gives the shard of each tablet."""
    cluster.run("table", "create", table, "--columns", "note string", *flags)
    return shards_of(cluster, table)


def shards_of(cluster: FrailCluster, table: str = TABLE) -> list[str]:
    """Waits until the table is healthy, which it is not while one of its shards splits or moves."""
    status = b""

    def is_healthy() -> bool:
        nonlocal status
        with cluster.spawn("status", table, "--json", stdout=subprocess.PIPE) as command:
            status, _ = command.communicate(timeout=PATIENCE_S)
        return command.returncode == 0

    wait_until(is_healthy, f"{table} to be healthy")
    return [tablet["shard"] for tablet in json.loads(status)["tablets"]]


def notes(cluster: FrailCluster, table: str = TABLE) -> list[str]:
    return sorted(cluster.scan(table)["note"].to_pylist())


def signal_nodes(cluster: FrailCluster, how: signal.Signals) -> None:
    for node in cluster.nodes:
        node.send_signal(how)


def stop_nodes(cluster: FrailCluster) -> None:
    signal_nodes(cluster, signal.SIGTERM)
    cluster.await_end_of_nodes()


def delete(cluster: FrailCluster, keys: set[str] | list[str]) -> None:
    for key in keys:
        cluster.on_object("DELETE", key)


def copy(cluster: FrailCluster, pattern: str = "") -> dict[str, bytes]:
    return {key: cluster.on_object("GET", key) for key in cluster.keys(pattern)}


def await_heartbeats(cluster: FrailCluster) -> None:
    """Until each node has stored one that it began after this call. The next to land may be older."""
    seen = {key: {heartbeat} for key, heartbeat in copy(cluster, "^nodes/").items()}

    def have_changed_twice() -> bool:
        for key, heartbeats in seen.items():
            heartbeats.add(cluster.on_object("GET", key))
        return all(len(heartbeats) > 2 for heartbeats in seen.values())

    wait_until(have_changed_twice, "heartbeats")


def forget_written_positions(cluster: FrailCluster) -> None:
    """As if the nodes came back on empty disks."""
    for folder in cluster.directory.glob("*/landmarks"):
        shutil.rmtree(folder, ignore_errors=True)


def put_back(cluster: FrailCluster, objects: dict[str, bytes], witnessed: bool = False) -> None:
    """Leaves exactly these, and unless it is `witnessed`, nothing on the nodes' disks that shows more."""
    if not witnessed:
        forget_written_positions(cluster)
    delete(cluster, cluster.keys(""))
    for key, content in objects.items():
        cluster.on_object("PUT", key, content)
