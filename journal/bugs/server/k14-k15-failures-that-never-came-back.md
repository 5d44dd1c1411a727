Superseded in part by [the cause of K14](k14-compiler-loses-a-local.md).

# K14, K15: two failures that never came back

**K14** was found by the server's own tests, on a change that was never released. In a JVM that other test classes had used,
`ConnectionTest`'s first WebSocket was closed after its first call. That change unmasked frames with code of its own, and hid the
failure by giving each test class a JVM.

None of that change was kept. The server's test classes share one JVM, and the failure has not shown in any run of them since.
An independent model-run test also opened 8,263 fresh WebSockets without it. Its cause is not known, so nothing was fixed, and a test
that is expected to fail cannot be written.

**K15** was [one run of the history check](../../decisions/testing/history-check.md) on separate machines, of an old build, that failed and whose record
was lost unread. Nothing says which check failed. Since then the check has gained cut links, wrong clocks and impostors, and
[an hour of it](k25-slow-leak.md) with faults passed. It has not been run on separate machines again.
