# Python sends the small batches that were queued together as one

## The problem

Both clients were timed with one stream that appends as fast as it can, to one node on the `s3` profile. Rows have ten columns and about 200 bytes. Client and node shared four cores of a crowded Sapphire Rapids machine.
Java's figures are from warm rounds, with a list of maps for each batch.

| rows in a batch | Java: CPU a call; rows a second | Python, from dicts |
| --- | --- | --- |
| 1 | 5 to 17 µs; 96,000 to 213,000 | 90 µs; 10,000 |
| 13 | 21 to 30 µs; 540,000 to 620,000 | 150 µs; 73,000 |
| 10,000 | 13 to 17 ms; 430,000 to 500,000 | 19 ms; 340,000. From Arrow, 2.9 ms; 450,000 |

Large batches are alike in both. In Java over a third of their time is spent looking values up in the job's own maps. **The worst gap is Python's small batches,** where sending costs more than encoding:
each has three futures, and objects that the cycle collector walks again and again until it is acknowledged.

## The change

A job that appends in a loop holds the interpreter, so the client's thread runs only every 5 ms, and then finds dozens of batches. It now sends those as one, through the joining that [backlogs](joined-backlogs.md) already had.
Nothing waits for more to come. Each batch keeps its own future and offset, and if the node refuses the whole, the parts go again singly.

Joining encoded batches reads every column of the table for each part, which on a wide table would cost more than sending them. So a batch of up to 256 flat values keeps a copy of its dicts, and the joined rows are encoded once more.
Larger batches, nested values and Arrow go as before.

`python/tests/benchmark.py`, alternately, in µs of the client's CPU for a call:

| | before | after |
| --- | --- | --- |
| 1 row, dicts | 74; 82 | **41; 66** |
| 1 row, Arrow | 169; 174 | **92; 133** |
| 13 rows, dicts | 108; 125 | 83; 133 |
| 13 rows, Arrow | 278; 211 | 208; 341 |
| one field of 1,000 | 80; 69 | 113; 65 |

Single rows gain about a third. The other rows show no gain beyond this machine's noise, since what is saved in sending goes into encoding twice. The node gains in each case, as it gets one append for dozens; that was not timed.
My first version copied the dicts of every batch, and 100 rows then took 388 and 278 µs against 303 and 208. It now copies only those that it may join.

Of the 50 µs that remain for one row, 18 are encoding, and about 20 the cycle collector, which walks each batch's `Future`, with its lock and queue.
