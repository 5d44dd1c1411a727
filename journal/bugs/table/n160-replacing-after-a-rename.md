# N160: a replacement failed as `internal` after its column was renamed or dropped

**Found by** an independent model-run test of tables.

**How it showed.** A commit with rows got Iceberg's "Cannot find field".

**Cause.** The filter was parsed in the holder's schema, and given to a pruner that binds by the present names, before anything had compared the two.

**Fix.** The filter follows its columns through a rename, as the holder's rows do. If one was dropped, or its name has passed to another, the commit gets `schema_conflict` before any file is read.

**Tests.** Two cases in `DeletesTest`. Before the fix I saw the rename end without `schema_conflict`, which was all that I first meant to give it. An open writer is promised more.

**Cost.** None.
