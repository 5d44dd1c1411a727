package io.tidewater.blob.s3;

import io.tidewater.blob.disk.ObjectDisk;
import io.tidewater.blob.s3.Operation.Verb;
import io.tidewater.store.http.Percent;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** Says which operation a request asks for. Every bucket exists, so making one does nothing. */
public final class S3Api {
    /** Any other parameter names a feature, such as {@code ?tagging}, that must not be taken for a plain PUT or DELETE. */
    private static final Set<String> PARAMETERS = Set.of(
            "x-id",
            "list-type",
            "prefix",
            "delimiter",
            "start-after",
            "continuation-token",
            "max-keys",
            "encoding-type",
            "fetch-owner",
            "location",
            "delete",
            "uploads",
            "uploadId",
            "partNumber");

    private final ObjectDisk disk;
    private final Reads reads;
    private final Writes writes;
    private final Listing listing;
    private final Multipart multipart;

    public S3Api(ObjectDisk disk) {
        this.disk = disk;
        reads = new Reads(disk);
        writes = new Writes(disk);
        listing = new Listing(disk);
        multipart = new Multipart(disk, reads, writes);
    }

    /** Whether the request's key has an object. */
    public boolean holds(S3Request request) {
        return disk.objects().containsKey(request.diskKey(request.key()));
    }

    /** Reads the request's body to its end. */
    public Operation receive(S3Request request) throws IOException {
        for (String parameter : request.query().keySet()) {
            if (!PARAMETERS.contains(parameter) && !parameter.startsWith("X-Amz-")) {
                throw S3Error.unsupported("?" + Percent.encode(parameter));
            }
        }
        if (request.header("x-amz-copy-source").isPresent()) {
            throw S3Error.unsupported("copying");
        }
        return request.key().isEmpty() ? onBucket(request) : onObject(request);
    }

    private Operation onBucket(S3Request request) throws IOException {
        return switch (request.method()) {
            case "HEAD" -> new Operation(Verb.HEAD, () -> S3Reply.empty(200, Map.of()));
            case "PUT" -> new Operation(Verb.PUT, () -> S3Reply.empty(200, Map.of()));
            case String method
            when method.equals("GET") && request.parameter("list-type").equals("2") ->
                new Operation(Verb.LIST, () -> listing.page(request));
            case String method
            when method.equals("GET") && request.query().containsKey("location") ->
                new Operation(Verb.GET, () -> new Xml("LocationConstraint").reply(200));
            case String method
            when method.equals("POST") && request.query().containsKey("delete") -> writes.deleteMany(request);
            default -> throw S3Error.unsupported("this request on a bucket; to list, use ListObjectsV2");
        };
    }

    private Operation onObject(S3Request request) throws IOException {
        if (request.query().containsKey("uploadId")) {
            return switch (request.method()) {
                case "PUT" -> multipart.putPart(request);
                case "POST" -> multipart.complete(request);
                case "DELETE" -> multipart.abort(request);
                default -> throw S3Error.unsupported("listing an upload's parts");
            };
        }
        if (request.method().equals("PUT") && request.query().containsKey("partNumber")) {
            throw S3Error.invalid("A part needs an uploadId.");
        }
        return switch (request.method()) {
            case "GET" -> new Operation(Verb.GET, () -> reads.get(request));
            case "HEAD" -> new Operation(Verb.HEAD, () -> reads.get(request));
            case "PUT" -> writes.put(request);
            case "DELETE" -> writes.delete(request);
            case String method
            when method.equals("POST") && request.query().containsKey("uploads") -> multipart.begin(request);
            default -> throw S3Error.unsupported("this request on an object");
        };
    }
}
