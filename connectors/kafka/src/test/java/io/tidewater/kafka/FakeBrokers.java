package io.tidewater.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.RetriableException;

/** Several topics. While the brokers are silent a sink can send nothing, and throws at once as it would after a long wait for Tidewater. */
final class FakeBrokers implements Topics {
    final List<FakeTopic> topics = List.of(new FakeTopic("a"), new FakeTopic("b"));
    boolean silent;

    FakeTopic topicOf(TopicPartition partition) {
        return topics.stream()
                .filter(topic -> topic.partition.equals(partition))
                .findAny()
                .orElseThrow();
    }

    @Override
    public Map<String, Uuid> fetchIds(Set<String> names) {
        return ask(topic -> topic.fetchIds(names));
    }

    @Override
    public int partitionsOf(String topic) {
        return 1;
    }

    @Override
    public boolean mayBeCompacted(String topic) {
        return false;
    }

    @Override
    public Committed fetchCommitted(TopicPartition partition, long from, Cursor to) {
        return topicOf(partition).fetchCommitted(partition, from, to);
    }

    @Override
    public String clusterId() {
        return "first";
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> fetchCommits(Collection<TopicPartition> partitions) {
        return ask(topic -> topic.fetchCommits(partitions));
    }

    @Override
    public Map<TopicPartition, CompletableFuture<Long>> fetchEarliest(Collection<TopicPartition> partitions) {
        var answers = new HashMap<TopicPartition, CompletableFuture<Long>>();
        partitions.forEach(partition -> answers.putAll(topicOf(partition).fetchEarliest(partitions)));
        answers.replaceAll(
                (_, answer) -> silent ? CompletableFuture.failedFuture(new RetriableException("no answer")) : answer);
        return answers;
    }

    @Override
    public Map<TopicPartition, CompletableFuture<Long>> fetchEnds(Collection<TopicPartition> partitions) {
        return ask(topic -> topic.fetchEnds(partitions));
    }

    private <K, V> Map<K, V> ask(Function<FakeTopic, Map<K, V>> question) {
        if (silent) {
            throw new RetriableException("no answer");
        }
        var answers = new HashMap<K, V>();
        topics.forEach(topic -> answers.putAll(question.apply(topic)));
        return answers;
    }
}
