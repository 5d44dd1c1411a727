# N285: On a node of 0.3, a new client fails changes of different rules that race

**Found by** an independent model-run test of the fixes of repeats. **It is still open.**

**How it showed.** Four changes at once gave `schema_conflict`, where the old client succeeded.

**Cause.** N104's fix removed the clients' second try, and 0.3 refuses a change after any other.

**Left.** That second try is what brought old retentions back. The changelog has nodes upgraded first.

**Test.** A case of `test_known_repeats.py`, which is expected to fail.
