# A reworded refusal failed the simulator

**How it showed.** Seeds 17, 33, 37 and 73 of the first hundred broke `RestoresAreExact` with "a restore failed".

**Cause.** A restore rightly refuses a destination that another run has finished from a different state of the source. The simulator's operator knows that refusal by its words,
which had changed from "an earlier state" to "another state". `test_exact_backups.py` looked for the old words too. The product did nothing wrong.

**Fix.** Both look for the new words. The conditions under which the simulator accepts the refusal are the same.
