package io.tidewater.client;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.http.HttpOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * Gives each new connection the token that a file holds at that moment, so that a token can be replaced under a running job.
 * While the file is missing, empty or garbled, the last token stays in use. Thread-safe.
 */
final class TokenFile implements Supplier<HttpOptions> {
    private final Path file;
    private HttpOptions options;

    /** Fails if the file cannot be read now. */
    TokenFile(Path file, HttpOptions withoutToken) {
        this.file = file;
        try {
            options = withoutToken.withToken(read());
        } catch (IOException e) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "cannot read the token file " + file + ": " + e, e);
        }
    }

    @Override
    public synchronized HttpOptions get() {
        try {
            // A pipe can be read only once.
            String token = Files.isRegularFile(file) ? read() : "";
            if (token.matches("[!-~]+") && !token.equals(options.token())) {
                options = options.withToken(token);
            }
            return options;
        } catch (IOException beingReplaced) {
            return options;
        }
    }

    private String read() throws IOException {
        return Files.readString(file).replace("\uFEFF", "").strip();
    }
}
