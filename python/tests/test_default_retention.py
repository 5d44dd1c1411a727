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
