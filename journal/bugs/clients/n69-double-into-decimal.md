# N69: A large whole double got other digits in a decimal column

Found by an independent model-run test of the clients. 2^60 was stored as 1152921504606847000 from JDK 25, and as
1152921504606846980 from JDK 17.

**Cause.** `Numbers.toDecimal` parsed the JDK's text of the number, which pads with zeros and differs between versions.

**Fix.** A whole number is its exact value, as in a `long` column. So is a fraction that needs more digits than its type always
keeps (15, or 6 for a float), if the column holds it. Any other fraction is its shortest digits, which come from Jackson and not from
the JDK.

**Rejected.** The exact value whenever it fits: `decimal(38,18)` would then store 1234567890123.45 as 1234567890123.449951171875.

**Test.** Two cases of `FloatsInDecimalsTest` failed before the fix. The script that showed the bug passes.

**Cost.** A float of seven or more digits, such as 12345.67, is now 12345.669921875 in a column with room for that.
