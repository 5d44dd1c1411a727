"""A failure that reaches many workers at once."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

from tidewater import ErrorCode, TidewaterError
from tidewater._write._workers import Namesakes, RaisedInWorkers, judge_living_errors


def test_an_error_that_is_still_on_its_way_out_of_a_worker_has_not_been_heard() -> None:
    raised, reached, go_on = RaisedInWorkers(Namesakes(opened=1), 1), Event(), Event()

    def fail() -> None:
        raised.add(error := TidewaterError(ErrorCode.STREAM_FENCED, "fenced"))
        raise error

    def fail_slowly() -> None:
        try:
            fail()
        finally:
            reached.set()
            go_on.wait()

    with ThreadPoolExecutor(2) as pool:
        pool.submit(fail_slowly)
        reached.wait()
        for _ in range(200):
            pool.submit(fail)
        pool.submit(go_on.set)

    judge_living_errors()
    assert not raised.is_heard()
