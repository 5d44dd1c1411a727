# `convert_rows` dropped the nanoseconds of Arrow times (X14)

Found by an independent model-run reading of the manual. Every other way in refuses them.

**Cause.** The call kept an early rule. The Python client worked round it by sending such times as text, so only other clients met it.

**Fix.** The row is rejected. Python still sends text, for nodes of 0.3.

**Test.** `RowConverterTest.aRowWithNanosecondsIsRejected`, which was written after the fix.

**Cost.** A client of your own that relied on it must round its times.

**Not changed.** An unknown name whose value is null is ignored, which loses no value.
