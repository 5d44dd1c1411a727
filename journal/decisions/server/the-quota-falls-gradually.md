# The quota of a tablet's state falls gradually

**Problem.** Until half of the budget was used there was no quota. It then fell at once to a 256th of what was left. An independent model-run test filled that half with one table's keys, 64 MiB in each of
four tablets. Every other tablet of the node was then held to 512 KiB, with half of the budget free, and small tables could neither post nor stage parts.

The fault is that the quota lay far below what the largest tablets had been allowed to take.

| option | why not |
| --- | --- |
| A share for each namespace | Each shard's log would have to carry a quota for each, and tables of one namespace would still lock one another out |
| A quarter of what is left | 1,024 growing tablets would leave 0.4% of the budget, so new tables would be refused |
| **An eighth of the budget, times the fourth power of the free part of the second half** | chosen |

Growing tablets now stop where they meet the quota, so every other tablet may hold about as much as each of them. With the default budget of 512 MiB, four busy tablets leave the others 32 MiB each,
where they left 512 KiB. A thousand leave over an eighth of the budget free. The records are the same as before, so nodes of 0.4 replay them.

**Limit.** The quota is for a tablet, so a table of many tablets gets as many quotas.
