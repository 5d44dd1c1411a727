package io.tidewater.blob;

import io.tidewater.blob.Clients.CutOffException;
import io.tidewater.blob.disk.ObjectDisk;
import io.tidewater.blob.s3.GoogleApi;
import io.tidewater.blob.s3.Operation;
import io.tidewater.blob.s3.S3Api;
import io.tidewater.blob.s3.S3Error;
import io.tidewater.blob.s3.S3Reply;
import io.tidewater.blob.s3.S3Request;
import io.tidewater.blob.s3.SignatureV4;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request's whole way: who may ask, whether they are heard, what it counts as, and its answer under the profile. */
final class BlobService {
    private static final Pattern LOCAL_HOST =
            Pattern.compile("(localhost|[\\d.]+|\\[[\\p{XDigit}:.]+])(:\\d+)?", Pattern.CASE_INSENSITIVE);

    private static final Duration LOOK_TO_WRITE = Duration.ofMillis(200);

    private final @Nullable String secretKey;
    private final @Nullable SignatureV4 signature;
    private final Clients clients = new Clients();
    private final Conditions conditions;
    private final S3Api api;
    private final GoogleApi google;
    private final AdminRoutes admin;

    /** @param client null if neither the profile nor a cut applies */
    record Answer(S3Reply reply, long dueNanos, @Nullable String client) {
        static Answer atOnce(S3Reply reply) {
            return new Answer(reply, System.nanoTime(), null);
        }
    }

    BlobService(ObjectDisk disk, Profile profile, @Nullable String secretKey) {
        this.secretKey = secretKey;
        signature = secretKey == null ? null : new SignatureV4(secretKey);
        conditions = new Conditions(profile);
        api = new S3Api(disk);
        google = new GoogleApi(disk, api);
        admin = new AdminRoutes(disk, conditions, clients);
    }

    /** Gives the request its effect. The answer must then wait until it is due, and this service {@link #releases} it. */
    Answer answer(S3Request request, long arrivalNanos) throws IOException, InterruptedException, CutOffException {
        boolean forGoogle = GoogleApi.isAskedBy(request);
        authorize(request, forGoogle);
        if (request.path().startsWith(AdminRoutes.PREFIX)) {
            return Answer.atOnce(admin.answer(request));
        }
        String client = forGoogle ? GoogleApi.clientOf(request) : SignatureV4.accessKeyId(request);
        clients.stayUnheardIfCut(client);
        String bucket = (forGoogle ? GoogleApi.plain(request) : request).bucket();
        Operation operation = forGoogle
                ? google.receive(request)
                : profile() == Profile.NOT_ATOMIC ? receiveAfterALook(request) : api.receive(request);
        clients.countRequest(client, operation.verb());
        Conditions.Delayed outcome = conditions.run(bucket, operation, arrivalNanos);
        if (outcome.reply().status() == 503 || outcome.reply().status() == 429) {
            clients.countThrottled(client);
        }
        return new Answer(outcome.reply(), arrivalNanos + outcome.delayNanos(), client);
    }

    /** Whether an answer that is due may be sent. If its client is cut off it never is, and {@code hangUp} runs once the cut ends. */
    boolean releases(Answer answer, Runnable hangUp) {
        String client = answer.client();
        if (client == null) {
            return true;
        }
        conditions.countIfLate(answer.dueNanos());
        if (!clients.isCut(client)) {
            return true;
        }
        Thread.startVirtualThread(() -> {
            try {
                clients.stayUnheardIfCut(client);
            } catch (InterruptedException | CutOffException _) {
                // However the wait ends, the answer is lost.
            }
            hangUp.run();
        });
        return false;
    }

    private Operation receiveAfterALook(S3Request request) throws IOException, InterruptedException {
        if (!request.method().equals("PUT") || request.header("if-none-match").isEmpty() || api.holds(request)) {
            return api.receive(request);
        }
        Thread.sleep(LOOK_TO_WRITE);
        return api.receive(request.without("if-none-match"));
    }

    Profile profile() {
        return conditions.profile();
    }

    void stop() {
        clients.healAll();
    }

    private void authorize(S3Request request, boolean forGoogle) {
        if (secretKey != null && forGoogle) {
            GoogleApi.requireSecret(request, secretKey);
        } else if (signature != null) {
            signature.verify(request, Instant.now());
        } else if (request.header("origin").isPresent()
                || !LOCAL_HOST
                        .matcher(request.header("host").orElse("localhost"))
                        .matches()) {
            // Loopback alone would not keep out a web page that is open in the user's browser.
            throw new S3Error(
                    403,
                    "AccessDenied",
                    "Without a secret key, the service answers only programs that call it as localhost or by address.");
        }
    }
}
