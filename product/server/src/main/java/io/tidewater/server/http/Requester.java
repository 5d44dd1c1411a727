package io.tidewater.server.http;

import io.tidewater.server.access.Grant;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** Whoever waits for the answer to a request or a call. */
public interface Requester {
    Grant grant();

    /** Blocks for the future's value. Throws {@link CancellationException} as soon as the sender leaves. */
    <T> T await(CompletableFuture<T> future);
}
