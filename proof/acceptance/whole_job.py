"""Runs the first job of docs/batch-jobs.md as it is written there, and interrupts it at a chosen line."""

import os
import random
import re
import signal
import sys
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from types import FrameType
from typing import Any

import polars as pl
import tidewater

PAGE = (Path(__file__).resolve().parents[2] / "docs/batch-jobs.md").read_text()
TEXT = re.findall(r"```python\n(.*?)```", PAGE, re.DOTALL)[0]
JOB = compile(TEXT, "the job", "exec")
FENCED = 3


def run(large: bool) -> None:
    """The transform is not repeatable: it shuffles the rows, and marks them with the run that made them."""

    def transform(clicks: pl.DataFrame) -> pl.DataFrame:
        padding = "x" * ((9 << 20) // max(1, len(clicks))) if large else ""
        marks = {"run": pl.lit(uuid.uuid4().hex), "of": pl.lit(len(clicks)), "padding": pl.lit(padding)}
        return clicks.sample(fraction=1, shuffle=True).with_columns(**marks)

    exec(JOB, {"tidewater": tidewater, "transform": transform})  # noqa: S102


def interrupted(url: str, large: bool, place: int, by: str) -> None:
    """Places are numbered as they are first reached. To a kill, the transaction's own lines count too."""
    os.environ["TIDEWATER_URL"] = url
    files = ("the job", "_transaction.py") if by == "a kill" else ("the job",)
    reached: set[tuple[str, int]] = set()

    def trace(frame: FrameType, event: str, _: Any) -> Callable[..., Any] | None:
        file = frame.f_code.co_filename
        # The commit has been sent, and its reply is awaited.
        in_flight = frame.f_code.co_name == "wait" and frame.f_back and frame.f_back.f_code.co_name == "commit"
        if not (file.endswith(files) or in_flight):
            return None
        if event == "line" and (file, frame.f_lineno) not in reached:
            reached.add((file, frame.f_lineno))
            if len(reached) == place and by == "a kill":
                time.sleep(random.random() / 20 if in_flight else 0)
                os.kill(os.getpid(), signal.SIGKILL)
            elif len(reached) == place:
                run(large)
        return trace

    sys.settrace(trace)
    try:
        run(large)
    except tidewater.TidewaterError as failure:
        if failure.code is not tidewater.ErrorCode.TRANSACTION_FENCED:
            raise
        sys.exit(FENCED)
