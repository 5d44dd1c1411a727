# N122: On Flink 1.20.0, the sink failed at its first commit

Found by an independent model-run test of the connectors.

**Cause.** Two constructors that the sink calls changed their signatures in 1.20.1.

**Fix.** The job is refused when it is submitted, with the release to use. The sink looks for the constructor, and not at a version's text. The manual names 1.20.1.

**Test.** `test_flink.py::test_a_release_that_could_commit_nothing_is_refused` runs the real 1.20.0, and failed before the fix. The script that showed the bug now stops at the manual, so it shows nothing more.
