# Tests in tiers, side by side

*Why did the tests take 23 minutes, and what shortens them without dropping a check?*

## The problem

`scripts/test` took 23 minutes on 32 cores, and cleaned and rebuilt even for one suite. Each suite was made to print its processor time.
On a crowded machine they summed to about 19,000 core-seconds, which is ten minutes of 32 cores. The rest was order:

| suite | seconds | why it was long |
| --- | --- | --- |
| all Java tests | 1,040 | Maven tests a module only after those that it depends on, so the modules ran nearly in a row |
| `test_restore.py` | 803 | 23 tests in one process. It also started late, since suites were ordered by their file's size |
| the Python client's | 717 | 27 files in one process |
| Java on MinIO | 599 | two modules in a row |

Eight suites ran at a time, and most of them wait on timers.

## What changed

- Each module, and each Python file, is a suite. `scripts/slow-suites` gives rough times, the longest start first, and one of over 200 s is cut into parts.
- Sixteen run at a time on 32 cores.
- Error Prone compiles into a folder of its own, as one more suite. The clean rebuild was there only so that it saw every file.
- `--quick` is the unit tests and the simulator.

These were not timed one by one: a whole run takes the whole machine.

## Measured

| on 32 cores | seconds |
| --- | --- |
| everything, before | 1,359 |
| everything, from a fresh clone, with a quarter of the cores in other use for the first half | 980 |
| `--quick` on a built tree, with the simulator in four parts | 190 |
| the same in six parts | 151 |

**The aim of 12 minutes is missed.** I had guessed that order was all that was wrong. But the new tests of backups and upgrades raised the sum to 22,100 core-seconds,
which is eleven and a half minutes of every core. The cores are now full throughout, so only less work will help, and four fifths of it is in suites that start real nodes.

## What was not taken

Seven tenths of the test nodes' processor time is the compiler's, since a node compiles what its start-up cache recorded, and then lives for 20 s.

| flags | core-seconds of a node's first 16 s, three nodes |
| --- | --- |
| as deployed | 14.0, 13.9, 15.3 |
| `-XX:-AOTReplayTraining` | 10.8, 10.9, 10.9 |
| and `-XX:CICompilerCount=3` | 7.0, 7.2, 7.1 |

That would halve the cost of a start. But [K14](../../bugs/server/k14-compiler-loses-a-local.md) was a fault of the optimizing compiler, so the tests keep the flags that users run.
Sharing one cluster among a file's tests, and starting one node where three prove nothing more, save the same time honestly.
