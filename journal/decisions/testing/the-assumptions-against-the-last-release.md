# Each assumption that 0.4 did not have must be one that no system could do without

## The problem

A review found the assumptions in the guarantees wider than 0.4's. That release had six, and listed 23 ways to lose, double or change rows as known issues. This one has more assumptions, and listed none.
Moving a fault from one page to the other cures nothing. So I put one question to each new or wider assumption: **could any program in Tidewater's place tell the bad case from the good one?**

## The verdicts

| assumption | in 0.4 | could a program tell? | verdict |
| --- | --- | --- | --- |
| The store is consistent at every endpoint, and also while it is degraded | Implied by its first assumption, and two known issues | No. The store answers a write that broke its condition just as one that kept it | Stays. It only spells out the old one |
| A paused node may acknowledge rows after a bucket was wound back | A known issue | No. The node cannot reach the one bucket that shows it. The store has already broken "keeps what it has confirmed" | Stays |
| Each endpoint leads to one store | Wider: each bucket's *name* did | No. A byte copy behind the same endpoint gives the same answers | Stays, and is narrower |
| The store's clock measures waiting periods | The same | | Stays |
| A process runs its exit handlers | Part of a known issue | No code runs. The rows were never acknowledged, so no promise covers them | Stays |
| An input ends where its producer meant it to | A known issue | Not from a pipe, whose bytes are the same. Where Tidewater runs the producer it can, and does | Stays |
| A plain request is not held on its way for long | Part of a known issue | No. Such a request does not say when it was sent | Stays. It named only proxies, but a sender's kernel also holds a request while a suspended machine does not answer, so it now names networks too |
| Stock readers filter correctly | The same, under another heading | No. The catalog never sees a filter | Stays |
| A Kafka topic keeps its id | Unstated | No. That is Kafka's own contract, and a topic that was made again looks the same | Stays |
| A signature works until it expires | A known issue | No. Only the store checks it. The operator can turn signatures off, and vended keys are off until asked for | Stays |
| Debezium's events tell what the database did | New, with the feature | Not for what is left. [The sink stops](../clients/a-copy-needs-proof.md) wherever the events give a sign | Stays |
| A node that wakes reads its sockets within ten seconds | Part of a known issue | **Yes.** The kernel can date the bytes that it receives. This assumes something of Tidewater's own speed, and the same page says that nodes may pause at any moment | **A known issue again** |

Outside the assumptions, one promise is weaker: a program that lists a table's folder may wait 16 times as long for a version. The guarantees say so in place, a rule restores the old behaviour, and the changelog has that step.

## Why the ten seconds were not fixed

The fault needs a freeze of over five minutes, a copy of a post in the frozen node's socket, and then ten seconds in which the node's timer runs but its event loop does not read that socket. [A later test](the-last-three-expected-failures.md) shows the doubled row in the simulator.

| option | why not |
| --- | --- |
| The kernel's receive time | Netty does not give it for TCP |
| Date each connection's first request after a freeze by that freeze, however late it is read | It leaves the connections that have not been accepted, and an event loop that stalls while the timer runs |
| Date a request by the last turn in which its event loop found nothing to read | That would be a proof for plain sockets. But a busy loop may find something in every turn, and would then refuse good posts. Bytes also wait in TLS's handshake queue |
| A longer window | Still a guess, and keyed posts are refused for all of it |

The third is the one to build, with a look at each idle socket in place of an empty turn. It changes the path of every plain request, which was too much to do safely just before a release.
