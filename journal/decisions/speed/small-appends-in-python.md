# Python's small appends skip Arrow, and its wide ones check each column once

**Problem.** An independent model-run test measured 0.43 ms for a one-row append, and 18 ms to set one field of 1,000. A profile showed
why: Arrow costs 10 to 25 µs for each column of the *table*, whatever the rows hold.

Figures are the client's CPU in ms for one call, medians of three, on four cores of a crowded machine. Runs differ by a quarter.
`python/tests/benchmark.py` has the like cases.

| one row | before | native dicts alone | all changes |
| --- | --- | --- | --- |
| dict, 10 columns | 0.37 | 0.134 | 0.095 |
| Arrow; pandas; Polars, 10 columns | 0.36; 1.02; 0.74 | as before | 0.14; 0.30; 0.12 |
| dict, 1 field of 1,000 | 12.6 | 0.137 | 0.095 |
| Arrow; pandas; Polars, 1 field of 1,000 | 11.6; 9.8; 10.6 | as before | 0.11; 0.15; 0.11 |
| dict, all 1,000 fields | 11.8 | 1.7 | 2.2 |
| Arrow; pandas; Polars, all 1,000 fields | 11.8; 81; 35 | as before | 8.9; 12.9; 3.1 |
| text to convert, 1 field of 1,000 | 22.8 | 20.2 | 1.5 |
| text to convert, 10 columns | 1.9 | 1.1 | 2.1 |

The last row is a round trip to a node, and its differences are noise.

| change | what it gains alone |
| --- | --- |
| Up to 500 exact dicts are written in the native encoding | the middle column. The node's CPU falls too, from 2.3 to 0.1 ms on the wide table |
| The loop is woken only if it is not about to send, with slots and a cached hash | 0.134 to 0.095 |
| A frame of up to 16 rows is read as dicts | the frames' rows above |
| Rows to convert are fitted to only the columns that they name | 20.2 to 1.5 |
| A frame is checked whole, and then cut straight into parts, not halved again and again | 10,000 rows of 1,000 columns: Arrow 1,330 to 360, pandas 1,880 to 540, Polars 1,780 to 450 |
| What only conversion needs is built at first use | opening a stream of 1,000 columns: 18 to 6. My first version had raised it to 28 |
| A generator's dict of plain values is copied in one step, and packed as it comes | a million values: 1,080 to 520 |

**Not chosen.** JSON Lines for small batches needs no encoder, but a node would parse it, a double's shortest text does not always give
its nearest float, and one row of a wide table grows so much that it waits in the node's slow queue. Joining queued batches would beat
all of this, and belongs with credit, where each must stay atomic with its cursor.

**What is left.** Of the 0.095 ms, under half is the job's thread. The rest is three futures and their callbacks for each batch. At 500
rows the native encoder still wins, 0.86 to 1.15. Reads were timed too and left alone: a small one takes 3 ms, and a large one waits for the node.

**The same answers.** `test_native.py` stores drawn rows of drawn schemas both ways. `test_small_frames.py` plays 15 kinds of column into
10 types, from four kinds of frame, with and without the short ways.
