"""Scans, listings, look-ups in the catalog, and metrics."""

import json
import random
from decimal import Decimal
from urllib.parse import urlencode

from history_check.load.client import Client
from history_check.load.rows import summarize
from history_check.load.tables import Table
from history_check.load.wire import Wire
from history_check.record import Json, outcome

PAGE = 7
# An older build lacks some.
COUNTERS = ("passes", "packs_mirrored", "log_moves", "scan_rows_copied", "scan_rows_linked", "expired_rows")


def scan(client: Client, table: str, base_only: bool) -> Json:
    body = {"base_only": base_only}
    return client.fetch("scan", {"table": table} | body, f"/v1/tables/{table}/scan", body, scanned)


def scan_between(client: Client, table: str, first_batch: int, last_batch: int) -> Json:
    """A filter that lets the node skip files by their bounds."""
    request = {"table": table, "base_only": False, "first_batch": first_batch, "last_batch": last_batch}
    body = {"where": f"batch between {first_batch} and {last_batch}"}
    return client.fetch("scan", request, f"/v1/tables/{table}/scan", body, scanned)


def sample(client: Client, table: Table, limit: int) -> Json:
    body = {"columns": ["batch", "place"], "limit": limit}
    return client.fetch("sample", table.request("sample", **body), f"/v1/tables/{table.name}/scan", body, _sampled)


def count(client: Client, table: Table) -> Json:
    """Cheap enough to run all the time, and so to meet the rare instants at which rows move."""
    body: Json = {"count": True}
    if random.random() < 0.1:
        body["where"] = "part = 0 or part > 0"  # true of every row, but a file's bounds may not show it
    return client.fetch("count", table.request("count", **body), f"/v1/tables/{table.name}/scan", body, _counted)


def scan_pinned(client: Client, receipt: Json) -> Json:
    return client.fetch("version", receipt, f"/v1/tables/{pinned_name(receipt)}/scan", {"format": "jsonl"}, scanned)


def scan_since(client: Client, receipt: Json, earlier: Json) -> Json:
    request = receipt | {"earlier": earlier["metadata_location"]}
    body = {"since": earlier["position"]}
    return client.fetch("since", request, f"/v1/tables/{pinned_name(receipt)}/scan", body, scanned)


def list_tables(client: Client, namespace: str) -> Json:
    """Whole from the catalog, or in pages from the catalog or the table route. Each page may come from another node."""
    catalog = f"/iceberg/v1/namespaces/{namespace}/tables"
    path, query, key = random.choice(
        [
            (catalog, {}, "pageToken"),
            (catalog, {"pageSize": str(PAGE), "pageToken": ""}, "pageToken"),
            ("/v1/tables", {"namespace": namespace, "limit": str(PAGE)}, "after"),
        ]
    )
    sent, names = client.recorder.now(), []
    while outcome(reply := client.fetch("page", query, f"{path}?{urlencode(query)}", None, _listed)) == "tables":
        names += reply["names"]
        if not reply["next"]:
            client.recorder.add("listing", sent, {}, {"result": "tables", "names": names})
            break
        query = query | {key: reply["next"]}
    return reply


def look_up(client: Client, table: str, fresh: bool) -> Json:
    whole = random.random() < 0.8
    path = _catalog_path(table, fresh) + ("" if whole else "?snapshots=refs")
    return _load(client, "lookup", {"table": table, "fresh": fresh, "whole": whole}, path)


def read_after_a_merge(client: Client, table: Table) -> None:
    """Only if the table's one tablet has a merge that is in no version yet. Each kind of read must have it made."""
    if not (merges := client.call(table.request("read_tablet", tablet=0)).get("merges")):
        return
    if random.random() < 0.5:
        sizes = [[merge["from"], merge["to"], sum(file["rows"] for file in merge["files"])] for merge in merges]
        body = {"base_only": True}
        client.fetch(
            "scan", table.request("scan", merges=sizes, **body), f"/v1/tables/{table.name}/scan", body, scanned
        )
    request = table.request("lookup", merged=merges[-1]["to"])
    _load(client, "merged_lookup", request, _catalog_path(table.name, fresh=False))


def look_up_pinned(client: Client, receipt: Json) -> Json:
    return _load(client, "pinned", receipt, _catalog_path(pinned_name(receipt), fresh=False))


def _load(client: Client, kind: str, request: Json, path: str) -> Json:
    """As Iceberg's Java library, or as a stock reader from which some versions are withheld."""
    stock = random.random() < 0.4
    reader = {"X-Client-Version": "PyIceberg 0.10" if stock else "Apache Iceberg 1"}
    return client.fetch(kind, request | {"stock": stock}, path, None, _loaded, reader)


def count_passes(client: Client) -> Json:
    """Shows what the load and the faults made the nodes do. No check depends on it."""
    return client.fetch("passes", {}, "/metrics", None, _passes)


def find_placer(client: Client) -> str | None:
    return client.fetch("status", {}, "/v1/status", None, _status).get("placer")


def logs_moved(wire: Wire, node: str) -> int:
    return int(wire.send(node, "/metrics", None, _passes).get("log_moves", 0))


def is_placer(wire: Wire, node: str) -> bool:
    return bool(wire.send(node, "/metrics", None, _passes).get("placer"))


def poll_placers(wire: Wire, nodes: list[str]) -> Json:
    """Which of these nodes act as the placer, and whom they name."""
    named = {wire.send(node, "/v1/status", None, _status).get("placer") or "nobody" for node in nodes}
    return {"placers": [node for node in nodes if is_placer(wire, node)], "named": sorted(named)}


def pinned_name(receipt: Json) -> str:
    version = receipt["metadata_location"].rpartition("objects/")[2].removesuffix(".metadata.json")
    return f"{receipt['table']}@{version.replace('/', '~')}"


def _status(content: bytes) -> Json:
    status = json.loads(content)
    return {"result": "status", "placer": status.get("placer"), "aside": status.get("aside", [])}


def _counted(content: bytes) -> Json:
    return {"result": "count", "count": json.loads(content)["count"]}


def _passes(content: bytes) -> Json:
    metrics = dict(line.rpartition(" ")[::2] for line in content.decode().splitlines())
    counts = {name: int(float(metrics.get(f"tidewater_{name}_total", 0))) for name in COUNTERS}
    return {"result": "passes", "placer": float(metrics.get("tidewater_placer", 0)) > 0, **counts}


def _listed(content: bytes) -> Json:
    page = json.loads(content)
    if "tables" in page:
        return {"result": "tables", "names": page["tables"], "next": page.get("next")}
    names = [".".join([*each["namespace"], each["name"]]) for each in page["identifiers"]]
    return {"result": "tables", "names": names, "next": page.get("next-page-token")}


def scanned(content: bytes) -> Json:
    rows = json.loads(b"[" + b",".join(content.splitlines()) + b"]", parse_float=Decimal)
    return {"result": "rows", "batches": summarize(rows)}


def _sampled(content: bytes) -> Json:
    rows = [json.loads(line) for line in content.splitlines()]
    columns = sorted({name for row in rows for name in row})
    return {"result": "rows", "columns": columns, "rows": [[row["batch"], row["place"]] for row in rows]}


def _catalog_path(table: str, fresh: bool) -> str:
    namespace, name = table.split(".", 1)
    return f"/iceberg/v1/{'fresh/' if fresh else ''}namespaces/{namespace}/tables/{name}"


def _loaded(content: bytes) -> Json:
    body = json.loads(content)
    metadata = body["metadata"]
    return {
        "result": "version",
        "table_id": metadata["table-uuid"],
        "metadata_location": body["metadata-location"],
        "snapshots": sorted(map(_snapshot, metadata.get("snapshots", [])), key=lambda each: each["sequence"]),
    }


def _snapshot(snapshot: Json) -> Json:
    """`rows` and `added` are absent where the summary is a short one."""
    summary = snapshot["summary"]
    stands_in = summary["operation"] == "overwrite"
    short = {
        "id": snapshot["snapshot-id"],
        "parent": snapshot.get("parent-snapshot-id"),
        "sequence": snapshot["sequence-number"],
        "made_millis": snapshot["timestamp-ms"],
        "operation": summary["operation"],
        "added_rows": 0 if stands_in else int(summary["added-records"]),
        "totals": summary["tidewater.total-generations"],
    }
    if "total-records" not in summary:
        return short
    return short | {"rows": int(summary["total-records"]), "added": summary.get("tidewater.generations", "")}
