"""Plays the kubelet's part for the shipped manifests, with processes for pods and a hosts file for the cluster's DNS."""

import re
import ssl
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import strictyaml
import trustme

from harness import ROOT, Cluster, answers, free_port, store_variables, wait_for_start

TOKEN = "admin-0123456789abcdef"


def manifest(name: str) -> Any:
    return strictyaml.load((ROOT / f"packaging/kubernetes/{name}.yaml").read_text()).data


NODES, PEERS = manifest("nodes"), manifest("peers")
[CONTAINER] = NODES["spec"]["template"]["spec"]["containers"]
DOMAIN = f"{PEERS['metadata']['name']}.lake.svc"
MEMORY_GIB = int(CONTAINER["resources"]["limits"]["memory"].removesuffix("Gi"))


def write_secrets(folder: Path) -> None:
    authority = trustme.CA()
    issued = authority.issue_cert(f"*.{DOMAIN}", "127.0.0.1")
    for name in ("tls", "tokens"):
        (folder / name).mkdir()
    authority.cert_pem.write_to_path(folder / "tls/ca.crt")
    issued.cert_chain_pems[0].write_to_path(folder / "tls/tls.crt")
    issued.private_key_pem.write_to_path(folder / "tls/tls.key")
    (folder / "tokens/tokens").write_text(f"node * node-0123456789abcdef\nadmin * {TOKEN}\n")


def start_pod(name: str, port: int, folder: Path, store: str) -> subprocess.Popen:
    # One core, on which the JVM would choose another collector.
    fields = {"metadata.name": name, "metadata.namespace": "lake", "requests.cpu": "1"}
    # The kubelet gives an empty value for a label that the pod lacks.
    fields["metadata.labels['topology.kubernetes.io/zone']"] = "us-east-1a" if name.endswith("-0") else ""
    pod = Cluster()
    pod.env = {"TIDEWATER_STORE": "s3://lake/pods", **store_variables(store)}

    def resolve(text: str) -> str:
        text = re.sub(r"\$\((\w+)\)", lambda found: pod.env[found[1]], text)
        for mount in CONTAINER["volumeMounts"]:
            text = text.replace(mount["mountPath"], str(folder / mount["name"].replace("cache", name)))
        return text.replace("0.0.0.0", "127.0.0.1").replace(":7400", f":{port}")

    for variable in CONTAINER["env"]:
        sources = [field for source in variable.get("valueFrom", {}).values() for field in source.values()]
        pod.env[variable["name"]] = fields[sources[0]] if sources else resolve(variable["value"])
    if PEERS["spec"].get("publishNotReadyAddresses") == "true":
        with (folder / "hosts").open("a") as hosts:
            hosts.write(f"127.0.0.1 {name}.{DOMAIN}\n")
    pod.env["TIDEWATER_JAVA_OPTS"] += (
        f" -XX:MaxRAM={MEMORY_GIB}g -Djdk.net.hosts.file={folder / 'hosts'} -Xlog:gc,gc+init:{folder / name}.gc"
    )
    return pod.spawn(*map(resolve, CONTAINER["args"]))


def test_pods_become_ready_with_the_right_heap_and_one_carries_on_for_the_other(tmp_path: Path) -> None:
    assert NODES["spec"]["serviceName"] == PEERS["metadata"]["name"]
    write_secrets(tmp_path)
    trust = ssl.create_default_context(cafile=tmp_path / "tls/ca.crt")
    store, ports = f"127.0.0.1:{free_port()}", [free_port(), free_port()]
    outside = Cluster()
    outside.env = {
        "TIDEWATER_URL": ",".join(f"https://127.0.0.1:{port}" for port in ports),
        "TIDEWATER_TOKEN": TOKEN,
        "TIDEWATER_CA_FILE": str(tmp_path / "tls/ca.crt"),
        "TIDEWATER_JAVA_OPTS": f"-Djdk.net.hosts.file={tmp_path / 'hosts'}",
    }
    with ExitStack() as running:
        blob = running.enter_context(
            outside.spawn("blob", "--dir", tmp_path / "blob", "--listen", store, stdout=subprocess.PIPE)
        )
        running.callback(blob.kill)
        assert blob.stdout and blob.stdout.readline().startswith(b"ready")
        pods, probes = [], []
        for index, port in enumerate(ports):
            pods.append(running.enter_context(start_pod(f"tidewater-{index}", port, tmp_path, store)))
            running.callback(pods[-1].kill)
            for kind in ("startupProbe", "livenessProbe", "readinessProbe"):
                get = CONTAINER[kind]["httpGet"]
                probes.append(f"{get['scheme'].lower()}://127.0.0.1:{port}{get['path']}")
            wait_for_start(pods, lambda: all(answers(url, trust) for url in probes), f"pod {index}")
        outside.run("table", "create", "pods.rows", "--columns", "id long", "--tablets", 4)
        outside.run("append", "pods.rows", "-", "--format", "csv", stdin=b"id\n1\n2\n")

        pods[0].terminate()
        pods[0].wait()

        assert outside.count("pods.rows") == 2
    started = (tmp_path / "tidewater-0.gc").read_text()
    assert "Using G1" in started
    [initial_mib] = re.findall(r"Heap Initial Capacity: (\d+)M", started)
    assert int(initial_mib) > MEMORY_GIB * 1024 // 4
