package io.tidewater.server.scan;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.ScanStream;
import io.tidewater.core.scan.ScanFailures;
import io.tidewater.core.scan.ScanPlan;
import io.tidewater.lake.IcebergLake;
import io.tidewater.protocol.routing.Operation;
import io.tidewater.server.calls.SharedLookUps;
import io.tidewater.server.http.Requester;
import io.tidewater.server.tables.ClientLogic;
import io.tidewater.server.tables.PinnedVersions;
import io.tidewater.server.tables.PinnedVersions.Name;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds where a scan's rows lie. Thread-safe. */
final class Locator {
    private static final Pattern TOKEN = Pattern.compile("(\\d{1,9})\\.(.+)");

    private final ClientLogic client;
    private final PinnedVersions pinned;
    private final IcebergLake lake;

    /** A plan carries a copy of the rows that are only in the log, so scans of one table share it. */
    private final SharedLookUps<PlanKey, ScanPlan> plans = new SharedLookUps<>();

    private record PlanKey(TableName table, boolean baseOnly) {}

    Locator(ClientLogic client, PinnedVersions pinned, IcebergLake lake) {
        this.client = client;
        this.pinned = pinned;
        this.lake = lake;
    }

    /** What {@link #locateAgain} takes. */
    static String tokenOf(Sources sources) {
        return sources.table().schemaId() + "." + sources.pin();
    }

    /** A plan is not kept while its scan waits for memory: it takes memory too, and could outlive its packs. */
    Sources locate(Requester sender, Name name, ScanRequest request, ScanMemory.Lease lease) {
        requireReceiptForSince(name, request);
        if (name.pin() != null) {
            var version = pinned.fetch(sender, name.table(), name.pin());
            return new Sources(
                    version.definition(),
                    version.base(),
                    name.pin(),
                    List.of(),
                    List.of(),
                    version.sequenceOf(request));
        }
        while (true) {
            Sources sources = sourcesOf(sender.await(plan(sender, name, request.baseOnly())));
            long bytes = sources.heldBytes();
            if (lease.tryTake(Math.max(0, bytes - lease.held()))) {
                lease.give(lease.held() - bytes);
                return sources;
            }
            lease.take(2 * bytes - lease.held());
        }
    }

    private static Sources sourcesOf(ScanPlan plan) {
        Reply.Table table = plan.table();
        String pin = PinnedName.idOf(table.receipt());
        return new Sources(table.definition(), table.base(), pin, plan.merged(), plan.generations(), 0);
    }

    /** The base table that an earlier response began with, in that response's schema. */
    Sources locateAgain(Requester sender, Name name, ScanRequest request, String token) {
        requireReceiptForSince(name, request);
        Matcher parts = TOKEN.matcher(token);
        TableName table = name.table();
        if (parts.matches()) {
            TableDefinition now =
                    sender.await(client.tables(sender).describe(table)).definition();
            var version = fetchAgain(sender, name, parts.group(2));
            int schemaId = Integer.parseInt(parts.group(1));
            if (now.id().equals(version.definition().id()) && schemaId <= now.schemaId()) {
                TableDefinition then = now.upTo(schemaId);
                return new Sources(
                        then, version.base(), parts.group(2), List.of(), List.of(), version.sequenceOf(request));
            }
        }
        throw new TidewaterException(
                ErrorCode.BAD_REQUEST, "resume must be \"start\", or a scan's " + ScanStream.RESUME_HEADER + " header");
    }

    /** The code is a final one, because clients send a refused request again for as long as its code allows. */
    private PinnedVersions.Version fetchAgain(Requester sender, Name name, String pin) {
        try {
            return pinned.fetch(sender, name.table(), pin);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.NO_SUCH_TABLE || name.pin() != null) {
                throw e;
            }
            String why = " that the scan began on is gone: the scan outlived it, or the table was replaced";
            throw new TidewaterException(e.code(), "the version of " + name.table() + why, e);
        }
    }

    private CompletableFuture<ScanPlan> plan(Requester sender, Name name, boolean baseOnly) {
        TableName table = name.table();
        return plans.get(
                new PlanKey(table, baseOnly),
                () -> Operation.run(client.caller(sender), operation -> ScanPlan.fetch(operation, table, baseOnly)));
    }

    /** A table may be dropped during a scan. Planning again then fails, and says so. */
    TidewaterException explain(Requester sender, Name name, RuntimeException failure) {
        try {
            return sender.await(ScanFailures.explain(failure, () -> plan(sender, name, false), lake));
        } catch (TidewaterException onLookingAgain) {
            return onLookingAgain;
        }
    }

    private static void requireReceiptForSince(Name name, ScanRequest request) {
        if (request.since() != null && name.pin() == null) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "since needs a receipt: checkpoint the table, and scan the receipt's pinned name");
        }
    }
}
