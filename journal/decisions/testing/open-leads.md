# Leads that are still open

Independent model-run tests suspected each of these, and nobody has yet shown it or ruled it out.

| part | lead | evidence |
| --- | --- | --- |
| placement | A node whose log writes took 0.6 s kept its shards for over 40 s | seen, before and after the fixes to placement |
| placement | Appends' p99 in `kill-third` was 1.7 to 4.0 s before those fixes, and 3.2 to 4.5 s after | seen, on a crowded machine |
| repair | After `restore --yes`, a scan since a position had three rows more than its model. A lost delete may explain them | seen once |
| repair | Copying `identity` to a lost `cluster` puts an upgraded cluster at level 3 for a minute | read |
| Kafka | A restore to before an unclean election can leave a cursor above the commit's entry, which holds no epoch, so the loss may go unseen | read |
| Kafka | A worker with `consumer.enable.auto.commit=true` commits offsets that the sink would take for an operator's skip | read |
| Kafka | Behind `Flatten`, a record without a schema that has both `-0.0` and `0.0` is refused | seen |
