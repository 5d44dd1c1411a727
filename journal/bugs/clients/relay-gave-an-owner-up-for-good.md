# A relay gave an owner up for good

Seed 77 of the random campaign never finished: five minutes after every fault had healed, a client behind a load balancer was still told
"node-2 cannot reach node-1". Its appends went through, since they have connections of their own. A client that can dial the owner would have hidden this.

A relay marks an owner as lost when it hears that a connection has failed, probes it, and cleared the mark only on hearing that a connection was up.
But it hears of both of the node's connections to that peer, and its probe uses one. A probe on a connection that is up already is answered, and brings no news.
Now an answered probe clears the mark, and that alone makes the seed pass.

The seed failed only after an unrelated change of timing, so a thousand seeds are thin cover for relays.
