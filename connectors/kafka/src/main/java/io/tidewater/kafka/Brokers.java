package io.tidewater.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;

/** Asks Kafka itself for topics' ids. */
final class Brokers implements TopicIds {
    /** With as long a wait for Tidewater, it stays within the 90 s that Connect gives a request. */
    private static final int FIRST_ANSWER_MILLIS = 30_000;

    private final Admin admin;

    Brokers(Map<String, Object> settings) {
        admin = Admin.create(settings);
    }

    void requireAnswer() {
        answerTo(admin.describeCluster(new DescribeClusterOptions().timeoutMs(FIRST_ANSWER_MILLIS))
                .clusterId());
    }

    @Override
    public Map<String, Uuid> fetch(Set<String> topics) {
        var ids = new HashMap<String, Uuid>();
        admin.describeTopics(topics).topicNameValues().forEach((topic, described) -> {
            try {
                ids.put(topic, answerTo(described).topicId());
            } catch (ConnectException e) {
                if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
                    throw e;
                }
            }
        });
        return ids;
    }

    private static <T> T answerTo(Future<T> question) {
        try {
            return question.get();
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (ExecutionException e) {
            String message = "cannot ask " + SinkSettings.BROKERS + ": " + e.getMessage();
            throw e.getCause() instanceof org.apache.kafka.common.errors.RetriableException
                    ? new RetriableException(message, e.getCause())
                    : new ConnectException(message, e.getCause());
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
