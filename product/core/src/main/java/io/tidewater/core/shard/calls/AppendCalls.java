package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.arrival.Delivery;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.lease.Leases;
import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.rows.RowChecker;
import io.tidewater.core.runtime.Completion;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.ingest.Admission;
import io.tidewater.core.shard.ingest.OfferedLoad;
import io.tidewater.core.shard.ingest.SchemaFeed;
import io.tidewater.core.shard.ingest.StreamQueues;
import io.tidewater.core.shard.state.Tablet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Takes each append through the states of its {@linkplain StreamQueues stream's queue}, and answers it once the log has. This class
 * says who does the work of each state. docs/append.md describes the whole path. Runs on the loop.
 */
public final class AppendCalls {
    private final ShardContext context;
    private final Lookup lookup;
    private final SchemaFeed schemas;
    private final RowMemory memory;
    private final Admission admission;
    private final AppendDecoder decoder;
    private final AppendStore store;
    private final RepeatChecks repeats;
    private final OfferedLoad load;
    private final StreamQueues queues = new StreamQueues();
    private long rowsCounted;

    public AppendCalls(
            ShardContext context,
            Lookup lookup,
            Leases leases,
            SchemaFeed schemas,
            Admission admission,
            AppendStore store,
            OfferedLoad load) {
        this.context = context;
        this.lookup = lookup;
        this.schemas = schemas;
        this.memory = leases.rows();
        this.admission = admission;
        this.decoder = new AppendDecoder(context, lookup, leases.decoding(), schemas, admission);
        this.store = store;
        this.repeats = new RepeatChecks(context, store);
        this.load = load;
        this.rowsCounted = context.state().rowsAdded();
        context.log().onApplied(this::countNewRows);
    }

    /** The append's tablet, if it is known without a look-up to be here and to have the append's schema. */
    public @Nullable Tablet tabletAtHand(Delivery append) {
        Tablet tablet = schemas.tabletOf(append.tablet());
        return tablet != null && hasSchemaOf(append.call(), tablet) ? tablet : null;
    }

    /**
     * Puts the append at the end of its stream's queue.
     *
     * @param atHand from {@link #tabletAtHand}
     */
    public void append(Delivery append, @Nullable Tablet atHand, Completion<Reply> reply) {
        queues.add(new QueuedAppend(append, atHand, reply));
    }

    private static boolean hasSchemaOf(Call.Append call, Tablet tablet) {
        return call.schemaId() <= tablet.definition().schemaId();
    }

    /** A repeat gets the same reply as a new batch, so only the shard's state knows what was stored. */
    private void countNewRows() {
        int added = Math.toIntExact(context.state().rowsAdded() - rowsCounted);
        rowsCounted += added;
        context.counters().add(Counters.Count.ROWS, added);
        load.stored(added);
    }

    /** One append, from its arrival until the log tells its outcome. Whatever refuses it on the way ends in {@link #fail}. */
    private final class QueuedAppend extends StreamQueues.Entry implements AppendStore.Turn, Completion<Outcome> {
        private final Delivery delivery;
        private final Call.Append call;
        private final Completion<Reply> reply;
        private final Admission.@Nullable Credit credit;
        private @Nullable Tablet tablet;
        private LogRecord.@Nullable Append record;
        private @Nullable Runnable logging;
        private int waitingBytes;

        // What the usual reply needs. By then the call and the record have long left the processor's cache.
        private long nextOffset;
        private boolean isOfAPart;

        QueuedAppend(Delivery delivery, @Nullable Tablet atHand, Completion<Reply> reply) {
            super(delivery.call());
            this.delivery = delivery;
            this.call = delivery.call();
            this.reply = reply;
            this.credit = admission.claim(call);
            this.tablet = atHand;
        }

        @Override
        protected void enter(StreamQueues.State next) {
            try {
                switch (next) {
                    case ARRIVED -> throw new IllegalStateException("an append arrives only once");
                    case CHECKING -> check();
                    case ADMITTING -> admit();
                    case DECODING -> decode();
                    case UPLOADING -> storeUnlessOutdated();
                    case LOGGING -> log();
                }
            } catch (RuntimeException | Error e) {
                fail(e);
            }
        }

        private void check() {
            CompletableFuture<Optional<LogRecord.Append>> checking = delivery.checking();
            if (checking == null) {
                findTablet(delivery.checked());
            } else if (checking.state() == Future.State.SUCCESS) {
                findTablet(checking.resultNow().orElse(null));
            } else {
                after(context.env().loop().resume(checking), checked -> findTablet(checked.orElse(null)));
            }
        }

        private void findTablet(LogRecord.@Nullable Append checked) {
            record = checked;
            admission.countOffered(delivery.position(), bytes(), credit);
            if (tablet != null) {
                queues.finish(this);
            } else {
                after(lookup.expected(RowChecker.refOf(call), known -> hasSchemaOf(call, known)), found -> {
                    tablet = found;
                    queues.finish(this);
                });
            }
        }

        private void admit() {
            CompletableFuture<Reply> wait = admission.enter(call, bytes(), tablet(), delivery.sender(), credit);
            if (wait == null) {
                queues.finish(this);
            } else {
                after(wait, verdict -> {
                    if (verdict instanceof Reply.Failure) {
                        answer(verdict);
                    } else {
                        queues.finish(this);
                    }
                });
            }
        }

        private void decode() {
            if (record != null && decoder.stillHolds(call, record, tablet())) {
                keep(record);
                return;
            }
            CompletableFuture<LogRecord.Append> decoded = decoder.decode(call, tablet());
            if (decoded.state() == Future.State.SUCCESS) {
                keep(decoded.resultNow());
            } else {
                after(decoded, this::keep);
            }
        }

        private void keep(LogRecord.Append decoded) {
            record = decoded;
            nextOffset = (call.purpose() == null ? call.offset() : 0) + decoded.rows();
            isOfAPart = call.purpose() == Call.Append.Purpose.PART;
            admission.decoded(call, decoded);
            queues.finish(this);
        }

        /**
         * Hands the rows to {@link AppendStore}, which uploads them if they are many. The log would accept some former schemas that
         * writers may no longer use, so rows in one of those are refused here, unless they repeat a stored batch.
         */
        private void storeUnlessOutdated() {
            LogRecord.Append sent = record();
            Optional<Outcome.Refused> outdated = sent.rows() > 0 && RowChecker.isJudgedByItsSchema(call)
                    ? tablet().formerSchemas().refusalForNewRows(sent.schemaId())
                    : Optional.empty();
            if (outdated.isEmpty()
                    || tablet().formerSchemas().refusalFor(sent.schemaId()).isPresent()) {
                store.store(call.kind(), sent, tablet(), this, this);
                return;
            }
            after(lookup.confirmed(sent.tablet()), now -> {
                if (now.schemaOfFirstCopy(call, context.state().recentBatches()).isPresent()) {
                    store.store(call.kind(), sent, tablet(), this, this);
                } else {
                    answer(Replies.of(outdated.get()));
                }
            });
        }

        @Override
        public void await(int bytes, Runnable log) {
            logging = log;
            if (!isFirst()) {
                waitingBytes = bytes;
                memory.countWaiting(bytes);
            }
            queues.finish(this);
        }

        private void log() {
            if (waitingBytes > 0) {
                memory.countWaiting(-waitingBytes);
            }
            Runnable submit = Objects.requireNonNull(logging);
            logging = null;
            submit.run();
        }

        @Override
        public void succeed(Outcome outcome) {
            // A large batch that joined its first copy has its outcome without being logged.
            queues.remove(this);
            if (outcome instanceof Outcome.Refused refused
                    && refused.code() == ErrorCode.SCHEMA_CONFLICT
                    && RowChecker.isWronglyRefused(
                            call, record().schemaId(), tablet().definition().schemas())) {
                answer(admission.refuse("a column was dropped while this batch was on its way"));
            } else if (RepeatChecks.isInDoubt(outcome)) {
                after(repeats.settle(call.kind(), record(), tablet(), outcome), settled -> answer(replyTo(settled)));
            } else {
                answer(replyTo(outcome));
            }
        }

        private Reply replyTo(Outcome outcome) {
            if (outcome instanceof Outcome.Done done) {
                return new Reply.Appended(nextOffset, done.unverified() ? true : null, stamp());
            }
            return Replies.of(outcome);
        }

        private @Nullable Long stamp() {
            return isOfAPart && call.kind() instanceof AppendKind.PartBatch part
                    ? tablet().staged().stampOf(part.partId(), (int) part.index())
                    : null;
        }

        private void answer(Reply answer) {
            reply.succeed(answer);
            leave();
        }

        @Override
        public void fail(Throwable why) {
            reply.fail(why);
            leave();
        }

        private void leave() {
            if (credit != null) {
                credit.giveBack();
            }
            queues.remove(this);
        }

        /** What its rows take in memory, as far as that is known. */
        private int bytes() {
            return record == null ? call.rows().length : record.batch().length;
        }

        private Tablet tablet() {
            return Objects.requireNonNull(tablet);
        }

        private LogRecord.Append record() {
            return Objects.requireNonNull(record);
        }
    }
}
