# A stream's digest hashes each column's texts as one

## The problem

After [the flat log](../log/the-flat-log.md), the largest line that an append's rows caused before they were packed was their digest: 6% of a node under the main load, and five times what validating them took.
Each text had a CRC-32C and a chain of mixes of its own. A mix takes 13 cycles and waits for the one before it, so a row of the main load spent about 290 cycles in chains, and more on the wrongly predicted ends of their loops.

## Options

One thread, the least of 60 rounds, on a shared Xeon. The rows have the main load's ten columns, and differ in every batch, so no branch can be learned. These are the calmer of the alternating runs, in µs a batch.
In the noisy ones all figures were up to 1.7 times higher.

| | 1 row | 13 rows | 1,000 rows | 13 rows with 4 kB of text each |
| --- | --- | --- | --- | --- |
| as it was | 0.44 | 3.5 | 243 | 34 |
| the same hashes, both made in one loop, with the checksum from tables (99922f804) | 0.46 | 3.2 | 213 | 33 |
| the same hashes, with a loop of their own for fixed-width columns | 0.44 | 3.3 | 224 | 33 |
| **and the texts between the first and last rows as one value** | 0.40 | 1.8 | 75 | 13 |
| **and no loop over a text's last bytes** | 0.36 | 1.7 | 72 | 13 |

I expected the first to halve the time, by hiding the checksum behind the chain. But the chain was the limit, and it is part of the stored hash. It was taken back.
The last change also took validating one row from 0.23 µs to 0.16.

## The choice

Only `first_row` and `last_row` need each text hashed alone. So from level 5 a column's other texts add their lengths by place, and their bytes, which lie side by side, are hashed once in four lanes.
That is 1.8 µs less for an append of the main load, or 0.05 cores at its rate by arithmetic, and a third of the time for a large batch.

The price is a third kind of digest, which stays for ever, since a stream keeps its last batch's. It is kept small:

- Only `all` differs, so what a stream keeps of its first row holds at both levels.
- Only streams' batches have it. A commit's digest is summed over its parts and compared with an earlier committer's, where no second digest can be tried.
- `RepeatChecks` already offers a doubted repeat again with each other digest. Rows that really differ now cost one more log write before they are refused.

20,000 random batches of every type, with lists and maps, gave the same older digests before and after the change. `RepeatsAcrossLevelsTest` stores a batch at level 4 and repeats it at level 5.
