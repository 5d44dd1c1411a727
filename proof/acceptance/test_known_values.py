"""Values that are known to change on their way in."""

import pyarrow as pa
import pytest
import tidewater

from harness import Cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K11: a frame's nanoseconds are dropped without a word")
def test_nanoseconds_in_a_frame_are_stored_or_refused(cluster: Cluster):
    frame = pa.table({"at": pa.array([1_000_000_001], pa.timestamp("ns"))})
    cluster.run("table", "create", "known.nanos", "--columns", "at timestamp")

    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as client:
        try:
            with client.stream("known.nanos", "job") as stream:
                stream.append(frame)
        except tidewater.TidewaterError as refusal:
            if "nanoseconds" not in str(refusal):
                raise
            return

    assert cluster.scan("known.nanos").cast(frame.schema) == frame
