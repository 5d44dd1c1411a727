package io.tidewater.blob.s3;

import io.tidewater.blob.disk.Content;
import io.tidewater.blob.disk.KeyOrder;
import io.tidewater.blob.disk.ObjectDisk;
import io.tidewater.blob.s3.Operation.Verb;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Multipart uploads. An upload is an empty marker and its parts, kept as ordinary objects under a name that no bucket
 * can have, so it survives a restart. Completing it copies the parts into one object.
 */
final class Multipart {
    private static final int MOST_PARTS = 10_000;
    private static final long LEAST_PART_BYTES = 5 << 20;

    private final ObjectDisk disk;
    private final Reads reads;
    private final Writes writes;

    Multipart(ObjectDisk disk, Reads reads, Writes writes) {
        this.disk = disk;
        this.reads = reads;
        this.writes = writes;
    }

    Operation begin(S3Request request) {
        return new Operation(Verb.PUT, () -> {
            String id = UUID.randomUUID().toString();
            disk.put(marker(request, id), disk.receive(InputStream.nullInputStream()), _ -> true);
            return result("InitiateMultipartUploadResult", request)
                    .add("UploadId", id)
                    .reply(200);
        });
    }

    Operation putPart(S3Request request) throws IOException {
        return writes.put(request, existing(request) + partNumber(request.parameter("partNumber")));
    }

    Operation complete(S3Request request) throws IOException {
        byte[] document = Xml.receive(request.body());
        List<Integer> numbers = Xml.texts(document, "PartNumber").stream()
                .map(Multipart::partNumber)
                .toList();
        List<String> etags = Xml.texts(document, "ETag");
        if (numbers.isEmpty() || etags.size() != numbers.size()) {
            throw new S3Error(400, "MalformedXML", "List at least one part, each with its number and ETag.");
        }
        if (!numbers.equals(numbers.stream().distinct().sorted().toList())) {
            throw new S3Error(400, "InvalidPartOrder", "List the parts in ascending order.");
        }
        var condition = Writes.condition(request);
        return new Operation(Verb.PUT, 1, Writes.isConditional(request), null, () -> {
            String upload = existing(request);
            var parts = new SequenceInputStream(new Parts(upload, numbers, etags));
            try (Content whole = disk.receive(parts)) {
                writes.store(request.diskKey(request.key()), whole, condition);
                discard(upload);
                return result("CompleteMultipartUploadResult", request)
                        .add("ETag", Reads.etag(whole.tag()))
                        .reply(200);
            }
        });
    }

    Operation abort(S3Request request) {
        return new Operation(Verb.DELETE, () -> {
            discard(existing(request));
            return S3Reply.empty(204, Map.of());
        });
    }

    private void discard(String upload) throws IOException {
        disk.delete(List.copyOf(
                disk.objects().subMap(upload, KeyOrder.endOf(upload)).keySet()));
    }

    private String existing(S3Request request) {
        String marker = marker(request, request.parameter("uploadId"));
        if (!disk.objects().containsKey(marker)) {
            throw new S3Error(404, "NoSuchUpload", "The upload was completed, aborted or never begun for this key.");
        }
        return marker;
    }

    private static String marker(S3Request request, String id) {
        return "_uploads/" + id + "/" + request.diskKey(request.key()) + "/";
    }

    private static int partNumber(String text) {
        return S3Request.number("A part number", text, 1, MOST_PARTS);
    }

    private static Xml result(String root, S3Request request) {
        return new Xml(root).add("Bucket", request.bucket()).add("Key", request.key());
    }

    /** Opens each listed part when its turn comes. */
    @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing else.
    private final class Parts implements Enumeration<InputStream> {
        private final String upload;
        private final List<Integer> numbers;
        private final List<String> etags;
        private int next;

        Parts(String upload, List<Integer> numbers, List<String> etags) {
            this.upload = upload;
            this.numbers = numbers;
            this.etags = etags;
        }

        @Override
        public boolean hasMoreElements() {
            return next < numbers.size();
        }

        @Override
        public InputStream nextElement() {
            String etag = etags.get(next);
            int number = numbers.get(next++);
            var invalid = new S3Error(400, "InvalidPart", "Part " + number + " is missing, or has another ETag.");
            try {
                return reads.read(upload + number, part -> {
                            if (!Reads.matches(etag, part)) {
                                throw invalid;
                            }
                            if (hasMoreElements() && part.length() < LEAST_PART_BYTES) {
                                throw new S3Error(400, "EntityTooSmall", "Each part but the last needs 5 MiB.");
                            }
                            return disk.read(part, 0, part.length());
                        })
                        .orElseThrow(() -> invalid);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
