# Timers look only at tablets that have changed or fallen due

Three timers walked every tablet of a shard: the merge trigger each second, background publishing every 2 s, and the stall monitor every 3 s. By
the figures below that is about a quarter of a second of the loop in each second for a million tables, with nothing being written.

Each now keeps an `Agenda`. The manifest says which tablets a log object changed, and a look at a tablet answers with the time of the next: the end
of its merge period, the next round, or never. The timers and their intervals stayed, and tablets are visited in the manifest's order, so seeds 1 to
200 of the simulator kept their digests. A timer for each tablet was not built. It would have changed every history, and it runs on the monotonic clock,
while merge periods follow the wall clock. When that goes back, an agenda looks at all its waiting tablets.

| one node on 4 cores, nothing written; three samples of 10 s from one run each | ms of the loop's CPU a second |
| --- | --- |
| 40,000 empty tables, walking | 22.7, 22.5, 23.3 |
| 40,000 empty tables, agendas | 12.9, 13.6, 13.4 |
| 1 table, agendas | 28.5, 24.5, 24.2 |

The last row was a surprise, and was not explained. That node had just started without its start-up cache, so its ticks may have been
interpreted. The machine was shared, too. Take the gain as rough.

Still in proportion to the tablets: a round of packing and its snapshot, a takeover, and the sweep of an ended epoch. A tablet that has
work outstanding, or merges that wait to be published, is still looked at in every round.

In the same change, `Merger` got one sealed stage in place of four fields that had to agree. Publishing and offering keep their own
state, since a tablet's next pass runs while its last merge is being published, and one state cannot hold both.
