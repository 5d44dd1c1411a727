package io.tidewater.server.http;

import java.io.IOException;
import java.util.concurrent.Executor;

/** Starts on a request whose body has arrived. It runs on an event loop, so it must not block. */
public interface Handler {
    void handle(Exchange exchange);

    /** Works out an answer, and may block. */
    interface Blocking {
        Answer answer(Exchange exchange) throws IOException;
    }

    /** For work that mostly waits. It gets a virtual thread. */
    static Handler waiting(Blocking work) {
        return on(Thread::startVirtualThread, work);
    }

    /** Runs the work on one of the given threads. */
    static Handler on(Executor threads, Blocking work) {
        return exchange -> threads.execute(() -> {
            try {
                exchange.checkConnected();
                exchange.answer(work.answer(exchange));
            } catch (IOException | RuntimeException | StackOverflowError e) {
                exchange.fail(e);
            }
        });
    }
}
