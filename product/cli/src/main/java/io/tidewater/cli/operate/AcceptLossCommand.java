package io.tidewater.cli.operate;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.StoreFlags;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.core.claim.Salvage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "accept-loss",
        header = "Give up log objects that the bucket has lost, so that their shards open again.",
        description =
                "Stop every node first. What was written after the first lost object of a shard is gone for good.",
        footer = "tidewater accept-loss --store \"$TIDEWATER_STORE\" --dry-run")
public final class AcceptLossCommand extends Action {
    /** Over twice the time between an idle node's heartbeats, at the default failure timeout. */
    private static final Duration STILLNESS = Duration.ofSeconds(7);

    @Mixin
    private StoreFlags store;

    @Mixin
    private Consent consent;

    @Override
    public Exit run(Terminal terminal) {
        return store.read(terminal, objects -> {
            try {
                return run(new Salvage(objects), terminal);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private Exit run(Salvage salvage, Terminal terminal) throws IOException {
        List<NodeStatus> heartbeats = salvage.heartbeats();
        List<Salvage.Loss> losses = salvage.losses();
        if (losses.isEmpty()) {
            return report(terminal, Map.of("accepted", losses), "No shard's log has lost anything.");
        }
        String what = losses.stream()
                .map(loss -> "positions " + (loss.kept() + 1) + " to " + loss.reached() + " of shard " + loss.shard())
                .collect(Collectors.joining(", "));
        if (!consent.given("give up " + what, terminal, json())) {
            return Exit.DONE;
        }
        terminal.note("Making sure that no node is running.");
        LockSupport.parkNanos(STILLNESS.toNanos());
        if (!salvage.heartbeats().equals(heartbeats)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "a node is running, so nothing was changed. Stop every node first.");
        }
        Set<TableName> holed = salvage.accept(losses);
        String holes = holed.stream()
                .map(table -> "\n" + table
                        + " has lost rows from before its streams' offsets, which writers will not send again.")
                .collect(Collectors.joining());
        return report(
                terminal,
                Map.of("accepted", losses, "tables_with_holes", holed),
                "Gave up " + what + ". Start the nodes, and let writers open their streams again." + holes);
    }
}
