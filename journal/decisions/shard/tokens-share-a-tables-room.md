# Tokens share a table's room for rows

## The problem

When a node is short of memory, a tablet may hold a sixteenth of it, and its waiting appends take turns by stream. So a token with 40 streams got 40 turns to another token's
one. Once it had filled the tablet, the other writer waited until a pack was stored. `ShortMemoryTest` showed that as an expected failure.

## How the owner learns the token

| option | result |
| --- | --- |
| By the connection | A relay passes every client's appends over one connection of its own |
| Remember who opened each stream | Posts and staged parts have no open, and a new owner would know nothing unless it were stored |
| A field of the append, which the receiving node sets | Chosen. On a connection it is part of the stream's binding, so no batch grows on the wire |

The field is the name that the audit log gives a token, and is never stored. Nodes set it only from level 5, since a node of 0.4 refuses a field that it does not know.

## What is shared

- A tablet has one waiting line for each token, so tokens take turns before streams do.
- Recent usage has a third level, below namespace and table. A quiet token in a flooded table now ranks as a quiet table would. With one token, the ranking is what it was.
- A full tablet still takes a quarter of its room from each token, until it next has room. Turns alone would not have passed the test, since nothing gets a turn while the tablet is full.

I considered giving that reserve only to tokens other than the heaviest. That needs a count for each token on every append, also while memory is plentiful. Giving it to all costs
nothing until a tablet is full. The node's own limit still bounds the sum, and only an admin can add tokens.

The cost is one copy of the call's small record for each append from a token. It was not measured.
