"""A Spark driver for this process, with executors that are processes of their own. All are on loopback and Java 17."""

import os
import subprocess
from pathlib import Path
from unittest import mock

import pyspark
from pyspark.sql import SparkSession

from engines import ENGINES_JAR, QUICK_JVM
from harness import CLEAN_ENV, JDK_17, SPARK_ENV, free_port

JARS = f"{Path(pyspark.__file__).parent}/jars/*"

SETTINGS = {
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
    "spark.driver.host": "127.0.0.1",
    "spark.driver.extraJavaOptions": " ".join(QUICK_JVM),
    "spark.jars": str(ENGINES_JAR),
    "spark.sql.session.timeZone": "Asia/Tokyo",
}


class Spark:
    def __init__(self, directory: Path, settings: dict[str, str]):
        self.directory = directory
        self.port = free_port()
        self.settings = SETTINGS | settings
        self.executors: list[subprocess.Popen] = []

    def start(self) -> None:
        classes = self.directory / "classes"
        (classes / "META-INF/services").mkdir(parents=True)
        (classes / "META-INF/services/org.apache.spark.scheduler.ExternalClusterManager").write_text("ByHand")
        source = Path(__file__).with_name("spark") / "ByHand.java"
        subprocess.run([JDK_17 / "bin/javac", "-proc:none", "-cp", JARS, "-d", classes, source], check=True)
        own = {
            "spark.driver.extraClassPath": str(classes),
            "spark.driver.port": str(self.port),
            "spark.local.dir": str(self.directory),
            "spark.sql.warehouse.dir": str(self.directory / "warehouse"),
        }
        conf = pyspark.SparkConf().setAll(list((self.settings | own).items()))
        # spark-submit knows only its own masters, so the JVM is started before it is told of this one.
        with mock.patch.dict(os.environ, CLEAN_ENV | SPARK_ENV, clear=True):
            pyspark.SparkContext._ensure_initialized(conf=conf)
            self.session = SparkSession(pyspark.SparkContext("by-hand", "test", conf=conf))

    def add_executor(self, host: str) -> None:
        """A speculative attempt runs only on another host than the first, and loopback has two names."""
        options = self.session._jvm.org.apache.spark.launcher.JavaModuleOptions.defaultModuleOptions()  # type: ignore[union-attr]
        java = [str(JDK_17 / "bin/java"), "-Xmx1g", *QUICK_JVM, *options.split(), "-cp", JARS]
        number = str(len(self.executors))
        flags = {
            "--driver-url": f"spark://CoarseGrainedScheduler@127.0.0.1:{self.port}",
            "--executor-id": number,
            "--bind-address": "127.0.0.1",
            "--hostname": host,
            "--cores": "2",
            "--app-id": self.session.sparkContext.applicationId,
        }
        command = [*java, "org.apache.spark.executor.CoarseGrainedExecutorBackend", *sum(flags.items(), ())]
        folder = self.directory / number
        folder.mkdir()
        env = CLEAN_ENV | SPARK_ENV | {"EXECUTOR": number}
        with (self.directory / f"executor-{number}.log").open("wb") as log:
            self.executors.append(subprocess.Popen(command, cwd=folder, env=env, stdout=log, stderr=log))

    def stop(self) -> None:
        if hasattr(self, "session"):
            self.session.stop()
        for executor in self.executors:
            executor.kill()
            executor.wait()
