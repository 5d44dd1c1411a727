# A log object is compressed only when a sample shows that it pays

Every row passes through a log object, which lives for seconds. Format 2 compressed each at Zstandard's level -200. [An earlier change that never shipped](cost-of-a-row.md) stored them as they are and
wrote appends by hand, and a profile of it showed the log's encoding fall from 58 to 40 thousandths of a core. This ports both, and measures each alone.

## Method

One thread encodes and decodes 40 log objects, of a busy shard's size, 40 times, and the least processor time counts. Figures are medians of three runs, for one append. The rows are those of
`dense`, which sends about 13 in a batch. "Repeated text" is 13 lines of JSON that differ only in an id. The machine, an EPYC, was busy with other work, and runs differed by up to 25%, or 50% for the text.
No cluster was timed.

| encode; decode, in ns | 1 row | 13 rows | 1,000 rows | repeated text |
| --- | --- | --- | --- | --- |
| format 2 | 846; 463 | 1,853; 712 | 81,780; 39,043 | 1,540; 683 |
| appends by hand, alone | 685; 404 | 1,668; 750 | 68,101; 32,734 | 1,241; 649 |
| never compressed, alone | 766; 520 | 1,478; 586 | 31,127; 20,373 | 1,139; 580 |
| both | 642; 407 | 1,235; 555 | 29,585; 22,502 | 1,112; 566 |
| format 2 again, alternately with the next | 842; 418 | 1,874; 765 | 71,251; 34,514 | 1,662; 699 |
| **by hand, and compressed if a sample saves 15%** | 661; 373 | 1,366; 582 | 32,999; 21,662 | 1,338; 661 |

| bytes | 1 row | 13 rows | 1,000 rows | repeated text |
| --- | --- | --- | --- | --- |
| format 2 | 324 | 2,714 | 188,863 | 1,339 |
| never compressed | 323 | 2,763 | 203,411 | 2,159 |
| **by a sample** | 323 | 2,763 | 203,411 | 1,337 |

Writing by hand saves 0.15 to 0.2 µs an append. Its seeming gain at 1,000 rows is noise, as the second run of format 2 shows.

## The choice

Never compressing was built first, as "Store log objects uncompressed, and write appends by hand". It costs the bench's rows 2 to 8% more bytes, but repetitive text 61%, and those bytes cross the link
twice, once to the store and once to the standby. Real logs are often such text, and a takeover's replay is bound by the link. So the writer compresses two samples of 32 KiB and decides for each object.
That gives back about 0.1 µs of the gain at 13 rows. An object says which it is by its two lengths, so a later writer may choose otherwise, for instance by what is scarce, with no new format.

At the 30,000 batches a second of `dense`, the gain is 0.02 cores in the whole cluster, by arithmetic. It is small beside a burst, and about half of the log's encoding for large batches.

A wrong guess: eight samples of 4 KiB. At this level Zstandard looks for a match only every 200 bytes, and found none in so little, so the text stayed plain. Three of 16 KiB misjudged the large batches, whose
first columns compress well. The 15% is a judgement that a byte costs one or two nanoseconds to send and read back, and was not tuned.
