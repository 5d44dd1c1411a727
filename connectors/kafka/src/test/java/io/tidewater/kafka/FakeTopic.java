package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.runtime.InternalSinkRecord;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.sink.SinkRecord;

/** A topic of one partition, with its connector's committed offset. */
final class FakeTopic implements Topics {
    private static final JsonConverter JSON = new JsonConverter();

    static {
        JSON.configure(Map.of("schemas.enable", "false"), false);
    }

    final TopicPartition partition;
    final TreeMap<Long, InternalSinkRecord> records = new TreeMap<>();
    long start;
    long end;

    /** Negative if there is none. */
    long committed = -1;

    String note = "";
    String cluster = "first";
    boolean known = true;
    boolean outdated;
    boolean leaderless;
    boolean compacted;
    final Set<Long> aborted = new HashSet<>();

    /** By the converter or a transform. */
    final Set<Long> refused = new HashSet<>();

    /** The name that the sink sees after the transforms. */
    String renamed;

    boolean hasId = true;
    long openTransaction = Long.MAX_VALUE;
    int leaderEpoch;

    /** What the brokers say. Only the first is ever read. */
    int partitions = 1;

    private int incarnation = 1;

    FakeTopic(String name) {
        partition = new TopicPartition(name, 0);
        renamed = name;
    }

    void write(Object value) {
        write(value, null);
    }

    /** The value is what a converter and transforms have made of the bytes. */
    void write(Object value, byte[] bytes) {
        write(SchemaAndValue.NULL, null, value, bytes);
    }

    void write(SchemaAndValue key, byte[] keyBytes, Object value, byte[] bytes) {
        var schema = value instanceof Struct struct ? struct.schema() : null;
        var original = new ConsumerRecord<byte[], byte[]>(
                partition.topic(),
                0,
                end,
                0,
                TimestampType.CREATE_TIME,
                0,
                0,
                keyBytes,
                bytes,
                new RecordHeaders(),
                Optional.of(leaderEpoch));
        var converted = new SinkRecord(partition.topic(), 0, null, null, schema, value, end)
                .newRecord(renamed, 0, key.schema(), key.value(), schema, value, null);
        records.put(end++, new InternalSinkRecord(new ProcessingContext<>(original), converted));
    }

    void writeJson(String line) {
        byte[] bytes = line.getBytes(UTF_8);
        write(JSON.toConnectData(partition.topic(), bytes).value(), bytes);
    }

    void writeIds(long from, long to) {
        for (long id = from; id < to; id++) {
            writeJson("{\"id\": " + id + "}");
        }
    }

    void makeAgain() {
        incarnation++;
        records.clear();
        start = 0;
        end = 0;
        leaderEpoch = 0;
        forgetCommit();
    }

    Uuid id() {
        return hasId ? new Uuid(7, incarnation) : Uuid.ZERO_UUID;
    }

    void expireBefore(long offset) {
        records.headMap(offset).clear();
        start = offset;
    }

    /** The new leader has only the records before this offset. */
    void electLeaderWith(long offset) {
        records.tailMap(offset).clear();
        end = offset;
        leaderEpoch++;
    }

    /** Changes only what Kafka has, without the metadata that the sink writes. */
    void commit(long offset) {
        committed = offset;
        note = "";
    }

    void forgetCommit() {
        commit(-1);
    }

    @Override
    public int partitionsOf(String topic) {
        return partitions;
    }

    @Override
    public boolean mayBeCompacted(String topic) {
        return compacted;
    }

    @Override
    public Committed fetchCommitted(TopicPartition asked, long from, Cursor to) {
        var offsets = new HashSet<>(records.subMap(from, to.offset()).keySet());
        offsets.removeAll(aborted);
        return new Committed(openTransaction, offsets);
    }

    @Override
    public String clusterId() {
        return cluster;
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> fetchCommits(Collection<TopicPartition> partitions) {
        return committed < 0 ? Map.of() : Map.of(partition, new OffsetAndMetadata(committed, note));
    }

    @Override
    public Map<TopicPartition, CompletableFuture<Long>> fetchEarliest(Collection<TopicPartition> partitions) {
        return answer(partitions, start);
    }

    @Override
    public Map<TopicPartition, CompletableFuture<Long>> fetchEnds(Collection<TopicPartition> partitions) {
        return answer(partitions, end);
    }

    private Map<TopicPartition, CompletableFuture<Long>> answer(Collection<TopicPartition> asked, long offset) {
        CompletableFuture<Long> answer = leaderless
                ? CompletableFuture.failedFuture(new RetriableException("no leader"))
                : CompletableFuture.completedFuture(offset);
        return asked.contains(partition) ? Map.of(partition, answer) : Map.of();
    }

    @Override
    public Map<String, Uuid> fetchIds(Set<String> topics) {
        return known ? Map.of(partition.topic(), outdated ? new Uuid(7, incarnation - 1) : id()) : Map.of();
    }
}
