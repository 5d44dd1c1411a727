# Three known issues had no test, and all three are real

## The problem

Three rows of the known issues named no test, and one of them is the only known way to double a row. An independent model-run test wrote an expected failure for each, in the simulator.
An expected failure can fail for the wrong reason. So each was also run with its cause taken away, and then had to pass.

| fault | what the test does | what goes wrong | it passes if |
| --- | --- | --- | --- |
| A post is stored twice (`KnownRepeatsTest`) | Freezes a node, stores the post through another, and waits until the key is forgotten. The node wakes, and reads its copy 11 s later | The store holds the row twice | The node reads it after 5 s |
| A forgotten upload stays (`KnownStoreTroubleTest`) | Holds an upload, and lets 60 other tables fail to merge for two minutes. It drops the table, and lets the upload land | The file is still there three minutes later | Only 30 tables fail, so that the shard forgets nothing |
| A checkpoint waits for a narrow bucket (the same class) | Sends 160 kB of files through a link of 16 kB/s, with the log in another bucket | Appends take under a second, but the checkpoint takes over 4 s | The link is wide |

## The doubled post stays open

The test runs the real `PostDates`, `Poster` and shard, but the late read is its own doing: it has no socket. So it proves what follows from such a read, and says nothing of how often a real node is that slow.
No small fix is certain. A longer window is still a guess, and a proof needs [a change to every plain request's path](the-assumptions-against-the-last-release.md#why-the-ten-seconds-were-not-fixed).

## What failed

- `TroubleTest`'s narrow bucket does not show the slow checkpoints. On three nodes its files are about 2 kB each, and the burst's p99 was 2.4 s.
- A store that fails every upload abandons too few, since each request is retried for 30 s. A broken encoder fails at once.
- With the link left narrow, the checkpoint had not ended after five minutes. Its uploads were copied after 2 s and given up after about 5 s, as if they stood still.
  The simulated store's plain `put` returns a derived future, which hides the upload's progress and ignores a cancellation. With that line mended in a scratch build, the checkpoint took 10.4 s and sent no copy. So the fault is the simulator's.
  The test does not depend on this, since the files alone need 10 s, and it widens the link after the 4 s.

## What is left

- Let the simulated `put` return its `Transfer`. That can move the figures of every test with a limited link, so it was not done just before a release.
- The other limit on forgotten uploads, of about 2,000 entries for earlier owners, has no test of its own.
