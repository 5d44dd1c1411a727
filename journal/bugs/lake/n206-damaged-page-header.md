# N206: a damaged page header gave wrong values

**Found by** an independent model-run test of the core.

**How it showed.** One byte made a page's encoding `BYTE_STREAM_SPLIT`. A scan succeeded with 32,768 wrong values, and a delete missed its row.

**Cause.** A file of over 1 MiB is read by ranges. A page's checksum covers only its body, and the reader took any encoding.

**Fix.** Before a chunk of Tidewater's own is decoded, all its headers are held against the footer, which has a checksum: their kinds, encodings and counts of values.
The Python client does the same before it gives pages to pyarrow or DuckDB.

**Tests.** `PageHeadersTest` gives each byte of a first data page's header every other value, and failed before in three of its five cases. `test_files.py` has Python's case.

**Left.** In a chunk with a dictionary, a plain page could be taken for an indexed one, or the reverse. The footer counts those for Java, except in columns whose counts are left out for Spark's sake,
and pyarrow does not show the counts. There only the decoder's own errors remain. Stock readers check no header.

**Cost.** Each header is parsed twice. That was not measured.
