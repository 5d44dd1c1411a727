# N52: creating a deep, wide table had its node counted as dead

**Found by** an independent model-run test of the documented limits.

**How it showed.** A table of 9,900 fields under 30 levels of long names silenced its owner, which lost its shards. Other tables' appends
waited 5 to 6 s.

**Cause.** `SchemaRules` spelt out every field's dotted path, 76 MB in all, and sorted them without regard to case. Creating and altering
a table run that check on the protocol's thread.

**Fix.** A path is its parent, its name and a running hash. Paths are compared by hash, and spelt out only when two hashes are equal or
for a message. The same schemas are accepted. A tree of the paths' parts was written first and dropped: names full of dots would have
made over a million nodes.

**Test.** `DeepSchemaTest` counts the bytes that the check allocates: 79 MB without the fix, against a limit of 20 MiB. The script that
first showed the bug now finds the product right, in one run.

**Cost.** None seen. Parquet footers still repeat the whole paths.
