import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka's client for a Python test. It answers each line of JSON, {@code [verb, topic, argument]}, with another. */
public final class Topics {
    private final Map<String, Object> settings;
    private final Admin admin;
    private KafkaProducer<String, String> producer;
    private KafkaProducer<String, String> open;

    private Topics(String broker) {
        settings = Map.of(
                "bootstrap.servers", broker,
                "request.timeout.ms", 170_000,
                "default.api.timeout.ms", 180_000,
                "delivery.timeout.ms", 180_000,
                "max.block.ms", 180_000,
                "max.in.flight.requests.per.connection", 1);
        admin = Admin.create(settings);
    }

    public static void main(String[] arguments) throws Exception {
        var topics = new Topics(arguments[0]);
        var json = new ObjectMapper();
        var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line; (line = input.readLine()) != null; ) {
            JsonNode words = json.readTree(line);
            String topic = words.get(1).asText();
            Object answer =
                    switch (words.get(0).asText()) {
                        case "create" -> topics.create(topic, words.get(2).asInt());
                        case "delete" -> topics.admin.deleteTopics(List.of(topic)).all().get();
                        case "expire" -> topics.expire(topic, words.get(2).asLong());
                        case "offsets" -> topics.readOffsets(words.get(2).asText());
                        case "commit" -> topics.commit(topic, words.get(2).get(0).asText(), words.get(2).get(1));
                        case "send" -> topics.send(topic, words.get(2));
                        case "abort" -> topics.abort(topic, words.get(2).asText());
                        case "begin" -> topics.begin(topic, words.get(2).asText());
                        case "end" -> topics.end(words.get(2).asBoolean());
                        case "dead-letters" -> topics.readDeadLetters(topic);
                        default -> throw new IllegalArgumentException(line);
                    };
            System.out.println(json.writeValueAsString(answer));
        }
    }

    /** It also starts a producer that knows nothing of an earlier topic of that name. */
    private Object create(String topic, int partitions) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 1))).all().get();
        producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        return null;
    }

    /** Each record is {@code [partition, value]}. */
    private Object send(String topic, JsonNode records) throws Exception {
        var sent = new ArrayList<Future<?>>();
        for (JsonNode each : records) {
            sent.add(producer.send(new ProducerRecord<>(topic, each.get(0).asInt(), "key", each.get(1).textValue())));
        }
        for (var each : sent) {
            each.get();
        }
        return null;
    }

    /** Deletes partition 0's records before this offset, as retention does. */
    private Object expire(String topic, long offset) throws Exception {
        return admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset))).all().get();
    }

    /** The record and its marker take two offsets of partition 0. */
    private Object abort(String topic, String value) throws Exception {
        var own = new HashMap<>(settings);
        own.put("transactional.id", "aborting");
        try (var aborting = new KafkaProducer<>(own, new StringSerializer(), new StringSerializer())) {
            aborting.initTransactions();
            aborting.beginTransaction();
            long offset = aborting.send(new ProducerRecord<>(topic, 0, "key", value)).get().offset();
            aborting.abortTransaction();
            var partition = new TopicPartition(topic, 0);
            while (admin.listOffsets(Map.of(partition, OffsetSpec.latest())).partitionResult(partition).get().offset() < offset + 2) {
                Thread.sleep(50);
            }
        }
        return null;
    }

    /** Leaves a record of partition 0 in an open transaction. */
    private Object begin(String topic, String value) throws Exception {
        var own = new HashMap<>(settings);
        own.putAll(Map.of("transactional.id", "open", "transaction.timeout.ms", 600_000));
        open = new KafkaProducer<>(own, new StringSerializer(), new StringSerializer());
        open.initTransactions();
        open.beginTransaction();
        open.send(new ProducerRecord<>(topic, 0, "key", value)).get();
        return null;
    }

    private Object end(boolean commits) {
        if (commits) {
            open.commitTransaction();
        } else {
            open.abortTransaction();
        }
        open.close();
        return null;
    }

    /** Each is {@code [partition, offset, metadata]}. */
    private List<List<Object>> readOffsets(String group) throws Exception {
        var offsets = new ArrayList<List<Object>>();
        admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get()
                .forEach((place, each) -> offsets.add(List.of(place.partition(), each.offset(), each.metadata())));
        return offsets;
    }

    /** Says whether it could, which it cannot while the group has members. */
    private boolean commit(String topic, String group, JsonNode offsets) throws InterruptedException {
        var all = new HashMap<TopicPartition, OffsetAndMetadata>();
        for (JsonNode each : offsets) {
            all.put(new TopicPartition(topic, each.get(0).asInt()), new OffsetAndMetadata(each.get(1).asLong(), each.get(2).asText()));
        }
        try {
            admin.alterConsumerGroupOffsets(group, all).all().get();
            return true;
        } catch (ExecutionException refused) {
            return false;
        }
    }

    /** Each value, with why it was refused. */
    private Map<String, String> readDeadLetters(String topic) {
        var letters = new TreeMap<String, String>();
        var partition = new TopicPartition(topic, 0);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            for (long end = consumer.endOffsets(List.of(partition)).get(partition); consumer.position(partition) < end; ) {
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    byte[] why = record.headers().lastHeader("__connect.errors.exception.message").value();
                    letters.put(record.value(), new String(why, UTF_8));
                }
            }
        }
        return letters;
    }
}
