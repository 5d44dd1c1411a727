# A simulator that runs the real classes

*Why simulate the real classes?*

## The problem

The failures that we studied are races of three or four steps: a pause, a takeover, a clean-up, a late write. Real
processes meet one every few minutes at best, and never twice. The spin model tries every order, but of a description,
and only for two tablets.

## Options

| option | verdict |
| --- | --- |
| Faults on real processes only | Kept, as the bench and the history check. A failure cannot be replayed. |
| A larger model | 2 million states for one scan of three rows, and it says nothing about the code. Kept small. |
| The real core, store retries and client on one thread, with clock, network and store handed in | Chosen. About 14 seeds a core-second, each of 34,000 steps and 32 simulated seconds. |
| The same with real Parquet and Iceberg | Not built. The protocol sees only keys and row counts, so a toy lake stores lists of row ids. It refuses nothing, so a doubled commit shows as doubled rows. |

## What made it work

- **The truth is the first object to land at each log position.** The checks replay that as it lands, so a loss is
  reported at the step that causes it, not when somebody happens to read.
- **Each seed gets its own subset of the faults.** With all at once, little gets far enough to be interesting.
- **Some faults wait for a write.** A kill at a random time seldom falls between an upload and its commit.
- **Tiny settings.** Packing, trimming, maintenance and deletion all run within seconds.
- **Healing is part of the check.** A livelock and a leak pass every safety check.
- **Counting what happened.** The fixed seeds fail if a fault or a rare branch never came up. Before that, no schema
  change was ever refused, because rivals all added the same column, and claims seldom landed in a trimmed hole.

## What seeds do not find

Of 21 patches that each break a rule, seeds 1 to 1,000 notice 18. One of the others needs two late claims around one
trim, one a node that forges receipts, and one an owner that commits out of turn. So each also has a named test, and known
races are told as scenarios.

Worse, a simulator checks only what its clients do and its author thinks wrong. The history check, written from the manual
alone, found three faults in half an hour that the seeds could not have ([bugs found](bugs-found.md)):

| fault | why no seed saw it | now |
| --- | --- | --- |
| an overtaken empty batch lost its cursor | every simulated batch had rows and a cursor, and the library hides the fault | 15% have no rows, and a third no cursor; 6 of 300 seeds then failed |
| a slow scan was told `corrupt` | the workload allowed that answer, and even required it to occur | it fails the seed |
| a forwarded append was refused though stored | forwarding is in the server, outside the simulator | still outside; it has a unit test |

## The long runs

| seeds | failed | cause |
| --- | --- | --- |
| 100,000 | 1 | The simulator's own: a node whose planned stop failed stayed up for ever, where the server exits. |
| 200,000 | 1 | A schema change that raced a drop answered `corrupt`. |
| 210,000 | 0 | |
| 120,000 | 1 | An idle owner never learned of a successor that had died unheard of. |

Each row used new seeds, on the code of its time. At one fault of the product in 300,000 seeds, the 1,000 of CI guard against regressions and no more.
