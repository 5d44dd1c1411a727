# N461: the simulator now and then failed a restore that was rightly refused

**Found by** seed 341, in an independent model-run review of the fault tests.

**How it showed.** `RestoresAreExact` failed on the refusal "holds an earlier state".

**Cause.** Two runs of one restore opened the same backup. A newer backup replaced it, and one run went on with that and finished. The other was then refused.
The check knew only the backups that runs had opened, so it took the source for unchanged.

**Fix.** It also asks whether the refused run's backup has a successor. The finished restore is still checked.

**Test.** That seed failed, and passed with only this change.

**Left.** In this race the message says "earlier" of a state that is later.
