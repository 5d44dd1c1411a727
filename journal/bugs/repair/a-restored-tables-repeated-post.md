# A restored table told a true repeat to take a new key

**Found by** reading. `restore --table` gives the new table only the old one's last schema, and took every post's key over as if its digest were from that schema.

**How it showed.** A post of `0.1` from before a `float` was widened has another digest afterwards. Its repeat got `key_reused`, with the advice to use a new key, which stores the rows twice.
A repeat from before a rename got `bad_rows`.

**Fix.** A key from an earlier schema is stored with the schema id -2. An equal digest still proves a repeat. Anything else under that key is refused with the words that a repeat's rows are stored.

| option, neither built | why not |
| --- | --- |
| compare only the digest's half without floating-point values | Other rows would be acknowledged and dropped, which was [just mended](../server/repeats-of-a-post-across-a-change.md) |
| give the new table the old one's every schema | The repeat would succeed. But creation takes one schema, and replaying renames, drops and partitionings is much code for keys that last an hour |

**Test.** `test_posted_rows.py`.
