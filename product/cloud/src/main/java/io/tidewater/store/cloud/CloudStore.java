package io.tidewater.store.cloud;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.ExecutorScheduler;
import io.tidewater.store.Bucket;
import io.tidewater.store.http.FreshCredentials;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.StoreUrl;
import io.tidewater.store.s3.S3Bucket;
import io.tidewater.store.s3.S3Endpoint;
import io.tidewater.store.s3.SignInServices;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileProperty;

/** The connections to the bucket, or buckets, that {@code --store} and {@code --endpoint} name. */
public final class CloudStore implements AutoCloseable {
    private static final Duration ASK_FOR_CREDENTIALS = Duration.ofSeconds(10);

    private final List<S3Endpoint> services = new ArrayList<>();
    private final ObjectTransport transport;
    private final List<Bucket> stripes = new ArrayList<>();
    private final Function<String, Bucket> opener;
    private final Map<String, S3Bucket> opened = new ConcurrentHashMap<>();

    /**
     * Opens {@code s3://BUCKET/PREFIX}, or several separated by commas, with credentials from the standard AWS
     * variables and files. Sends nothing to the store yet.
     *
     * @param endpoints one URL for all stores, or one for each. Null means {@code AWS_ENDPOINT_URL_S3} or
     *     {@code AWS_ENDPOINT_URL}, and without those, AWS itself
     */
    public static CloudStore open(String stores, @Nullable String endpoints) {
        return openAs(null, stores, endpoints);
    }

    /** The same with the keys of a profile in AWS's files, and its region if it has one, whatever the variables say. */
    public static CloudStore openAs(@Nullable String profile, String stores, @Nullable String endpoints) {
        SignInServices.keepApartFromStore();
        String chosen = Stream.of(endpoints, System.getenv("AWS_ENDPOINT_URL_S3"))
                .filter(given -> given != null && !given.isBlank())
                .findFirst()
                .or(SignInServices::commonEndpoint)
                .orElse(null);
        boolean onAws =
                chosen == null || split(chosen).map(CloudStore::parseEndpoint).allMatch(S3Endpoint::isAws);
        if (profile == null) {
            return new CloudStore(stores, chosen, S3Endpoint.standardCredentials(onAws), null);
        }
        Profile named = ProfileFile.defaultProfileFile()
                .profile(profile)
                .orElseThrow(() -> badSetting("AWS's configuration files have no profile \"" + profile + "\""));
        return new CloudStore(
                stores,
                chosen,
                ProfileCredentialsProvider.create(profile),
                named.property(ProfileProperty.REGION).orElse(null));
    }

    /** The same with a given key. */
    public static CloudStore open(String stores, String endpoints, String accessKeyId, String secretKey) {
        return new CloudStore(
                stores,
                endpoints,
                StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKeyId, secretKey)),
                null);
    }

    /** Which of {@code endpoints} serves the bucket of {@code location}, given the lists that {@link #open} takes. */
    public static String endpointOf(String location, String stores, String endpoints) {
        List<String> buckets =
                split(stores).map(url -> StoreUrl.parse(url).bucket()).toList();
        List<String> hosts = split(endpoints).toList();
        requirePaired(hosts, buckets);
        int stripe = buckets.indexOf(StoreUrl.parse(location).bucket());
        if (stripe < 0) {
            throw badSetting(location + " is in none of the buckets " + stores);
        }
        return hosts.get(stripe % hosts.size());
    }

    private static void requirePaired(List<?> hosts, List<?> urls) {
        if (hosts.size() != 1 && hosts.size() != urls.size()) {
            throw badSetting("%d endpoints were given for %d stores: give one for all, or one for each"
                    .formatted(hosts.size(), urls.size()));
        }
    }

    private CloudStore(
            String stores, @Nullable String endpoints, AwsCredentialsProvider credentials, @Nullable String region) {
        List<StoreUrl> urls = split(stores).map(StoreUrl::parse).toList();
        List<Optional<URI>> hosts = endpoints == null
                ? List.of(Optional.empty())
                : split(endpoints)
                        .map(CloudStore::parseEndpoint)
                        .map(Optional::of)
                        .toList();
        requirePaired(hosts, urls);
        FreshCredentials fresh;
        try {
            fresh = new FreshCredentials(credentials, ASK_FOR_CREDENTIALS);
        } catch (SdkException e) {
            // The SDK gives each source's reason in turn, and the first two only say that no key is set.
            throw badSetting(
                    "no credentials for the store: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE. "
                            + String.valueOf(e.getMessage()).replaceFirst("^.*aws.accessKeyId\\)\\., (.*)]$", "$1"));
        }
        try {
            hosts.forEach(host -> services.add(S3Endpoint.of(host.orElse(null), region)));
        } catch (SdkException e) {
            throw badSetting("cannot set up the S3 client; is AWS_REGION set? " + e.getMessage());
        }
        String authorities = System.getenv("AWS_CA_BUNDLE");
        transport =
                new ObjectTransport(authorities == null || authorities.isBlank() ? null : Path.of(authorities), null);
        opener = url -> noted(new S3Bucket(services.getFirst(), StoreUrl.parse(url), fresh, transport));
        for (int i = 0; i < urls.size(); i++) {
            stripes.add(noted(new S3Bucket(services.get(i % services.size()), urls.get(i), fresh, transport)));
        }
    }

    private Bucket noted(S3Bucket bucket) {
        opened.put(bucket.locationOf(""), bucket);
        return bucket;
    }

    /** A URL with which anyone can read the one object at this {@code s3://} location, for so long. It sends nothing. */
    public Optional<String> urlToRead(String location, Duration life) {
        return opened.values().stream()
                .flatMap(bucket -> bucket.urlToRead(location, life).stream())
                .findFirst();
    }

    /** The headers that sign another program's GET or HEAD, if its URL is exactly that of this location. It sends nothing. */
    public Optional<Map<String, String>> headersToRead(
            String method, String url, String location, Map<String, String> covered) {
        return opened.values().stream()
                .flatMap(bucket -> bucket.headersToRead(method, url, location, covered).stream())
                .findFirst();
    }

    /**
     * For the retries and hedges of this store's requests. It runs on the thread that carries log writes, so that each is
     * handed from thread to thread twice and not four times. Tasks must be brief.
     */
    public ExecutorScheduler scheduler(Consumer<Throwable> onUncaught) {
        return new ExecutorScheduler(transport.promptLoop(), onUncaught);
    }

    /** Another bucket, at the first one's endpoint. */
    public Bucket beside(String url) {
        return opener.apply(url);
    }

    public List<Bucket> stripes() {
        return List.copyOf(stripes);
    }

    /** The endpoint of the bucket with this number, unless it is AWS's own. Outside readers need it, and the region. */
    public Optional<URI> endpoint(int bucket) {
        return services.get(bucket < services.size() ? bucket : 0).url();
    }

    /** Whether a bucket at this endpoint is named in the path. Some of AWS's own, such as those for FIPS, take it only in the host. */
    public static boolean isPathStyle(URI endpoint) {
        return !S3Endpoint.isAws(endpoint);
    }

    public String region() {
        return services.getFirst().region();
    }

    /** Keeps connections ready for a burst from now on. For a node. */
    public void keepWarm() {
        transport.keepWarm();
    }

    @Override
    public void close() {
        transport.close();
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

    private static TidewaterException badSetting(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
