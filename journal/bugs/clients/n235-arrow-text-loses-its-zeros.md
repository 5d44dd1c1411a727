# Arrow's `00501` became 501 in Python and over HTTP (N235)

Found by an independent model-run test of the clients. The manual says that it is refused.

**Cause.** Only loads applied the rule. Python also packs plain dicts as Arrow, and those may spell a number so.

**Fix.** Every Arrow body follows the rule. `convert_rows` follows it if the call says `declared`, which Python does for Arrow that it was given. Clients and nodes of 0.3 lack that field, and still drop the zeros.
A job that relied on it must cast the column.

**Test.** `test_declared_text.py`, which failed first.

**Open.** A later independent model-run test found that a Polars frame with an `Int128` column still has its text read as numbers. No fix was tried. `test_known_frames.py` has it as an expected failure.
