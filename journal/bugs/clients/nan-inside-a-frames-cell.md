# NaN inside a cell of a pandas frame was not null

Found by an independent model-run test of the clients, which copied random tables through `to_pandas()`. A null in a `list<double>` came back as NaN.
In a `list<long>` or a struct's `long` the same gap had its row refused, though the manual says that NaN in a frame is null.

**Cause.** Only a cell that was itself NaN counted as missing. [A Series of dicts](nan-in-a-series-of-dicts.md) had the rule at any depth, but not in
tuples or in NumPy's arrays, and those arrays are what pandas makes of lists.

**Fix.** Frames and Series share one function, which looks into dicts, lists, tuples and arrays.

**Test.** `test_gaps_in_a_series.py` failed in eleven cases before the fix. The tester's script passes.

**Cost.** Packing a column of Python lists takes 0.36 s for a million values, where it took 0.13 s. A job that means NaN inside a list must give Arrow, Polars or a list of dicts.

**Other collections,** a lead of a later model-run test. NaN in a set, a deque, a Series, an index, an iterator or a mapping that is no dict was still a number, and so was a decimal NaN inside a cell.
The function listed four classes, where `append` takes any iterable. It now looks into all but those of Arrow and Polars, which hold NaN and null apart. An iterator is wrapped, not read,
because a column is looked at twice. Sixteen more cases of `test_gaps_in_a_series.py` failed before that.
