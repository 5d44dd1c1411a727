package io.tidewater.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;

/** A task must give its thread back now and then, or it would lose its partitions and could not be stopped. */
final class Waits {
    private static final int MOST_SECONDS = 10;

    private Waits() {}

    /** Gives them a second, and leaves it to the caller to see how they fared. */
    static void awaitBriefly(Collection<? extends CompletableFuture<?>> work) {
        if (!work.isEmpty()) {
            CompletableFuture.allOf(work.toArray(CompletableFuture<?>[]::new))
                    .handle((done, thrown) -> true)
                    .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                    .join();
        }
    }

    /** Is empty if the answer is yet to come, or the question must be asked again. */
    static <T> Optional<T> answerIfAny(Future<T> question) {
        return question.isDone() ? awaitIfComing(question) : Optional.empty();
    }

    /** The same after a wait. */
    static <T> Optional<T> awaitIfComing(Future<T> question) {
        try {
            return Optional.of(await(question, "Kafka"));
        } catch (RetriableException e) {
            return Optional.empty();
        }
    }

    /** The answers that come within a second. */
    static <K, T> Map<K, T> briefAnswers(Map<K, CompletableFuture<T>> questions) {
        awaitBriefly(questions.values());
        var answers = new HashMap<K, T>();
        questions.forEach((key, question) -> answerIfAny(question).ifPresent(answer -> answers.put(key, answer)));
        return answers;
    }

    /** After a {@link RetriableException} the work goes on, and Connect brings the same records to wait for it again. */
    static <T> T await(Future<T> work, String whose) {
        try {
            return work.get(MOST_SECONDS, TimeUnit.SECONDS);
        } catch (TimeoutException e) {
            throw new RetriableException("still waiting for " + whose, e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new ConnectException(e.getCause());
        }
    }
}
