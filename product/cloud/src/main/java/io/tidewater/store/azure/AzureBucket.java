package io.tidewater.store.azure;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpMethod;
import io.tidewater.api.bytes.Body;
import io.tidewater.store.Rights;
import io.tidewater.store.http.Answer;
import io.tidewater.store.http.BearerTokens;
import io.tidewater.store.http.HttpBucket;
import io.tidewater.store.http.Listing;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.Percent;
import io.tidewater.store.http.RequestHead;
import io.tidewater.store.http.StoreUrl;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A container of block blobs. */
final class AzureBucket extends HttpBucket {
    /** The first that can list from a given name. */
    private static final String VERSION = "2026-02-06";

    private static final int HASHED_AT_ONCE = 16 << 10;

    private static final Rights RIGHTS = Rights.allBy("the role Storage Blob Data Contributor, or the account's key");

    /** How requests prove who sends them. */
    sealed interface Access {}

    record ByKey(SharedKey key) implements Access {}

    record ByToken(BearerTokens tokens) implements Access {}

    private final URI service;
    private final boolean serviceWasGiven;
    private final String account;
    private final Access access;
    private final DelegatedKeys delegated = new DelegatedKeys(this::fetchDelegatedKey);
    private volatile long storeAheadMillis;

    /** @param service the account's blob endpoint, without a final slash */
    AzureBucket(StoreUrl url, URI service, boolean serviceWasGiven, Access access, ObjectTransport transport) {
        super(url, URI.create(service + "/" + url.bucket() + "/"), transport);
        this.service = service;
        this.serviceWasGiven = serviceWasGiven;
        this.account = AzureProvider.accountOf(url);
        this.access = access;
    }

    @Override
    public Optional<URI> endpoint() {
        return Optional.of(service);
    }

    /** Iceberg's Java library takes an endpoint under this name. PyIceberg's has no such setting without a key. */
    @Override
    public Map<String, String> readerSettings() {
        return serviceWasGiven ? Map.of("adls.connection-string." + url.accountHost(), service.toString()) : Map.of();
    }

    @Override
    public Rights rights() {
        return RIGHTS;
    }

    /** A role on one container may not ask about its account. Listings then tell, once they hold anything. */
    @Override
    public CompletableFuture<Optional<String>> unsupportedKind() {
        var query = new TreeMap<>(Map.of("restype", "account", "comp", "properties"));
        return read(host.sendPromptly(() -> sign(GET, bucketPath(), query, headers()), Answer.NO_BODY), answer -> {
            if (answer.status() >= 500) {
                throw new IOException("HTTP " + answer.status());
            }
            return Optional.of(BlobListing.HIERARCHICAL)
                    .filter(_ -> answer.headers().contains("x-ms-is-hns-enabled", "true", true));
        });
    }

    @Override
    public boolean signsUrls() {
        return urlKey().isPresent();
    }

    @Override
    public CompletableFuture<Boolean> urlKeySettled() {
        return signsUrls() ? super.urlKeySettled() : delegated.settled().thenApply(_ -> signsUrls());
    }

    private Optional<UrlKey> urlKey() {
        return access instanceof ByKey(SharedKey key) ? Optional.of(UrlKey.ofAccount(key)) : delegated.current();
    }

    @Override
    protected String queryToRead(String key, Duration life) {
        return urlKey().orElseThrow()
                .queryToRead(
                        account + "/" + url.bucket() + "/" + url.prefix() + key,
                        storesInstant().plus(life));
    }

    private CompletableFuture<UrlKey> fetchDelegatedKey() {
        Instant now = storesInstant();
        byte[] body =
                "<?xml version=\"1.0\" encoding=\"utf-8\"?><KeyInfo><Start>%s</Start><Expiry>%s</Expiry></KeyInfo>"
                        .formatted(
                                UrlKey.spelt(now.minus(Duration.ofMinutes(15))),
                                UrlKey.spelt(now.plus(DelegatedKeys.LIFE)))
                        .getBytes(UTF_8);
        Supplier<RequestHead> request = () -> sign(
                POST,
                service.getRawPath() + "/",
                new TreeMap<>(Map.of("restype", "service", "comp", "userdelegationkey")),
                carrying("application/xml", body.length));
        return read(
                host.sendInBulk("", request, body), answer -> UrlKey.delegated(answer.expectXml("UserDelegationKey")));
    }

    @Override
    @SuppressWarnings("JavaUtilDate") // Netty's formatter is several times quicker than the JDK's.
    protected RequestHead sign(
            HttpMethod method, String path, SortedMap<String, String> query, SortedMap<String, String> headers) {
        headers.put("x-ms-date", DateFormatter.format(new Date(System.currentTimeMillis() + storeAheadMillis)));
        headers.put("x-ms-version", VERSION);
        headers.put(
                "authorization",
                switch (access) {
                    case ByKey(SharedKey key) -> key.authorization(account, method, path, query, headers);
                    case ByToken(BearerTokens tokens) -> tokens.header();
                });
        return new RequestHead(method, query.isEmpty() ? path : path + "?" + Percent.query(query), headers);
    }

    /** Azure refuses a request that is dated over 15 minutes from its own time, with the code of a wrong key. */
    @Override
    protected void heard(Answer answer) {
        if (answer.isError(403, "AuthenticationFailed")) {
            Optional.ofNullable(answer.headers().getTimeMillis("date"))
                    .ifPresent(date -> storeAheadMillis = date - System.currentTimeMillis());
        }
    }

    @Override
    protected String describeWrite(Body body, boolean ifAbsent, SortedMap<String, String> headers) {
        if (ifAbsent) {
            headers.put("if-none-match", "*");
        }
        String checksum = md5Of(body);
        headers.put("content-md5", checksum);
        headers.put("x-ms-blob-type", "BlockBlob");
        return checksum;
    }

    private static String md5Of(Body body) {
        MessageDigest md5;
        try {
            md5 = MessageDigest.getInstance("MD5");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has MD5", e);
        }
        var slice = ByteBuffer.allocate(Math.min(body.size(), HASHED_AT_ONCE));
        for (int at = 0; at < body.size(); at += slice.capacity()) {
            body.copyTo(at, slice.clear().limit(Math.min(slice.capacity(), body.size() - at)));
            md5.update(slice.array(), 0, slice.limit());
        }
        return Base64.getEncoder().encodeToString(md5.digest());
    }

    @Override
    protected void expectStored(Answer answer, String checksum) throws IOException {
        answer.expectStored(201, answer.headers().get("content-md5", checksum).equals(checksum));
    }

    /** Azure has many other 409s and 412s, as for a lease or a container that is being deleted. */
    @Override
    protected boolean isTaken(Answer answer) {
        return answer.isError(409, "BlobAlreadyExists") || answer.isError(412, "ConditionNotMet");
    }

    @Override
    protected Listing listing() {
        return BlobListing.INSTANCE;
    }
}
