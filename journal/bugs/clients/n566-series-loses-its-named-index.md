# N566: A pandas Series of dicts was stored without its named index

**Found by** an independent model-run test of the clients. After `groupby("user").apply(...)`, every row was committed with `user` null.

**Cause.** Only a frame's index was made into columns.

**Fix.** A named level fills the column of its name, if the table has or gains one. A row's own value wins, since such a function often returns the key too.
A level for which the table has no place is still left out. A frame would be refused, but a job whose rows carry the key under another name works under 0.3.0, and loses nothing.

**Test.** `test_series_index.py`, whose four losses failed first.

**Cost.** A level that names no known column costs a look-up of the table for each append.
