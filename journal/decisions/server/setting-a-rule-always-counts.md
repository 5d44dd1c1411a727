# Setting a rule to the value that it has counts as a change

**Problem.** An admin stops a mistyped retention, and sets the old value again. That found nothing to do, and raised no revision. So the mistake, arriving later, was still based on the current
revision, took effect, and removed rows.

| option | why not |
| --- | --- |
| Any revision that changes no value blocks every rule | Jobs that each set their table's rules at start would make one another's real changes fail |
| Store a revision for each rule | A new field in every definition, for a race that memory can settle |
| **Raise the revision, and remember in memory for which rule** | chosen. A node that replays such a revision does not know the rule, and blocks them all, as after a snapshot |

A repeat names the old revision, finds that its rule has been set since, and raises nothing. Concurrent settings share one revision. The cost is one metadata file for a setting that changes nothing.

This replaced the queue by which a change waited for earlier ones of its table: a correction now takes its turn in the publisher like any change. Nothing new is stored, so it holds at level 4 too.

A plain `PATCH` is based on whatever its node reads on arrival. Demanding a revision would break every script, so `?revision=` is optional.

**A writer's right to replace** was checked before its commit joined the publisher's queue, so a commit could wait behind the end of that right and still remove rows. It is now checked in the commit's turn.
