package io.tidewater.blob;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.blob.disk.ObjectDisk;
import io.tidewater.blob.s3.S3Error;
import io.tidewater.blob.s3.S3Reply;
import io.tidewater.blob.s3.S3Request;
import java.io.IOException;
import java.util.Map;

/** The routes that {@link BlobAdmin} calls. No bucket's name starts with an underscore. */
record AdminRoutes(ObjectDisk disk, Conditions conditions, Clients clients) {
    static final String PREFIX = "/_admin/";
    static final ObjectMapper JSON = new ObjectMapper();

    S3Reply answer(S3Request request) throws IOException {
        String[] path = request.path().substring(PREFIX.length()).split("/", 2);
        String subject = path.length == 2 ? path[1] : "";
        switch (request.method() + " " + path[0]) {
            case "GET stats" -> {
                return S3Reply.of(200, "application/json", JSON.writeValueAsBytes(stats()));
            }
            case "PUT profile" -> conditions.change(profile(subject));
            case "PUT cuts" -> clients.cut(subject);
            case "DELETE cuts" -> clients.heal(subject);
            default ->
                throw new S3Error(404, "NoSuchRoute", "Use GET stats, PUT profile/NAME, or PUT or DELETE cuts/KEY_ID.");
        }
        return S3Reply.empty(204, Map.of());
    }

    private BlobStats stats() {
        return new BlobStats(
                conditions.profile().toString(),
                disk.objects().size(),
                disk.liveBytes(),
                disk.diskBytes(),
                conditions.lateAnswers(),
                clients.requests());
    }

    private static Profile profile(String name) {
        try {
            return Profile.named(name);
        } catch (TidewaterException e) {
            throw S3Error.invalid(String.valueOf(e.getMessage()));
        }
    }
}
