# K102: The Kafka sink stored a new topic's records twice while a broker gave the old id

It was known from reading, and had been given up because the admin client cannot choose its broker.

**Cause.** The admin client named the stream, but Connect's consumer fetched the records. Each has its own view of the topic.

**Fix.** The consumer fetches by id, so its id is the records' own. The sink [reads it](../../decisions/clients/kafka-sink-looks-into-the-worker.md), and takes no record until the two agree.

| the other way | why not |
| --- | --- |
| Leaders' epochs | Both topics begin at epoch 0 |
| Fetch the last stored record again, or look up its time, before each flush | It costs every user a request to each leader, and misses a topic that is loaded with the same events |
| Compare records once the new id is known | It shows that some were stored under the old id, but not from which offset |

**Test.** `SinkTest.aNewTopicIsStoredOnceThoughABrokerStillGivesTheOldId` was expected to fail. It no longer waits for a commit while the broker lags, since none now comes. Kafka is a fake there.
`test_kafka.py` checks that a real worker shows its ids, and makes a topic again.

**Cost.** The partition waits for the broker, and is read again meanwhile. If `tidewater.kafka.bootstrap.servers` names another cluster with the same topic, it waits for good, and the log says why.
