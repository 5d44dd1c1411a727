# Reading ahead stored a counter's last value in every row (N326)

Found by an independent model-run test of the fixes to names, types and writers. An iterator that reused an `AtomicLong`, or a `StringBuilder` as a key, and brought a column had wrong rows acknowledged. The fix of N131 caused it.

**Cause.** Rows that were read ahead were copied, but not their mutable numbers or their maps' keys.

**Fix.** Both are copied. A number is frozen and not made a `BigDecimal`, which would change the type that it gains. A row too large to copy whole is refused.

**Test.** `FormerNamesTest`, which failed first. The row that is too large has no test.

**Cost.** That refusal meets a row of over about 16 million values, in an append that brings a column.
