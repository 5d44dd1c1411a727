# A plain POST, and how a tablet remembers its Idempotency-Key

Appending over HTTP needed an open, a handle and an offset, and a webhook or a cron job has nowhere to keep those. `POST /v1/tables/T/rows`
takes a body and an optional key. It had to land once through takeovers, splits and restores, with key state that expires and is bounded.

## Where the key lives

Only the last of these was built. The others were ruled out by reading the code and by arithmetic.

| option | why not |
| --- | --- |
| a stream for each key | Two log writes in a row. Concurrent repeats fence each other. A tablet has 100,000 streams of over 200 bytes, none expires, and they would fill `stream list` |
| a transaction for each key | The same, at 400 bytes, and every row goes through the home |
| an object for each key, with put-if-absent | A PUT for each post, and it is not atomic with the rows |
| a cache at the node that takes the request | Wrong at another node, and after a kill |
| **the key in the append's own record** | One record stores the rows and the key, so whatever carries a tablet's state carries its keys |

So a post is a `Call.Append` with the purpose `post`. Admission, credit, namespaces' limits, large batches, forwarding and permissions are those of any append.
The key chooses the tablet. On the wire it travels in the cursor's place, and the stream's name is one id for the whole node, so a connection binds it once.
In the record the key becomes the stream's name, so a large post's upload holds up no other post, and a concurrent repeat joins it.

A tablet keeps 128 bits of the key's SHA-256, the digest of the rows' values, and a time. Comparing values and not bodies makes the same rows a repeat in another
format, gzipped or not. The digest ignores nulls, so the count of rows is mixed in: otherwise `{"a":1}` and `{"a":1} {}` were the same.
A repeat that comes after the columns have changed is [read again in its key's schema](../../bugs/server/repeats-of-a-post-across-a-change.md).

A post without a key still gets a name, kept for five minutes, because the node itself repeats it through a takeover. Without that, every hand-over would show as a 503.

## Time and memory

- The owner stamps each key by the latest time that the store's clock can show, and logs `forget-keys` by the earliest. So `key-retention` is a setting and no part
  of the format, an idle table forgets too, and a node whose clock is an hour out cuts nothing short (`PostsTest`).
- An hour, and not the day that payment APIs give, since every snapshot of the shard repeats every key. A million keys in an hour is 277 posts a second for each tablet. In a day it would be 11.
- Keys are held against the node's ration by themselves, so a flood of them leaves that table's streams their own room. A full tablet refuses with `too_many_keys`, a 429.
  `busy` would have had the node log the rows again and again for 45 s, and a 413 tells senders to split the body or drop it.
- After `accept-loss` has left holes, a known key is refused, since its rows may be gone. Where the table is ahead of its keys, posts stop as unknown streams do.

## Figures

Two nodes, the blob service without delays and the load shared three cores of a crowded machine, so these are rough.

| | post | a stream's append over HTTP |
| --- | --- | --- |
| one row, quiet shard, median | 19 to 22 ms | 110 to 124 ms |
| one row, back to back | 99 to 100 ms, which is `gather` | 114 to 119 ms |

The stream's route looks the table up for each request. That writes to the log, and the append then waits out the gathering time behind it. A post tries the definition that its
node saw within the last minute. That is exact because a tablet refuses a new post in any schema but its latest, and any refusal that an old definition could cause is followed by a look-up.

| 400,000 rows of five columns, six posts each | plain | gzipped |
| --- | --- | --- |
| JSON Lines, 35 MiB | 0.32 to 0.59 s (0.5 to 1.6 s in two busier runs) | 0.40 to 0.51 s |
| CSV, 18 MiB | 0.23 to 0.37 s | 0.31 to 0.42 s |
| Arrow, 19 MiB | 0.13 to 0.22 s | 0.21 to 0.36 s |

1,500 connections posted a million single rows, each with a key, at 14,000 a second: 122 µs of the nodes' CPU each, p99 0.19 s. The next 20,000 were refused.
The keys took 120 bytes each on the heap, at the owner and at its standby, and a snapshot of 17 MB. Those rows were all alike, and distinct digests would add 8 MB.
After `kill -9` of the owner, a repeat of the first key was answered in 0.13 s. A node with a heap of 1 GiB took 211,507 keys, refused 788,493 and served on.

## What the timing found

- **The loop checked large posts.** When the node that took a post owned its tablet, the router delivered it on the loop, which then hashed 16 MB while every other table waited.
  Checking those on a background thread took the loop's samples in the digest from 38 to 4, over 36 posts. It does not shorten the post itself.
- **A gzipped body was decoded and then refused.** It counted against `request-memory` as sent, and its batch only afterwards. Of 60 bodies of 150 KB that each inflate to 52 MB, a small
  node decoded all, in 26 s, and refused 59. It now counts as inflated from the start.
- Gzip is inflated twice, once only to measure it. That refuses 1.2 GB in 40 ms with no memory, and costs about half of the gap between the two columns above. It stays.

Bodies are decoded at the node that takes them, and not at the owner as a stream's are. CSV's options then need no place on the wire, and the work spreads over the nodes.

## The CLI and the clients gain nothing

Their streams and transactions are already exactly-once, with no time limit and no state for each batch, and `tidewater append` resumes a file. A `post` method would be a second, weaker way
to do the same. They only learn the two error codes.

## What is left

- A post without a key could be stored twice if the node that took it froze for five minutes between two of its own attempts.
