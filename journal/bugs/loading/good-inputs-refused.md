# The fixes for wrong loads refused five kinds of sound input

**Found by** independent model-run tests of those fixes, against the released build, which took all five.

| input | cause | fix |
| --- | --- | --- |
| a pandas range index beside its own column, cast to floats | [N22](n22-pandas-second-range-level-lost.md) compared their texts | They are compared as numbers |
| gzip with an extra field that is not made of subfields | Commons Compress, brought in for [N16](n16-gzip-cut-between-members.md), parses that field | The JDK reads again, and `Gunzip` checks that only a trailer followed the last member's data |
| a `_temporary` folder named by itself | [N18](n18-glob-wrong-files.md) took it for a wildcard's find | It loads, unless it is all that its folder holds. Then `out/*` gives the same argument, and the refusal says how to name it |
| Polars structs for a map, beside an `Int128` column | [N24](../clients/n24-polars-frame-set-aside-whole.md) judged the column as Arrow, though it travels as dicts | Such a column is judged row by row |
| a Polars `Object` column of only NaN | The same check took it for floats | NaN counts as no value there |

**Tests.** One for each, in `test_load_choices.py`, `test_load_ends.py` and `test_objects_in_frames.py`. All failed before the fix.

**Cost and limits.** `client.jar` loses three libraries. An index beside a column of its name that holds times is still refused, since nothing shows that they agree.
