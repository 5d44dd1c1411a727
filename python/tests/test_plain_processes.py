"""A child of `multiprocessing` that is no pool's worker."""

import multiprocessing
from pathlib import Path
from uuid import uuid4

import pytest
from test_exits import run

from tidewater import Client


@pytest.mark.parametrize("method", multiprocessing.get_all_start_methods())
def test_its_appends_do_not_wait_and_its_exit_reports_them(tw: Client, tmp_path: Path, method: str) -> None:
    table = tw.create_table(f"exits.t{uuid4().hex}", {"id": "int64"}).name
    script = f"""
        def fenced():
            stream = tidewater.stream(TABLE, "job")
            tidewater.stream(TABLE, "job")
            stream.append([{{"id": 9}}])
            print("queued", flush=True)
        if __name__ == "__main__":
            child = multiprocessing.get_context("{method}").Process(target=fenced)
            child.start()
            child.join()
            print(child.exitcode)
        """

    done = run(script, tmp_path, table)

    assert done.stdout.split() == ["queued", "1"] and "may not be stored" in done.stderr
