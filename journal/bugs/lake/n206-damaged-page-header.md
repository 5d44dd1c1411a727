# N206: a damaged page header gave wrong values

**Found by** an independent model-run test of the core.

**How it showed.** One byte made a page's encoding `BYTE_STREAM_SPLIT`. A scan succeeded with 32,768 wrong values, and a delete missed its row.

**Cause.** A file of over 1 MiB is read by ranges. A page's checksum covers only its body, and the reader took any encoding.

**Fix.** Before a chunk of Tidewater's own is decoded, all its headers are held against the footer, which has a checksum: their kinds, encodings and counts of values.
The Python client does the same before it gives pages to pyarrow or DuckDB.

**Tests.** `PageHeadersTest` gives each byte of a first data page's header every other value, and failed before in three of its five cases. `test_files.py` has Python's case.

**Plain pages and pages of indexes.** One could still pass for the other where the footer does not count them: in floats and UUIDs, and in Python, since pyarrow hides the counts.
A whole page of doubles was read as one entry of the dictionary. Adding counts would not have helped existing files, so both readers check what every release's writer has done.
Pages of indexes come first, there is at least one, and each is a single run that fills it. Both test files have a case that failed first. Python decompresses one more page of a chunk that has several of indexes.

**A last page of up to four indexes** can be as long as its plain values would be, and both readings are then valid. So a chunk that has a dictionary and several pages now says in its own metadata how many hold indexes,
which pyarrow shows too. `aFewIndexesAreNotReadAsPlainValues` failed before, and `test_files.py` has its twin. It adds about 30 bytes to the footer for such a chunk.

**Left.** Files of 0.3 and before lack that count, and nothing in their footers or pages tells the two readings apart. Only the whole file's checksum does, which `verify` checks. Stock readers check no header.

**Cost.** Each header is parsed twice. That was not measured.
