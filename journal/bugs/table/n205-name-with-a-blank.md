# Dropping `"city "` beside `city` stopped every open writer (N205)

Found by an independent model-run test of the nodes. The writers got `schema_conflict`.

**Cause.** Names are compared without their blanks, and only one field was kept for each. The one that stayed looked like a successor of the dropped one.

**Fix.** All the fields of a name are kept. It has moved only if one has left it and another has come. Such schemas stay legal, since tables have them.

**Test.** `FormerNamesTest.aWriterCarriesOnWhenAColumnWithAStrayBlankIsDropped`, which failed first.
