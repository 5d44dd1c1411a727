package io.tidewater.blob;

import static io.tidewater.blob.Fixtures.randomBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static software.amazon.awssdk.core.sync.RequestBody.fromBytes;
import static software.amazon.awssdk.core.sync.RequestBody.fromString;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The parts of S3 that outside readers and writers use, beyond what the nodes need. */
class StockClientTest {
    private static final String BUCKET = "lake";

    private BlobServer server;
    private S3Client s3;

    @BeforeEach
    void start(@TempDir Path directory) {
        server = BlobServer.start(directory, Fixtures.FREE_PORT, Profile.NONE, Fixtures.SECRET);
        s3 = Fixtures.stockClient(server.endpoint(), Fixtures.SECRET);
    }

    @AfterEach
    void stop() {
        s3.close();
        server.close();
    }

    @Test
    void aChunkedBodyIsStoredWithoutItsFraming() {
        byte[] bytes = randomBytes(3_000_000);
        s3.putObject(put -> put.bucket(BUCKET).key("big"), fromBytes(bytes));

        assertThat(s3.headObject(head -> head.bucket(BUCKET).key("big")).contentLength())
                .isEqualTo(bytes.length);
        assertThat(Arrays.mismatch(read("big", null), bytes)).isEqualTo(-1);
    }

    @Test
    void aParquetFooterIsReadFromTheEnd() {
        write("file", "0123456789");

        assertThat(read("file", "bytes=-4")).asString().isEqualTo("6789");
        assertThat(read("file", "bytes=-40")).asString().isEqualTo("0123456789");
        assertThat(read("file", "bytes=8-")).asString().isEqualTo("89");
        assertThat(read("file", "bytes=8-" + Long.MAX_VALUE)).asString().isEqualTo("89");
    }

    @Test
    void aDeletedObjectIsGone() {
        write("file", "text");
        s3.deleteObject(delete -> delete.bucket(BUCKET).key("file"));

        assertThatThrownBy(() -> s3.headObject(head -> head.bucket(BUCKET).key("file")))
                .isInstanceOf(NoSuchKeyException.class);
    }

    @Test
    void foldersAreListedOncePageByPage() {
        List.of("t/a", "t/b c/1", "t/b c/2", "t/d/1", "t/e", "u").forEach(key -> write(key, ""));
        s3.putObject(put -> put.bucket("other").key("t/z"), fromString(""));

        List<String> entries = new ArrayList<>();
        for (var page : s3.listObjectsV2Paginator(list ->
                list.bucket(BUCKET).prefix("t/").delimiter("/").maxKeys(1).encodingType("url"))) {
            page.contents().forEach(object -> entries.add(object.key()));
            page.commonPrefixes().forEach(folder -> entries.add(folder.prefix()));
        }

        assertThat(entries).containsExactly("t/a", "t/b c/", "t/d/", "t/e");
    }

    @Test
    void aListingRepeatsItsQuestionAndSkipsTheFolderThatItStartsIn() {
        List.of("a/1", "a/2", "b/1", "\uD83D\uDE00", "\uFF21").forEach(key -> write(key, ""));

        var page = s3.listObjectsV2(list -> list.bucket(BUCKET).delimiter("/").startAfter("a/1"));

        assertThat(List.of(page.delimiter(), page.startAfter())).containsExactly("/", "a/1");
        assertThat(page.commonPrefixes()).extracting(CommonPrefix::prefix).containsExactly("b/");
        assertThat(page.contents())
                .extracting(S3Object::key)
                .as("in the order of UTF-8")
                .containsExactly("\uFF21", "\uD83D\uDE00");
    }

    @Test
    void conditionsAndPartNumbersAreHonoured() {
        write("file", "text");
        var stored = s3.headObject(head -> head.bucket(BUCKET).key("file"));
        Instant earlier = stored.lastModified().minusSeconds(1);

        assertThat(statusOf(get -> get.ifNoneMatch(stored.eTag()))).isEqualTo(304);
        assertThat(statusOf(get -> get.ifModifiedSince(stored.lastModified()))).isEqualTo(304);
        assertThat(statusOf(get -> get.ifModifiedSince(earlier))).isEqualTo(200);
        assertThat(statusOf(get -> get.ifUnmodifiedSince(earlier))).isEqualTo(412);
        assertThat(statusOf(get -> get.ifUnmodifiedSince(earlier).ifMatch(stored.eTag())))
                .isEqualTo(200);
        assertThat(statusOf(get -> get.partNumber(2))).isEqualTo(416);
        assertThatThrownBy(() ->
                        s3.putObject(put -> put.bucket(BUCKET).key("absent").ifMatch(stored.eTag()), fromString("")))
                .isInstanceOfSatisfying(
                        S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(404));
    }

    @Test
    void aMultipartUploadAppearsWholeAndLeavesNoParts() {
        String upload = s3.createMultipartUpload(begin -> begin.bucket(BUCKET).key("whole"))
                .uploadId();
        var second = part(upload, 2, "world");
        var small = part(upload, 1, "hello ");
        assertThatThrownBy(() -> complete(upload, small, second)).hasMessageContaining("5 MiB");
        String hello = "hello ".repeat(1 << 20);
        var first = part(upload, 1, hello);
        assertThatThrownBy(() -> read("whole", null)).isInstanceOf(NoSuchKeyException.class);
        assertThatThrownBy(() -> complete(upload, first, second.copy(part -> part.eTag("stale"))))
                .hasMessageContaining("Part 2");

        complete(upload, first, second);

        assertThat(Arrays.mismatch(read("whole", null), (hello + "world").getBytes(UTF_8)))
                .isEqualTo(-1);
        assertThat(new BlobAdmin(server.endpoint(), Fixtures.SECRET).stats().objects())
                .isOne();
    }

    @Test
    void anAbortedUploadTakesNoMoreParts() {
        String upload = s3.createMultipartUpload(begin -> begin.bucket(BUCKET).key("whole"))
                .uploadId();
        s3.abortMultipartUpload(abort -> abort.bucket(BUCKET).key("whole").uploadId(upload));

        assertThatThrownBy(() -> part(upload, 1, "late")).isInstanceOf(NoSuchUploadException.class);
    }

    @Test
    void aFeatureThatIsMissingIsRefusedAndChangesNothing() {
        write("file", "text");

        assertThatThrownBy(
                        () -> s3.deleteObjectTagging(tags -> tags.bucket(BUCKET).key("file")))
                .hasMessageContaining("?tagging");
        assertThatThrownBy(() -> s3.copyObject(copy -> copy.sourceBucket(BUCKET)
                        .sourceKey("a")
                        .destinationBucket(BUCKET)
                        .destinationKey("file")))
                .hasMessageContaining("copying");
        assertThatThrownBy(
                        () -> s3.putObject(put -> put.bucket(BUCKET).key("file").ifMatch("stale"), fromString("new")))
                .hasMessageContaining("412");
        assertThat(read("file", null)).asString().isEqualTo("text");
    }

    @Test
    void aBulkDeleteWithAConditionOrAVersionDeletesNothing() {
        write("file", "text");
        var file = ObjectIdentifier.builder().key("file").build();

        for (var object : List.of(file.copy(id -> id.eTag("stale")), file.copy(id -> id.versionId("old")))) {
            assertThatThrownBy(() -> s3.deleteObjects(
                            request -> request.bucket(BUCKET).delete(delete -> delete.objects(object))))
                    .hasMessageContaining("501");
        }

        assertThat(read("file", null)).asString().isEqualTo("text");
    }

    @Test
    void aBulkDeleteWithAWrongDigestDeletesNothing() {
        write("file", "text");
        var file = ObjectIdentifier.builder().key("file").build();

        assertThatThrownBy(() -> s3.deleteObjects(request -> request.bucket(BUCKET)
                        .delete(delete -> delete.objects(file))
                        .overrideConfiguration(call -> call.putHeader("Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg=="))))
                .hasMessageContaining("Content-MD5");

        assertThat(read("file", null)).asString().isEqualTo("text");
    }

    private int statusOf(Consumer<GetObjectRequest.Builder> condition) {
        try {
            return s3.getObjectAsBytes(
                            condition.andThen(get -> get.bucket(BUCKET).key("file")))
                    .response()
                    .sdkHttpResponse()
                    .statusCode();
        } catch (S3Exception e) {
            return e.statusCode();
        }
    }

    private void write(String key, String text) {
        s3.putObject(put -> put.bucket(BUCKET).key(key), fromString(text));
    }

    private byte[] read(String key, String range) {
        return s3.getObjectAsBytes(get -> get.bucket(BUCKET).key(key).range(range))
                .asByteArray();
    }

    private CompletedPart part(String upload, int number, String text) {
        String etag = s3.uploadPart(
                        part -> part.bucket(BUCKET)
                                .key("whole")
                                .uploadId(upload)
                                .partNumber(number),
                        fromString(text))
                .eTag();
        return CompletedPart.builder().partNumber(number).eTag(etag).build();
    }

    private void complete(String upload, CompletedPart... parts) {
        s3.completeMultipartUpload(complete ->
                complete.bucket(BUCKET).key("whole").uploadId(upload).multipartUpload(list -> list.parts(parts)));
    }
}
