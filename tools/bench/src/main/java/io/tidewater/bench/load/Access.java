package io.tidewater.bench.load;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tidewater.client.Tidewater;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.protocol.routing.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a run's tables.
 *
 * @param shortcuts where to send calls in place of these advertised addresses
 * @param zones how many zones the jobs are dealt to; 0 leaves their zone to the environment
 * @param token left out of files; a load process gets it from its environment
 */
public record Access(
        List<String> urls,
        Map<String, String> shortcuts,
        String namespace,
        @Nullable String caFile,
        int zones,
        @JsonIgnore @Nullable String token) {

    public static Access of(List<String> urls, Map<String, String> shortcuts, String namespace, HttpOptions http) {
        Path caFile = http.caFile();
        return new Access(
                urls,
                shortcuts,
                namespace,
                caFile == null ? null : caFile.toAbsolutePath().toString(),
                0,
                http.token());
    }

    public Access inZones(int count) {
        return new Access(urls, shortcuts, namespace, caFile, count, token);
    }

    /** The zone of the node or job with this number. */
    public static String zoneOf(int number, int zones) {
        return "zone-" + number % zones;
    }

    Access in(String otherNamespace) {
        return new Access(urls, shortcuts, otherNamespace, caFile, zones, token);
    }

    Access withToken(@Nullable String bearer) {
        return new Access(urls, shortcuts, namespace, caFile, zones, bearer);
    }

    /** A new instance of the client, with connections of its own. */
    public Tidewater connect() {
        return connect(0);
    }

    /** The same for the job with this number. */
    Tidewater connect(int job) {
        return connect(job, UnaryOperator.identity());
    }

    /** It waits for a first answer without bound, because a workload may take every node down. */
    Tidewater connect(int job, UnaryOperator<Transport> observer) {
        Tidewater.Builder client = Tidewater.builder(String.join(",", urls));
        return (zones == 0 ? client : client.zone(zoneOf(job, zones)))
                .token(token)
                .caFile(caFile == null ? null : Path.of(caFile))
                .connectTimeout(null)
                .abandonWritersAtEnd()
                .wrapTransport(direct -> observer.apply(
                        (address, calls) -> direct.send(shortcuts.getOrDefault(address, address), calls)))
                .build();
    }

    @Override
    public String toString() {
        return namespace + " at " + urls;
    }
}
