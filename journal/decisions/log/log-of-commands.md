# The log holds commands, and applying them decides

*Why is a record judged when it is applied?*

## The problem

An owner has one log object in flight for 40 to 150 ms, and gathers the next meanwhile. A request that arrives then has
to be judged against a state that includes records which are not stored yet and may never be. The starting design implies
the usual answer: decide first, log the decision, and keep a second, speculative copy of the state to decide against.

Two of the failures that we studied come from that second copy. Lance kept a batch in its memtable after the log write
failed, and its readers could miss a sealed memtable until the flush committed.

## Options

| option | what it needs | verdict |
| --- | --- | --- |
| Decide against speculative state, log decisions | an overlay for every kind of state (offsets, generations, the base pointer), thrown away on a fence; a separate barrier for every refusal, since rule R6 forbids refusing from memory | not built |
| Allow no decision while a write is in flight | nothing more | not built: it is the third option with the same latency and more code |
| Log the request, and let `apply` validate it | records that may turn out invalid | chosen |

We reasoned about these and measured only the one chosen.

## Why

With commands in the log there is one state, and one function that changes it. A repeated batch, a gap, a fenced token, a
seal with nothing to seal and a merge out of turn are all outcomes of `Manifest.apply`, so each has passed through the log
by construction. Rule R6 then needs code only for reads. A replay runs the same checks as the owner did, so a stale or
confused owner cannot commit what a replay would not.

## What it costs

- A repeated batch is stored in the log a second time, until the next trim. It is never packed.
- At first a pass started only once its seal had counted, so an idle checkpoint was three trips to the store in a row.
  Commands turned out to make the cure safe. If no rows for the tablet are ahead of the seal in the log, the generation
  is already final, so the pass starts at once. Its `Merged` record follows the seal, and `apply` refuses it unless its
  generations are sealed and its files hold exactly their rows.
- Rows must be validated before the owner knows that the tablet exists. Schemas never change once a table has them, so a
  node remembers them and checks rows on the socket's thread.

## One loop for a node, not one for a shard

The starting design has a state machine for each shard. We run all of a node's shards, its pass queue and its placement
on one thread. Applying a record touches two maps and copies no rows, so the loop has little to do, and in return the
queue, the memory budget and the routes need no locks or messages between threads.
