package io.tidewater.cli.command;

import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.core.control.buckets.ClusterBuckets;
import io.tidewater.core.control.buckets.Endpoints;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.cloud.CloudStore;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** How a command that needs no node finds the bucket. */
public final class StoreFlags {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--store",
            paramLabel = "URL",
            description =
                    "The cluster's bucket and prefix, as its nodes were given them. Credentials come from the cloud's usual variables.")
    private @Nullable String store;

    @Option(
            names = "--endpoint",
            paramLabel = "URL",
            description = "The store, if it is not the cloud's own. Or set TIDEWATER_ENDPOINT.")
    private @Nullable String endpoint;

    public boolean given() {
        return store != null;
    }

    /** Opens the store that the flag, or else {@code TIDEWATER_STORE}, names, for as long as the reader runs. */
    public <T> T read(Terminal terminal, Function<ObjectStore, T> reader) {
        return use(terminal, (_, objects) -> reader.apply(objects));
    }

    /** The same for a command that adds a bucket. */
    public <T> T use(Terminal terminal, BiFunction<ClusterBuckets, ObjectStore, T> user) {
        try (CloudStore s3 = open(terminal);
                var scheduler = new ThreadScheduler("store", thrown -> terminal.note("error: " + thrown))) {
            var buckets = new ClusterBuckets(s3.stripes(), s3::beside);
            var objects = new RetryingStore(buckets.open(), scheduler);
            new Endpoints(s3.stripes(), s3::endpoint).requireUnmixed();
            return user.apply(buckets, objects);
        }
    }

    /** The connections alone, which check nothing. */
    public CloudStore open(Terminal terminal) {
        String url = url(terminal)
                .orElseThrow(() -> new ParameterException(
                        command.commandLine(), "give --store s3://BUCKET/PREFIX, or set TIDEWATER_STORE"));
        return CloudStore.open(url, endpoints(terminal).orElse(null));
    }

    /** That of the cluster's first bucket, unless it is left to the cloud's variables or cannot serve these other buckets. */
    public @Nullable String endpointFor(String others, Terminal terminal) {
        return endpoints(terminal)
                .filter(_ -> url(terminal)
                        .map(own -> CloudStore.shareEndpoint(own, others))
                        .orElse(true))
                .map(all -> all.split(",", -1)[0])
                .orElse(null);
    }

    private Optional<String> url(Terminal terminal) {
        return Optional.ofNullable(store).or(() -> terminal.variable("TIDEWATER_STORE"));
    }

    private Optional<String> endpoints(Terminal terminal) {
        return Optional.ofNullable(endpoint).or(() -> terminal.variable("TIDEWATER_ENDPOINT"));
    }
}
