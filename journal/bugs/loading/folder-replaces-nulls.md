# A folder's name replaced a file's own nulls, even from above the working folder

**Found by** an independent model-run test. In `source=crm/work/`, `append T rows.jsonl` stored `"source": null` as `crm`,
with no note.

**Cause.** Folders filled nulls after a batch was built, when a null and a missing value look the same. And they were
taken from the absolute path.

**Fix.** The readers get the values as `Defaults`, and use one only where a column, or a JSON row's key, is missing. Only
folders that the argument or a link spells out count. A note names each value that was used, and each folder above that was not.

**Considered.** For JSON, filling only if no row of the file has the key. That needs a pass of its own, and a pipe has none.

**Tests.** The first two of `test_ordinary_input.py`, which fail on the last release.
