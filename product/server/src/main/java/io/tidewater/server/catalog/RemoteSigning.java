package io.tidewater.server.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.TableFolders;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.tables.ClientLogic;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Iceberg's remote signing, by which an engine reads a table's files with a token and no keys for the bucket. */
final class RemoteSigning {
    /** What may follow a table's stem. No part is empty, starts with a dot or holds an escape, so no store resolves it to another key. */
    private static final Pattern FILE = Pattern.compile("\\d{1,4}(/[A-Za-z0-9][\\w.-]*){1,4}");

    /** S3 wants every header of this kind signed. These ask only for a checksum, and others could make a request do more. */
    private static final Set<String> HARMLESS = Set.of("x-amz-checksum-mode", "x-amz-te");

    @JsonIgnoreProperties(ignoreUnknown = true)
    record Request(String method, String uri, @Nullable Map<String, List<String>> headers) {}

    record Signed(String uri, Map<String, List<String>> headers) {}

    private final ClientLogic client;
    private final ObjectStore store;
    private final @Nullable ReadSigner signer;

    RemoteSigning(ClientLogic client, ObjectStore store, @Nullable ReadSigner signer) {
        this.client = client;
        this.store = store;
        this.signer = signer;
    }

    /** The settings that send a table's reader here, in Java's spelling and in PyIceberg's, if it asked for that. */
    Map<String, String> configFor(Exchange exchange, TableName table) {
        if (signer == null || !Delegation.REMOTE_SIGNING.isAskedBy(exchange)) {
            return Map.of();
        }
        String path = "v1/namespaces/" + table.namespace() + "/tables/" + table.name() + "/sign";
        return Map.of(
                "s3.remote-signing-enabled",
                "true",
                "signer.endpoint",
                path,
                "s3.signer.endpoint",
                path,
                "s3.signer",
                "S3V4RestSigner",
                "py-io-impl",
                "pyiceberg.io.fsspec.FsspecFileIO",
                // Never sent. Tables with equal settings would share one of PyIceberg's file systems, and with it one
                // signer.
                "s3.session-token",
                "unused-" + table);
    }

    Answer sign(Exchange exchange) {
        TableName table = LookUps.nameIn(exchange.parameters()).table();
        Request request = StrictReader.JSON.read(exchange.takeBody(), Request.class);
        if (signer == null) {
            throw forbidden("this node signs nothing, since its signed-urls is false or its store is not S3");
        }
        if (!request.method().equals("GET") && !request.method().equals("HEAD")) {
            throw forbidden("only GET and HEAD are signed");
        }
        String stem = TableFolders.of(
                        exchange.await(client.tables(exchange).describe(table)).definition())
                .stem();
        String url = request.uri();
        int at = url.lastIndexOf(stem);
        String elsewhere = "only the plain URL of one of the files of " + table + " is signed, with no query";
        if (at < 0
                || !FILE.matcher(url.substring(at + stem.length())).matches()
                || store.buckets().numberOf(url.substring(at)).isEmpty()) {
            throw forbidden(elsewhere);
        }
        var added = new TreeMap<String, List<String>>();
        signer.headersFor(request.method(), url, store.locationOf(url.substring(at)), covered(request))
                .orElseThrow(() -> forbidden(elsewhere + ", at the endpoint that the nodes use"))
                .forEach((name, value) -> added.put(name, List.of(value)));
        // The range is not signed, so a reader may use one signature for all of a file.
        exchange.addHeader("Cache-Control", "private");
        return Answer.json(new Signed(url, added));
    }

    private static Map<String, String> covered(Request request) {
        var covered = new TreeMap<String, String>();
        Objects.requireNonNullElse(request.headers(), Map.<String, List<String>>of())
                .forEach((spelling, values) -> {
                    String name = spelling.toLowerCase(Locale.ROOT);
                    if (!name.startsWith("x-amz-")) {
                        return;
                    }
                    String value = values == null ? "" : String.join(",", values);
                    if (!HARMLESS.contains(name) || !value.matches("[\\w-]{1,32}")) {
                        throw forbidden(
                                "the only x-amz- headers that are signed are x-amz-checksum-mode and x-amz-te, with one word each");
                    }
                    covered.put(name, value);
                });
        return covered;
    }

    private static TidewaterException forbidden(String message) {
        return new TidewaterException(ErrorCode.FORBIDDEN, message);
    }
}
