"""Every release opens, whole, a cluster that an earlier one left on several buckets, or after accepting a loss."""

import json
from pathlib import Path

import pytest
import tidewater

from frail import FrailCluster
from harness import ROOT
from repairs import NO_PACKS, TABLE, Writer, notes, post
from spread_fixture import AT_HOME, AWAY, HASHED, STORE, TABLES, UNMERGED, rows_of, send_hashed, upload


@pytest.mark.parametrize("folder", sorted((ROOT / "proof/fixtures").glob("spread-*")), ids=lambda folder: folder.name)
def test_it_opens_whole(frail: FrailCluster, folder: Path):
    upload(folder, frail)
    frail.env["TIDEWATER_STORE"] = STORE
    assert list(folder.glob("added/objects/tables/*/*.parquet"))
    assert list(folder.glob("second/shards/000b/*"))
    stored = frail.json("verify")
    assert (stored["sound"], stored["strays"]) == (True, [])
    assert (stored["base_rows"], stored["unpublished_rows"]) == (2 * len(TABLES), 2 * len(TABLES))

    frail.start_nodes()

    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        for table in TABLES:
            rows = [row for stage in range(UNMERGED + 1) for row in rows_of(table, stage)]
            assert frail.scan(table).sort_by("id").to_pylist() == rows
            with client.stream(table, "job") as stream:
                assert stream.cursor == str(UNMERGED)
                stream.append(rows_of(table, UNMERGED + 1))
            receipt = frail.json("checkpoint", table)
            assert frail.read_receipt(receipt).sort_by("id").to_pylist() == rows + rows_of(table, UNMERGED + 1)


@pytest.mark.parametrize("folder", sorted((ROOT / "proof/fixtures").glob("mended-*")), ids=lambda folder: folder.name)
def test_an_accepted_loss_opens_as_it_was_left(frail: FrailCluster, folder: Path):
    upload(folder, frail)
    assert frail.keys("^given-up/")
    stored = frail.json("verify")
    assert (stored["sound"], stored["strays"]) == (True, [])

    frail.start_nodes()

    rows = ["after the loss", AWAY, AT_HOME]
    assert notes(frail) == rows
    assert "was stopped by accept-loss" in post(frail, f"{TABLE}/streams/{AWAY}/open")["message"]
    writer = Writer(frail, AT_HOME)
    assert writer.offset == 2
    writer.append("now")
    assert sorted(frail.read_receipt(frail.json("checkpoint", TABLE))["note"].to_pylist()) == [*rows, "now"]


def test_format_3_keeps_the_end_of_an_incarnation_and_each_streams_first_row(frail: FrailCluster):
    upload(ROOT / "proof/fixtures/mended-3", frail)
    assert frail.keys("/ended/") == ["mirrors/0/ended/000/0", "mirrors/0/ended/001/0"]
    frail.start_nodes()

    writer = Writer(frail, AT_HOME)
    writer.offset = 0

    assert writer.attempt("another row").get("code") == "offset_overlap"
    writer.append(AT_HOME)


def test_batches_that_format_3_stored_are_told_from_other_rows_beside_newer_ones(frail: FrailCluster):
    """Level 4 changed how rows are hashed, and a stored hash does not say at which level it was made."""
    upload(ROOT / "proof/fixtures/mended-3", frail)
    frail.start_nodes(*NO_PACKS)
    job = Writer(frail, AT_HOME)

    def send(offset: int, *texts: str) -> str | None:
        rows = "\n".join(json.dumps({"note": text}) for text in texts)
        return post(frail, f"{job.path}/append?handle={job.handle}&offset={offset}", rows.encode()).get("code")

    assert (send(1, "after the loss"), send(1, "other")) == (None, "offset_overlap")
    assert send(2, "now") is None

    assert send(1, "after the loss", "now") == "commit_forgotten"
    assert send(1, "after the loss", "other") == "offset_overlap"
    assert notes(frail) == ["after the loss", AWAY, AT_HOME, "now"]


def test_a_batch_of_format_3_is_known_though_its_first_row_hashes_alike_at_every_level(frail: FrailCluster):
    upload(ROOT / "proof/fixtures/hashed-3", frail)
    del frail.urls[1]
    frail.start_nodes(*NO_PACKS)
    job = Writer(frail)
    assert send_hashed(frail, job, 6, 8) is None

    repeated = [send_hashed(frail, job, *span) for span in ((0, 2), (2, 4), (4, 8))]
    others = [send_hashed(frail, job, *span, [*HASHED[:3], "other", "other", *HASHED[5:]]) for span in ((2, 4), (4, 8))]

    assert repeated == [None, None, "commit_forgotten"]
    assert others == ["commit_forgotten", "offset_overlap"]
    assert frail.count(TABLE) == len(HASHED)
