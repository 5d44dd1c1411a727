package io.tidewater.server.tables;

import io.tidewater.api.time.Scheduler;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.stream.Streams;
import io.tidewater.client.table.Tables;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Ids;
import io.tidewater.server.calls.Gateway;
import io.tidewater.server.http.Exchange;

/** The Java client's own logic, run for the life of one request with the rights of its sender. */
public record ClientLogic(Gateway gateway, Scheduler scheduler) {
    public Caller caller(Exchange exchange) {
        return gateway.callerFor(exchange.grant());
    }

    public Tables tables(Exchange exchange) {
        return new Tables(caller(exchange), scheduler);
    }

    public Checkpoints checkpoints(Exchange exchange) {
        return new Checkpoints(caller(exchange), scheduler);
    }

    Streams streams(Exchange exchange) {
        return new Streams(caller(exchange), scheduler);
    }

    String drawId() {
        return Ids.draw(scheduler);
    }
}
