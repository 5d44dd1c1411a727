"""Only an upload that landed after the sweep for it may stay in the bucket."""

import pytest

from history_check.late_writes import late_writes

EPOCH = "lake/history/objects/000/3/"
PACK = f"{EPOCH}000000000009-rows.pack"
FOLDER = "lake/history/objects/tables/00ff-0/"
FIRST, FILE = f"{FOLDER}1-000-000000000001-v.metadata.json", f"{FOLDER}1-000-000000000002-d0.parquet"


@pytest.mark.parametrize(
    ("steps", "late"),
    [
        ([f"stored {PACK}"], set()),
        ([f"stored {PACK}", f"stored {PACK}"], set()),
        ([f"stored {PACK}", f"deleting {PACK}", f"stored {PACK}"], {PACK}),
        ([f"listing {EPOCH}000000000009-", f"stored {PACK}"], {PACK}),
        ([f"stored {PACK}", f"listing {EPOCH}000000000009-"], set()),
        ([f"listing {EPOCH}000000000008-", f"listing {EPOCH}", f"stored {PACK}"], set()),
        ([f"stored {FIRST}", f"listing {FOLDER}", f"stored {FILE}", f"deleting {FIRST}"], {FILE}),
        ([f"stored {FIRST}", f"stored {FILE}", f"listing {FOLDER}", f"deleting {FIRST}"], set()),
        ([f"stored {FIRST}", f"listing {FOLDER}", f"stored {FILE}"], set()),
        ([f"stored {FIRST}", f"stored {FILE}", f"deleting {FIRST}"], set()),
    ],
)
def test_a_write_is_late_only_after_its_sweep(steps: list[str], late: set[str]) -> None:
    trail = (f"1970-01-01T00:01:00.500Z DEBUG Trail - {step}\n" for step in steps)
    assert late_writes(trail, tables_dropped=True) == dict.fromkeys(late, 60.5)


def test_a_living_tables_new_files_are_not_late_once_its_older_ones_have_gone() -> None:
    steps = [f"stored {FIRST}", f"listing {FOLDER}", f"stored {FILE}", f"deleting {FIRST}"]
    trail = (f"1970-01-01T00:01:00.500Z DEBUG Trail - {step}\n" for step in steps)
    assert late_writes(trail, tables_dropped=False) == {}
