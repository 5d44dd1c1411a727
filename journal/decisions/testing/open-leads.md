# Leads that are still open

Independent model-run tests suspected each of these, and nobody has yet shown it or ruled it out.

| part | lead | evidence |
| --- | --- | --- |
| placement | A node whose log writes took 0.6 s kept its shards for over 40 s | seen, before and after the fixes to placement |
| placement | Appends' p99 in `kill-third` was 1.7 to 4.0 s before those fixes, and 3.2 to 4.5 s after | seen, on a crowded machine |
| Kafka | Behind `Flatten`, a record without a schema that has both `-0.0` and `0.0` is refused | seen |
| upgrade | In one rolling upgrade two replacements got `schema_conflict` and two repeats 410, probably from nodes of 0.3 | seen once |
| memory | The soak's live heap went 154, 153, 164 and 169 MiB | seen |
| replacing | `Replacer` checks `allow-replace` before its turn, so a writer's replacement can land just after the rule is turned off | read |
| deleting | The collector of parts believes one `Date` that is over 7 days ahead, and their commit would then fail with `no_such_part`. The trash needs the node's clock to agree | read |
| stalls | On starved cores, a delete had not ended after 150 s under extreme settings, and a checkpoint on MinIO took 146 s under overlapping faults | seen once each |
| placement | An owner that asks again and again for its log to be read ahead could hold up a real takeover while memory is full | read |
| repair | An `identity` that is lost after an upgrade is made again from the second bucket's, which stays at level 3 | read |
| loads | `commit --replace` takes a file of only a newline or a byte-order mark among other files | seen once |
| Kafka | Two equal decimal keys of a map, one a number and one Base64, lose a value | seen |
| Kafka | The worker's CPU on Debezium's records is about 1.6 times what it was before the last fixes | one run, on a busy machine |
| placement | With eight runnable threads for each core, three `dev` clusters had not settled after 120 s, and a look-up got 503 after a kill | seen in a crowded run of CI |
