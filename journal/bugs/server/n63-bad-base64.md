# N63: one call with cut-off Base64 failed its whole request

**Found by** an independent model-run test of the limits. Valid JSON got 400, "the body is malformed".

**Cause.** Jackson decodes Base64 as it reads, and had passed the closing quote when it failed. Skipping the rest of the
call then read a name as syntax.

**Fix.** `StrictReader` reads the string to its end before it is decoded.

**Test.** `SentAsIsTest.cutOffBase64SpoilsOnlyItsOwnCall`. It fails on the released build. The script that showed the
bug no longer does.

**Cost.** Rows sent as Base64 are briefly held as text too. Not measured. The clients send CBOR.
