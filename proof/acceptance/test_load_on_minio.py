"""A takeover under load, with merges and deletions going on, on a store that we did not write."""

from pathlib import Path

from harness import PATIENCE_S, ROOT, MinioCluster, wait_until


def test_every_row_survives_a_takeover_and_the_bucket_verifies(minio: MinioCluster, tmp_path: Path) -> None:
    minio.kill()
    minio.env |= {"TIDEWATER_MERGE_AGE": "2s", "TIDEWATER_PACK_INTERVAL": "1s", "TIDEWATER_SWEEP_INTERVAL": "1s"}
    minio.start()

    workload, urls = ROOT / "workloads" / "small.json", minio.env["TIDEWATER_URL"]
    bench = minio.spawn("bench", "--workload", workload, "--url", urls, "--keep", tmp_path / "run")
    wait_until(lambda: minio.metric("tidewater_merged_rows_total") > 0 or bench.poll() is not None, "the load to begin")
    minio.nodes[1].kill()
    assert bench.poll() is None
    assert bench.wait(2 * PATIENCE_S) == 0

    minio.stop_nodes()
    minio.run("verify")
