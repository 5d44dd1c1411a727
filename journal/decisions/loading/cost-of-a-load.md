# What a large load by the command line costs, and how it was cut

An independent model-run trial found that `append` took 12 to 14 times PyIceberg's CPU. The aim was a third of that.
**The command's own CPU fell 2.2 to 2.9 times, so the aim is not met.** What remains is below.

All figures are CPU seconds of the command, on four cores of an EPYC whose other cores were overloaded throughout. The same
run varied by up to 20%, so old and new were run alternately. The node was the same for both.

## Where it went

For 3 million flights as Parquet, half was the JIT, and an eighth was the connection's thread. Decoding the file was under a
fifth, though it ran twice: once to check it, and once to send it. Each batch was encoded and validated three times. For CSV,
each cell also became a string, an object and then a slot.

## Results

Medians of three, with the range. `trips` was generated after the last change, and nothing was tuned on it.

| input | MB | before | after | ratio |
| --- | --- | --- | --- | --- |
| flights, Parquet | 16 | 3.85 (3.7-4.0) | 1.74 (1.7-1.9) | 2.2 |
| flights, CSV | 127 | 7.25 (6.6-7.4) | 2.74 (2.5-3.3) | 2.6 |
| flights, JSON Lines | 277 | 8.19 (7.5-8.3) | 3.59 (3.3-3.7) | 2.3 |
| 10,000 rows of 1,000 columns, Parquet | 59 | 4.97 (4.3-5.0) | 2.28 (2.3-2.7) | 2.2 |
| 6 million trips, Parquet | 55 | 8.23 (7.5-9.1) | 3.56 (3.2-3.6) | 2.3 |
| trips, CSV | 360 | 16.3 (14.6-20.3) | 5.61 (5.3-5.8) | 2.9 |
| trips, JSON Lines | 816 | 21.6 (20.9-22.3) | 7.90 (7.9-9.0) | 2.7 |

Two more untuned inputs were run once each, before the change to the heap. Orders, with decimals and accented text, gained
2.0, 3.5 and 2.3 times as Parquet, CSV and JSON Lines. Events, with uuids, zones and nested values, gained 1.8, 4.2 and 5.4.

The node adds 1.0 s for flights either way. For trips it went from 4.2-5.0 s to 3.0-3.2, probably since batches are fuller.
Counting it, the gain is 1.8 to 2.4 times.

## What each change gains by itself

The final build with one change taken out, on flights. Medians of three. Differences under 0.3 s are within the noise.

| without | Parquet | CSV |
| --- | --- | --- |
| reading plain spellings straight from characters (`PlainText`) | not used | +1.6 |
| keeping the checked batches in a temporary file (`KeptBatches`) | +0.2 | +0.6 |
| masking WebSocket messages in one loop (`MaskedMessages`) | +0.6 | none seen |
| the launcher's compiler thresholds and young generation | +0.4 | +0.2 |
| Parquet's word-at-a-time decoding, and batches of more than 8,192 rows | +0.3 | not used |
| encoding values in runs | +0.1 | none seen |

Encoding and validating once, guessing JSON's next key, and CSV cells without strings could not be taken out alone.

The young generation matters more for memory. Pages and batches under way outlived the small survivor space, and the serial
collector grew the heap instead of collecting: to 800 MB for a Parquet file of 200 MB. It now stays at 216 MB.

## The roofline

| part, for flights | Parquet | CSV | JSON Lines |
| --- | --- | --- | --- |
| starting a JVM and appending one row | 0.7 | 0.7 | 0.7 |
| SHA-256 for the stream's cursor, at 1.5 GB/s | 0.01 | 0.08 | 0.18 |
| copying 96 MB of rows to the temporary file, back, and to a socket (estimated) | 0.15 | 0.15 | 0.15 |
| decoding, as pyarrow's own readers take here | 0.4 | 0.95 | 2.3 |
| sum | 1.3 | 1.9 | 3.3 |
| a third of the old cost | 1.3 | 2.4 | 2.7 |
| now | 1.7 | 2.7 | 3.6 |

So at this size the aim for Parquet equals the floor of a JVM that compiles nothing. The rest is warming up, 0.4 to 0.6 s in
the compilers and 0.2 s in the interpreter, and a flat profile of copies. Three things could still move it:

- Code that is compiled ahead of time, which this JDK's cache does not hold.
- Tokenizers of our own on bytes. Decoding to characters and the two libraries are about a third of a text load. We kept the
  libraries, since every rule about quotes and escapes would have to be written twice.
- Decoding Parquet straight into the native encoding, which would save two copies of each value.

## Tried and dropped

| idea | result |
| --- | --- |
| only the quick compiler | 2.9 s against 3.2 for Parquet, but 6.8 against 4.2 for JSON Lines |
| only the optimizing compiler | no better than both |
| huge pages | up to 0.5 s better in some runs, and none in others. The flag does not exist on macOS |
| keeping every batch, and dropping the second read | Parquet grows sixfold when decoded, so a large backfill would fill the temporary folder |
| a mask of zero, which Netty skips | not built: the protocol asks for masks that a sender cannot choose |

The first guess was that parsing twice was half of the cost. Parsing once, with the plain spellings, took Parquet only from
4.1 to 3.5 s. A first measurement of `KeptBatches` showed no gain at all, since the missing temporary folder that was meant to
switch it off had been made by the command.
