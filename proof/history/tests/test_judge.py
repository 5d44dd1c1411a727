"""The judge passes an honest record, and each check catches the lies that it is there for."""

from collections.abc import Callable
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import pytest
from story import (
    FENCED,
    FIRST,
    OTHER_ROWS,
    OUSTED,
    POSTED,
    REFUSED,
    SECOND,
    SMALL,
    STAGED,
    TABLE,
    UNKNOWN,
    Story,
    error,
    receipt,
    rows,
    schema,
    standing,
    survey,
    table,
    version,
)

from history_check.judge.facts import Facts
from history_check.judge.report import Verdict, judge, report
from history_check.record import Event, Json, Recorder, read_record

Lie = Callable[[Story], object]


def replies(name: str, reply: Json) -> Lie:
    return lambda story: setattr(story[name], "reply", reply)


def says(name: str, **fields: object) -> Lie:
    return lambda story: story[name].reply.update(fields)


def reopens(**fields: object) -> Lie:
    return lambda story: story["reopen"].reply["stream"].update(fields)


def snapshot(index: int, **fields: object) -> Lie:
    return lambda story: story["look-up"].reply["snapshots"][index].update(fields)


def old_snapshot(index: int, **fields: object) -> Lie:
    return lambda story: story["old look-up"].reply["snapshots"][index].update(fields)


def also_stands(*row: int) -> Lie:
    return lambda story: story["keyed receipt"].reply["rows"].append([*row, False])


def stands_first(*row: int) -> Lie:
    return lambda story: story["keyed receipt"].reply["rows"].__setitem__(0, [*row, False])


def changes(edit: Callable[[list[list[int]]], object]) -> Lie:
    return lambda story: edit(story["keyed receipt"].reply["changes"]["rows"])


def forgets(index: int) -> Lie:
    return lambda story: story["old look-up"].reply["snapshots"].pop(index)


def handles(*inputs: list[int]) -> Lie:
    return lambda story: story["staged commit"].request.update(inputs=inputs)


def staged_snapshot(**fields: object) -> Lie:
    return lambda story: story["output look-up"].reply["snapshots"][1].update(fields)


def holds(name: str, *ids: int, **fields: int) -> Lie:
    return says(name, groups=(survey(*ids, fields=fields) if fields else survey(*ids))["groups"])


def since(name: str, reply: Json) -> Lie:
    return lambda story: story[name].reply["since"].update(reply)


def restores(name: str, what: str, index: int = 0, **fields: object) -> Lie:
    return lambda story: story[name].reply[what][index].update(fields)


LIES: list[tuple[str, str, Lie]] = [
    ("AcknowledgedRowsAppearOnce", "a batch is lost", replies("scan", rows(FIRST))),
    ("AcknowledgedRowsAppearOnce", "a scan is empty", replies("scan", rows())),
    ("FiltersKeepTheirRows", "a file is skipped", replies("filtered scan", rows())),
    ("FiltersKeepTheirRows", "the filter is ignored", replies("filtered scan", rows(FIRST, SECOND))),
    ("FiltersKeepTheirRows", "no upper bound", lambda story: story["filtered scan"].request.update(last_batch=1)),
    ("JobsReachEveryOutputOnce", "an output is never finished", says("second output", rows=[[3, "c"]])),
    ("JobsReachEveryOutputOnce", "an input row is skipped", says("second output", rows=[[1, "b"], [2, "b"]])),
    ("JobsReachEveryOutputOnce", "an output is computed again", says("lagging output", rows=[[1, "c"], [2, "c"]])),
    ("JobsReachEveryOutputOnce", "a row is doubled", says("first output", rows=[[1, "b"], [2, "b"], [2, "b"]])),
    ("JobsReachEveryOutputOnce", "half a run shows", says("first output", rows=[[1, "b"]])),
    ("JobsReachEveryOutputOnce", "a fenced run is stored", replies("killed run", error("transaction_fenced"))),
    ("JobsReachEveryOutputOnce", "a job is stopped", replies("fenced run", error("output_changed"))),
    ("OutputsKeepInStep", "a job opens too soon", lambda story: story["opened output"].reply["rows"].pop()),
    ("OutputsKeepInStep", "an output goes back", lambda story: story["lagging output"].request.update(table="j.a")),
    ("OutputsKeepInStep", "an output is two behind", says("first output", rows=[[1, "b"], [2, "c"]])),
    ("CountsAreExact", "too few", says("count", count=4)),
    ("CountsAreExact", "too many", says("count", count=6)),
    ("LimitsAreExact", "ends short", says("sample", rows=[[1, 0]])),
    ("LimitsAreExact", "passes the limit", says("sample", rows=[[1, 0], [1, 1], [2, 0]])),
    ("LimitsAreExact", "repeats a row", says("sample", rows=[[1, 0], [1, 0]])),
    ("LimitsAreExact", "invents a row", says("sample", rows=[[1, 0], [1, 2]])),
    ("LimitsAreExact", "adds a column", says("sample", columns=["batch", "part", "place"])),
    ("RowsKeepTheirValues", "a value changes", replies("version", rows(FIRST, [2, 3, 3, 99]))),
    ("RowsKeepTheirValues", "a filter changes a value", replies("filtered scan", rows([2, 3, 3, 99]))),
    ("BatchesAreAtomic", "half a batch", replies("scan", rows(FIRST, [2, 2, 2, 22]))),
    ("BatchesAreAtomic", "a hole in a stream", replies("first version", rows(SECOND))),
    ("NoInventedRows", "a row is doubled", replies("scan", rows(FIRST, [2, 4, 3, 22]))),
    ("NoInventedRows", "another table's batch", replies("scan", rows(FIRST, SECOND, [99, 1, 1, 0]))),
    ("NoInventedRows", "bad rows are stored", replies("last scan", rows(FIRST, SECOND, UNKNOWN, REFUSED))),
    ("NoInventedRows", "a fenced batch is stored", replies("last scan", rows(FIRST, SECOND, UNKNOWN, FENCED))),
    ("NoInventedRows", "a batch from the future", replies("scan", rows(FIRST, SECOND, UNKNOWN))),
    ("ReadsNeverGoBack", "an unacknowledged batch comes and goes", replies("next scan", rows(FIRST, SECOND))),
    ("OffsetsAreExact", "an acknowledged batch is forgotten", reopens(next_offset=2, cursor="cursor-1")),
    ("OffsetsAreExact", "a stored batch is not counted", reopens(next_offset=5, cursor="cursor-2")),
    ("OffsetsAreExact", "the cursor is stale", reopens(cursor="cursor-2")),
    ("OffsetsAreExact", "an old token is acknowledged", replies("fenced append", {"result": "appended"})),
    ("RepliesMatchTheirCalls", "another call's reply", says("first copy", next_offset=5)),
    ("RepeatsAreConfirmed", "the last batch is forgotten", replies("second copy", error("commit_forgotten"))),
    ("RulesStayAsSet", "a late copy undoes a change", says("rule", value=True)),
    ("PartsAreCommittedOnce", "a late copy is committed", replies("recommit", {"result": "appended"})),
    ("MisleadingVersionsAreWithheld", "a receipt is misread", says("version", misread="nulls passed")),
    (
        "MisleadingVersionsAreWithheld",
        "a receipt has older files",
        lambda story: story["resumed"].reply["receipt"].update(metadata_location="v-3o-2"),
    ),
    ("OneRequestKeepsItsOrder", "a batch overtakes", replies("second copy", error("offset_gap"))),
    ("StreamsAreListedExactly", "a stream is left out", says("streams", streams=[])),
    ("StreamsAreListedExactly", "an old offset", says("streams", streams=[{"name": "s", "next_offset": 2}])),
    ("LowerEpochsAreFenced", "an earlier attempt takes over", says("outdated open", result="opened")),
    ("JobsResumeWhereTheyStopped", "the cursor goes back", says("next job", resumed_at=3)),
    (
        "RestoresAreExact",
        "a whole but old backup",
        says(
            "restored", batches=[FIRST], merged=[FIRST], streams=[{"name": "s", "next_offset": 2, "cursor": "cursor-1"}]
        ),
    ),
    ("RestoresAreExact", "an offset is ahead of the rows", restores("restored", "streams", next_offset=7)),
    ("RestoresAreExact", "a cursor is behind the rows", restores("restored", "streams", cursor="cursor-2")),
    ("RestoresAreExact", "a stream is not restored", says("restored", streams=[])),
    ("RestoresAreExact", "restored rows do not merge", says("restored", merged=[FIRST, SECOND])),
    ("RestoresAreExact", "a job's cursor is old", restores("restored output", "transactions", cursor="cursor-6")),
    ("RestoresAreExact", "a transaction is not restored", says("restored output", transactions=[])),
    ("NoInventedRows", "a restore doubles rows", says("restored", batches=[FIRST, [2, 6, 3, 44], UNKNOWN])),
    ("CommitsAreAtomic", "a restore tears a commit", says("restored output", batches=[SMALL, [7, 2, 2, 77]])),
    ("RestoresKeepPositions", "an early one is refused", restores("restored", "positions", **error("bad_position"))),
    ("RestoresKeepPositions", "an early one skips rows", restores("restored", "positions", batches=[UNKNOWN])),
    (
        "RestoresKeepPositions",
        "an undone one is taken",
        restores("restored", "positions", 1, earlier=[FIRST, SECOND, UNKNOWN, FENCED], **rows()),
    ),
    ("RestoresKeepRemovals", "a deleted row is restored", holds("restored orders", 11, 13, 32, 42, 53, 84)),
    ("RestoresKeepRemovals", "a replaced row is restored", holds("restored orders", 12, 13, 32, 42, 53, 84)),
    ("RestoresKeepRemovals", "a kept row is not restored", holds("restored orders", 32, 42, 53, 84)),
    ("RestoresKeepRemovals", "a former retention is restored", holds("restored orders", 13, 32, 42, 53)),
    ("RestoresKeepRemovals", "a kept row is restored twice", holds("restored orders", 13, 13, 32, 42, 53, 84)),
    ("RestoresAreExact", "a key's digest is not restored", says("restored", repeats=["key_reused"])),
    ("AcknowledgedRowsAppearOnce", "a post is lost", replies("scan of the posts", rows())),
    ("NoInventedRows", "a repeated post is stored again", replies("scan of the posts", rows([10, 4, 2, 200]))),
    ("KeysHoldOnePost", "other rows pass for a repeat", replies("rival post", {"result": "appended", "rows": 1})),
    ("KeysHoldOnePost", "both rivals are stored", replies("scan of the posts", rows(POSTED, OTHER_ROWS))),
    ("KeysHoldOnePost", "a true repeat is refused", replies("repeated post", error("key_reused"))),
    ("KeysHoldOnePost", "a repeat gets another answer", says("repeated post", rows=0)),
    ("CheckpointCoversEarlierWrites", "an old receipt", says("checkpoint", receipt=receipt("v1", 3))),
    ("CheckpointCoversEarlierWrites", "the base falls short later", replies("base scan", rows(FIRST))),
    ("FreshLookUpsCoverEarlierWrites", "a stale version", replies("fresh look-up", version("v1", 1))),
    ("ReceiptsStayReadable", "a file goes early", replies("version again", {"result": "missing_file"})),
    ("StockReadersCanRead", "a file is damaged", replies("version again", {"result": "unreadable"})),
    ("StockFiltersKeepTheirRows", "a file's bounds are wrong", says("filtered version", picked_batches=[])),
    ("VersionsNeverChange", "a pinned name moves", replies("pinned", version("v3", 3))),
    ("VersionsNeverChange", "two reads differ", replies("version again", rows(FIRST))),
    ("SinceGivesExactlyTheNewRows", "an old batch comes again", replies("since", rows(FIRST, SECOND))),
    ("SinceGivesExactlyTheNewRows", "a new batch is skipped", replies("since", rows())),
    ("BaseNeverGoesBack", "the catalog is behind", replies("look-up", version("v1", 1))),
    ("MergeCommitsAtMostOnce", "a generation is added again", snapshot(2, added="0:3-3")),
    ("MergeCommitsAtMostOnce", "one snapshot adds it twice", snapshot(1, added="0:2-3,0:3-3")),
    ("MergeCommitsAtMostOnce", "a generation is skipped", snapshot(2, added="0:5-5", totals="0:5")),
    ("MaintenanceKeepsTheRows", "compaction doubles rows", snapshot(2, rows=7)),
    ("HistoryIsWhole", "a snapshot is left out", forgets(1)),
    ("HistoryIsWhole", "an old snapshot doubles rows", old_snapshot(1, added_rows=6)),
    ("HistoryIsWhole", "an old snapshot's generations change", old_snapshot(0, totals="0:2")),
    ("HistoryIsWhole", "an old append is called maintenance", old_snapshot(1, operation="replace")),
    ("HistoryIsWhole", "another parent", old_snapshot(1, parent=7)),
    ("HistoryIsKeptByTime", "a snapshot expires early", forgets(0)),
    ("HistoryIsKeptByTime", "a whole history is refused to streams", old_snapshot(0, operation="overwrite")),
    ("LookUpsShowEveryMerge", "a version is put off", replies("merged look-up", version("v1", 1))),
    ("BaseScansShowEveryMerge", "a scan has no version made", replies("merged scan", rows(FIRST))),
    ("LateOpensAreFenced", "a former writer returns", says("late open", result="opened")),
    ("MarksNeverGoBack", "a seal goes back", says("second seal", generation=2)),
    ("MarksNeverGoBack", "a receipt goes back", says("resumed", receipt=receipt("v2", 2))),
    (
        "NoCheckpointState",
        "a seal gives no origin",
        replies("second seal", {"result": "sealed", "generation": 3} | TABLE),
    ),
    (
        "NoCheckpointState",
        "an origin is lost with no upgrade",
        replies("resumed", error("bad_ticket") | {"message": "the ticket lacks the origin"}),
    ),
    ("NoCheckpointState", "a saved ticket is forgotten", replies("resumed", error("bad_ticket"))),
    ("FalseTicketsFail", "a forged ticket is taken", replies("forged", {"result": "progress"})),
    ("LostClaimCommitsNothing", "the old owner answers", says("new owner again", epoch=1, owner="a")),
    ("LostClaimCommitsNothing", "an epoch has two owners", says("new owner again", owner="a")),
    ("LostClaimCommitsNothing", "the history forks", snapshot(1, id=999)),
    ("SplitsStick", "the parent answers", says("child again", shard="000", epoch=2)),
    ("RoutesCoverEveryPosition", "a half is left out", says("routes", routes=[{"start": 0, "end": 7}])),
    ("EverythingFinishes", "a writer hangs", lambda story: story["task"].request.update(finished=False)),
    ("EverythingFinishes", "the record is cut short", lambda story: story.pop("end")),
    ("WaitsEndWithTheFault", "a call lingers", lambda story: setattr(story["retried"], "sent", 0)),
    ("FailuresAreExplicit", "a reply makes no sense", replies("describe", {"result": "malformed"})),
    ("FailuresAreExplicit", "the catalog breaks", replies("look-up", error("internal"))),
    ("FailuresAreExplicit", "good rows are refused", replies("fenced append", error("bad_rows"))),
    ("FailuresAreExplicit", "a trigger is refused for load", replies("second seal", error("busy"))),
    ("TablesExistUntilDropped", "a moving table is not found", replies("look-up", error("no_such_table"))),
    ("DroppedTablesStayDropped", "a late copy revives a table", replies("late create", {"result": "table"})),
    ("OneCreationWins", "a rival wins too", replies("rival create", {"result": "table"})),
    ("ListingsAreComplete", "a table is left out", says("listing", names=[])),
    ("ListingsAreComplete", "a dropped table is listed", says("listing", names=["web.clicks", "web.gone"])),
    ("SchemaChangesStick", "a column vanishes", replies("describe", table(schema("id")))),
    ("SchemaChangesStick", "a schema is replaced", replies("describe", table(schema("id"), schema("id", "at")))),
    ("SchemaChangesStick", "a change is not made", replies("alter", table(schema("id")))),
    (
        "SchemaChangesStick",
        "a rival's change is made",
        lambda story: story["alter"].request.update(schema=schema("at")),
    ),
    ("OnlyLiveDataRemains", "an orphan stays", says("leftovers", keys=["objects/000/1/1-rows.pack"])),
    ("OnlyLiveDataRemains", "a sweep comes too early", says("leftovers", late={"objects/000/1/1-rows.pack": 30})),
    ("OnePlacerRemains", "a deposed placer carries on", says("placers", placers=["a", "b"])),
    ("OnePlacerRemains", "nobody takes a frozen one's place", says("placers", placers=[], named=["a"])),
    ("OnePlacerRemains", "a node follows the old one", says("placers", named=["a", "b"])),
    ("CommitsAreAtomic", "one part of a commit", replies("output scan", rows(SMALL, [7, 2, 2, 77]))),
    ("CommitsAreAtomic", "a staged commit overtakes a small one", replies("output scan", rows(STAGED))),
    ("CursorsMatchCommits", "a commit is forgotten", says("second holder", commits=0, cursor=None)),
    ("CursorsMatchCommits", "rows without their cursor", says("third holder", cursor="cursor-6")),
    ("CursorsMatchCommits", "a cursor without its rows", replies("output scan", rows(SMALL))),
    ("CursorsMatchCommits", "a fenced copy's cursor", says("third holder", cursor="cursor-8")),
    ("CursorsMatchCommits", "two commits of one number", replies("output scan", rows(SMALL, STAGED, OUSTED))),
    ("FencedCommitsStoreNothing", "a former holder commits", replies("fenced commit", {"result": "appended"})),
    ("FencedCommitsStoreNothing", "a stored commit is refused", replies("staged commit", error("transaction_fenced"))),
    ("FencedCommitsStoreNothing", "a dead job's commit lands late", says("third holder", commits=1, cursor="cursor-6")),
    ("LastCommitsAreRemembered", "the newest is forgotten", replies("staged commit", error("commit_forgotten"))),
    ("JobsHandleEachRowOnce", "input is handled twice", handles(FIRST, SECOND)),
    ("JobsHandleEachRowOnce", "input is skipped", handles()),
    ("JobsHandleEachRowOnce", "half of an input batch", handles([2, 2, 2, 22])),
    ("HistoryIsWhole", "a snapshot adds a part of a commit", staged_snapshot(rows=4, added_rows=3)),
    ("MaintenanceKeepsTheRows", "rows of no generation and no commit", staged_snapshot(rows=4, added_rows=3)),
    ("ReceiptsStayReadable", "the new rows go early", replies("since", error("no_such_table"))),
    ("FailuresAreExplicit", "a good position is refused", replies("since", error("bad_position"))),
    ("FailuresAreExplicit", "a staged part is lost", replies("fenced commit", error("no_such_part"))),
    ("DeletesRemoveEarlierRows", "a delete misses a row", holds("after the delete", 11, 12, 13, 21)),
    ("DeletesRemoveEarlierRows", "a replaced row is in a receipt", holds("replaced receipt", 12, 13, 21, 32, 42)),
    ("OnlyAskedRowsAreRemoved", "a delete takes a later row", holds("after the delete", 12, 13)),
    ("OnlyAskedRowsAreRemoved", "a delete takes its whole file", holds("after the delete", 21)),
    ("OnlyAskedRowsAreRemoved", "an earlier receipt loses a row", holds("whole receipt", 12, 13)),
    ("OnlyAskedRowsAreRemoved", "a repeated replacement takes more", holds("after the abandoned delete", 13, 32)),
    ("OnlyAskedRowsAreRemoved", "a former retention acts", holds("after the retention", 13, 32, 42, 53, c=6)),
    ("OnlyAskedRowsAreRemoved", "a row without a time expires", holds("after the retention", 32, 42, 53, 84, c=6)),
    (
        "OnlyAskedRowsAreRemoved",
        "a row expires early",
        lambda story: story["retention"].request.update(keep_seconds=60),
    ),
    ("RemovedRowsStayRemoved", "a row comes back", holds("last survey", 13, 21, 32, 42, 53, c=6)),
    ("KeptRowsAppearOnce", "a split doubles a row", holds("after the delete", 12, 12, 13, 21)),
    ("KeptRowsAppearOnce", "a fenced replacement is stored", replies("replacement", error("transaction_fenced"))),
    ("RemovalsAreCounted", "a delete counts a round twice", says("delete", rows=2)),
    ("RemovalsAreCounted", "a delete forgets a round", says("delete", rows=0)),
    ("RemovalsAreCounted", "a dry run finds nothing", says("dry run", rows=0)),
    ("RemovalsAreCounted", "a count keeps removed rows", says("tally", rows=5)),
    ("ReplacesAreAtomic", "both are seen", holds("beside the replacement", 12, 13, 21, 32)),
    ("ReplacesAreAtomic", "neither is seen", holds("beside the replacement", 13, 21)),
    ("SinceTellsOfReplacements", "a follower is not told", since("replaced receipt", survey(32, 42))),
    ("SinceTellsOfReplacements", "a delete raises", since("pruned receipt", error("rows_replaced"))),
    ("SinceTellsOfReplacements", "leave is ignored", since("replaced receipt", {"include_replacements": True})),
    ("SinceTellsOfReplacements", "a split makes old rows new", since("pruned receipt", survey(12, 13, 21))),
    ("ValuesKeepTheirColumns", "a dropped value returns", holds("last survey", 13, 32, 42, 53, c=6, b=7)),
    ("ValuesKeepTheirColumns", "a rename is undone", holds("last survey", 13, 32, 42, 53, a=6)),
    ("ValuesKeepTheirColumns", "a value is another row's", holds("last survey", 13, 32, 42, 53, c=0)),
    ("OnlyReusedNamesStopWriters", "a drop stops one", replies("rows under old names", error("schema_conflict"))),
    ("OnlyReusedNamesStopWriters", "one carries on", replies("rows under a reused name", {"result": "appended"})),
    ("ColumnChangesAreExact", "another is renamed", lambda story: story["rename"].request["change"].update(column="b")),
    ("FailuresAreExplicit", "a delete meets damage", replies("abandoned delete", error("corrupt"))),
    ("KeyedReadsArePrefixes", "a keyed write is lost", replies("keyed scan", standing())),
    ("KeyedReadsArePrefixes", "a write overtakes", says("keyed receipt", **standing((1, 31, 1), (31, 31, 3)))),
    ("OneRowStandsForEachKey", "a key is lost", replies("keyed scan", standing((1, 30, 0), (30, 30, 2)))),
    ("OneRowStandsForEachKey", "a key comes twice", also_stands(1, 31, 1)),
    ("OneRowStandsForEachKey", "a deleted key is back", also_stands(2, 30, 1)),
    ("OneRowStandsForEachKey", "an older write wins", stands_first(1, 30, 0)),
    ("OneRowStandsForEachKey", "an earlier row of a batch wins", stands_first(1, 31, 0)),
    ("GetsSeeEarlierWrites", "get reads only the base table", replies("get", standing())),
    ("GetsSeeEarlierWrites", "get gives another key", replies("get", standing((30, 30, 2)))),
    ("ReceiptsAgreeOnKeys", "a count has a hidden row", says("keyed receipt", count=4)),
    ("ReceiptsAgreeOnKeys", "get finds a deleted key", says("keyed receipt", got=[[2, 30, 1, False]])),
    ("ReceiptsAgreeOnKeys", "a stock reader differs", says("keyed receipt", stock=[])),
    ("ChangesKeepCopiesExact", "a delete is left out", changes(lambda rows: rows.pop(1))),
    ("ChangesKeepCopiesExact", "an unchanged key is given", changes(lambda rows: rows.append([30, 30, 2, False]))),
    ("ChangesKeepCopiesExact", "a good position is refused", says("keyed receipt", changes=error("bad_position"))),
]


def verdicts(story: Story) -> list[Verdict]:
    return judge(Facts(list(story.values())))


def failed(story: Story) -> list[str]:
    return [verdict.statement for verdict in verdicts(story) if verdict.failures]


def test_an_honest_record_passes_and_gives_every_check_a_case() -> None:
    assert failed(Story()) == []
    assert [verdict.statement for verdict in verdicts(Story()) if not verdict.cases] == []


@pytest.mark.parametrize(("statement", "lie"), [pytest.param(each, lie, id=name) for each, name, lie in LIES])
def test_a_lie_is_caught(statement: str, lie: Lie) -> None:
    story = Story()
    lie(story)
    assert statement in failed(story)


def test_every_check_has_a_lie_to_catch() -> None:
    assert {statement for statement, _, _ in LIES} == {verdict.statement for verdict in verdicts(Story())}


def test_a_scan_may_miss_a_write_that_it_overlaps() -> None:
    story = Story()
    story["scan"].reply = rows(FIRST)
    story["scan"].sent = story["second append"].done - 0.1
    assert failed(story) == []


@pytest.mark.parametrize(
    ("outcome", "failures"), [("no_reply", []), ("appended", ["OffsetsAreExact", "RestoresAreExact"])]
)
def test_an_overtaken_empty_batch_may_be_lost_only_if_unacknowledged(outcome: str, failures: list[str]) -> None:
    story = Story()
    overtaking = story["unknown append"]
    overtaking.request["cursor"] = None
    empty = overtaking.request | {"batch": 9, "count": 0, "sequence": 2, "cursor": "cursor-9"}
    story["empty append"] = replace(overtaking, request=empty, reply={"result": outcome, "next_offset": 5})
    reopens(cursor="cursor-2")(story)
    restores("restored", "streams", cursor="cursor-2")(story)
    assert failed(story) == failures


@pytest.mark.parametrize(("began", "ended", "passes"), [(20, 29, True), (10, 20, False), (31, 40, False)])
def test_only_a_fault_excuses_an_upload_that_lands_after_its_sweep(began: int, ended: int, passes: bool) -> None:
    story = Story()
    story["leftovers"].reply["late"] = {"objects/000/1/1-rows.pack": 30}
    story["fault"] = Event("fault", began, ended, {"fault": "slow bucket"})
    assert (failed(story) == []) == passes


@pytest.mark.parametrize(
    ("fault", "origin", "passes"), [("upgrade", None, True), ("upgrade", "1-0", False), ("roll", None, False)]
)
def test_only_a_ticket_from_before_origins_may_be_refused(fault: str, origin: str | None, passes: bool) -> None:
    story = Story()
    resumed = story["resumed"]
    resumed.request["origin"] = origin
    resumed.reply = error("bad_ticket") | {"message": "the ticket lacks the origin"}
    story["fault"] = Event("fault", resumed.sent, resumed.done, {"fault": fault})
    assert ("NoCheckpointState" not in failed(story)) == passes


@pytest.mark.parametrize(("objects", "passes"), [(3, True), (50, False)])
def test_a_busy_machine_excuses_only_a_few_late_uploads(objects: int, passes: bool) -> None:
    story = Story()
    story["start"].request["busy_machine"] = True
    story["leftovers"].reply["late"] = {f"objects/000/1/{index}-rows.pack": 30 for index in range(objects)}
    assert (failed(story) == []) == passes


@pytest.mark.parametrize(("epoch", "passes"), [(0, True), (1, False)])
def test_only_another_owner_may_have_forgotten_an_earlier_batch(epoch: int, passes: bool) -> None:
    story = Story()
    story["first copy"].reply = error("commit_forgotten")
    story["first owner"] = replace(story["owner"], sent=1.6, done=1.7, reply=story["owner"].reply | {"epoch": epoch})
    assert (failed(story) == []) == passes


@pytest.mark.parametrize(("rivals_revision", "passes"), [(5, False), (6, True)])
def test_only_a_later_change_excuses_a_forgotten_change_of_a_rule(rivals_revision: int, passes: bool) -> None:
    story, request = Story(), {"namespace": "web", "from_revision": 5, "retention": None}
    story["change"] = Event("set_default_retention", 5, 9, request, error("commit_forgotten"))
    made = {"result": "namespace", "rules": {"revision": rivals_revision}}
    story["rival"] = Event("set_default_retention", 1, 2, request | {"retention": {"column": "at"}}, made)
    assert (failed(story) == []) == passes


@pytest.mark.parametrize("stock", [True, False])
def test_the_catalog_may_give_a_misleading_version_only_to_icebergs_java_library(stock: bool) -> None:
    story = Story()
    story["first checkpoint"].reply["receipt"]["withheld"] = True
    story["first version"].reply["misread"] = "nulls passed"
    story["first look-up"].request["stock"] = stock
    assert bool(failed(story)) == stock


def test_an_expired_receipt_may_be_unreadable() -> None:
    story = Story()
    story["version again"].reply = {"result": "missing_file"}
    story["version again"].request["readable_until_millis"] = story["version again"].sent * 1000
    assert failed(story) == []


@pytest.mark.parametrize(("began", "ended", "passes"), [(5, 25, True), (5, 15, False), (15, 40, False)])
def test_only_a_fault_excuses_a_wait(began: int, ended: int, passes: bool) -> None:
    story = Story()
    story["retried"] = replace(story["retried"], sent=0, done=30)
    story["fault"] = Event("fault", began, ended, {"fault": "freeze"})
    assert (failed(story) == []) == passes


@pytest.mark.parametrize(("crowded_seconds", "passes"), [(25, True), (5, False)])
def test_a_crowded_machine_excuses_only_its_own_part_of_a_wait(crowded_seconds: int, passes: bool) -> None:
    story = Story()
    story["retried"] = replace(story["retried"], sent=0, done=30)
    story["crowded"] = Event("crowded", 5, 5 + crowded_seconds, {})
    assert (failed(story) == []) == passes


@pytest.mark.parametrize(("rival_sent", "passes"), [(1, False), (6, True), (10, False)])
def test_an_open_by_route_is_fenced_only_by_a_rival_that_it_overlaps(rival_sent: int, passes: bool) -> None:
    story, stream = Story(), {"table": "web.clicks", "stream": "s"}
    story["slow open"] = Event("route_open", 5, 9, stream, error("stream_fenced"))
    story["rival"] = Event("route_open", rival_sent, rival_sent + 1, stream, {"result": "opened"})
    assert (failed(story) == []) == passes


@pytest.mark.parametrize(("rolled_after", "passes"), [(5, True), (-1, False)])
def test_only_before_the_last_roll_may_a_look_up_miss_a_merge(rolled_after: int, passes: bool) -> None:
    story = Story()
    story["merged look-up"].reply = version("v1", 1)
    story["fault"] = Event("fault", 0, story["merged look-up"].sent + rolled_after, {"fault": "roll"})
    assert ("LookUpsShowEveryMerge" not in failed(story)) == passes


@pytest.mark.parametrize(("fault", "passes"), [("freeze", False), ("clock ahead", True)])
def test_only_a_wrong_clock_excuses_a_snapshot_that_goes_a_little_early(fault: str, passes: bool) -> None:
    story = Story()
    del story["old look-up"].reply["snapshots"][0]
    old_snapshot(0, operation="overwrite")(story)
    story["start"].request["history_seconds"] = story["old look-up"].done + 2
    story["fault"] = Event("fault", 0, 0.1, {"fault": fault})
    assert ("HistoryIsKeptByTime" not in failed(story)) == passes


def test_a_saved_record_gets_its_verdict(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    with closing(Recorder(tmp_path / "record.gz")) as recorder:
        recorder.note("start", **Story()["start"].request)
    assert not report(read_record(tmp_path / "record.gz"))
    assert "the run did not reach its end" in capsys.readouterr().out


def test_a_request_that_is_still_open_at_the_end_is_recorded_as_unknown(tmp_path: Path) -> None:
    with closing(Recorder(tmp_path / "record.gz")) as recorder:
        silent = recorder.begin("append", {"batch": 1}, "a")
        recorder.finish(recorder.begin("append", {"batch": 2}, "b"), {"result": "appended"})
    recorder.finish(silent, {"result": "appended"})
    outcomes = [(event.request["batch"], event.outcome) for event in read_record(tmp_path / "record.gz")]
    assert outcomes == [(2, "appended"), (1, "no_reply")]


@pytest.mark.parametrize(("creation", "passes"), [({"result": "table"}, True), (error("table_exists"), False)])
def test_an_empty_scan_is_excused_only_by_a_namesake_made_while_it_ran(creation: Json, passes: bool) -> None:
    story = Story()
    end = story["end"].done
    story["slow scan"] = replace(story["scan"], sent=end + 1, done=end + 9, reply=rows())
    story["drop clicks"] = replace(story["drop"], sent=end + 2, done=end + 6, request=story["create"].request)
    namesake = story["create"].request | {"table_id": "next-id"}
    story["early try"] = replace(story["create"], sent=0, done=0.1, request=namesake, reply=error("table_exists"))
    story["namesake"] = replace(story["create"], sent=end + 3, done=end + 5, request=namesake, reply=creation)
    assert ("AcknowledgedRowsAppearOnce" not in failed(story)) == passes
