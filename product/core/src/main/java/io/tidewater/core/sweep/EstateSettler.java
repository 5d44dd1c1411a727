package io.tidewater.core.sweep;

import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.log.Trimmer;
import io.tidewater.core.manifest.Estate;
import io.tidewater.core.manifest.Snapshot;
import io.tidewater.core.record.LogRecord;
import java.util.concurrent.CompletableFuture;

/** Discards what a split ancestor left, once every descendant is running on its own snapshots and packs. */
public final class EstateSettler {
    private final Tenure tenure;

    public EstateSettler(Tenure tenure) {
        this.tenure = tenure;
    }

    public void start() {
        if (!tenure.manifest().estates().isEmpty()) {
            tenure.repeat(
                    tenure.settings().sweepInterval(),
                    () -> Futures.allOf(tenure.manifest().estates().stream()
                            .map(estate -> settle(estate, estate.ancestor().start()))
                            .toArray(CompletableFuture[]::new)));
        }
    }

    /** A shard stores its first snapshot before its first claim, so any answer shows that it has one. */
    private CompletableFuture<Void> settle(Estate estate, long position) {
        if (position < estate.ancestor().end()) {
            return tenure.call(new Call.UsesPacks(position, estate.packs()))
                    .thenCompose(answer -> answer.used() ? Futures.done() : settle(estate, answer.end()));
        }
        return new Trimmer(tenure.env(), tenure.counters())
                .saveAndTrim(Snapshot.marker(estate))
                .thenCompose(_ -> tenure.log()
                        .commit(new LogRecord.Released(estate.ancestor().name()), ShardLog.Pace.GATHER));
    }
}
