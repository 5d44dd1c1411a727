package io.tidewater.bench.load;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Reply;
import io.tidewater.bench.history.History;
import io.tidewater.bench.plan.Arrival;
import io.tidewater.bench.plan.Read;
import io.tidewater.bench.plan.Table;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.routing.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Plays one arrival: a new client that checkpoints its tables, and may read them or be a whole job. An interrupt makes it vanish. */
final class CheckpointClient {
    private final Arrival arrival;
    private final Stage stage;
    private final AtomicInteger requests = new AtomicInteger();
    private final AtomicInteger rejections = new AtomicInteger();
    private final List<Receipt> received = new ArrayList<>();
    private volatile long sealedMicros;

    CheckpointClient(Arrival arrival, Stage stage) {
        this.arrival = arrival;
        this.stage = stage;
    }

    void run() throws InterruptedException {
        stage.starting(arrival.dueMicros());
        long began = stage.clock().micros();
        var checks = new ArrayList<Runnable>();
        stage.lull().clientCame();
        try (Tidewater client = stage.dataset().access().connect(arrival.number(), this::observed)) {
            if (arrival.commit() == null) {
                checkpoint(client, began);
            } else {
                new BatchJob(arrival, arrival.commit(), stage)
                        .run(client, () -> checkpoint(client, began), checks::add);
            }
            if (arrival.read() != null) {
                for (Table table : arrival.tables()) {
                    checks.add(stage.read(
                            client, new Read(table, arrival.dueMicros(), arrival.read()), arrival.number(), began));
                }
            }
        } finally {
            stage.lull().clientLeft();
            stage.recorder().passOn(received);
            checks.forEach(Runnable::run);
        }
    }

    private List<Receipt> checkpoint(Tidewater client, long began) {
        History.Success success = null;
        try {
            List<Receipt> receipts = client.checkpoint(arrival.tables().stream()
                    .map(table -> stage.dataset().nameOf(table).toString())
                    .toList());
            success = new History.Success(sealedMicros, stage.clock().micros(), receipts);
            received.addAll(receipts);
            return receipts;
        } finally {
            stage.recorder()
                    .add(new History.Checkpoint(arrival.number(), began, requests.get(), rejections.get(), success));
        }
    }

    /** Watching the wire, and not the checkpoint's listener, leaves the client polling as it does for nobody. */
    private Transport observed(Transport wire) {
        return (address, calls) -> {
            requests.incrementAndGet();
            var observed = new CompletableFuture<List<Reply>>();
            CompletableFuture<List<Reply>> answer = wire.send(address, calls);
            observed.whenComplete((_, _) -> answer.cancel(false));
            answer.whenComplete((replies, thrown) -> {
                if (thrown == null) {
                    replies.forEach(this::note);
                    observed.complete(replies);
                } else {
                    note(Reply.Failure.of(thrown));
                    observed.completeExceptionally(thrown);
                }
            });
            return observed;
        };
    }

    private void note(Reply reply) {
        if (reply instanceof Reply.Sealed) {
            sealedMicros = stage.clock().micros();
        } else if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.BUSY) {
            rejections.incrementAndGet();
        }
    }
}
