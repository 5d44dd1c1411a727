package io.tidewater.store.cloud;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.ExecutorScheduler;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.store.Bucket;
import io.tidewater.store.azure.AzureProvider;
import io.tidewater.store.gcs.GoogleProvider;
import io.tidewater.store.http.HttpBucket;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.Provider;
import io.tidewater.store.http.StoreUrl;
import io.tidewater.store.http.StoreUrl.Cloud;
import io.tidewater.store.s3.ReaderKeys;
import io.tidewater.store.s3.S3Bucket;
import io.tidewater.store.s3.S3Provider;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The connections to the bucket, or buckets, that {@code --store} and {@code --endpoint} name. The URLs' scheme chooses the cloud. */
public final class CloudStore implements AutoCloseable {
    private final StoreUrl first;

    /** Empty for the cloud's own. */
    private final List<URI> endpoints;

    private final Provider provider;
    private final ObjectTransport transport;
    private final List<HttpBucket> stripes = new ArrayList<>();
    private final Map<String, HttpBucket> opened = new ConcurrentHashMap<>();
    private final Map<Optional<URI>, ReaderKeys> readerKeys = new ConcurrentHashMap<>();

    /**
     * Opens a {@link StoreUrl}, or several of one cloud separated by commas, with credentials from that cloud's standard variables
     * and files. Sends nothing to the store yet.
     *
     * @param endpoints one URL for all stores, or one for each. Null means the one in the cloud's variables, and without that its own
     */
    public static CloudStore open(String stores, @Nullable String endpoints) {
        return openAs(null, stores, endpoints);
    }

    /** The same with the keys of a profile in AWS's files, and its region if it has one, whatever the variables say. */
    public static CloudStore openAs(@Nullable String profile, String stores, @Nullable String endpoints) {
        List<StoreUrl> urls = parseStores(stores);
        Cloud cloud = urls.getFirst().cloud();
        if (profile != null && cloud != Cloud.S3) {
            throw badSetting("a profile holds keys for S3, and " + stores + " is not there");
        }
        String chosen = Optional.ofNullable(endpoints)
                .filter(given -> !given.isBlank())
                .or(() -> configuredEndpoint(cloud))
                .orElse(null);
        return new CloudStore(urls, chosen, given -> switch (cloud) {
            case S3 -> S3Provider.standard(profile, given);
            case AZURE -> new AzureProvider(System.getenv(), !given.isEmpty());
            case GOOGLE -> new GoogleProvider(System.getenv(), !given.isEmpty());
        });
    }

    /** The same with a given key. On Azure the secret is the account's key, and Google's token is both with a colon between. */
    public static CloudStore open(String stores, String endpoints, String keyId, String secret) {
        List<StoreUrl> urls = parseStores(stores);
        return new CloudStore(urls, endpoints, _ -> switch (urls.getFirst().cloud()) {
            case S3 -> S3Provider.withKey(keyId, secret);
            case AZURE -> new AzureProvider(Map.of(AzureProvider.KEY_VARIABLE, secret), true);
            case GOOGLE -> new GoogleProvider(Map.of(GoogleProvider.TOKEN_VARIABLE, keyId + ":" + secret), true);
        });
    }

    private static Optional<String> configuredEndpoint(Cloud cloud) {
        return switch (cloud) {
            case S3 -> S3Provider.configuredEndpoint();
            case AZURE -> variable(AzureProvider.ENDPOINT_VARIABLE);
            case GOOGLE -> variable(GoogleProvider.ENDPOINT_VARIABLE);
        };
    }

    /** Whether an endpoint of the first of these lists of stores also serves the second. Each of Azure's accounts has its own. */
    public static boolean shareEndpoint(String stores, String others) {
        StoreUrl one = parseStores(stores).getFirst();
        return parseStores(others).stream().allMatch(other -> shareEndpoint(one, other));
    }

    private static boolean shareEndpoint(StoreUrl one, StoreUrl other) {
        return one.cloud() == other.cloud() && one.accountHost().equals(other.accountHost());
    }

    /** Which of {@code endpoints} serves the bucket of {@code location}, given the lists that {@link #open} takes. */
    public static String endpointOf(String location, String stores, String endpoints) {
        List<String> buckets =
                parseStores(stores).stream().map(StoreUrl::authority).toList();
        List<String> hosts = split(endpoints).toList();
        requirePaired(hosts, buckets);
        int stripe = buckets.indexOf(StoreUrl.parse(location).authority());
        if (stripe < 0) {
            throw badSetting(location + " is in none of the buckets " + stores);
        }
        return hosts.get(stripe % hosts.size());
    }

    private static void requirePaired(List<?> hosts, List<?> urls) {
        if (hosts.size() > 1 && hosts.size() != urls.size()) {
            throw badSetting("%d endpoints were given for %d stores: give one for all, or one for each"
                    .formatted(hosts.size(), urls.size()));
        }
    }

    private CloudStore(List<StoreUrl> urls, @Nullable String endpoints, Function<List<URI>, Provider> signIn) {
        this.first = urls.getFirst();
        this.endpoints = endpoints == null
                ? List.of()
                : split(endpoints).map(CloudStore::parseEndpoint).toList();
        requirePaired(this.endpoints, urls);
        provider = signIn.apply(this.endpoints);
        transport = new ObjectTransport(variable("AWS_CA_BUNDLE").map(Path::of).orElse(null), null);
        try {
            for (int i = 0; i < urls.size(); i++) {
                stripes.add(
                        this.endpoints.size() > 1
                                ? open(urls.get(i), this.endpoints.get(i))
                                : besideFirst(urls.get(i)));
            }
        } catch (RuntimeException e) {
            transport.close();
            throw e;
        }
    }

    private HttpBucket besideFirst(StoreUrl url) {
        requireOneCloud(first, url);
        if (!endpoints.isEmpty() && !shareEndpoint(first, url)) {
            throw badSetting(
                    "%s is in another account than the one at %s".formatted(url.locationOf(""), endpoints.getFirst()));
        }
        return open(url, endpoints.isEmpty() ? null : endpoints.getFirst());
    }

    private HttpBucket open(StoreUrl url, @Nullable URI endpoint) {
        HttpBucket bucket = provider.open(url, endpoint, transport);
        opened.put(bucket.locationOf(""), bucket);
        return bucket;
    }

    /** Whether {@link #urlToRead} works in every bucket now. One that is still without a key asks for it. */
    public boolean signsUrls() {
        return opened.values().stream()
                .filter(bucket -> !bucket.signsUrls())
                .toList()
                .isEmpty();
    }

    /** A URL with which anyone can read the one object at this location, for so long. It waits for nothing. */
    public Optional<String> urlToRead(String location, Duration life) {
        return opened.values().stream()
                .flatMap(bucket -> bucket.urlToRead(location, life).stream())
                .findFirst();
    }

    /** Iceberg's readers ask for signatures only on S3. */
    public boolean isOnS3() {
        return first.cloud() == Cloud.S3;
    }

    /** The headers that sign another program's GET or HEAD on S3, if its URL is exactly that of this location. It sends nothing. */
    public Optional<Map<String, String>> headersToRead(
            String method, String url, String location, Map<String, String> covered) {
        return opened.values().stream()
                .flatMap(bucket -> bucket instanceof S3Bucket s3
                        ? s3.headersToRead(method, url, location, covered).stream()
                        : Stream.empty())
                .findFirst();
    }

    /** For each bucket's number, where readers' keys of this role come from. It blocks while it tries each endpoint's. */
    public IntFunction<ReaderKeys> readerKeys(String role) {
        for (HttpBucket bucket : stripes) {
            if (!(bucket instanceof S3Bucket s3)) {
                throw badSetting("reader-role needs a store on S3, and " + bucket.locationOf("") + " is not there");
            }
            readerKeys.computeIfAbsent(s3.endpoint(), _ -> s3.readerKeys(role, transport));
        }
        return bucket -> Objects.requireNonNull(readerKeys.get(endpoint(bucket)));
    }

    /**
     * For the retries and hedges of this store's requests. It runs on the thread that carries log writes, so that each is
     * handed from thread to thread twice and not four times. Tasks must be brief.
     */
    public ExecutorScheduler scheduler(Consumer<Throwable> onUncaught) {
        return new ExecutorScheduler(transport.promptLoop(), onUncaught);
    }

    /** Another bucket of the same cloud, at the first one's endpoint if one was given. */
    public Bucket beside(String url) {
        return besideFirst(StoreUrl.parse(url));
    }

    public List<Bucket> stripes() {
        return List.copyOf(stripes);
    }

    /** The endpoint of the bucket with this number, unless it is AWS's own. */
    public Optional<URI> endpoint(int bucket) {
        return stripe(bucket).endpoint();
    }

    /** The properties with which Iceberg's readers find the bucket with this number, and others where their names do not clash. */
    public Map<String, String> readerSettings(int bucket) {
        var settings = new TreeMap<String, String>();
        stripes.forEach(other -> settings.putAll(other.readerSettings()));
        settings.putAll(stripe(bucket).readerSettings());
        return settings;
    }

    private HttpBucket stripe(int bucket) {
        return stripes.get(bucket < stripes.size() ? bucket : 0);
    }

    /** Holds the bucket with this number to the {@link Contract}, and blocks until each check has given its finding. */
    public void test(int bucket, Consumer<Contract.Finding> listener) {
        try (var scheduler = new ThreadScheduler(
                "store",
                thrown ->
                        listener.accept(new Contract.Finding("retries", Contract.Verdict.FAILED, thrown.toString())))) {
            new Contract(stripes.get(bucket), scheduler, listener).run();
        }
    }

    /** Keeps connections ready for a burst from now on. For a node. */
    public void keepWarm() {
        transport.keepWarm();
    }

    @Override
    public void close() {
        readerKeys.values().forEach(ReaderKeys::close);
        transport.close();
    }

    private static List<StoreUrl> parseStores(String stores) {
        List<StoreUrl> urls = split(stores).map(StoreUrl::parse).toList();
        urls.forEach(url -> requireOneCloud(urls.getFirst(), url));
        return urls;
    }

    private static void requireOneCloud(StoreUrl one, StoreUrl other) {
        if (one.cloud() != other.cloud()) {
            throw badSetting("%s and %s are different kinds of store, and a cluster's buckets must be of one"
                    .formatted(one.locationOf(""), other.locationOf("")));
        }
    }

    private static Stream<String> split(String list) {
        return Arrays.stream(list.split(",", -1)).map(String::strip);
    }

    private static URI parseEndpoint(String endpoint) {
        if (!endpoint.matches("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?")) {
            throw badSetting("an endpoint must be a URL such as http://127.0.0.1:7499, with no user name or query");
        }
        return URI.create(endpoint);
    }

    private static Optional<String> variable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }

    private static TidewaterException badSetting(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
