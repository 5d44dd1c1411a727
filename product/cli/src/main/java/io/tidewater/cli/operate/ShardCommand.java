package io.tidewater.cli.operate;

import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Group;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Groups the commands about shards. */
@Command(name = "shard", header = "List and split shards.", footer = "tidewater shard list")
public final class ShardCommand implements Group {
    @Override
    public List<Class<?>> members() {
        return List.of(ListShards.class, Split.class);
    }

    @Command(name = "list", header = "List shards, with their owners and load.", footer = "tidewater shard list")
    static final class ListShards extends ClientAction {
        private record Line(
                String shard,
                long start,
                long end,
                @Nullable String owner,
                @Nullable ShardStatus status) {}

        @Override
        protected Exit run(Session session, Terminal terminal) {
            var diagnosis = new Diagnosis(session.status());
            List<Line> lines = diagnosis.status().routes().stream()
                    .map(route -> new Line(
                            route.shard(),
                            route.start(),
                            route.end(),
                            route.address(),
                            diagnosis.shard(route).orElse(null)))
                    .toList();
            var text = new TextTable().row("SHARD", "STATE", "OWNER", "EPOCH", "TABLETS", "ROWS/S", "UNMERGED");
            for (Line line : lines) {
                ShardStatus shard = line.status();
                if (shard == null || line.owner() == null) {
                    text.row(line.shard(), "unowned");
                } else {
                    text.row(
                            line.shard(),
                            shard.serving() ? "serving" : "replaying",
                            line.owner(),
                            shard.epoch(),
                            Units.number(shard.tablets()),
                            Units.number(shard.rowsPerSecond()),
                            Units.size(shard.unmergedBytes()));
                }
            }
            return report(terminal, lines, text.toString());
        }
    }

    @Command(
            name = "split",
            header = "Split a shard in two, while it serves. Shards are never joined again.",
            footer = "tidewater shard split \"$(tidewater shard list | awk 'NR == 2 {print $1}')\" --dry-run")
    static final class Split extends ClientAction {
        @Parameters(paramLabel = "SHARD", description = "Its name in `tidewater shard list`.")
        private String shard;

        @Mixin
        private Consent consent;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            Route route = session.status().routes().stream()
                    .filter(each -> each.shard().equals(shard))
                    .findAny()
                    .orElseThrow(() -> new TidewaterException(
                            ErrorCode.BAD_REQUEST, "no shard \"" + shard + "\". See `tidewater shard list`."));
            if (!consent.given("split shard " + shard, terminal, json())) {
                return Exit.DONE;
            }
            session.await(session.call(new Call.SplitShard(route.start(), shard)));
            return report(terminal, Map.of("split", shard), "Split shard " + shard + ".");
        }
    }
}
