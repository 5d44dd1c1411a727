package io.tidewater.store.gcs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.tidewater.api.bytes.Body;
import io.tidewater.store.Rights;
import io.tidewater.store.http.Answer;
import io.tidewater.store.http.HttpBucket;
import io.tidewater.store.http.ListObjectsV2;
import io.tidewater.store.http.Listing;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.Percent;
import io.tidewater.store.http.RequestHead;
import io.tidewater.store.http.StoreUrl;
import io.tidewater.store.s3.SigningKey;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** A bucket on Google Cloud Storage, by its XML API. That is S3's with other headers, and the two kinds must not be mixed. */
final class GoogleBucket extends HttpBucket {
    private static final String HASH = "x-goog-hash";
    private static final String CRC = "crc32c=";
    private static final String ALGORITHM = "GOOG4-RSA-SHA256";
    private static final Rights RIGHTS = new Rights(
            "storage.objects.get",
            "storage.objects.create, and storage.objects.delete to overwrite",
            "storage.objects.list",
            "storage.objects.delete");

    private final URI service;
    private final GoogleIdentity identity;

    /** @param service without a final slash */
    GoogleBucket(StoreUrl url, URI service, GoogleIdentity identity, ObjectTransport transport) {
        super(url, URI.create(service + "/" + url.bucket() + "/"), transport);
        this.service = service;
        this.identity = identity;
    }

    @Override
    public Optional<URI> endpoint() {
        return Optional.of(service);
    }

    @Override
    public Map<String, String> readerSettings() {
        return service.equals(GoogleProvider.USUAL_ENDPOINT)
                ? Map.of()
                : Map.of("gcs.service.host", service.toString());
    }

    @Override
    public Rights rights() {
        return RIGHTS;
    }

    @Override
    public boolean signsUrls() {
        return identity.urlSigner().isPresent();
    }

    /** Google's version 4 is AWS's, with RSA in place of a derived key. */
    @Override
    protected String queryToRead(String key, Duration life) {
        GoogleIdentity.UrlSigner signer = identity.urlSigner().orElseThrow();
        String time = SigningKey.TIME.format(storesInstant());
        String scope = time.substring(0, "yyyyMMdd".length()) + "/auto/storage/goog4_request";
        String query = Percent.query(new TreeMap<>(Map.of(
                "X-Goog-Algorithm",
                ALGORITHM,
                "X-Goog-Credential",
                signer.account() + "/" + scope,
                "X-Goog-Date",
                time,
                "X-Goog-Expires",
                Long.toString(life.toSeconds()),
                "X-Goog-SignedHeaders",
                "host")));
        String canonical = String.join(
                "\n", "GET", pathOf(key), query, "host:" + authority, "", "host", SigningKey.UNSIGNED_PAYLOAD);
        String digest = HexFormat.of().formatHex(SigningKey.newSha256().digest(canonical.getBytes(UTF_8)));
        byte[] signature = signer.rsa()
                .apply(String.join("\n", ALGORITHM, time, scope, digest).getBytes(UTF_8));
        return query + "&X-Goog-Signature=" + HexFormat.of().formatHex(signature);
    }

    @Override
    protected RequestHead sign(
            HttpMethod method, String path, SortedMap<String, String> query, SortedMap<String, String> headers) {
        headers.put("authorization", identity.tokens().header());
        return new RequestHead(method, query.isEmpty() ? path : path + "?" + Percent.query(query), headers);
    }

    @Override
    protected String describeWrite(Body body, boolean ifAbsent, SortedMap<String, String> headers) {
        if (ifAbsent) {
            headers.put("x-goog-if-generation-match", "0");
        }
        String checksum = CRC + crc32cOf(body);
        headers.put(HASH, checksum);
        return checksum;
    }

    /** The answer has an MD5 too, in the same header or in a second one. */
    @Override
    protected void expectStored(Answer answer, String checksum) throws IOException {
        answer.expectStored(
                200,
                answer.headers().getAll(HASH).stream()
                        .flatMap(hashes -> Arrays.stream(hashes.split(", *")))
                        .allMatch(hash -> !hash.startsWith(CRC) || hash.equals(checksum)));
    }

    @Override
    protected Listing listing() {
        return ListObjectsV2.INSTANCE;
    }
}
