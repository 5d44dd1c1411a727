# K11: some values were treated differently by the way in

**Found by** a reading of the manual against the brief.

**How it showed.** Nanoseconds were dropped without a word from Java and Python objects and frames, and by `convert_rows`. Files and
HTTP refused them. Two events that were a nanosecond apart were acknowledged, and stored at one time.

**Cause.** It was a choice, made for Java's clock and applied to Python too. But Python's clocks give microseconds, so a frame's nanoseconds were put there.

**Fix.** The Python client has such rows refused. It sends those times in forms that every node refuses: as text in a frame, and under a tag of their own in a dict.
It had also dropped the digits itself from NumPy's times, and Polars did when a frame travels as dicts.

**A first fix went too far, and was taken back.** It had the nodes and the Java client refuse. Running Python jobs of the last release would then have
lost rows to their handlers in the middle of a roll, and every Java job that appends `Instant.now()` would have stopped.

**Tests.** The seven cases of `test_a_time_that_would_lose_its_nanoseconds_is_refused` failed before the fix.

**Cost.** A Python job with such times must round them when it takes the new client. A frame that has them takes one more round trip.

**Differences that stay.**

- **Java's time objects** are cut to microseconds. `Instant.now()` has nanoseconds on Linux, nothing tells them from digits that matter, and the released
  manual promises the cut. `convert_rows` keeps it too, for the last release's Python client.
- **NaN in a pandas frame** is null. In a NumPy column of floats pandas writes every missing value as NaN, so the two cannot
  be told apart, and storing NaN would turn every gap into a number. An Arrow table or a Polars frame keeps them apart.
- **A row of nulls in CSV** looks like a spreadsheet's padding. It is counted in a note, and `--keep-empty-rows` stores
  it: see [X9](../loading/x9-rows-left-out-in-silence.md).
