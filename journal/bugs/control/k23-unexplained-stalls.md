# K23: stalls with no fault on were not reproduced

Seen in benchmarks of earlier builds, as bursts of up to a minute and a live node that was silent for over 1.2 s.

**What was tried.** [The soak](../server/k25-slow-leak.md) kept every collection and safepoint of its two surviving nodes. There was no full
collection but those that the histograms asked for. Of 2,591 safepoints the longest took 0.53 s. With no fault on, the slowest call
of the hour waited 12.2 s and the slowest checkpoint 13.6 s, both while the machine had about five runnable threads to a core.

**What that shows.** Little. The load was light and the heap small, and on so crowded a machine a wait has no one cause. Collections
did not explain a silence of 1.2 s there. Nothing was changed for this bug, and it has no test.
