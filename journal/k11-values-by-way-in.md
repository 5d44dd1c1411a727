# K11: some values are treated differently by the way in

**Found by** a reading of the manual against the brief. Nothing was changed for it here, and the first case is open.

- **Nanoseconds** are dropped from Java and Python objects and frames, and refused in files and over HTTP. Java needs the
  difference: `Instant.now()` has nanoseconds on Linux, so refusing them would stop the plainest job on nearly every row.
  A frame has less of an excuse, but the released manual promises the dropping, and jobs that follow it would start to
  have rows refused. No change was tried. `test_nanoseconds_in_a_frame_are_stored_or_refused` in
  `proof/acceptance/test_known_values.py` is expected to fail.
- **NaN in a pandas frame** is null. In a NumPy column of floats pandas writes every missing value as NaN, so the two cannot
  be told apart, and storing NaN would turn every gap into a number. An Arrow table or a Polars frame keeps them apart.
- **A row of nulls in CSV** looks like a spreadsheet's padding. It is now counted in a note, and `--keep-empty-rows` stores
  it: see [X9](x9-rows-left-out-in-silence.md).
