# A restored table is created with all its schemas, and only a marked table is restored

**The problem.** `restore --table` took the new table through each of the old one's schemas, since former names, partition fields and the keys of posts refer to them. Each step is a version,
and each version lists every schema so far. So the bytes grew with the square of the schemas: an independent model-run test restored six rows of a table with 200 schemas and 1,000 columns.

| option | verdict |
| --- | --- |
| Restore only the last schema | Loses what the earlier ones are kept for |
| Let one change add many schemas | A new log record, and a new case wherever a change of schema is handled |
| Send the whole definition with the creation | The node would have to prove that the schemas follow each other, by working out the steps again |
| **Send the steps with the creation** | Chosen. The node applies them by the code that any change goes through, and stores one version. A `create` record could always hold several schemas |

A creation takes up to 32 MiB of schemas, twice what writers can bring, since they must also fit in the call to another tablet. Any further ones are still added one by one.

**Only the mark says that a restore is under way.** Below level 4 a table could not be marked, so its restore was known by a transaction named `restore-` and a UUID. A node could not tell that from a job of such a name
in an empty table, which then looked half restored. Both clients had a check of their own, which a bare call went round. No node serves below level 4 any more, so the node refuses the name in every unmarked table.
The clients' checks and the command's ways of doing without a mark are deleted. What reads the tables that were restored so stays.
