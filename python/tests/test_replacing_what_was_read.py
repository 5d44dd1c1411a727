"""A replacement removes only the rows that its job has read."""

import uuid
from collections.abc import Callable
from functools import partial

import pytest

import tidewater
from tidewater import ErrorCode, TidewaterError

NODES = 1
MONDAY = "day = 'mon'"
READS: dict[str, Callable[[tidewater.Client, str], object]] = {
    "receipt": lambda tw, table: tw.checkpoint(table).scan(where=MONDAY).to_arrow(),
    "live": lambda tw, table: tw.scan(table).to_arrow(),
    "base": lambda tw, table: tw.scan(table, base_only=True).count(),
    "another engine": lambda tw, table: tw.checkpoint([table]),
}


@pytest.fixture
def table(tw: tidewater.Client) -> str:
    name = f"reread.t{uuid.uuid4().hex}"
    tw.create_table(name, {"id": "int32", "day": "string"}, tablets=2)
    send(tw, name, "mon", 1, 2, 2)
    send(tw, name, "tue", 3)
    tw.checkpoint(name)
    return name


def send(tw: tidewater.Client, table: str, day: str, *ids: int) -> None:
    with tw.stream(table, day) as stream:
        stream.append([{"id": each, "day": day} for each in ids])


def ids(tw: tidewater.Client, table: str) -> list[int]:
    return sorted(tw.scan(table).to_arrow()["id"].to_pylist())


@pytest.mark.parametrize("way", READS)
def test_a_late_row_stops_the_commit_of_a_job_that_has_read(tw: tidewater.Client, table: str, way: str) -> None:
    with tw.transaction(table, "dedupe") as out:
        READS[way](tw, table)
        out.append([{"id": 1, "day": "mon"}, {"id": 2, "day": "mon"}])
        send(tw, table, "mon", 4)
        tw.scan(table).count()
        tw.scan(table).to_arrow()
        with pytest.raises(TidewaterError) as refusal:
            out.commit(replace=MONDAY)
    assert refusal.value.code is ErrorCode.ROWS_CHANGED
    assert ids(tw, table) == [1, 2, 2, 3, 4]


def test_an_erased_row_does_not_come_back_though_a_late_one_makes_up_the_count(
    tw: tidewater.Client, table: str
) -> None:
    receipt = tw.checkpoint(table)
    tw.delete(table, "id = 1")
    send(tw, table, "mon", 4)
    with tw.transaction(table, "dedupe") as out, pytest.raises(TidewaterError, match="3 then, 3 now"):
        out.commit(replace=MONDAY, read=receipt)
    assert ids(tw, table) == [2, 2, 3, 4]


def test_other_days_and_changed_columns_are_no_conflict(tw: tidewater.Client, table: str) -> None:
    receipt = tw.checkpoint(table)
    send(tw, table, "tue", 5)
    tw.delete(table, "id = 3")
    tw.widen_column(table, "id", "long")
    tw.rename_column(table, "day", "weekday")
    with tw.transaction(table, "dedupe") as out:
        out.append([{"id": 2, "weekday": "mon"}])
        out.commit(replace="weekday = 'mon' and id > 1", read=receipt.pinned_name)
    assert ids(tw, table) == [1, 2, 5]


def test_one_read_serves_later_commits_until_the_job_says_otherwise(tw: tidewater.Client, table: str) -> None:
    with tw.transaction(table, "days") as out:
        tw.checkpoint(table).to_arrow()
        out.commit(replace=MONDAY)
        send(tw, table, "tue", 5)
        with pytest.raises(TidewaterError, match="since the job read them"):
            out.commit(replace="day = 'tue'")
    with tw.transaction(table, "days") as out:
        tw.checkpoint(table).to_arrow()
        send(tw, table, "tue", 6)
        with pytest.raises(TidewaterError, match="needs replace"):
            out.commit(read=tw.checkpoint(table))
        out.commit(replace="day = 'tue'", read=False)
    assert ids(tw, table) == []


@pytest.mark.parametrize("glance", [lambda scan: scan().count(), lambda scan: scan(limit=1).to_arrow()])
def test_a_glance_between_commits_does_not_pass_for_reading_the_next_day(
    tw: tidewater.Client, table: str, glance: Callable[[Callable[..., tidewater.Scan]], object]
) -> None:
    with tw.transaction(table, "days") as out:
        tw.scan(table).to_arrow()
        send(tw, table, "tue", 5)
        out.commit(replace=MONDAY)
        glance(partial(tw.scan, table))
        with pytest.raises(TidewaterError, match="since the job read them"):
            out.commit(replace="day = 'tue'")
    with tw.transaction(table, "days") as out:
        for each in range(3):
            glance(partial(tw.scan, table))
            out.append([{"id": each, "day": "mon"}])
            out.commit(replace=MONDAY)
    assert ids(tw, table) == [2, 3, 5]


@pytest.mark.parametrize("way", READS)
def test_a_read_between_commits_does_not_pass_for_what_the_next_day_was_made_from(
    tw: tidewater.Client, table: str, way: str
) -> None:
    with tw.transaction(table, "days") as out:
        for each in range(3):
            READS[way](tw, table)
            out.append([{"id": each, "day": "mon"}])
            out.commit(replace=MONDAY)
        send(tw, table, "tue", 5)
        tw.checkpoint(table)
        READS[way](tw, table)
        with pytest.raises(TidewaterError, match="give read="):
            out.commit(replace="day = 'tue'")
    assert ids(tw, table) == [2, 3, 5]


def test_versions_of_unknown_age_need_the_jobs_word(tw: tidewater.Client, table: str) -> None:
    old = tw.checkpoint(table).pinned_name
    send(tw, table, "mon", 4)
    with tw.transaction(table, "dedupe") as out:
        tw.scan(tw.checkpoint(table).pinned_name).count()
        tw.scan(old).to_arrow()
        with pytest.raises(TidewaterError, match="give read="):
            out.commit(replace=MONDAY)
    assert ids(tw, table) == [1, 2, 2, 3, 4]


def test_the_oldest_receipt_counts_though_a_newer_one_was_used_first(tw: tidewater.Client, table: str) -> None:
    old = tw.checkpoint(table)
    send(tw, table, "mon", 4)
    with tw.transaction(table, "dedupe") as out:
        tw.checkpoint(table)
        out.append(old.scan(where=MONDAY))
        with pytest.raises(TidewaterError, match="since the job read them"):
            out.commit(replace=MONDAY)


def test_a_node_that_cannot_check_a_replacement_is_called_old() -> None:
    reply = {"code": "bad_request", "message": 'there is no op "commit_if_unchanged"'}
    assert "Upgrade the nodes first" in TidewaterError.from_reply(reply).message
