# A rename ended a table's expiry until its next look

An independent model-run test gave twelve tables a retention and at once renamed its column. One table kept an expired row that the other eleven lost,
and nothing was logged. A removal fails with `schema_conflict` if a round begins after its column was renamed. A delete's caller sees that, but the expirer
had already planned its next look, up to six hours later.

It now forgets the plan on that failure, and keeps a table on its agenda while the removal runs, so the next sweep starts again. Binding a removal's filter by
field id would also mend it, but changes what deletes and replacements promise.

The first scenario passed without the fix: a round that has begun outlasts a rename. The expiry must be queued at that moment, so the test puts it behind a held delete.
