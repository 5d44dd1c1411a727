"""The tutorial prints what it says it does, and the examples and packages work outside the checkout."""

import re
import sys
import tarfile
import zipfile
from pathlib import Path

from harness import CLIENT_JAR, JDK_17, LAUNCHER, ROOT, SPARK_ENV, VERSION, DevCluster, iceberg_jars
from tutorial import follow_the_tutorial, run

DEPLOYED_JVM = True


def test_the_tutorial(dev: DevCluster, tmp_path: Path) -> None:
    follow_the_tutorial(dev, tmp_path, {})


def test_the_readme_runs_as_written_and_its_job_takes_each_row_once(dev: DevCluster, tmp_path: Path) -> None:
    readme = (ROOT / "README.md").read_text()
    [commands] = re.findall(r"```sh\n(\./tidewater table create .*?)```", readme, re.DOTALL)
    [job] = re.findall(r"```python\n(.*?)```", readme, re.DOTALL)

    assert "/cart" in run("bash", "-ec", commands, cwd=ROOT, env=dev.env)
    for _ in range(2):
        run(sys.executable, "-c", job, cwd=tmp_path, env=dev.env | {"PYTHONPATH": str(ROOT / "python/src")})

    assert dev.count("web.urls") == dev.count("web.clicks") == 4


def test_the_client_jar_writes_on_jdk_17_and_spark_reads_it(cluster: DevCluster, tmp_path: Path) -> None:
    with zipfile.ZipFile(CLIENT_JAR) as archive:
        packages = {tuple(name.split("/")[:3]) for name in archive.namelist() if name.endswith(".class")}
    ours = {("io", "tidewater", package) for package in ("api", "protocol", "parquet", "client", "shaded")}
    assert packages == ours
    cluster.run("table", "create", "web.clicks", "--columns", "id long not null, url string")
    env = cluster.env | SPARK_ENV | {"PYTHONPATH": str(ROOT / "python/src")}
    tools = Path(sys.prefix) / "bin"

    for _ in range(2):
        run(JDK_17 / "bin/java", "-cp", CLIENT_JAR, ROOT / "examples/Ingest.java", "web.clicks", cwd=tmp_path, env=env)
    submit = [tools / "spark-submit", "--master", "local[2]", "--jars", iceberg_jars()]

    assert "Spark read 100 rows" in run(
        *submit, ROOT / "examples/read_with_spark.py", "web.clicks", cwd=tmp_path, env=env
    )


SUM_OF_IDS = """
class Sum {
    public static void main(String[] tables) {
        long sum = 0;
        try (var client = io.tidewater.client.Tidewater.connect();
                var scan = client.scan(client.checkpoint(tables[0]), io.tidewater.api.scan.ScanRequest.all())) {
            for (var batch : scan) {
                sum += batch.rows().stream().mapToLong(row -> (Long) row.get("id")).sum();
            }
        }
        System.out.println(sum);
    }
}
"""


def test_the_client_jar_decodes_files_without_native_code(cluster: DevCluster, tmp_path: Path) -> None:
    ids = range(200_000)
    (tmp_path / "Sum.java").write_text(SUM_OF_IDS)
    (tmp_path / "ids.csv").write_text("".join(f"{line}\n" for line in ("id", *ids)))
    cluster.run("table", "create", "web.ids", "--columns", "id long")
    cluster.run("append", "web.ids", str(tmp_path / "ids.csv"))

    said = run(
        JDK_17 / "bin/java", "-verbose:class", "-cp", CLIENT_JAR, "Sum.java", "web.ids", cwd=tmp_path, env=cluster.env
    )

    assert str(sum(ids)) in said.splitlines()
    assert "io.tidewater.shaded.airlift.compress.zstd.ZstdDecompressor" in said


def test_every_package_has_the_version_of_the_root_pom() -> None:
    python = (ROOT / "python/pyproject.toml").read_text()
    openapi = (ROOT / "product/server/src/main/resources/io/tidewater/server/openapi.yaml").read_text()

    assert run(LAUNCHER, "--version", cwd=ROOT, env={}) == f"tidewater {VERSION}\n"
    assert f'\nversion = "{VERSION}"\n' in python
    assert f"\n  version: {VERSION}\n" in openapi
    assert CLIENT_JAR.name in (ROOT / "examples/README.md").read_text()


def test_the_tarball_runs_the_demo(tmp_path: Path) -> None:
    with tarfile.open(run(ROOT / "scripts/package", cwd=tmp_path, env={}).strip()) as archive:
        archive.extractall(tmp_path, filter="tar")
    [launcher] = tmp_path.glob("tidewater-*/tidewater")

    assert (launcher.parent / "python/pyproject.toml").exists(), "the README says to install it"
    with zipfile.ZipFile(launcher.parent / "plugins/tidewater-kafka.jar") as plugin:
        assert "io/tidewater/kafka/TidewaterSinkConnector.class" in plugin.namelist()
    with zipfile.ZipFile(launcher.parent / "plugins/tidewater-engines.jar") as plugin:
        assert "io/tidewater/spark/TidewaterFormat.class" in plugin.namelist()
    for page in [launcher.with_name("README.md"), *launcher.parent.glob("docs/*.md")]:
        for link in re.findall(r"\]\(([^)#:]+)[#)]", page.read_text()):
            assert (page.parent / link).exists(), f"{page.name} links to {link}"
    assert "Every acknowledged row was found exactly once" in run(launcher, "demo", cwd=tmp_path, env={})
