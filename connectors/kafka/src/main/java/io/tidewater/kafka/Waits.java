package io.tidewater.kafka;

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
