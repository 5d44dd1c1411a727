# A folder's stray copies were loaded beside their files

**Found by** an independent model-run test of the clients. A folder had `x.parquet` and an `x.parquet.tmp` or
`x.parquet._COPYING_`, as an interrupted copy leaves. `append` stored the rows twice and exited 0.

**Cause.** Only the start of a name marked a file as unfinished, and Parquet is known by its first bytes whatever it is called.

**Fix.** A load is refused, before it sends anything, if one file has the name of another plus an ending that copiers and editors
use. Leaving the copy out was rejected: it may be the newer of the two. So was refusing every ending: `app.log.1` is no copy of
`app.log`. Such a file with no original in the load still loads, since nothing counts twice.

**Test.** `test_a_stray_copy_beside_its_file_is_refused` in `test_load_choices.py` failed before the fix.

**Cost.** A folder in which `x` and `x.part` hold different rows needs two commands.
