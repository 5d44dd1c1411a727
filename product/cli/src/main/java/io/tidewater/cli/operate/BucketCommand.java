package io.tidewater.cli.operate;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Group;
import io.tidewater.cli.command.StoreFlags;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.core.control.buckets.NewBuckets;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Levels;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.Striping;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Groups the commands about a cluster's buckets. They go to the store, and need no node. */
@Command(name = "bucket", header = "List, test and add buckets.", footer = "tidewater bucket list")
public final class BucketCommand implements Group {
    @Override
    public List<Class<?>> members() {
        return List.of(ListBuckets.class, TestBucket.class, Add.class);
    }

    private static List<String> urlsOf(ObjectStore store) {
        return IntStream.range(0, store.buckets().known())
                .mapToObj(number -> store.locationOf(Striping.PROBES + number))
                .map(probe -> probe.substring(0, probe.lastIndexOf("/" + Striping.PROBES)))
                .toList();
    }

    @Command(name = "list", header = "List the cluster's buckets, in order.", footer = "tidewater bucket list")
    static final class ListBuckets extends Action {
        @Mixin
        private StoreFlags store;

        @Override
        public Exit run(Terminal terminal) {
            List<String> urls = store.read(terminal, objects -> {
                await(ClusterFile.open(objects));
                return urlsOf(objects);
            });
            return report(terminal, urls, String.join("\n", urls));
        }
    }

    @Command(
            name = "add",
            header = "Give a running cluster another bucket for logs and tables' files. It can never be removed.",
            description = "Nodes and readers need the same rights there, at the first bucket's endpoint. Leave the"
                    + " nodes' --store as it is. Within ten seconds the bucket takes its share of all tables' new files,"
                    + " and within about a minute its share of the logs.",
            footer = "tidewater bucket add s3://lake-2/prod --dry-run")
    static final class Add extends Action {
        @Parameters(paramLabel = "URL", description = "The new bucket and prefix, such as s3://lake-2/prod.")
        private String url;

        @Mixin
        private StoreFlags store;

        @Mixin
        private Consent consent;

        @Override
        public Exit run(Terminal terminal) throws IOException {
            if (!consent.given("add the bucket " + url, terminal, json())) {
                return Exit.DONE;
            }
            List<String> urls = store.use(terminal, (buckets, objects) -> {
                if (await(ClusterFile.open(objects)).level() < Levels.FIRST) {
                    throw new TidewaterException(ErrorCode.BAD_REQUEST, "upgrade the cluster's nodes first");
                }
                await(new AddedBucket(buckets.admit(url, objects.buckets().added())).addTo(objects));
                return urlsOf(objects);
            });
            return report(
                    terminal,
                    urls,
                    "The cluster has %d buckets. Nodes use this one within %d seconds."
                            .formatted(
                                    urls.size(),
                                    NewBuckets.INTERVAL.multipliedBy(3).toSeconds()));
        }
    }
}
