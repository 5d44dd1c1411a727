package io.tidewater.simulator.check;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Checks each reply as a node gives it, including those that never reach a client. */
final class ReplyAuditor implements Network.Observer, SimulatedStore.Observer {
    private final World world;
    private final NavigableMap<String, byte[]> objects;
    private final TrueHistory history;
    private final Archive archive;
    private final Ledger ledger;
    private final Map<String, Receipt> longestReceiptByKey = new HashMap<>();
    private Duration worstClockError = Duration.ZERO;

    ReplyAuditor(
            World world, NavigableMap<String, byte[]> objects, TrueHistory history, Archive archive, Ledger ledger) {
        this.world = world;
        this.objects = objects;
        this.history = history;
        this.archive = archive;
        this.ledger = ledger;
    }

    Duration worstClockError() {
        return worstClockError;
    }

    void allowForClockError(Duration error) {
        if (error.abs().compareTo(worstClockError) > 0) {
            worstClockError = error.abs();
        }
    }

    void forgetReceiptsOf(String tableId) {
        longestReceiptByKey.values().removeIf(receipt -> receipt.tableId().equals(tableId));
    }

    @Override
    public void answered(Host node, long arrivedAtStep, Call<?> call, Reply reply) {
        if (call instanceof Call.Routed<?>) {
            world.note(() -> call + " -> " + reply);
        }
        if (reply instanceof Reply.Failure failure) {
            checkFailure(call, failure);
        } else if (call instanceof Call.Routed<?> routed
                && isAboutNow(call)
                && !history.hasWrittenSince(node, routed.position(), arrivedAtStep)
                && !(onlyReads(call, reply) && history.hasReadSince(node, routed.position(), arrivedAtStep))) {
            world.fail(Promise.LostClaimCommitsNothing.broken(
                    node + " answered " + call + " without proof that it still owned the shard"));
        }
        Receipt receipt = receiptIn(reply);
        if (receipt != null && !ledger.losses().touchedSince(receipt.tableId(), arrivedAtStep)) {
            remember(receipt);
            readSinceEarlier(receipt, arrivedAtStep);
        }
    }

    private void checkFailure(Call<?> call, Reply.Failure failure) {
        world.coverage().count("replied " + failure.code().wireName());
        boolean triggers = call instanceof Call.Compact || call instanceof Call.Watch || call instanceof Call.Seal;
        if (failure.code().remedy() == ErrorCode.Remedy.CALL_OPERATOR
                || (triggers && failure.code() == ErrorCode.BUSY)) {
            world.fail(Promise.FailuresAreExplicit.broken(call + " was answered with " + failure));
        }
    }

    private static boolean isAboutNow(Call<?> call) {
        return call instanceof Call.Append
                || call instanceof Call.Seal
                || call instanceof Call.OpenStream
                || call instanceof Call.ReadTablet
                || call instanceof Call.DescribeTable;
    }

    private static boolean onlyReads(Call<?> call, Reply reply) {
        return call instanceof Call.ReadTablet
                || call instanceof Call.DescribeTable
                || (reply instanceof Reply.Opened opened && opened.held() != null);
    }

    @Override
    public void missed(StoreRequest request) {
        history.missed(request);
    }

    private static @Nullable Receipt receiptIn(Reply reply) {
        return switch (reply) {
            case Reply.Table table -> table.receipt();
            case Reply.Sealed sealed -> sealed.receipt();
            case Reply.Progress progress -> progress.receipt();
            default -> null;
        };
    }

    private void readSinceEarlier(Receipt receipt, long arrivedAtStep) {
        Metadata version = archive.version(Auditors.versionKeyOf(receipt));
        boolean isNew = ledger.positions().given(receipt, arrivedAtStep, () -> archive.idsIn(version));
        Tablet home = isNew ? history.tablet(receipt.table(), 0) : null;
        if (home != null) {
            Metadata now = archive.version(home.home().base().metadataKey());
            ledger.positions()
                    .check(home, now, archive.idsIn(now), home.definition().id(), Long.MAX_VALUE);
        }
    }

    private void remember(Receipt receipt) {
        String version = Auditors.versionKeyOf(receipt);
        var keys = new ArrayList<>(archive.version(version).files());
        keys.add(version);
        for (String key : keys) {
            longestReceiptByKey.merge(
                    key,
                    receipt,
                    (one, other) -> one.readableUntilMillis() > other.readableUntilMillis() ? one : other);
            if (!objects.containsKey(key)) {
                checkMayBeGone(key);
            }
        }
    }

    @Override
    public void deleted(Host sender, String key) {
        checkMayBeGone(key);
    }

    private void checkMayBeGone(String key) {
        Receipt receipt = longestReceiptByKey.get(key);
        long now = Host.FIRST_WALL_MILLIS + world.nowNanos() / 1_000_000;
        if (receipt != null && now < receipt.readableUntilMillis() && !ledger.mayBeDropped(receipt.tableId())) {
            world.fail(Promise.ReceiptsStayReadable.broken(
                    key + " is gone " + (receipt.readableUntilMillis() - now) + " ms before the end of " + receipt));
        }
    }
}
