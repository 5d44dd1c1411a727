package io.tidewater.client.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Puts a question that any node can answer to one node after another, until one does or the result is cancelled. */
final class Inquiry {
    /** What every inquiry of one router shares. */
    record Context(
            Transport transport,
            Scheduler scheduler,
            RouterOptions options,
            Nodes nodes,
            Patience patience,
            Predicate<String> doubted) {}

    final CompletableFuture<Reply> result = new CompletableFuture<>();

    private final Context context;
    private final Function<String, Call<?>> callFor;
    private final Set<String> tried = new HashSet<>();
    private int rounds;
    private int silences;
    private int attemptsAbandoned;
    private @Nullable String address;
    private @Nullable Future<?> request;
    private Scheduler.@Nullable Timer timer;

    Inquiry(Context context, Function<String, Call<?>> callFor) {
        this.context = context;
        this.callFor = callFor;
        result.whenCompleteAsync((reply, thrown) -> abandonAttempt(), context.scheduler());
    }

    /** The node that is being asked now. */
    @Nullable
    String address() {
        return address;
    }

    void askNext() {
        abandonAttempt();
        if (result.isDone()) {
            return;
        }
        Scheduler scheduler = context.scheduler();
        String next = context.nodes().choose(tried, context.doubted(), scheduler.random());
        if (next == null) {
            tried.clear();
            timer = scheduler.schedule(Backoff.RETRY.after(++rounds, scheduler.random()), this::askNext);
            return;
        }
        tried.add(next);
        address = next;
        Call<?> call = callFor.apply(next);
        var sent = Requests.send(context.transport(), next, List.of(call));
        request = sent;
        int attempt = attemptsAbandoned;
        long sentNanos = scheduler.nanoTime();
        timer = scheduler.schedule(patience().plusMillis(Requests.waitMillis(call)), () -> {
            silences++;
            failed(next, new TidewaterException(ErrorCode.UNAVAILABLE, next + " did not answer"));
        });
        sent.whenCompleteAsync(
                (replies, thrown) -> {
                    if (attempt == attemptsAbandoned) {
                        finished(next, call, sentNanos, replies, thrown);
                    }
                },
                scheduler);
    }

    /** One silent node is probably frozen. More mean that the cluster or this process is slow, so waits grow. */
    private Duration patience() {
        Duration grown = context.patience().doubtAfter().multipliedBy(1L << Math.min(silences, 10));
        Duration cap = context.options().requestTimeout();
        return grown.compareTo(cap) < 0 ? grown : cap;
    }

    private void finished(String from, Call<?> call, long sentNanos, List<Reply> replies, @Nullable Throwable thrown) {
        TidewaterException fault = Requests.faultOf(from, 1, replies, thrown);
        if (fault != null) {
            failed(from, fault);
            return;
        }
        context.nodes().answered(from);
        context.patience().answered(sentNanos, call);
        Reply reply = Requests.checked(call, replies.get(0));
        if (reply instanceof Reply.Failure failure) {
            failed(from, failure.toException());
        } else {
            abandonAttempt();
            result.complete(reply);
        }
    }

    private void failed(String from, TidewaterException fault) {
        if (fault.code().retryable()) {
            context.nodes().failed(from, fault);
            askNext();
        } else {
            abandonAttempt();
            result.completeExceptionally(fault);
        }
    }

    private void abandonAttempt() {
        if (timer != null) {
            timer.cancel();
        }
        if (request != null) {
            request.cancel(false);
        }
        attemptsAbandoned++;
        timer = null;
        request = null;
        address = null;
    }
}
