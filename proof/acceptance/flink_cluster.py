"""A real Flink session cluster, on loopback and on Java 17. Jobs bring the sink with them, in class loaders of their own."""

import json
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

from engines import ENGINES_JAR, QUICK_JVM
from harness import CLEAN_ENV, JDK_17, PATIENCE_S, answers, free_port, wait_for_start, wait_until

FOLDER = Path(__file__).with_name("flink")

# Flink's start scripts work these out from a total.
MEMORY = {
    "framework.heap.size": "128m",
    "framework.off-heap.size": "128m",
    "task.heap.size": "640m",
    "task.off-heap.size": "0b",
    "network.min": "128m",
    "network.max": "128m",
    "managed.size": "128m",
    "jvm-metaspace.size": "256m",
    "jvm-overhead.min": "192m",
    "jvm-overhead.max": "192m",
}


class Flink:
    def __init__(self, directory: Path, env: dict[str, str], recipe: str):
        self.directory = directory
        self.env = CLEAN_ENV | env
        self.recipe = recipe
        self.port = free_port()
        self.processes: dict[str, subprocess.Popen] = {}
        self.jars = (FOLDER / "target/class-path").read_text()  # scripts/test fetches them

    def start(self) -> None:
        jobs = self.directory / "jobs.jar"
        loopback = ["jobmanager.rpc.address", "jobmanager.bind-host", "taskmanager.host", "taskmanager.bind-host"]
        settings = {
            **dict.fromkeys([*loopback, "rest.address", "rest.bind-address"], "127.0.0.1"),
            **{f"taskmanager.memory.{name}": size for name, size in MEMORY.items()},
            "jobmanager.rpc.port": free_port(),
            "rest.port": self.port,
            "web.submit.enable": "false",
            "web.refresh-interval": 50,
            "web.tmpdir": self.directory,
            "io.tmp.dirs": self.directory,
            "taskmanager.cpu.cores": 1,
            "taskmanager.numberOfTaskSlots": 4,
            "heartbeat.interval": 1000,
            "heartbeat.timeout": PATIENCE_S * 1000,
            "pekko.ask.timeout": f"{PATIENCE_S} s",
            "execution.target": "remote",
            "pipeline.jars": f"{jobs.as_uri()};{ENGINES_JAR.as_uri()}",
            "parallelism.default": 2,
            "restart-strategy.type": "disable",
            "execution.checkpointing.dir": (self.directory / "checkpoints").as_uri(),
            "execution.checkpointing.savepoint-dir": (self.directory / "savepoints").as_uri(),
            "execution.checkpointing.externalized-checkpoint-retention": "RETAIN_ON_CANCELLATION",
        }
        (self.directory / "config.yaml").write_text("".join(f"{key}: {value}\n" for key, value in settings.items()))
        self._launch("manager", "org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint", "-c")
        self.start_worker()

        source = self.directory / "Jobs.java"
        source.write_text((FOLDER / "Jobs.java").read_text().replace("// RECIPE", self.recipe))
        classes = self.directory / "classes"
        own = f"{self.jars}:{ENGINES_JAR}:{jobs}"
        subprocess.run([JDK_17 / "bin/javac", "-proc:none", "-cp", own, "-d", classes, source], check=True)
        subprocess.run([JDK_17 / "bin/jar", "cf", jobs, "-C", classes, "."], check=True)
        self._launch("client", "-cp", own, "Jobs", piped=True)
        url, log = f"http://127.0.0.1:{self.port}/overview", self.directory / "manager.log"
        wait_for_start(list(self.processes.values()), lambda: answers(url), "Flink", log)

    def start_worker(self) -> None:
        self._launch("worker", "org.apache.flink.runtime.taskexecutor.TaskManagerRunner", "-c")

    def start_client_of(self, checkout: Path) -> str:
        """Gives the name of a client that builds its graphs with another release's sink, for this release's to run."""
        sources = checkout / "connectors/engines/src/main/java/io/tidewater"
        classes = self.directory / checkout.name
        jars = f"{classes}:{self.jars}:{ENGINES_JAR}:{self.directory / 'jobs.jar'}"
        files = [*sources.glob("flink/*.java"), *sources.glob("engine/*.java")]
        subprocess.run(
            [JDK_17 / "bin/javac", "-proc:none", "-cp", f"{checkout}/target/lib/*:{jars}", "-d", classes, *files],
            check=True,
        )
        self._launch(checkout.name, "-cp", jars, "Jobs", piped=True)
        return checkout.name

    def submit(self, settings: dict[str, object], by: str = "client", /, **job: object) -> str:
        """Gives the job's id. See Jobs.java."""
        client = self.processes[by]
        assert client.stdin and client.stdout
        print(json.dumps({"settings": settings, **job}, default=str), file=client.stdin, flush=True)
        answer = json.loads(client.stdout.readline())
        if "refusal" in answer:
            raise JobFailed(answer["refusal"])
        return answer["id"]

    def ask(self, path: str, body: object = None, method: str | None = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://127.0.0.1:{self.port}{path}", data, method=method)
        request.add_header("Content-Type", "application/json")
        time.sleep(0.1)
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as response:
            return json.load(response)

    def wait_for(self, job: str, state: str) -> None:
        def reached() -> bool:
            now = self.ask(f"/jobs/{job}")
            if now["state"] == "FAILED":
                raise JobFailed(self.ask(f"/jobs/{job}/exceptions")["exceptionHistory"]["entries"][0]["stacktrace"])
            return now["state"] == state and all(state in ("CANCELED", each["status"]) for each in now["vertices"])

        wait_until(reached, f"the job to be {state}")

    def save(self, job: str, kind: str) -> dict[str, Any]:
        """Takes one of the kinds checkpoints, savepoints and stop, and gives its outcome."""
        self.wait_for(job, "RUNNING")
        trigger = self.ask(f"/jobs/{job}/{kind}", {})["request-id"]
        path = f"/jobs/{job}/{'savepoints' if kind == 'stop' else kind}/{trigger}"
        wait_until(lambda: self.ask(path)["status"]["id"] == "COMPLETED", f"one of {kind}")
        return self.ask(path)["operation"]

    def cancel(self, job: str) -> None:
        self.ask(f"/jobs/{job}", method="PATCH")
        self.wait_for(job, "CANCELED")

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def _launch(self, name: str, *arguments: str, piped: bool = False) -> None:
        opens = [f"--add-opens=java.base/java.{package}=ALL-UNNAMED" for package in ("lang", "util", "nio")]
        java = [str(JDK_17 / "bin/java"), "-Xmx768m", *QUICK_JVM, *opens, f"-Djava.io.tmpdir={self.directory}"]
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*java, "-cp", self.jars, *arguments, str(self.directory)],
                env=self.env,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE if piped else log.fileno(),
                stderr=log,
                text=True,
            )


class JobFailed(Exception):
    pass
