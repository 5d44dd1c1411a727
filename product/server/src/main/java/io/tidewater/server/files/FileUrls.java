package io.tidewater.server.files;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/** Signs the URLs by which jobs read a table's files. Thread-safe. */
public final class FileUrls {
    public static final FileUrls NONE = new FileUrls(() -> false, (_, _) -> Optional.empty(), Duration.ZERO);

    private final BooleanSupplier canSign;
    private final BiFunction<String, Duration, Optional<String>> signer;
    private final Duration life;

    public FileUrls(BooleanSupplier canSign, BiFunction<String, Duration, Optional<String>> signer, Duration life) {
        this.canSign = canSign;
        this.signer = signer;
        this.life = Duration.ofSeconds(Math.ceilDiv(life.toMillis(), 1000));
    }

    public boolean areGiven() {
        return canSign.getAsBoolean();
    }

    String of(String location) {
        return signer.apply(location, life)
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.UNAVAILABLE, "this node has no key yet that signs for " + location));
    }
}
