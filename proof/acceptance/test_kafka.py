"""The recipe of docs/kafka.md stores each record once, whatever happens to workers, nodes, offsets and the topic."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pytest
import tidewater
from tidewater import TidewaterError

from conftest import running
from harness import CLEAN_ENV, ROOT, DevCluster, SecuredCluster, wait_until
from kafka_cluster import Kafka, ask_worker
from releases import LAST, release

TOKEN = SecuredCluster.TOKEN
WRITER = "write-0123456789abcdef"
BACKUP = "s3://tidewater/backup"
PARTITIONS = 4
EXACT_CONVERTER = "io.tidewater.kafka.ExactJsonConverter"


@pytest.fixture
def kafka(tmp_path: Path) -> Iterator[Kafka]:
    yield from running(Kafka(tmp_path / "kafka"))


@pytest.fixture
def secured(tmp_path: Path) -> Iterator[DevCluster]:
    cluster = SecuredCluster(tmp_path)
    with (tmp_path / "tokens-file").open("a") as tokens:
        print("write web", WRITER, file=tokens)
    yield from running(cluster)


def await_failure(worker: str, connector: str, words: str) -> None:
    def has_failed() -> bool:
        tasks = ask_worker(worker, "GET", f"/connectors/{connector}/status")["tasks"]
        return any(words in task.get("trace", "") for task in tasks)

    wait_until(has_failed, f"a task to fail with: {words}")


class Clicks:
    """Writes numbered clicks, with a tombstone and three kinds of bad record among them, and knows what must come of them."""

    def __init__(self, kafka: Kafka, client: tidewater.Client):
        self.kafka = kafka
        self.client = client
        self.sent = 0
        self.has_table = False
        self.bad: dict[str, str] = {}
        self.create_topic()

    def create_topic(self) -> None:
        self.kafka.ask("create", "clicks", PARTITIONS)
        self.ends: Counter[int] = Counter()

    def send(self, count: int = 100, **more: object) -> None:
        values: list[str | None] = [json.dumps({"id": self.sent + n, "url": "/", **more}) for n in range(count)]
        # The first records decide the types.
        if self.has_table:
            bad = {f'{{"id": "x{self.sent}"}}': 'column "id"', f"[{self.sent}]": "a JSON object", f"<{self.sent}": ""}
            values[count // 2 : count // 2] = [None, *bad]
            self.bad |= bad
        records = [(n % PARTITIONS, value) for n, value in enumerate(values)]
        self.kafka.ask("send", "clicks", records)
        self.ends.update(partition for partition, _ in records)
        self.sent += count

    def stored(self, below: int) -> int:
        try:
            return len(
                set(self.client.scan("web.clicks", columns=["id"], where=f"id < {below}").to_arrow()["id"].to_pylist())
            )
        except TidewaterError as error:
            assert error.code == "no_such_table", error
            return 0

    def flow(self) -> None:
        """Writes until new clicks have come through every partition. Later ones are then still on their way."""
        goal = self.sent + 100

        def arrived() -> bool:
            self.send()
            time.sleep(0.5)
            return self.stored(goal) == goal

        wait_until(arrived, f"{goal} clicks")
        self.has_table = True

    def check(self, worker: str) -> None:
        def committed() -> dict[int, int]:
            offsets = ask_worker(worker, "GET", "/connectors/web/offsets")["offsets"]
            time.sleep(0.5)
            return {each["partition"]["kafka_partition"]: each["offset"]["kafka_offset"] for each in offsets}

        wait_until(lambda: committed() == self.ends, "every offset to be committed")
        assert sorted(self.client.scan("web.clicks").to_arrow()["id"].to_pylist()) == list(range(self.sent))


def test_the_recipe_through_kills_rebalances_a_reset_and_a_new_topic(
    secured: DevCluster, kafka: Kafka, tmp_path: Path
) -> None:
    install, submit = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/kafka.md").read_text(), re.DOTALL)
    build, copy = install.splitlines()
    packaging = build.removeprefix("mvn ").replace("connectors/kafka", '"$module"')
    assert packaging in (ROOT / "scripts/package").read_text(), "the tarball's jar is built the same way"
    subprocess.run(["bash", "-c", copy.replace("/opt/kafka/plugins", str(kafka.plugins))], cwd=ROOT, check=True)
    urls, authority = secured.env["TIDEWATER_URL"], tmp_path / "tls-ca"
    worker = kafka.start_worker("first")

    def submit_until(token: str, words: str) -> None:
        access = f'{urls}", "tidewater.token": "{token}", "tidewater.ca.file": "{authority}'
        command = submit.replace("127.0.0.1:8083", worker).replace("127.0.0.1:9092", kafka.address)
        command = command.replace("http://127.0.0.1:7400", access)

        def answered() -> bool:
            done = subprocess.run(["bash", "-c", command], env=CLEAN_ENV, capture_output=True, text=True, check=False)
            print(done.stdout)
            return words in done.stdout

        wait_until(answered, f"the worker to answer: {words}")

    with tidewater.connect(urls, token=TOKEN, ca_file=str(authority)) as client:
        clicks = Clicks(kafka, client)
        kafka.ask("abort", "clicks", '{"id": -1}')
        clicks.ends[0] += 2
        submit_until("wrong-0123456789abcdef", "cannot use Tidewater")
        submit_until(TOKEN, '"type":"sink"')
        clicks.flow()
        clicks.flow()

        kafka.processes["first"].kill()
        kafka.start_worker("second")
        clicks.flow()

        # It dies with batches unanswered, after so long that Connect has had to bring records again.
        node = secured.pids()["node-0"]
        os.kill(node, signal.SIGSTOP)
        try:
            clicks.send()
            clicks.send(referrer="/home")
            log = kafka.directory / "second.log"
            wait_until(lambda: "RetriableException: still waiting for Tidewater" in log.read_text(), "a long wait")
        finally:
            os.kill(node, signal.SIGKILL)
        clicks.flow()

        worker = kafka.start_worker("third")
        clicks.flow()

        # It wakes as a zombie, with records in hand that its successor has stored.
        clicks.send()
        kafka.processes["second"].send_signal(signal.SIGSTOP)
        clicks.flow()
        kafka.processes["second"].send_signal(signal.SIGCONT)
        clicks.flow()
        clicks.check(worker)

        for method, step in [("PUT", "stop"), ("DELETE", "offsets"), ("PUT", "resume")]:
            ask_worker(worker, method, f"/connectors/web/{step}")
        clicks.send(country="NZ")
        clicks.check(worker)
        assert client.scan("web.clicks", where="country = 'NZ'").to_arrow().num_rows == 100

        kafka.ask("delete", "clicks")
        clicks.create_topic()
        clicks.send()
        clicks.check(worker)

        # A commit for the old topic reaches the new one, which has outgrown it.
        late = ["connect-web", kafka.ask("offsets", "clicks", "connect-web")]
        ask_worker(worker, "PUT", "/connectors/web/stop")
        wait_until(lambda: kafka.ask("commit", "clicks", late), "the tasks to stop")
        kafka.ask("delete", "clicks")
        clicks.create_topic()
        clicks.send(200)
        assert kafka.ask("commit", "clicks", late)
        ask_worker(worker, "PUT", "/connectors/web/resume")
        clicks.check(worker)

    def all_are_dead_letters() -> bool:
        letters = kafka.ask("dead-letters", "bad-clicks")
        assert all(clicks.bad[value] in why for value, why in letters.items()), letters
        return letters.keys() == clicks.bad.keys()

    wait_until(all_are_dead_letters, "the dead letters")


def test_an_aborted_record_is_left_out_by_default(secured: SecuredCluster, kafka: Kafka) -> None:
    shutil.copy(ROOT / "connectors/kafka/target/plugin/tidewater-kafka.jar", kafka.plugins)
    worker = kafka.start_worker("first")
    settings = {
        "connector.class": "io.tidewater.kafka.TidewaterSinkConnector",
        "topics": "clicks",
        "tidewater.url": secured.env["TIDEWATER_URL"],
        "tidewater.token": TOKEN,
        "tidewater.ca.file": str(secured.ca_file),
        "tidewater.kafka.bootstrap.servers": kafka.address,
        "tidewater.table": "web.clicks",
        "tidewater.create": True,
        "key.converter": "org.apache.kafka.connect.storage.StringConverter",
        "value.converter": "org.apache.kafka.connect.json.JsonConverter",
        "value.converter.schemas.enable": False,
    }
    with tidewater.connect(secured.env["TIDEWATER_URL"], token=TOKEN, ca_file=secured.ca_file) as client:
        clicks = Clicks(kafka, client)
        kafka.ask("abort", "clicks", '{"id": -1}')
        kafka.ask("send", "clicks", [(0, '{"id": 0}')])
        ask_worker(worker, "PUT", "/connectors/web/config", settings)

        wait_until(lambda: clicks.stored(below=0) < clicks.stored(below=1), "the record after the aborted one")

        def ids_once_there(number: int) -> list[int]:
            wait_until(lambda: number in client.scan("web.clicks").to_arrow()["id"].to_pylist(), f"record {number}")
            return sorted(client.scan("web.clicks").to_arrow()["id"].to_pylist())

        for first, commits in [(10, False), (20, True)]:
            kafka.ask("begin", "clicks", json.dumps({"id": first}))
            kafka.ask("send", "clicks", [(n, json.dumps({"id": first + 1 + n})) for n in (0, 1)])
            assert first not in ids_once_there(first + 2), "another partition goes on meanwhile"
            kafka.ask("end", "clicks", commits)
            ids_once_there(first + 1)

        assert ids_once_there(0) == [0, 11, 12, 20, 21, 22]


def test_the_sink_sees_what_the_workers_converter_and_transforms_do(secured: SecuredCluster, kafka: Kafka) -> None:
    def change(n: int | None, name: object) -> tuple[int, str]:
        number = {"field": "n", "type": "int64", "optional": True, "default": 7}
        fields = [
            {"field": "before", "type": "struct", "fields": [number]},
            {"field": "after", "type": "struct", "fields": [number, {"field": "id", "type": "string"}]},
        ]
        payload = {"before": {"n": 7}, "after": {"n": n, "id": name}}
        return 0, json.dumps({"schema": {"type": "struct", "fields": fields}, "payload": payload})

    def ids_once_there(last: str) -> list[str]:
        wait_until(lambda: last in client.scan("web.clicks").to_arrow()["id"].to_pylist(), f"record {last}")
        return sorted(client.scan("web.clicks").to_arrow()["id"].to_pylist())

    shutil.copy(ROOT / "connectors/kafka/target/plugin/tidewater-kafka.jar", kafka.plugins)
    secured.create("web.clicks", "id string, n long")
    kafka.ask("create", "clicks", 1)
    worker = kafka.start_worker("first", {"value.converter.replace.null.with.default": "false"})
    settings = {
        "connector.class": "io.tidewater.kafka.TidewaterSinkConnector",
        "topics": "clicks",
        "tidewater.url": secured.env["TIDEWATER_URL"],
        "tidewater.token": TOKEN,
        "tidewater.ca.file": str(secured.ca_file),
        "tidewater.kafka.bootstrap.servers": kafka.address,
        "tidewater.table": "web.clicks",
        "key.converter": "org.apache.kafka.connect.storage.StringConverter",
        "errors.tolerance": "all",
        "transforms": "after,there,back",
        "transforms.after.type": "org.apache.kafka.connect.transforms.ExtractField$Value",
        "transforms.after.field": "after",
        "transforms.there.type": "org.apache.kafka.connect.transforms.Cast$Value",
        "transforms.there.spec": "id:int64",
        "transforms.back.type": "org.apache.kafka.connect.transforms.Cast$Value",
        "transforms.back.spec": "id:string",
    }
    with tidewater.connect(secured.env["TIDEWATER_URL"], token=TOKEN, ca_file=secured.ca_file) as client:
        kafka.ask("send", "clicks", [change(None, "0"), change(1, "x"), change(7, "2")])
        ask_worker(worker, "PUT", "/connectors/web/config", settings)
        await_failure(worker, "web", f"Set value.converter to {EXACT_CONVERTER}")
        settings["value.converter"] = EXACT_CONVERTER
        ask_worker(worker, "PUT", "/connectors/web/config", settings)
        assert ids_once_there("2") == ["0", "2"]
        assert client.scan("web.clicks").to_arrow().sort_by("id")["n"].to_pylist() == [None, 7]

        secured.create("web.bare", "id long, n long")
        kafka.ask("create", "bare", 1)
        values = [{"id": 0, "n": None}, {"id": 1, "n": 1 << 40}, {"id": 2, "N": 1}, {"id": 3, "unwanted": 1}]
        kafka.ask("send", "bare", [(0, json.dumps(value)) for value in values])
        fields = [{"field": "id", "type": "int64"}, {"field": "n", "type": "int32", "optional": True, "default": 7}]
        bare = {name: value for name, value in settings.items() if not name.startswith("transforms")} | {
            "topics": "bare",
            "tidewater.table": "web.bare",
            "value.converter.schema.content": json.dumps({"type": "struct", "fields": fields}),
        }
        ask_worker(worker, "PUT", "/connectors/bare/config", bare)
        wait_until(lambda: 3 in client.scan("web.bare").to_arrow()["id"].to_pylist(), "JSON without envelopes")
        assert client.scan("web.bare").to_arrow().sort_by("id").to_pylist() == [{"id": 0, "n": None}, {"id": 3, "n": 7}]

    ask_worker(worker, "PUT", "/connectors/hasty/config", settings | {"consumer.override.enable.auto.commit": "true"})
    await_failure(worker, "hasty", "enable.auto.commit to false")
    assert "This release of Connect hides" not in (kafka.directory / "first.log").read_text()


def test_an_upgrade_a_restore_a_gap_and_a_stray_commit_with_a_token_that_may_only_write(
    secured: SecuredCluster, kafka: Kafka
) -> None:
    def send(*ids: int) -> None:
        kafka.ask("send", "clicks", [(0, json.dumps({"id": each})) for each in ids])

    def await_ids(*ids: int) -> None:
        def stored() -> list[int]:
            return sorted(client.scan("web.clicks").to_arrow()["id"].to_pylist())

        wait_until(lambda: ids[-1] in stored(), f"record {ids[-1]}")
        assert stored() == list(ids)

    def stop() -> None:
        ask_worker(worker, "PUT", "/connectors/web/stop")
        wait_until(lambda: not ask_worker(worker, "GET", "/connectors/web/status")["tasks"], "the task to stop")

    def go_on_from(offset: int) -> None:
        stop()
        place = {"partition": {"kafka_topic": "clicks", "kafka_partition": 0}, "offset": {"kafka_offset": offset}}
        ask_worker(worker, "PATCH", "/connectors/web/offsets", {"offsets": [place]})
        ask_worker(worker, "PUT", "/connectors/web/resume")

    def progress() -> str:
        streams = client.list_streams("web.clicks")
        return "".join(str(stream.cursor) for stream in streams if stream.name.startswith("kafka-progress:"))

    kafka.install_sink_of(release(LAST))
    secured.create("web.clicks", "id long")
    kafka.ask("create", "clicks", 1)
    worker = kafka.start_worker("old", {"offset.flush.interval.ms": 500})
    settings = {
        "connector.class": "io.tidewater.kafka.TidewaterSinkConnector",
        "topics": "clicks",
        "tidewater.url": secured.env["TIDEWATER_URL"],
        "tidewater.token": WRITER,
        "tidewater.ca.file": str(secured.ca_file),
        "tidewater.kafka.bootstrap.servers": kafka.address,
        "tidewater.table": "web.${topic}",
        "consumer.override.isolation.level": "read_committed",
        "key.converter": "org.apache.kafka.connect.storage.StringConverter",
        "value.converter": "org.apache.kafka.connect.json.JsonConverter",
        "value.converter.schemas.enable": False,
    }
    with tidewater.connect(secured.env["TIDEWATER_URL"], token=TOKEN, ca_file=secured.ca_file) as client:
        send(0, 1)
        ask_worker(worker, "PUT", "/connectors/web/config", settings)
        wait_until(lambda: [each[1] for each in kafka.ask("offsets", "clicks", "connect-web")] == [2], "a commit")
        send(2)
        kafka.stop_worker("old")
        assert progress() == ""

        shutil.copy(ROOT / "connectors/kafka/target/plugin/tidewater-kafka.jar", kafka.plugins)
        send(3)
        worker = kafka.start_worker("new", {"offset.flush.interval.ms": 500})
        await_ids(0, 1, 2, 3)

        stop()
        secured.run("backup", "--to", BACKUP)
        ask_worker(worker, "PUT", "/connectors/web/resume")
        send(4)
        await_ids(0, 1, 2, 3, 4)
        stop()
        secured.run("table", "drop", "web.clicks", "--yes")
        secured.run("restore", "--from", BACKUP, "--table", "web.clicks")
        ask_worker(worker, "PUT", "/connectors/web/resume")
        await_ids(0, 1, 2, 3, 4)

        # An aborted record and its marker reach no task, yet they are no gap once they have expired.
        kafka.ask("abort", "clicks", '{"id": -1}')
        wait_until(lambda: "next=7 " in progress(), "the sink to pass the marker")
        kafka.ask("expire", "clicks", 7)
        send(7)
        await_ids(0, 1, 2, 3, 4, 7)

        ask_worker(worker, "PUT", "/connectors/web/pause")
        wait_until(
            lambda: ask_worker(worker, "GET", "/connectors/web/status")["tasks"][0]["state"] == "PAUSED", "a pause"
        )
        send(8, 9, 10)
        kafka.ask("expire", "clicks", 10)
        await_failure(worker, "web", "Kafka has deleted the offsets 8 to 9")
        go_on_from(10)
        await_ids(0, 1, 2, 3, 4, 7, 10)

        stop()
        send(11, 12)
        wait_until(lambda: kafka.ask("commit", "clicks", ["connect-web", [[0, 12, ""]]]), "the task to leave")
        ask_worker(worker, "PUT", "/connectors/web/resume")
        await_failure(worker, "web", "set neither by the sink nor through Connect")
        go_on_from(12)
        await_ids(0, 1, 2, 3, 4, 7, 10, 12)
