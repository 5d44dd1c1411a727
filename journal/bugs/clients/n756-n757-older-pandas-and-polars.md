# N756, N757, N834, N892: Older releases of pandas and Polars lost values

**Found by** an independent model-run test of the clients with other releases of their libraries.

| with | how it showed | cause | fix |
| --- | --- | --- | --- |
| pandas 2 | A transaction stored a Series of dicts with nulls for its named index | We knew a Series by its Arrow export, which came with pandas 3. So it was read as a generator | Any Series counts, and is converted as pandas 3 does it |
| Polars 1.33 | `to_polars()` gave a null map as an empty one | That Polars drops a map's nulls as it imports Arrow | If a probe shows that, maps are cast to lists first |

**Tests.** `test_series_index.py` also runs without the export, and `test_older_polars.py` imitates the fault. Both failed first. The finder's scripts pass on the real releases.

**An abort (N834).** A lead of the same test: with pyarrow 21, one append aborted the process. pyarrow was not at fault. Polars 1.33 had exported a slice of structs whose offset lay beyond its field's values.
Nested columns now get Arrow's quick check of their layout first, and a broken one is refused. `test_a_broken_slice_of_structs_is_refused` has such a column, which aborted the client before.

**Uuids.** Polars 1.33 also raised an error for a `uuid` column, or panicked if there were no rows. If a probe shows that, uuids at any depth are now cast to their 16 bytes, which is what newer releases make of them.
Those never reach the cast. `test_a_uuid_is_read_as_bytes` imitates the fault, and was an expected failure. The real 1.33.1 gave the same types as 1.44 for uuids in columns, lists, structs and both sides of a map.

**A regression (N892).** A test of the first fix found that pandas 2 now failed on a Series without rows, whose type is whatever it was before `apply`, and on a Series of frames in a transaction. pandas 3 always had.
The first now gives no rows. The second is read frame by frame, unless its index has a name, which would be lost. Both have a test in `test_series_index.py`.
