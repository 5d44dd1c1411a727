package io.tidewater.scenarios.scale;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.routing.Transport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What passes on the wire of a client that makes one checkpoint. Thread-safe. */
final class Tap {
    private final Map<Integer, Long> firstTicket = new TreeMap<>();
    private int requests;
    private int rejections;
    private int repeatedSeals;

    Tidewater connect(String urls) {
        return Tidewater.builder(urls)
                .wrapTransport(this::around)
                .abandonWritersAtEnd()
                .build();
    }

    synchronized int requests() {
        return requests;
    }

    synchronized int rejections() {
        return rejections;
    }

    /** Seals that were sent for a tablet that had answered one. */
    synchronized int repeatedSeals() {
        return repeatedSeals;
    }

    /** Each tablet's first answer to a seal. */
    synchronized List<Long> firstTicket() {
        return List.copyOf(firstTicket.values());
    }

    private Transport around(Transport wire) {
        return (address, calls) -> {
            sending(calls);
            CompletableFuture<List<Reply>> answer = wire.send(address, calls);
            CompletableFuture<List<Reply>> seen = answer.whenComplete(
                    (replies, thrown) -> answered(calls, thrown == null ? replies : List.of(Reply.Failure.of(thrown))));
            seen.whenComplete((_, _) -> answer.cancel(false));
            return seen;
        };
    }

    private synchronized void sending(List<Call<?>> calls) {
        requests++;
        for (Call<?> call : calls) {
            if (call instanceof Call.Seal seal && firstTicket.containsKey(seal.tablet())) {
                repeatedSeals++;
            }
        }
    }

    private synchronized void answered(List<Call<?>> calls, List<Reply> replies) {
        for (int i = 0; i < replies.size(); i++) {
            if (replies.get(i) instanceof Reply.Sealed sealed && calls.get(i) instanceof Call.Seal seal) {
                firstTicket.putIfAbsent(seal.tablet(), sealed.generation());
                for (int tablet = 1; sealed.generations() != null && tablet < sealed.tablets(); tablet++) {
                    firstTicket.putIfAbsent(tablet, sealed.generations().get(tablet));
                }
            } else if (replies.get(i) instanceof Reply.Failure failure && failure.code() == ErrorCode.BUSY) {
                rejections++;
            }
        }
    }
}
