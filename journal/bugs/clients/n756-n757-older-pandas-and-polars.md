# N756, N757: Older releases of pandas and Polars lost values

**Found by** an independent model-run test of the clients with other releases of their libraries.

| with | how it showed | cause | fix |
| --- | --- | --- | --- |
| pandas 2 | A transaction stored a Series of dicts with nulls for its named index | We knew a Series by its Arrow export, which came with pandas 3. So it was read as a generator | Any Series counts, and is converted as pandas 3 does it |
| Polars 1.33 | `to_polars()` gave a null map as an empty one | That Polars drops a map's nulls as it imports Arrow | If a probe shows that, maps are cast to lists first |

**Tests.** `test_series_index.py` also runs without the export, and `test_older_polars.py` imitates the fault. Both failed first. The finder's scripts pass on the real releases.

**Left.** Polars 1.33 raises an error for a `uuid` column.
