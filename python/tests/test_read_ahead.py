"""DuckDB reads ahead on a thread of Arrow's, which the end of the process waits for."""

from pathlib import Path

import pyarrow as pa
import pytest
from test_exits import run

from tidewater import Client

# The link is slow, so that a read is under way when the job ends.
JOB = """
    import asyncio, duckdb
    from tidewater._read import _scan
    read = _scan._Download._read

    async def slowly(download, most):
        await asyncio.sleep(0.05)
        return await read(download, most)

    _scan._Download._read = slowly
    receipt = tidewater.connect(files="FILES").checkpoint(TABLE)
    print(len(duckdb.from_arrow(receipt).limit(2).fetchall()), flush=True)
    """


@pytest.mark.parametrize("files", ["store", "off"])
def test_a_job_ends_though_a_query_with_a_limit_is_still_reading_ahead(tw: Client, tmp_path: Path, files: str) -> None:
    rows = pa.table({"id": range(3_000_000), "other": range(3_000_000)})
    table = tw.create_table(f"ahead.{files}", rows).name
    with tw.stream(table, "job") as stream:
        stream.append(rows)

    done = run(JOB.replace("FILES", files), tmp_path, table)

    assert (done.returncode, done.stdout, done.stderr) == (0, "2\n", "")
