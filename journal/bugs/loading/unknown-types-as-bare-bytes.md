# A column of an unknown type was loaded as bare bytes

Found by reading the loader for other values that change in silence. A Parquet geometry lost its type and its coordinate system, and became `binary`.

**Cause.** The reader refused only the annotations that its Thrift classes did not know, and those know `GEOMETRY`, `GEOGRAPHY` and `BSON`. Arrow extensions were refused only from a list.

**Fix.** Those three are refused by column and type, and so are bytes under any extension but `arrow.uuid`.
Other unknown extensions are still read as their storage, as Arrow asks, since text, lists and times mean something alone.

**Cost.** To load such bytes, save them without the annotation.

**Test.** `test_bytes_of_an_unknown_type_are_refused_by_name` in `test_gained_types.py`, which fails on 0.3.0.
