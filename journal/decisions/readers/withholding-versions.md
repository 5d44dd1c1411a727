# A version is withheld from readers that would misread it

*What does a stock reader get while older files are being rewritten?*

[The earlier design](waiting-for-rewrites.md) preferred a few wrong filters to a table that nobody can read. This one gives an error, and keeps it to those who would go wrong.

- **The catalog** knows the reader. Iceberg's Java library sends `X-Client-Version: Apache Iceberg …`, and tests show that Spark reads added and widened columns rightly. So it is turned away only from
  the files and manifests of 0.1 and an early 0.2. Other engines on that library pass with it, untested. Any other reader counts as PyIceberg. The judgement is made from the manifest list, which is read only if the version's name leaves doubt.
- **A receipt** may go to any reader, so its location gets `checkpoint-again://` in front. Both clients of 0.3.0 use only what follows the last `objects/`. The old scheme stays behind the new one, so that a user can remove the prefix.
- **A drop** outside lists and maps misleads nobody, and its versions are marked `legible-`.

| rejected | why |
| --- | --- |
| Holding checkpoints until the rewrite ends | One `add-column` would stop every batch job of a large table for hours |
| Padding the files before the schema is published | `add-column` would take hours, writers that bring columns cannot wait, and a widening cannot be done so |
| Serving a pinned name from the rewritten version | That may hold later rows, and has another snapshot id |

A table that gains columns faster than it can be rewritten stays closed to PyIceberg and Polars. Tidewater's own clients are the way in.
