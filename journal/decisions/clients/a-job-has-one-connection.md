# A job has one connection, and nodes relay its appends

[The connection](../../../docs/connection.md) says what was built. This replaces the verdicts on relaying in
[one-connection.md](one-connection.md) and [forwarding-appends.md](forwarding-appends.md).

## The problem

A job dialled every owner of its tables. So a moved shard cost its heir a handshake for each writer, jobs that came back together
made about three each, and a client behind a load balancer could not write at all. Lateness made more of them: a client dialled another node after 1 s of
silence, without limit, and replaced a connection whose ping was 5 s old even while the node was answering.

## The relay

- **Two ordinary hops, and no new frame.** The relay is a client of the owner, with the same `Link`, bindings and credit. Rows are not decoded.
- **Each socket thread has its own connections for appends,** so a batch crosses no thread. Other calls stay on the node's shared connection, where a reply of megabytes delays no acknowledgement.
- **Asks go end to end.** My first design charged relayed bytes to a share for each owner. That share is a queue in which a flooding table's
  batches sit ahead of a quiet table's, and only the owner knows which is which.
- **A busy connection gathers appends for 20 ms.** By arithmetic, at 30 nodes each carries under 200 a second, so every append would otherwise be a write. Its gain was not measured by itself.
- **A silent owner is waited for,** 2 s for calls and 4 s for rows. The old relay gave up after 1 s and told the client to dial, which aimed every job at the slowest node.
  Now `unavailable` means doubt, and only `moved` means "try it yourself".
- **A relay remembers the successor that a former owner names.** Otherwise it would send a client's second try to the same wrong node.

## Relay or straight by default

Both were built, as one number: the bytes a second from which an owner is dialled in the background. In "Give a job one connection, and relay its appends" it is the
property `tidewater.straight-from`, where 0 means straight. That variant still relays until the owner answers, so it too works behind a load balancer.

Four nodes of half a core, with TLS, on a crowded machine. Fair weather is two runs each, and the rest one. Both had flow control by the node, the placer, and the first two rows of the next table.

| | relay | straight |
| --- | --- | --- |
| fair: nodes' cores | 1.43, 1.44 | 1.40, 1.26 |
| fair: cores of the load and the store | 0.91, 0.89 | 1.08, 0.85 |
| fair: append p50; p99, s | 0.18, 0.19; 0.54, 0.61 | 0.14, 0.13; 0.40, 0.29 |
| fair: burst p99, s | 3.0, 3.1 | 3.5, 2.8 |
| fair: a node's descriptors | 450, 418 | 894, 854 |
| `reconnect`: append p99; burst p99, s | 6.2; 7.1 | 8.7; 9.3 |
| `all-crawl`: served; back in, s; connections shed | 23%; 10; 0 | 39%; 8; 62 |
| simulated `all-crawl`: served | 42% | 79% |

The release, measured twenty minutes earlier with an older script, had 7.4 and 8.3 s in `reconnect`.

**Neither wins everywhere.** Relaying costs nodes 2 to 14% more CPU and appends 50 ms, and serves less when every node is starved, since each row is read twice and waits in two queues. It halves the
connections and wins when all jobs dial at once. I kept it as the default because four nodes are the best case for going straight: a job's five streams
have 3 owners there and 4.7 among thirty nodes, where forwarding was [measured](forwarding-appends.md) to save a ninth of the CPU. That is an inference. `rolling-restart`, `double` and `kill-third`,
where relaying should gain most, were not measured either way.

## The budget for dials

The simulator's `all-crawl` has 120 jobs, and a handshake there takes a starved node a quarter of a second. Each row adds to the one above.

| | served | dials |
| --- | --- | --- |
| three dials at once, then one in 20 s | 26% | 348 |
| handshakes below appends, none for a client that has gone, and thrift while a node is slow | 42% | 346 |
| after any lateness, one dial in 20 s (with later changes to flow control, which alone gave 33% for the first row) | 54% | 338 |
| no refund for a dial that the client drops | 52% | 293 |
| for comparison, the second row with no dial allowed at all | 56% | 30 |

- Before backlogs were joined, the first row served 5% and made 894 dials. I had expected a budget alone to end that collapse.
- A client cannot tell one slow node from all, so it must try once. What helped most was the node's side, which also covers released clients. Real nodes already skipped
  a closed connection, so part of that row only corrects the simulator.
- Refunds for refused dials had a hole: a dial that the client dropped as unneeded was refunded too.
- Not tried: a flag in the routes that says that most nodes are late, so that nobody dials.

## Smaller choices

- **The newest connection is the relay.** Each is made for a reason, and one rule covers all the reasons.
- **Appends do not change path under way.** Sending them again would double a large stream's window, and letting later ones overtake draws `offset_gap`. Later ones wait instead.
  An append leaves a late relay only once, or a narrow uplink could keep it moving for ever.
- **A job with one URL moves to an owner at its first write.** Otherwise one node would relay for the whole cluster.
- **A load balancer needs no setting.** It is a URL at which a node of another name answers. Scans use it until some node has been reached by its own address, which one dial tests, for at most 300 ms.
- **At the limit of connections, working clients are still displaced, slowly.** Never displacing them would shut out a peer, or a released client that needs this very owner.

## What one connection did to appends' waits

On `dense` as deployed, three runs each, alternately with the release, the append p99 rose from 346 to 409 ms at the median, and the p50 from 150 to 193. Cores fell from 3.36 to 3.12.
The likely cause is an older rule, that appends which arrive together are acknowledged together. With a connection to each owner that was one or two logs. With one connection it is the slowest of five.
An acknowledgement now waits 25 ms at most, and a relay gathers for 5 ms and not 20. Neither change has been measured by itself, and both cost writes.

Together they brought the p50 back, to 151, 158 and 148 ms. That series ran on a starved host, so its p99s (375, 928 and 343 ms, against the release's 955, 879 and 431) say little.
Between runs that were starved alike, the nodes used about 5% more cores than the release. So the saving in cores seems to have been the held acknowledgements, and is gone.
