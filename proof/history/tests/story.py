"""A short, honest record that gives every check a case. Its events have names, so that a test can falsify one."""

from typing import Any

from history_check.record import Event, Json

TABLE = {"table": "web.clicks", "table_id": "clicks-id"}
TERMS = {
    "clock_error_seconds": 0,
    "snapshot_time_error_seconds": 0,
    "history_seconds": 3600,
    "most_wait_seconds": 10,
    "upgraded": False,
    "busy_machine": False,
}
DROPPED = {"table": "web.gone", "table_id": "gone-id"}
FIRST, SECOND, UNKNOWN, FENCED, REFUSED = [1, 2, 2, 11], [2, 3, 3, 22], [3, 1, 1, 33], [4, 1, 1, 44], [5, 1, 1, 55]
OUTPUT = {"table": "web.visits", "table_id": "visits-id"}
SMALL, STAGED, OUSTED = [6, 1, 1, 66], [7, 4, 4, 77], [8, 2, 2, 88]
HOOKS = {"table": "web.hooks", "table_id": "hooks-id"}
POSTED, OTHER_ROWS = [10, 2, 2, 100], [11, 1, 1, 110]
PRUNED = {"table": "shop.orders", "table_id": "orders-id"}
KEYED = {"table": "shop.stock", "table_id": "stock-id"}
# The field 6 is renamed, the field 7 is dropped, and then its name is used again.
FIELDS = [{"a": 6, "b": 7}, {"c": 6, "b": 7}, {"c": 6}, {"c": 6, "b": 8}]


def survey(*ids: int, fields: dict[str, int] = FIELDS[0]) -> Json:
    return {"result": "survey", "groups": [{"fields": fields, "ids": list(ids)}]}


def standing(*held: tuple[int, int, int]) -> Json:
    return {"result": "standing", "rows": [[*row, False] for row in held]}


def with_fields(*schemas: dict[str, int]) -> Json:
    nest = {"id": 5, "name": "nest", "type": {"fields": []}}
    listed = [{"fields": [nest, *({"id": field, "name": name} for name, field in each.items())]} for each in schemas]
    return {"result": "table", "definition": {"id": PRUNED["table_id"], "schemas": listed}}


def rows(*batches: list[int]) -> Json:
    return {"result": "rows", "batches": [list(batch) for batch in batches]}


def error(code: str) -> Json:
    return {"result": "error", "code": code}


def receipt(location: str, mark: int) -> Json:
    return TABLE | {"metadata_location": location, "published": [mark], "readable_until_millis": 10**6}


def version(location: str, snapshots: int) -> Json:
    history: list[Json] = [
        {"id": 101, "sequence": 1, "rows": 2, "added": "0:1-1", "totals": "0:1"},
        {"id": 102, "sequence": 2, "rows": 5, "added": "0:2-2,0:3-3", "totals": "0:3"},
        {"id": 103, "sequence": 3, "rows": 5, "added": "", "totals": "0:3"},
    ]
    for each, added_rows in zip(history, [2, 3, 5], strict=True):
        operation = "append" if each["added"] else "replace"
        each.update(parent=each["id"] - 1, made_millis=0, operation=operation, added_rows=added_rows)
    return {
        "result": "version",
        "table_id": "clicks-id",
        "metadata_location": location,
        "snapshots": history[:snapshots],
    }


def schema(*names: str) -> Json:
    return {"fields": [{"name": name} for name in names]}


def table(*schemas: Json) -> Json:
    return {"result": "table", "definition": {"id": "clicks-id", "schemas": list(schemas)}}


class Story(dict[str, Event]):
    """Each event ends before the next is sent."""

    def __init__(self) -> None:
        self._add("start", "start", {"at_millis": 0, "namespace": "web", "reader": "a test"} | TERMS)
        self._write_and_checkpoint()
        self._replace_the_writer()
        self._change_owner_and_schema()
        self._drop_a_table()
        self._run_batch_jobs()
        self._run_a_job_with_two_outputs()
        self._remove_rows()
        self._change_columns()
        self._expire_rows()
        self._post_rows()
        self._change_keys()
        self._restore()
        self._add("rule", "rule", {"rule": "gains_columns", "value": False}, {"value": False})
        self._add("recommit", "recommit", PRUNED, error("no_such_part"))
        self._add("placers", "placers", {}, {"placers": ["b"], "named": ["b"]})
        self._add("job", "job", TABLE | {"end": 4}, {"result": "appended", "resumed_at": 0})
        self._add("next job", "job", TABLE | {"end": 6}, {"result": "appended", "resumed_at": 4})
        self._add("retried", "retried", {"op": "seal"})
        self._add("task", "task", {"name": "writing", "finished": True})
        self._add("leftovers", "leftovers", {}, {"result": "keys", "keys": [], "late": {}})
        self._add("end", "end", {})

    def _write_and_checkpoint(self) -> None:
        self._add("create", "create_table", TABLE, table(schema("id")))
        self._open("open", "old", token=1, next_offset=0)
        self._append("first append", FIRST, 0, {"result": "appended", "next_offset": 2})
        self._add("first checkpoint", "checkpoint", TABLE | {"resumed": False}, self._progress("v1", 1))
        self._add("first version", "version", receipt("v1", 1), rows(FIRST))
        self._add("first look-up", "lookup", {"table": "web.clicks", "fresh": False, "whole": True}, version("v1", 1))
        self._append("second append", SECOND, 2, {"result": "appended", "next_offset": 5})
        for place, (name, batch, offset) in enumerate([("first copy", FIRST, 0), ("second copy", SECOND, 2)]):
            reply = {"result": "appended", "next_offset": offset + batch[1]}
            self._append(name, batch, offset, reply, together=1, place=place)
        self._scan("scan", FIRST, SECOND)
        self._scan("filtered scan", SECOND, first_batch=2, last_batch=2)
        self._add("count", "count", TABLE, {"result": "count", "count": 5})
        sample = {"result": "rows", "columns": ["batch", "place"], "rows": [[1, 0], [2, 2]]}
        self._add("sample", "sample", TABLE | {"columns": ["batch", "place"], "limit": 2}, sample)
        streams = {"result": "streams", "streams": [{"name": "s", "next_offset": 5}]}
        self._add("streams", "listed_stream", TABLE | {"stream": "s", "offset": 5}, streams)
        self._add("outdated open", "outdated_open", TABLE, error("stream_fenced"))
        self._add("late open", "late_open", TABLE | {"writer": "old"}, error("stream_fenced"))
        self._add("seal", "seal", TABLE | {"tablet": 0}, {"result": "sealed", "generation": 3, "origin": "1-0"} | TABLE)
        self._add(
            "second seal", "seal", TABLE | {"tablet": 0}, {"result": "sealed", "generation": 3, "origin": "1-0"} | TABLE
        )
        self._add("fresh look-up", "lookup", {"table": "web.clicks", "fresh": True, "whole": True}, version("v2", 2))
        self._add("checkpoint", "checkpoint", TABLE | {"resumed": False}, self._progress("v2", 3))
        self._add("version", "version", receipt("v2", 3), rows(FIRST, SECOND))
        picked = {"picked": 2, "picked_batches": [SECOND]}
        self._add("filtered version", "version", receipt("v2", 3), rows(FIRST, SECOND) | picked)
        self._add("pinned", "pinned", receipt("v1", 1), version("v1", 1))
        self._add("version again", "version", receipt("v2", 3), rows(FIRST, SECOND))
        self._add("since", "since", receipt("v2", 3) | {"earlier": "v1"}, rows(SECOND))
        self._scan("base scan", FIRST, SECOND, base_only=True)
        self._add("resumed", "checkpoint", TABLE | {"resumed": True}, self._progress("v2", 3))
        self._add("forged", "watch", TABLE | {"forged": True}, error("bad_ticket"))
        self._add("old look-up", "lookup", {"table": "web.clicks", "fresh": False, "whole": True}, version("v3", 3))
        for short in self["old look-up"].reply["snapshots"][:2]:
            del short["rows"], short["added"]
        self._scan("merged scan", FIRST, SECOND, base_only=True, table_id="clicks-id", merges=[[2, 3, 3]])
        self._add("merged look-up", "merged_lookup", TABLE | {"merged": 3}, version("v3", 3))
        self._add("look-up", "lookup", {"table": "web.clicks", "fresh": False, "whole": True}, version("v3", 3))

    def _replace_the_writer(self) -> None:
        self._append("bad append", REFUSED, 5, error("bad_rows"), spoiled=True)
        self._append("unknown append", UNKNOWN, 5, {"result": "no_reply"})
        self._scan("scan of the unknown", FIRST, SECOND, UNKNOWN)
        self._scan("next scan", FIRST, SECOND, UNKNOWN)
        self._open("reopen", "new", token=2, next_offset=6, cursor="cursor-3")
        self._append("fenced append", FENCED, 6, error("stream_fenced"))
        self._scan("last scan", FIRST, SECOND, UNKNOWN)

    def _change_owner_and_schema(self) -> None:
        for name, epoch, owner in [("owner", 1, "a"), ("new owner", 2, "b"), ("new owner again", 2, "b")]:
            self._ask_owner(name, "000", epoch, owner)
        self._ask_owner("child", "000a", 1, "b")
        self._ask_owner("child again", "000a", 1, "b")
        routes = [{"start": 0, "end": 7}, {"start": 7, "end": 2**32}]
        self._add("routes", "routes", {}, {"result": "routes", "routes": routes})
        old, new = schema("id"), schema("id", "url")
        self._add("alter", "alter_table", TABLE | {"from_schema_id": 0, "schema": new}, table(old, new))
        self._add("describe", "describe_table", {"table": "web.clicks"}, table(old, new))

    def _ask_owner(self, name: str, shard: str, epoch: int, owner: str) -> None:
        reply = {"result": "tablet", "shard": shard, "epoch": epoch, "owner": owner}
        self._add(name, "read_tablet", TABLE | {"tablet": 0}, reply)

    def _drop_a_table(self) -> None:
        self._add("second create", "create_table", DROPPED, {"result": "table"})
        self._add("rival create", "create_table", DROPPED | {"table_id": "rival-id"}, error("table_exists"))
        self._add("drop", "drop_table", DROPPED, {"result": "done"})
        self._add("late create", "create_table", DROPPED, error("no_such_table"))
        self._add("listing", "listing", {}, {"result": "tables", "names": ["web.clicks"]})

    def _run_a_job_with_two_outputs(self) -> None:
        self._add("feed", "job_feed", {"ids": [1, 2]}, {"result": "done"})
        self._add("fenced run", "job_run", {"run": "a"}, error("transaction_fenced"))
        self._add("killed run", "job_run", {"run": "b"}, {"result": "no_reply"})
        self._add("first output", "job_output", {"table": "j.a"}, {"result": "rows", "rows": [[1, "b"], [2, "b"]]})
        self._add("lagging output", "job_output", {"table": "j.b"}, {"result": "rows", "rows": []})
        self._add("next feed", "job_feed", {"ids": [3]}, {"result": "done"})
        self._add("next run", "job_run", {"run": "c"}, {"result": "done"})
        whole = [[1, "b"], [2, "b"], [3, "c"]]
        self._add("second output", "job_output", {"table": "j.b"}, {"result": "rows", "rows": whole})
        self._add("last feed", "job_feed", {"ids": [4]}, {"result": "done"})
        self._add("unanswered run", "job_run", {"run": "d"}, {"result": "no_reply"})
        self._add("job open", "job_open", {}, {"result": "done", "new": []})
        for name, output in [("opened output", "j.a"), ("other opened output", "j.b")]:
            self._add(name, "job_output", {"table": output}, {"result": "rows", "rows": [*whole, [4, "d"]]})

    def _run_batch_jobs(self) -> None:
        """One copy commits and is fenced. The other is killed as it commits parts, and a third finds them stored."""
        self._add("create the output", "create_table", OUTPUT, {"result": "table"})
        self._hold("first holder", 0, None)
        self._commit("small commit", SMALL, 1, "first holder", "first checkpoint", FIRST, {"result": "appended"})
        self._hold("second holder", 1, "cursor-6")
        self._commit("fenced commit", OUSTED, 2, "first holder", "checkpoint", SECOND, error("transaction_fenced"))
        self._commit("staged commit", STAGED, 2, "second holder", "checkpoint", SECOND, {"result": "no_reply"})
        self._hold("third holder", 2, "cursor-7")
        self._scan("output scan", SMALL, STAGED, table=OUTPUT["table"])
        shown: Json = version("v4", 2) | {"table_id": OUTPUT["table_id"]}
        shown["snapshots"][0].update(rows=1, added_rows=1)
        shown["snapshots"][1].update(added_rows=4, added="", totals="0:1")
        self._add("output look-up", "lookup", {"table": OUTPUT["table"], "fresh": False, "whole": True}, shown)

    def _remove_rows(self) -> None:
        """A row's tag is its id's last digit. The delete fits 11 and 21, and the replacement 12, 32 and 42."""
        self._add("create the orders", "create_table", PRUNED, {"result": "table"})
        self._put("first rows", 11, 12, 13)
        self._survey("whole receipt", survey(11, 12, 13), position="1")
        ones, twos = ({"tag": tag, "first": 0, "last": 99} for tag in (1, 2))
        self._add("dry run", "dry_run", PRUNED | {"picked": ones}, {"result": "deleted", "rows": 1})
        self._add("delete", "delete", PRUNED | {"picked": ones}, {"result": "deleted", "rows": 1})
        self._put("rows beside the delete", 21)
        self["delete"].reply["began"] = self["delete"].done
        self["delete"].done = self["rows beside the delete"].done + 0.1
        self._survey("after the delete", survey(12, 13, 21))
        self._survey("pruned receipt", survey(12, 13, 21) | self._since("whole receipt", survey(21)), position="2")
        self._put("replacement", 32, picked=twos)
        self._survey("beside the replacement", survey(13, 21, 32))
        self["replacement"].done = self["beside the replacement"].done + 0.1
        self._put("rows after the replacement", 42)
        told = self._since("pruned receipt", error("rows_replaced"))
        self._survey("replaced receipt", survey(13, 21, 32, 42) | told, position="3")
        self._add("tally", "tally", PRUNED, {"result": "count", "rows": 4})
        self._add("abandoned delete", "delete", PRUNED | {"picked": ones}, {"result": "no_reply"})
        self._survey("after the abandoned delete", survey(13, 32, 42))

    def _change_columns(self) -> None:
        for index, (name, change) in enumerate(
            [("rename", {"column": "a", "to": "c"}), ("drop a column", {"column": "b"})]
        ):
            request = PRUNED | {"from_schema_id": index, "change": change}
            self._add(name, "change_table", request, with_fields(*FIELDS[: index + 2]))
        self._put("rows under old names", 53)
        self._add("no name is used again", "describe_table", {"table": PRUNED["table"]}, with_fields(*FIELDS[:3]))
        self._add("a name is used again", "describe_table", {"table": PRUNED["table"]}, with_fields(*FIELDS))
        self._put("rows under a reused name", 63)
        self["rows under a reused name"].reply = error("schema_conflict")
        self._survey("last survey", survey(13, 32, 42, 53, fields={"c": 6}))

    def _expire_rows(self) -> None:
        """Row 74 is too old while the retention is on, and row 84 only afterwards."""
        self._put("dated rows", 74, 84)
        dated = self["dated rows"]
        dated.request["schema_id"] = 2
        for row, age in zip(dated.request["rows"], [50, 30], strict=True):
            row["at"] = dated.sent - age
        self._add("retention", "retention", PRUNED | {"keep_seconds": 32})
        self._survey("after the retention", survey(13, 32, 42, 53, 84, fields={"c": 6}))

    def _change_keys(self) -> None:
        """Write 30 sets the keys 1 and 2. Write 31 sets key 1 twice, and deletes key 2."""
        self._add("keyed", "create_table", KEYED | {"primary_key": {"columns": ["id"]}}, {"result": "table"})
        done = {"result": "done"}
        self._add("keyed write", "keyed_write", KEYED | {"rows": [[1, 0, False], [2, 0, False], [30, 0, False]]}, done)
        self._add("keyed scan", "keyed_read", KEYED, standing((1, 30, 0), (2, 30, 1), (30, 30, 2)))
        later = [[1, 0, False], [1, 0, False], [2, 0, True], [31, 0, False]]
        self._add("keyed update", "keyed_write", KEYED | {"rows": later}, done)
        self._add("get", "keyed_get", KEYED | {"key": 31}, standing((31, 31, 3)))
        now = standing((1, 31, 1), (30, 30, 2), (31, 31, 3))
        changes = {"rows": [[1, 31, 1, False], [2, 31, 2, True], [31, 31, 3, False]]}
        ways = {"key": 2, "got": [], "count": 3, "stock": now["rows"], "changes": changes, "forgets": False}
        self._add("keyed receipt", "keyed_read", KEYED, now | ways | {"earlier": self["keyed scan"].reply["rows"]})

    def _post_rows(self) -> None:
        self._add("create the hooks", "create_table", HOOKS, {"result": "table"})
        self._post("post", POSTED, {"result": "appended", "rows": 2})
        self._post("repeated post", POSTED, {"result": "appended", "rows": 2})
        self._post("unanswered rival", OTHER_ROWS, {"result": "no_reply"})
        self._post("rival post", OTHER_ROWS, error("key_reused"))
        self._scan("scan of the posts", POSTED, table=HOOKS["table"])

    def _post(self, name: str, batch: list[int], reply: Json) -> None:
        place = {"stream": f"post-{batch[0]}", "life": 0, "token": None, "offset": 0, "key": "k"}
        contents = {"batch": batch[0], "count": batch[1], "digest": batch[3], "spoiled": False}
        self._add(name, "post", HOOKS | place | contents, reply)

    def _restore(self) -> None:
        """The first position is from before the backup, and the second from after it."""
        positions = [rows(SECOND, UNKNOWN) | {"taken": 0, "earlier": [FIRST]}, error("bad_position") | {"taken": 999}]
        streams = [{"name": "s", "next_offset": 6, "cursor": "cursor-3"}]
        self._restored("restored", TABLE, FIRST, SECOND, UNKNOWN, streams=streams, positions=positions)
        self._restored("restored output", OUTPUT, SMALL, STAGED, transactions=[{"commits": 2, "cursor": "cursor-7"}])
        request = PRUNED | {"base_only": False, "read": len(self) + 1}
        self._add("restored orders", "restored", request, survey(13, 32, 42, 53, 84))

    def _restored(self, name: str, table: Json, *batches: list[int], **lists: list[Json]) -> None:
        rest = {
            "merged": rows(*batches)["batches"],
            "streams": [],
            "transactions": [],
            "positions": [],
            "repeats": ["appended"],
        }
        self._add(name, "restored", table, rows(*batches) | rest | lists)

    def _put(self, name: str, *ids: int, picked: Json | None = None) -> None:
        sent = [{"id": each, "tag": each % 10, "at": None} for each in ids]
        self._add(
            name,
            "put",
            PRUNED | {"rows": sent, "way": "call", "schema_id": 0, "picked": picked},
            {"result": "appended"},
        )

    def _survey(self, name: str, reply: Json, **receipt: str) -> None:
        self._add(name, "survey", PRUNED | {"base_only": False} | receipt, reply)

    def _since(self, earlier: str, reply: Json) -> Json:
        return {"since": reply | {"earlier_done": self[earlier].done, "include_replacements": False}}

    def _hold(self, name: str, commits: int, cursor: str | None) -> None:
        self._add(name, "open_transaction", OUTPUT, {"result": "opened", "commits": commits, "cursor": cursor})

    def _commit(
        self, name: str, batch: list[int], number: int, holder: str, checkpoint: str, new: list[int], reply: Json
    ) -> None:
        place = {"stream": "job", "life": 0, "token": None, "number": number, "offset": number - 1, "parts": 0}
        contents = {"batch": batch[0], "count": batch[1], "digest": batch[3], "cursor": f"cursor-{batch[0]}"}
        run = {"source": "clicks-id", "opened": self[holder].done, "began": self[checkpoint].sent, "inputs": [new]}
        self._add(name, "commit", OUTPUT | place | contents | run | {"spoiled": False}, reply)

    def _add(self, name: str, kind: str, request: Json, reply: Json | None = None) -> None:
        self[name] = Event(kind, len(self), len(self) + 0.5, dict(request), reply or {}, direct=True)

    def _open(self, name: str, writer: str, **stream: Any) -> None:
        request = TABLE | {"stream": "s", "life": 0, "writer": writer}
        self._add(name, "open_stream", request, {"result": "opened", "stream": stream})
        self._add(f"{name}'s session", "session", {"writer": writer, "stream": stream})

    def _append(self, name: str, batch: list[int], offset: int, reply: Json, **notes: Any) -> None:
        number, count, _, digest = batch
        place = {
            "stream": "s",
            "tablet": 0,
            "life": 0,
            "writer": "old",
            "token": 1,
            "offset": offset,
            "sequence": number,
        }
        contents = {"batch": number, "count": count, "digest": digest, "cursor": f"cursor-{number}", "spoiled": False}
        self._add(name, "append", TABLE | place | contents | notes, reply)

    def _scan(self, name: str, *batches: list[int], **options: Any) -> None:
        self._add(name, "scan", {"table": "web.clicks", "base_only": False} | options, rows(*batches))

    def _progress(self, location: str, mark: int) -> Json:
        return {"result": "progress", "receipt": receipt(location, mark)}
