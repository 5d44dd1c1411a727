# Reading the catalog and the tables against Iceberg's specifications

*Do the catalog and the tables follow Iceberg's specifications?*

A model that had written none of `lake` or the catalog read them once, after most of this release's fixes. [Three earlier readings](../testing/spec-review.md) were of 0.1.0.
The texts were `format/spec.md` and `open-api/rest-catalog-open-api.yaml` of `apache/iceberg` at 7f879b1. Doubts were tried on a real node, with PyIceberg, Polars and
Tidewater's own scan. Spark was not run, and the Parquet pages were not read again.

| subject | what was compared | result |
| --- | --- | --- |
| sequence numbers | Only added entries inherit. Kept and deleted ones carry both numbers and their snapshot, also when relisted. A compacted file gives only its data's | agrees |
| manifest lists | Every required field; counts by status; `min_sequence_number` over live files; the second spec is declared before it is used | agrees |
| snapshots and their log | Times only rise. The log has one entry for each snapshot served, and starts after any that is missing. `main` is the current one | agrees |
| bounds | Strings are cut by code point, and the upper one is raised or left out. Tried: U+10FFFF throughout, U+D7FF and U+FFFF at the cut, emoji, and bytes of `ff` | agrees |
| partition values | Transforms and their types; ranges in the list. Tried: an `int` widened under `truncate` and `bucket`, and 1,100 columns, whose ids overlap the partition fields' | agrees, but for 0.1.0's files |
| field ids and names | The reserved range; new ids only rise. Tried: a new column with a partition field's name is refused, and `"l.x"` beside a list `l` of `x` reads rightly | agrees |
| paging | Tried: an empty token, the last page's null, a bad token, a size of 0, and `parent` | agrees |
| errors | Tried: namespaces of two levels, a metadata table's name, views, metrics, and an expired pin. Each has the error model and a fitting status | agrees |

## Found

| what | outcome |
| --- | --- |
| Files of 0.1.0 kept partitions and required fields by which PyIceberg skips rows | [fixed](../../bugs/readers/x17-files-of-the-first-release.md) |
| A table's `config` holds one endpoint. After `bucket add` on a cluster with two, a table that moved from the second has files at both, and PyIceberg failed on one table of sixteen | Open, under [K29](../../bugs/readers/k29-tables-in-several-places.md). Keeping such tables where they began would break those that were created in the added bucket, and nothing stored tells the two apart |
| PyIceberg decodes an older snapshot's four-byte bounds as the widened type, and fails. The specification says to go by their length | The reader's fault, and a snapshot cannot be changed. It joins K10, with a test in `test_known_readers.py` |

## Departures that stay

| departure | why |
| --- | --- |
| A load's metadata should match its file. Ours has more snapshots, and an oldest one under an id of its own | [The history](../table/history-by-time.md) lies in other objects, and [a follower must not skip a commit](../../bugs/readers/n27-incremental-scan-skips-a-commit.md) |
| A schema that 0.1.0 listed changes under its id, from required to optional | Ids are also Tidewater's own, so a new one cannot be slipped in. Every older file is valid under both |
| `initial-default` and `write-default` in a schema are ignored, like any unknown field | They belong to format 3. The reply shows the schema without them |

## S3

The store client was not read again. It was read against AWS's API model and its guide to conditional writes in [the first two readings](../testing/spec-review.md), which found
that a listing's 200 may hold no listing. A later one, against S3's documentation, led to [the changes to connections](../store/store-connections.md). One departure that they left,
signing by a wrong clock, is [now fixed](../../bugs/control/x32-wrong-clock-cut-off.md). Nothing has run against AWS itself.
