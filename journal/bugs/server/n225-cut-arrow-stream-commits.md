# Commits, parts and appends over HTTP took an Arrow stream that was cut short (N225)

Found by an independent model-run test of the clients. A producer died between two record batches, and its replacement put 300 rows in the place of 1,000.

**Cause.** Only posts and loads asked for the end marker. These routes left the body to the owner, which also reads the clients' whole buffers.

**Fix.** The routes walk the body first. It costs one copy, and a writer that never closed its stream must now do so.

**Test.** `test_no_route_takes_a_stream_without_its_end` in `test_cut_arrow.py`, which failed first.
