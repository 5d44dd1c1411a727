# Small appends could starve a large one for ever

## What was seen

`request-memory` granted whatever fitted. While small appends kept it full, each gap was filled as it opened, and a large ask never fitted. `StallTest` knew this, and used it to show that the status names such a wait.
When other changes shifted its draws, one of its busy writers starved too: it had fallen behind, and so joined its batches into a large one. Being late could thus stop a stream for good.

The first answer was to give the story writers with nothing to join. That changed a fault test's load, and left the fault.

## Options

| option | verdict |
| --- | --- |
| keep freed memory for the oldest ask | If stuck tables hold enough, it never fits, and then blocks everybody |
| let old asks overdraw, as quiet tokens may | A few stuck ones would use up that overdraft |
| **let one ask at a time in beside the budget, once twice the budget has come free without making room for it** | Chosen. It needs no clock, and counts as the one oversized call that the budget already allows for |

## Tests

The story has its old load again, and now expects the large append to be stored and no table to stall. A second story keeps the old checks of the status, with a call that holds half of the memory and never ends.

## Over plain HTTP

A request does not wait for room. It is refused with `busy`, so each attempt came as a newcomer, and none was ever overdue.

| option | verdict |
| --- | --- |
| stop reading the body, and ask as a WebSocket does | A sender who announces a body and stalls would hold its memory. Chunked and gzipped bodies have no size in advance |
| let any refused request in, once every two turnovers | Small ones are refused too, and would take nearly every turn |
| **remember when a request of 64 KiB or more was first refused, by its path and its size's power of two** | Chosen. Its repeat is let in by the rule above. The last 1,024 are kept |

A table whose calls have all been stuck since the refusal gets no turn. One whose own small requests keep ending does, since nothing queues them behind the large one.
`BudgetTest` has those cases, and `OverloadTest` one over real HTTP.
