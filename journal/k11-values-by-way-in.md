# K11: some values were treated differently by the way in

**Found by** a reading of the manual against the brief.

**How it showed.** Nanoseconds were dropped without a word from Java and Python objects and frames, and by `convert_rows`. Files and
HTTP refused them. Two events that were a nanosecond apart were acknowledged, and stored at one time.

**Cause.** It was a choice: `Instant.now()` has nanoseconds on Linux, so refusing them stops the plainest Java job. A first look at
this bug left it for that reason. But a writer cannot tell digits that a clock gave from digits that matter, and the promise is "the values sent".

**Fix.** Such a row is refused by every way in. Besides the two places on the nodes, the Python client dropped them itself from
NumPy's times, and Polars did when a frame travels as dicts. Such a column now travels as text.

**Tests.** The seven cases of `test_a_time_that_would_lose_its_nanoseconds_is_refused` failed before the fix. The table of value cases
now has one outcome for Java too.

**Cost.** This breaks programs that followed the last release's manual. A Java job that appends `Instant.now()` must truncate it once
it takes the new library. An old Python client has nodes convert its times, so it changes when the nodes do. With a handler for
rejected rows, such rows go there. The changelog has the step.

**Differences that stay.**

- **NaN in a pandas frame** is null. In a NumPy column of floats pandas writes every missing value as NaN, so the two cannot
  be told apart, and storing NaN would turn every gap into a number. An Arrow table or a Polars frame keeps them apart.
- **A row of nulls in CSV** looks like a spreadsheet's padding. It is counted in a note, and `--keep-empty-rows` stores
  it: see [X9](x9-rows-left-out-in-silence.md).
