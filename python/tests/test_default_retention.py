"""A namespace's default retention."""

from datetime import timedelta
from typing import Any

import pyarrow as pa
import pytest

import tidewater
from tidewater import Client
from tidewater._tables import Tables

NODES = 1


def test_a_table_that_changes_meanwhile_is_skipped_aloud(tw: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("usual.calm", "usual.raced"):
        tw.create_table(name, {"at": pa.date32()})
    tw.set_default_retention("usual", "at", timedelta(days=1))
    change = Tables.change_as_read

    with tidewater.connect() as owner:

        async def overtaken(tables: Tables, read: Any, *rest: Any) -> Any:
            if read["name"] == "usual.raced" and tables.router is tw._session().router:
                owner.set_retention("usual.raced", "at", timedelta(days=99))
            return await change(tables, read, *rest)

        monkeypatch.setattr(Tables, "change_as_read", overtaken)
        with pytest.warns(RuntimeWarning, match=r"skipped usual\.raced"):
            assert tw.apply_default_retention("usual") == ["usual.calm"]


def test_overwriting_waits_for_a_change_that_was_under_way(tw: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    tw.set_default_retention("meant", "at", timedelta(days=30))
    meant = tw.create_table("meant.events", {"at": pa.date32()}).retention
    definition, mistakes = Tables.definition, [timedelta(days=1)]

    with tidewater.connect() as owner:

        async def overtaken(tables: Tables, *names: Any) -> Any:
            read = await definition(tables, *names)
            if mistakes and tables.router is tw._session().router:
                owner.set_retention("meant.events", "at", mistakes.pop())
            return read

        monkeypatch.setattr(Tables, "definition", overtaken)
        assert tw.apply_default_retention("meant", overwrite=True) == ["meant.events"]
        assert owner.describe_table("meant.events").retention == meant
        assert tw.apply_default_retention("meant", overwrite=True) == []
