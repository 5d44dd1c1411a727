package io.tidewater.server.tables;

import static io.tidewater.server.http.Handler.waiting;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.checkpoint.CheckpointListener;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import java.util.List;

/** A checkpoint and its steps as routes. The loop lives only as long as the request, and leaves nothing behind. */
public final class CheckpointsApi {
    record Triggered(List<Reply.Progress> tablets) {}

    /** Saves a caller without a client from working out the name. */
    record Checkpointed(@JsonUnwrapped Receipt receipt, String pinnedName) {}

    record Receipts(List<Checkpointed> receipts) {}

    private final ClientLogic client;

    public CheckpointsApi(ClientLogic client) {
        this.client = client;
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("POST", "/v1/tables/{table}/checkpoint", waiting(this::checkpoint)),
                Endpoint.of("POST", "/v1/namespaces/{namespace}/checkpoint", waiting(this::checkpointNamespace)),
                Endpoint.of("POST", "/v1/tables/{table}/seal", waiting(this::seal)),
                Endpoint.of("POST", "/v1/tables/{table}/compact", waiting(this::compact)));
    }

    private Answer checkpoint(Exchange exchange) {
        TableName table = exchange.parameters().only().table();
        byte[] body = exchange.takeBody();
        if (body.length == 0) {
            return answer(exchange.await(client.checkpoints(exchange).checkpoint(table)));
        }
        Ticket ticket = StrictReader.JSON.read(body, Ticket.class);
        if (!ticket.table().equals(table)) {
            throw new TidewaterException(
                    ErrorCode.BAD_TICKET, "the ticket is for " + ticket.table() + ", not " + table);
        }
        return answer(exchange.await(client.checkpoints(exchange).finish(ticket)));
    }

    private Answer checkpointNamespace(Exchange exchange) {
        String namespace = exchange.parameters().only().path("namespace");
        List<Receipt> receipts =
                exchange.await(client.checkpoints(exchange).checkpointNamespace(namespace, CheckpointListener.NONE));
        return Answer.json(new Receipts(receipts.stream()
                .map(receipt -> new Checkpointed(receipt, PinnedName.of(receipt)))
                .toList()));
    }

    private static Answer answer(Receipt receipt) {
        return Answer.json(new Checkpointed(receipt, PinnedName.of(receipt)));
    }

    private Answer seal(Exchange exchange) {
        TableName table = exchange.parameters().only().table();
        return Answer.json(exchange.await(client.checkpoints(exchange).seal(table)));
    }

    private Answer compact(Exchange exchange) {
        Parameters given = exchange.parameters().only("wait");
        TableName table = given.table();
        if (given.choice("wait", List.of(false, true)).orElse(false)) {
            exchange.await(client.checkpoints(exchange).compactFully(table));
            return Answer.json(new Triggered(List.of()));
        }
        return Answer.json(
                new Triggered(exchange.await(client.checkpoints(exchange).compact(table))));
    }
}
