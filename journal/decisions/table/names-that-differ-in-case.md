# A name that differs from another only in case is refused

## The problem

Trino lowers every name. With `shop.Orders` beside `shop.orders`, a query for the first gave the rows of the second, with no error. The Kafka sink makes such names from topics.

A table's home is a hash of its exact name, so twins live on different shards, and no shard can refuse one by itself.

## Options

None of these but the last was built.

| option | cost |
| --- | --- |
| Refuse capitals, or fold names | Breaks programs of 0.4. Folding would also move existing tables to other shards |
| Ask every shard at every creation | A read of the store for each shard, and no table could be created while any one shard or bucket is down. Today it can |
| Reserve the name at the shard of its lower-case form | A stored entry for each such table, to be released at its drop and carried through splits, restores and accepted losses. It does nothing for namespaces |
| Claim an object in the store for each name | A PUT for each creation, and a key that is deleted and used again, which the fence's rules avoid everywhere else |
| Mark the namespace, and ask every shard only there | Chosen |

## How it works

One of any two twins has a capital letter. The first such name sets `mixed_case` in its namespace's rules, which already reach every shard and survive splits and backups. Only a creation in a
marked namespace asks the other shards, and the creations that wait at one shard share a search. A cluster that keeps to lower case sends no further call.

Each shard lists a creation in memory before it looks at the mark, so of two that race at least one finds the other. That one gets `busy`, and its client tries again after a random pause.
The refusal itself is `bad_request`. With `table_exists`, a client that creates a table "if it does not exist" would look for the name, miss it, and try for ever.

A shard marks the namespaces of its own older tables once the cluster is at level 5. Twins that already exist stay. The manual's catalog for Trino sets
`case-insensitive-name-matching`, which makes them an error there.

## What it costs

From Python, on two nodes of `tidewater dev` with 12 shards, which shared four busy cores. Each case ran twice.

| | lower case | with capitals |
| --- | --- | --- |
| one creation | 6 to 29 ms | 26 to 168 ms |
| 1,000 creations, 100 at a time | 1.0 and 1.7 s | 4.4 and 4.1 s |
