package io.tidewater.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** Asks Kafka itself, through an admin client. */
final class Brokers implements Topics {
    /** With as long a wait for Tidewater, it stays within the 90 s that Connect gives a request. */
    private static final int FIRST_ANSWER_MILLIS = 30_000;

    private final Admin admin;
    private final String group;
    private final Map<String, Object> access;
    private final Map<String, Integer> partitionCounts = new HashMap<>();
    private @Nullable String clusterId;
    private @Nullable Witness witness;

    Brokers(SinkSettings settings) {
        access = settings.kafka();
        admin = Admin.create(access);
        group = settings.consumerGroup();
    }

    void requireAnswer() {
        answerTo(admin.describeCluster(new DescribeClusterOptions().timeoutMs(FIRST_ANSWER_MILLIS))
                .clusterId());
    }

    @Override
    public String clusterId() {
        if (clusterId == null) {
            clusterId = String.valueOf(answerTo(admin.describeCluster().clusterId()));
        }
        return clusterId;
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> fetchCommits(Collection<TopicPartition> partitions) {
        if (partitions.isEmpty()) {
            return Map.of();
        }
        var asked = Map.of(group, new ListConsumerGroupOffsetsSpec().topicPartitions(partitions));
        var commits = new HashMap<TopicPartition, OffsetAndMetadata>();
        try {
            answerTo(admin.listConsumerGroupOffsets(asked).partitionsToOffsetAndMetadata(group))
                    .forEach((partition, offset) -> {
                        if (offset != null) {
                            commits.put(partition, offset);
                        }
                    });
        } catch (ConnectException e) {
            if (!(e.getCause() instanceof GroupAuthorizationException)) {
                throw e;
            }
            throw new ConnectException(
                    "the " + SinkSettings.KAFKA + "* settings need the right to describe the group " + group, e);
        }
        return commits;
    }

    @Override
    public Map<TopicPartition, CompletableFuture<Long>> fetchEarliest(Collection<TopicPartition> partitions) {
        return askLeaders(partitions, OffsetSpec.earliest());
    }

    @Override
    public Map<TopicPartition, CompletableFuture<Long>> fetchEnds(Collection<TopicPartition> partitions) {
        return askLeaders(partitions, OffsetSpec.latest());
    }

    private Map<TopicPartition, CompletableFuture<Long>> askLeaders(
            Collection<TopicPartition> partitions, OffsetSpec which) {
        var described = admin.describeTopics(partitions.stream()
                        .map(TopicPartition::topic)
                        .distinct()
                        .toList())
                .topicNameValues();
        var answers = new HashMap<TopicPartition, CompletableFuture<Long>>();
        for (TopicPartition partition : partitions) {
            answers.put(
                    partition,
                    Objects.requireNonNull(described.get(partition.topic()))
                            .toCompletionStage()
                            .thenCompose(topic -> askLeader(topic, partition, which))
                            .exceptionally(thrown -> {
                                throw failureOf(Objects.requireNonNullElse(thrown.getCause(), thrown));
                            })
                            .toCompletableFuture());
        }
        return answers;
    }

    /** The admin client would look for a missing leader again and again, without a pause. */
    private CompletionStage<Long> askLeader(TopicDescription topic, TopicPartition partition, OffsetSpec which) {
        if (topic.partitions().stream()
                .noneMatch(each -> each.partition() == partition.partition()
                        && each.leader() != null
                        && !each.leader().isEmpty())) {
            throw new LeaderNotAvailableException(partition + " has no leader");
        }
        return admin.listOffsets(Map.of(partition, which))
                .partitionResult(partition)
                .toCompletionStage()
                .thenApply(found -> found.offset());
    }

    @Override
    public Map<String, Uuid> fetchIds(Set<String> topics) {
        var ids = new HashMap<String, Uuid>();
        admin.describeTopics(topics).topicNameValues().forEach((topic, described) -> {
            try {
                TopicDescription found = answerTo(described);
                ids.put(topic, found.topicId());
                partitionCounts.put(topic, found.partitions().size());
            } catch (ConnectException e) {
                if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
                    throw e;
                }
            }
        });
        return ids;
    }

    @Override
    public int partitionsOf(String topic) {
        return Objects.requireNonNull(partitionCounts.get(topic));
    }

    @Override
    public boolean mayBeCompacted(String topic) {
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try {
            return answerTo(admin.describeConfigs(List.of(resource)).all()).values().stream()
                    .map(config -> config.get(TopicConfig.CLEANUP_POLICY_CONFIG))
                    .anyMatch(policy -> policy == null || policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT));
        } catch (ConnectException e) {
            if (!(e.getCause() instanceof AuthorizationException)) {
                throw e;
            }
            return true;
        }
    }

    @Override
    public Committed fetchCommitted(TopicPartition partition, long from, Cursor to) {
        if (witness == null) {
            witness = new Witness(access);
        }
        return witness.fetchCommitted(partition, from, to);
    }

    @Override
    public void forget(TopicPartition partition) {
        if (witness != null) {
            witness.forget(partition);
        }
    }

    private static <T> T answerTo(Future<T> question) {
        try {
            return question.get();
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (ExecutionException e) {
            throw failureOf(Objects.requireNonNullElse(e.getCause(), e));
        }
    }

    private static ConnectException failureOf(Throwable cause) {
        String message = "cannot ask " + SinkSettings.BROKERS + ": " + cause;
        return cause instanceof org.apache.kafka.common.errors.RetriableException
                ? new RetriableException(message, cause)
                : new ConnectException(message, cause);
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        if (witness != null) {
            witness.close();
        }
    }
}
