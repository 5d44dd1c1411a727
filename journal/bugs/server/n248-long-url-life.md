# N248: With a `url-life` of over seven days, the store refused every signed URL

**Found by** an independent model-run test of the operator's tools, on MinIO, where each URL got a 400.

**Cause.** S3's signatures last seven days at most, and the setting had no bound.

**Fix.** A node refuses a value outside 1s to 7d, and says so.

**Test.** `ServerSettingsTest.aBadValueSaysWhatToWriteAndIsNotRepeated`, seen failing first.
