package io.tidewater.server.catalog;

import static io.tidewater.server.http.Handler.waiting;

import io.tidewater.lake.IcebergLake;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Handler;
import io.tidewater.server.http.HttpListener.Dialect;
import io.tidewater.server.tables.ClientLogic;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The read-only Iceberg REST catalog, with a default warehouse and one, {@code fresh}, that checkpoints first. */
public final class CatalogApi {
    public static final Dialect DIALECT = new Dialect("/iceberg/", CatalogErrors::of);

    private static final String ROOT = "/iceberg/v1";
    private static final String DEFAULT_WAREHOUSE = "tidewater";
    private static final String FRESH = "fresh";

    /** A route below a warehouse's prefix. */
    private record Route(String method, String path, Handler.Blocking work) {}

    private final Listings listings;
    private final RemoteSigning signing;
    private final VendedCredentials vending;
    private final boolean vends;
    private final LookUps lookUps;
    private final Map<String, String> readerDefaults;

    /** Readers are told the settings with which they find each bucket. Without a signer or a source of keys they must bring their own keys. */
    public CatalogApi(
            ClientLogic client,
            IcebergLake lake,
            ObjectStore store,
            IntFunction<Map<String, String>> readerSettings,
            @Nullable ReadSigner signer,
            @Nullable KeySource keys) {
        this.signing = new RemoteSigning(client, store, signer);
        this.vending = new VendedCredentials(client, store, keys);
        this.vends = keys != null;
        this.listings = new Listings(client);
        this.lookUps = new LookUps(
                client, lake, store, signing, vending, bucket -> configOfTableIn(readerSettings.apply(bucket)));
        this.readerDefaults = readerSettings.apply(0);
    }

    /** A table's settings override a reader's own, so it has some only if the defaults would lead elsewhere. */
    private Map<String, String> configOfTableIn(Map<String, String> bucket) {
        var config = new TreeMap<>(bucket.equals(readerDefaults) ? Map.of() : bucket);
        config.remove("client.region");
        return config;
    }

    public List<Endpoint> endpoints() {
        var all = new ArrayList<Endpoint>();
        all.add(endpoint("GET", ROOT + "/config", this::config));
        routes(false).forEach(route -> all.add(endpoint(route.method(), ROOT + route.path(), route.work())));
        routes(true)
                .forEach(route -> all.add(endpoint(route.method(), ROOT + "/" + FRESH + route.path(), route.work())));
        all.add(endpoint(Endpoint.ANY_METHOD, "/iceberg/*", CatalogApi::refuse));
        return all;
    }

    private List<Route> routes(boolean fresh) {
        String table = "/namespaces/{namespace}/tables/{table}";
        return List.of(
                new Route("GET", "/namespaces", listings::namespaces),
                new Route("GET", "/namespaces/{namespace}", listings::namespace),
                new Route("HEAD", "/namespaces/{namespace}", listings::namespace),
                new Route("GET", "/namespaces/{namespace}/tables", listings::tables),
                new Route("GET", table, exchange -> lookUps.load(exchange, fresh)),
                new Route("HEAD", table, lookUps::exists),
                new Route("POST", table + "/sign", signing::sign),
                new Route("GET", table + "/credentials", vending::renew));
    }

    /** A misspelt warehouse is refused, since falling back to the default would quietly serve older rows. */
    private Answer config(Exchange exchange) {
        String warehouse = exchange.parameters().text("warehouse").orElse("");
        if (!List.of("", DEFAULT_WAREHOUSE, FRESH).contains(warehouse)) {
            return CatalogErrors.of(
                    404,
                    "NoSuchWarehouseException",
                    "there is no warehouse \"" + warehouse + "\": leave it out, or write " + FRESH);
        }
        return Answer.json(Map.of(
                "defaults",
                readerDefaults,
                "overrides",
                warehouse.equals(FRESH) ? Map.of("prefix", FRESH) : Map.of(),
                "endpoints",
                routes(false).stream()
                        .filter(route -> vends || !route.path().endsWith("/credentials"))
                        .map(route -> route.method() + " /v1/{prefix}" + route.path())
                        .toList()));
    }

    private static Answer refuse(Exchange exchange) {
        return List.of("GET", "HEAD").contains(exchange.method())
                ? CatalogErrors.of(
                        406, "UnsupportedOperationException", "this catalog serves only what " + ROOT + "/config lists")
                : CatalogErrors.of(
                        403,
                        "ForbiddenException",
                        "this catalog is read-only: write rows and change tables through Tidewater's clients");
    }

    private static Endpoint endpoint(String method, String path, Handler.Blocking work) {
        return Endpoint.of(method, path, waiting(work)).refusingAs(CatalogErrors::of);
    }
}
