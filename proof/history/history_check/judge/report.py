"""Runs every check on a record, and says what the record held."""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise

from history_check.judge import (
    checkpoints,
    columns,
    history,
    keys,
    posts,
    removals,
    repeats,
    restores,
    service,
    several_outputs,
    transactions,
    waits,
    writes,
)
from history_check.judge.cases import Cases
from history_check.judge.facts import Facts
from history_check.record import PYTHON_CLIENT, UNKNOWN_OUTCOMES, Event

EVIDENCE_SHOWN = 3

CHECKS: dict[str, list[Callable[[Facts], Cases]]] = {
    "1. An acknowledged write appears exactly once in every later read": [
        writes.acknowledged_rows_appear_once,
        writes.filters_keep_their_rows,
        writes.counts_are_exact,
        writes.limits_are_exact,
        writes.rows_keep_their_values,
        writes.batches_are_atomic,
        writes.no_invented_rows,
        writes.reads_never_go_back,
        writes.offsets_are_exact,
        writes.replies_match_their_calls,
        repeats.repeats_are_confirmed,
        writes.one_request_keeps_its_order,
        writes.streams_are_listed_exactly,
        writes.lower_epochs_are_fenced,
        writes.late_opens_are_fenced,
        writes.jobs_resume_where_they_stopped,
        posts.keys_hold_one_post,
        restores.restores_are_exact,
        restores.restores_keep_positions,
        restores.restores_keep_removals,
    ],
    "2. A checkpoint puts every earlier write in the base table": [
        checkpoints.checkpoint_covers_earlier_writes,
        checkpoints.fresh_look_ups_cover_earlier_writes,
        checkpoints.receipts_stay_readable,
        checkpoints.stock_readers_can_read,
        checkpoints.stock_filters_keep_their_rows,
        checkpoints.misleading_versions_are_withheld,
        checkpoints.versions_never_change,
        checkpoints.since_gives_exactly_the_new_rows,
        checkpoints.base_never_goes_back,
        history.look_ups_show_every_merge,
        history.base_scans_show_every_merge,
        history.history_is_kept_by_time,
    ],
    "3. Checkpoints never lose or duplicate a row": [
        checkpoints.merge_commits_at_most_once,
        checkpoints.maintenance_keeps_the_rows,
        history.history_is_whole,
        checkpoints.marks_never_go_back,
        checkpoints.no_checkpoint_state,
        checkpoints.false_tickets_fail,
    ],
    "4. A node that has lost its claim commits nothing": [service.lost_claim_commits_nothing, service.splits_stick],
    "5. Everything finishes, and nothing is silently dropped": [
        service.everything_finishes,
        waits.waits_end_with_the_fault,
        service.failures_are_explicit,
        service.one_placer_remains,
        service.routes_cover_every_position,
        service.tables_exist_until_dropped,
        service.dropped_tables_stay_dropped,
        service.one_creation_wins,
        service.listings_are_complete,
        service.schema_changes_stick,
        repeats.rules_stay_as_set,
        service.only_live_data_remains,
    ],
    "6. A transaction's rows are stored with its cursor, or not at all": [
        transactions.commits_are_atomic,
        transactions.cursors_match_commits,
        transactions.fenced_commits_store_nothing,
        transactions.last_commits_are_remembered,
        repeats.parts_are_committed_once,
        transactions.jobs_handle_each_row_once,
        several_outputs.jobs_reach_every_output_once,
        several_outputs.outputs_keep_in_step,
    ],
    "7. Rows and values leave only when asked for": [
        removals.deletes_remove_earlier_rows,
        removals.only_asked_rows_are_removed,
        removals.removed_rows_stay_removed,
        removals.kept_rows_appear_once,
        removals.removals_are_counted,
        removals.replaces_are_atomic,
        removals.since_tells_of_replacements,
        columns.values_keep_their_columns,
        columns.only_reused_names_stop_writers,
        columns.column_changes_are_exact,
    ],
    "8. A table with a primary key has one row for each key": [
        keys.keyed_reads_are_prefixes,
        keys.one_row_stands_for_each_key,
        keys.gets_see_earlier_writes,
        keys.receipts_agree_on_keys,
        keys.changes_keep_copies_exact,
    ],
}


@dataclass
class Verdict:
    promise: str
    statement: str
    cases: int
    failures: list[str]


def judge(facts: Facts) -> list[Verdict]:
    verdicts = []
    for promise, checks in CHECKS.items():
        for check in checks:
            cases = list(check(facts))
            statement = check.__name__.title().replace("_", "")
            verdicts.append(Verdict(promise, statement, len(cases), [case for case in cases if case]))
    return verdicts


def report(events: list[Event]) -> bool:
    """Prints the verdicts, and says whether all of them hold."""
    facts = Facts(events)
    verdicts = judge(facts)
    print(*_coverage(facts), sep="\n")
    for promise in CHECKS:
        print(f"\n{promise}")
        for verdict in (each for each in verdicts if each.promise == promise):
            word = f"FAILED {len(verdict.failures):,}" if verdict.failures else "ok" if verdict.cases else "not tested"
            print(f"  {verdict.statement:<34}{verdict.cases:>11,} cases  {word}")
            for failure in verdict.failures[:EVIDENCE_SHOWN]:
                print(f"      {failure}")
    passed = not any(verdict.failures for verdict in verdicts)
    print("\nPASSED" if passed else "\nFAILED")
    return passed


def _growth(facts: Facts, counter: str) -> int:
    """How far the nodes' counters were seen to rise. A restart hides a little."""
    last: dict[str, int] = {}
    growth = 0
    for event in facts.of("passes", "passes"):
        value = event.reply.get(counter, 0)
        growth += max(0, value - last.get(event.node, value))
        last[event.node] = value
    return growth


def _coverage(facts: Facts) -> list[str]:
    tables = facts.tables.values()
    appends = facts.of("append")
    stored = [event.request for event in facts.of("append", "appended")]
    acknowledged = {(each["table_id"], each["batch"]): each["count"] for each in stored}
    gathered = [each for each in stored if "together" in each]
    claims = {(event.reply["shard"], event.reply["epoch"]) for event in facts.of("read_tablet", "tablet")}
    snapshots = {snapshot["id"]: snapshot for _, _, snapshot in checkpoints.snapshots_seen(facts)}
    unknown = Counter(event.outcome for event in facts.events if event.outcome in UNKNOWN_OUTCOMES)
    faults = Counter(event.request["fault"] for event in facts.of("fault"))
    schemas = defaultdict(list)
    for event in facts.of("describe_table", "table"):
        schemas[event.reply["definition"]["id"]].append(len(event.reply["definition"]["schemas"]))
    commits = {event.request["batch"]: event.request for event in facts.of("commit", "appended")}
    placers = [event.reply["placer"] for event in facts.of("status", "status") if event.reply["placer"]]
    counts = {
        "seconds": round(facts.events[-1].done),
        "of them crowded": round(sum(event.done - event.sent for event in facts.of("crowded"))),
        "calls": sum(1 for event in facts.events if event.node),
        "batches acknowledged": len(acknowledged),
        "of them beside other calls": len({each["batch"] for each in gathered}),
        "rows": sum(acknowledged.values()),
        "appends fenced": sum(1 for event in appends if event.outcome == "stream_fenced"),
        "posts": len({event.request["batch"] for event in facts.of("post", "appended")}),
        "copies of posts": len(facts.of("post")),
        "of them refused for their keys": len(facts.of("post", "key_reused")),
        "commits": len(commits),
        "of them with parts": sum(1 for each in commits.values() if each["parts"]),
        "commits fenced": len({event.request["batch"] for event in facts.of("commit", "transaction_fenced")}),
        "jobs killed as they committed": sum(event.reply.get("message") == "killed" for event in facts.of("commit")),
        "deletes": len(facts.of("delete", "deleted")),
        "rows deleted": sum(event.reply["rows"] for event in facts.of("delete", "deleted")),
        "rows expired": _growth(facts, "expired_rows"),
        "replacements": sum(1 for event in facts.of("put", "appended") if event.request["picked"]),
        "keyed writes": len(facts.of("keyed_write", "done")),
        "keyed reads": len(facts.of("keyed_read", "standing")),
        "backups": len(facts.of("backup", "done")),
        "backups killed or put off": len(facts.of("backup")) - len(facts.of("backup", "done")),
        "restored clusters read": len({event.sent for event in facts.of("restored")}),
        "opens": len(facts.of("session")),
        "calls finished after several copies": len(facts.of("retried")),
        "checkpoints": sum(len(table.checkpoints) for table in tables),
        "scans": sum(len(table.scans) + len(table.base_scans) for table in tables),
        "counts": len(facts.of("count", "count")),
        "look-ups": sum(len(table.lookups) for table in tables),
        "versions read": sum(len(table.versions) for table in tables),
        "of them by PyIceberg": sum(1 for event in facts.of("version", "rows") if not event.node),
        "of them with every node down": sum(
            down.sent < read.sent and read.done < down.done
            for down in facts.of("all_down")
            for read in facts.of("version", "rows")
        ),
        "of them misread, and so to be withheld": sum(1 for event in facts.of("version") if event.reply.get("misread")),
        "steps by the Python client": sum(1 for event in facts.events if event.node == PYTHON_CLIENT),
        "snapshots": len(snapshots),
        "of them by maintenance": sum(1 for snapshot in snapshots.values() if snapshot["operation"] == "replace"),
        "passes in the cluster": _growth(facts, "passes"),
        "packs mirrored": _growth(facts, "packs_mirrored"),
        "logs moved": _growth(facts, "log_moves"),
        "rows read as Parquet": _growth(facts, "scan_rows_copied"),
        "rows read by signed URL": _growth(facts, "scan_rows_linked"),
        "changes of placer seen": sum(old != new for old, new in pairwise(placers)),
        "times that two were placers at once": sum(len(e.reply["placers"]) > 1 for e in facts.of("rival_placers")),
        "schema changes": sum(max(seen) - 1 for seen in schemas.values()),
        "columns brought": len(
            {(e.request["table"], name) for e in facts.of("post", "appended") for name in e.request.get("brings", [])}
        ),
        "tables dropped": len({event.request["table_id"] for event in facts.of("drop_table", "done")}),
        "uploads left that landed after their sweep": sum(len(e.reply.get("late", [])) for e in facts.of("leftovers")),
        "levels raised": len(facts.of("level_raised")),
        "broken for good": len(facts.of("broken")),
        "splits": len({event.request["shard"] for event in facts.of("split_shard", "done")}),
        "changes of owner seen": len(claims) - len({shard for shard, _ in claims}),
    }
    return [
        "Record: " + ", ".join(f"{count:,} {name}" for name, count in counts.items()),
        f"Unknown outcomes: {dict(unknown)}",
        f"Waits with no fault on (median / p99 / most): {waits.describe_waits(facts)}",
        f"Faults: {dict(faults) or 'none made by this command'}",
        f"Receipts were read with {facts.of('start')[0].request['reader']}.",
    ]
