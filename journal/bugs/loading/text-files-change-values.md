# Five ways in which unusual files changed values, with exit 0

**Found by.** An independent model-run test of the clients.

| input | what happened | cause | now |
| --- | --- | --- | --- |
| `Smith,` in a file of one column | stored as `Smith`, and the row `,` was lost | a header of one name shows no separator, so the comma was assumed and blank extra cells ignored | a `.tsv` file is split at tabs; otherwise the row is refused if the column is text |
| a CSV row of nothing but spaces | skipped | blank was taken for empty | kept if a space is in a string column |
| a folder `k=abcd` for a binary column | three other bytes | the folder's text was read as Base64 | the folder's own bytes, as pyarrow means them |
| a folder `k=caf%E9` | `caf` and U+FFFD | the decoder replaced what was not UTF-8 | refused, unless the column is binary |
| overlong UTF-8 in JSON, from a file or over HTTP | `c0 af` became `/` | Jackson's decoding is lenient | the JDK's strict decoder reads the text first |

**Test.** `UnusualTextTest`, in which the seven cases for these fail without the fixes. The tester's script now finds
nothing wrong.

**Cost and limits.** JSON is decoded before it is parsed, in appends over HTTP too; the time that adds was not measured.
JSON in UTF-32, or in UTF-16 without a byte-order mark, is now refused. Keeping rows of spaces changes which row an offset
names, so a file that has one gets another fingerprint, and a load of it that an older command began is refused rather
than resumed at the wrong row.
