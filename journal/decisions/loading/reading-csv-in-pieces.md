# Loading CSV: no strings, and several threads

*Why did loading CSV take over ten times as long as in DuckDB?*

An independent model-run test timed `table create --like` and `append` of 3 million flights at 12.5 s on three cores, against DuckDB's 1.4 s. The aim was twice DuckDB's time.
**It now takes 2.3 to 2.7 s, where it took 11.2 to 12.2. That is within twice the reported figure, but DuckDB took 0.8 to 0.9 s beside our runs, so the true ratio is three, and the aim is not met.**

All times are wall seconds on three cores that the command shares with the node and the store, on a machine whose other cores were busy. The builds ran alternately, three times each.
DuckDB ran in its caller's process, and wrote a database file. The flights are 106 MB in five columns.

| build | `--like` | `append` |
| --- | --- | --- |
| before | 8.8, 9.0, 9.3 | 2.4, 2.7, 2.9 |
| types inferred from characters | 1.0, 1.1, 1.2 | 2.3, 2.5, 2.6 |
| and pieces on several threads | 0.70, 0.77, 0.79 | 1.6, 1.7, 1.9 |

A file of orders was made after the last change, and nothing was tuned on it: 149 MB with doubles, accents, quotes and line breaks in values. It went from 9.7 and 10.6 s to 3.6 and 3.8. DuckDB took 0.9 to 1.3.

## What each change gained

**Inference without strings: 8 s.** Every value became a string, and met up to four regular expressions. `TypeGuess.seePlain` now judges numbers and ISO times in the parser's own array,
and a column that is already text is not looked at.

**Pieces on several threads: nothing, at first.** It took 1.4 and 3.1 s, with twice the CPU. Four more changes made it pay. These figures are from pairs of runs, which vary by about 0.15 s.

| change | why | `--like` | `append` |
| --- | --- | --- | --- |
| days counted without a branch | `LocalDate` branches on the month, so a file in order of time had its reader compiled anew for each month | -0.3 | -0.5 |
| one scan of a piece for quotes and lines, instead of three | the launcher's limit on unrolling probably kept the three from being vectorized | -0.3 | -0.6, with a quieter machine |
| the first eight pieces one at a time | unoptimized code counts its calls, and threads fight over the counters | -0.2 | -0.1 |
| pieces of 512 Ki characters, instead of 2 Mi | less fresh memory, and a shorter wait for the last batch | none | -0.3 |
| SHA-256 on its own thread | it was 0.2 s before parsing began | not used | -0.1 |

A piece is cut at a line break that seems to be outside quotes. Nothing rests on that guess: a piece that was cut inside quotes fails to parse, and the rest of the file is then read on one thread.
So the parser and its rules exist once. `ParallelCsvTest` compares both ways on random files.

## The floor

| part | seconds |
| --- | --- |
| starting two JVMs, and their calls, as measured with a file of two rows | 0.7 |
| parsing twice at DuckDB's speed (estimated) | 0.5 |
| sending 96 MB, and the node's logging of it: 1.4 CPU seconds in the node, and about 0.4 here | 0.6 |
| sum | 1.8 |

So twice DuckDB's time is the floor of this shape of load. Sending cannot overlap parsing, because a load checks every row before it sends one. What is left to gain lies in the node's cost for a byte,
in compiling ahead of time, and in one command that creates the table and loads it, which would save a start and a warm-up.

## Tried and dropped

| idea | result |
| --- | --- |
| only the optimizing compiler | 2.2 and 4.0 s |
| only the quick compiler | 1.4 and 4.4 s |
| replaying the start-up cache's profiles, or lower thresholds | no gain once the first pieces ran alone |
| huge pages, or a smaller young generation | no gain |
| pieces of 256 Ki characters | no faster than 512 Ki |
