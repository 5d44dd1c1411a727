# K35: in CI the history check met few faults, and judged neither deletion nor waits

Found by a model-run review of the tests.

**How it showed.** CI ran the check for 45 s, which reached about five faults, always the same ones. It skipped deletion, set no limit
on waits, and excused slow look-ups and short snapshot summaries.

**Cause.** A round of every fault takes a quarter of an hour on a shared machine, and a wait there says more about the machine than
about the cluster.

**Fix.** The check gained cut links, another cluster's node and a copy's node at a dead node's address, a bucket that is down during
a takeover, wrong clocks and changed settings. CI runs the 27 faults as three suites side by side, one over TLS, and each waits for an
empty bucket. Waits are judged against 10 s. `--busy-machine` records each second in which the kernel reports threads waiting for a
core, and the judge takes those seconds off each wait. The excuses for look-ups and summaries are gone.

**What went wrong.** My first form counted a wait that lay wholly in crowded time as a case that passed, so a run could say "ok"
with nothing judged. A second reader found that.

**Tests.** `test_a_crowded_machine_excuses_only_its_own_part_of_a_wait`, and the runs themselves.

**What is left.** Beside the other suites, few waits are judged. A fenced open is still allowed when a rival's open of unknown outcome
went before it, since that rival may have arrived at any time. No run has met a real cut between machines, or a power loss.

**Cost.** About 15 more minutes of one suite's slot, and CI's result now depends on 15 minutes of random faults.
