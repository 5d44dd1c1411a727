"""A real Kafka broker and real Connect workers, on loopback and on Java 17."""

import json
import shutil
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

from harness import CLEAN_ENV, JDK_17, PATIENCE_S, answers, free_port, wait_for_start, wait_until
from releases import jdk_tool

FOLDER = Path(__file__).with_name("kafka")


class Kafka:
    def __init__(self, directory: Path):
        self.directory = directory
        self.plugins = directory / "plugins"
        self.plugins.mkdir(parents=True)
        self.address = f"127.0.0.1:{free_port()}"
        self.processes: dict[str, subprocess.Popen] = {}
        jars = (FOLDER / "target/class-path").read_text()  # scripts/test fetches them
        # These JVMs are too short-lived to repay the optimizing compiler.
        self.java = [str(JDK_17 / "bin/java"), "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", jars]

    def start(self) -> None:
        controller = f"127.0.0.1:{free_port()}"
        settings = {
            "process.roles": "broker,controller",
            "node.id": 1,
            "controller.quorum.voters": f"1@{controller}",
            "listeners": f"PLAINTEXT://{self.address},CONTROLLER://{controller}",
            "controller.listener.names": "CONTROLLER",
            "log.dirs": self.directory / "data",
            "log.cleaner.dedupe.buffer.size": 4 << 20,
            "auto.create.topics.enable": "false",
            "offsets.topic.replication.factor": 1,
            "offsets.topic.num.partitions": 1,
            "transaction.state.log.replication.factor": 1,
            "transaction.state.log.min.isr": 1,
            "transaction.state.log.num.partitions": 1,
            "group.initial.rebalance.delay.ms": 0,
            "broker.session.timeout.ms": PATIENCE_S * 1000,
            "initial.broker.registration.timeout.ms": PATIENCE_S * 1000,
        }
        file = self._write("broker", settings)
        storage = ["kafka.tools.StorageTool", "format", "--cluster-id", "dGlkZXdhdGVyLWthZmthcw", "--config", file]
        subprocess.run([*self.java, *storage], env=CLEAN_ENV, check=True)
        self._launch("broker", "kafka.Kafka", file)
        log = self.directory / "broker.log"
        wait_for_start([self.processes["broker"]], lambda: "Kafka Server started" in log.read_text(), "Kafka", log)
        self._launch("client", "-Xlog:disable", str(FOLDER / "Topics.java"), self.address, piped=True)

    def install_sink_of(self, checkout: Path) -> None:
        """Builds another release's sink, and puts it where this one's would be."""
        jar = checkout / "connectors/kafka/target/plugin/tidewater-kafka.jar"
        if not jar.exists():
            build = "mvn -B -q -Dquick -Dmaven.test.skip -pl connectors/kafka -am package"
            subprocess.run(
                build.split(), cwd=checkout, env=CLEAN_ENV | {"JAVA_HOME": str(jdk_tool("java").parents[1])}, check=True
            )
        shutil.copy(jar, self.plugins)

    def start_worker(self, name: str, more: dict[str, object] | None = None) -> str:
        """Gives the address of its REST API."""
        address = f"127.0.0.1:{free_port()}"
        settings: dict[str, object] = {
            "bootstrap.servers": self.address,
            "group.id": "workers",
            "listeners": f"http://{address}",
            "plugin.path": self.plugins,
            "plugin.discovery": "service_load",
            "key.converter": "org.apache.kafka.connect.json.JsonConverter",
            "value.converter": "org.apache.kafka.connect.json.JsonConverter",
            "offset.storage.partitions": 1,
            "status.storage.partitions": 1,
            "offset.flush.interval.ms": 5000,
            "scheduled.rebalance.max.delay.ms": 0,
            "consumer.session.timeout.ms": 10_000,
            "consumer.metadata.max.age.ms": 5000,
            **(more or {}),
        }
        for kind in ("config", "offset", "status"):
            settings |= {f"{kind}.storage.topic": f"connect-{kind}", f"{kind}.storage.replication.factor": 1}
        self._launch(name, "org.apache.kafka.connect.cli.ConnectDistributed", self._write(name, settings))
        log = self.directory / f"{name}.log"
        wait_for_start([self.processes[name]], lambda: answers(f"http://{address}/health"), name, log)
        return address

    def stop_worker(self, name: str) -> None:
        """Now and then a worker hangs while it stops its REST server, before it comes to any task. It is killed then."""
        worker = self.processes[name]
        worker.terminate()
        try:
            worker.wait(30)
        except subprocess.TimeoutExpired:
            worker.kill()
            worker.wait()

    def ask(self, verb: str, topic: str, argument: object = None) -> Any:
        """See Topics.java."""
        client = self.processes["client"]
        assert client.stdin and client.stdout
        print(json.dumps([verb, topic, argument]), file=client.stdin, flush=True)
        return json.loads(client.stdout.readline())

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def _write(self, name: str, settings: dict[str, object]) -> str:
        file = self.directory / f"{name}.properties"
        file.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        return str(file)

    def _launch(self, name: str, *arguments: str, piped: bool = False) -> None:
        with (self.directory / f"{name}.log").open("ab") as log:
            output = subprocess.PIPE if piped else log.fileno()
            self.processes[name] = subprocess.Popen(
                [*self.java, *arguments], env=CLEAN_ENV, stdin=subprocess.PIPE, stdout=output, stderr=log, text=True
            )


def ask_worker(address: str, method: str, path: str, body: object = None) -> Any:
    """Asks until it is answered, since a worker refuses requests during a rebalance."""
    bodies: list[bytes] = []
    data = None if body is None else json.dumps(body).encode()

    def answered() -> bool:
        try:
            request = urllib.request.Request(
                f"http://{address}{path}", data, {"Content-Type": "application/json"}, method=method
            )
            with urllib.request.urlopen(request, timeout=PATIENCE_S) as response:
                bodies.append(response.read())
        except OSError as refusal:
            print(method, path, refusal)
        return bool(bodies)

    wait_until(answered, f"an answer to {method} {path}")
    return json.loads(bodies[0] or "null")
