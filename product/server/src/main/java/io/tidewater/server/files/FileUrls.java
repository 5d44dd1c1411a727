package io.tidewater.server.files;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Signs the URLs by which jobs read a table's files. Thread-safe. */
public final class FileUrls {
    private final @Nullable BiFunction<String, Duration, Optional<String>> signer;
    private final Duration life;

    /** Without a signer it gives none. */
    public FileUrls(@Nullable BiFunction<String, Duration, Optional<String>> signer, Duration life) {
        this.signer = signer;
        this.life = Duration.ofSeconds(Math.ceilDiv(life.toMillis(), 1000));
    }

    public boolean areGiven() {
        return signer != null;
    }

    String of(String location) {
        return Objects.requireNonNull(signer).apply(location, life).orElseThrow();
    }
}
