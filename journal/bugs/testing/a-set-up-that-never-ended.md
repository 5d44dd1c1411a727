# A benchmark's set-up that never ended

**The cause is not known.** One run of `dense-kill --deployed`, among 26 runs of that size, stayed at "Creating 30,000 tables" until it was cut off. Its machine was gone before anyone could read the logs.

22 more set-ups did not hang. At one in 26, that happens by chance two times in five, so it shows little.

I read the path of a create and of an open for a lost wake-up: the client's links and dials, the queue of handshakes, paced polls, and rounds. I found none.
A call has no timeout of its own while its node is heard, so one that a node dropped would look like this. So would something duller.
That line of the narration also covers the load's rehearsal on a throwaway node, and the bench watched only its load processes meanwhile.
If that node, or either blob service, stopped, the clients waited for it without end and nothing was said.

The bench now ends such a run at once, and prints the end of the stopped process's log. That does not explain the hang, but the next one will tell the two cases apart.
Another 40 set-ups, at a sixth of the size, did not hang either.

## A last try, for 0.5

Eight more set-ups of 30,000 tables and as many streams ran `--deployed`, with about a tenth of the jobs and everything on four crowded cores. Each run ended within 150 s, with its checks passed.
In the simulator, 20 clients created 30,000 tables at once and opened a stream on each. Four more seeds did so for 5,000 tables while a node was killed or frozen for good, at points from the first few tables to nearly the last. Every call ended, and none failed.

That makes 30 set-ups of that many tables since the hang. It was seen once, before 0.4, in a bench that could then hang by itself, so the manual no longer lists it. It is still unexplained.

## A hang at the end, which is explained

One run wrote its report and then stood for 165 s, until its nodes were stopped from outside. The bench was waiting on `Process.onExit()` for a load process that had ended 6 s before.
Asked so late, the JDK has forgotten the child, and waits until nothing has its number. The machine had 32,768 numbers, and threads use them too.
A ten-line program showed it: it ended a child, started threads until one had the same number, and asked. A future that was asked for at the start was done, and the late one was not.
The bench and the local cluster now ask at the start. No test holds this, since going through every number takes minutes on most machines.
I did not see that run's stack, and this cannot be the hang in the set-up, where only living processes are waited for.
